"""An upset that outlasts what the rule waits for."""

from beamloop.ledger.judging.verdict_state import VerdictState
from tests.ledger.entries_by_epoch import GRID
from tests.verdicts.test_drift import level, stay


def test_an_upset_of_twelve_seconds_that_every_move_has_shown_gets_no_verdict():
    review = VerdictState(GRID)
    stay(review, 0, level(0.2, 15))
    for move in range(1, 5):
        stay(review, move, [*level(0.1, 12), *level(0.2, 15)])
    assert stay(review, 5, level(0.1, 11.5)).report().verdict.hit_rate == "undecided"
