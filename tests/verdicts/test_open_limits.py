"""Where verdicts still fall short. In virtual time, with fixed seeds."""

import numpy as np
import pytest

from beamloop.refine.review import Review
from benchmarks.verdicts.cases import ODD_SPEED, Case, twofold_hits
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import play
from tests.refine.books import GRID
from tests.verdicts.test_drift import go_on, level, stay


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


@pytest.mark.parametrize(
    "calm_moves",
    [0, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="One calm move ends the longer wait."))],
)
def test_an_upset_that_the_shift_has_shown_before_gets_no_verdict(calm_moves):
    review = Review(GRID)
    stay(review, 0, level(0.1, 15))
    stay(review, 1, np.r_[level(0.05, 2), level(0.1, 7)])
    for number in range(calm_moves):
        stay(review, 2 + number, level(0.1, 9))
    hand = stay(review, 2 + calm_moves, level(0.05, 1))
    shares = np.split(np.r_[level(0.05, 1), level(0.1, 4)], 20)
    assert {go_on(hand, each).verdict.hit_rate for each in shares} == {"undecided"}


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
