"""A stretch of one epoch's frames as a table, read from the edge nodes and counted by the ledger's rules."""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.rules import are_disputed, are_hits, row_rank, trait_bits, traits_of
from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import (
    FRAME_KINDS,
    OUTCOME,
    PEAK,
    ROW,
    Kind,
    Records,
    Status,
    Table,
    outcome_rank,
    outcome_version,
)
from beamloop.model.value_names import ValueType
from beamloop.net.host import Host
from beamloop.shots.edge_logs import EdgeLogs
from beamloop.shots.joining import Columns, PulseIds, RunValues, locate_later_values
from beamloop.shots.pulse_ids import Naming, PulseIdReader
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange

STRETCH_FRAMES = 1 << 16

ROW_COLUMNS = "frame", "time_s", "monitor", "slot", "lane", "n_found", "signal", "background", "solvent"


class Stretch:
    """Up to `STRETCH_FRAMES` frame numbers. Each `update` reads only the batches that are new."""

    def __init__(
        self, epoch: Epoch, first_frame: int, classifier: FrameClassifier, declared: Mapping[str, ValueType]
    ) -> None:
        """`epoch` is at the indexing version that is to count."""
        self.epoch, self.first_frame, self.end_frame = epoch, first_frame, first_frame
        self.columns: Columns = {}  # One element for each saved frame, by rising number.
        self.silent = frozenset[str]()  # The nodes that did not say what they hold in the last update.
        self._classifier, self._declared = classifier, declared
        self._read = BatchSet()
        self._pulse_ids: PulseIds | None = None
        self._records: _Records | None = None
        self._naming: Naming | None = None
        self._goes_by_pulse_id = False

    async def update(self, logs: EdgeLogs, run_ids: PulseIdReader, end_frame: int) -> None:
        """Take in all that is saved by now, up to this frame."""
        await logs.ask(lambda ranges: self._update(ranges, logs.host, run_ids, end_frame))

    async def _update(self, ranges: RangeReader, host: Host, run_ids: PulseIdReader, end_frame: int) -> None:
        async def naming_if(are_needed: bool) -> Naming | None:
            return (await run_ids.of(self.epoch.run, ranges)).naming if are_needed else None

        frames, silent = AskRange(self.epoch.run, self.first_frame, end_frame), frozenset(ranges.silent)
        held, later = await ranges.locate(frames), await locate_later_values(ranges, frames, self._pulse_ids)
        self.silent = silent | ranges.silent
        listed = BatchSet.union([*held.values(), *later.values()])
        if (
            self.columns
            and end_frame == self.end_frame
            and listed <= self._read
            and await naming_if(self._goes_by_pulse_id) == self._naming
        ):
            return
        # If it fails, the next update begins afresh.
        (records, self._records), (read, self._read) = (self._records, None), (self._read, BatchSet())
        if records is None:
            records, read = _Records(self.epoch, self.first_frame, self._classifier), BatchSet()

        async def take_in(by_node: dict[str, BatchSet]) -> None:
            lots: list[Lot] = []
            read.update(await ranges.read({name: its - read for name, its in by_node.items()}, lots.append))
            await host.offload(records.add, [lot.records for lot in lots])

        await take_in(held)
        await take_in(later)
        ids = await host.offload(records.pulse_ids, end_frame)
        if ids != self._pulse_ids:
            await take_in(await locate_later_values(ranges, frames, ids))
        self._goes_by_pulse_id = await host.offload(records.values.go_by_pulse_id)
        naming = await naming_if(self._goes_by_pulse_id)
        self.columns = await host.offload(records.columns, end_frame, self._declared, naming)
        self._records, self._read, self._pulse_ids, self._naming = records, read, ids, naming
        self.end_frame, self.silent = end_frame, self.silent | ranges.silent

    def keep_only(self, names: set[str]) -> None:
        """Free all memory but these columns. If more is saved, the next update reads the whole stretch again."""
        self._records, self.columns = None, {name: it for name, it in self.columns.items() if name in names}


