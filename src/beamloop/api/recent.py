"""Pictures that cost real work are made once, however many viewers ask for them."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from beamloop.errors import Unreachable

KEPT_FOR_S = 1.0
MAX_KEPT = 64  # Beyond it, a request for yet another one is refused.


class Recent:
    """Not for results: what it gives may be a second older than what another API process gave."""

    def __init__(self) -> None:
        self._kept: dict[Hashable, asyncio.Task[bytes]] = {}

    async def get(self, key: Hashable, make: Callable[[], Coroutine[Any, Any, bytes]]) -> bytes:
        if key not in self._kept:
            if len(self._kept) >= MAX_KEPT:
                raise Unreachable("Too many different pictures are being asked for. Try again in a second.")
            self._kept[key] = task = asyncio.create_task(make())
            task.add_done_callback(lambda _: task.get_loop().call_later(KEPT_FOR_S, self._kept.pop, key))
        return await asyncio.shield(self._kept[key])
