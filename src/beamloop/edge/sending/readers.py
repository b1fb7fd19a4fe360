"""Runs the work that reads blocks' pixels on other threads, and keeps their loans from returning meanwhile.

A thread cannot be stopped. So a loan outlasts its block if that is given up, and a caller that waits no longer.
"""

import asyncio
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from beamloop.edge.reduce_block import HUNG_AFTER_S
from beamloop.edge.sending.block import Block
from beamloop.net.host import Host

T = TypeVar("T")


class Readers:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._running: set[asyncio.Task[Any]] = set()

    async def compute(self, blocks: Iterable[Block], function: Callable[..., T], *arguments: Any) -> T:
        """`Host.compute`, for a function that reads the pixels of these blocks."""
        if not (loans := [block.loan for block in blocks if block.loan]):
            return await self._host.compute(function, *arguments)

        def let_go(reading: asyncio.Task[T]) -> None:
            self._running.discard(reading)
            if not reading.cancelled():  # Else the event loop is ending, and the thread may still be reading.
                reading.exception()  # Its caller may have left.
                for loan in loans:
                    loan.let_go()

        for loan in loans:
            loan.hold()
        self._running.add(reading := asyncio.create_task(self._host.compute(function, *arguments)))
        reading.add_done_callback(let_go)
        return await asyncio.shield(reading)

    async def finish(self) -> None:
        """Wait for the threads, unless they hang."""
        if self._running:
            await asyncio.wait(self._running, timeout=HUNG_AFTER_S)
