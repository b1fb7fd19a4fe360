"""How long a try at a hit may run before it is taken to have hung.

A hit that is stopped too soon ends as a failure, which is a wrong answer. So the configured limit is only the least:
it grows with what honest hits have been seen to cost, and a hit's last try gets longer still.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

MEAN_COSTS = 40  # Of log-normal costs with a sigma of 0.7, one in 100 million is longer.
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

    def completed(self, held_s: float, now: float) -> None:
        if (
            self._longest_at is None
            or held_s > self._longest_s
            or now > self._longest_at + REMEMBER_LONGEST_S
        ):
            self._longest_s, self._longest_at = held_s, now

    def of_try(self, mean_cost_s: float, *, last: bool) -> float:
        limit_s = max(self._least_s, MEAN_COSTS * mean_cost_s, LONGEST_COSTS * self._longest_s)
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
