"""The order, the test and the choice of a trial, in virtual time."""

from functools import cache
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.api.wording.trial_wording import with_report
from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.judging.best_setting import never_best
from beamloop.model.epochs import Epoch
from beamloop.model.results import Verdict
from beamloop.model.trials import Stay, Trial, TrialRequest
from beamloop.verdicts.trial.alternation import FEWEST_PAIRS, Alternation, is_ready, winner_of
from beamloop.verdicts.trial.randomisation import RatioTest, Reading
from benchmarks.verdicts.trials import rows, run_trial

ROWS = {row.name: row for row in rows([])}


def stay(indexed, resolution_a=2.0, usable=3000):
    return Stay(
        3000, 3000, 0.0, usable, indexed, indexed, indexed, indexed, resolution_a if indexed else None
    )


def played(old, new, move_s=0.6, **limits):
    trial = Alternation(TrialRequest("t", 0, **limits), VerdictConfig(), Random(1))
    elapsed_s, moves, at_new = 0.0, 0, False
    while not trial.is_sure and (turn := trial.next_turn(elapsed_s, moves, move_s)):
        elapsed_s, moves, at_new = (
            elapsed_s + move_s + turn.stay_s,
            moves + (turn.is_new != at_new),
            turn.is_new,
        )
        trial.record(turn, new if turn.is_new else old)
    return trial, elapsed_s, moves


def test_no_sequence_of_values_fools_the_coins():
    """Every order of ten pairs, on a jet whose second stay is always far above its first."""
    values = np.random.default_rng(1).lognormal(0, 0.05, (10, 2)) * [1, 3]
    false = 0
    for order in range(1 << 10):
        test = RatioTest(0.04, 0.1)
        test._means_of_a_swing = list
        for place, pair in enumerate(values.tolist()):
            test.add(*(Reading(it, it, it) for it in (pair[::-1] if order >> place & 1 else pair)))
            if not test.interval().low <= 1 <= test.interval().high:
                false += 1
                break
    assert 0 < false <= 0.04 * (1 << 10)


@pytest.mark.parametrize(
    "name",
    [
        "38% over 18 s",
        "new is rough: 10% to 30%, both over 3 s",
        "both drop out half the time",
        "both drop out briefly",
        "new loses half its hits",
        "new leaves its failures unanswered",
    ],
)
def test_few_trials_without_an_effect_get_a_direction(name):
    assert np.mean([run_trial(Alternation, ROWS[name], 7, number)[0] for number in range(100)]) <= 0.05


@cache
def seconds_for_a_fifth():
    return np.median(
        [run_trial(Alternation, ROWS["16% over 29 s: 20%"], 7, number)[4] for number in range(96)]
    )


def test_a_change_of_a_fifth_is_called_in_a_median_of_a_minute():
    assert seconds_for_a_fifth() <= 60


@pytest.mark.xfail(strict=True, reason="It takes longer to show that the ratio is not on a slow swing.")
def test_a_change_of_a_fifth_is_called_in_a_median_of_20_s():
    assert seconds_for_a_fifth() <= 20


@pytest.mark.parametrize(
    ("new", "headline", "winner"),
    [
        (stay(600), "Better: more indexed", "new"),
        (stay(0), "Worse: fewer indexed", "old"),
        (stay(300), "Same yield", None),
        (stay(300, 1.8), "Better: sharper, and as many", "new"),
        (stay(150, 1.8), "Sharper, but fewer", None),
        (stay(600, 2.4), "More, but less sharp", None),
    ],
)
def test_resolution_is_waited_for_where_it_could_change_the_choice(new, headline, winner):
    trial, _, _ = played(stay(300), new)
    assert (trial.verdict.headline, winner_of(trial.verdict)) == (headline, winner)
    assert trial.pairs >= FEWEST_PAIRS


def clogging(indexed, usable):
    return replace(stay(indexed, usable=usable), no_jet=3000 - usable)


@pytest.mark.parametrize(
    ("new", "winner"), [(clogging(180, 900), "old"), (clogging(0, 0), "old"), (clogging(600, 1500), "new")]
)
def test_dropouts_count_against_the_setting_that_has_them(new, winner):
    verdict = played(stay(300), new)[0].verdict
    assert winner_of(verdict) == winner
    assert verdict.change["yield"].value == pytest.approx(new.indexed / 300, abs=0.01)
    assert f"drops out for {new.no_jet / 3000:.0%} of the time at the new setting" in verdict.detail


