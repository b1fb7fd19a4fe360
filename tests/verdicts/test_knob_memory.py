"""A verdict waits for the longest upset that its knob may make. In virtual time, with fixed seeds."""

import msgspec
import numpy as np
import pytest

from beamloop.config.instrument import KnobConfig
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.verdicts.shift.knob_memory import KEPT_MOVES, KnobMemory, Move, Moves
from tests.ledger.entries_by_epoch import GRID, Hand
from tests.verdicts.test_drift import go_on, level

USUAL = 0.04


class Shift:
    """An instrument with the knobs `jet_um` and `valve`, of which those that are named have a declared `upset_s`."""

    def __init__(self, **declared_s):
        self.knobs = {name: KnobConfig(upset_s=declared_s.get(name)) for name in ("jet_um", "valve")}
        self.review, self.setting = (
            VerdictState(GRID, memory=KnobMemory(self.knobs)),
            dict.fromkeys(self.knobs, 0.0),
        )
        self.move("", level(USUAL, 15))

    def move(self, knob, shares, every_s=None):
        """Turn the knobs that `knob` names, and stay for these hit rates. Returns the verdict of each look."""
        self.setting = {name: value + (name in knob.split()) for name, value in self.setting.items()}
        number = self.review.newest + 1
        hand = Hand(self.review, number, number * 10_000_000, setting=self.setting)
        looks = round(len(shares) * GRID.slice_s / every_s) if every_s else 1
        return [go_on(hand, part).verdict for part in np.array_split(shares, looks)]

    def called_s(self, knob, shares, every_s=0.5):
        verdicts = self.move(knob, shares, every_s)
        looks = [n for n, it in enumerate(verdicts, 1) if {it.hit_rate, it.yield_} & {"better", "worse"}]
        return min(looks, default=np.inf) * every_s


def halved_for(seconds):
    return np.r_[level(USUAL / 2, seconds), level(USUAL, 5)]


@pytest.mark.parametrize("factor", [1, 3], ids=["idle moves", "real changes"])
def test_a_first_upset_gets_no_verdict_however_many_moves_have_made_none(factor):
    shift = Shift()
    for share in [factor * USUAL, USUAL] * 12:
        shift.move("jet_um", level(share, 6))
    assert shift.called_s("jet_um", halved_for(3)) == np.inf


def test_a_change_by_an_undeclared_knob_is_called_as_its_wait_ends():
    assert Shift().called_s("jet_um", level(3 * USUAL, 6)) == 4.5


def test_a_declared_upset_gets_no_verdict_at_the_first_move_and_a_lasting_change_does():
    shift = Shift(valve=20.0, jet_um=1.2)
    assert shift.called_s("valve", halved_for(20), every_s=1) == np.inf
    assert 20 < shift.called_s("valve", level(2 * USUAL, 28), every_s=1) <= 26
    assert shift.called_s("jet_um", level(USUAL / 2, 3)) == 1.5


def test_a_knob_that_may_have_gone_away_and_come_back_is_waited_for():
    assert Shift(valve=8.0, jet_um=1.2).called_s("", halved_for(8)) == np.inf


def test_the_end_of_one_knobs_upset_is_not_put_down_to_the_next_knob():
    shift = Shift(valve=8.0, jet_um=1.2)
    shift.move("valve", level(USUAL / 2, 7))
    assert shift.called_s("jet_um", level(USUAL, 6)) == np.inf


@pytest.mark.parametrize(("hold_s", "moves"), [(12, 1), (25, 1), (70, 3)])
def test_a_long_upset_is_learnt_though_a_shorter_one_was_declared(hold_s, moves):
    shift = Shift(valve=1.2)
    for _ in range(moves):
        shift.move("valve", halved_for(hold_s))
    assert shift.called_s("valve", halved_for(hold_s), every_s=2) == np.inf


def test_a_long_upset_that_comes_now_and_then_among_real_changes_is_learnt():
    shift = Shift(valve=1.2)
    for _ in range(2):
        shift.move("valve", halved_for(14))
        for share in [2 * USUAL, USUAL] * 3:
            shift.move("valve", level(share, 20))
    assert shift.called_s("valve", halved_for(14), every_s=1) == np.inf


@pytest.mark.parametrize(
    "upsets",
    [[(0.5, 27), (0.5, 17), (0.5, 11), (0.5, 11)], [(0.5, 14), (2, 14)]],
    ids=["length", "direction"],
)
def test_a_long_upset_stays_learnt_though_it_varies(upsets):
    shift, stays = (
        Shift(),
        [np.r_[level(factor * USUAL, seconds), level(USUAL, 5)] for factor, seconds in upsets],
    )
    for shares in stays:
        shift.move("valve", shares)
    shift.move("jet_um", level(USUAL, 10))
    assert shift.called_s("valve", stays[0], every_s=2) == np.inf


def test_an_upset_that_wears_off_slowly_is_learnt():
    shift, ages_s = Shift(), np.arange(900) * GRID.slice_s
    shares = USUAL * np.exp(-0.9 * np.maximum(1 - ages_s / 30, 0))
    shift.move("valve", shares)
    assert shift.called_s("valve", shares, every_s=1) == np.inf


