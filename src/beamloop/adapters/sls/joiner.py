"""Joins the ports' parts into frames by frame number. No I/O: parts and the time go in.

Frames come out in order, each at most once. One comes out when every port has given its part, has gone past it, or has
been silent for `PATIENCE_S`. A port that was given up is not waited for until it is in time again.

A frame for which there is no room is dropped whole. If the ports were left unread instead, slsReceiver would drop other
frames for each of them, and few would be whole.

Users may set the frame number back. So each port counts how often its numbers have fallen, and parts are joined only if
that count agrees too. A port that misses a whole such round is left out until all are silent for `_AFRESH_S`.
"""

import math
from collections import deque
from dataclasses import dataclass, field

import numpy as np

from beamloop.adapters.sls.header import Part
from beamloop.errors import InputError
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

PATIENCE_S = 0.4  # The counter takes receivers that are silent for 0.5 s to be held up.
_LONGEST_WAIT_S = 2.0  # For a port that keeps sending. On a busy machine, ports drift apart.
_QUIET_S = 0.3  # After so long without a part, none is queued anywhere.
_PAUSE_S = 0.15  # A gateway that has not looked at its ports for so long was held up, so parts may be queued.
_AFRESH_S = 10.0
_MOST_DROPPED = 1000  # So many wait to be counted. Later frames of an acquisition imply the earlier ones.
_LONGEST_TICK_S = 0.05  # The rest of a longer one is the gateway's own delay, which no port is blamed for.

Position = tuple[int, int]
"""How often the frame numbers had fallen, and the frame number."""


@dataclass(eq=False)
class Frame:
    """The rows of a place that is not in `filled` hold rubbish."""

    position: Position
    first_number: int  # Of its acquisition, by the part that came first.
    pixels: Array  # (ports, rows, columns). Empty if there was no room.
    opened_at: float  # By the joiner's own clock.
    arrived_at: float
    prompt: bool  # Its first part lay in no queue.
    parts: dict[int, Part] = field(default_factory=dict)  # By place.
    filling: set[int] = field(default_factory=set)
    filled: set[int] = field(default_factory=set)
    stray: bool = False  # Most ports have not come so far, so its number is not to be counted.


@dataclass
class _Port:
    at: Position = (0, -1)
    first_number: int = -1  # Of its acquisition.
    heard_at: float = -math.inf
    ended: bool = False
    lagging: bool = False
    fell_at: float = -math.inf
    latest: Part | None = None

    def is_continued_by(self, part: Part) -> bool:
        """Whether the part is of the acquisition that this port was sending, however long ago that was."""
        return (
            (latest := self.latest) is not None
            and not self.ended
            and part.first_number == latest.first_number
            and part.frame_number > latest.frame_number
            and part.timestamp >= latest.timestamp
        )

    def has_passed(self, frame: Frame) -> bool:
        ended = self.ended and self.first_number == frame.first_number
        return self.at >= ((frame.position[0], frame.first_number) if ended else frame.position)


