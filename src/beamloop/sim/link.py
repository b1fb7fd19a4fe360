"""The emulated link: a TCP relay with one first-in-first-out bottleneck each way, which favours nobody.

It ends TCP on both sides, so a full buffer makes senders wait their turn instead of dropping their packets. A lost
packet shows as TCP would show it: its connection stalls for one more round trip.
"""

import asyncio
import random
import socket
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from typing import Literal, cast

import msgspec
import numpy as np

from beamloop.model.addresses import split_address
from beamloop.net.transport.sockets import listening_socket

CHUNK_BYTES = 64 << 10
CHUNK_S = 0.0003  # A fast link takes larger chunks, or the relay's own work would be its limit.
PACKET_BYTES = 9000
BUFFER_S = 0.1  # At the rate that the link starts with. A slower link takes longer to empty it.
RECEIVE_WINDOW_BYTES = 32 << 20
_SLAB_BYTES = 4 << 20

Way = Literal["edge_to_remote", "remote_to_edge"]


class LinkState(msgspec.Struct, frozen=True):
    mbit_s: float
    round_trip_ms: float = 40.0
    jitter_ms: float = 0.0
    loss_prob: float = 0.0
    down: bool = False
    lost_ways: tuple[Way, ...] = ()  # Nothing crosses in these directions, while the other may still work.


class Bottleneck:
    """One direction."""

    def __init__(self, state: Callable[[], LinkState], way: Way = "edge_to_remote") -> None:
        self.carried_bytes = 0
        self._state, self._way = state, way
        self._capacity_bytes = max(2 * CHUNK_BYTES, state().mbit_s * 125_000 * BUFFER_S)
        self._queue: deque[tuple[float, int, Callable[[float], None]]] = deque()
        self._queued_bytes = 0
        self._turn = asyncio.Lock()
        self._arrived, self._left = asyncio.Event(), asyncio.Event()

    @property
    def chunk_bytes(self) -> int:
        return int(max(CHUNK_BYTES, min(self._state().mbit_s * 125_000 * CHUNK_S, self._capacity_bytes / 2)))

    async def enter(self, size: int, arrives_at: Callable[[float], None]) -> None:
        """Wait for room in the buffer. `arrives_at` is called once the bytes are on their way."""
        async with self._turn:
            while self._queued_bytes + size > self._capacity_bytes:
                self._left.clear()
                await self._left.wait()
            self._queue.append((asyncio.get_running_loop().time(), size, arrives_at))
            self._queued_bytes += size
            self._arrived.set()

    async def run(self) -> None:
        clock, free_at = asyncio.get_running_loop().time, 0.0
        while True:
            await self._arrived.wait()
            state = self._state()
            if state.down or self._way in state.lost_ways:
                await asyncio.sleep(0.01)
                free_at = clock()
                continue
            entered_at, size, arrives_at = self._queue[0]
            free_at = max(free_at, entered_at) + size / (state.mbit_s * 125_000)
            if free_at > clock() + 0.001:
                await asyncio.sleep(free_at - clock())
            delay_ms = (state.round_trip_ms + random.uniform(0, state.jitter_ms)) / 2
            if random.random() > (1 - state.loss_prob) ** -(-size // PACKET_BYTES):
                delay_ms += state.round_trip_ms
            arrives_at(free_at + delay_ms / 1000)
            self._queue.popleft()
            self._queued_bytes -= size
            self.carried_bytes += size
            self._left.set()
            if not self._queue:
                self._arrived.clear()


class _Memory:
    """Where the bytes of all connections wait. They are read into it and sent from it, and not copied in between."""

    def __init__(self) -> None:
        self._free = memoryview(b"")

    def room(self, size: int) -> memoryview:
        if len(self._free) < min(size, CHUNK_BYTES):
            self._free = np.empty(_SLAB_BYTES, np.uint8).data
        return self._free[:size]

    def take(self, size: int) -> memoryview:
        """The start of the latest `room`, which has been filled."""
        taken, self._free = self._free[:size], self._free[size:]
        return taken


class _End(asyncio.BufferedProtocol):
    """A socket of the relay. What it reads is to cross `bottleneck`."""

    def __init__(self, memory: _Memory, bottleneck: Bottleneck) -> None:
        self.bottleneck, self._memory = bottleneck, memory
        self._chunks = asyncio.Queue[memoryview]()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._memory.room(self.bottleneck.chunk_bytes)

    def buffer_updated(self, nbytes: int) -> None:
        self._chunks.put_nowait(self._memory.take(nbytes))
        if self._chunks.qsize() > 1:
            self.transport.pause_reading()

    def eof_received(self) -> bool:
        self.connection_lost(None)
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self._chunks.put_nowait(memoryview(b""))

    async def read(self) -> memoryview:
        """Empty at the end."""
        if self._chunks.empty() and not self.transport.is_closing():
            self.transport.resume_reading()
        return await self._chunks.get()


async def _carry(source: _End, target: asyncio.Transport) -> None:
    """One direction of one connection, up to and including its end."""
    chunks: deque[memoryview] = deque()
    arrivals: asyncio.Queue[float] = asyncio.Queue()

    async def deliver() -> None:
        clock = asyncio.get_running_loop().time
        while True:
            if (wait_s := await arrivals.get() - clock()) > 0.0005:
                await asyncio.sleep(wait_s)
            if not chunks[0] or target.is_closing():
                raise EOFError
            target.write(chunks.popleft())

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(deliver())
        size = 1
        while size:
            while target.get_write_buffer_size() > RECEIVE_WINDOW_BYTES:
                await asyncio.sleep(0.01)
            chunks.append(await source.read())
            await source.bottleneck.enter(size := len(chunks[-1]), arrivals.put_nowait)


class Link:
    def __init__(self, state: Callable[[], LinkState]) -> None:
        self.outward, self.inward = Bottleneck(state, "edge_to_remote"), Bottleneck(state, "remote_to_edge")

    async def run(self, to_hutch: dict[str, str], to_centre: dict[str, str]) -> None:
        """Each route is a real address, and the address of its door on this side of the link."""
        memory = _Memory()
        with ExitStack() as doors:
            async with asyncio.TaskGroup() as tasks:
                for routes, there, back in (
                    (to_hutch, self.inward, self.outward),
                    (to_centre, self.outward, self.inward),
                ):
                    for target, door in routes.items():
                        listener = doors.enter_context(listening_socket(door))
                        ends = partial(_End, memory, there), partial(_End, memory, back)
                        tasks.create_task(_serve_door(listener, target, *ends))
                tasks.create_task(self.inward.run())
                await self.outward.run()


async def _serve_door(
    listener: socket.socket, target: str, near_end: Callable[[], _End], far_end: Callable[[], _End]
) -> None:
    loop = asyncio.get_running_loop()

    async def relay(sock: socket.socket) -> None:
        try:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            _, near = await loop.connect_accepted_socket(near_end, sock)
            with closing(near.transport):
                _, far = await loop.create_connection(far_end, *split_address(target))
                with closing(far.transport):
                    async with asyncio.TaskGroup() as both:
                        both.create_task(_carry(near, far.transport))
                        both.create_task(_carry(far, near.transport))
        except* (OSError, EOFError):
            pass

    async with asyncio.TaskGroup() as relays:
        while True:
            sock, _ = await loop.sock_accept(listener)
            relays.create_task(relay(sock))
