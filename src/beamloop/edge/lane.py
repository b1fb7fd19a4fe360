"""The sender library: one detector lane, which gets each frame saved twice or says that it could not.

    async with Lane(host, cluster.nodes("edge"), number=0, window_s=5.0, on_saved=...) as lane:
        lane.offer(run, info, pixels)
        await lane.flush()

Every block that is offered ends in exactly one call of `on_saved` or `on_lost`.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, closing
from functools import partial
from typing import Any, NoReturn, Self

from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.edge.dialling import Dialling
from beamloop.edge.outbox import Block, Channel, Outbox
from beamloop.edge.packing import Pixels, pack
from beamloop.edge.protocol import MAX_FRAMES_A_BLOCK, BlockAnswers
from beamloop.errors import InputError
from beamloop.model.records import FRAME_INFO, Table
from beamloop.net.calls import expect, keep_trying, receive_within
from beamloop.net.host import Connection, Host
from beamloop.storage.placement import in_order_of_preference

log = logging.getLogger(__name__)

TICK_S = 0.025
SILENCE_S = 2.0


def _log_loss(run: int, info: Table, reason: str) -> None:
    log.warning(
        "%d frames of run %d, from frame %d, were not saved: %s", len(info), run, info["frame"][0], reason
    )


class Lane:
    """Use it from its event loop's thread only. The callbacks run there too, and get a block's run and info."""

    def __init__(
        self,
        host: Host,
        edge_nodes: Sequence[Node],
        number: int = 0,
        window_s: float = 5.0,
        *,
        max_bytes: int = 4 << 30,
        on_saved: Callable[[int, Table], None] = lambda run, info: None,
        on_lost: Callable[[int, Table, str], None] = _log_loss,
    ) -> None:
        """Lane `number` prefers the edge node at that place. It keeps blocks for `window_s`, up to
        `max_bytes`.
        """
        if not edge_nodes:
            raise InputError("A lane needs edge nodes to send to. Add at least two to the cluster file.")
        home = edge_nodes[number % len(edge_nodes)]
        self._nodes = [home, *in_order_of_preference(home, edge_nodes)]
        self._host = host
        self._number = number % (1 << 16)
        self._on_saved, self._on_lost = on_saved, on_lost
        self._outbox = Outbox(window_s, max_bytes)
        self._dialling = Dialling([node.threads for node in self._nodes])
        self._conversations: list[list[asyncio.Task[NoReturn]]] = [[] for _ in self._nodes]
        self._used: set[int] = set()  # The nodes that were given a block since the last tick.
        self._tickets = itertools.count()
        self._idle: dict[Channel, asyncio.Future[Block]] = {}
        self._settled = asyncio.Event()
        self._trouble = ""
        self._stack = AsyncExitStack()

    @property
    def unsettled_blocks(self) -> int:
        return len(self._outbox.blocks)

    @property
    def resent_blocks(self) -> int:
        return self._outbox.resent_blocks

    def offer(self, run: int, info: Table, pixels: Pixels | Callable[[], Pixels]) -> None:
        """Queue frames that are saved or lost together. Never waits: when the buffer is full, the oldest are
        lost.

        `info` is a `FRAME_INFO` row for each frame. Neither it nor the pixels may change until the block is
        settled. A function in place of pixels is called on another thread, each time that the block is sent.
        """
        if info.dtype != FRAME_INFO or not 1 <= len(info) <= MAX_FRAMES_A_BLOCK:
            raise InputError(
                f"`info` must be an array of 1 to {MAX_FRAMES_A_BLOCK} FRAME_INFO rows, one a frame."
            )
        ticket = next(self._tickets)
        size_bytes = 0
        if not callable(pixels):
            size_bytes = sum(part.nbytes for part in pack(ticket, run, info, pixels)[1])
        self._outbox.add(Block(ticket, run, info, pixels, size_bytes, self._host.now()))
        self._age_out()
        self._hand_out()

    async def ready(self) -> None:
        """Wait until some edge node takes frames."""
        while not self._outbox.healthy_nodes(self._host.now()):
            await asyncio.sleep(TICK_S)

    async def flush(self, unsettled_blocks: int = 0) -> None:
        """Wait until at most this many blocks are unsettled. A source that can wait, such as a file, paces by
        it.
        """
        while self.unsettled_blocks > unsettled_blocks:
            self._settled.clear()
            await self._settled.wait()

    async def run(self) -> None:
        """Send until cancelled. `async with` does this in the background."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    self._dial(tasks)
                    await asyncio.sleep(TICK_S)
                    self._outbox.find_overdue(self._host.now())
                    self._age_out()
                    self._hand_out()
        finally:
            for block in self._outbox.age_out(float("inf")):
                self._lose(block, "The lane was closed first.")

    async def __aenter__(self) -> Self:
        tasks = await self._stack.enter_async_context(asyncio.TaskGroup())
        self._stack.callback(tasks.create_task(self.run()).cancel)
        return self

    async def __aexit__(self, *_: Any) -> None:
        await self._stack.aclose()

    def _dial(self, tasks: asyncio.TaskGroup) -> None:
        now, in_use = self._host.now(), self._outbox.nodes_in_use() | self._used
        self._used.clear()
        for place, count in enumerate(self._dialling.wanted(self._outbox.healthy_nodes(now), in_use, now)):
            running = self._conversations[place]
            while len(running) < count:
                running.append(
                    tasks.create_task(keep_trying(partial(self._converse, place, self._nodes[place])))
                )
            while len(running) > count:
                running.pop().cancel()

    async def _converse(self, place: int, node: Node) -> None:
        async with asyncio.timeout(SILENCE_S):
            connection = await self._host.connect(node.second_address, threaded=True)
        channel = Channel(place)
        self._outbox.channels.append(channel)
        try:
            with closing(connection):
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._send(channel, connection))
                    while True:
                        self._hear(channel, expect(await receive_within(connection, SILENCE_S), BlockAnswers))
        finally:
            self._idle.pop(channel, None)
            self._outbox.closed(channel)
            self._hand_out()

    async def _send(self, channel: Channel, connection: Connection) -> None:
        while True:
            await connection.drain()
            self._idle[channel] = waiting = asyncio.get_running_loop().create_future()
            self._hand_out()
            block = await waiting
            pixels = await self._host.offload(block.pixels) if callable(block.pixels) else block.pixels
            try:
                message, payload = pack(block.ticket, block.run, block.info, pixels)
            except InputError as error:
                self._reject(channel, block.ticket, str(error))
                continue
            self._outbox.sent(channel, sum(part.nbytes for part in payload))
            message = replace(
                message, overloaded=self._outbox.overloaded(self._host.now()), lane=self._number
            )
            connection.send(message, *payload)

    def _hand_out(self) -> None:
        idle = (channel for channel, waiting in self._idle.items() if not waiting.done())
        for channel, block in self._outbox.assign(idle, self._host.now()):
            self._idle.pop(channel).set_result(block)
            self._used.add(channel.node)

    def _hear(self, channel: Channel, answers: BlockAnswers) -> None:
        now = self._host.now()
        channel.credit_bytes, channel.troubled = answers.credit_bytes, bool(answers.trouble)
        self._trouble = answers.trouble or ("" if answers.saved else self._trouble)
        for ticket in answers.saved:
            if block := self._outbox.saved(channel, ticket, now):
                self._on_saved(block.run, block.info)
                self._settled.set()
        for ticket in answers.refused:
            self._outbox.refused(channel, ticket, now)
        for ticket, reason in answers.rejected:
            self._reject(channel, ticket, reason)
        # What a mere heartbeat changes can wait for the next tick.
        if answers.saved or answers.refused or answers.rejected:
            self._hand_out()

    def _reject(self, channel: Channel, ticket: int, reason: str) -> None:
        if block := self._outbox.rejected(channel, ticket):
            self._lose(block, reason)

    def _age_out(self) -> None:
        for block in self._outbox.age_out(self._host.now()):
            self._lose(block, f"No edge node acknowledged them in time. {self._trouble}".strip())

    def _lose(self, block: Block, reason: str) -> None:
        self._on_lost(block.run, block.info, reason)
        self._settled.set()
