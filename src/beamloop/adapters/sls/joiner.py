"""Joins the ports' parts into frames by frame number. No I/O: parts and the time go in.

Frames come out in order, each at most once. One comes out when every port has given its part, has gone past it, or has
been silent for `PATIENCE_S`. A port that was given up is not waited for until it is in time again.

A frame for which there is no room is dropped whole. If the ports were left unread instead, slsReceiver would drop other
frames for each of them, and few would be whole.

`ports.py` and `serials.py` say which parts are of one shot.
"""

import math
from collections import deque
from dataclasses import dataclass, field

import numpy as np

from beamloop.adapters.sls.header import Part
from beamloop.adapters.sls.ports import START, Pace, Ports, Position, Stretch
from beamloop.adapters.sls.serials import Serials
from beamloop.errors import InputError
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

PATIENCE_S = 0.4  # The counter takes receivers that are silent for 0.5 s to be held up.
_LONGEST_WAIT_S = 2.0  # For a port that keeps sending. On a busy machine, ports drift apart.
_START_WAIT_S = 0.1  # For any port that an acquisition's first frame lacks. It may begin in another round.
_QUIET_S = 0.3  # After so long without a part, none is queued anywhere.
_PAUSE_S = 0.15  # A gateway that has not looked at its ports for so long was held up, so parts may be queued.
_MOST_DROPPED = 1000  # So many wait to be counted. Later frames of an acquisition imply the earlier ones.
_LONGEST_TICK_S = 0.05  # The rest of a longer one is the gateway's own delay, which no port is blamed for.


@dataclass(eq=False)
class Frame:
    """The rows of a place that is not in `filled` hold rubbish."""

    position: Position
    pace: Pace  # Of the port whose part came first.
    pixels: Array  # (ports, rows, columns). Empty if there was no room.
    opened_at: float  # By the joiner's own clock.
    arrived_at: float
    prompt: bool  # Its first part lay in no queue.
    parts: dict[int, Part] = field(default_factory=dict)  # By place.
    stretches: list[Stretch] = field(default_factory=list)  # In the order in which their parts came.
    filling: set[int] = field(default_factory=set)
    filled: set[int] = field(default_factory=set)
    stray: bool = False  # Most ports have not come so far, so its number is not to be counted.

    def place_of(self, stretch: Stretch) -> int:
        return list(self.parts)[self.stretches.index(stretch)]

    def remove(self, stretch: Stretch) -> None:
        del self.parts[place := self.place_of(stretch)]
        self.stretches = [it for it in self.stretches if it is not stretch]
        self.filling.discard(place)
        self.filled.discard(place)


@dataclass
class _Wait:
    """For one port."""

    heard_at: float = -math.inf
    lagging: bool = False
    spare: Frame | None = None  # Its first part after a pause, which may yet prove to be of a later round.


def _has_passed(port: Stretch, frame: Frame) -> bool:
    first = frame.position[0], frame.stretches[0].first_number
    return port.at >= (first if port.ended and port.first_number == first[1] else frame.position)


