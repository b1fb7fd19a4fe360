"""Which epochs make up one data set, whose crystals may be merged.

A data set is the steady frames of one sample and cell, at one value of each knob that is not mere alignment. A tag
divides it further, frame by frame. A setting of the reduction, such as the mask, divides nothing.
A stretch that a person has left out is in no data set.
"""

import math
import zlib
from collections.abc import Callable, Container, Hashable, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from beamloop.config.instrument import REDUCTION_KNOBS, InstrumentConfig, same_position
from beamloop.control.epoch_map import geometry_name
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.judging.best_setting import sample_of
from beamloop.model.epochs import Epoch
from beamloop.model.exclusions import Spans
from beamloop.model.indexing import NO_CELL
from beamloop.model.records import Table
from beamloop.verdicts.shift.comparability import cell_name


class DataSet(NamedTuple):
    sample: tuple[object, str]  # Its name, and that of its cell.
    knobs: dict[str, float | str]  # The other knobs that separate data sets, as its first epoch had them.
    entries_by_epoch: list[EpochEntries]  # Its steady epochs, oldest first. There may be none yet.

    @property
    def key(self) -> tuple[object, ...]:
        """A name for it, which does not change when it gains epochs."""
        return *self.sample, *sorted(self.knobs.items())

    @property
    def left_out(self) -> tuple[tuple[int, Spans], ...]:
        """Each epoch that has stretches left out, with those."""
        return tuple(
            (epoch_entries.epoch.number, epoch_entries.left_out)
            for epoch_entries in self.entries_by_epoch
            if epoch_entries.left_out
        )


def data_set_of(
    epoch_entries: EpochEntries, entries_by_epoch: Sequence[EpochEntries], instrument: InstrumentConfig
) -> DataSet:
    """The data set of one epoch, as far as it lies among these. For a transition, it is the one of its targets."""
    epoch = _with_its_samples_cell(epoch_entries.epoch, epochs := [it.epoch for it in entries_by_epoch])
    numbers = _numbers_with(epoch, epochs, instrument)
    members = [it for it in entries_by_epoch if it.epoch.number in numbers]
    return DataSet(
        _sample(epoch), separating_knobs((members or [epoch_entries])[0].epoch, instrument), members
    )


def _with_its_samples_cell(epoch: Epoch, epochs: Sequence[Epoch]) -> Epoch:
    """A transition has the name of the sample that comes, but the cell of the one that goes."""
    if epoch.kind == "steady":
        return epoch
    before = (it for it in reversed(epochs) if it.kind == "steady" and it.number < epoch.number)
    last = next((it for it in before if it.setting.get("sample") == epoch.setting.get("sample")), epoch)
    return msgspec.structs.replace(epoch, cell=last.cell)


def epochs_with(epoch_entries: EpochEntries, join: EpochJoin, instrument: InstrumentConfig) -> Table:
    """The numbers of the epochs in this one's data set. Of epochs that are exactly alike, it looks at only one."""
    kinds = join.columns.codes(_kind_without(frozenset(_ignored(instrument))))
    firsts = np.full(kinds.max() + 1, len(kinds) - 1)
    np.minimum.at(firsts, kinds, np.arange(len(kinds)))
    examples = [join.entries_by_epoch[n].epoch for n in np.unique(firsts).tolist()]
    return np.flatnonzero(
        np.isin(firsts, list(_numbers_with(epoch_entries.epoch, examples, instrument)))[kinds]
    )


def _numbers_with(epoch: Epoch, epochs: Sequence[Epoch], instrument: InstrumentConfig) -> set[int]:
    """Those of the `epochs` in this one's data set, as `divided_into_data_sets` has it."""
    is_near = _belongs_with(epoch, instrument)
    if not (first := next(filter(is_near, epochs), None)):
        return set()
    # Only if an earlier data set is near enough to have taken some of them must all be divided, which is slow.
    if next(filter(_belongs_with(first, instrument, tolerances_apart=2.01), epochs)) is first:
        members = list(filter(_belongs_with(first, instrument), epochs))
    else:
        members = next((it for it in divided_into_data_sets(epochs, instrument) if is_near(it[0])), [])
    return {it.number for it in members}


@lru_cache(maxsize=8)
def _kind_without(ignored: frozenset[str]) -> Callable[[EpochEntries], Hashable]:
    """A function that gives all of an epoch that decides on its data set."""

    def kind(epoch_entries: EpochEntries) -> Hashable:
        knobs = _without(epoch_entries.epoch, ignored)
        return epoch_entries.epoch.kind, *sample_of(epoch_entries), *knobs.items()

    kind.__qualname__ = f"kind without {sorted(ignored)}"  # Its column is saved under this name.
    return kind


def divided_into_data_sets(epochs: Sequence[Epoch], instrument: InstrumentConfig) -> Iterator[list[Epoch]]:
    """The steady epochs of each data set, oldest first."""
    rest = {epoch.number: epoch for epoch in epochs if epoch.kind == "steady"}
    while rest:
        belongs = _belongs_with(next(iter(rest.values())), instrument)
        yield [rest.pop(epoch.number) for epoch in list(rest.values()) if belongs(epoch)]


def newest_of_sample(epoch: Epoch, epochs: Sequence[Epoch]) -> Epoch:
    """The epoch whose cell file gives the space group to the data set that ends with `epoch`.

    `epochs` are oldest first. If `reindex` gave `epoch` a cell file, it keeps that until the sample gets another.
    """
    sample = _sample(epoch)
    alike = (it for it in reversed(epochs) if it.kind == "steady" and _sample(it) == sample)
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


def cell_for(entries_by_epoch: Sequence[EpochEntries], join: EpochJoin) -> str:
    """The text of the cell file with which the data set of these epochs is merged."""
    return join.reader.cell_of(
        newest_of_sample(entries_by_epoch[-1].epoch, [it.epoch for it in join.entries_by_epoch])
    )


def _sample(epoch: Epoch) -> tuple[object, str]:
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
    return _without(epoch, _ignored(instrument))


def _ignored(instrument: InstrumentConfig) -> set[str]:
    return {*instrument.alignment_knobs, "sample", *REDUCTION_KNOBS}


def _without(epoch: Epoch, ignored: Container[str]) -> dict[str, float | str]:
    return {knob: value for knob, value in epoch.setting.items() if knob not in ignored}


def _belongs_with(
    epoch: Epoch, instrument: InstrumentConfig, tolerances_apart: float = 1
) -> Callable[[Epoch], bool]:
    """A test of whether another epoch is in this one's data set."""
    own = _without(epoch, ignored := _ignored(instrument))
    sample = _sample(epoch)
    tolerances = {name: tolerances_apart * knob.tolerance for name, knob in instrument.knobs.items()}

    def belongs(other: Epoch) -> bool:
        return (
            other.kind == "steady"
            and _sample(other) == sample
            and (knobs := _without(other, ignored)).keys() == own.keys()
            and all(same_position(own[knob], knobs[knob], tolerances.get(knob, 0.0)) for knob in own)
        )

    return belongs


def count_of_tag(entries_by_epoch: Sequence[EpochEntries], tag: str, count: int) -> int:
    """One of the counts of `tag_counts`, for this tag in all these epochs."""
    return sum(
        int(epoch_entries.tags.totals[labels.index(tag), count])
        for epoch_entries in entries_by_epoch
        if tag in (labels := epoch_entries.epoch.tagging.labels)
    )
