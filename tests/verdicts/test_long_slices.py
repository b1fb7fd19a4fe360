"""A detector that runs far below its stated rate makes slices of many seconds."""

import numpy as np
import pytest

from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.verdicts.counts.outcomes import SENT
from beamloop.verdicts.evidence import weigh
from beamloop.verdicts.jet.upset import UpsetBound
from beamloop.verdicts.jet.wander import JET, Series
from beamloop.verdicts.lessons import Lessons
from tests.ledger.entries_by_epoch import GRID, finished


@pytest.mark.parametrize("slice_s", [2.5, 7.5, 50.0, 500.0])
@pytest.mark.parametrize("hit_share", [0.002, 0.02, 0.5])
def test_an_epoch_of_long_slices_has_limits(slice_s, hit_share):
    tallies = finished(VerdictState(GRID), 0, hit_share, seconds=10).sample.tallies
    evidence = weigh(tallies, np.zeros(0, SENT), Lessons(), (), slice_s, bound=UpsetBound(1.2))
    for levels in evidence.mean, evidence.start, evidence.end:
        assert all(len(it.errors.feared) and np.isfinite(it.variance) for it in levels.estimates.values())
    assert evidence.interval("hit_rate").low < hit_share < evidence.interval("hit_rate").high


def test_no_filter_expects_a_negative_variance_whatever_the_widths_of_its_bins():
    random = np.random.default_rng(0)
    for _ in range(100):
        widths_s, bins = 10 ** random.uniform(-2, 4, 12), Series(np.zeros(12), np.full(12, 1e-9))
        fit = JET.towards_the_move(bins, widths_s, np.zeros((0, 12)), np.arange(len(JET.drift)))
        assert np.isfinite(fit.log_likelihood).all()