class Joiner:
    """It is not safe for threads, except that the pixels of a part may be written between `open` and `close`."""

    def __init__(self, n_ports: int, shape: tuple[int, int], most_bytes: int) -> None:
        self._shape = n_ports, shape[0] // n_ports, shape[1]
        self._most_frames = max(most_bytes // (2 * math.prod(shape)), 2)
        self._ports = [_Port() for _ in range(n_ports)]
        self._waiting: dict[Position, Frame] = {}
        self._held: set[Position] = set()  # The waiting frames that have room for pixels.
        self._dropped = deque[Frame]()  # The latest that had none.
        self._front: Position = (0, -1)  # Of the latest frame that came out.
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
        ports, since = self._ports, self._clock - PATIENCE_S
        return (
            self.is_empty
            and any(it.ended and it.at >= self._front for it in ports)
            and all(it.ended or it.heard_at < since for it in ports)
        )

    def watch(self, now: float) -> None:
        """Note that the gateway is running. Only a silence that it has watched shows that no part is queued."""
        if now > self._watched_at + _PAUSE_S:
            self._quiet_since = now
        self._watched_at = now

    def end(self, port: int) -> None:
        self._ports[port].ended = True

    def open(self, port: int, part: Part, now: float) -> Frame | None:
        """The frame into which to write this part before `close`, or None if its pixels are of no use.

        Raises `InputError` if another port has claimed its place.
        """
        if (position := self._advance(source := self._ports[port], part)) is None:
            return None
        if position > self._front or (self._recent and position >= self._recent[0][0]):
            source.lagging = False
        if position <= self._front or not part.packet_number:
            return None
        self.watch(now)
        prompt, self._quiet_since = now > self._quiet_since + _QUIET_S, now
        if (frame := self._waiting.get(position)) is None:
            frame = Frame(position, part.first_number, self._room_for(position), self._clock, now, prompt)
            self._waiting[position] = frame
            if not frame.pixels.size:
                self._note_dropped(frame)
        if frame.parts.setdefault(part.place, part) is not part:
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

    def take(self, now: float, most: float, *, wait: bool = True) -> list[Frame]:
        """The next frames that need no more waiting for."""
        self.watch(now)
        self._clock, self._ticked_at = self._clock + min(now - self._ticked_at, _LONGEST_TICK_S), now
        while self._recent and self._recent[0][1] < self._clock - PATIENCE_S:
            self._recent.popleft()
        if self._clock > max(it.heard_at for it in self._ports) + _AFRESH_S:
            for port in self._ports:
                port.at = self._front
        taken: list[Frame] = []
        for position in sorted(self._waiting):
            frame = self._waiting[position]
            behind = [it for it in self._ports if not it.has_passed(frame)]
            frame.stray = self._is_stray(frame, behind)
            awaited = [max(it.heard_at, frame.opened_at) for it in behind if frame.stray or not it.lagging]
            due_at = min(max(awaited, default=-math.inf) + PATIENCE_S, frame.opened_at + _LONGEST_WAIT_S)
            if len(taken) >= most or frame.filling or (wait and self._clock < due_at):
                break
            taken.append(self._waiting.pop(position))
            self._held.discard(position)
            if not frame.stray:
                self._front = position
                self._recent.append((position, frame.opened_at))
                for port in behind:
                    port.lagging = True
        return taken

    def _is_stray(self, frame: Frame, behind: list[_Port]) -> bool:
        """Of two halves, the one whose numbers fell gives way while the other goes on. Both send the same shots."""
        if 2 * len(behind) != len(self._ports):
            return 2 * len(behind) > len(self._ports)
        fell_at = max(it.fell_at for it in self._ports if it.has_passed(frame))
        since = max(fell_at, frame.opened_at - _LONGEST_WAIT_S)
        return any(it.at[0] < frame.position[0] and it.heard_at > since for it in behind)

    def _advance(self, port: _Port, part: Part) -> Position | None:
        """None for what a packet that was overtaken has made the receiver send, and for a queue that is out of date."""
        fell = part.frame_number <= port.at[1]
        if fell and port.is_continued_by(part):
            return None
        if (
            fell
            and part.frame_index
            and not port.ended
            and part.packet_number * ROWS_A_PACKET < self._shape[1]
        ):
            return None
        port.heard_at, port.ended, port.first_number = self._clock, False, part.first_number
        port.latest, port.fell_at = part, self._clock if fell else port.fell_at
        port.at = port.at[0] + fell, part.frame_number
        return port.at

    def _room_for(self, position: Position) -> Array:
        """Only earlier frames count against it, so that a port which is far ahead cannot shut out the others."""
        if len(self._held) < self._most_frames or sum(it < position for it in self._held) < self._most_frames:
            self._held.add(position)
            return np.empty(self._shape, np.uint16)
        return np.empty((0, *self._shape[1:]), np.uint16)

    def _note_dropped(self, frame: Frame) -> None:
        """An old one is forgotten only if a later one of its acquisition implies it."""
        self._dropped.append(frame)
        if len(self._dropped) > _MOST_DROPPED:
            old = self._dropped.popleft()
            implied = any(
                (it.position[0], it.first_number) == (old.position[0], old.first_number)
                and it.position > old.position
                for it in self._dropped
            )
            if implied and old.position not in self._held:
                self._waiting.pop(old.position, None)
