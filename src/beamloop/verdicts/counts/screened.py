"""The crystals in frames that screening took for salt or ice, and what they add to the yield.

Such frames are sampled along with the hits, and estimated apart from them. The hit rate and the indexing rate are those
of the frames that pass the screen, so a storm of ice moves neither. Yield is their product plus what is *recovered*:
the screened frames that have a lattice, per frame. See journal/screened-frames-in-the-yield.md.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.verdicts.counts.outcomes import Crystals, Outcomes
from beamloop.verdicts.counts.rates import variance_out_to
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.mixture import Errors, Floats

# Crystals beside salt are weak, and may index only half as often as others. So each lattice may stand for more of them.
LESS_OFTEN_INDEXED = 2.0

_NO_WANDER, _EXACT = Errors.normal(0.0), Side(0.0, 0.0, 0.0)


class Recovered(NamedTuple):
    """Shares of all frames with beam and jet, in rising order. Without screened frames, all are zero."""

    low: float = 0.0  # `TYPICAL_DEVIATIONS` of counting below the next.
    least: float = 0.0  # If all that is unanswered fails.
    value: float = 0.0
    most: float = 0.0  # If all that is unanswered is indexed.
    high: float = 0.0
    screened: float = 0.0  # With a lattice or without.

    @classmethod
    def of(cls, screened: float, variance: float, outcomes: Outcomes, factors: Floats) -> "Recovered":
        """From the share of screened frames, the variance of its log, and their sample with each slice's factor."""
        if not outcomes.has_answers:
            return cls(0.0, 0.0, 0.0, screened, screened, screened)
        rate = outcomes.index_rate(factors, 0.0, lambda _: _NO_WANDER).widened(variance=variance)
        low, least, value, most, high = (screened * min(it, 1.0) for it in _limits(rate))
        return cls(*((low, least, value) if outcomes.has_crystals else (0.0, 0.0, 0.0)), most, high, screened)

    def added_to(self, passed: Estimate) -> Estimate:
        """The sum of this share and an independent one. The two share the jet, so the sum wanders like that one."""
        if not self.screened:
            return passed
        low, least, value, most, high = _limits(passed)
        total, lower, upper = value + self.value, least + self.least, most + self.most
        fall = min(math.hypot(least - low, self.least - self.low) / lower, 1 - 1e-9)
        rise = math.hypot(high - most, self.high - self.most) / upper
        below = Side(math.log(total / lower), variance_out_to(math.log1p(-fall)), passed.below.scattered)
        hidden_by_loss = math.log1p(math.expm1(passed.above.scattered) * value / total)
        above = Side(math.log(upper / total), variance_out_to(math.log1p(rise)), hidden_by_loss)
        none_seen = passed.none_seen and not self.value
        reducible = passed.reducible + max(above.variance - passed.above.variance, 0.0) / 2
        return Estimate(math.log(total), below, above, passed.errors, none_seen, reducible)

    def crystals(self, outcomes: Outcomes, factors: Floats) -> Crystals:
        """The crystals of the sample that it was made `of`, with weights that are shares of all frames."""
        found = outcomes.crystals(factors).times(self.value) if self.value else Crystals(np.zeros(1), 0.0)
        return found._replace(unknown=self.most - self.least)

    def factor_on(self, passed: float) -> Estimate:
        """By how much it raises a share of this size."""
        raised = self.added_to(Estimate(math.log(passed), _EXACT, _EXACT, _NO_WANDER))
        return replace(raised, log_value=raised.log_value - math.log(passed))

    def factor_on_hits(self, hit_rate: float, index_rate: float) -> Estimate:
        """By how much its crystals would raise the hit rate, if they index as often as those that pass."""
        return Recovered(*(min(it / index_rate, self.screened) for it in self)).factor_on(hit_rate)


def allowing_for_screening(ratios: dict[str, Estimate], new: Estimate, old: Estimate) -> dict[str, Estimate]:
    """The ratios, with limits that take in what the screen alone has done to the hit rate and the indexing rate.

    `new` and `old` are the two sides' `Recovered.factor_on_hits`.
    """
    ratios, change = dict(ratios), new.times(old.inverse())
    if hits := ratios.get("hit_rate"):
        shift = LESS_OFTEN_INDEXED * change.log_value
        hits = replace(hits, below=hits.below.plus(change.below), above=hits.above.plus(change.above))
        ratios["hit_rate"] = hits.reaching(max(-shift, 0.0), max(shift, 0.0))
    if indexing := ratios.get("index_rate"):
        ratios["index_rate"] = indexing.widened(abs(change.log_value))
    return ratios


def _limits(share: Estimate) -> list[float]:
    """Like the first five fields of `Recovered`."""
    least, most = share.log_value - share.below.unknown, share.log_value + share.above.unknown
    down, up = (TYPICAL_DEVIATIONS * math.sqrt(side.variance) for side in (share.below, share.above))
    return [math.exp(it) for it in (least - down, least, share.log_value, most, most + up)]
