"""Each kind of change gets its verdict, and nothing that is unknown is taken for known."""

import gc
import inspect
from itertools import groupby

import numpy as np
import pytest
from numba.core.dispatcher import Dispatcher
from scipy.signal import lfilter

from beamloop.config.instrument import KnobConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.errors import InputError
from beamloop.ledger.judging import hash_order, sample
from beamloop.ledger.judging import verdict_state as review_module
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import Mark
from beamloop.model.results import Verdict
from beamloop.verdicts import estimate, mixture
from beamloop.verdicts.counts import outcomes, rates, strata
from beamloop.verdicts.jet import steps, wander
from beamloop.verdicts.jet.upset import BRIEF_S
from beamloop.verdicts.shift.knob_memory import KnobMemory
from tests.ledger.entries_by_epoch import GRID, Hand, calm_review, finished, flags


def calls(verdict):
    return verdict.hit_rate, verdict.index_rate, verdict.yield_, verdict.resolution


@pytest.mark.parametrize(
    ("after", "expected", "headline"),
    [
        ((0.4, 0.6, 2.0), ("better", "same", "better", "same"), "Better: more indexed"),
        ((0.2, 0.3, 2.0), ("same", "worse", "worse", "same"), "Worse: fewer indexed"),
        ((0.5, 0.1, 2.0), ("better", "worse", "worse", "same"), "Worse: more hits, but fewer indexed"),
        ((0.1, 0.6, 1.8), ("worse", "same", "worse", "better"), "Sharper, but fewer"),
        ((0.2, 0.6, 2.0), ("same", "same", "same", "same"), "No change"),
        ((0.0, 0.6, 2.0), ("worse", "undecided", "worse", "undecided"), "Worse: fewer indexed"),
        ((0.2, 0.0, 2.0), ("same", "worse", "worse", "undecided"), "Worse: fewer indexed"),
    ],
)
def test_a_change_gets_its_verdict(after, expected, headline):
    review = calm_review()
    finished(review, 0, 0.2, seconds=30)
    Hand(review, 1, 900_000, "transition").capture(flags(0.9, 0.3))
    verdict = finished(review, 2, *after, seconds=30).report().verdict
    assert (verdict.against, calls(verdict), verdict.headline) == (0, expected, headline)


def test_values_are_the_plain_ratios_and_the_median():
    hand = finished(calm_review(), 0, 0.05)
    report, totals = hand.report(), hand.epoch_entries.totals
    entries = np.concatenate([hand.epoch_entries.entries(index) for index in range(80)])
    assert report.hit_rate.value == pytest.approx(totals["hits"] / totals["included"])
    assert report.yield_.value == pytest.approx(totals["indexed"] / totals["included"])
    assert report.resolution_a.value == pytest.approx(
        np.median(entries["resolution_a"][entries["status"] == 1]), 1e-3
    )


def test_no_hits_is_a_rate_of_zero_with_an_upper_limit():
    hit_rate = finished(calm_review(), 0, 0.0).report().hit_rate
    assert hit_rate.value == hit_rate.low == 0 < hit_rate.high < 0.005


def test_the_first_epoch_and_transitions_have_no_verdict():
    review = calm_review()
    assert finished(review, 0, 0.1).report().verdict.against is None
    moving = Hand(review, 1, 900_000, "transition")
    moving.capture(flags(0.6, 2))
    assert calls(moving.report().verdict) == calls(review.verdict(1, 0)) == ("undecided",) * 4


@pytest.mark.parametrize("first_to_finish", [True, False])
def test_unanswered_hits_widen_the_interval_instead_of_dropping_out(first_to_finish):
    hand = Hand(calm_review())
    hand.capture(flags(0.6, 10))
    sent = np.array([frame for index in range(200) for frame in hand.sample.take(index, 100)])
    indexable = np.random.default_rng(0).random(len(sent)) < 0.5
    hand.answer(sent[indexable == first_to_finish], first_to_finish)
    early = hand.report().index_rate
    assert early.low < 0.5 < early.high
    hand.answer(sent, indexable)
    late = hand.report().index_rate
    assert late.low < 0.5 < late.high < late.low + (early.high - early.low) / 2


