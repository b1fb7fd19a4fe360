"""The odds are set by measurement. So the 5% is measured where they are most easily faked: on counting noise alone."""

import numpy as np

from beamloop.verdicts.estimate import Estimate, Side
from beamloop.verdicts.mixture import Errors
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.risk import ALLOWED, TAGS_SHARE, early_strictness

MOVES = 20_000
# The variance of a stay's mean at each look, from a handful of events to all that a verdict can rest on.
VARIANCES = np.geomspace(1.0, 1e-4, 120)


def least_called(standard, variance):
    """The smallest log ratio with this variance that gets a call."""
    side, low, high = Side(0.0, variance, 0.0), 0.0, 20.0
    for _ in range(20):
        middle = (low + high) / 2
        is_called = standard.differs_from_one(Estimate(middle, side, side, Errors.normal(0.0)))
        low, high = (low, middle) if is_called else (middle, high)
    return high


def test_all_metrics_and_tags_together_spend_no_more_than_is_allowed():
    """The level before the move rests on a stay of 30 s, and the viewer looks from 0.05 s to 30 s after it."""
    information = np.diff(np.r_[0.0, 1 / VARIANCES])
    kicks = np.random.default_rng(0).normal(size=(MOVES, len(VARIANCES))) * np.sqrt(information)
    means, looks = kicks.cumsum(axis=1) * VARIANCES, int(np.log(600) / np.log(VARIANCES[0] / VARIANCES[1]))
    before = np.random.default_rng(1).normal(size=(MOVES, 1))
    for last in range(looks, len(VARIANCES), 6):
        watched, spent = slice(last - looks, last + 1), {}
        errors = abs(means[:, watched] - before * np.sqrt(VARIANCES[last]))
        for metric, standard in STANDARDS.items():
            bars = [
                least_called(
                    standard.stricter(early_strictness(30 * VARIANCES[last] / own)), own + VARIANCES[last]
                )
                for own in VARIANCES[watched]
            ]
            spent[metric] = (errors > bars).any(axis=1).mean()
        # The indexing rate is tested on the hutch's sample and on the centre's.
        assert sum(spent.values()) + spent["index_rate"] + TAGS_SHARE <= ALLOWED == 0.05, spent