class Joiner:
    """It is not safe for threads, except that the pixels of a part may be written between `open` and `close`."""

    def __init__(self, n_ports: int, shape: tuple[int, int], most_bytes: int) -> None:
        self._shape = n_ports, shape[0] // n_ports, shape[1]
        self._most_frames = max(most_bytes // (2 * math.prod(shape)), 2)
        self._ports, self._waits = Ports(n_ports), [_Wait() for _ in range(n_ports)]
        self._serials = Serials(n_ports)
        self._waiting: dict[Position, Frame] = {}
        self._held: set[Position] = set()  # The waiting frames that have room for pixels.
        self._dropped = deque[tuple[Position, Position]]()  # The latest that had none, each after its first.
        self._front, self._front_arrived_at = START, -math.inf  # Of the latest frame that came out.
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
        ports, since = self._ports.stretches, self._clock - PATIENCE_S
        return (
            self.is_empty
            and any(it.ended and it.at >= self._front for it in ports)
            and all(it.ended or wait.heard_at < since for it, wait in zip(ports, self._waits, strict=True))
        )

    def watch(self, now: float) -> None:
        """Note that the gateway is running. Only a silence that it has watched shows that no part is queued."""
        if now > self._watched_at + _PAUSE_S:
            self._quiet_since = now
        self._watched_at = now

    def end(self, port: int) -> None:
        self._ports.stretches[port].end()

    def open(self, port: int, part: Part, now: float) -> Frame | None:
        """The frame into which to write this part before `close`, or None if its pixels are of no use.

        Raises `InputError` if another port has claimed its place.
        """
        if (position := self._advance(port, part, now)) is None:
            return None
        source, wait = self._ports.stretches[port], self._waits[port]
        wait.heard_at = self._clock
        if position > self._front or (self._recent and position >= self._recent[0][0]):
            wait.lagging = False
        is_spare = position <= self._front
        if not part.packet_number or (is_spare and (part.frame_index or not source.after_pause)):
            return None
        self.watch(now)
        prompt, self._quiet_since = now > self._quiet_since + _QUIET_S, now
        if is_spare:
            pixels = np.empty(self._shape, np.uint16)
            frame = wait.spare = Frame(position, source.pace, pixels, self._clock, now, prompt)
        else:
            frame = self._frame_at(position, source.pace, now, prompt)
        if frame.parts.setdefault(part.place, part) is not part:
            frame.filling.discard(part.place)
            frame.filled.discard(part.place)
            raise InputError(
                f"Two ports send row {part.row} and column {part.column}, so both are masked. Check the gateway's "
                "addresses, and leave each module's `row` and `column` as the client sets them."
            )
        frame.stretches.append(source)
        if not frame.pixels.size:
            if len(frame.parts) == 1:
                self._note_dropped(source.first, position)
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
        taken: list[Frame] = []
        for position in sorted(self._waiting):
            frame, ports = self._waiting[position], zip(self._ports.stretches, self._waits, strict=True)
            behind = [it for port, it in ports if not _has_passed(port, frame)]
            frame.stray = self._is_stray(frame, len(behind))
            if len(taken) >= most or frame.filling or (wait and self._clock < self._due_at(frame, behind)):
                break
            taken.append(self._waiting.pop(position))
            self._held.discard(position)
            senders = frame.stretches
            if not frame.stray:
                self._keep_one_acquisition(frame)
                self._front, self._front_arrived_at = position, frame.arrived_at
                self._recent.append((position, frame.opened_at))
                for it in behind:
                    it.lagging = True
                for stretch in senders:
                    stretch.counted_in = position[0]
            for stretch in senders:
                stretch.judge(self._front, stray=frame.stray)
        return taken

    def _keep_one_acquisition(self, frame: Frame) -> None:
        """The timestamps of another would mislead too. One header stays, so that the frame is listed as lost."""
        for stretch in self._serials.out_of_step(frame.stretches, self._front):
            if len(frame.stretches) > 1:
                frame.remove(stretch)
            else:
                frame.filled.clear()

    def _due_at(self, frame: Frame, behind: list[_Wait]) -> float:
        latest = frame.opened_at + _LONGEST_WAIT_S
        if frame.pace.jumped and frame.pace.is_backlog is None:
            return latest
        awaited = [max(it.heard_at, frame.opened_at) for it in behind if frame.stray or not it.lagging]
        agreed = sum(it.serial == frame.stretches[0].serial for it in frame.stretches)
        begins = agreed < len(self._waits) and frame.stretches[0].first > self._front
        earliest = frame.opened_at + _START_WAIT_S * begins
        return min(max(max(awaited, default=-math.inf) + PATIENCE_S, earliest), latest)

    def _is_stray(self, frame: Frame, n_behind: int) -> bool:
        skipped = not any(it.has_new_shots(self._front, self._front_arrived_at) for it in frame.stretches)
        return 2 * n_behind + skipped > len(self._waits)

    def _advance(self, port: int, part: Part, now: float) -> Position | None:
        """The part's position. It may show that waiting parts of any port have a wrong one."""
        ports, front = self._ports, self._front
        rounds = {it: it.round for it in ports.stretches if not it.is_doubted}
        position = ports.advance(port, part, front, now)
        for it, before in rounds.items():
            if it.is_doubted or it.round != before or (it.is_forgotten(front) and it not in ports.stretches):
                self._withdraw(it, moves=it.round != before)
        return position

    def _withdraw(self, stretch: Stretch, *, moves: bool) -> None:
        """Take its parts out of their frames. If it `moves`, put them into those of its present round."""
        frames = *self._waiting.values(), *filter(None, (it.spare for it in self._waits))
        for frame in (it for it in frames if stretch in it.stretches):
            place = frame.place_of(stretch)
            part, position = frame.parts[place], (stretch.round, frame.position[1])
            if moves and place in frame.filled and position > self._front:
                new = self._frame_at(position, stretch.pace, frame.arrived_at, frame.prompt)
                if new.parts.setdefault(place, part) is part:
                    new.stretches.append(stretch)
                    if new.pixels.size:
                        new.pixels[place] = frame.pixels[place]
                        new.filled.add(place)
            frame.remove(stretch)
            if not frame.parts and self._waiting.get(frame.position) is frame:
                del self._waiting[frame.position]
                self._held.discard(frame.position)

    def _frame_at(self, position: Position, pace: Pace, arrived_at: float, prompt: bool) -> Frame:
        if position not in self._waiting:
            pixels = self._room_for(position)
            self._waiting[position] = Frame(position, pace, pixels, self._clock, arrived_at, prompt)
        return self._waiting[position]

    def _room_for(self, position: Position) -> Array:
        """Only earlier frames count against it, so that a port which is far ahead cannot shut out the others."""
        if len(self._held) < self._most_frames or sum(it < position for it in self._held) < self._most_frames:
            self._held.add(position)
            return np.empty(self._shape, np.uint16)
        return np.empty((0, *self._shape[1:]), np.uint16)

    def _note_dropped(self, first: Position, position: Position) -> None:
        """An old one is forgotten only if a later one of its acquisition, which begins at `first`, implies it."""
        self._dropped.append((first, position))
        if len(self._dropped) > _MOST_DROPPED:
            first, old = self._dropped.popleft()
            if old not in self._held and any(it[0] == first and it[1] > old for it in self._dropped):
                self._waiting.pop(old, None)
