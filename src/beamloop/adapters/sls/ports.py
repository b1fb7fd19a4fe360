"""Follows each port's frame numbers, and notices when they fall. Only headers, and when they were sent, go in.

A frame number names one shot only until somebody sets the numbers back, or a module restarts. Each such fall begins a
new round, and a part's position is its round and its frame number. While the numbers run on, all ports stay in round 0.

Acquisitions that are set back to the same number without a new id have the very same headers. Only their times
then show which parts belong together.
"""

import math
from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass

from beamloop.adapters.sls.header import TICKS_HZ, AcquisitionId, Part
from beamloop.science.lost_packets import ROWS_A_PACKET

_MOST_REMEMBERED = 20_000  # No queue holds so many acquisitions.
_LEAST_PAUSE_S = 0.1  # Between acquisitions with the same headers, unless a port has seen them come faster.

Window = tuple[float, float]
"""The earliest and the latest that something can have happened."""

ANY_TIME: Window = -math.inf, math.inf

Position = tuple[int, int]
"""The round and the frame number."""


@dataclass(eq=False)
class Stretch:
    """What one port has sent of one acquisition."""

    place: int = -1
    acquisition_id: AcquisitionId = (0, "")
    round: int = 0
    first_number: int = -1
    number: int = -1  # The latest.
    unused_number: int = -1  # The first number that it would have had if the port's numbers had never fallen.
    fell_without_id: bool = False
    renamed: bool = False  # Its numbers go on from the stretch before, so only its id may have changed.
    has_twin: bool = False  # The port's acquisition before or after it has the same id and first number.
    is_unique: bool = False  # The port has begun no other acquisition with this id and first number.
    has_new_id: bool = False
    jumped: bool = False  # Its first number is beyond the one that was due.
    lacks_ids: bool = False  # Some acquisition of this port has come without an id of its own.
    mismatched: bool = False  # Its timestamps have shown that its numbers mean other shots.
    n_ends: int = 0  # Its own, and those of later acquisitions of which the port had no frame.
    n_passed: int = 0  # So many such acquisitions came just before it.
    step: float = math.inf  # The least between two of its numbers.
    origin: Window = ANY_TIME  # When a frame with timestamp 0 would have been sent.
    lasted_s: float = 0.0  # Its latest timestamp.
    heard_at: float = math.inf  # When its latest part arrived.
    apart_s: float = math.inf  # From its origin to the nearest of the port's others.

    @property
    def ended(self) -> bool:
        return self.n_ends > 0

    @property
    def position(self) -> Position:
        return self.round, self.number

    @property
    def start(self) -> tuple[AcquisitionId, int]:
        return self.acquisition_id, self.first_number

    def agrees_with(self, other: "Stretch") -> bool:
        """Whether equal positions mean one shot in both, as far as their ids can tell.

        A receiver that restarts loses its id. It is still joined by its numbers, if those have never fallen.
        """
        if self.acquisition_id == other.acquisition_id:
            return self.fell_without_id == other.fell_without_id
        ran_on = self.round == other.round == 0 and self.first_number == other.first_number
        return ran_on and (self.lacks_ids or other.lacks_ids)

    def began_with(self, other: "Stretch") -> bool:
        """Whether the two began too close together to be different acquisitions."""
        span_s = max(self.origin[1], other.origin[1]) - min(self.origin[0], other.origin[0])
        return span_s < min(
            min(self.lasted_s, other.lasted_s) + _LEAST_PAUSE_S, self.apart_s / 2, other.apart_s / 2
        )

    def is_surely_with(self, other: "Stretch") -> bool:
        """Whether two that agree are one acquisition, and not twins. Either port may have lost a whole one."""
        return self is other or not (self.has_twin or other.has_twin) or self.began_with(other)

    def was_set_like(self, other: "Stretch") -> bool:
        """Whether the two are one acquisition, whatever their rounds, because somebody gave them the same start.

        An equal start alone does not show that: a restarted module reaches the others' old numbers by counting on.
        """
        if self.start != other.start or not (self.is_unique and other.is_unique) or other.fell_without_id:
            return False
        if self.has_new_id and other.has_new_id:
            return True
        return self.jumped and (other.jumped or self.first_number == self.unused_number)