def test_a_jet_that_undoes_real_changes_at_no_particular_time_makes_nobody_wait():
    shift = Shift(jet_um=1.2)
    for lasts_s in 50, 110, 18, 35, 75:
        shift.move("jet_um", np.r_[level(2 * USUAL, lasts_s), level(USUAL, 10)])
    assert shift.called_s("jet_um", level(4 * USUAL, 3)) == 1.5


def test_a_successor_knows_the_upsets_from_a_checkpoint():
    shift = Shift()
    shift.move("valve", halved_for(8))
    shift.move("jet_um", level(USUAL, 10))
    successor = VerdictState(GRID, memory=KnobMemory(shift.knobs))
    for number in range(3):
        shift.review.retire(number)
        successor.restore(number, shift.review.checkpoint(number))
    shift.review = successor
    assert shift.called_s("valve", halved_for(8)) == np.inf


def wearing_off(factor, seconds=6):
    return USUAL * np.r_[np.geomspace(factor, 1, round(seconds / GRID.slice_s)), level(1, 6)]


def test_drift_that_undoes_a_rise_and_later_a_fall_makes_nobody_wait():
    shift, jet = Shift(jet_um=1.2), np.exp(0.45 * np.sin(np.linspace(0, 10 * np.pi, 2400)))
    shift.move("valve", USUAL * jet)
    for shares in level(2 * USUAL, 9), level(USUAL, 9), wearing_off(2), wearing_off(0.5):
        shift.move("jet_um", shares)
    assert shift.called_s("jet_um", level(4 * USUAL, 3)) == 1.5


def test_one_smooth_upset_among_real_changes_is_learnt_on_a_jet_that_does_not_drift():
    shift = Shift(valve=1.2)
    for share in [2 * USUAL, USUAL] * 4:
        shift.move("valve", level(share, 12))
    upset = np.r_[level(USUAL / 2, 2), wearing_off(0.5)]
    shift.move("valve", upset)
    shift.move("valve", level(USUAL, 30))
    assert shift.called_s("valve", upset) == np.inf


def test_a_smooth_upset_that_the_filters_take_for_wander_is_learnt_among_real_changes():
    shift, ages_s = Shift(valve=1.2), np.arange(300) * GRID.slice_s
    swings = np.exp(0.12 * np.sin(2.5 * ages_s) + 0.1 * np.sin(0.5 * ages_s))
    for share in [4 * USUAL, 2 * USUAL] * 3:
        shift.move("valve", share * swings)
    shift.move("valve", 2 * USUAL * swings * np.exp(-0.69 * np.exp(-ages_s / 6)))
    assert shift.move("valve", level(2 * USUAL, 2))[0].wait_s > 6


def test_a_knob_is_not_blamed_for_the_known_upset_of_one_that_moved_with_it():
    shift = Shift(valve=20.0, jet_um=1.2)
    assert shift.called_s("valve jet_um", halved_for(20), every_s=1) == np.inf
    assert shift.called_s("jet_um", level(3 * USUAL, 3)) == 1.5


def test_an_upset_that_neither_of_two_knobs_was_known_to_make_is_feared_of_both():
    shift = Shift(valve=2.0, jet_um=1.2)
    shift.move("valve jet_um", halved_for(8))
    assert [shift.called_s(knob, halved_for(8)) for knob in shift.knobs] == [np.inf] * 2


def test_a_steered_threshold_does_not_wait_for_knobs_that_stood_still():
    shift = Shift(valve=60.0)
    shift.setting["min_peaks"] = 15
    assert shift.called_s("min_peaks", level(USUAL / 3, 3)) <= 2


@pytest.mark.parametrize("upset", [0.0, 0.5, 1.0])
def test_a_gain_that_shows_only_after_a_declared_upset_is_called(upset):
    verdicts = Shift(valve=8.0).move("valve", np.r_[level(upset * USUAL, 8), level(2 * USUAL, 20)], every_s=1)
    assert {it.hit_rate for it in verdicts[:8]} == {"undecided"}
    assert "worse" not in {it.hit_rate for it in verdicts}
    assert (verdicts[-1].hit_rate, verdicts[-1].yield_) == ("better", "better")
    assert verdicts[-1].change["yield"].value == pytest.approx(2, rel=0.1)
    means = {0.0: ("1.44", "1.45"), 0.5: ("1.58", "1.59"), 1.0: ("1.73", "1.74")}[upset]
    assert verdicts[-1].detail == (
        "The change has held for 20 s. The means over the two whole epochs compare differently: "
        f"yield x{means[0]}, hit rate x{means[1]}. "
        "The verdict rests on other frames: the end of the earlier epoch and the start of the later."
    )


