"""A few changes of each hard kind through the fold, the scheduler and the verdicts, in virtual time.

The large counts are in `benchmarks.verdicts`, whose model this uses.
"""

from dataclasses import replace
from functools import cache

import pytest

from benchmarks.verdicts import looking
from benchmarks.verdicts.cases import SPEED, TRUST
from benchmarks.verdicts.watch import play

CASES = {case.name: case for case in SPEED + TRUST}

LATE = pytest.mark.xfail(strict=True, reason="A twofold change waits until it is shown to be no slow upset.")


@cache
def few_changes(name, run):
    case = CASES[name]
    return play(
        replace(case, start=replace(case.start, seconds=8), changes_a_run=3), run, seed=1, every_look=True
    )


@pytest.mark.parametrize(
    ("name", "deadline_s"),
    [
        pytest.param("10% over 0.5 s, expensive", 4, marks=LATE),
        pytest.param("edge crash", 3, marks=LATE),
        ("ledger failover, expensive", 5),
    ],
)
def test_twofold_changes_of_yield_are_called_in_time(name, deadline_s):
    assert all(change.time_s("yield_") <= deadline_s for change in few_changes(name, run=3))


@pytest.mark.parametrize(
    ("name", "most_s"),
    [("10% over 0.5 s, expensive", 4.5), ("edge crash", 4), ("ledger failover, expensive", 5)],
)
def test_twofold_changes_of_yield_are_called_rightly(name, most_s):
    for change in few_changes(name, run=3):
        assert change.time_s("yield_") <= most_s
        assert not change.wrong


def test_a_twofold_change_of_the_indexing_rate_is_called_in_time_and_so_is_that_of_yield_in_the_end():
    for change in few_changes("indexing rate alone", run=3):
        assert change.time_s("index_rate") <= 2
        assert change.time_s("yield_") <= 6
        assert not change.wrong


@pytest.mark.xfail(strict=True, reason="Yield waits until a swing of the jet is shown not to hide more hits.")
@pytest.mark.parametrize("deadline_s", [2, 2.5])
def test_the_yield_follows_a_twofold_change_of_the_indexing_rate_in_time(deadline_s):
    assert all(change.time_s("yield_") <= deadline_s for change in few_changes("indexing rate alone", run=3))


@pytest.mark.parametrize(
    "name",
    [
        "30% over 3 s, afresh",
        "repeated crystals",
        "slow successes",
        "slow failures, ledger failover",
        "drop-outs",
    ],
)
def test_changes_without_effect_get_no_verdict_and_intervals_hold_throughout(name, monkeypatch):
    monkeypatch.setattr(looking.WatchedShift, "_is_busy", lambda _, elapsed_s: elapsed_s < 3.2)
    assert [(change.wrong, change.uncovered) for change in few_changes(name, run=2)] == [(set(), set())] * 3


@cache
def few_direct_changes():
    return play(replace(SPEED[0], changes_a_run=3), run=3, seed=1, direct=True)


def test_the_sweep_also_runs_without_the_fold_and_the_scheduler():
    for change in few_direct_changes():
        assert change.time_s("yield_") <= 3
        assert not change.wrong


@LATE
def test_twofold_changes_on_a_calm_jet_are_called_within_two_seconds():
    changes = play(replace(SPEED[0], changes_a_run=10), run=3, seed=1, direct=True, sparing=True)
    assert all(change.time_s("yield_") <= 2 for change in changes)
