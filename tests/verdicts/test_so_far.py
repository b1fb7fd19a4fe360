"""The quick statement, through the real review in virtual time. Large counts are in `benchmarks.verdicts.so_far`."""

import asyncio
from dataclasses import replace
from functools import partial
from itertools import groupby

import numpy as np
import pytest

from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.results import SoFar
from beamloop.verdicts.headline import CANNOT_TELL, TOO_EARLY
from benchmarks.verdicts import so_far
from benchmarks.verdicts.cases import Case
from benchmarks.verdicts.centre import BUILT_IN
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.shift import Shift
from benchmarks.verdicts.so_far import CALM, OddJet, behind, odd, play
from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import RATE_HZ, Hutch

USUAL = odd(hit_prob=0.2)


def shift_after(*settings, seed=0, declared_s=None):
    shift = DirectShift(seed, 2000, every_look=True, declared_s=declared_s)
    shift.jet, shift.watching = OddJet(np.random.default_rng(seed), 2000), False
    for setting in settings:
        list(shift.run(setting))
    shift.watching = True
    return shift


def history(shift, setting, rate="yield"):
    """Each call in turn, with the time at which it was first shown and its last `held_s`."""
    looks = [(time_s, report.verdict.so_far[rate]) for time_s, report in shift.run(setting)]
    runs = [list(run) for _, run in groupby(looks, key=lambda look: look[1].call)]
    return [(run[0][1].call, run[0][0], run[-1][1].held_s) for run in runs if run[0][1].call != "undecided"]


def wrong_share(start, step=so_far.no_effect, *, shifts, moves):
    case = Case("", start, step, hit_probs=(0.2,), rate_hz=2000, changes_a_run=moves, declared_s=None)
    played = [move for run in range(shifts) for move in play(case, run, 0)]
    return np.mean([bool(it.wrong) for it in [it for it in played if it.after.carries_upset] or played])


@pytest.mark.parametrize(("factor", "call"), [(2, "higher"), (0.5, "lower")])
def test_a_twofold_change_is_stated_within_a_second_and_long_before_its_verdict(factor, call):
    shift, after = shift_after(USUAL), replace(USUAL, hit_prob=0.2 * factor, seconds=3)
    looks = [(time_s, report.verdict) for time_s, report in shift.run(after)]
    late = [verdict for time_s, verdict in looks if time_s > 1]
    assert {(it.so_far.hit_rate.call, it.so_far.index_rate.call, it.so_far.yield_.call) for it in late} == {
        (call, "undecided", call)
    }
    assert {it.yield_ for it in late} == {"undecided"} and late[-1].so_far.yield_.held_s >= 2.9


def test_a_change_of_the_indexing_rate_is_stated_of_it_and_of_the_yield_alone():
    *_, (_, report) = shift_after(USUAL).run(replace(USUAL, index_prob=0.3, seconds=1))
    assert [report.verdict.so_far[it].call for it in so_far.RATES] == ["undecided", "lower", "lower"]


def test_an_upset_that_ends_has_gone_back_within_a_second_and_stays_so():
    upset = replace(USUAL, upset=-0.69, upset_shape="holds", upset_s=(3, 3), seconds=8)
    (first, _, _), (second, told_s, held_s) = history(shift_after(USUAL, USUAL), upset)
    assert (first, second) == ("lower", "gone_back")
    assert 3 < told_s < 4 and held_s == pytest.approx(3, abs=0.3)


def test_a_knob_that_upsets_the_jet_every_time_does_not_make_the_statement_deaf():
    upset = replace(USUAL, upset=-0.69, upset_shape="holds", upset_s=(5, 5))
    assert history(shift_after(USUAL, *[upset] * 6), replace(upset, seconds=1))[0][0] == "lower"


def test_the_end_of_an_earlier_moves_upset_is_not_put_down_to_this_move():
    upset = odd(upset=-0.69, upset_shape="holds", upset_s=(6, 6), seconds=5.5)
    assert wrong_share(CALM, partial(behind, upset), shifts=10, moves=2) == 0


def test_shams_widen_the_band_for_a_jet_that_is_not_normal():
    assert wrong_share(odd(flicker_s=0.1, seconds=6), shifts=2, moves=20) <= 0.05


def test_a_jet_that_stops_and_starts_fools_nothing_before_there_are_shams():
    assert wrong_share(odd(flicker_s=0.1, seconds=2.5), shifts=12, moves=4) <= 0.05


def test_hits_that_go_missing_are_not_stated_to_be_fewer():
    assert history(shift_after(USUAL, USUAL), replace(USUAL, lost_hits=0.6, seconds=2)) == []


def test_a_successor_has_the_shams_and_so_states_what_a_young_shift_may_not():
    shift, after = shift_after(*[USUAL] * 6), replace(USUAL, hit_prob=0.32, move_s=3, seconds=2)
    old, shift.review = (
        shift.review,
        VerdictState(shift.grid, new_sample=lambda stay: stay, memory=shift.memory),
    )
    for number in range(old.newest + 1):
        shift.review.restore(number, old.checkpoint(number))
    assert [call for call, _, _ in history(shift, after)] == ["higher"]
    assert history(shift_after(USUAL), after) == []


