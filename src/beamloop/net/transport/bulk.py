"""Connections that carry pixels to the archive. An event loop on another thread copies, checks and encrypts their
bytes, so that the node's own loop is free to acknowledge frames.

Second copies do not use them: a frame waits for those, and each change of thread makes it wait for the GIL.
"""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import closing, suppress
from functools import cache
from typing import Any, TypeVar

import uvloop

from beamloop.errors import Corrupt, Unreachable
from beamloop.net.corruption import note_corruption
from beamloop.net.transport.inbox import Inbox
from beamloop.net.transport.stream import MAX_WAITING_BYTES, MAX_WAITING_PACKETS, StreamConnection
from beamloop.net.wire import Buffer, Message, Packet

T = TypeVar("T")
Attach = Callable[[StreamConnection], Awaitable[object]]


@cache
def _far_loop() -> asyncio.AbstractEventLoop:
    """It lasts as long as the process."""
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(asyncio.get_running_loop().get_exception_handler())
    threading.Thread(target=loop.run_forever, name="bulk", daemon=True).start()
    return loop


async def open_bulk(peer: str, attach: Attach) -> "BulkConnection":
    """`attach` gives a connection its socket. It runs on the other loop."""
    connection = BulkConnection(_far_loop(), peer)
    try:
        await _run_on(_far_loop(), connection.start(attach))
    except BaseException:
        connection.close()
        raise
    return connection


class BulkConnection:
    """The near end of a `StreamConnection` that lives on another loop."""

    def __init__(self, far: asyncio.AbstractEventLoop, peer: str) -> None:
        self._near, self._far, self._peer = asyncio.get_running_loop(), far, peer
        self._stream = StreamConnection(peer, self._note_corruption)
        self._inbox = Inbox()
        self._taken = asyncio.Event()
        self._relaying: asyncio.Task[None] | None = None

    async def start(self, attach: Attach) -> None:
        await attach(self._stream)
        self._relaying = asyncio.create_task(self._relay())

    def send(self, message: Message, *payload: Buffer, call: int = 0) -> None:
        if not self._inbox.ended:
            self._far.call_soon_threadsafe(lambda: self._stream.send(message, *payload, call=call))

    async def drain(self) -> None:
        self._inbox.check_open()
        await _run_on(self._far, self._stream.drain())

    async def receive(self) -> Packet:
        packet = await self._inbox.get()
        self._taken.set()
        return packet

    def close(self) -> None:
        self._end(f"The connection to {self._peer} is closed.")
        self._far.call_soon_threadsafe(self._close_far)

    def _close_far(self) -> None:
        if self._relaying:
            self._stream.close()

    def _note_corruption(self, error: Corrupt) -> None:
        with suppress(RuntimeError):
            self._near.call_soon_threadsafe(note_corruption, error)

    async def _relay(self) -> None:
        """Now and then it waits for the near loop, so that one which has stalled is not buried in packets."""
        n_packets = size_bytes = 0
        with closing(self._stream), suppress(RuntimeError):  # The near loop may have ended.
            try:
                while not self._inbox.ended:
                    packet = await self._stream.receive()
                    self._near.call_soon_threadsafe(self._inbox.put, packet)
                    n_packets, size_bytes = n_packets + 1, size_bytes + len(packet.payload)
                    del packet
                    if n_packets > MAX_WAITING_PACKETS or size_bytes > MAX_WAITING_BYTES:
                        await _run_on(self._near, self._emptied())
                        n_packets = size_bytes = 0
            except Unreachable as error:
                self._near.call_soon_threadsafe(self._end, str(error))

    async def _emptied(self) -> None:
        while self._inbox and not self._inbox.ended:
            self._taken.clear()
            await self._taken.wait()

    def _end(self, reason: str) -> None:
        self._inbox.end(reason)
        self._taken.set()


async def _run_on(loop: asyncio.AbstractEventLoop, work: Coroutine[Any, Any, T]) -> T:
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, loop))
