"""The emulated link: a TCP relay with one first-in-first-out bottleneck each way, which favours nobody.

It ends TCP on both sides, so a full buffer makes senders wait their turn instead of dropping their packets. A lost
packet shows as TCP would show it: its connection stalls for one more round trip.
"""

import asyncio
import random
from collections import deque
from collections.abc import Callable
from contextlib import AsyncExitStack, closing
from typing import Literal

import msgspec

from beamloop.model.addresses import split_address
from beamloop.net.sockets import listening_socket

CHUNK_BYTES = 64 << 10
CHUNK_S = 0.0003  # A fast link takes larger chunks, or the relay's own work would be its limit.
PACKET_BYTES = 9000
BUFFER_S = 0.1  # At the rate that the link starts with. A slower link takes longer to empty it.
RECEIVE_WINDOW_BYTES = 32 << 20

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


async def _carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, bottleneck: Bottleneck) -> None:
    """One direction of one connection, up to and including its end."""
    chunks: deque[bytes] = deque()
    arrivals: asyncio.Queue[float] = asyncio.Queue()

    async def deliver() -> None:
        clock = asyncio.get_running_loop().time
        while True:
            if (wait_s := await arrivals.get() - clock()) > 0.0005:
                await asyncio.sleep(wait_s)
            if not (chunk := chunks.popleft()) or writer.is_closing():
                raise EOFError
            writer.write(chunk)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(deliver())
        chunk = b"start"
        while chunk:
            while writer.transport.get_write_buffer_size() > RECEIVE_WINDOW_BYTES:
                await asyncio.sleep(0.01)
            try:
                chunk = await reader.read(bottleneck.chunk_bytes)
            except OSError:
                chunk = b""
            chunks.append(chunk)
            await bottleneck.enter(len(chunk), arrivals.put_nowait)


class Link:
    def __init__(self, state: Callable[[], LinkState]) -> None:
        self.outward, self.inward = Bottleneck(state, "edge_to_remote"), Bottleneck(state, "remote_to_edge")

    async def run(self, to_hutch: dict[str, str], to_centre: dict[str, str]) -> None:
        """Each route is a real address, and the address of its door on this side of the link."""
        async with AsyncExitStack() as doors:
            for routes, there, back in (
                (to_hutch, self.inward, self.outward),
                (to_centre, self.outward, self.inward),
            ):
                for target, door in routes.items():
                    doors.callback((await _open_door(door, target, there, back)).close)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.inward.run())
                await self.outward.run()


async def _open_door(door: str, target: str, there: Bottleneck, back: Bottleneck) -> asyncio.Server:
    async def relay(near_reader: asyncio.StreamReader, near_writer: asyncio.StreamWriter) -> None:
        try:
            with closing(near_writer):
                far_reader, far_writer = await asyncio.open_connection(
                    *split_address(target), limit=there.chunk_bytes
                )
                with closing(far_writer):
                    async with asyncio.TaskGroup() as both:
                        both.create_task(_carry(near_reader, far_writer, there))
                        both.create_task(_carry(far_reader, near_writer, back))
        except* (OSError, EOFError):
            pass

    return await asyncio.start_server(relay, sock=listening_socket(door), limit=there.chunk_bytes)
