"""Which epochs make up one data set, whose crystals may be merged.

A data set is the steady frames of one sample and cell, at one value of each knob that is not mere alignment. A tag
divides it further, frame by frame. A setting of the reduction, such as the mask, divides nothing.
A stretch that a person has left out is in no data set.
"""

import math
import zlib
from collections.abc import Callable, Hashable, Iterator, Sequence

import msgspec
import numpy as np

from beamloop.config.instrument import REDUCTION_KNOBS, InstrumentConfig, same_reading
from beamloop.control.epoch_map import geometry_name
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.epochs import Epoch
from beamloop.model.exclusions import Spans
from beamloop.model.indexing import NO_CELL
from beamloop.model.records import Table
from beamloop.verdicts.shift.comparability import cell_name

Sample = tuple[object, str]
"""Its name, and that of its cell."""


class Division:
    """Divides steady epochs, oldest first, into data sets. A data set is named by the number of its first epoch.

    An epoch joins the oldest data set whose first epoch had each of its knobs within that knob's tolerance.
    """

    def __init__(self, instrument: InstrumentConfig) -> None:
        self._instrument = instrument
        # By all that must be equal: a row for each data set, with its first epoch's number and then its knobs' values.
        self._firsts: dict[tuple[Sample, Hashable], Table] = {}

    def add(self, epoch: Epoch) -> int:
        """Returns its data set, which may be a new one."""
        if (first := self.first_of(epoch)) is not None:
            return first
        key, values = self._described(epoch)
        row = np.array([[epoch.number, *values.values()]], float)
        self._firsts[key] = np.vstack([self._firsts.get(key, row[:0]), row])
        return epoch.number

    def first_of(self, epoch: Epoch) -> int | None:
        """The data set that an epoch with this setting belongs to, if there is one yet."""
        key, values = self._described(epoch)
        if (rows := self._firsts.get(key)) is None:
            return None
        knobs = self._instrument.knobs
        tolerances = [knobs[name].tolerance if name in knobs else 0.0 for name in values]
        near = np.flatnonzero(same_reading(rows[:, 1:], np.array([*values.values()]), tolerances).all(axis=1))
        return int(rows[near[0], 0]) if len(near) else None

    def firsts_of(self, is_wanted: Callable[[Sample], bool]) -> Table:
        """The data sets of these samples."""
        firsts = [rows[:, 0] for (sample, _), rows in self._firsts.items() if is_wanted(sample)]
        return np.concatenate([[], *firsts]).astype(np.int64)

    def forget_from(self, number: int) -> None:
        """As if the epochs from this one on had not been added."""
        self._firsts = {key: rows[rows[:, 0] < number] for key, rows in self._firsts.items()}

    def _described(self, epoch: Epoch) -> tuple[tuple[Sample, Hashable], dict[str, float]]:
        knobs = sorted(separating_knobs(epoch, self._instrument).items())
        names = tuple((name, value) if isinstance(value, str) else name for name, value in knobs)
        return (sample_and_cell(epoch), names), {
            name: value for name, value in knobs if not isinstance(value, str)
        }


def divided_into_data_sets(epochs: Sequence[Epoch], instrument: InstrumentConfig) -> Iterator[list[Epoch]]:
    """The steady epochs of each data set, oldest first."""
    division, by_first = Division(instrument), dict[int, list[Epoch]]()
    for epoch in epochs:
        if epoch.kind == "steady":
            by_first.setdefault(division.add(epoch), []).append(epoch)
    return iter(by_first.values())


def newest_of_sample(epoch: Epoch, epochs: Sequence[Epoch]) -> Epoch:
    """The epoch whose cell file gives the space group to the data set that ends with `epoch`.

    `epochs` are oldest first. If `reindex` gave `epoch` a cell file, it keeps that until the sample gets another.
    """
    sample = sample_and_cell(epoch)
    alike = (it for it in reversed(epochs) if it.kind == "steady" and sample_and_cell(it) == sample)
    newest = oldest_with_its_file = next(alike, epoch)
    if newest.cell == epoch.cell or (given_in := _cell_given_in(epoch)) < 0:
        return newest
    for it in alike:
        if it.at_version(0).cell != newest.at_version(0).cell:
            break
        oldest_with_its_file = it
    return newest if max(oldest_with_its_file.number, _cell_given_in(newest)) > given_in else epoch


def _cell_given_in(epoch: Epoch) -> float:
    """The epoch during which `reindex` gave it its cell file, or -1. An undated one of 0.5.0 counts as the latest."""
    if epoch.cell_given_in is not msgspec.UNSET:
        return epoch.cell_given_in
    return math.inf if any(cell not in (epoch.cell, NO_CELL) for _, cell in epoch.superseded) else -1


def sample_and_cell(epoch: Epoch) -> Sample:
    return epoch.setting.get("sample"), cell_name(epoch.cell)


def indexing_digest(epoch: Epoch) -> int:
    """Of its version, geometry and cell. A control store that has been rolled back may use a version's number again."""
    return zlib.crc32(msgspec.msgpack.encode((epoch.indexing, geometry_name(epoch), epoch.cell)))


def are_kept(frames: Table, left_out: Spans) -> Table:
    """Whether each of an epoch's `frames` lies outside the stretches that are left out of it."""
    kept = np.ones(len(frames), bool)
    for first, end in left_out:
        kept &= (frames < first) | (end <= frames)
    return kept


def mergeable_by_slice(epoch_entries: EpochEntries, first: int = 0, end: int | None = None) -> Table:
    """For these slices of a steady epoch, the indexed frames that have pixels and are not left out."""
    slices = epoch_entries.slices[first:end]
    return np.asarray(
        (slices["indexed"] - slices["indexed_without_pixels"])
        * _kept_slices(epoch_entries, first, len(slices))
    )


def mergeable(epoch_entries: EpochEntries) -> int:
    """The sum of `mergeable_by_slice`. The slices, which may be compressed, are read only if some are left out."""
    totals = epoch_entries.totals
    return (
        int(mergeable_by_slice(epoch_entries).sum())
        if epoch_entries.left_out
        else totals["indexed"] - totals["indexed_without_pixels"]
    )


def indexed_without_pixels(epoch_entries: EpochEntries) -> int:
    """The indexed frames of a steady epoch that have no pixels and are not left out."""
    if not epoch_entries.left_out:
        return epoch_entries.totals["indexed_without_pixels"]
    counts = epoch_entries.slices["indexed_without_pixels"]
    return int(counts[_kept_slices(epoch_entries, 0, len(counts))].sum())


def kept_share(epoch_entries: EpochEntries) -> float:
    """The share of a steady epoch's hits that are not left out."""
    if not epoch_entries.left_out:
        return 1.0
    hits = epoch_entries.slices["hits"]
    return float(hits[_kept_slices(epoch_entries, 0, len(hits))].sum() / max(hits.sum(), 1))


def _kept_slices(epoch_entries: EpochEntries, first: int, count: int) -> Table:
    return are_kept(
        epoch_entries.epoch.first_frame + (first + np.arange(count)) * epoch_entries.grid.slice_frames,
        epoch_entries.left_out,
    )


def separating_knobs(epoch: Epoch, instrument: InstrumentConfig) -> dict[str, float | str]:
    """The epoch's values of the knobs, other than the sample, that separate data sets."""
    ignored = ignored_knobs(instrument)
    return {knob: value for knob, value in epoch.setting.items() if knob not in ignored}


def ignored_knobs(instrument: InstrumentConfig) -> frozenset[str]:
    return frozenset((*instrument.alignment_knobs, "sample", *REDUCTION_KNOBS))