def test_outcomes_that_wait_behind_a_slow_hit_are_not_taken_for_failures():
    review, random = calm_review(), np.random.default_rng(0)
    finished(review, 0, 0.3, seconds=12)
    hand = Hand(review, 1, 1_000_000)
    hand.capture(flags(0.3, 12, 1))

    def index_some(slices, count):
        sent = [frame for index in slices for frame in hand.sample.take(index, count)]
        hand.answer(sent, random.random(len(sent)) < 0.6)

    index_some(range(80), 20)
    hand.sample.take(0, 1)  # Until it is answered, no later outcome is tallied.
    index_some(range(80), 10)
    index_some(range(80, 240), 30)
    verdict = hand.report().verdict
    assert verdict.index_rate in ("undecided", "same")
    assert verdict.change["index_rate"].value == pytest.approx(1, abs=0.05)


def test_slices_count_by_their_hits_not_by_how_many_were_sampled():
    hand = Hand(calm_review())
    hand.capture(flags(0.6, 2))
    for index in range(40):
        hand.answer(hand.sample.take(index, 200 if index < 20 else 20), index < 20)
    assert hand.report().index_rate.value == pytest.approx(0.5, abs=0.02)


def test_frames_without_jet_are_left_out():
    review = calm_review()
    finished(review, 0, 0.2)
    hand = finished(review, 1, 0.2, seconds=1)
    first = hand.epoch_entries.epoch.first_frame + hand.epoch_entries.captured
    hand.capture(flags(0.0, 3))
    hand.write(first + np.arange(30_000), marks=(Mark.INCLUDED | Mark.NO_JET).value)
    assert hand.report().hit_rate.value == pytest.approx(0.2, abs=0.02)
    assert "worse" not in calls(hand.report().verdict)


def test_repeated_crystals_widen_the_interval():
    single, repeated = Hand(calm_review()), Hand(calm_review())
    single.capture(flags(0.02, 4))
    repeated.capture(flags(0.02, 0.2).repeat(20))
    narrow, wide = single.report().hit_rate, repeated.report().hit_rate
    assert wide.high / wide.low > 1.5 * narrow.high / narrow.low


def test_loss_that_picks_hits_is_not_taken_for_a_worse_setting():
    review = calm_review()
    finished(review, 0, 0.1)
    report = finished(review, 1, 0.1, arrived=~(flags(0.1, 4, 1) & flags(0.6, 4, 7))).report()
    assert report.hit_rate.value < 0.05 < 0.1 < report.hit_rate.high
    assert "worse" not in calls(report.verdict)


@pytest.mark.parametrize(
    "arrived",
    [np.arange(160_000) % 2 == 0, flags(0.6, 1, 9).repeat(16), flags(0.98, 16, 9)],
    ids=["every other frame", "a dark lane", "a lossy network"],
)
def test_loss_that_lasts_widens_intervals_but_leaves_a_twofold_change_visible(arrived):
    def halved(arrived):
        review = calm_review()
        finished(review, 0, 0.04, seconds=16, arrived=arrived)
        return finished(review, 1, 0.02, seconds=16, arrived=arrived).report()

    report, whole = halved(arrived), halved(True).hit_rate
    assert report.verdict.hit_rate == "worse"
    assert report.hit_rate.high / report.hit_rate.low > whole.high / whole.low


def test_a_verdict_is_withdrawn_when_the_evidence_goes():
    review = calm_review()
    finished(review, 0, 0.1, seconds=10)
    hand = Hand(review, 1, 900_000)
    hand.capture(flags(0.3, 1.5))
    assert hand.report().verdict.hit_rate == "better"
    hand.capture(flags(0.09, 10))
    assert hand.report().verdict.hit_rate == "undecided"


def test_any_two_epochs_compare_and_the_best_is_the_one_that_is_sure():
    review = calm_review()
    for number, (share, seconds) in enumerate([(0.05, 4), (0.3, 8), (0.1, 4), (0.32, 1.3)]):
        finished(review, number, share, seconds=seconds)
        review.retire(number)
    assert (review.verdict(2, 0).yield_, review.verdict(0, 2).yield_) == ("better", "worse")
    assert (review.best(range(4)), review.best([2, 3])) == (1, 3)


