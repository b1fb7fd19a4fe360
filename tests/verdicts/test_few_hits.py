"""How often the truth lies above the yield's upper limit, by exact sums over all counts."""

import math

import numpy as np
import pytest
from scipy.stats import binom, norm, poisson

from beamloop.verdicts.counts.rates import counting_limit, log_share, variance_out_to, yield_from
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.mixture import Errors

FRAMES = 100_000


def counted(events, trials):
    centre = log_share(events / trials, trials)
    below, above = (
        Side(0, variance_out_to(math.log(counting_limit(events / trials, trials, upper=upper)) - centre), 0)
        for upper in (False, True)
    )
    return Estimate(centre, below, above, Errors.around_zero(np.ones(1), np.zeros(1)))


@pytest.mark.parametrize("usual_hits", [7, 18, 50])
@pytest.mark.parametrize("index_rate", [0.65, 0.9])
def test_the_upper_limit_of_the_yield_holds_with_few_hits(usual_hits, index_rate):
    means, missed = usual_hits * np.linspace(0.8, 1.6, 9), 0
    for hits in range(1, 3 * usual_hits):
        for indexed in range(hits + 1):
            estimate = yield_from(counted(hits, FRAMES), counted(indexed, hits))
            limit = math.exp(estimate.log_value + TYPICAL_DEVIATIONS * math.sqrt(estimate.above.variance))
            if not (is_above := means * index_rate > limit * FRAMES).any():
                break
            missed += np.mean(is_above * poisson.pmf(hits, means)) * binom.pmf(indexed, hits, index_rate)

    assert 0.3 < missed / norm.sf(TYPICAL_DEVIATIONS) < 1.3
