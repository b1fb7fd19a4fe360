"""Where verdicts still fall short. In virtual time, with fixed seeds."""

import numpy as np
import pytest

from beamloop.refine.review import Review
from benchmarks.verdicts.cases import ODD_SPEED, Case, twofold_hits
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import play
from tests.refine.books import GRID
from tests.verdicts.test_drift import level, stay


def times_s(case, runs):
    return np.array(
        [it.time_s("yield_") for run in range(runs) for it in play(case, run, seed=1, direct=True)]
    )


@pytest.mark.xfail(
    strict=True, reason="Until it ends, the first such upset of a shift is just like a change."
)
def test_the_first_upset_that_holds_for_three_seconds_gets_no_verdict():
    review = Review(GRID)
    stay(review, 0, level(0.2, 15))
    assert stay(review, 1, level(0.1, 3)).report().verdict.hit_rate == "undecided"


@pytest.mark.xfail(
    strict=True, reason="Drift can hardly be told from a slow wander that a move starts afresh."
)
def test_95_percent_of_twofold_changes_on_a_drifting_jet_are_called_within_two_seconds():
    assert np.mean(times_s(ODD_SPEED[1], runs=4) <= 2) >= 0.95


@pytest.mark.xfail(strict=True, reason="A few seconds of so rough a jet leave too many kinds of wander open.")
def test_most_twofold_changes_on_a_fast_bursty_jet_are_called_in_short_stays():
    jet = Setting(0.0, seconds=3, sigma=0.97, tau_s=0.026)
    case = Case("bursty", jet, twofold_hits, hit_probs=(0.3,), rate_hz=1000, changes_a_run=2)
    assert np.isfinite(times_s(case, runs=15)).mean() >= 0.75
