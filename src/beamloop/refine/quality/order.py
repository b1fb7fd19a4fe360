"""What a ledger has told a broker to merge, and the way back to that ledger."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from beamloop.errors import Corrupt, Refused, Unreachable
from beamloop.net.calls import Caller, Done, expect
from beamloop.net.wire import Message
from beamloop.refine.quality import protocol
from beamloop.refine.quality.protocol import CALL_TIMEOUT_S, Figures, Plan

PASSING_ERRORS = (Unreachable, Refused, Corrupt)


@dataclass
class Order:
    """The newest plan of a data set, and the ledger that gave it."""

    plan: Plan
    ledger: Caller
    broker: str
    failures: int = 0  # Since it was last merged whole.
    failure: str = ""  # The last, from the second on.
    is_renewed: asyncio.Event = field(default_factory=asyncio.Event)

    def renew(self, plan: Plan, ledger: Caller) -> None:
        self.plan, self.ledger = plan, ledger
        self.is_renewed.set()

    async def ask(self, question: Message) -> memoryview:
        """The payload of the ledger's `Done`."""
        expect(packet := await self.ledger.exchange(question, timeout_s=CALL_TIMEOUT_S), Done)
        return packet.payload

    async def report(self, plan: Plan, question: protocol.Question, figures: Figures, is_whole: bool) -> None:
        if is_whole:
            self.failures, self.failure = 0, ""
        body, payload = protocol.body_and_payload(figures.mtz)
        figures = replace(figures, mtz=body, reason=figures.reason or self.failure)
        answer = protocol.MergedFigures(
            self.broker, plan.key, plan.extent, plan.at_s, is_whole, question, figures
        )
        expect(await self.ledger.exchange(answer, payload, timeout_s=CALL_TIMEOUT_S), Done)

    async def report_failure(self, error: BaseException) -> None:
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        self.failures += 1
        if self.failures > 1:
            self.failure = f"The merge keeps failing on {self.broker}, and is tried again. {error}"
            with suppress(*PASSING_ERRORS):
                for question in (plan := self.plan).questions:
                    await self.report(plan, question, Figures(), is_whole=False)
