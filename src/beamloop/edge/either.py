"""The reducer of frames that may have been captured before or after an edit of the settings."""

from itertools import accumulate
from typing import Any

import numpy as np
import xxhash

from beamloop.errors import InputError
from beamloop.model.records import Records, RowFlag, Table, reduction_version


class Either:
    """A frame is a hit if it is one by the earlier settings or by the edited ones.

    Neither reducer alone made these rows, so they have a version of their own and stay out of verdicts.
    """

    def __init__(self, earlier: Any, edited: Any) -> None:
        self._earlier, self._edited = earlier, edited
        self.digest = xxhash.xxh3_64_intdigest(b"%d %d" % (earlier.digest, edited.digest))

    def reduce(self, run: int, frames: Any, info: Table) -> Records:
        judged, refusals = [], []
        for reducer in self._edited, self._earlier:
            try:
                judged.append(reducer.reduce(run, frames, info))
            except InputError as error:  # The edit may name another detector.
                refusals.append(error)
        if not judged:
            raise refusals[0]
        records = _with_hits_of(judged[0], judged[-1])
        shift = records.rows["reduction"] ^ reduction_version(self.digest)
        records.rows["reduction"] ^= shift
        records.rows["checksum"] ^= shift
        return records


def _with_hits_of(first: Records, second: Records) -> Records:
    """The first, but for those of its blanks that the second has as hits."""
    takes = (second.rows["flags"] & ~first.rows["flags"] & RowFlag.HIT.value) != 0
    if not takes.any():
        return first
    rows = first.rows.copy()
    rows[takes] = second.rows[takes]
    chosen = [pair[it] for *pair, it in zip(_by_row(first), _by_row(second), takes.tolist(), strict=True)]
    details, pixels = zip(*chosen, strict=True)
    return Records(first.kind, first.run, rows, np.concatenate(details), b"".join(pixels))


def _by_row(records: Records) -> list[tuple[Table, bytes | memoryview]]:
    peaks, pixels = ([0, *accumulate(records.rows[it].tolist())] for it in ("n_peaks", "pixel_bytes"))
    return [
        (records.details[peaks[it] : peaks[it + 1]], records.bulk[pixels[it] : pixels[it + 1]])
        for it in range(len(records.rows))
    ]
