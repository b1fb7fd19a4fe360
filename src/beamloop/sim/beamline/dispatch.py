"""Which frames one lane sends, and when: its share of the truth, with the scenario's traffic faults. No I/O."""

import math

import numpy as np

from beamloop.model.records import Table
from beamloop.sim.physics.truth import FRAME_TRUTH, Truth

DUPLICATE_WITHIN_S = 0.5
_PLANNED = np.dtype([*FRAME_TRUTH.descr, ("due_s", "<f8"), ("torn", "?")])


class Dispatch:
    """Holds the frames up to the horizon, and late ones. A frame that is overdue by the resend window is dropped."""

    def __init__(self, truth: Truth, lane: int) -> None:
        self._truth, self._lane = truth, lane
        self._window_s = truth.scenario.detector.resend_window_s
        self._next_tick = 0
        self._waiting = np.empty(0, _PLANNED)  # In order of `due_s`.

    @property
    def finished(self) -> bool:
        return self._next_tick >= self._truth.timing.end_tick and not len(self._waiting)

    def due_s(self, count: int) -> float:
        """When this many more frames are due."""
        return float(self._waiting["due_s"][count - 1]) if len(self._waiting) >= count else math.inf

    def skip_to(self, now_s: float) -> None:
        """For a lane that starts late: what its memory held is gone."""
        self._next_tick = self._truth.timing.ticks_before(now_s)

    def plan(self, now_s: float, until_s: float) -> Table:
        """Returns the ticks that are newly planned."""
        timing, traffic = self._truth.timing, self._truth.scenario.traffic
        first = max(self._next_tick, timing.ticks_before(now_s - self._window_s - traffic.late_max_s))
        self._next_tick = max(self._next_tick, timing.ticks_before(until_s))
        frames = self._truth.frames(first, self._next_tick)
        if traffic.drop_prob:
            frames = frames[~self._truth.chance.happens("drop", frames["tick"], traffic.drop_prob)]
        for event in self._truth.scenario.events("lane_dark"):
            t = frames["t"]
            frames = frames[(frames["lane"] != event.lane) | (t < event.at_s) | (t >= event.until_s)]
        parts = [self._waiting, self._originals(frames)]
        if traffic.duplicate_prob:
            parts.append(self._duplicates(frames))
        waiting = np.concatenate(parts, dtype=_PLANNED)
        self._waiting = waiting.take(np.argsort(waiting["due_s"], kind="stable"))
        return np.concatenate([part["tick"] for part in parts[1:]])

    def take(self, now_s: float, series_named: int) -> Table:
        """The frames that are due: `FRAME_TRUTH` fields, and `torn`. Those of a series without a run wait."""
        start, end = np.searchsorted(self._waiting["due_s"], [now_s - self._window_s, now_s], "right")
        due, self._waiting = self._waiting[start:end], self._waiting[end:]
        if (unnamed := due["series"] >= series_named).any():
            due, self._waiting = due[~unnamed], np.concatenate([due[unnamed], self._waiting])
        return due

    def _originals(self, frames: Table) -> Table:
        chance, traffic = self._truth.chance, self._truth.scenario.traffic
        planned = self._planned(frames.compress(frames["lane"] == self._lane))
        ticks = planned["tick"]
        late = chance.happens("late", ticks, traffic.late_prob)
        planned["due_s"][late] += chance.uniform("lateness", ticks[late]) * traffic.late_max_s
        planned["torn"] = chance.happens("torn", ticks, traffic.torn_prob)
        return planned

    def _duplicates(self, frames: Table) -> Table:
        """A second copy may come by any lane."""
        chance, scenario = self._truth.chance, self._truth.scenario
        frames = frames[chance.happens("duplicate", frames["tick"], scenario.traffic.duplicate_prob)]
        lanes = (chance.uniform("duplicate's lane", frames["tick"]) * scenario.nodes.lanes).astype(int)
        planned = self._planned(frames[lanes == self._lane])
        planned["due_s"] += chance.uniform("duplicate's delay", planned["tick"]) * DUPLICATE_WITHIN_S
        return planned

    def _planned(self, frames: Table) -> Table:
        planned = np.zeros(len(frames), _PLANNED)
        planned[list(FRAME_TRUTH.fields or ())] = frames
        planned["due_s"] = self._truth.timing.readout_s(frames["tick"])
        return planned
