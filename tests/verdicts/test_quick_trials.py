"""Which setting gave more during a trial: how often that is wrong, and that it never passes for a verdict."""

import dataclasses
import re
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.api.wording.trial_wording import mark_of, trial_headline, with_report
from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging.best_setting import never_best
from beamloop.model.epochs import Epoch
from beamloop.model.trials import Stay, Trial, TrialRequest
from beamloop.verdicts.trial.alternation import GAVE_MORE_RISK, Alternation
from beamloop.verdicts.trial.randomisation import RatioTest, Reading
from benchmarks.verdicts.trials import rows, run_trial

ROWS = {row.name: row for row in rows([])}
SLOW_UPSET = "to old only, down 30%, back over 30 s"


def stay(indexed, resolution_a=2.0, usable=3000):
    return Stay(3000, 3000, 0.0, usable, *[indexed] * 4, resolution_a, no_jet=3000 - usable)


def played(old, new, *, quick):
    """The trial as it stood when it first said which setting gave more."""
    request = TrialRequest("t", 0, quick=quick)
    turns = Alternation(request, VerdictConfig(), Random(1))
    while not turns.gave_more:
        assert turns.pairs < 30
        turn = turns.next_turn(0, 0, 0.3)
        turns.record(turn, new if turn.is_new else old)
    found = {name: getattr(turns, name) for name in ("verdict", "gave_more", "measured_ratio", "ending")}
    return Trial(request, {"jet_um": 0.0}, {"jet_um": 5.0}, **found)


def exactly(*values):
    return [Reading(it, it, it) for it in values]


def test_no_order_of_the_coins_names_a_setting_too_often():
    """Every order of ten pairs, on a jet whose second stay is always above its first, looked at after each."""
    values = np.random.default_rng(1).lognormal(0, 0.02, (10, 2)) * [1, 1.5]
    named = 0
    for order in range(1 << 10):
        test = RatioTest(0.01, 0.1)
        for place, pair in enumerate(values.tolist()):
            test.add(*exactly(*(pair[::-1] if order >> place & 1 else pair)))
            if test.direction(GAVE_MORE_RISK):
                named += 1
                break
    assert 0 < named / (1 << 10) <= 0.05


def test_a_setting_that_leads_more_often_but_gave_less_in_all_is_not_named():
    test = RatioTest(0.01, 0.1)
    for pair in [(1.0, 30.0), *[(1.5, 1.0)] * 50]:
        test.add(*exactly(*pair))
        assert test.direction(GAVE_MORE_RISK) == 0


@pytest.mark.parametrize("name", ["new loses half its hits", "moves halve it, back over 1 s"])
def test_equal_settings_are_seldom_told_apart(name):
    assert np.mean([run_trial(Alternation, ROWS[name], 7, n, quick=True).untrue for n in range(100)]) <= 0.05


def test_a_change_of_a_fifth_takes_seconds():
    row = ROWS["calm, moves of 0.1 s: 20%"]
    assert np.median([run_trial(Alternation, row, 7, n, quick=True).seconds for n in range(96)]) <= 14


def test_time_without_a_jet_counts_against_a_setting():
    assert played(stay(300), stay(200, usable=1000), quick=True).gave_more == "old"


def test_an_ordinary_trial_says_it_and_goes_on():
    trial = with_report(played(stay(300), stay(360), quick=False))
    assert (trial.gave_more, trial.ending, trial.verdict.yield_) == ("new", None, "undecided")
    assert trial.report[1].startswith("During this trial, jet_um=5 gave more indexed frames, by about 20%.")


@pytest.mark.parametrize(("indexed", "side"), [(360, "new"), (3000, "new"), (0, "old")])
def test_a_quick_trial_has_no_verdict_and_none_of_its_words(indexed, side):
    trial = played(stay(300), stay(indexed, resolution_a=4.0), quick=True)
    trial = with_report(replace(trial, state="ended", kept=side))
    assert (trial.ending, trial.gave_more) == ("gave_more", side)
    assert {trial.verdict.yield_, trial.verdict.resolution, trial_headline(trial).tone} == {"undecided"}
    words = " ".join([*trial.report, mark_of(trial)]).lower()
    assert not re.search(r"better|worse|sharp|sure|\bwin|\d{4}%", words)
    assert "no verdict" in words
    assert "resolution in å was about +100.0% at jet_um=5" in words


