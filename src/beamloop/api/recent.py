"""Pictures and answers that cost real work are made once, however many viewers ask for them."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from beamloop.errors import Unreachable

KEPT_FOR_S = 1.0
GATHER_S = 0.2
MAX_KEPT = 64  # Beyond it, a request for yet another one is refused.


class Recent:
    def __init__(self) -> None:
        self._kept: dict[Hashable, asyncio.Task[bytes]] = {}
        self._next: dict[Hashable, asyncio.Task[bytes]] = {}

    async def fresh(self, key: Hashable, make: Callable[[], Coroutine[Any, Any, bytes]]) -> bytes:
        """It is made after this call began, so it follows every command that the caller has seen accepted."""

        async def gathered() -> bytes:
            await asyncio.sleep(GATHER_S)
            del self._next[key]
            return await make()

        if key not in self._next:
            if len(self._next) >= MAX_KEPT:
                raise Unreachable("Too many different questions are being asked. Try again in a second.")
            self._next[key] = asyncio.create_task(gathered())
        return await asyncio.shield(self._next[key])

    async def get(self, key: Hashable, make: Callable[[], Coroutine[Any, Any, bytes]]) -> bytes:
        """Not for results: what it gives may be a second older than what another API process gave."""
        if key not in self._kept:
            if len(self._kept) >= MAX_KEPT:
                raise Unreachable("Too many different pictures are being asked for. Try again in a second.")
            self._kept[key] = task = asyncio.create_task(make())
            task.add_done_callback(lambda _: task.get_loop().call_later(KEPT_FOR_S, self._kept.pop, key))
        return await asyncio.shield(self._kept[key])
