"""Frames that go missing may be the richer ones. A verdict compares like with like, whatever they have in common."""

import numpy as np
import pytest

from tests.ledger.entries_by_epoch import Hand, calm_review

FRAMES = np.arange(100_000)
RANDOM_LANES = np.random.default_rng(0).integers(4, size=len(FRAMES))
# Each frame's lane, slot and richness, and whether it is one of those that go missing.
LOSSES = {
    "the lane of the rich pulses": (
        FRAMES % 3,
        FRAMES % 300,
        np.take([0.3, 2.4, 0.3], FRAMES % 3),
        FRAMES % 3 == 1,
    ),
    "one lane of seven": (FRAMES % 7, 0, np.where(FRAMES % 7 == 2, 3.4, 0.6), FRAMES % 7 == 2),
    "the poor end of each train": (RANDOM_LANES, FRAMES % 250, 2 - FRAMES % 250 / 125, FRAMES % 250 >= 128),
    "every other frame": (RANDOM_LANES, 0, np.take([1.7, 0.3], FRAMES % 2), FRAMES % 2 == 0),
}


def stay(review, number, loss, dark_from, share=0.1, richer_index_better=False):
    lane, slot, richness, missing = LOSSES[loss]
    random, hand = np.random.default_rng(number), Hand(review, number, number * 8_400_000)
    arrived = ~missing | (dark_from > FRAMES)
    hits = random.random(len(FRAMES)) < share * richness
    frames = hand.capture(hits & arrived, arrived)
    hand.write(hand.epoch_entries.epoch.first_frame + FRAMES, lane=lane, slot=slot)
    quality = (
        (richness / richness.max())[hits & arrived] if richer_index_better else np.full(len(frames), 0.5)
    )
    resolution_a = (2.5 - quality) * np.exp(0.05 * random.normal(size=len(frames)))
    hand.answer(frames, random.random(len(frames)) < 0.2 + 0.7 * quality, resolution_a)
    return hand.report()


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("richer_index_better", [False, True])
@pytest.mark.parametrize("dark_from", [(np.inf, 3000, np.inf), (0, np.inf, 0)], ids=["goes dark", "was dark"])
def test_a_move_without_effect_gets_no_verdict(loss, richer_index_better, dark_from):
    review = calm_review()
    for number, first in enumerate(dark_from):
        report = stay(review, number, loss, first, richer_index_better=richer_index_better)
        calls = {report.verdict[metric] for metric in ("hit_rate", "index_rate", "yield", "resolution")}
        assert calls <= {"undecided", "same"}
        assert report.hit_rate.low < 0.1 < report.hit_rate.high
        assert not report.jet_steps


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize(("share", "call"), [(0.2, "better"), (0.05, "worse")])
def test_a_twofold_change_is_still_called(loss, share, call):
    review = calm_review()
    stay(review, 0, loss, np.inf)
    verdict = stay(review, 1, loss, 0, share).verdict
    assert verdict.yield_ == call
    assert verdict.change["yield"].value == pytest.approx(share / 0.1, rel=0.2)