def test_the_setting_that_gave_less_may_still_be_the_best():
    steps = [("start", 0.0), ("try-a-1", 5.0), ("try-a-2", 0.0), ("try-a-kept", 5.0)]
    epochs = [
        Epoch(n, "steady", 1, 0, None, {"jet_um": at}, cause=cause) for n, (cause, at) in enumerate(steps)
    ]
    assert never_best(epochs, {}) == {1, 2}


def test_one_sampled_hit_that_fails_does_not_hold_up_the_answer():
    """On a starved machine a stay's sample may be that small."""
    turns = Alternation(TrialRequest("t", 0), VerdictConfig(), Random(1))
    while not turns.is_sure:
        assert turns.pairs < 16
        turn = turns.next_turn(0, 0, 0.6)
        hits = 250 if turn.is_new else 100
        sampled = 1 if turn.is_new and not turns.pairs else hits
        turns.record(turn, Stay(1000, 1000, 0.0, 1000, hits, sampled, sampled, int(0.6 * sampled), None))
    assert turns.verdict.yield_ == "better"


@pytest.mark.parametrize("name", ["to new only, halved, back over 3 s", "to old only, up 40%, back over 2 s"])
def test_an_undeclared_upset_in_one_direction_is_seldom_taken_for_a_change(name):
    row = ROWS[f"undeclared, {name}"]
    assert np.mean([run_trial(Alternation, row, 7, n, quick=True).untrue for n in range(60)]) <= 0.05


@pytest.mark.parametrize(
    "name",
    [
        "declares 1.2 s, to new only, halved, back over 1 s",
        "after 50 moves, to old only, down 20%, back over 2 s",
        "after 50 moves, to old only, sinks by 20% in 1.3 s, and returns",
    ],
)
def test_an_upset_that_hides_from_verdicts_is_seldom_taken_for_a_change(name):
    assert np.mean([run_trial(Alternation, ROWS[name], 7, n, quick=True).untrue for n in range(60)]) <= 0.05


@pytest.mark.parametrize("declared_s", [0.3, 1.2])
def test_an_upset_that_outlasts_its_declaration_is_seldom_taken_for_a_change(declared_s):
    row = ROWS[f"declares {declared_s} s, to old only, down 20%, back over 2 s"]
    assert np.mean([run_trial(Alternation, row, 7, n, quick=True).untrue for n in range(100)]) <= 0.05


def test_earlier_moves_add_no_false_verdicts_after_a_slow_upset():
    fresh, moved = (
        sum(run_trial(Alternation, ROWS[f"{knob}, {SLOW_UPSET}"], 7, n).false for n in range(60))
        for knob in ("undeclared", "after 50 moves")
    )
    assert moved <= fresh


@pytest.mark.parametrize("quick", [False, True])
def test_a_slow_upset_is_seldom_taken_for_a_change(quick):
    row = ROWS[f"undeclared, {SLOW_UPSET}"]
    trials = [run_trial(Alternation, row, 7, n, quick=quick) for n in range(100)]
    assert np.mean([it.untrue if quick else it.false for it in trials]) <= 0.05


@pytest.mark.parametrize(
    "name",
    ["halved, back over 30 s", "sinks by 30% in 5 s, and returns", "sinks to half in 15 s, and returns"],
)
def test_a_deep_or_swelling_upset_is_seldom_taken_for_a_change(name):
    row = ROWS[f"undeclared, to new only, {name}"]
    assert np.mean([run_trial(Alternation, row, 7, n).false for n in range(60)]) <= 0.05


def test_long_stays_confirm_a_twofold_change_within_the_default_limit():
    row = ROWS["undeclared, calm: twofold"]
    assert np.mean([run_trial(Alternation, row, 7, n).right for n in range(60)]) >= 0.95


def test_an_upset_that_was_declared_impossible_is_seldom_taken_for_a_change():
    row = ROWS["declares 0, to old only, down 20%, back over 2 s"]
    assert np.mean([run_trial(Alternation, row, 7, n, quick=True).untrue for n in range(20)]) <= 0.05


def test_a_knob_that_touches_the_jet_but_declares_no_upset_still_gets_its_answer():
    row = ROWS["declares 0, calm: twofold"]
    assert all(run_trial(Alternation, row, 7, n).right for n in range(10))


def test_a_deep_upset_that_holds_for_twelve_seconds_is_seldom_taken_for_a_change():
    row = ROWS["undeclared, to new only, halved, back over 30 s"]
    jet = dataclasses.replace(row.jet, upset=-1.1, upset_s=(12, 12), upset_shape="holds")
    row = dataclasses.replace(row, jet=jet)
    assert np.mean([run_trial(Alternation, row, 7, n).false for n in range(20)]) <= 0.05
