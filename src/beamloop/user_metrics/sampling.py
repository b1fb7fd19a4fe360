"""A sample of as many frames as there is time for, which favours neither quick frames nor slow ones."""

from collections.abc import Awaitable, Callable, Iterable
from typing import Generic, NamedTuple, TypeVar

T = TypeVar("T")


class Tried(NamedTuple, Generic[T]):
    place: int
    value: T
    took_s: float


async def sample(
    shuffled: Iterable[int], call: Callable[[int], Awaitable[T]], now: Callable[[], float], budget_s: float
) -> tuple[list[Tried[T]], list[Tried[T]]]:
    """The sample, and the call that was left out of it, if any.

    The call that overruns the budget is more likely a slow one, so it is left out unless it was the first. Those
    before it could have come in any order, and so their mean has the expectation of the first, which is random.
    """
    tried: list[Tried[T]] = []
    spent_s = 0.0
    for index in shuffled:
        began = now()
        tried.append(Tried(index, await call(index), now() - began))
        if (spent_s := spent_s + tried[-1].took_s) > budget_s:
            kept = max(len(tried) - 1, 1)
            return tried[:kept], tried[kept:]
    return tried, []
