"""A trial's short stay is nobody's setting, so no epoch is called better for beating one."""

import pytest
from msgspec.structs import replace

from tests.ledger.entries_by_epoch import Hand, calm_review, flags

HITS = {0.0: 0.3, -10.0: 0.08, -20.0: 0.01}


def last_verdict(*steps):
    """Each step is a cause, and the position of its stay or None for a transition."""
    review = calm_review()
    for number, (cause, at) in enumerate(steps):
        kind = "transition" if at is None else "steady"
        hand = Hand(review, number, number * 1_000_000, kind, {"jet_um": at or 0.0})
        hand.epoch_entries.epoch = replace(hand.epoch_entries.epoch, cause=cause)
        hand.answer(hand.capture(flags(HITS.get(at, 0.1), 0.1 if at is None else 4, number)))
    return review.own_verdict(len(steps) - 1)


@pytest.mark.parametrize("left_by", ["try-a-2", "try-a-back", "try-tune-a-7"])
def test_a_stop_on_the_way_from_a_stay_gets_no_verdict(left_by):
    verdict = last_verdict(("start", 0.0), ("try-a-1", -20.0), (left_by, None), ("stop", -10.0))
    assert (verdict.against, verdict.yield_, verdict.change) == (None, "undecided", {})
    assert verdict.headline.startswith("No verdict")


def test_a_stop_on_the_way_to_the_first_stay_is_judged_against_the_start():
    verdict = last_verdict(("start", 0.0), ("try-a-1", None), ("stop", -10.0))
    assert (verdict.against, verdict.yield_) == (0, "worse")


def test_a_move_from_where_a_trial_has_ended_is_judged():
    verdict = last_verdict(("start", 0.0), ("try-a-1", -20.0), ("try-a-back", 0.0), ("c1", -10.0))
    assert (verdict.against, verdict.yield_) == (2, "worse")