@pytest.mark.parametrize("name", ["new drops out half the time", "new hits twice as often, and clogs"])
def test_a_setting_that_drops_out_at_random_moments_seldom_wins_and_mostly_loses(name):
    false, right = np.mean([run_trial(Alternation, ROWS[name], 7, number)[:2] for number in range(100)], 0)
    assert false <= 0.05 and right > 0.5


def test_a_lone_dropout_stays_out_of_a_trial():
    trial, turns = Alternation(TrialRequest("t", 0), VerdictConfig(), Random(1)), 0
    while not trial.is_sure:
        turn, turns = trial.next_turn(0, 0, 0.6), turns + 1
        trial.record(turn, clogging(0, 0) if 4 <= turns <= 8 else stay(600 if turn.is_new else 300))
    assert (trial.verdict.yield_, trial.verdict.change["yield"].value) == ("better", pytest.approx(2))


def test_a_setting_without_beam_is_undecided_within_the_limits_and_the_report_says_why():
    trial, elapsed_s, moves = played(stay(300), stay(0, usable=0), max_seconds=30, max_moves=9)
    assert elapsed_s + 0.6 <= 30
    assert moves + 1 <= 9
    ended = Trial(TrialRequest("t", 0), {"x": 1}, {"x": 2}, "ended", verdict=trial.verdict, kept="old")
    report = " ".join(with_report(ended).report)
    assert report.startswith("x=2 is undecided")
    assert "At the new setting, 100% of the frames had no beam" in report


def test_an_ended_trial_never_says_that_it_is_too_early():
    verdict = Verdict(0, resolution="same", headline="Too early to tell")
    ended = Trial(TrialRequest("t", 0), {"x": 1}, {"x": 2}, "ended", verdict=verdict, kept="old")
    assert with_report(ended).report[0] == "x=2 is undecided against x=1; kept x=1"


def test_nothing_is_moved_for_an_answer_that_cannot_come_in_time():
    assert played(stay(300), stay(600), move_s=20, max_seconds=120)[2] == 0


def test_a_stay_is_read_once_its_hits_are_answered_or_it_is_too_late():
    waiting = Stay(3000, 3000, 0.0, 3000, 300, 300, 200, 200, 2.0)
    assert is_ready(stay(300), 0.1)
    assert not is_ready(waiting, 7)
    assert is_ready(waiting, 8)


@pytest.mark.parametrize(("last", "candidates"), [("try-a-won", [1, 5]), ("try-a-back", [0, 1, 2, 5])])
def test_neither_a_short_stay_nor_a_beaten_setting_can_be_the_best(last, candidates):
    stays = [("start", 0), ("try-this", 5), ("c2", 0), ("try-a-1", 1), ("try-a-2", 0), (last, 1)]
    epochs = [Epoch(n, "steady", 1, 0, None, {"x": x}, cause=cause) for n, (cause, x) in enumerate(stays)]
    assert sorted(set(range(6)) - never_best(epochs, {})) == candidates


def test_a_beaten_setting_is_known_within_the_tolerance_of_its_knob():
    stays = [
        ("start", 0.3002),
        ("c1", 0.302),
        ("c2", 0.3),
        ("try-a-1", 1),
        ("try-a-2", 0.3),
        ("try-a-won", 1),
    ]
    epochs = [Epoch(n, "steady", 1, 0, None, {"x": x}, cause=cause) for n, (cause, x) in enumerate(stays)]
    assert sorted(set(range(6)) - never_best(epochs, {"x": 0.001})) == [1, 5]


def test_a_setting_that_swings_slowly_about_the_same_mean_is_not_called():
    row = ROWS["new swings by 30% over 30 s, at 700 Hz"]
    assert sum(run_trial(Alternation, row, 1, number)[0] for number in range(40)) <= 2


def test_a_loss_that_both_settings_suffer_alike_hides_no_change():
    old, new = (Stay(3000, 2400, 600.0, 2400, *[hits] * 4, 2.0) for hits in (150, 350))
    assert played(old, new)[0].verdict.yield_ == "better"