class _Records:
    """The record that counts of each frame number so far, all outcomes, and all values."""

    def __init__(self, epoch: Epoch, first_frame: int, classifier: FrameClassifier) -> None:
        self._epoch, self._first, self._classifier = epoch, first_frame, classifier
        self._rows = np.zeros(STRETCH_FRAMES, ROW)
        self._ranks = np.full(STRETCH_FRAMES, ~np.uint64(0))
        self._marks = np.zeros(STRETCH_FRAMES, np.uint16)  # 0 until a record has come.
        self._trait_bits = np.zeros(STRETCH_FRAMES, np.uint64)
        self._outcomes = np.zeros(STRETCH_FRAMES, OUTCOME)
        self._outcome_ranks = self._ranks.copy()
        self._once_indexed = np.zeros(STRETCH_FRAMES, bool)
        self.values = RunValues(epoch.run)

    def add(self, lots: list[Records]) -> None:
        by_kind = defaultdict[Kind, list[Records]](list)
        for records in lots:
            if records.run == self._epoch.run:
                by_kind[records.kind].append(records)
            self.values.add(records)
        for kind, its in by_kind.items():
            rows = b"".join(it.rows.tobytes() for it in its)
            if kind in FRAME_KINDS:
                peaks = np.frombuffer(b"".join(it.details.tobytes() for it in its), PEAK)
                self._add_frames(kind, np.frombuffer(rows, ROW), peaks)
            elif kind == Kind.OUTCOMES:
                self._add_outcomes(np.frombuffer(rows, OUTCOME))

    def pulse_ids(self, end_frame: int) -> PulseIds | None:
        return self.values.pulse_ids(self._places(end_frame) + self._first)

    def columns(self, end_frame: int, declared: Mapping[str, ValueType], naming: Naming | None) -> Columns:
        places, epoch = self._places(end_frame), self._epoch
        rows, marks, outcomes = self._rows.take(places), self._marks[places], self._outcomes.take(places)
        clear = ~are_disputed(self._trait_bits[places])
        hit = clear & are_hits(marks, self._once_indexed[places], epoch)
        indexed = hit & (outcomes["status"] == Status.INDEXED.value)
        return {
            **{name: rows[name].copy() for name in ROW_COLUMNS},
            "photon_ev": np.where(rows["photon_ev"] > 0, rows["photon_ev"], np.float32("nan")),
            "tag": epoch.tagging.of(rows),
            "beam": clear & (marks & Mark.NO_BEAM.value == 0),
            "usable": clear & (marks & Mark.USABLE.value != 0),
            "hit": hit,
            "refined": hit & (outcomes["status"] != Status.NONE.value),
            "indexed": indexed,
            "n_crystals": outcomes["n_crystals"] * indexed,
            "resolution_a": np.where(indexed, outcomes["resolution_a"], np.float32("nan")),
            **self.values.of(rows["frame"], declared, naming),
        }

    def _places(self, end_frame: int) -> Table:
        return np.flatnonzero(self._marks[: end_frame - self._first])

    def _are_inside(self, rows: Table) -> Table:
        """Frames beyond the watermark are kept too, since their batches are not read again."""
        return np.asarray((rows["frame"] >= self._first) & (rows["frame"] - self._first < STRETCH_FRAMES))

    def _add_frames(self, kind: Kind, rows: Table, peaks: Table) -> None:
        inside, epoch = self._are_inside(rows), self._epoch
        rows, peaks = rows.compress(inside), peaks.compress(inside.repeat(rows["n_peaks"]))
        records, places = Records(kind, epoch.run, rows, peaks), rows["frame"] - self._first
        marks = self._classifier.marks(records, epoch, self._classifier.vectors(records, epoch))
        np.bitwise_or.at(self._trait_bits, places, trait_bits(traits_of(rows)))
        won = _lower(
            self._ranks, places, row_rank(rows, kind, epoch.tagging.of(rows)) << np.uint64(16) | marks
        )
        self._rows.put(places[won], rows.compress(won))
        self._marks[places[won]] = marks[won]

    def _add_outcomes(self, outcomes: Table) -> None:
        outcomes, version = outcomes.compress(self._are_inside(outcomes)), self._epoch.indexing.version
        places, versions = outcomes["frame"] - self._first, outcome_version(outcomes)
        self._once_indexed[places[(outcomes["status"] == Status.INDEXED.value) & (versions <= version)]] = (
            True
        )
        outcomes, places = outcomes.compress(versions == version), places[versions == version]
        won = _lower(self._outcome_ranks, places, outcome_rank(outcomes))
        self._outcomes.put(places[won], outcomes.compress(won))


def _lower(lowest: Table, places: Table, ranks: Table) -> Table:
    """Lower `lowest` to these ranks. Returns which of them are now the lowest at their places."""
    np.minimum.at(lowest, places, ranks)
    return np.asarray(lowest[places] == ranks)