def test_a_successor_gives_the_same_reports_from_a_checkpoint_without_reading_old_entries():
    review, successor = calm_review(), calm_review()
    finished(review, 0, 0.05)
    review.retire(0)
    hand = Hand(review, 1, 900_000)
    hand.capture(flags(0.1, 2))
    hand.answer([frame for index in range(40) for frame in hand.sample.take(index, 20)])
    for number in (0, 1):
        successor.restore(number, review.checkpoint(number))
    hand.spill()
    successor.update(hand.epoch_entries, [])
    before, after = hand.report(), successor.report(1)
    assert successor.is_current(1)
    assert (after.verdict, after.yield_) == (before.verdict, before.yield_)
    assert after.verdict.yield_ == "better"


def test_a_call_near_the_threshold_does_not_flicker():
    review, seen = calm_review(), []
    finished(review, 0, 0.05, seconds=20)
    hand = Hand(review, 1, 900_000)
    for tick in range(200):
        hand.capture(flags(0.065, 0.05, tick + 1))
        verdict = hand.report().verdict
        seen.append(verdict.hit_rate)
        change = verdict.change.get("hit_rate")
        assert change or hand.epoch_entries.captured / GRID.rate_hz <= BRIEF_S
        assert bool(change and change.low >= 1) == (verdict.hit_rate == "better")
    assert [call for call, _ in groupby(seen)] == ["undecided", "better"]


def test_an_epoch_without_beam_is_not_the_reference():
    review = calm_review()
    finished(review, 0, 0.05)
    Hand(review, 1, 900_000)
    verdict = finished(review, 2, 0.2).report().verdict
    assert (verdict.against, verdict.yield_) == (0, "better")


@pytest.mark.parametrize("first_to_finish", [True, False])
def test_a_successor_does_not_take_what_had_finished_for_a_fair_sample(first_to_finish):
    review, successor = calm_review(), calm_review()
    before = finished(review, 0, 0.6, 0.5, seconds=10)
    hand = Hand(review, 1, 900_000)
    hand.capture(flags(0.6, 2, 1))
    sent = np.array([frame for index in range(40) for frame in hand.sample.take(index, 40)])
    indexable = np.random.default_rng(0).random(len(sent)) < 0.5
    hand.answer(sent[indexable == first_to_finish], first_to_finish)
    for each in (before, hand):
        successor.update(each.epoch_entries, [])
    early = successor.report(1)
    assert early.index_rate.low < 0.5 < early.index_rate.high
    assert early.verdict.index_rate == early.verdict.yield_ == "undecided"
    hand.review = successor
    again = hand.sample.take_inherited(9999)
    hand.answer(again, indexable[np.argsort(sent)][np.searchsorted(np.sort(sent), again)])
    assert hand.report().index_rate.value == pytest.approx(0.5, abs=0.04)
    assert hand.report().index_rate.high < 0.7


def test_the_margin_for_same_can_be_set():
    def call(margin):
        review = VerdictState(GRID, VerdictConfig(rate_margin=margin))
        finished(review, 0, 0.2, seconds=20)
        return finished(review, 1, 0.25, seconds=20).report().verdict.hit_rate

    assert (call(0.1), call(0.4)) == ("better", "same")
    with pytest.raises(InputError, match="rate_margin is 10"):
        call(10)


def test_a_successor_keeps_a_published_call_only_while_the_evidence_leans_its_way():
    def calls_with(published):
        review, seen = calm_review(), []
        finished(review, 0, 0.05, seconds=20)
        hand = Hand(review, 1, 900_000)
        for tick in range(40):
            hand.capture(flags(0.065, 0.05, tick + 1))
            review.uphold(1, Verdict(0, hit_rate=published))
            seen.append(hand.report().verdict.hit_rate)
        return seen

    assert calls_with("better").count("better") > calls_with("undecided").count("better")
    assert calls_with("worse") == calls_with("undecided")


