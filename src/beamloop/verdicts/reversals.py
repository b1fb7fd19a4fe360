"""Whether the jumps that recent moves made have lasted. It needs no model of an upset.

A jump that is *reversed*, so that the metric goes back to where it was, looks like a real change until then. Drift
reverses a jump as often as it adds to it, so more reversals than that are the moves' doing. The shift is then *wary*:
a verdict waits, and must also hold on the level that the move's epoch has settled at.
"""

import math
from typing import NamedTuple

from beamloop.verdicts.study import Levels
from beamloop.verdicts.upset import SETTLING_S, UNSETTLED_S

WATCHED_S = 10.0  # What happens later than this after a move is the jet's own doing.
LEAST_JUMP, LEAST_DEVIATIONS = 0.3, 3.0  # On the log scale, and in errors of counting.
# How far a metric may go by itself while it is watched: the variance on the real jet that drifted most. A step that
# leads most of the way back is far rarer than that, so one is enough.
DRIFT_VARIANCE, STEP_BACK_VARIANCE = 0.1, 0.01
WARY_DEVIATIONS = 2.2
FADING = 0.92  # At each move. A step that reversed a halving then counts for 35 moves without a jump.
LONGER_HOLD = 1.25  # The next jump may hold for this much longer than the longest did.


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

    def jumps_to(self, start: Levels) -> dict[str, float]:
        """Those that are large enough to be called."""
        jumps = {}
        for metric, before in self.log_rates:
            if now := start.estimates.get(metric):
                jump = now.log_value - before
                counting = (now.below if jump > 0 else now.above).variance
                if abs(jump) > max(LEAST_JUMP, LEAST_DEVIATIONS * math.sqrt(counting)):
                    jumps[metric] = jump
        return jumps

    def after(self, start: Levels, settled: Levels, end: Levels, step_s: float) -> "Reversals":
        """With one more epoch. `step_s` is the time of its first step while it was watched, or 0."""
        score, variance = FADING * self.score, FADING**2 * self.variance
        held_s = self.held_s if self.is_wary else 0.0
        for metric, jump in self.jumps_to(start).items():
            if later := settled.estimates.get(metric):
                # A jump to no hits at all has no size, and nothing is more than wholly reversed.
                share = (start.estimates[metric].log_value - later.log_value) / jump
                share, noise = min(max(share, -1.0), 1.0), DRIFT_VARIANCE
                if step_s and share > 2 / 3:
                    noise, held_s = STEP_BACK_VARIANCE, max(held_s, step_s)
                weight = min(jump**2, 1.0) / (noise + later.variance)
                score, variance = score + share * weight, variance + weight
        rates = tuple(
            (it, end.estimates[it].log_value) for it in ("hit_rate", "index_rate") if it in end.estimates
        )
        return Reversals(score, variance, held_s, rates)
