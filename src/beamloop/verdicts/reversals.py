"""Whether the jumps that recent moves made have lasted. It needs no model of an upset.

A jump that is *reversed*, so that the metric goes back to where it was, looks like a real change until then. Drift
reverses a jump as often as it adds to it, so more reversals than that are the moves' doing. The shift is then *wary*:
a verdict waits, and must also hold on the level that the move's epoch has settled at.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.study import Levels
from beamloop.verdicts.upset import SETTLING_S, UNSETTLED_S
from beamloop.verdicts.wander import Series

WATCHED_S = 10.0  # What happens later than this after a move is the jet's own doing.
SETTLED_S = 2.5  # The level that an epoch has settled at rests on this much of it, once it is long enough.
# On the log scale. The crystals are steadier than the jet, so smaller jumps of theirs are called, and must be scored.
UNITS = {"hit_rate": 1.0, "index_rate": 0.25, "resolution": 0.1}
LEAST_JUMP, LEAST_DEVIATIONS = 0.3, 3.0  # In those units, and in errors of counting.
TURN_DEVIATIONS = 5.0  # In errors of counting.
# How far a metric may go by itself while it is watched: the variance on the real jet that drifted most. A step that
# leads most of the way back is far rarer than that, so one is enough.
DRIFT_VARIANCE, STEP_BACK_VARIANCE = 0.1, 0.01
WARY_DEVIATIONS = 2.2
FADING = 0.92  # At each move. A step that reversed a halving then counts for 35 moves without a jump.
LONGER_HOLD = 1.25  # The next jump may hold for this much longer than the longest did.


class Jump(NamedTuple):
    """On the log scale. However small it is, one that is scored weighs as much as a halving."""

    size: float
    unit: float


class Reversals(NamedTuple):
    """A score for the reversal of the recent jumps. Drift gives it a mean of 0 and this variance."""

    score: float = 0.0
    variance: float = 0.0
    held_s: float = 0.0  # The longest that a jump held before a step reversed it.
    log_rates: tuple[tuple[str, float], ...] = ()  # At the end of the last steady epoch.

    @property
    def is_wary(self) -> bool:
        return self.score > WARY_DEVIATIONS * math.sqrt(self.variance + 1)

    @property
    def unsettled_s(self) -> float:
        """How long the next epoch must last to say anything of its level. A step takes a moment to show."""
        return max(SETTLING_S, LONGER_HOLD * self.held_s) + 0.5 if self.is_wary else UNSETTLED_S

    def jumps_to(self, start: Mapping[str, Estimate]) -> dict[str, Jump]:
        """Those that could be called, or nearly so."""
        jumps = {}
        for metric, before in self.log_rates:
            if now := start.get(metric):
                size, unit = now.log_value - before, UNITS[metric]
                variance = (now.below if size > 0 else now.above).variance
                if metric != "hit_rate":  # Wander alone makes jumps this small, at both sides of the move.
                    variance += 2 * now.errors.variance
                is_large = abs(size) > max(LEAST_JUMP * unit, LEAST_DEVIATIONS * math.sqrt(variance))
                if is_large or STANDARDS[metric].differs_from_one(replace(now, log_value=size)):
                    jumps[metric] = Jump(size, min(unit, abs(size) / math.log(2)))
        return jumps

    def after(
        self,
        start: Mapping[str, Estimate],
        settled: Levels,
        end: Levels,
        steps_s: Mapping[str, float],
        seconds: float,
    ) -> "Reversals":
        """With one more epoch. `steps_s` has the metrics that stepped or turned while it was watched."""
        rates = tuple((it, end.estimates[it].log_value) for it in UNITS if it in end.estimates)
        if self.is_wary and seconds < self.unsettled_s:  # Too short to show whether its jump lasts.
            fading = FADING ** (seconds / WATCHED_S)
            return Reversals(fading * self.score, fading**2 * self.variance, self.held_s, rates)
        score, variance = FADING * self.score, FADING**2 * self.variance
        held_s = self.held_s if self.is_wary else 0.0
        for metric, (jump, unit) in self.jumps_to(start).items():
            if later := settled.estimates.get(metric):
                # A jump to no hits at all has no size, and nothing is more than wholly reversed.
                share = (start[metric].log_value - later.log_value) / jump
                share, noise = min(max(share, -1.0), 1.0), DRIFT_VARIANCE
                if metric in steps_s and share > 2 / 3:
                    noise, held_s = STEP_BACK_VARIANCE, max(held_s, steps_s[metric])
                weight = min(jump**2, unit**2) / (noise * unit**2 + later.variance)
                score, variance = score + share * weight, variance + weight
        return Reversals(score, variance, held_s, rates)


def turn_of(series: Series, end: int) -> int:
    """The place that best cuts the first `end` slices into two levels, or 0 if counting explains their difference.

    Unlike a step, a *turn* may be small or gradual. It only tells how long a jump held, and does not cut the epoch.
    """
    values, noise = series
    weights = 1 / noise[:end]
    if np.count_nonzero(weights) < 2:
        return 0
    total, before = weights.sum(), weights.cumsum()[:-1]
    excess = (weights * (values[:end] - np.average(values[:end], weights=weights))).cumsum()[:-1]
    deviations = np.abs(excess) / np.sqrt(np.maximum(before * (1 - before / total), 1e-9 * total))
    return int(deviations.argmax()) + 1 if deviations.max() > TURN_DEVIATIONS else 0


def last_turn(series: Series, turn: int, end: int, beyond: int) -> int:
    """Of this one and those that follow it before `end`. The slices up to `beyond` more are looked at."""
    while (
        0 < (further := turn_of(Series(*(each[turn:] for each in series)), end + beyond - turn)) < end - turn
    ):
        turn += further
    return turn
