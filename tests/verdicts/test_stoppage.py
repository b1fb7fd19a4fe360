"""A move that stops the jet should be worse, and a drop-out that only happens to follow a move is not."""

import pytest

from tests.ledger.books import calm_review, finished
from tests.verdicts.test_dropouts import stay


@pytest.mark.xfail(strict=True, reason="A stay without jet has no rates to compare.")
def test_a_move_that_stops_the_jet_is_worse_within_seconds():
    finished(review := calm_review(), 0, 0.1, seconds=10)
    verdicts = stay(review, 1, 0.1, lambda times_s: times_s >= 0, seconds=15)
    assert all(it.yield_ == "worse" for it in verdicts[5:])


def test_a_jet_that_had_stopped_before_the_move_is_not_put_down_to_it():
    stay(review := calm_review(), 0, 0.1, lambda times_s: times_s > 10, seconds=14)
    assert all(it.yield_ == "undecided" for it in stay(review, 1, 0.1, lambda times_s: times_s >= 0))
