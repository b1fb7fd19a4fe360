"""Many callers share one read, and each still gets an answer that was read after it asked."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, NoReturn, TypeVar

from beamloop.errors import BeamloopError

T = TypeVar("T")


class Coalescer(Generic[T]):
    """One read is in flight at a time. Whoever asks meanwhile waits for the next."""

    def __init__(self, read: Callable[[], Awaitable[T]]) -> None:
        self._read = read
        self._waiting: list[asyncio.Future[T]] = []
        self._asked = asyncio.Event()

    async def __call__(self) -> T:
        answer: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._waiting.append(answer)
        self._asked.set()
        return await answer

    async def run(self) -> NoReturn:
        while True:
            await self._asked.wait()
            self._asked.clear()
            answers, self._waiting = self._waiting, []
            try:
                value = await self._read()
            except BeamloopError as error:
                for answer in answers:
                    if not answer.done():
                        answer.set_exception(error)
            else:
                for answer in answers:
                    if not answer.done():
                        answer.set_result(value)
