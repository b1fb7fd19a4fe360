"""Where verdicts still fall short. In virtual time, with fixed seeds."""

import numpy as np
import pytest
from scipy.signal import lfilter

from beamloop.ledger.judging.verdict_state import VerdictState
from benchmarks.verdicts.cases import ODD_SPEED, Case, twofold_hits
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.watch import play
from tests.ledger.entries_by_epoch import GRID, Hand, calm_review, finished, flags
from tests.verdicts.test_calls import seconds_to_call
from tests.verdicts.test_drift import level, stay


def times_s(case, runs):
    return np.array(
        [it.time_s("yield_") for run in range(runs) for it in play(case, run, seed=1, direct=True)]
    )


def test_the_first_upset_that_holds_for_three_seconds_gets_no_verdict():
    review = VerdictState(GRID)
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


@pytest.mark.parametrize(("factor", "most_s"), [(3, 0.4), (2, 0.4), (1.45, 1.6)])
def test_a_knob_without_a_wait_gets_a_twofold_change_called_at_once_and_a_smaller_one_soon_after(
    factor, most_s
):
    assert seconds_to_call(factor, upset_s=0.0) <= most_s


@pytest.mark.xfail(strict=True, reason="A rough jet is feared as much after a calm shift.")
def test_a_shift_whose_jet_has_been_rough_and_slow_waits_longer():
    def wait_s(earlier_swing):
        review = calm_review()
        for number, swing in enumerate([earlier_swing] * 3 + [0.0] * 2):
            hand = Hand(review, number, number * 1_000_000)
            walk = lfilter([1], [1, -0.98], 0.2 * np.random.default_rng(number).normal(size=400))
            hand.capture(flags(0.05 * np.exp(swing * walk).repeat(500), 20, number))
        hand = Hand(review, 5, 5_000_000)
        while hand.report().verdict.hit_rate != "better":
            hand.capture(flags(0.085, 0.05, hand.epoch_entries.captured))
        return hand.epoch_entries.captured / GRID.rate_hz

    assert wait_s(0.35) > 1.3 * wait_s(0.0)


COULD_BE_THE_HITS = pytest.mark.xfail(strict=True, reason="A loss that picks hits leaves the same records.")


@COULD_BE_THE_HITS
@pytest.mark.parametrize("block", [4, 2, 1])
@pytest.mark.parametrize("lossy_epoch", [0, 1])
def test_a_random_loss_that_begins_or_ends_at_the_move_leaves_a_twofold_change_visible(block, lossy_epoch):
    review, arrived = calm_review(), flags(0.9, 16 // block, 9).repeat(block)
    for number, share in enumerate([0.02, 0.01] if lossy_epoch else [0.01, 0.02]):
        hand = finished(review, number, share, seconds=16, arrived=arrived if number == lossy_epoch else True)
    verdict = hand.report().verdict
    assert verdict.hit_rate == verdict.yield_ == ("worse" if lossy_epoch else "better")


@COULD_BE_THE_HITS
def test_slow_lanes_that_lose_more_in_one_epoch_leave_a_twofold_change_visible():
    review = calm_review()
    finished(review, 0, 0.02, seconds=16, arrived=flags(0.91, 16, 8))
    verdict = finished(review, 1, 0.01, seconds=3, arrived=flags(0.89, 3, 9)).report().verdict
    assert verdict.hit_rate == verdict.yield_ == "worse"
