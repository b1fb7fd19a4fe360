"""An edge machine's network and disk, each of which carries only so many bytes a second."""

import asyncio
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from beamloop.net.host import Connection
from beamloop.net.wire import HEADER_BYTES, Buffer, Message, Packet, as_bytes

CHUNK_S = 0.002  # Connections take turns of this length, so they share the network evenly, as with TCP.
_BODY_BYTES = HEADER_BYTES + 128  # A guess at what a packet takes besides its payload.


class Throttle:
    """One way of a network, or a disk. Any thread may use it."""

    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        self._free_at, self._lock = 0.0, threading.Lock()

    def wait_s(self, size_bytes: float, *, arrived: bool = False) -> float:
        """Until these bytes have passed, behind all that came before. A timer that was late costs no capacity.

        `arrived`: they were passing while their sender sent them, if nothing else was.
        """
        with self._lock:
            now, takes_s = time.monotonic(), size_bytes / self.bytes_per_s
            self._free_at = max(self._free_at, now - CHUNK_S - takes_s * arrived) + takes_s
            return max(self._free_at - now, 0.0)

    async def carry(self, size_bytes: float) -> None:
        while size_bytes > 0:
            size_bytes -= (chunk := min(size_bytes, CHUNK_S * self.bytes_per_s))
            if wait_s := self.wait_s(chunk):
                await asyncio.sleep(wait_s)


class ThrottledConnection:
    """A packet passes `outward` whole before it is sent, and `inward` after it has arrived."""

    def __init__(self, connection: Connection, outward: Throttle, inward: Throttle) -> None:
        self._connection, self._outward, self._inward = connection, outward, inward
        self._held: deque[tuple[int, Callable[[], None]]] = deque()
        self._sending: asyncio.Task[None] | None = None
        self._receiving: asyncio.Task[Packet] | None = None

    def send(self, message: Message, *payload: Buffer, call: int = 0) -> None:
        size_bytes = _BODY_BYTES + sum(len(as_bytes(part)) for part in payload)
        self._hold(size_bytes, partial(self._connection.send, message, *payload, call=call))

    def close(self) -> None:
        self._hold(0, self._connection.close)

    async def drain(self) -> None:
        if self._sending:
            await asyncio.shield(self._sending)
        await self._connection.drain()

    async def receive(self) -> Packet:
        if self._receiving is None:
            self._receiving = asyncio.create_task(self._receive())
            self._receiving.add_done_callback(lambda done: done.cancelled() or done.exception())
        packet = await asyncio.shield(self._receiving)  # A caller that gives up loses no packet.
        self._receiving = None
        return packet

    async def _receive(self) -> Packet:
        packet = await self._connection.receive()
        if wait_s := self._inward.wait_s(_BODY_BYTES + len(packet.payload), arrived=True):
            await asyncio.sleep(wait_s)
        return packet

    def _hold(self, size_bytes: int, action: Callable[[], None]) -> None:
        self._held.append((size_bytes, action))
        self._sending = self._sending or asyncio.create_task(self._send_held())

    async def _send_held(self) -> None:
        while self._held:
            size_bytes, action = self._held.popleft()
            await self._outward.carry(size_bytes)
            action()
        self._sending = None
