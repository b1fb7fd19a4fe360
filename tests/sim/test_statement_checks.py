"""A drill passes true quick statements, and catches each kind of planted wrong one."""

import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.sim.checks import Record
from beamloop.sim.checks.expectations import check_expectations
from beamloop.sim.record import SAVED, TRUTH
from beamloop.sim.scenario import parse_scenario

FIRST, ON_TIME = "S1: yield is first higher so far", "Share of quick statements on time"
SHARE = "Quick statements are wrong for at most 5% of moves"


def failed(setting, calls, moves=1):
    """Each move lasts 10 s, and has one result for each of these calls, 0.4 s apart."""
    move = f"{{ knob = 'jet_um', value = 1, {setting} }},"
    scenario = parse_scenario(f"setting = [{move * moves}]")
    truth = np.zeros(100 * (moves + 1), TRUTH)
    truth["frame"] = np.arange(len(truth))
    truth["run"], truth["t"], truth["setting"] = 1, truth["frame"] / 10, truth["frame"] // 100

    def result(epoch, call):
        verdict = {"against": epoch - 1, "yield": "better" if "'better'" in setting else "undecided"}
        span = {"run": 1, "first_frame": 100 * epoch, "end_frame": 100 * epoch + 100}
        return span | {
            "epoch": epoch,
            "kind": "steady",
            "verdict": verdict | {"so_far": {"yield": {"call": call}}},
        }

    lines = [
        {"viewer": 0, "t": 10 * epoch + 0.4 * place, "result": result(epoch, call)}
        for epoch in range(1, moves + 1)
        for place, call in enumerate(calls, 1)
    ]
    final = [result(epoch, calls[-1]) for epoch in range(moves + 1)]
    record = Record(truth, np.zeros(0, SAVED), lines, [], [], [], final)
    return [check.name for check in check_expectations(scenario, record, [], []) if check.status == "failed"]


@pytest.mark.parametrize(
    ("calls", "failures"),
    [
        (["undecided", "higher", "higher"], []),
        (["undecided", "undecided", "higher"], [ON_TIME]),
        (["undecided"], [ON_TIME]),
        (["lower", "higher"], [FIRST]),
    ],
)
def test_the_first_direction_must_be_right_and_on_time(calls, failures):
    assert failed("expect.yield = { verdict = 'better', so_far_by_s = 1 }", calls) == failures


@pytest.mark.parametrize(
    ("truth", "calls", "failures"),
    [
        ("", ["undecided"], []),
        ("", ["lower", "gone_back"], [SHARE]),
        ("upset = -0.7", ["lower", "gone_back"], []),
        ("upset = -0.7", ["higher", "gone_back"], [SHARE]),
    ],
)
def test_a_move_without_effect_gets_no_direction_but_that_of_its_upset(truth, calls, failures):
    assert failed(f"truth = {{ {truth} }}, expect.yield.verdict = 'none'", calls, moves=2) == failures


def test_a_deadline_for_a_statement_needs_a_direction():
    with pytest.raises(InputError, match="so_far_by_s needs a direction"):
        parse_scenario(
            "setting = [{ knob = 'jet_um', value = 1, expect.hit = { verdict = 'none', so_far_by_s = 1 } }]"
        )
