"""Finds the epochs of a data set, and what they hold, without reading them.

All comes from the ledger's columns, which have a row for each epoch and are renewed as epochs change.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
import xxhash

from beamloop.config.instrument import FLOAT32_STEP, InstrumentConfig
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.rules import answered_in, candidates_in
from beamloop.ledger.counting.tag_counts import INCLUDED, INDEXED
from beamloop.ledger.data_sets import (
    Division,
    Sample,
    ignored_knobs,
    indexed_without_pixels,
    indexing_digest,
    mergeable,
    newest_of_sample,
    sample_and_cell,
    separating_knobs,
)
from beamloop.model.epochs import Epoch
from beamloop.model.records import Table
from beamloop.model.tags import MAX_TAGS
from beamloop.net.epoch_store import EpochStore

_TAG_BYTES = MAX_TAGS // 8 + 1  # Frames without a tag have a bit too.
FACTS = np.dtype(
    [
        ("version", "<u8"),  # `version_digest`.
        ("content", "<u8"),  # `content_digest`.
        ("mergeable", "<u4"),
        ("without_pixels", "<u4"),  # Indexed frames that would be mergeable if they had them.
        ("windows", "<u4"),
        ("labels", "<u4"),  # A digest of its tags' names.
        ("left_out", "<u4"),  # A digest of the stretches that are left out. 0 if there is none.
        ("first_cell", "<u4"),  # A digest of the cell file with which it began.
        ("included_tags", "u1", _TAG_BYTES),  # A bit for each of its tags that has such frames.
        ("indexed_tags", "u1", _TAG_BYTES),
        ("has_indexed", "?"),
        ("has_unrefined", "?"),  # Hits without an outcome.
        ("has_unanswered", "?"),  # Those, or screened frames without one.
        ("is_indexed_again", "?"),  # Its new indexing version has not caught up with an earlier one.
    ]
)


def digest_of(value: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(value))


def version_digest(epoch_entries: EpochEntries) -> int:
    """It changes when all frames of the epoch must be merged anew."""
    epoch = epoch_entries.epoch
    return digest_of((epoch.number, epoch.run, indexing_digest(epoch), epoch_entries.left_out))


def content_digest(epoch_entries: EpochEntries) -> int:
    """It changes with any frame that can be merged."""
    return digest_of((epoch_entries.epoch.number, mergeable(epoch_entries), epoch_entries.digests.total()))


@dataclass(frozen=True, eq=False)
class DataSet:
    """One data set, as it was when it was looked up."""

    sample: Sample
    knobs: dict[str, float | str]  # The other knobs that separate data sets, as its first epoch had them.
    numbers: Table  # Of its steady epochs, oldest first. There may be none yet.
    facts: Table  # A FACTS for each of them.
    _join: EpochJoin
    _index: "_Index"

    @property
    def key(self) -> tuple[object, ...]:
        """A name for it, which does not change when it gains epochs."""
        return *self.sample, *sorted(self.knobs.items())

    @property
    def newest(self) -> EpochEntries | None:
        return self._join.entries_by_epoch[int(self.numbers[-1])] if len(self.numbers) else None

    @property
    def mergeable(self) -> int:
        return int(self.facts["mergeable"].sum())

    @property
    def left_out(self) -> int:
        """It changes with the stretches that are left out."""
        return int(self.facts["left_out"].sum())

    @cached_property
    def progress(self) -> tuple[int, int]:
        """It changes with any frame that can be merged, and with how that is indexed."""
        return int(self.facts["version"].sum()), int(self.facts["content"].sum())

    @cached_property
    def labels(self) -> dict[int, tuple[str, ...]]:
        """The names of its epochs' tags, by their digest in FACTS. Those of the oldest epoch come first."""
        digests = self.facts["labels"]
        changes = np.flatnonzero(np.append(len(digests) > 0, digests[1:] != digests[:-1]))
        firsts = np.sort(changes[np.unique(digests[changes], return_index=True)[1]])
        entries_by_epoch = self._join.entries_by_epoch
        return {
            int(digests[at]): entries_by_epoch[int(self.numbers[at])].epoch.tagging.labels for at in firsts
        }

    def has_tagged(self, tag: str, column: str) -> bool:
        """Whether any frame has this tag. `column` is `included_tags` or `indexed_tags`."""
        return any(
            (
                self.facts[column][self.facts["labels"] == digest, (bit := labels.index(tag)) // 8]
                & 1 << bit % 8
            ).any()
            for digest, labels in self.labels.items()
            if tag in labels
        )

    @cached_property
    def of_its_sample(self) -> Table:
        """The numbers of the steady epochs in all data sets of its sample and cell."""
        return self._index.epochs_of(lambda sample: sample == self.sample)

    def cell(self) -> str:
        """The text of the cell file with which it is merged. It must have an epoch."""
        numbers, entries_by_epoch = self.of_its_sample, self._join.entries_by_epoch
        # Of the sample's epochs, only the newest matters, and the oldest that has had the same file ever since.
        files = facts_of_all(self._join)["first_cell"][numbers]
        oldest = np.flatnonzero(files != files[-1]).max(initial=-1) + 1
        epochs = [entries_by_epoch[int(numbers[place])].epoch for place in (oldest, -1)]
        return self._join.reader.cell_of(
            newest_of_sample(entries_by_epoch[int(self.numbers[-1])].epoch, epochs)
        )


def facts_of_all(join: EpochJoin) -> Table:
    """A FACTS for each epoch."""
    return join.columns.of(_facts, FACTS)


def keep_columns(join: EpochJoin, instrument: InstrumentConfig) -> None:
    """Has the columns filled as the epochs go by, so that the first question need not read the old ones."""
    facts_of_all(join)
    _kinds_of_all(join, instrument)


def data_set_of(epoch_entries: EpochEntries, join: EpochJoin, instrument: InstrumentConfig) -> DataSet:
    """For a transition, it is the data set of its targets."""
    index = _index_of(join, instrument)
    epoch = _with_its_samples_cell(epoch_entries.epoch, index, join.entries_by_epoch)
    numbers = index.epochs_with(epoch)
    first = join.entries_by_epoch[int(numbers[0])].epoch if len(numbers) else epoch
    facts = facts_of_all(join).take(numbers)
    return DataSet(sample_and_cell(epoch), separating_knobs(first, instrument), numbers, facts, join, index)


def epochs_with(epoch_entries: EpochEntries, join: EpochJoin, instrument: InstrumentConfig) -> Table:
    """The numbers of the epochs in this one's data set."""
    return _index_of(join, instrument).epochs_with(epoch_entries.epoch)


class _Index:
    """The data set of each epoch. It is saved with the ledger's epochs, so a start reads none of them."""

    def __init__(self, store: EpochStore, instrument: InstrumentConfig) -> None:
        self.instrument = instrument
        tolerances = sorted((name, knob.tolerance) for name, knob in instrument.knobs.items())
        name = f"data sets {digest_of((tolerances, FLOAT32_STEP, sorted(ignored_knobs(instrument))))}"
        # By epoch: its kind when it was divided, and 1 more than the first epoch of its data set, or 0 for none.
        self._kinds, self._sets = store.column(f"kinds in {name}", np.uint64), store.column(name, np.int32)
        self._first_epochs = store.mapping(f"first epochs of {name}", Epoch, cached=0)
        self._count = 0
        self._division = Division(instrument)
        for epoch in self._first_epochs.values():
            self._division.add(epoch)

    def update(self, kinds: Table, entries_by_epoch: Sequence[EpochEntries]) -> None:
        """An epoch's data set depends only on earlier epochs. So only those from the first change on are divided.

        Of those that are exactly alike, it reads only the first.
        """
        self._count = len(kinds)
        known, sets = self._kinds.rows(len(kinds)), self._sets.rows(len(kinds))
        if not len(changed := np.flatnonzero(kinds != known)):
            return
        start = int(changed[0])
        if self._first_epochs.numbers.after(start - 1) is not None:
            self._division.forget_from(start)
            for number in [number for number in self._first_epochs if number >= start]:
                del self._first_epochs[number]
        new, places, inverse = np.unique(kinds[start:], return_index=True, return_inverse=True)
        firsts = np.full(len(new), -1)
        for index in (index for index in np.argsort(places).tolist() if new[index]):
            epoch = entries_by_epoch[start + int(places[index])].epoch
            firsts[index] = self._division.add(epoch)
            if firsts[index] == epoch.number:
                self._first_epochs[epoch.number] = epoch
        known[start:], sets[start:] = kinds[start:], firsts[inverse] + 1

    def epochs_with(self, epoch: Epoch) -> Table:
        first = self._division.first_of(epoch)
        return (
            np.zeros(0, np.int64)
            if first is None
            else np.flatnonzero(self._sets.rows(self._count) == first + 1)
        )

    def epochs_of(self, is_wanted: Callable[[Sample], bool]) -> Table:
        """The steady epochs of these samples."""
        wanted = np.zeros(self._count + 1, bool)
        wanted[self._division.firsts_of(is_wanted) + 1] = True
        return np.flatnonzero(wanted[self._sets.rows(self._count)])


_INDICES = WeakKeyDictionary[EpochJoin, _Index]()


def _index_of(join: EpochJoin, instrument: InstrumentConfig) -> _Index:
    if (index := _INDICES.get(join)) is None or index.instrument != instrument:
        index = _INDICES[join] = _Index(join.store, instrument)
    index.update(_kinds_of_all(join, instrument), join.entries_by_epoch)
    return index


def _with_its_samples_cell(epoch: Epoch, index: _Index, entries_by_epoch: Sequence[EpochEntries]) -> Epoch:
    """A transition has the name of the sample that comes, but the cell of the one that goes."""
    if epoch.kind == "steady":
        return epoch
    numbers = index.epochs_of(lambda sample: sample[0] == epoch.setting.get("sample"))
    if not len(earlier := numbers[numbers < epoch.number]):
        return epoch
    return msgspec.structs.replace(epoch, cell=entries_by_epoch[int(earlier[-1])].epoch.cell)


def _kinds_of_all(join: EpochJoin, instrument: InstrumentConfig) -> Table:
    return join.columns.of(_kind_without(ignored_knobs(instrument)), np.uint64)


@lru_cache(maxsize=8)
def _kind_without(ignored: frozenset[str]) -> Callable[[EpochEntries], int]:
    """A function that gives a digest of all that decides on an epoch's data set, or 0 if the epoch is in none."""

    def kind(epoch_entries: EpochEntries) -> int:
        if (epoch := epoch_entries.epoch).kind != "steady" or epoch_entries.sparse:
            return 0
        knobs = sorted(item for item in epoch.setting.items() if item[0] not in ignored)
        return digest_of((sample_and_cell(epoch), knobs)) | 1

    kind.__qualname__ = f"kind without {sorted(ignored)}"  # The column is saved under this name.
    return kind


def _facts(epoch_entries: EpochEntries) -> tuple[int | tuple[int, ...], ...]:
    epoch, totals, left_out = epoch_entries.epoch, epoch_entries.totals, epoch_entries.left_out
    if epoch.kind != "steady" or epoch_entries.sparse:
        return (0,) * len(FACTS.descr)
    has_any = np.zeros((8 * _TAG_BYTES, 4), bool)
    has_any[: len(epoch_entries.tags.totals)] = epoch_entries.tags.totals > 0
    included_tags, indexed_tags = map(
        tuple, np.packbits(has_any.T[[INCLUDED, INDEXED]], 1, "little").tolist()
    )
    return (
        version_digest(epoch_entries),
        content_digest(epoch_entries),
        mergeable(epoch_entries),
        indexed_without_pixels(epoch_entries),
        len(epoch_entries.windows),
        digest_of(epoch.tagging.labels) >> 32,
        digest_of(left_out) >> 32 if left_out else 0,
        digest_of(epoch.at_version(0).cell) >> 32,
        included_tags,
        indexed_tags,
        totals["indexed"] > 0,
        totals["refined"] != totals["hits"],
        answered_in(totals) < candidates_in(totals),
        epoch_entries.findings.earlier[0] > totals["refined"],
    )
