"""What moves have done to the crystals is still known once their epochs are indexed again."""

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.page_cache import PageCache
from beamloop.model.indexing import Indexing
from tests.ledger.entries_by_epoch import GRID, Hand, calm_review
from tests.verdicts.test_drift import level


def captured(review, number, shares, version=0):
    """A stay with one indexing rate for each slice, and a function that gives its hits their outcomes."""
    hand = Hand(calm_review(), number, number * 10_000_000)
    epoch = replace(hand.epoch_entries.epoch, indexing=Indexing(version))
    hand.review, hand.epoch_entries = review, EpochEntries(epoch, GRID, PageCache(GRID))
    random = np.random.default_rng(number)
    hits = hand.capture(random.random(len(shares) * GRID.slice_frames) < 0.1)
    hand.report()

    def answer():
        indexed = random.random(len(hits)) < shares[(hits - epoch.first_frame) // GRID.slice_frames]
        hand.answer(hits, indexed, 2 * np.exp(0.1 * random.normal(size=len(hits))))
        return hand.report()

    return answer


@pytest.mark.parametrize("again", [False, True])
def test_an_upset_of_the_indexing_rate_that_every_move_has_shown_gets_no_verdict(again):
    review, stays = (
        calm_review(),
        [level(0.6, 14), *[np.r_[level(0.3, 4), level(0.6, 10)]] * 4, level(0.6, 10)],
    )
    for number, shares in enumerate(stays):
        captured(review, number, shares)()
        review.retire(number)
    if again:
        answers = [captured(review, number, shares, version=1) for number, shares in enumerate(stays)]
        for number in 5, *range(5):  # The epochs of the current verdict go first.
            answers[number]()
            review.retire(number)
    assert captured(review, 6, level(0.3, 3.5), version=int(again))().verdict.index_rate == "undecided"