def test_only_an_epochs_own_verdict_has_statements():
    shift = shift_after(USUAL, USUAL)
    assert history(shift, replace(USUAL, hit_prob=0.5, seconds=1))
    assert shift.review.verdict(4, 0).so_far == shift.review.verdict(2, 4).so_far == SoFar()


@pytest.mark.parametrize("dies_after_s", [0.05, 2.0], ids=["before the statement", "after it"])
def test_a_statement_comes_once_and_stays_when_the_active_ledger_dies(monkeypatch, dies_after_s):
    hutch, draws = Hutch(), np.random.default_rng(0).random(60 * RATE_HZ)
    chances = np.full(len(draws), 0.5)
    monkeypatch.setattr(hutch_module, "is_hit", lambda frames: (draws < chances)[frames])

    async def story():
        await asyncio.sleep(8)
        hutch.change()
        chances[hutch.epochs[-1].first_frame :] = 0.1
        await asyncio.sleep(dies_after_s)
        hutch.world.power_loss(hutch.active())
        await asyncio.sleep(6)

    hutch.run(story)
    results = [head.current for _, head in hutch.commits if head.current.epoch == 1]
    assert results[-1].indexed_per_s.now == pytest.approx(
        0.1 * RATE_HZ * results[-1].remote.index_rate.value, rel=0.3
    )
    for rate in "hit_rate", "yield":
        calls = [call for call, _ in groupby(it.verdict.so_far[rate].call for it in results)]
        assert calls in (["undecided", "lower"], ["lower"])


def test_an_undecided_headline_holds_still_and_claims_no_direction():
    shift = shift_after(USUAL)
    looks = [report.verdict for _, report in shift.run(replace(USUAL, hit_prob=0.25))]
    headlines = [words for words, _ in groupby(it.headline for it in looks if it.yield_ == "undecided")]
    assert headlines[0] == TOO_EARLY and len(headlines) <= 4
    assert set(headlines) <= {TOO_EARLY, CANNOT_TELL, "More hits; yield still open"}


def test_the_present_rate_follows_the_last_seconds_and_the_mean_the_whole_stay():
    shift, halving = shift_after(), replace(USUAL, sigma=0.0, twofold_step_s=4, seconds=8)
    *_, rate = (shift.review.indexed_rate(0) for _ in shift.run(halving))
    assert (rate.now, rate.mean, rate.over_s) == pytest.approx((130, 195, 3), rel=0.12)


def test_a_few_slow_crystals_that_fail_to_index_are_no_fall_of_the_yield():
    extruder = odd(sigma=0.3, tau_s=2, repeat_frames=4, seconds=8)
    case = Case("", extruder, hit_probs=(0.07,), rate_hz=300, changes_a_run=60, declared_s=None)
    assert sum("yield" in move.wrong for run in range(2) for move in play(case, run, 0)) <= 6


def test_an_empty_spell_of_a_very_rough_jet_is_no_fall():
    rough = odd(hit_prob=0.1, sigma=0.9, tau_s=1.5)
    assert history(shift_after(*[rough] * 4), replace(rough, upset=-20, upset_shape="holds", seconds=1)) == []


def test_an_undo_is_stated_of_the_yield_though_its_outcomes_come_late():
    shift = Shift(BUILT_IN, 0, 2000, at_hutch=False, every_look=True, declared_s=None)
    shift.watching = False
    for setting in replace(USUAL, seconds=40), replace(USUAL, hit_prob=0.1, seconds=8):
        list(shift.run(setting))
    shift.watching = True
    shift.centre.indexer = replace(BUILT_IN, link_down_s=(0.0, 0.0))  # For the first 3 s of the stay.
    ((call, told_s, _),) = history(shift, replace(USUAL, seconds=5))
    assert call == "higher" and 3 < told_s < 4


@pytest.mark.parametrize("sampled", [4, 6])
def test_a_starved_hutchs_few_hits_that_all_fail_are_no_fall_of_the_yield(sampled):
    """With half of all hits indexed, four fail together for 6% of the moves."""
    shift = Shift(replace(BUILT_IN, slots=0), 0, 2000, every_look=True, declared_s=None)
    list(shift.run(USUAL))
    rounds, move_s = iter([sampled]), shift.now_s

    def one_small_round(_):
        if shift.now_s > move_s + 0.9 and (room := next(rounds, 0)):
            shift.hutch.note(*shift.hutch.choose(room), [np.nan] * room)

    shift._index_at_hutch = one_small_round
    assert history(shift, replace(USUAL, seconds=2)) == []
    assert shift.hutch.findings(2).result.hits_sampled == sampled


@pytest.mark.parametrize(
    ("declared_s", "stay_s", "calls"),
    [(1.2, 6.7, ["higher"]), (0, 5, ["higher"]), (1.2, 3, []), (6, 6.7, []), (None, 6.7, [])],
)
def test_an_undo_is_stated_once_the_stay_before_has_outlasted_a_declared_upset(declared_s, stay_s, calls):
    settings = replace(USUAL, seconds=40), replace(USUAL, hit_prob=0.1, seconds=stay_s)
    told = history(shift_after(*settings, declared_s=declared_s), replace(USUAL, seconds=1))
    assert [call for call, _, _ in told] == calls
