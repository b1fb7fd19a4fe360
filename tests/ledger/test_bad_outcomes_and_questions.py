"""Neither an outcome that makes no sense nor a question that cannot be answered ends a ledger."""

import asyncio

import pytest

from beamloop.errors import Corrupt, Refused
from beamloop.ledger.completeness.queries import CompletenessAnswer, CompletenessQuery
from beamloop.ledger.queries.messages import FrameAnswer, FrameQuery
from beamloop.refine import protocol
from tests.ledger.hutch import Hutch, answer_for
from tests.ledger.test_completeness import AIM


@pytest.mark.parametrize(("field", "value"), [("status", 0), ("status", 1), ("status", 9), ("reason", 7)])
def test_an_outcome_of_unknown_status_or_reason_is_refused(field, value):
    done, rows, details = protocol.pack_answers(1, [answer_for(3)])
    rows[field] = value
    with pytest.raises(Corrupt, match="unknown status or reason"):
        protocol.unpack_outcomes(done, rows.tobytes() + details)


def test_a_fault_in_answering_a_question_is_a_refusal(monkeypatch):
    monkeypatch.setattr("beamloop.ledger.queries.answers.story", lambda *_, **__: 1 / 0)
    hutch = Hutch(ledgers=1)

    async def story():
        with pytest.raises(Refused, match="ZeroDivisionError"):
            await hutch.ask(FrameQuery(1, 0), FrameAnswer)
        await hutch.finish()

    hutch.run(story)


def test_a_fault_in_answering_about_completeness_is_a_refusal(monkeypatch):
    monkeypatch.setattr("beamloop.ledger.completeness.service.data_set_of", lambda *_: 1 / 0)
    hutch = Hutch(ledgers=1)

    async def story():
        await asyncio.sleep(1)
        with pytest.raises(Refused, match="ZeroDivisionError"):
            await hutch.ask(CompletenessQuery(0, AIM), CompletenessAnswer)
        await hutch.finish()

    hutch.run(story)
