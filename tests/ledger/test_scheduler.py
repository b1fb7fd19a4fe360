"""What is sent first, and that everything is sent in the end."""

from collections import Counter

import numpy as np
import pytest

from beamloop.ledger.indexing.scheduler import Scheduler
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import Fact
from beamloop.refine.protocol import Priority
from tests.ledger.entries_by_epoch import GRID, Hand, flags

IDLE = dict.fromkeys(Priority, 0)


def sizes(orders):
    counts = Counter()
    for order in orders:
        counts[order.epoch, order.priority] += len(order.frames)
    return dict(counts)


def behind_a_backlog():
    review = VerdictState(GRID)
    old = Hand(review)
    old.capture(flags(0.6, 8))
    old.answer([frame for index in range(160) for frame in old.sample.take(index, 15)])
    return review, Scheduler(review), old


def test_a_new_epoch_gets_the_whole_credit_although_backfill_has_filled_it():
    review, scheduler, _ = behind_a_backlog()
    Hand(review, 1, 100_000).capture(flags(0.3, 1))
    assert sizes(scheduler.choose(1000, IDLE | {Priority.BACKFILL: 1000})) == {(1, Priority.URGENT): 1000}


def test_once_the_hurry_is_over_the_current_epoch_keeps_a_share_and_backfill_takes_the_rest():
    _, scheduler, _ = behind_a_backlog()
    assert sizes(scheduler.choose(1000, IDLE)) == {(0, Priority.SAMPLE): 400, (0, Priority.BACKFILL): 600}


@pytest.mark.parametrize(
    ("seconds", "priority", "share"), [(1, Priority.URGENT, 0.05), (8, Priority.SAMPLE, 0.25)]
)
def test_backfill_gets_its_share_of_a_centre_that_frees_one_slot_at_a_time(seconds, priority, share):
    review, scheduler, _ = behind_a_backlog()
    hand = Hand(review, 1, 100_000)
    hand.capture(flags(0.6, seconds))
    hand.answer([frame for index in range(20) for frame in hand.sample.take(index, 40)])
    full = {Priority.URGENT: 10, Priority.SAMPLE: 4}[priority]
    busy = [IDLE | {Priority.BACKFILL: 10, priority: full - freed} for freed in (0, 1) * 400]
    sent = sizes(order for outstanding in busy for order in scheduler.choose(10, outstanding))
    assert sent == {
        (0, priority): pytest.approx(400 * share, abs=1),
        (1, priority): pytest.approx(400 * (1 - share), abs=1),
    }


def test_backfill_takes_every_hit_before_most_screened_frames_and_then_those_too():
    review, hits = VerdictState(GRID), set()
    for number in range(2):
        hand = Hand(review, number, 100_000 * number)
        hits |= set(own := hand.capture(is_hit := flags(0.07, 1, number)).tolist())
        hand.write(100_000 * number + np.flatnonzero(~is_hit), facts=Fact.TO_RECHECK.value)
    scheduler, sent = Scheduler(review), []
    while orders := scheduler.backfill(100):
        sent += [frame for order in orders for frame in order.frames]
    assert len(sent) == len(set(sent)) == 20_000 and len(own) > 600
    assert hits <= set(sent[: len(hits) + round(0.27 * (20_000 - len(hits)))])


def test_an_epoch_that_an_mtz_file_waits_for_is_backfilled_before_older_ones():
    review, _, _ = behind_a_backlog()
    Hand(review, 1, 100_000).capture(flags(0.3, 1))
    assert sizes(Scheduler(review, lambda: {1}).backfill(100)) == {(1, Priority.BACKFILL): 100}


def test_a_reference_with_a_thin_sample_is_as_urgent_as_the_new_epoch():
    review = VerdictState(GRID)
    Hand(review).capture(flags(0.6, 2))
    Hand(review, 1, 100_000).capture(flags(0.3, 1))
    sent = sizes(Scheduler(review).choose(400, IDLE))
    assert sent[0, Priority.URGENT] >= 200
    assert sent[1, Priority.URGENT] >= 180


def test_the_sample_takes_the_same_share_of_rich_and_poor_slices():
    review = VerdictState(GRID)
    hand = Hand(review)
    hand.capture(np.r_[flags(0.6, 0.5), flags(0.2, 0.5)])
    Scheduler(review).choose(1000, IDLE)
    shares = hand.sample.pending / hand.epoch_entries.slices["hits"]
    assert np.ptp(shares) < 0.02


def test_a_successor_first_fills_the_holes_that_its_predecessor_left():
    _, _, hand = behind_a_backlog()
    hand.capture(flags(0.6, 1, 5))
    sent = [hand.sample.take(index, 30) for index in range(160, 180)]
    hand.answer([frame for frames in sent for frame in frames[1::2]])
    successor = VerdictState(GRID)
    successor.update(hand.epoch_entries, [])
    first = Scheduler(successor).choose(1000, IDLE)[0]
    assert (first.priority, first.frames) == (
        Priority.URGENT,
        [frame for frames in sent for frame in frames[::2]],
    )


def test_every_hit_of_every_epoch_is_chosen_exactly_once():
    review = VerdictState(GRID)
    hands = [Hand(review, n, n * 100_000, kind) for n, kind in enumerate(["steady", "transition", "steady"])]
    hits = np.concatenate([hand.capture(flags(0.2, 1.2, hand.number)) for hand in hands])
    scheduler, chosen = Scheduler(review), []
    while orders := scheduler.choose(700, IDLE):
        assert sum(sizes(orders).values()) <= 700
        for order in orders:
            chosen += order.frames
            hands[order.epoch].answer(order.frames[::2])
    assert sorted(chosen) == hits.tolist()
