"""Tags within one epoch, and their tallies across a checkpoint."""

from dataclasses import replace

import numpy as np

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging import sample
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.tags import Tagging
from beamloop.verdicts.contrast import contrast, tag_ratios
from beamloop.verdicts.counts.tally import TALLY
from benchmarks.verdicts.centre import BUILT_IN
from benchmarks.verdicts.jet import Setting
from benchmarks.verdicts.tags import TaggedShift

ROUGH = np.exp(0.8 * np.random.default_rng(0).normal(size=200))


def tallies(random, frames, rates):
    table = np.zeros(len(rates), TALLY)
    table["frames"], table["hits"] = frames, random.binomial(frames, np.minimum(rates, 1))
    return table


def call(own, other):
    return contrast("off", tag_ratios(own, other), None, 1, VerdictConfig())


def test_a_tenth_more_hits_shows_on_a_jet_that_swings_twofold():
    random = np.random.default_rng(1)
    found = call(tallies(random, 500, 0.11 * ROUGH), tallies(random, 500, 0.1 * ROUGH))
    assert found.hit_rate == "better"
    assert 1.02 < found.ratio["hit_rate"].low < 1.1 < found.ratio["hit_rate"].high < 1.2


def test_a_tag_without_any_hit_has_the_lower_hit_rate_and_yield():
    random = np.random.default_rng(4)
    none, some = tallies(random, 15, np.zeros(200)), tallies(random, 15, np.full(200, 0.3))
    some["answered"], some["indexed"] = some["hits"], some["hits"] // 2
    assert (call(none, some).hit_rate, call(none, some).yield_) == ("worse", "worse")
    assert (call(some, none).hit_rate, call(some, none).yield_) == ("better", "better")
    few = tallies(random, 15, np.full(200, 0.002))
    assert call(none, few).hit_rate == "undecided"


def test_a_tag_that_loses_its_frames_while_the_jet_is_rich_is_not_called_worse():
    random = np.random.default_rng(2)
    own, other = (
        tallies(random, np.where(ROUGH > 1, 200, 500), 0.1 * ROUGH),
        tallies(random, 500, 0.1 * ROUGH),
    )
    assert own["hits"].sum() / own["frames"].sum() < 0.85 * other["hits"].sum() / other["frames"].sum()
    assert call(own, other).hit_rate == "same"


def test_tags_that_take_long_turns_see_other_jets_and_are_seldom_told_apart():
    random, on, calls = np.random.default_rng(3), np.arange(400) // 10 % 2, []
    for _ in range(100):
        jet = 0.1 * np.exp(0.5 * random.normal(size=40)).repeat(10)
        calls.append(call(tallies(random, 500 * on, jet), tallies(random, 500 * (1 - on), jet)).hit_rate)
    assert calls.count("better") + calls.count("worse") <= 5


def test_a_successor_has_each_tags_tallies_without_reading_the_entries(monkeypatch):
    monkeypatch.setattr(sample, "TAG_CHUNK_ROWS", 7)
    shift = TaggedShift(replace(BUILT_IN, ok_s=0.4, fail_s=0.4, slots=400), 0, 2000, at_hutch=False)
    shift.tagging = Tagging(("off", "on"), "frame", (0, 1))
    for _ in shift.run(Setting(0.3, seconds=3, slot_factors=(1, 0.2))):
        saved = shift.review.checkpoint(0)
    own, successor = shift.review.samples[0], VerdictState(shift.grid)
    successor.restore(0, saved)
    monkeypatch.setattr(own.epoch_entries, "entries", lambda index: None)
    successor.update(own.epoch_entries, [])
    for theirs, ours in zip(successor.samples[0].tag_tallies, own.tag_tallies, strict=True):
        assert ours["answered"].any() and np.array_equal(theirs, ours)
    for name in "frames", "hits", "answered", "indexed":
        assert (sum(it[name] for it in own.tag_tallies) == own.tallies[name]).all()
