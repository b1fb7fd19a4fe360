"""A series that ends just after a move must not cost that move its verdict."""

import pytest

from tests.ledger.entries_by_epoch import Hand, calm_review
from tests.verdicts.test_drift import go_on, level


def stays(*rows):
    """Each row is a position of the knob, a hit rate and seconds. Returns the review and the last verdict."""
    review = calm_review()
    for number, (position, share, seconds) in enumerate(rows):
        hand = Hand(review, number, number * 10_000_000, setting={"jet_um": position})
        verdict = go_on(hand, level(share, seconds)).verdict
    return review, verdict


def test_a_move_is_judged_although_the_detector_is_armed_anew_just_after_it():
    review, verdict = stays((0.0, 0.1, 3), (5.0, 0.2, 0.05), (5.0, 0.2, 3))
    assert (verdict.against, verdict.yield_) == (0, "better")
    assert review.judged_against_any([0]) == [1, 2]


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param([(0.0, 0.1, 3), (5.0, 0.2, 3), (5.0, 0.2, 3)], id="the move was judged already"),
        pytest.param([(0.0, 0.1, 3), (5.0, 0.2, 0.05), (9.0, 0.2, 3)], id="another move"),
        pytest.param([(5.0, 0.1, 3), (5.0, 0.2, 0.05), (5.0, 0.2, 3)], id="no move at all"),
    ],
)
def test_any_other_epoch_is_judged_against_the_one_before_it(rows):
    review, verdict = stays(*rows)
    assert verdict.against == 1
    assert review.judged_against_any([0]) == [1]
