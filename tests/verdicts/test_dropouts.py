"""Drop-outs of the jet count against a setting that causes them, and never make a verdict by chance."""

import numpy as np
import pytest

from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import SLICE, Mark
from beamloop.verdicts.counts.dropouts import Dropouts, dropouts_in, dropouts_of_stay, surely_differ
from tests.ledger.entries_by_epoch import GRID, Hand, finished, flags


def sputtering(period_s, share=0.7):
    return lambda times_s: times_s / period_s % 1 < share


def stay(review, number, hit_share, is_off, seconds=20):
    """The verdict after each second of an epoch whose jet is off at the times that `is_off` picks."""
    hand, verdicts = Hand(review, number, number * 1_000_000), []
    for second in range(seconds):
        frames = hand.epoch_entries.captured + np.arange(GRID.window_frames)
        off = is_off(frames / GRID.rate_hz)
        hits = hand.capture(flags(hit_share, 1, [number, second]) & ~off)
        hand.write(
            hand.epoch_entries.epoch.first_frame + frames[off], marks=(Mark.INCLUDED | Mark.NO_JET).value
        )
        random = np.random.default_rng([1, number, second])
        hand.answer(hits, random.random(len(hits)) < 0.6, 2 * np.exp(0.1 * random.normal(size=len(hits))))
        verdicts.append(hand.report().verdict)
    return verdicts


@pytest.mark.parametrize("period_s", [0.03, 0.1, 0.4, 1.0])
def test_twice_the_hits_for_under_a_third_of_the_time_is_worse_and_never_the_best(period_s):
    review = VerdictState(GRID)
    finished(review, 0, 0.1, seconds=20)
    verdicts = stay(review, 1, 0.2, sputtering(period_s))
    assert not any("better" in (it.hit_rate, it.yield_) for it in verdicts)
    assert (verdicts[-1].yield_, review.best([0, 1])) == ("worse", 0)
    assert verdicts[-1].change["yield"].value == pytest.approx(0.6, rel=0.1)
    assert "drops out for 70% of the time at the later setting" in verdicts[-1].detail
    back = stay(review, 2, 0.1, sputtering(1, share=0))
    assert back[-1].yield_ == "better" and not any(it.yield_ == "worse" for it in back)


@pytest.mark.parametrize("period_s", [0.003, 0.4, 5.0])
def test_an_epochs_figures_count_its_recurring_dropouts(period_s):
    stay(review := VerdictState(GRID), 0, 0.2, sputtering(period_s))
    report, runs = review.report(0), ~sputtering(period_s)(np.arange(20 * GRID.rate_hz) / GRID.rate_hz)
    hit_rate = 0.2 * runs.mean()
    for figure, truth in (
        (report.hit_rate, hit_rate),
        (report.yield_, 0.6 * hit_rate),
        (report.index_rate, 0.6),
    ):
        assert figure.low < truth < figure.high and figure.value == pytest.approx(truth, rel=0.05)


@pytest.mark.parametrize("calm_s", [10, 62])
def test_a_clog_that_begins_late_withdraws_the_call_and_the_best_setting(calm_s):
    review = VerdictState(GRID)
    finished(review, 0, 0.1, seconds=20)
    clogged = sputtering(0.4, share=0.9)
    verdicts = stay(review, 1, 0.2, lambda times_s: (times_s > calm_s) & clogged(times_s), 3 * calm_s)
    assert verdicts[calm_s - 1].yield_ == "better" != verdicts[-1].yield_
    assert review.best([0, 1]) == 0


def test_two_long_dropouts_withhold_the_call_that_they_could_overturn():
    review = VerdictState(GRID)
    finished(review, 0, 0.1, seconds=20)
    assert stay(review, 1, 0.2, sputtering(10))[-1].yield_ == "undecided"
    assert review.best([0, 1]) == 0


def test_a_gain_that_outweighs_the_dropouts_is_better():
    review = VerdictState(GRID)
    finished(review, 0, 0.1, seconds=20)
    assert stay(review, 1, 0.4, sputtering(0.4, share=0.3))[-1].yield_ == "better"


def test_a_lone_dropout_changes_nothing_however_long_it_is():
    review = VerdictState(GRID)
    finished(review, 0, 0.1, seconds=20)
    verdict = stay(review, 1, 0.2, lambda times_s: abs(times_s - 15.01) < 11, seconds=34)[-1]
    assert (verdict.yield_, review.best([0, 1])) == ("better", 1)
    assert verdict.change["yield"].value == pytest.approx(2, rel=0.1) and "drops out" not in verdict.detail
    assert review.report(1).hit_rate.value == pytest.approx(0.2, rel=0.05)


def slices_of(off):
    """From one flag for every 5 ms."""
    slices = np.zeros(len(off) // 10, SLICE)
    slices["no_jet"] = 50 * off.reshape(-1, 10).sum(axis=1)
    slices["captured"], slices["usable"] = 500, 500 - slices["no_jet"]
    return slices


def test_a_brief_sputter_is_measured_in_seconds_and_proves_nothing():
    calm, sputter = (dropouts_in(slices_of(off), 0.05) for off in (np.zeros(4000), np.arange(400) % 40 < 20))
    assert (calm.on_s, sputter.on_s, sputter.off_s) == pytest.approx((20, 1, 1))
    assert not surely_differ(sputter, calm)


def test_frames_that_hit_as_often_as_any_are_no_dropout_though_they_show_no_ring():
    slices = slices_of(np.arange(4000) % 100 < 50)
    slices["usable_hits"], slices["hits"] = slices["usable"] // 10, 50
    assert dropouts_in(slices, 0.05).share == pytest.approx(0)


def test_flagged_frames_that_hit_half_as_often_are_half_lost():
    slices = slices_of(np.arange(4000) % 100 < 80)
    slices["usable_hits"] = slices["usable"] // 10
    slices["hits"] = slices["usable_hits"] + slices["no_jet"] // 20
    assert dropouts_in(slices, 0.05).share == pytest.approx(0.4)


def test_crystals_that_are_recovered_from_salt_do_not_hide_a_fast_sputter():
    slices = slices_of(np.arange(4000) % 10 < 5)
    slices["usable_hits"], slices["recovered"], slices["hits"] = 25, 25, 50
    assert dropouts_in(slices, 0.05).share == pytest.approx(0.5)


def spells(random, steps, gap_s, length_s):
    """One flag for every 5 ms. Both the gaps and the lengths are exponential."""
    lengths = random.exponential(np.resize([gap_s, length_s], 2 * int(steps / 100 / gap_s))) / 0.005
    return np.resize([False, True], len(lengths)).repeat(lengths.astype(int))[:steps]


@pytest.mark.parametrize(
    ("gap_s", "length_s", "in_clusters"),
    [(0.1, 0.2, False), (2, 0.3, False), (1, 2, False), (8, 5, False), (20, 3, True), (40, 10, True)],
)
def test_dropouts_that_come_by_chance_are_seldom_put_down_to_a_move(gap_s, length_s, in_clusters):
    random, moves, size = np.random.default_rng(1), 400, 400
    off = spells(random, 10 * moves * size, gap_s, length_s)
    if in_clusters:
        off &= spells(random, len(off), 0.12, 0.28)
    before, blamed = Dropouts(), 0
    for slices in slices_of(off).reshape(moves, size):
        looks = [
            dropouts_of_stay(slices[:end], slices[:end], 0.05, before) for end in range(10, size + 1, 10)
        ]
        blamed += any(surely_differ(start, before) for start, _ in looks)
        before = looks[-1][1]
    assert blamed <= 0.01 * moves
