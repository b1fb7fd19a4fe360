"""Records that the epoch map does not hold, kept out of the way of those that it does. No I/O.

Rows beyond the map wait in memory up to a bound. Past it, those furthest ahead are *set aside*: only the ids of their
batches are kept, and the batches are read from the edge logs again once the map reaches their first row. Batches that
are about equally far ahead share a group, so the number of groups is bounded whatever numbers a sender makes up.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from beamloop.ledger.counting.batch_group import BatchGroup
from beamloop.ledger.counting.capture_clock import Place
from beamloop.model.records import FRAME_KINDS, Kind, Table
from beamloop.storage.batchset import BatchSet

MAX_AHEAD_BYTES = 64 << 20
MAX_AHEAD_PARCELS = 512  # Each is looked at in every fold.
# For one stream in one group. Beyond it the older ranges are joined, since counting a batch again is harmless.
MAX_RANGES = 512
LANES_NAMED = 4
PARTING_FRAMES = 1 << 20  # No frames of one stream lie so far apart.


class Group(msgspec.Struct):
    """Batches that are read again together."""

    distance: tuple[int, int]  # The binary orders of magnitude by which it was ahead, in runs and in frames.
    first: Place  # Of its first row that is not counted.
    batches: BatchSet = msgspec.field(default_factory=BatchSet)
    lanes: dict[int, int] = {}  # How many frames each lane has in it.


class Strays(msgspec.Struct):
    """What a checkpoint keeps of the records that are in no epoch."""

    groups: list[Group] = []
    passed: dict[int, int] = {}  # By lane, frames that the map has passed without holding them.
    passed_batches: BatchSet | None = (
        None  # Theirs. None if release 0.5 passed some, which did not note them.
    )

    def copy(self) -> "Strays":
        return msgspec.msgpack.decode(msgspec.msgpack.encode(self), type=Strays)

    def note_passed(self, parcel: BatchGroup, chosen: Table) -> None:
        if self.passed_batches is None and not self.passed:
            self.passed_batches = BatchSet()
        if self.passed_batches is not None:
            _add_batches(self.passed_batches, parcel, chosen)
        _add(self.passed, _lanes_of(parcel.kind, parcel.rows[chosen]))

    def take_passed(self, counted: BatchSet) -> BatchSet:
        """The batches to read again, since an epoch may hold them now. Those that none does will be noted anew."""
        batches = self.passed_batches or (counted.copy() if self.passed else BatchSet())
        self.passed, self.passed_batches = {}, None
        return batches

    def make_room(self, parcels: list[BatchGroup], frontier: Place) -> list[BatchGroup]:
        """Set aside the parcels beyond the frontier that do not fit in memory. Returns the others, in order."""
        ahead = [parcel for parcel in parcels if parcel.first >= frontier]
        size_bytes = sum(parcel.size_bytes for parcel in ahead)
        if size_bytes <= MAX_AHEAD_BYTES and len(ahead) <= MAX_AHEAD_PARCELS:
            return parcels
        ahead.sort(key=lambda parcel: parcel.first)
        gone = set()
        while size_bytes > MAX_AHEAD_BYTES or len(ahead) > MAX_AHEAD_PARCELS:
            self._set_aside(parcel := ahead.pop(), frontier)
            size_bytes -= parcel.size_bytes
            gone.add(id(parcel))
        return [parcel for parcel in parcels if id(parcel) not in gone]

    def take_reached(self, frontier: Place) -> BatchSet:
        """The batches that must now be read again. Those that are still ahead will be set aside anew."""
        reached = [group.batches for group in self.groups if group.first < frontier]
        self.groups = [group for group in self.groups if group.first >= frontier]
        return BatchSet.union(reached)

    def alarm_ahead(self, parcels: Iterable[BatchGroup], plausible: Place) -> str:
        """About the frames from `plausible` on, which the detector cannot have taken."""
        lanes: dict[int, int] = {}
        firsts = []
        for group in self.groups:
            if group.first >= plausible and group.lanes:
                _add(lanes, group.lanes)
                firsts.append(group.first)
        for parcel in parcels:
            if parcel.first >= plausible and parcel.kind in FRAME_KINDS:
                _add(lanes, _lanes_of(parcel.kind, parcel.rows[parcel.waiting]))
                firsts.append(parcel.first)
        if not firsts:
            return ""
        run, frame = min(firsts)
        why = "a run that has not begun" if run > plausible.run else "far ahead of the detector's counter"
        return (
            f"identity: {_blame(lanes)}, from frame {frame:,} of run {run}, {why}. They are saved, and count only "
            "if the detector gets there. Check the run and frame numbers of that sender."
        )

    def alarm_passed(self) -> str:
        if not self.passed:
            return ""
        return (
            f"identity: {_blame(self.passed)} that lie in no epoch. They are saved, but not counted. Check the run "
            "and frame numbers of that sender."
        )

    def _set_aside(self, parcel: BatchGroup, frontier: Place) -> None:
        """Strays part from the new frames that they came with. Or both would be read again, over and over."""
        frames = parcel.rows["frame"][parcel.waiting]
        cuts = np.flatnonzero(np.diff(frames) > PARTING_FRAMES)[:1] + 1
        for places in np.split(parcel.waiting, cuts):
            self._add_to_group(parcel, places, frontier)

    def _add_to_group(self, parcel: BatchGroup, places: Table, frontier: Place) -> None:
        first = Place(parcel.run, int(parcel.rows["frame"][places[0]]))
        frames_ahead = first.frame - frontier.frame if first.run == frontier.run else 0
        distance = (first.run - frontier.run).bit_length(), frames_ahead.bit_length()
        if (group := next((it for it in self.groups if it.distance == distance), None)) is None:
            self.groups.append(group := Group(distance, first))
        group.first = min(group.first, first)
        _add(group.lanes, _lanes_of(parcel.kind, parcel.rows[places]))
        _add_batches(group.batches, parcel, places)


def _add_batches(batches: BatchSet, parcel: BatchGroup, chosen: Table) -> None:
    for stream, sequence in np.unique(parcel.origins[["stream", "sequence"]][chosen]).tolist():
        batches.add_range(stream, sequence, sequence + 1)
        if len(bounds := batches.bounds[stream]) > 2 * MAX_RANGES:
            batches.add_range(stream, bounds[0], bounds[MAX_RANGES])


def _lanes_of(kind: Kind, rows: Table) -> dict[int, int]:
    return Counter(rows["lane"].tolist()) if kind in FRAME_KINDS else {}


def _add(lanes: dict[int, int], more: Mapping[int, int]) -> None:
    for lane, count in more.items():
        lanes[lane] = lanes.get(lane, 0) + count


def _blame(lanes: Mapping[int, int]) -> str:
    worst = sorted(lane for lane, _ in Counter(lanes).most_common(LANES_NAMED))
    names = ", ".join(f"lane {lane}" for lane in worst) + " and others" * (len(lanes) > LANES_NAMED)
    return f"{names} sent {sum(lanes.values()):,} frames"
