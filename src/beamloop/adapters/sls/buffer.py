"""Holds a frame's pixels until its parts have come. No I/O: parts and the time go in.

Frames come out in order. One comes out when every port has given its part, has gone past it, or has been silent for
`PATIENCE_S`. A port that was given up is not waited for until it is in time again. Time decides only how long a frame
waits: the joiner decides what belongs in it.

A frame for which there is no room is dropped whole. If the ports were left unread instead, slsReceiver would drop other
frames for each of them, and few would be whole.
"""

import math
from collections import deque
from dataclasses import dataclass, field

import numpy as np

from beamloop.adapters.sls.header import Part
from beamloop.adapters.sls.joiner import Joined, Joiner, Located
from beamloop.adapters.sls.ports import Position, Stretch
from beamloop.adapters.sls.troubles import OUT_OF_ORDER
from beamloop.errors import InputError
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

PATIENCE_S = 0.4  # The counter takes receivers that are silent for 0.5 s to be held up.
_LONGEST_WAIT_S = 2.0  # For a port that keeps sending. On a busy machine, ports drift apart.
_QUIET_S = 0.3  # After so long without a part, none is queued anywhere.
_PAUSE_S = 0.15  # A gateway that has not looked at its ports for so long was held up, so parts may be queued.
_MOST_DROPPED = 1000  # So many wait to be counted. Later frames of an acquisition imply the earlier ones.
_LONGEST_TICK_S = 0.05  # The rest of a longer one is the gateway's own delay, which no port is blamed for.


@dataclass(eq=False)
class Frame:
    """The rows of a place that is not in `filled` hold rubbish."""

    pixels: Array  # (ports, rows, columns). Empty if there was no room, or the frame is refused.
    opened_at: float  # By the buffer's own clock.
    arrived_at: float
    prompt: bool  # Its first part lay in no queue.
    parts: dict[int, Located] = field(default_factory=dict)  # By place.
    filling: set[int] = field(default_factory=set)
    filled: set[int] = field(default_factory=set)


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
    """It is not safe for threads, except that the pixels of a part may be written between `open` and `close`."""

    def __init__(
        self, n_ports: int, shape: tuple[int, int], most_bytes: int, ids_differed_from: int | None = None
    ) -> None:
        self._shape = n_ports, shape[0] // n_ports, shape[1]
        self._most_frames = max(most_bytes // (2 * math.prod(shape)), 2)
        self._joiner, self._waits = Joiner(n_ports, ids_differed_from), [_Wait() for _ in range(n_ports)]
        self._waiting: dict[Position, Frame] = {}
        self._held: set[Position] = set()  # The waiting frames that have room for pixels.
        self._dropped = deque[Located]()  # The first part of each of the latest frames that have none.
        self._recent = deque[tuple[Position, float]]()  # Those that came out, but could still be waiting.
        self._clock = 0.0  # It runs only while frames are asked for.
        self._ticked_at = self._quiet_since = -math.inf
        self._watched_at = math.inf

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

    def watch(self, now: float) -> None:
        """Note that the gateway is running. Only a silence that it has watched shows that no part is queued."""
        if now > self._watched_at + _PAUSE_S:
            self._quiet_since = now
        self._watched_at = now

    def end(self, port: int) -> None:
        self._joiner.end(port)

    def open(self, port: int, part: Part, now: float) -> Frame | None:
        """The frame into which to write this part before `close`, or None if its pixels are of no use.

        Raises `InputError` if another port has claimed its place, or it is of an acquisition that was passed over.
        """
        if (located := self._joiner.locate(port, part)) is None:
            return None
        position, wait = located.position, self._waits[port]
        wait.heard_at = self._clock
        if position <= self._joiner.front:
            if not self._joiner.is_current(located.stretch):
                raise InputError(OUT_OF_ORDER.format(part.place))
            if self._recent and position >= self._recent[0][0]:
                wait.lagging = False
            return None
        wait.lagging = False
        self.watch(now)
        prompt, self._quiet_since = now > self._quiet_since + _QUIET_S, now
        if (frame := self._waiting.get(position)) is None:
            frame = self._waiting[position] = Frame(self._room_for(located), self._clock, now, prompt)
        if frame.parts.setdefault(part.place, located) is not located:
            frame.filling.discard(part.place)
            frame.filled.discard(part.place)
            raise InputError(
                f"Two ports send row {part.row} and column {part.column}, so both are masked. Check the gateway's "
                "addresses, and leave each module's `row` and `column` as the client sets them."
            )
        if not frame.pixels.size:
            return None
        frame.filling.add(part.place)
        return frame

    def close(self, frame: Frame, part: Part, *, written: bool) -> None:
        """The stream does not say which packets were lost. So a part counts only if padding shows each of them."""
        place, n_packets = part.place, self._shape[1] // ROWS_A_PACKET
        if written and (n_lost := n_packets - part.packet_number):
            written = (frame.pixels[place].reshape(n_packets, -1).min(axis=1) == MISSING).sum() == n_lost
        if written and place in frame.filling:
            frame.filled.add(place)
        frame.filling.discard(place)

    def take(self, now: float, most: float, *, wait: bool = True) -> list[tuple[Frame, Joined]]:
        """The next frames that need no more waiting for, each with the joiner's decision."""
        self.watch(now)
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
            if len(taken) >= most or frame.filling or (wait and self._clock < self._due_at(frame, behind)):
                break
            del self._waiting[position]
            self._held.discard(position)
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

    def _room_for(self, located: Located) -> Array:
        """Only earlier frames count against it, so that a port which is far ahead cannot shut out the others."""
        held, most = self._held, self._most_frames
        has_room = len(held) < most or sum(position < located.position for position in held) < most
        if has_room and not located.stretch.refused:
            held.add(located.position)
            return np.empty(self._shape, np.uint16)
        self._note_dropped(located)
        return np.empty((0, *self._shape[1:]), np.uint16)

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
            if is_implied and old.position not in self._held:
                self._waiting.pop(old.position, None)
