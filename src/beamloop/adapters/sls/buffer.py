"""Holds a frame's parts until all have come. No I/O: their reports and the time go in.

Frames come out in order. One comes out when every port has given its part, has gone past it, or has been silent for
`PATIENCE_S`. A port that was given up is not waited for until it is in time again. Time decides only how long a frame
waits: the joiner decides what belongs in it.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from beamloop.adapters.sls.header import Part
from beamloop.adapters.sls.joiner import Joined, Joiner, Located
from beamloop.adapters.sls.ports import Position, Stretch
from beamloop.adapters.sls.reports import Arrival
from beamloop.adapters.sls.ring import MASKED, NO_ROOM
from beamloop.adapters.sls.troubles import OUT_OF_ORDER
from beamloop.errors import InputError

PATIENCE_S = 0.4  # The counter takes receivers that are silent for 0.5 s to be held up.
_LONGEST_WAIT_S = 2.0  # For a port that keeps sending. On a busy machine, ports drift apart.
_MOST_DROPPED = 1000  # So many wait to be counted. Later frames of an acquisition imply the earlier ones.
_LONGEST_TICK_S = 0.05  # The rest of a longer one is the gateway's own delay, which no port is blamed for.


Free = Callable[[int, int], None]
"""Takes back the cell of a place in a slot."""


@dataclass(eq=False)
class Frame:
    """Whoever takes it from the buffer must free its cells."""

    opened_at: float  # By the buffer's own clock.
    parts: dict[int, Located] = field(default_factory=dict)  # By place.
    arrivals: dict[int, Arrival] = field(default_factory=dict)


@dataclass
class _Wait:
    """For one port."""

    heard_at: float = -math.inf
    lagging: bool = False


def _has_passed(port: Stretch, part: Located) -> bool:
    has_ended_it = port.ended and (port.round, port.first_number) == (
        part.position[0],
        part.stretch.first_number,
    )
    return has_ended_it or port.position >= part.position


class FrameBuffer:
    """It frees the cells of the parts that it gives to no frame."""

    def __init__(self, n_ports: int, free: Free, ids_differed_from: int | None = None) -> None:
        self._free = free
        self._joiner, self._waits = Joiner(n_ports, ids_differed_from), [_Wait() for _ in range(n_ports)]
        self._waiting: dict[Position, Frame] = {}
        self._dropped = deque[Located]()  # The first part of each of the latest frames that found no room.
        self._recent = deque[tuple[Position, float]]()  # Those that came out, but could still be waiting.
        self._clock = 0.0  # It runs only while frames are asked for.
        self._ticked_at = -math.inf

    @property
    def is_empty(self) -> bool:
        return not self._waiting

    @property
    def has_ended(self) -> bool:
        """Whether some port has sent the end, and so has every other that is not silent. An end can be dropped."""
        ports, since = self._joiner.ports.stretches, self._clock - PATIENCE_S
        return (
            self.is_empty
            and any(port.ended and port.position >= self._joiner.front for port in ports)
            and all(
                port.ended or wait.heard_at < since for port, wait in zip(ports, self._waits, strict=True)
            )
        )

    @property
    def newest_number(self) -> int:
        """The highest of the frames that wait, or -1."""
        return max((number for _, number in self._waiting), default=-1)

    @property
    def awaited_ports(self) -> list[int]:
        """Those that have not been given up."""
        return [port for port, wait in enumerate(self._waits) if not wait.lagging]

    def ports_at(self, joined: Joined) -> list[int]:
        """The ports of this frame, if none has sent anything since, and all others have been given up. Else none."""
        if self._waiting or joined.position != self._joiner.front:
            return []
        own, ports = {located.stretch for located in joined.parts}, []
        for port, stretch in enumerate(self._joiner.ports.stretches):
            if stretch in own and stretch.position == joined.position and not stretch.ended:
                ports.append(port)
            elif not self._waits[port].lagging:
                return []
        return ports if len(ports) == len(own) else []

    def end(self, port: int) -> None:
        self._joiner.end(port)

    def add(self, port: int, part: Part, arrival: Arrival) -> None:
        """Raises `InputError` if another port has claimed its place, or its acquisition was passed over."""
        if (
            located := self._joiner.locate(port, part, (arrival.published_after, arrival.arrived_at))
        ) is None:
            self._free(part.place, arrival.slot)
            return
        position, place, wait = located.position, part.place, self._waits[port]
        wait.heard_at = self._clock
        if position <= self._joiner.front:
            self._free(place, arrival.slot)
            if not self._joiner.is_current(located.stretch):
                raise InputError(OUT_OF_ORDER.format(place))
            if self._recent and position >= self._recent[0][0]:
                wait.lagging = False
            return
        wait.lagging = False
        if (frame := self._waiting.get(position)) is None:
            frame = self._waiting[position] = Frame(self._clock)
        if frame.parts.setdefault(place, located) is not located:
            self._free(place, arrival.slot)
            self._free(place, frame.arrivals[place].slot)
            frame.arrivals[place] = arrival._replace(slot=MASKED, flash=-1)
            raise InputError(
                f"Two ports send row {part.row} and column {part.column}, so both are masked. Check the gateway's "
                "addresses, and leave each module's `row` and `column` as the client sets them."
            )
        frame.arrivals[place] = arrival
        if arrival.slot == NO_ROOM and len(frame.parts) == 1:
            self._note_dropped(located)

    def take(self, now: float, most: float, *, wait: bool = True) -> list[tuple[Frame, Joined]]:
        """The next frames that need no more waiting for, each with the joiner's decision."""
        self._clock, self._ticked_at = self._clock + min(now - self._ticked_at, _LONGEST_TICK_S), now
        while self._recent and self._recent[0][1] < self._clock - PATIENCE_S:
            self._recent.popleft()
        taken: list[tuple[Frame, Joined]] = []
        for position in sorted(self._waiting):
            frame = self._waiting[position]
            parts, ports = (
                list(frame.parts.values()),
                zip(self._joiner.ports.stretches, self._waits, strict=True),
            )
            behind = [port_wait for port, port_wait in ports if not _has_passed(port, parts[0])]
            if len(taken) >= most or (wait and self._clock < self._due_at(frame, behind)):
                break
            del self._waiting[position]
            taken.append((frame, joined := self._joiner.join(parts)))
            if joined.accepted:
                self._recent.append((position, frame.opened_at))
                for port_wait in behind:
                    port_wait.lagging = True
        return taken

    def _due_at(self, frame: Frame, behind: list[_Wait]) -> float:
        """A frame that cannot be accepted without them also waits for the ports that were given up."""
        needs_more = bool(behind) and not self._joiner.is_enough(frame.parts.values())
        awaited = [max(wait.heard_at, frame.opened_at) for wait in behind if needs_more or not wait.lagging]
        return min(max(awaited, default=-math.inf) + PATIENCE_S, frame.opened_at + _LONGEST_WAIT_S)

    def _note_dropped(self, located: Located) -> None:
        """An old one is forgotten only if a later one of its acquisition implies it."""
        self._dropped.append(located)
        if len(self._dropped) > _MOST_DROPPED:
            old = self._dropped.popleft()
            is_implied = any(
                later.stretch.start == old.stretch.start
                and later.position[0] == old.position[0]
                and later.position > old.position
                for later in self._dropped
            )
            frame = self._waiting.get(old.position)
            if is_implied and frame and all(arrival.slot < 0 for arrival in frame.arrivals.values()):
                del self._waiting[old.position]
