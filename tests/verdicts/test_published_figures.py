"""The manual's figures must be those of the recorded sweep, and must be able to show the promise."""

import re
from pathlib import Path

import numpy as np
import pytest

from beamloop.verdicts.risk import ALLOWED
from benchmarks.verdicts.false_verdicts import RECORD, all_cases, name_of, upper_limit

MANUAL = Path(__file__).parents[2] / "docs/reference/verdicts.md"
ROWS = re.findall(r"under +([\d.]+)%\) +\d+ of (\d+) .* seed \d+ +(.+)", RECORD.read_text())
NAMES = {name_of(case) for case in all_cases([])}


def test_each_recorded_case_shows_the_promise_and_the_manual_says_how_many_do():
    limits, moves, names = zip(*ROWS, strict=True)
    assert len(set(names)) == len(RECORD.read_text().splitlines()) and set(names) <= NAMES
    assert min(map(int, moves)) >= 1000 and max(map(float, limits)) <= 100 * ALLOWED
    manual = " ".join(MANUAL.read_text().split())
    assert f"{len(names)} of its {len(NAMES)} pairs" in manual
    assert f"The highest limit is {max(map(float, limits))}%" in manual


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N666: most cases have not been played.")
def test_the_share_of_false_verdicts_rests_on_a_thousand_moves_of_each_jet():
    assert {name for *_, name in ROWS} == NAMES


def test_false_verdicts_that_come_together_in_few_shifts_have_a_higher_limit():
    moves = np.full(20, 50)
    assert upper_limit(moves, np.r_[[2] * 19, 0]) == pytest.approx(0.0495, abs=5e-4)
    assert upper_limit(moves, np.r_[[19] * 2, [0] * 18]) > 0.1
