"""Runs the ledger's work for others in the time that counting can spare.

Such work reads the counts, so it shares their thread. But it changes no count, and must neither delay nor end the
counting, however many people ask and whatever they ask.
"""

import asyncio
import logging
import math
import types
from collections.abc import Awaitable, Callable, Generator
from functools import partial
from typing import Any, TypeVar

from beamloop.errors import BeamloopError, Refused
from beamloop.net.calls import Answer, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

T = TypeVar("T")
M = TypeVar("M", bound=Message)

SHARE = 1 / 3  # Of the thread's time.
AT_ONCE_S = 0.1  # After a quiet time, so much work is done without a pause.
LONGEST_PAUSE_S = 0.5  # A step that loads a kernel, or meets a stalled machine, says nothing of the next.
GIVE_UP_S = 2.5  # Whoever has asked does not wait much longer.
DISK_TIMEOUT_S = 3.0


class SpareTime:
    """One `SHARE` of the time. Each step, from one `await` to the next, is timed, and earns a pause before the next.

    Steps take turns in the order in which they are ready. One cannot be interrupted, so it should take milliseconds.
    """

    def __init__(self, host: Host, router: Router) -> None:
        self.used_s = 0.0
        self._host, self._router = host, router
        self._paused_until = -math.inf
        self._turn = asyncio.Lock()

    def call(self, kind: type[M], answer: Callable[[M, memoryview], Awaitable[Answer]]) -> None:
        """Like `Router.call`. Any fault in `answer` only refuses that request."""

        async def answer_in_time(query: M, payload: memoryview, asked_at: float) -> Answer:
            if self._host.now() > asked_at + GIVE_UP_S:
                raise Refused("The ledger has too many questions to answer. Try again in a moment.")
            return await answer(query, payload)

        async def answer_or_refuse(query: M, payload: memoryview) -> Answer:
            try:
                return await self.run(partial(answer_in_time, query, payload, self._host.now()))
            except BeamloopError:
                raise
            except Exception as error:
                log.exception("cannot answer %.200r", query)
                raise Refused(f"The ledger cannot answer this. Its log has the cause: {error!r}") from error

        self._router.call(kind, answer_or_refuse)

    async def run(self, work: Callable[[], Awaitable[T]]) -> T:
        """`work` is called only here, so a task that is cancelled before its first step leaves no coroutine behind."""
        return await self._step_by_step(work().__await__())

    @types.coroutine
    def _step_by_step(self, steps: Generator[Any, Any, T]) -> Generator[Any, Any, T]:
        """Like `yield from steps`. A cancellation reaches the work at once."""
        awaited: list[object] = []
        while True:
            step: Callable[[], object] = steps.__next__
            try:
                yield from awaited
                yield from self._wait_for_turn().__await__()
            except BaseException as error:
                step = partial(steps.throw, error)
            began = self._host.now()
            try:
                awaited = [step()]
            except StopIteration as end:
                result: T = end.value
                return result
            finally:
                self._note_step(self._host.now() - began)

    async def _wait_for_turn(self) -> None:
        if self._turn.locked() or self._host.now() < self._paused_until:
            async with self._turn:
                await asyncio.sleep(self._paused_until - self._host.now())

    def _note_step(self, took_s: float) -> None:
        began = self._host.now() - took_s
        self.used_s += took_s
        until = max(self._paused_until, began - AT_ONCE_S / SHARE) + took_s / SHARE
        self._paused_until = min(until, self._host.now() + LONGEST_PAUSE_S)


async def in_time(reading: Awaitable[T], source: str = "The ledger's disk") -> T:
    try:
        async with asyncio.timeout(DISK_TIMEOUT_S):
            return await reading
    except TimeoutError:
        raise Refused(f"{source} is slow. Try again in a moment.") from None
