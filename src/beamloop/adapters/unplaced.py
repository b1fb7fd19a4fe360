"""Finds the stored frames that lie in no epoch: beyond the watermark, or under numbers that were never counted."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from beamloop.model.epochs import Epoch
from beamloop.model.records import FRAME_KINDS, RowFlag
from beamloop.storage.batch import Lot
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange

_LOWEST, _HIGHEST = -(2**63), 2**63 - 1


class Stretch(NamedTuple):
    """Its first and its last frame are stored, and no epoch lies between them."""

    run: int
    first_frame: int
    end_frame: int
    with_hits: bool

    def __str__(self) -> str:
        return f"frames {self.first_frame:,} to {self.end_frame - 1:,} of run {self.run}"


async def find_unplaced(ranges: RangeReader, epochs: Sequence[Epoch], most_frames: int) -> list[Stretch]:
    """`epochs` are all of `ended_epochs`. A stretch never crosses a multiple of `most_frames`."""
    return [it for gap in _gaps(epochs) for it in await _stretches_in(ranges, gap, most_frames)]


def _gaps(epochs: Sequence[Epoch]) -> Iterator[AskRange]:
    """The epochs of one run tile its frames, so the gaps lie before, between and after the runs."""
    after = 0, _LOWEST
    for run, group in groupby(sorted(epochs, key=lambda epoch: epoch.place), lambda epoch: epoch.run):
        its = list(group)
        yield AskRange(*after, its[0].first_frame, run)
        after = run, its[-1].end_frame or 0
    yield AskRange(*after, _HIGHEST, _HIGHEST)


async def _stretches_in(ranges: RangeReader, gap: AskRange, most_frames: int) -> list[Stretch]:
    found: dict[tuple[int, int], Stretch] = {}

    def take(lot: Lot) -> None:
        run, rows = lot.records.run, lot.records.rows
        if lot.records.kind not in FRAME_KINDS or not gap.first[0] <= run <= gap.end[0]:
            return
        rows = rows[(run > gap.first[0]) | (rows["frame"] >= gap.first[1])]
        rows = rows[(run < gap.end[0]) | (rows["frame"] < gap.end[1])]
        places = rows["frame"] // most_frames
        for place in np.unique(places).tolist():
            its = rows[places == place]
            first, end = int(its["frame"].min()), int(its["frame"].max()) + 1
            with_hits = bool((its["flags"] & RowFlag.HIT.value).any())
            if before := found.get((run, place)):
                first, end = min(first, before.first_frame), max(end, before.end_frame)
                with_hits |= before.with_hits
            found[run, place] = Stretch(run, first, end, with_hits)

    await ranges.read(await ranges.locate(gap), take)
    return sorted(found.values())
