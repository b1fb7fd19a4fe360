"""The manual's table must be able to show the promise that it stands behind."""

import re
from pathlib import Path

import pytest

MANUAL = Path(__file__).parents[2] / "docs/reference/verdicts.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Most jets were run for about 100 moves.")
def test_the_share_of_false_verdicts_rests_on_a_thousand_moves_of_each_jet():
    section = MANUAL.read_text().split("## False verdicts")[1].split("\n## ")[0]
    cells = [line.split(" | ")[2] for line in section.splitlines() if line.startswith("| `")]
    assert min(int(re.search(r"\d+", cell.replace(",", ""))[0]) for cell in cells) >= 1000
