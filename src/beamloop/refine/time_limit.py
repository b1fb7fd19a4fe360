"""How long a try at a hit may run before it is taken to have hung.

A hit that is stopped too soon ends as a failure, which is a wrong answer. So the configured limit is only the least:
it grows with what honest hits have been seen to cost, and a hit's last try gets longer still.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

MEAN_COSTS = 40  # Of log-normal costs with a sigma of 0.7, one in 100 million is longer.
MEAN_OF_HITS = 100
PAUSE_S = 1.0
LONGEST_COSTS = 2
LAST_TRY_FACTOR = 3
REMEMBER_LONGEST_S = 1800.0
_TIMER_S = 0.002  # How early a timer may fire.


class TimeLimit:
    """One worker's limit. Pure."""

    def __init__(self, least_s: float) -> None:
        self._least_s = least_s
        self._longest_s = 0.0
        self._longest_at: float | None = None
        self._mean_s, self._timed = 0.0, 0
        self._awake_at = self._woke_at = float("-inf")

    def awake(self, now: float) -> None:
        """Call it several times a second. A longer gap shows that the worker was paused."""
        if now > self._awake_at + PAUSE_S:
            self._woke_at = now
        self._awake_at = now

    def completed(self, began: float, now: float) -> None:
        """`began` is when the indexer took the hit. A try that spans a pause says nothing about the cost."""
        self.awake(now)
        if began < self._woke_at:
            return
        held_s, self._timed = now - began, min(self._timed + 1, MEAN_OF_HITS)
        self._mean_s += (held_s - self._mean_s) / self._timed
        if (
            self._longest_at is None
            or held_s > self._longest_s
            or now > self._longest_at + REMEMBER_LONGEST_S
        ):
            self._longest_s, self._longest_at = held_s, now

    def of_try(self, *, last: bool) -> float:
        limit_s = max(self._least_s, MEAN_COSTS * self._mean_s, LONGEST_COSTS * self._longest_s)
        if self._longest_at is None:  # Until some hit has ended, nothing says that this one is unusual.
            limit_s = LAST_TRY_FACTOR * self._least_s
        return LAST_TRY_FACTOR * limit_s if last else limit_s


@asynccontextmanager
async def within(limit_s: Callable[[], float]) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but the limit is asked for again when it is reached, and may have grown."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def look() -> None:
        nonlocal timer
        if (left_s := began + limit_s() - loop.time()) > _TIMER_S:
            timer = loop.call_later(left_s, look)
        else:
            scope.reschedule(loop.time())

    async with asyncio.timeout(None) as scope:
        began, timer = loop.time(), loop.call_later(limit_s(), look)
        try:
            yield
        finally:
            timer.cancel()
