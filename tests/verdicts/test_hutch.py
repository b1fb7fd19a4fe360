"""The hutch's review beside the centre's, on epochs that are filled by hand."""

import numpy as np
import pytest

from beamloop.config.instrument import KnobConfig
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.hutch_sample import FIRST_HITS, LATER_HITS
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.results import Verdict
from beamloop.verdicts.shift.knob_memory import KnobMemory
from tests.ledger.entries_by_epoch import BLANK, GRID, HIT, Hand, flags


def share_of(share):
    """An indexer that succeeds on this share of the hits, and always on the same ones."""
    return lambda frames: np.asarray(frames) * 2654435761 % 1009 < 1009 * share


class Scene:
    def __init__(self, upset_s=1.2):
        self.review = VerdictState(GRID, memory=KnobMemory({"jet_um": KnobConfig(upset_s=upset_s)}))
        self.hutch = HutchReview(self.review)
        self.hands, self.hits, self.indexed_here = [], [], []

    def run(self, hit_share, seconds=3.0, at_hutch=0.6, at_centre=None):
        """A new setting. The two shares are each site's indexing rate, or None if it answers nothing."""
        number = len(self.hands)
        self.hands.append(hand := Hand(self.review, number, number * 1_000_000))
        self.hits.append([])
        for step in range(round(seconds * 4)):
            hits = hand.capture(flags(hit_share, 0.25, [number, step]))
            self.hits[number] += hits.tolist()
            if at_centre is not None:
                hand.answer(hits, share_of(at_centre)(hits))
            self.update(number)
            if at_hutch is not None:
                self.index(at_hutch)
        return self.verdict()

    def update(self, number):
        epoch_entries = self.hands[number].epoch_entries
        self.hutch.update([(epoch_entries, list(range(len(epoch_entries.slices))))])

    def index(self, share):
        while chosen := self.hutch.choose(30):
            self.indexed_here += chosen[1]
            self.hutch.note(*chosen, np.where(share_of(share)(chosen[1]), 2.0, np.nan).tolist())
        self.hutch.update([])

    def backfill(self, number, share):
        self.hands[number].answer(self.hits[number], share_of(share)(self.hits[number]))

    def verdict(self):
        number = len(self.hands) - 1
        return self.hutch.own_verdict(number, self.review.own_verdict(number))


def test_yield_has_a_verdict_though_the_centre_answers_nothing():
    scene = Scene()
    scene.run(0.2)
    verdict = scene.run(0.2, at_hutch=0.25)
    assert (verdict.indexer, verdict.yield_, verdict.index_rate) == ("hutch", "worse", "worse")
    assert scene.review.own_verdict(1).yield_ == "undecided"
    assert scene.hutch.verdict(0, 1).yield_ == "better"
    assert scene.hutch.best([0, 1]) == 0


def test_two_indexers_that_differ_are_never_compared_with_each_other():
    scene = Scene()
    scene.run(0.2, at_hutch=0.3, at_centre=0.9)
    verdict = scene.run(0.2, at_hutch=0.3)
    assert verdict.indexer == "hutch"
    assert verdict.change["yield"].low < 1 < verdict.change["yield"].high
    scene.backfill(1, 0.9)
    assert (verdict := scene.verdict()).indexer == "centre"
    assert verdict.change["yield"].low < 1 < verdict.change["yield"].high


def test_the_centre_takes_over_only_once_it_has_both_sides_of_the_move():
    scene = Scene()
    scene.run(0.2)
    assert scene.run(0.2, at_hutch=0.25, at_centre=0.6).indexer == "hutch"
    scene.backfill(0, 0.6)
    verdict = scene.verdict()
    assert verdict.indexer == "centre"
    assert verdict.yield_ in ("same", "undecided")


def test_the_centre_is_shown_if_the_hutch_indexes_nothing_or_fails_on_everything():
    for at_hutch in (None, 0.0):
        scene = Scene()
        for share in (0.6, 0.2):
            scene.run(0.2, at_hutch=at_hutch)
            frames = scene.hands[-1].sample.take(0, 100) + scene.hands[-1].sample.take(59, 100)
            scene.hands[-1].answer(frames, share_of(share)(frames))
        assert scene.verdict().indexer == "centre"


def test_a_few_hits_of_a_starved_hutch_do_not_displace_the_centres_many():
    scene = Scene()
    for share in (0.6, 0.2):
        scene.run(0.2, at_hutch=None, at_centre=share)
        scene.hutch.uphold(len(scene.hands) - 1, Verdict())
        number = len(scene.hands) - 1
        scene.hands[number].capture(flags(0.2, 0.1))
        scene.update(number)
        scene.hutch.note(*scene.hutch.choose(3), [2.0] * 3)
        scene.update(number)
    assert scene.hutch.verdict(1, 0).indexer == "centre"
    assert scene.hutch.verdict(1, 0).yield_ == "worse"