class Ports:
    """`stretches` has the latest of each port.

    Give `ids_differed_from` if an earlier gateway joined ports with different ids, from that frame number on. They are
    then joined again, unless their numbers have fallen below it.
    """

    def __init__(self, n_ports: int, ids_differed_from: int | None = None) -> None:
        self.stretches = [Stretch() for _ in range(n_ports)]
        if ids_differed_from is not None:
            for stretch in self.stretches:
                stretch.lacks_ids, stretch.number = True, ids_differed_from - 1
        self._used = [OrderedDict[Hashable, int]() for _ in range(n_ports)]  # Each port's ids and starts.
        self._rounds = OrderedDict[Hashable, int]()  # By the name of the fall that began them.
        self._last_round = 0

    def advance(self, port: int, part: Part, sent: Window = ANY_TIME) -> Stretch | None:
        """Take in the port's next part. Returns its stretch, or None if the part says nothing about any shot."""
        if (
            not part.packet_number
        ):  # slsReceiver has made up its number, and may go on far beyond the detector's.
            return None
        stretch = self.stretches[port]
        goes_on = not stretch.ended and stretch.start == (part.acquisition_id, part.first_number)
        time_s, step = part.timestamp / TICKS_HZ, part.frame_number - stretch.number
        origin = sent[0] - time_s, sent[1] - time_s
        # Lost frames can hide a fall. Where numbers are set back, a start after the last frame shows it all the same.
        if stretch.has_twin and step > stretch.step and origin[0] > stretch.heard_at:
            goes_on = False
        if not goes_on or step <= 0:
            if goes_on and part.frame_index and part.packet_number * ROWS_A_PACKET < part.shape[1]:
                return None  # A packet that was overtaken has made the receiver send a frame again.
            stretch = self.stretches[port] = self._begin(port, part, origin)
        else:
            stretch.step = min(stretch.step, step)
            stretch.origin = min(origin, stretch.origin, key=lambda it: it[1] - it[0])
        stretch.number, stretch.lasted_s, stretch.heard_at = part.frame_number, time_s, sent[1]
        if stretch.round < self._last_round:
            self._catch_up(stretch)
        return stretch

    def _catch_up(self, stretch: Stretch) -> None:
        """A port that has lost a whole acquisition has counted a fall too few."""
        for other in self.stretches:
            is_ahead = other.fell_without_id and other.round > stretch.round and other.start == stretch.start
            if is_ahead and stretch.began_with(other):
                stretch.round, stretch.fell_without_id, stretch.has_twin = other.round, True, other.has_twin

    def _begin(self, port: int, part: Part, origin: Window) -> Stretch:
        before, used = self.stretches[port], self._used[port]
        stretch = Stretch(part.place, part.acquisition_id, before.round, part.first_number)
        stretch.origin, stretch.n_passed = origin, max(before.n_ends - (before.number >= 0), 0)
        if before.origin[1] < math.inf:
            stretch.apart_s = origin[1] - before.origin[1]
            before.apart_s = min(before.apart_s, stretch.apart_s)
        n_before = before.number + 1 - before.first_number
        stretch.unused_number = max(before.unused_number + n_before, part.first_number)
        stretch.jumped = part.first_number > before.number + 1
        stretch.has_new_id, stretch.is_unique = stretch.acquisition_id not in used, stretch.start not in used
        _remember(used, stretch.acquisition_id, 0)
        _remember(used, stretch.start, 0)
        was_given_id = part.file_index > before.acquisition_id[0] or bool(part.add_json_header.acquisition)
        stretch.lacks_ids = before.lacks_ids or (
            before.number >= 0 and not (stretch.has_new_id and was_given_id)
        )
        if part.first_number > before.number:
            return stretch
        if stretch.has_new_id:
            goes_on = stretch.first_number == before.first_number and part.frame_number > before.number
            stretch.renamed = goes_on and not before.ended
            stretch.round = self._round_after(before, stretch.acquisition_id)
        else:
            # Ports that fall after the same acquisition stay together, so they are joined once the numbers run on.
            stretch.round = self._round_after(before, (before.round, before.first_number))
            stretch.fell_without_id = True
            stretch.has_twin = stretch.first_number == before.first_number
            # Another port may have missed the first of the two, so what still waits of that is in question too.
            before.has_twin |= before.start == stretch.start
        return stretch

    def _round_after(self, before: Stretch, fall: Hashable) -> int:
        """The round that another port has begun with this fall, or else a new one."""
        if self._rounds.get(fall, 0) <= before.round:
            self._last_round += 1
            _remember(self._rounds, fall, self._last_round)
        return self._rounds[fall]


def _remember(table: OrderedDict[Hashable, int], key: Hashable, value: int) -> None:
    table[key] = value
    table.move_to_end(key)
    if len(table) > _MOST_REMEMBERED:
        table.popitem(last=False)