def test_a_long_epoch_is_weighed_less_often_but_always_at_its_end(monkeypatch):
    monkeypatch.setattr(review_module, "SLICES_AN_UPDATE", 10)
    hand = finished(review := calm_review(), 0, 0.1, seconds=5)
    values = {hand.report().hit_rate.value}
    for tick in range(25):
        hand.capture(flags(0.5, 0.005, tick))
        values.add(hand.report().hit_rate.value)
    assert len(values) == 3
    review.retire(0)
    hits, frames = hand.epoch_entries.totals["hits"], hand.epoch_entries.totals["included"]
    assert review.evidence(0).interval("hit_rate").value == pytest.approx(hits / frames)


@pytest.mark.parametrize("dark_epoch", [0, 1])
def test_lanes_in_turn_that_go_dark_or_come_back_at_the_move_leave_a_twofold_change_visible(dark_epoch):
    arrived = ~np.isin(np.arange(160_000) % 16, [2, 7])
    review = calm_review()
    for number, share in enumerate([0.02, 0.01] if dark_epoch else [0.01, 0.02]):
        hand = finished(review, number, share, seconds=16, arrived=arrived if number == dark_epoch else True)
    verdict = hand.report().verdict
    assert verdict.hit_rate == verdict.yield_ == ("worse" if dark_epoch else "better")


@pytest.mark.parametrize("share", [0.02, 0.6])
def test_losing_nearly_every_hit_is_not_taken_for_a_dark_lane(share):
    review = calm_review()
    finished(review, 0, share, seconds=16)
    lost = flags(share, 16, 1) & flags(0.97, 16, 7)
    assert "worse" not in calls(finished(review, 1, share, seconds=16, arrived=~lost).report().verdict)


@pytest.mark.parametrize(("sharp_share", "best"), [(0.2, 0), (0.1, 1)])
def test_a_blurred_setting_is_the_best_only_if_it_yields_more(sharp_share, best):
    review = calm_review()
    finished(review, 0, sharp_share, resolution_a=2.5, seconds=4)
    finished(review, 1, 0.2, resolution_a=3.7, seconds=20)
    assert review.best(range(2)) == best


def kernel_signatures():
    """Also of the dispatchers that numba makes for a kernel that another calls. No module names those."""
    gc.unfreeze()  # A node that ran in this process has frozen what it had, and `get_objects` would leave that out.
    modules = estimate, hash_order, mixture, outcomes, rates, sample, steps, strata, wander
    named = (it for module in modules for name, it in vars(module).items() if name != "resolution_code")
    functions = {inspect.unwrap(it) for it in named if inspect.isfunction(it)}
    dispatchers = (it for it in gc.get_objects() if issubclass(type(it), Dispatcher))
    return {it: set(it.signatures) for it in dispatchers if it.py_func in functions and it.signatures}


def test_no_kernel_is_compiled_after_the_warm_up():
    review_module.warm_up()
    gc.freeze()
    review = calm_review()
    warm = kernel_signatures()
    finished(review, 0, 0.05)
    hand = Hand(review, 1, 900_000)
    hand.capture(flags(0.2, 1.5))
    hand.answer(hand.sample.take(0, 60)[1:])
    assert hand.report().verdict.hit_rate == "better"
    assert warm and kernel_signatures() == warm
    for function in {it.py_func for it in warm}:
        assert len({each for it in warm if it.py_func is function for each in warm[it]}) == 1, function


@pytest.mark.parametrize(("hit_share", "lost_hits"), [(0.01, 0.0), (0.02, 0.5)])
def test_a_further_loss_that_could_be_the_missing_hits_is_named_as_the_cause(hit_share, lost_hits):
    """Both leave 1% hits and 11% of the frames missing."""
    review = calm_review()
    finished(review, 0, 0.02, seconds=16, arrived=flags(0.91, 16, 8))
    arrived = flags(0.89 + hit_share * lost_hits, 16, 9) & ~(
        flags(hit_share, 16, 1) & flags(lost_hits, 16, 7)
    )
    verdict = finished(review, 1, hit_share, seconds=16, arrived=arrived).report().verdict
    assert verdict.hit_rate == verdict.yield_ == "undecided"
    assert "frames went missing that could have been the hits" in verdict.detail