def test_the_sample_is_small_and_leaves_every_hit_to_the_centre():
    scene = Scene()
    scene.run(0.6, seconds=6)
    assert len(scene.indexed_here) == len(set(scene.indexed_here)) == 40 * FIRST_HITS + 80 * LATER_HITS
    hand = scene.hands[0]
    assert hand.sample.waiting.sum() == len(scene.hits[0])
    assert hand.epoch_entries.totals["refined"] == hand.epoch_entries.totals["covered"] == 0


def test_late_frames_leave_the_sample_that_punctual_ones_would_have():
    punctual, late, hits = Scene(), Scene(), flags(0.3, 1)
    for scene, arrived in ((punctual, True), (late, np.arange(len(hits)) % 500 < 250)):
        scene.hands.append(hand := Hand(scene.review))
        hand.capture(hits, arrived)
        scene.update(0)
        scene.index(0.5)
        hand.write(np.arange(len(hits)), marks=np.where(hits, HIT, BLANK))
        scene.update(0)
        scene.index(0.5)
    assert len(late.indexed_here) > len(punctual.indexed_here)
    assert late.hutch.findings(0).result.indexed == punctual.hutch.findings(0).result.indexed
    assert late.hutch.findings(0).result.hits_sampled == len(punctual.indexed_here)


def test_outcomes_that_await_their_tally_do_not_hold_up_the_verdict():
    scene = Scene()
    scene.run(0.2)
    scene.run(0.2, seconds=0.25)
    scene.hands[1].capture(flags(0.2, 1))
    scene.update(1)
    number, frames = scene.hutch.choose(5)
    scene.hutch.note(number, frames, [2.0] * 5)
    assert scene.verdict().frames == 12_500


def test_a_checkpoint_keeps_every_epochs_verdict_without_indexing_again():
    scene = Scene()
    for share in (0.6, 0.25, 0.6, 0.25):
        scene.run(0.2, at_hutch=share)
        scene.hands[-1].epoch_entries.expired = scene.hands[-1].epoch_entries.captured
    pairs = [(1, 0), (2, 1), (3, 2)]
    before = [scene.hutch.verdict(*pair) for pair in pairs]
    successor = HutchReview(scene.review)
    for number, hand in enumerate(scene.hands):
        successor.restore(number, scene.hutch.checkpoint(number))
        hand.spill()
    successor.update([(hand.epoch_entries, []) for hand in scene.hands])
    assert successor.choose(10) is None
    assert [successor.verdict(*pair) for pair in pairs] == before
    assert [verdict.yield_ for verdict in before] == ["worse", "better", "worse"]


@pytest.mark.parametrize(("upset_s", "dense_slices"), [(0.0, 40), (1.2, 64), (None, 130)])
def test_the_sample_stays_dense_until_two_seconds_after_the_verdicts_wait(upset_s, dense_slices):
    scene = Scene(upset_s)
    scene.run(0.6, seconds=1)
    scene.run(0.6, seconds=8)
    sampled = scene.hutch.tallies(1, 0, 160)["answered"].tolist()
    assert sampled == [FIRST_HITS] * dense_slices + [LATER_HITS] * (160 - dense_slices)


@pytest.mark.parametrize(("upset_s", "too_long_s"), [(0.0, 2.25), (0.9, 3.0), (1.2, 3.25)])
def test_the_indexer_may_work_without_a_pause_only_while_a_new_verdict_waits_for_it(upset_s, too_long_s):
    scene = Scene(upset_s)
    scene.run(0.2)
    awaited = []
    for seconds, share in (0.5, 0.2), (too_long_s, 0.2), (1.5, 0.02):
        scene.run(share, seconds)
        awaited.append(scene.hutch.is_awaited(len(scene.hands) - 1))
    assert awaited == [True, False, False]


def test_a_trial_can_read_the_sample_of_a_stay_that_the_centre_has_finished():
    scene = Scene()
    scene.run(0.2, seconds=1, at_centre=0.6)
    sampled = scene.hutch.tallies(0, 4, 12).copy()
    scene.review.retire(0)
    for _ in range(3):
        scene.run(0.2, seconds=1, at_centre=0.6)
    assert sampled["answered"].sum() == 8 * FIRST_HITS
    assert (scene.hutch.tallies(0, 4, 12) == sampled).all()


@pytest.mark.parametrize(("hit_share", "best"), [(0.5, 2), (0.2, 0)])
def test_a_setting_of_the_hutch_competes_with_those_that_only_the_centre_has_indexed(hit_share, best):
    scene = Scene()
    scene.run(0.3, at_hutch=0.3, at_centre=0.9)
    scene.run(0.1, at_hutch=0.3, at_centre=0.9)
    scene.run(hit_share, at_hutch=0.3)
    scene.hutch.forget(0)
    assert scene.hutch.best(range(3)) == best
