"""When the results of a run of settings are looked at, and how long each has taken to get there.

For the first seconds in which a verdict can come, and after a step of the jet, every result is looked at: 20 a second.
At other times each look waits until the epoch has grown by `LOOK_GROWTH`, or has doubled while it is too young for a
verdict. `every_look` turns that off. A `sparing` viewer looks the more often, the nearer a call is.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterator

import numpy as np

from beamloop.config.instrument import KnobConfig
from beamloop.ledger.judging.verdict_state import Report
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.results import Verdict
from beamloop.verdicts.shift.knob_memory import KnobMemory
from benchmarks.verdicts.jet import Frames, Jet, Setting

TICK_S = 0.05
BUSY_S, LOOK_GROWTH = 3.2, 0.15
BUSY_AFTER_WAIT_S = 1.5
# A sparing viewer lets a stay grow by this share, less the nearness of a call, but at least by the second.
SPARING_GROWTH, LEAST_GROWTH = 0.8, 0.05
AFTER_A_STEP_S = 0.1, 0.25, 0.5, 1.0, 2.0  # That viewer also looks at these times after the jet has stepped.
SETTLE_S = 0.1  # Settled frames that the transition takes in.
EDGE_S = 0.1  # From the detector to the ledger, with two synced copies and the watermark.
PUBLISH_S = 0.03


def _nearness(verdict: Verdict) -> float:
    """How far a change lies from none, as a share of the way to its limit. The hit rate is called at about 0.9."""
    shares = [0.0]
    for metric, change in verdict.change.items():
        if change.low > 0 and change.high < math.inf:
            reach = abs(math.log((change.low if change.value > 1 else change.high) / change.value))
            shares.append(
                abs(math.log(change.value)) / max(reach, 1e-9) * (1 if metric == "hit_rate" else 0.75)
            )
    return max(shares)


class WatchedShift(ABC):
    """A jet and a viewer. A subclass takes the frames to the verdicts."""

    _jet_runs: np.ndarray  # For each frame of the epoch that is being captured.

    def __init__(self, seed: int, rate_hz: float, every_look: bool, declared_s: float | None) -> None:
        """`declared_s` is the `upset_s` of the one knob that every move turns."""
        self.memory = KnobMemory({"knob": KnobConfig(upset_s=declared_s)})
        self.grid, self.jet = Grid.at(rate_hz), Jet(np.random.default_rng(seed), rate_hz)
        self.steps: list[tuple[float, float]] = []  # Of the jet, in the current setting.
        self.watching, self.every_look, self.sparing = True, every_look, False
        self._epoch: Epoch | None = None

    @property
    def first_frame(self) -> int:
        return self._epoch.first_frame

    def running_share(self, time_s: float) -> float:
        """The share of the stay's frames so far that truly had a jet, with the longest drop-out cut to the next."""
        runs = self._jet_runs[: round((time_s - SETTLE_S - EDGE_S - PUBLISH_S) * self.grid.rate_hz)]
        if runs.all() or not runs.any():
            return 1.0
        lengths = np.sort(np.diff(np.flatnonzero(np.diff(np.r_[True, runs, True])))[::2])
        return float(runs.sum() / (runs.sum() + lengths[:-1].sum() + lengths[-2:-1].sum()))

    def run(self, setting: Setting) -> Iterator[tuple[float, Report]]:
        """Move, then yield each published result with its time since the setting settled."""
        if self._epoch:
            for _ in self._capture(
                "transition", self.jet.frames(setting, setting.move_s + SETTLE_S), setting
            ):
                pass
        seconds = self.jet.slow_random.uniform(setting.seconds, max(setting.longest_s, setting.seconds))
        frames, looked_s = self.jet.frames(setting, round(seconds / TICK_S) * TICK_S), 0.0
        self.steps = frames.steps
        self._wait_s = due_s = 0.0  # Until the first result gives the wait.
        for elapsed_s in self._capture("steady", frames, setting):
            growth = 1.0 if elapsed_s < self._wait_s else LOOK_GROWTH
            if self.sparing:
                is_due = elapsed_s >= min(due_s, seconds) - TICK_S / 2
            else:
                is_due = self._is_busy(elapsed_s) or elapsed_s > looked_s * (1 + growth)
            if self.watching and is_due:
                looked_s, report = elapsed_s, self._report(self._epoch.number)
                self._wait_s, due_s = report.verdict.wait_s, self._next_look_s(elapsed_s, report.verdict)
                yield SETTLE_S + EDGE_S + elapsed_s + PUBLISH_S, report

    def _next_look_s(self, elapsed_s: float, verdict: Verdict) -> float:
        if elapsed_s < verdict.wait_s + TICK_S / 2:
            return max(verdict.wait_s, elapsed_s + TICK_S)
        growth = max(SPARING_GROWTH - _nearness(verdict), LEAST_GROWTH)
        after_steps = (at_s + later_s for at_s, _ in self.steps for later_s in AFTER_A_STEP_S)
        return min(
            [
                elapsed_s + growth * (elapsed_s - 0.7 * verdict.wait_s),
                *(it for it in after_steps if it > elapsed_s),
            ]
        )

    def _is_busy(self, elapsed_s: float) -> bool:
        return (
            self.every_look
            or -TICK_S < elapsed_s - self._wait_s < BUSY_AFTER_WAIT_S
            or any(0 <= elapsed_s - at_s < BUSY_S for at_s, _ in self.steps)
        )

    @abstractmethod
    def _capture(self, kind: str, frames: Frames, setting: Setting) -> Iterator[float]:
        """Open an epoch of these frames, and yield its age whenever a result could be published."""

    @abstractmethod
    def _report(self, number: int) -> Report:
        """As a viewer is shown it."""
