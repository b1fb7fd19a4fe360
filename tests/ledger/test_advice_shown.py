"""The ledger's own guess at a second crystal form gives way to advice."""

import numpy as np
from msgspec.structs import replace

from beamloop.control.epoch_map import basis_of
from beamloop.ledger.publishing.advice_shown import AdviceShown
from beamloop.model.indexing import Reindex
from beamloop.model.results import Advice
from tests.api.support import make_result
from tests.ledger.hutch import frame_records
from tests.ledger.test_insights import counted

GUESS = "second_cell: 38% of the crystals have a cell of their own."


def open_epoch(seconds):
    return counted(frame_records(np.arange(100)), frames=1000 * seconds, closed=False)[0]


def test_a_guess_that_a_jump_of_the_beam_could_explain_waits_for_the_advice_to_be_checked():
    shown, guessing = AdviceShown(), make_result(warnings=(GUESS,))
    shown.is_expected = True
    shown.give(advice := Advice(0, basis_of(open_epoch(1).epoch), 200, 200))
    warnings = [shown.added_to(guessing, open_epoch(seconds), None).warnings for seconds in (30, 44, 46)]
    assert warnings == [(), (), (GUESS,)]
    shown.give(replace(advice, offer=Reindex(shift_mm=(1.0, 0.0, 0.0))))
    assert shown.added_to(guessing, open_epoch(47), None).warnings == ()
