"""From the ports' reports to frames. No I/O: reports and the time go in.

The joiner's rules cost some microseconds for each part, and nearly always find nothing. So a **steady stretch** skips
them. It follows a frame that the rules have accepted, and in it each port of that frame goes on just as it was: the
same acquisition, the next number, all packets, and a timestamp that keeps its distance from the others'. No other port
sends anything. One vector test shows all that. The last frame goes through the rules, which brings them up to date.

Ports are never quite level. So the reports of those that are ahead are held until the others' have come.
"""

import math

import numpy as np

from beamloop.adapters.sls.acquisitions import Acquisitions
from beamloop.adapters.sls.buffer import FrameBuffer
from beamloop.adapters.sls.handover import Handed, Trouble
from beamloop.adapters.sls.joiner import Joined
from beamloop.adapters.sls.reports import REPORT, Event, reported_part
from beamloop.adapters.sls.ring import Layout, Ring
from beamloop.errors import InputError
from beamloop.model.records import Table
from beamloop.science.lost_packets import ROWS_A_PACKET

_SILENT_S, _LONGEST_HELD_S = 0.1, 1.0  # Reports are held no longer once a port that they wait for is silent.
_LEVEL_TICKS = 500  # A quarter of what the rules allow.
LEAST_STRETCH = 3  # Frames. The test costs more than it saves for fewer.
_SAME_FIELDS = ["event", "across", "down", "row", "column", "file_index", "acquisition"]


class Joining:
    """Give each port's reports to `add`, and then call `take`, or `apply_rules` if no frames are wanted now."""

    def __init__(self, ring: Ring, buffer: FrameBuffer, acquisitions: Acquisitions) -> None:
        self.least_stretch: float = LEAST_STRETCH
        self._layout, self._troubles = ring.layout, ring.troubles
        self._buffer, self._acquisitions = buffer, acquisitions
        self._held = [np.empty(0, REPORT)] * ring.layout.n_ports
        self._last_given = list(self._held)  # By port: the last report that the rules have had.
        self._heard_at = [-math.inf] * ring.layout.n_ports
        self._accepted: Joined | None = None
        self._trouble: list[Handed] = []

    @property
    def is_empty(self) -> bool:
        return self._buffer.is_empty and not any(map(len, self._held))

    def add(self, port: int, reports: bytes, now: float) -> None:
        if reports:
            self._held[port] = np.frombuffer(self._held[port].tobytes() + reports, REPORT)
            self._heard_at[port] = now

    def apply_rules(self) -> None:
        """Hold no report back."""
        for port, held in enumerate(self._held):
            self._give(port, len(held))

    def take(
        self, now: float, most: float, unix_lead_s: float, *, wait: bool = True
    ) -> tuple[list[Handed], bool]:
        """The messages of up to `most` frames, and whether that limit was reached."""
        messages = self._steady(most) if wait else []
        n_frames = len(messages)
        if not n_frames:
            self._give_unless_ahead(now if wait else math.inf)
        for frame, joined in self._buffer.take(now, most - n_frames, wait=wait):
            messages += self._acquisitions.messages(frame, joined, unix_lead_s)
            self._accepted, n_frames = joined if joined.accepted else None, n_frames + 1
        if self.is_empty and self._buffer.has_ended:
            messages += self._acquisitions.end()
        trouble, self._trouble = self._trouble, []
        return trouble + messages, n_frames >= most

    def _steady(self, most: float) -> list[Handed]:
        """All frames of a steady stretch but its last, which it gives to the rules. There may be none."""
        if not (accepted := self._accepted) or not (ports := self._buffer.ports_at(accepted)):
            return []
        count = int(min(most, *(len(self._held[port]) for port in ports)))
        if count < self.least_stretch or any(
            len(held) for port, held in enumerate(self._held) if port not in ports
        ):
            return []
        rows = (self._last_given[port].tobytes() + self._held[port][:count].tobytes() for port in ports)
        reports = np.frombuffer(b"".join(rows), REPORT).reshape(len(ports), -1).T
        if reports["number"][0, 0] != accepted.position[1]:
            return []
        if (count := _steady_frames(reports, self._layout)) < 2:
            return []
        messages: list[Handed] = list(self._acquisitions.steady_frames(accepted, reports[:count]))
        for port in ports:
            self._held[port] = self._held[port][count - 1 :]
            self._give(port, 1)
        return messages

    def _give_unless_ahead(self, now: float) -> None:
        """Parts that are beyond all frames in the buffer wait for a stretch, if frames come fast enough."""
        if max(map(len, self._held)) < self.least_stretch:
            self.apply_rules()
            return
        newest, awaited = self._buffer.newest_number, self._buffer.awaited_ports
        is_silent = any(
            self._heard_at[port] < now - _SILENT_S and not len(self._held[port]) for port in awaited
        )
        due_at = now - (_SILENT_S if is_silent else _LONGEST_HELD_S)
        level = min((len(self._held[port]) for port in awaited), default=0) if self._buffer.is_empty else 0
        for port, held in enumerate(self._held):
            if port not in awaited:
                self._give(port, len(held))
            elif len(held):
                is_due = (
                    (held["event"] != Event.PART) | (held["arrived_at"] < due_at) | (held["number"] <= newest)
                )
                # With an empty buffer no stretch has begun, so the frames that have come whole need the rules.
                self._give(port, max(int(is_due.nonzero()[0].max(initial=-1)) + 1, level))

    def _give(self, port: int, count: int) -> None:
        given, self._held[port] = self._held[port][:count], self._held[port][count:]
        if len(given):
            self._last_given[port] = given[-1:]
        for fields in given.tolist():
            if fields[0] == Event.END:
                self._buffer.end(port)
                continue
            if fields[0] == Event.TROUBLE:
                self._trouble = [Trouble(self._troubles[port].decode(errors="replace"))]
                continue
            try:
                self._buffer.add(port, *reported_part(fields, (self._layout.columns, self._layout.rows)))
            except InputError as error:
                self._trouble = [Trouble(str(error))]


def _steady_frames(reports: Table, layout: Layout) -> int:
    """How many frames go on from the first. `reports` is by frame and port."""
    first, steps = reports[0], layout.stride * np.arange(len(reports))[:, np.newaxis]
    goes_on = (reports["number"] == first["number"][0] + steps) & (reports["index"] == first["index"] + steps)
    goes_on &= reports["packets"] == layout.rows // ROWS_A_PACKET
    for name in _SAME_FIELDS:
        goes_on &= reports[name] == first[name]
    elapsed = reports["ticks"] - first["ticks"]
    goes_on &= abs(elapsed - elapsed[:, :1]) < _LEVEL_TICKS
    return int(np.append(goes_on.all(axis=1), False).argmin()) - 1