def test_each_change_behind_an_upset_is_called_for_the_level_that_it_leaves():
    shift = Shift(valve=8.0)
    for upset, share, call in [(0.5, 2, "better"), (4, 1, "worse"), (0.5, 1, None), (0.5, 2, "better")]:
        verdicts = shift.move("valve", USUAL * np.r_[level(upset, 8), level(share, 12)], every_s=1)
        assert {it.yield_ for it in verdicts} & {"better", "worse"} == {call} - {None}


def test_a_step_during_the_wait_is_put_down_to_neither_the_move_nor_a_jet_that_often_steps():
    shift = Shift(valve=8.0, jet_um=1.2)
    shift.move("jet_um", np.concatenate([level(share * USUAL, 12) for share in (1, 2, 1, 2, 1)]))
    verdicts = shift.move("valve", np.r_[level(USUAL, 7), level(2 * USUAL, 70)], every_s=7)
    assert not {it.yield_ for it in verdicts} & {"better", "worse"}
    assert "may be the move's doing or the jet's" in verdicts[-1].detail


@pytest.mark.parametrize(("up", "down", "upset_s"), [(1, 1, 1), (0.85, 0.85, 1), (0.8, 1, 1), (1, 0.5, 0.2)])
def test_a_trial_waits_though_no_one_move_has_shown_an_upset(up, down, upset_s):
    shift = Shift()
    for factor, step in [(up, 0), (down, -2)] * 6:
        shift.setting = shift.setting | {"jet_um": shift.setting["jet_um"] + step}
        shift.move("jet_um", np.r_[level(factor * 0.4, upset_s), level(0.4, 6)])
    assert shift.review.memory.trial_wait_s(["jet_um"]) == 3.2
    assert shift.review.memory.trial_wait_s(["jet_um", "valve"]) == 3.2


@pytest.mark.parametrize("at_first", [1, 0.8], ids=["begins late", "lasts longer"])
def test_a_trial_waits_if_the_two_directions_differ_only_after_their_first_moment(at_first):
    shift = Shift()
    for factor, step in [(0.8, 0), (1, -2)] * 6:
        shift.setting = shift.setting | {"jet_um": shift.setting["jet_um"] + step}
        shift.move("jet_um", np.r_[level(at_first * 0.4, 0.5), level(factor * 0.4, 1.5), level(0.4, 5)])
    assert shift.review.memory.trial_wait_s(["jet_um"]) == 3.2


@pytest.mark.parametrize(("declared_s", "wait_s"), [(0, 0), (1.2, 3.2), (8, 8)])
def test_only_a_declared_0_spares_a_trial_its_waits(declared_s, wait_s):
    memory = Shift(jet_um=declared_s).review.memory
    assert memory.trial_wait_s(["jet_um"]) == wait_s
    assert memory.trial_wait_s(["jet_um", "valve"]) == max(wait_s, 3.2)


def test_moves_that_were_stored_with_their_onsets_are_read():
    memory = KnobMemory()
    stored = b'{"jet_um": {"3": [15, true, 6.5, true, false, 0, [9, 0.1, 0, 0.1, 0], true]}}'
    memory.learn(msgspec.json.decode(stored, type=Moves))
    assert memory.trial_wait_s(["jet_um"]) == 6.5


@pytest.mark.xfail(strict=True, reason="Until it ends, an upset that outlasts the wait looks like a change.")
def test_a_first_upset_that_outlasts_the_wait_gets_no_verdict():
    assert Shift().called_s("jet_um", halved_for(12), every_s=1) == np.inf


@pytest.mark.parametrize(("next_knob", "is_learnt"), [("jet_um", True), ("valve", False)])
def test_an_upset_that_ends_only_after_the_same_knobs_next_move_is_learnt(next_knob, is_learnt):
    shift = Shift()
    shift.move("jet_um", level(USUAL / 2, 15))
    shift.move(next_knob, halved_for(13))
    assert (shift.called_s(next_knob, halved_for(12), every_s=1) == np.inf) == is_learnt


def test_only_the_newest_moves_are_kept_and_an_old_epoch_still_waits_for_what_they_had_shown():
    memory = KnobMemory({"valve": KnobConfig(upset_s=1.2)})
    for epoch in range(3 * KEPT_MOVES):
        memory.learn({"valve": {epoch: Move(20.0, True, 8.0, True) if epoch == 5 else Move(20.0)}})
    assert sum(bool(memory.of_epoch(epoch)) for epoch in range(3 * KEPT_MOVES)) == KEPT_MOVES
    assert [memory.upset_s(["valve"], epoch) for epoch in (10, 3 * KEPT_MOVES)] == [8.0, 1.2]


@pytest.mark.parametrize(("kind", "is_learnt"), [("jet", True), ("timing", False)])
def test_one_smooth_return_disproves_that_a_knob_makes_no_upset_if_it_touches_the_jet(kind, is_learnt):
    memory = KnobMemory({"stage_y": KnobConfig(upset_s=0.0, kind=kind)})
    memory.learn({"stage_y": {1: Move(15, jumped=True, held_s=8.0, chance=0.2)}})
    assert memory.upset_s(["stage_y"], 2) == 8 * is_learnt
