"""How one shell's completeness will grow with more crystals of the same kind.

The reflections that were met in just one or two groups of crystals give the mean and the spread of the rates at which
the missing ones turn up (Good and Turing). Those rates are taken to follow a gamma distribution. With evenly spread
orientations it is narrow, and the missing share falls exponentially. With preferred ones it hardly falls.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from beamloop.model.records import Table

LEVELLED_OFF_FACTOR = 30  # It would take this many times the crystals that evenly spread orientations need.
SURE_AMOUNT = 2.0  # Once it levels off, the model promises too much beyond this.
LEAST_MEETINGS = 0.5  # For each reflection. With fewer, too few are met twice to show a spread.


@dataclass(frozen=True)
class Growth:
    """Amounts of crystals are multiples of those that were counted."""

    missing: float  # The share of the reflections.
    rate: float  # At which the missing ones turn up.
    spread: float  # The variance of that rate, over its square.
    most_spread: float  # That the counts leave likely.
    meetings: float  # The mean number of groups that met a reflection.

    @classmethod
    def of(cls, counts: Table, groups: int) -> "Growth":
        never, once, twice = np.bincount(counts["groups"], minlength=3)[:3].tolist()
        rate = spread = 0.0
        most_spread = float(never > 0)
        if never and once:
            rate = groups * math.log1p(once / never / groups)
        if once and twice and groups > 1:
            # Less one standard error, because chance must not look like a preferred orientation.
            doubt = math.sqrt(1 / twice + 4 / once + 1 / max(never, 1))
            ratio = 2 * twice * never / once**2 * groups / (groups - 1)
            spread, most_spread = (max(0.0, ratio * (1 + sign * doubt) - 1) for sign in (-1, 1))
        return cls(never / len(counts), rate, spread, most_spread, float(counts["groups"].mean()))

    def completeness(self, amount: float) -> float:
        more = self.rate * (amount - 1)
        return 1 - self.missing * math.exp(
            -math.log1p(more * self.spread) / self.spread if self.spread else -more
        )

    def scaled(self, amount: float, aim: float) -> float:
        """The completeness to show for this amount. Where it levels off, that is nearly what was counted."""
        if self.amount_for(max(aim, 0.99)) == math.inf:
            needed = self.amount_for(aim)
            amount = min(amount, SURE_AMOUNT * (needed if needed < math.inf else 1))
        return self.completeness(amount)

    def most_for(self, completeness: float) -> float:
        """The amount if the orientations are as uneven as they may be."""
        return replace(self, spread=self.most_spread).amount_for(completeness)

    def amount_for(self, completeness: float) -> float:
        """At least 1. Infinite if it has levelled off."""
        if (folds := math.log(max(self.missing / (1 - completeness), 1))) == 0:
            return 1.0
        more = math.expm1(min(folds * self.spread, 500)) / self.spread if self.spread else folds
        amount = 1 + more / self.rate if self.rate else math.inf
        if not self.meetings:
            return math.inf
        even = -math.log1p(-completeness) / self.meetings
        if amount > max(LEVELLED_OFF_FACTOR * even, SURE_AMOUNT):
            return LEVELLED_OFF_FACTOR * even if self.meetings < LEAST_MEETINGS else math.inf
        return amount
