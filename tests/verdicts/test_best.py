"""The best setting of a long shift is the one that comparing every pair would give, for far less work."""

import numpy as np
import pytest

from beamloop.config.verdicts import VerdictConfig
from beamloop.verdicts.shift.shift_evidence import ShiftEvidence, Span
from tests.ledger.entries_by_epoch import Hand, calm_review, finished, flags

STAY_S = 15.0


@pytest.fixture(scope="module")
def kinds():
    """The evidence of a few settings, by name."""
    review, found = calm_review(), {}
    settings = {
        "first": (0.2, 0.6, 2.0),
        "usual": (0.2, 0.6, 2.0),
        "richest": (0.212, 0.6, 2.0),
        "sharp and richer": (0.206, 0.6, 1.81),
        "sharp": (0.2, 0.6, 1.8),
        "sharpest, but fewer": (0.17, 0.6, 1.6),
        "poor": (0.05, 0.6, 2.0),
    }
    for number, (name, setting) in enumerate(settings.items()):
        finished(review, number, *setting, seconds=STAY_S)
        found[name] = review.evidence(number)
    return found


class Counting(ShiftEvidence):
    comparisons = 0

    def verdict(self, number, against):
        self.comparisons += 1
        return super().verdict(number, against)

    def add(self, evidence):
        self.enter(number := len(self.spans), Span(True, 0, STAY_S, False, None, 0.0, None))
        self.record(number, evidence)
        return number


def test_the_best_setting_is_found_however_many_others_look_more_promising(kinds):
    history, poor = Counting(VerdictConfig()), ["poor"] * 20
    for name in ["richest", "sharp"] * 20 + poor + ["sharp and richer"] + poor:
        history.add(kinds[name])
    assert history.best(range(81)) == 60


@pytest.mark.parametrize("seed", range(4))
def test_the_best_is_what_comparing_every_pair_gives_also_after_an_old_epoch_has_changed(kinds, seed):
    random, history = np.random.default_rng(seed), Counting(VerdictConfig())
    names = list(kinds)
    for _ in range(70):
        history.add(kinds[random.choice(names, p=[0.1, 0.3, 0.1, 0.02, 0.02, 0.16, 0.3])])

    def beats(verdict):
        yields = verdict.change["yield"]
        as_many = verdict.yield_ != "worse" and yields.value >= 0.9 and yields.low >= 0.5
        return verdict.yield_ == "better" or (verdict.resolution == "better" and as_many)

    for _ in range(3):
        ranked = sorted(range(70), key=lambda n: -history.evidence(n).interval("yield").low)
        unbeaten = (n for n in ranked if not any(beats(history.verdict(m, n)) for m in ranked if m != n))
        best = next(unbeaten, ranked[0])
        assert history.best(range(70)) == best
        history.record(best, kinds["poor"])


def test_a_new_setting_takes_no_more_comparisons_late_in_a_shift_than_early(kinds):
    history, work = Counting(VerdictConfig()), []
    for name in ["usual", "poor", "richest", "sharpest, but fewer", "sharp"] * 80:
        history.best(range(history.add(kinds[name]) + 1))
        work.append(history.comparisons)
    assert work[399] - work[349] <= work[99] - work[49] <= 10 * 50


def test_one_sharper_setting_is_the_best_of_many_that_are_retired():
    review = calm_review()
    for number in range(60):
        finished(review, number, 0.2, resolution_a=1.5 if number == 17 else 2.0, seconds=2)
        review.retire(number)
    assert review.best(range(60)) == 17


def test_an_old_stay_is_not_the_best_once_its_setting_has_lost_a_move():
    """The jet has faded since the first stay, which has by far the highest yield."""
    review = calm_review()
    for number, (jet_um, hits) in enumerate([(0.0, 0.4), (0.0, 0.1), (5.0, 0.25)]):
        hand = Hand(review, number, number * 1_000_000, setting={"jet_um": jet_um})
        found = hand.capture(flags(hits, 4, number))
        hand.answer(found)
    assert review.own_verdict(2).yield_ == "better"
    assert review.best(range(3)) == 2
