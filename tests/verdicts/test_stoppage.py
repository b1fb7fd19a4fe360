"""A move that stops the jet is worse, and a drop-out that only happens to follow a move is not."""

import numpy as np
import pytest

from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.verdicts.counts.stoppage import Stoppage, is_the_moves_doing, stoppage_of
from tests.ledger.books import GRID, calm_review, finished
from tests.verdicts.test_dropouts import slices_of, spells, stay


@pytest.mark.parametrize("stops_s", [0, 0.5])
def test_a_move_that_stops_the_jet_is_worse_within_seconds(stops_s):
    finished(review := calm_review(), 0, 0.1, seconds=10)
    verdicts = stay(review, 1, 0.1, lambda times_s: times_s >= stops_s, seconds=15)
    assert all(
        (it.hit_rate, it.yield_, it.headline) == ("worse", "worse", "Worse: no jet") for it in verdicts[5:]
    )
    assert (review.verdict(0, 1).yield_, review.best([0, 1])) == ("better", 0)
    successor = calm_review()
    for number in 0, 1:
        successor.restore(number, review.checkpoint(number))
    assert successor.verdict(1, 0).yield_ == "worse"


def test_a_jet_that_comes_back_within_the_wait_was_only_upset():
    finished(review := VerdictState(GRID), 0, 0.1, seconds=10)
    assert all(it.yield_ != "worse" for it in stay(review, 1, 0.1, lambda times_s: times_s < 4, seconds=8))


def test_the_call_is_withdrawn_if_the_jet_comes_back_later():
    finished(review := calm_review(), 0, 0.1, seconds=10)
    verdicts = stay(review, 1, 0.1, lambda times_s: times_s < 6, seconds=8)
    assert verdicts[5].yield_ == "worse" != verdicts[7].yield_


def test_a_jet_that_had_stopped_before_the_move_is_not_put_down_to_it():
    stay(review := calm_review(), 0, 0.1, lambda times_s: times_s > 10, seconds=14)
    assert all(it.yield_ == "undecided" for it in stay(review, 1, 0.1, lambda times_s: times_s >= 0))


@pytest.mark.parametrize(("move_s", "wait_s"), [(0.5, 1.2), (0.5, 4.5), (7, 4.5)])
@pytest.mark.parametrize(("gap_s", "length_s"), [(2, 0.3), (1, 2), (8, 5), (20, 2), (40, 10), (120, 30)])
def test_dropouts_that_come_by_chance_seldom_pass_for_a_stopped_jet(gap_s, length_s, move_s, wait_s):
    moves, size = 1000, round(20 * move_s) + 300
    off = spells(np.random.default_rng(1), 10 * moves * size, gap_s, length_s)
    blamed = 0
    for shift in slices_of(off).reshape(-1, 20, size):
        before, watched_s, since_s = Stoppage(), 0.0, 0.0
        for slices in shift[:, -300:]:
            since_s += move_s
            looks = [stoppage_of(slices[:end], 0.05, before) for end in range(15, 301, 15)]
            blamed += any(is_the_moves_doing(it, before, since_s, wait_s, watched_s) for it in looks)
            ran_s = 0.05 * np.count_nonzero(slices["usable"])
            before, since_s = (looks[-1], 0.0) if ran_s else (before, since_s + 15)
            watched_s += ran_s
    assert blamed <= 0.02 * moves
