"""The shares of the 5% add up, and the tests that spend them use those shares."""

from beamloop.verdicts import risk
from beamloop.verdicts.ratios import STANDARDS, YIELD_AFTER_A_FACTOR


def test_the_odds_of_all_metrics_and_tags_spend_no_more_than_is_allowed():
    spent = {name: (1 + (name in risk.TESTED_TWICE)) / it.odds for name, it in STANDARDS.items()}
    assert round(sum(spent.values()) + risk.TAGS_SHARE, 9) <= risk.ALLOWED == 0.05
    assert round(1 / YIELD_AFTER_A_FACTOR.odds - spent["hit_rate"] - spent["yield"], 9) <= 0