def dealt(review, number, hit_share, seconds, dark_lanes=0, lost_hits=0.0):
    """An epoch whose frames go one by one to sixteen lanes, at random."""
    hand, hits = Hand(review, number, number * 1_000_000), flags(hit_share, seconds, number)
    lanes = np.random.default_rng([2, number]).integers(16, size=len(hits))
    hand.capture(hits, (lanes >= dark_lanes) & ~(hits & flags(lost_hits, seconds, 7)))
    hand.write(hand.epoch_entries.epoch.first_frame + np.arange(len(hits)), lane=lanes)
    return hand.report().verdict


@pytest.mark.parametrize("dark_epoch", [0, 1])
def test_a_dark_lane_is_known_by_its_number_when_its_loss_could_have_been_the_hits(dark_epoch):
    review = calm_review()
    dealt(review, 0, 0.16 if dark_epoch else 0.08, 10, dark_lanes=0 if dark_epoch else 2)
    verdict = dealt(review, 1, 0.08 if dark_epoch else 0.16, 2, dark_lanes=2 if dark_epoch else 0)
    assert verdict.hit_rate == ("worse" if dark_epoch else "better")


@pytest.mark.parametrize("hit_share", [0.02, 0.16, 0.6])
@pytest.mark.parametrize("dark_lanes", [0, 2, 8])
def test_a_dark_lane_does_not_excuse_the_hits_that_other_lanes_lose(hit_share, dark_lanes):
    review = calm_review()
    dealt(review, 0, hit_share, 10)
    assert "worse" not in calls(dealt(review, 1, hit_share, 10, dark_lanes, lost_hits=0.6))


def test_a_first_swing_that_a_rough_jet_could_make_is_not_called():
    review = calm_review()
    finished(review, 0, 0.05, seconds=20)
    hand = Hand(review, 1, 900_000)
    for tick, share in enumerate([0.09] * 10 + [0.06, 0.035, 0.03, 0.045, 0.065, 0.04] * 5):
        hand.capture(flags(share, 0.05, tick + 1))
        report = hand.report()
        assert report.verdict.hit_rate == "undecided"
        assert report.hit_rate.low < 0.05


def seconds_to_call(factor, slow_swing=0.0, upset_s=1.2):
    """The jet before the change wandered by `slow_swing` over 2.5 s, and ended at its mean."""
    review = VerdictState(GRID, memory=KnobMemory({"jet_um": KnobConfig(upset_s=upset_s)}))
    for number in range(3):
        walk = lfilter([1], [1, -0.98], 0.2 * np.random.default_rng(number).normal(size=300))
        shares = 0.1 * np.exp(slow_swing * (walk - np.linspace(walk[0], walk[-1], len(walk)))).repeat(500)
        Hand(review, number, number * 1_000_000).capture(flags(shares, 15, number))
    hand = Hand(review, 3, 3_000_000)
    for tick in range(200):
        hand.capture(flags(0.1 * factor, GRID.slice_s, tick + 10))
        if hand.report().verdict.hit_rate == "better":
            return hand.epoch_entries.captured / GRID.rate_hz
    return np.inf


@pytest.mark.parametrize(("factor", "most_s"), [(3, 1.3), (2, 1.3), (1.45, 2.6)])
def test_a_twofold_change_is_called_once_the_jet_has_settled_and_a_smaller_one_later(factor, most_s):
    assert BRIEF_S <= seconds_to_call(factor) <= most_s


def test_what_a_slow_jet_could_make_by_turning_rough_must_wait():
    assert seconds_to_call(1.45, slow_swing=0.1) > max(1.6, 1.3 * seconds_to_call(1.45))


@pytest.mark.parametrize("hit_share", [0.04, 0.3])
@pytest.mark.parametrize("lost_before", [0.0, 0.3])
def test_an_overload_does_not_excuse_the_hits_that_go_missing_beside_it(hit_share, lost_before):
    review = calm_review()
    for number, (kept, lost_hits) in enumerate([(1.0, lost_before), (0.5, 0.6)]):
        hand, hits = Hand(review, number, number * 1_000_000), flags(hit_share, 10, number)
        in_time = np.arange(len(hits)) % 400 < 400 * kept
        hand.capture(hits, in_time & ~(hits & flags(lost_hits, 10, 7)))
    assert "worse" not in calls(hand.report().verdict)
