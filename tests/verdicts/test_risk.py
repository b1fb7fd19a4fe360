"""The shares of the 5% add up, and the tests that spend them use those shares."""

import numpy as np

from beamloop.verdicts import risk
from beamloop.verdicts.ratios import STANDARDS, YIELD_AFTER_A_FACTOR
from beamloop.verdicts.shift.knob_memory import MOVES_TO_TRUST, REMEMBERED_MOVES


def test_the_odds_of_all_metrics_and_tags_spend_no_more_than_is_allowed():
    spent = {name: (1 + (name in risk.TESTED_TWICE)) / it.odds for name, it in STANDARDS.items()}
    assert round(sum(spent.values()) + risk.TAGS_SHARE, 9) <= risk.ALLOWED == 0.05
    assert round(1 / YIELD_AFTER_A_FACTOR.odds - spent["hit_rate"] - spent["yield"], 9) <= 0


def test_few_moves_are_the_first_upset_of_a_trusted_knob_however_often_it_makes_one():
    chances, earlier = np.linspace(0, 1, 1001)[:, None], np.arange(200)
    is_first = (earlier >= MOVES_TO_TRUST) * chances * (1 - chances) ** np.minimum(earlier, REMEMBERED_MOVES)
    assert (is_first.cumsum(axis=1) / (earlier + 1)).max() <= risk.FIRST_UPSETS_SHARE
