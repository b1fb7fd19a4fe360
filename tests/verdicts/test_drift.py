"""A verdict is about what the move did. What the jet does by itself is news, and neither makes nor overturns one."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.signal import lfilter

from beamloop.ledger.judging.verdict_state import VerdictState
from tests.ledger.entries_by_epoch import GRID, Hand, calm_review, finished, flags


def stay(review, number, shares, kind="steady"):
    """An epoch with one hit rate for each slice. Six hits in ten are indexed."""
    hand = Hand(review, number, number * 10_000_000, kind)
    go_on(hand, shares)
    return hand


def go_on(hand, shares):
    random = np.random.default_rng([hand.number, hand.epoch_entries.captured])
    hits = hand.capture(random.random(len(shares) * GRID.slice_frames) < np.repeat(shares, GRID.slice_frames))
    hand.answer(hits, random.random(len(hits)) < 0.6, 2 * np.exp(0.1 * random.normal(size=len(hits))))
    return hand.report()


def level(share, seconds):
    return np.full(round(seconds / GRID.slice_s), share)


def drifting(seconds, seed=0):
    """38% over 18 s, as an LCLS jet did."""
    memory = np.exp(-GRID.slice_s / 18)
    kicks = np.random.default_rng(seed).normal(size=round(seconds / GRID.slice_s))
    return 0.1 * np.exp(0.38 * lfilter([np.sqrt(1 - memory**2)], [1, -memory], kicks))


def test_a_move_is_not_blamed_for_the_drift_of_the_minute_around_it():
    review, shares = calm_review(), 0.05 * np.exp(np.linspace(0, 1.6, 2400))
    stay(review, 0, shares[:1200])
    hand = stay(review, 1, shares[1200:1210])
    for seconds in np.split(shares[1210:], 17):
        assert not {"better", "worse"} & {
            go_on(hand, seconds).verdict[metric] for metric in ("hit_rate", "yield")
        }
    assert hand.report().yield_.value > 2 * review.report(0).yield_.value


@pytest.mark.parametrize(("factor", "call"), [(2, "better"), (0.5, "worse")])
def test_a_twofold_change_on_a_drifting_jet_is_called_within_two_seconds(factor, call):
    review, shares = calm_review(), drifting(122)
    stay(review, 0, shares[:1200])
    stay(review, 1, shares[1200:2400])
    stay(review, 2, shares[2400:2410], "transition")
    assert stay(review, 3, factor * shares[2410:]).report().verdict.yield_ == call


def test_after_a_long_move_on_a_drifting_jet_the_verdict_says_why_waiting_cannot_help():
    review, shares = calm_review(), drifting(100)
    stay(review, 0, shares[:1200])
    stay(review, 1, shares[1200:1600], "transition")
    verdict = stay(review, 2, shares[1600:] * 1.5 * shares[1199] / shares[1600]).report().verdict
    assert verdict.yield_ == "undecided"
    assert "Waiting will not help: 20 s lie between" in verdict.detail
    assert "beamloop try" in verdict.detail


@pytest.mark.parametrize(("after_move", "after_step", "call"), [(0.1, 0.05, None), (0.2, 0.1, "better")])
def test_a_step_of_the_jet_is_news_and_leaves_the_verdict_alone(after_move, after_step, call):
    review = calm_review()
    stay(review, 0, level(0.1, 20))
    hand = stay(review, 1, level(after_move, 5))
    reports = [go_on(hand, level(after_step, 0.25)) for _ in range(60)]
    assert {each.verdict.yield_ for each in reports} <= ({call} if call else {"undecided", "same"})
    assert [len(each.jet_steps) for each in reports[11:]] == [1] * 49
    (step,) = reports[-1].jet_steps
    assert step.metric == "yield"
    assert step.factor.low < 0.5 < step.factor.high < 0.7
    assert step.frame == pytest.approx(hand.epoch_entries.epoch.first_frame + 50_000, abs=1000)


def test_a_move_is_judged_against_the_jet_as_its_last_step_left_it():
    review = calm_review()
    stay(review, 0, np.r_[level(0.2, 30), level(0.05, 4)])
    assert stay(review, 1, level(0.1, 3)).report().verdict.yield_ == "better"


def test_a_successor_keeps_the_steps_that_were_published():
    review, successor = calm_review(), calm_review()
    hand = stay(review, 0, np.r_[level(0.2, 20), level(0.1, 4)])
    published = go_on(hand, level(0.1, 130))
    successor.update(hand.epoch_entries, [])
    assert len(published.jet_steps) == 1
    successor.uphold(0, published.verdict, published.jet_steps)
    assert successor.report(0).jet_steps == published.jet_steps


def test_a_move_without_effect_says_how_large_a_change_it_can_have_made():
    review, wander = calm_review(), lfilter([0.0426], [1, -0.905], np.random.default_rng(0).normal(size=720))
    stay(review, 0, 0.1 * np.exp(wander[:240]))
    verdict = stay(review, 1, 0.1 * np.exp(wander[240:])).report().verdict
    assert verdict.yield_ == "undecided"
    assert verdict.headline == "Too early to tell"
    assert verdict.detail.startswith("Yield changed by between")
    assert verdict.frames == 240_000


def test_a_gain_that_a_fading_jet_has_hidden_is_not_called_a_loss_and_leaves_no_best_setting():
    review, jet = calm_review(), 0.25 * np.exp(np.linspace(0, -1.8, 2400))
    for number, (shares, effect) in enumerate(zip(np.split(jet, 4), (1, 1, 1, 2), strict=True)):
        stay(review, number, effect * shares)
    assert review.report(3).yield_.high < review.report(0).yield_.low
    assert review.verdict(2, 0).yield_ not in ("better", "worse")
    assert (review.verdict(3, 0).yield_, review.verdict(0, 3).yield_) == ("undecided", "undecided")
    assert review.best(range(4)) is None


@pytest.mark.parametrize("unstable", [np.r_[level(0.3, 6), level(0.075, 8)], np.geomspace(0.3, 0.075, 280)])
def test_a_setting_that_does_not_last_spoils_no_comparison_across_it(unstable):
    review = calm_review()
    for number, shares in enumerate([level(0.3, 14), unstable, level(0.15, 14), level(0.3, 14)]):
        stay(review, number, shares)
    assert review.verdict(2, 0).yield_ != "better"
    assert review.verdict(3, 0).yield_ not in ("better", "worse")
    assert review.verdict(3, 0).change["yield"].value == pytest.approx(1, abs=0.15)
    assert review.best(range(3)) is None  # A jet that fell by itself would give the same frames.


def test_the_best_setting_is_never_one_that_a_comparison_shows_to_be_beaten():
    review = calm_review()
    finished(review, 0, 0.091 / 0.6, seconds=45)
    finished(review, 1, 0.15 / 0.6, seconds=3)
    assert (review.verdict(1, 0).yield_, review.best(range(2))) == ("better", 1)


def test_no_factor_is_given_against_an_epoch_without_yield():
    review = calm_review()
    finished(review, 0, 0.1, index_share=0.0)
    verdict = finished(review, 1, 0.1).report().verdict
    assert (verdict.yield_, "yield" in verdict.change) == ("better", False)
    assert "Nothing was indexed at the other setting" in verdict.detail
    back = review.verdict(0, 1).change["yield"]
    assert back.value == back.low == 0 < back.high < 0.1


@pytest.mark.parametrize(("doubt", "call"), [(0.0, "better"), (0.04, "undecided")])
def test_resolution_gets_no_verdict_that_an_error_of_the_geometry_could_explain(doubt, call):
    review = calm_review()
    finished(review, 0, 0.3, resolution_a=2.06, seconds=20)
    hand = finished(review, 1, 0.3, resolution_a=2.0, seconds=20)
    hand.epoch_entries.epoch = replace(hand.epoch_entries.epoch, resolution_doubt=doubt)
    review.update(hand.epoch_entries, [])
    assert hand.report().verdict.resolution == call


def test_a_pause_of_the_detector_counts_as_time_in_which_the_jet_may_drift():
    def call(pause_s):
        review, shares = calm_review(), drifting(63)
        for number, (part, began_s) in enumerate([(shares[:1200], 0), (2 * shares[1200:], 60 + pause_s)]):
            hand = stay(review, number, part)
            hand.epoch_entries.epoch = replace(
                hand.epoch_entries.epoch, frame_times=((hand.epoch_entries.epoch.first_frame, began_s),)
            )
            review.update(hand.epoch_entries, [])
        return hand.report().verdict.yield_

    assert (call(0), call(120)) == ("better", "undecided")


def test_a_jet_that_stops_giving_hits_is_news():
    hand = Hand(calm_review())
    hand.capture(np.r_[flags(0.05, 10), flags(0.0, 4)])
    (step,) = hand.report().jet_steps
    assert step.factor.high < 0.2


def test_a_verdict_that_a_short_stay_holds_open_says_so():
    review = calm_review()
    stay(review, 0, level(0.02, 0.3))
    verdict = stay(review, 1, level(0.025, 10)).report().verdict
    assert verdict.yield_ == "undecided"
    assert "Waiting will not help: the earlier setting was seen steadily for only 0.3 s" in verdict.detail


@pytest.mark.parametrize("unstable_s", [60, 140])
def test_a_step_in_between_is_not_put_down_to_a_fading_that_both_stays_show(unstable_s):
    review, fading = calm_review(), np.geomspace(1, 0.85, 280)
    unstable = np.r_[level(0.255, 6), level(0.075, unstable_s - 6)]
    for number, shares in enumerate([0.3 * fading, unstable, 0.15 * fading, 0.3 * fading]):
        stay(review, number, shares)
    assert review.verdict(2, 0).yield_ != "better"
    assert review.verdict(3, 0).yield_ not in ("better", "worse")
    assert review.best(range(3)) is None  # A jet that fell by itself would give the same frames.


def test_a_smooth_break_up_in_between_is_not_put_down_to_a_fading_that_both_stays_show():
    review, fading = calm_review(), np.geomspace(1, 0.85, 280)
    unstable = np.r_[np.geomspace(0.255, 0.0765, 240), level(0.075, 48)]
    for number, shares in enumerate([0.3 * fading, unstable, 0.15 * fading, 0.3 * fading]):
        stay(review, number, shares)
    assert review.verdict(3, 0).yield_ not in ("better", "worse")


def test_a_jet_that_fades_for_minutes_makes_no_later_stay_worse():
    review, jet = calm_review(), 0.25 * np.exp(np.linspace(0, -1.2, 3600))
    for number, shares in enumerate(np.split(jet, 12)[:11]):
        stay(review, number, shares)
    assert review.verdict(10, 0).yield_ != "worse"


@pytest.mark.parametrize(("stays", "stay_s"), [(20, 10), (200, 1)])
def test_a_fading_jet_makes_no_later_stay_worse_however_many_moves_lie_between(stays, stay_s):
    review, jet = calm_review(), 0.25 * np.exp(np.linspace(0, -2.5, stays * stay_s * 20))
    for number, shares in enumerate([level(0.25, 15), *np.split(jet, stays), level(jet[-1], 15)]):
        stay(review, number, shares)
    assert review.verdict(stays + 1, 0).yield_ == "undecided"


def test_a_change_on_which_both_routes_agree_is_called_across_many_moves():
    review = calm_review()
    for number in range(30):
        stay(review, number, level(0.05 if number < 15 else 0.1, 6))
    assert (review.verdict(29, 0).yield_, review.verdict(0, 29).yield_) == ("better", "worse")
    assert review.best(range(30)) >= 15


def test_a_threefold_change_is_called_after_a_lag_of_a_minute_on_a_steady_jet():
    review = VerdictState(GRID)
    stay(review, 0, level(0.01, 30))
    stay(review, 1, level(0.01, 60), "transition")
    assert stay(review, 2, level(0.03, 30)).report().verdict.yield_ == "better"


_MAY_BE_A_STEP = pytest.mark.xfail(strict=True, reason="N3921: a step of the jet is feared in a long move.")


@pytest.mark.parametrize("factor", [2.5, pytest.param(1.75, marks=_MAY_BE_A_STEP)])
def test_nobody_is_told_that_waiting_will_not_help_while_a_steady_jet_can_still_bring_a_call(factor):
    review = VerdictState(GRID)
    stay(review, 0, level(0.01, 10))
    stay(review, 1, level(0.01, 30), "transition")
    hand = stay(review, 2, level(0.01 * factor, 1))
    verdicts = [go_on(hand, level(0.01 * factor, 2)).verdict for _ in range(50)]
    assert (verdicts[3].yield_, verdicts[-1].yield_) == ("undecided", "better")
    assert not any("will not help" in verdict.detail for verdict in verdicts)


def test_a_verdict_says_how_long_it_must_wait_and_how_long_it_has_held():
    review = VerdictState(GRID)
    stay(review, 0, level(0.1, 15))
    hand = stay(review, 1, level(0.2, 2))
    early = hand.report().verdict
    assert (early.wait_s, early.held_s) == (4.5, 2) and "no verdict comes in its first 4.5 s" in early.detail
    held = go_on(hand, level(0.2, 10)).verdict
    assert (held.yield_, held.held_s, held.detail) == ("better", 12, "The change has held for 12 s.")
    gone = go_on(hand, level(0.1, 5)).verdict
    on_holding, _, on_figures = gone.detail.partition(
        " The means over the two whole epochs compare differently: "
    )
    assert (gone.held_s, on_holding) == (12, "The change held for 12 s, and then went back.")
    assert on_figures.startswith("yield x1.66, hit rate x1.69.")


@pytest.mark.parametrize("move_s", [0.3, 20])
def test_nobody_is_sent_back_to_a_setting_that_had_no_hit(move_s):
    review = calm_review()
    stay(review, 0, level(0, 0.05))  # The blanks that count before the jet is known to be out.
    stay(review, 1, level(0, move_s), "transition")
    detail = stay(review, 2, level(0.01, 70)).report().verdict.detail
    assert "the earlier setting had no hit in the 500 frames that count" in detail
    assert "Go back" not in detail and "beamloop try" not in detail
