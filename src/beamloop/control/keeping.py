"""Two edge nodes hold each watermark before it is committed, so that no published frame can be taken back.

A watermark comes forty times a second, and only the newest matters. So a keeper holds it in memory, and saves it to
the witness only now and then, and as soon as no newer one comes.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from beamloop.config.cluster import Node
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.epochs import Watermark
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message
from beamloop.storage.placement import in_order_of_preference

COPIES = 2
ASKED_AT_ONCE = 3  # So that one slow or silent node costs no time.
TIMEOUT_S = 0.5
SAVE_AFTER_SILENCE_S = 0.06
SAVE_EVERY_S = 10.0


class KeepWatermark(Message, frozen=True):
    watermark: Watermark | None  # None only asks.


class WatermarkKept(Message, frozen=True):
    watermark: Watermark | None


def newest(*marks: Watermark | None) -> Watermark | None:
    return max(filter(None, marks), key=lambda mark: mark.beat, default=None)


class Keeper:
    """The edge node's end."""

    def __init__(self, host: Host, router: Router, save: Callable[[Watermark], Awaitable[object]]) -> None:
        self._host = host
        self._save = save
        self._kept: Watermark | None = None
        router.call(KeepWatermark, self._keep)

    async def keep_saving(self) -> NoReturn:
        saved, saved_at = (0, 0), self._host.now()
        while True:
            before = self._kept
            await asyncio.sleep(SAVE_AFTER_SILENCE_S)
            if (mark := self._kept) is None or (mark.run, mark.frame) == saved:
                continue
            if mark is before or self._host.now() > saved_at + SAVE_EVERY_S:
                with suppress(BeamloopError):
                    await self._save(mark)
                    saved, saved_at = (mark.run, mark.frame), self._host.now()

    async def _keep(self, request: KeepWatermark, _: memoryview) -> WatermarkKept:
        self._kept = newest(self._kept, request.watermark)
        return WatermarkKept(self._kept)


class Keepers:
    """The agent's end. Nodes that fail go to the back of the line."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        self._callers = {node.name: Caller(host, node.address) for node in edges}
        self._line = [
            node.name for first in edges[:1] for node in (first, *in_order_of_preference(first, edges))
        ]
        self._calls: dict[str, asyncio.Task[bool]] = {}

    async def keep(self, mark: Watermark) -> None:
        """Raises `Unreachable` unless two nodes hold it."""
        idle = [name for name in self._line if name not in self._calls]
        asked = {name: asyncio.create_task(self._tell(name, mark)) for name in idle[:ASKED_AT_ONCE]}
        self._calls |= asked
        wanted = min(COPIES, len(self._callers))
        waiting = set(asked.values())
        while waiting and wanted > 0:
            answered, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            wanted -= sum(call.result() for call in answered)
        if wanted > 0:
            raise Unreachable("Fewer than two edge nodes answer.")

    async def ask(self, name: str) -> Watermark | None:
        return (await self._callers[name].call(KeepWatermark(None), WatermarkKept, timeout_s=1.0)).watermark

    def close(self) -> None:
        for call in self._calls.values():
            call.cancel()
        for caller in self._callers.values():
            caller.close()

    async def _tell(self, name: str, mark: Watermark) -> bool:
        try:
            await self._callers[name].call(KeepWatermark(mark), WatermarkKept, timeout_s=TIMEOUT_S)
        except BeamloopError:
            self._line.remove(name)
            self._line.append(name)
            return False
        finally:
            del self._calls[name]
        return True
