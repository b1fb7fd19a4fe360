"""A question changes no count, so a fault in answering one must not end the counting."""

import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from beamloop.errors import BeamloopError, Refused

log = logging.getLogger(__name__)

Q = TypeVar("Q")
A = TypeVar("A")


def guarded(answer: Callable[[Q, memoryview], Awaitable[A]]) -> Callable[[Q, memoryview], Awaitable[A]]:
    async def answer_or_refuse(query: Q, payload: memoryview) -> A:
        try:
            return await answer(query, payload)
        except BeamloopError:
            raise
        except Exception as error:
            log.exception("cannot answer %.200r", query)
            raise Refused(f"The ledger cannot answer this. Its log has the cause: {error!r}") from error

    return answer_or_refuse
