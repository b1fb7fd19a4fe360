"""The sender library: one detector lane, which gets each frame saved twice or says that it could not.

    async with Lane(host, cluster.nodes("edge"), number=0, window_s=5.0, on_saved=...) as lane:
        lane.offer(run, info, Loan(pixels))
        await lane.flush()

It reduces frames where they lie, on threads of its own, and sends only their records. Until it has the edge nodes'
reducer it sends raw frames, and so it does with the blocks that its threads do not get to. Every block that is offered
ends in exactly one call of `on_saved` or `on_lost`. A lost block may still be counted, since the rows and peaks of one
that is late are saved ahead of its pixels.
"""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, closing
from functools import partial
from typing import Any, NoReturn, Self

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.edge.loans import FrameRing, Loan
from beamloop.edge.packing import Packed, Pixels, has_pixels, pack, pack_tags, sealed
from beamloop.edge.protocol import (
    BEHIND_TOLD_EVERY_S,
    MAX_FRAMES_A_BLOCK,
    ROWS_AHEAD_AFTER_S,
    BlockAnswers,
    DamagedOnTheWay,
    LaneState,
    RecordBlock,
)
from beamloop.edge.reduce_block import HUNG_AFTER_S, quick_fingerprint, ring_height_of
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.channel import Channel
from beamloop.edge.sending.delay import Delay
from beamloop.edge.sending.dialling import Dialling
from beamloop.edge.sending.lane_reducer import Build, LaneReducer
from beamloop.edge.sending.losses import Losses
from beamloop.edge.sending.near_miss_policy import NearMissPolicy
from beamloop.edge.sending.outbox import Assignment, Outbox
from beamloop.edge.sending.ranking import ranked
from beamloop.edge.sending.readers import Readers
from beamloop.edge.sending.reducing import Overwritten, Reduced, read_with_fingerprint
from beamloop.edge.sending.reducing_threads import Outcome, ReducingThreads
from beamloop.edge.sending.rows_ahead import RowsAhead
from beamloop.edge.settings import setup_transfer
from beamloop.errors import InputError
from beamloop.model.alarms import Alarm, as_sent
from beamloop.model.records import FRAME_INFO, Table
from beamloop.model.values import Values, pack_values
from beamloop.net.calls import expect, keep_trying, receive_within
from beamloop.net.host import Connection, Host
from beamloop.science.geometry.layout import possible_energies
from beamloop.storage.rate_meter import RateMeter

log = logging.getLogger(__name__)

TICK_S = 0.025
SILENCE_S = 2.0
REDUCER_WITHIN_S = 10.0  # How long `ready` waits for it. The first use on a machine compiles it.
ALARMS_EVERY_S = 1.0
HASHING_SHARE = 0.1  # Of the time. While hashing takes less, every block is kept, in case the lane speeds up.
_NEVER_WAITED_FOR = 1 << 62  # As the news that a lane without threads has followed.
SHED = "They came faster than frames could be saved, and newer ones went first."
_DEADLY = (
    "Three edge nodes in a row died while they had these frames, which may have crashed the reducer. "
    "If the nodes' logs show a crash, please report this as a bug."
)
_CLOSED = "The lane was closed first."
_OVERWRITTEN = (
    "Their pixels were changed while the lane was using them. Leave them alone until they are settled."
)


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
        threads: int | None = None,
        on_saved: Callable[[int, Table], None] = lambda run, info: None,
        on_lost: Callable[[int, Table, str], None] = _log_loss,
        on_reduced: Callable[[int, Table], None] | None = None,
        rows_after_s: float = ROWS_AHEAD_AFTER_S,
        build: Build = setup_transfer.build,
    ) -> None:
        """Lane `number` prefers the edge node at that place. It keeps pixels for `window_s`, and pixels and
        records up to `max_bytes`. It reduces on `threads`: by default as many as the cluster file gives that node, or
        else one for each core. It never has more than it has cores. With 0 it sends raw frames.
        `on_reduced` is told when a block's pixels are needed no more, since its record is held.
        Rows go ahead of their pixels once a record has been unsaved for `rows_after_s`.
        `build` stands in for what makes the real reducer.
        """
        if not edge_nodes:
            raise InputError("A lane needs edge nodes to send to. Add at least two to the cluster file.")
        self._members, self._rank = host.membership.members, partial(ranked, listed=edge_nodes, number=number)
        self._ranked_by = self._members.known
        self._nodes = self._rank(self._ranked_by)
        home = self._nodes[0]
        self._host = host
        self._number = number % (1 << 16)
        self._on_saved, self._on_lost, self._on_reduced = on_saved, on_lost, on_reduced
        self._outbox = Outbox(window_s, max_bytes)
        self._held, self._outbox.on_pixels_released = self._outbox.held, self._tell_reduced
        self._rows = RowsAhead(host, self._outbox, self._nodes, self._number, rows_after_s)
        self._losses = Losses(self._number, self._outbox, self._nodes)
        self._near_misses = NearMissPolicy(self._held)
        self._outbox.threads = min((home.threads or host.cores) if threads is None else threads, host.cores)
        self._reducer = LaneReducer(host, self._nodes, build, self._follow)
        self._outbox.in_doubt_from = self._reducer.in_doubt_from
        self._turn_told = 0, 0.0  # The latest generation, and its `turn_told_within_s`.
        self._readers = Readers(host)
        self._threads = ReducingThreads(
            host, self._outbox, self._reducer, self._near_misses, self._readers, self._note_reduced
        )
        self._connections: dict[Channel, Connection] = {}
        self._alarms: tuple[Alarm, ...] = ()
        self._alarms_read_at = self._told_behind_at = -math.inf
        self._dialling = Dialling([node.threads or self._host.cores for node in self._nodes])
        self._conversations: list[list[asyncio.Task[NoReturn]]] = [[] for _ in self._nodes]
        self._used: set[int] = set()  # The nodes that were given a block since the last tick.
        self._tickets, self._hashing_us = itertools.count(), RateMeter()
        self._idle: dict[Channel, asyncio.Future[Assignment]] = {}
        self._settled = asyncio.Event()
        self._closed = False
        self._stack = AsyncExitStack()

    @property
    def unsettled_blocks(self) -> int:
        return self._outbox.unsettled_blocks

    @property
    def resent_blocks(self) -> int:
        return self._outbox.resent_blocks

    @property
    def record_bytes(self) -> int:
        """The memory that its records take."""
        return self._held.record_bytes

    @property
    def reducer(self) -> Any:
        """The edge nodes' reducer, or None while the lane lacks it."""
        return self._reducer.reducer

    def reducer_at(self, run: int, frame: int) -> Any:
        """The one that was in force when this frame was captured, or None if the lane lacks it."""
        return self._reducer.at(run, frame)

    @property
    def saves_only_rows(self) -> bool:
        """Whether the edge nodes take rows, and none takes pixels, as when their disks are full."""
        return self._outbox.takes_only_rows

    def ring(self, n_slots: int, shape: tuple[int, int], dtype: npt.DTypeLike) -> FrameRing:
        """Buffers for this lane's frames. When it is full and frames are being done, the least useful gives way."""
        return FrameRing(n_slots, shape, dtype, self._make_room)

    def offer(
        self,
        run: int,
        info: Table,
        pixels: Loan | Pixels | Callable[[], Pixels],
        *,
        tags: npt.ArrayLike | None = None,
        values: Values | None = None,
        jungfrau_settings: tuple[int, ...] = (),
        taken_after: float | None = None,
    ) -> None:
        """Queue frames that are saved or lost together. Never waits for room: when the buffer is full, some are lost.

        `info` is a `FRAME_INFO` row for each frame. It is copied. Pixels that are not a `Loan` are hashed twice, and
        may not change until the block is settled. A function is called on another thread whenever they are needed.
        `tags` has, for each frame, the place of its tag among the cluster file's `names`.
        `values` has, by name, a number for each frame or one for all. They are copied, and saved with the rows.
        `jungfrau_settings` has the modules' `detSpec3`. The frames are lost unless their calibration fits them all.
        `taken_after` is for a source that counts frames only as they arrive: the earliest that these can have been
        captured, by the host's `now`. They are stored as hits if any settings since then make them hits.
        """
        loan = None
        if isinstance(pixels, Loan):
            loan, pixels = pixels, pixels.pixels
            loan.begin()
        try:
            block = self._new_block(run, info, pixels, loan, tags)
            if values:
                block.values = pack_values(info["frame"], values)
        except Exception:
            if loan:
                loan.end()
            raise
        block.jungfrau_settings, block.taken_after = tuple(map(int, jungfrau_settings)), taken_after
        if self._closed:
            self._lose(block, _CLOSED)
            return
        # Frames that are counted at the knob's energy wait until a turn before their capture would have been told.
        deferred = bool(self._turn_told[1] and np.isnan(possible_energies(info["photon_ev"])).any())
        self._held.add(block, deferred=deferred)
        if not (loan or callable(pixels)):
            self._hash_or_shed(block, pixels)
        self._age_out()
        self._hand_out()

    def _hash_or_shed(self, block: Block, pixels: Pixels) -> None:
        """In an overload, hashing blocks that will never be reduced would take the time that the others need."""
        began = self._host.now()
        if self._hashing_us.per_s(began) > HASHING_SHARE * 1e6 and self._held.raw.is_out_of_reach(
            block, began
        ):
            self._shed(block)
        else:
            block.fingerprint = quick_fingerprint(pixels, block.size_bytes)
            self._hashing_us.note(now := self._host.now(), round((now - began) * 1e6))

    def _new_block(
        self,
        run: int,
        info: Table,
        pixels: Pixels | Callable[[], Pixels],
        loan: Loan | None,
        tags: npt.ArrayLike | None,
    ) -> Block:
        if info.dtype != FRAME_INFO or not 1 <= len(info) <= MAX_FRAMES_A_BLOCK:
            raise InputError(
                f"`info` must be an array of 1 to {MAX_FRAMES_A_BLOCK} FRAME_INFO rows, one a frame."
            )
        ticket = next(self._tickets)
        block = Block(ticket, run, info.copy(), pixels, 0, self._host.now(), offered_info=info, loan=loan)
        if tags is not None:
            block.tags = pack_tags(tags, len(info))
        if not callable(pixels):
            block.size_bytes = pack(ticket, run, info, pixels).size_bytes
            self._outbox.frame_bytes = block.size_bytes // len(info)
        return block

    def release(self) -> bool:
        """Free the memory of a block that a node has synced once. Returns False if there is none."""
        self._near_misses.note_sender_short(self._host.now())
        self._admit(at_once=True)
        return self._outbox.release_a_kept(self._host.now())

    def shed(self) -> bool:
        """Give up the waiting block that is of least use, for a source that bounds its own memory.

        Returns False, and drops nothing, if no block waits, or if the edge nodes have saved none in the last second
        and take no rows alone either.
        """
        now = self._host.now()
        block = self._held.least_useful(now) if self._outbox.may_shed(now) else None
        if block:
            self._shed(block)
        return block is not None

    async def ready(self) -> None:
        """Wait until some edge node takes frames, first copies or rows, and then a little for the reducer."""
        while not (
            self._outbox.healthy_nodes(self._host.now())
            or self.saves_only_rows
            or any(it.keeps for it in self._outbox.channels)
        ):
            await asyncio.sleep(TICK_S)
        deadline = self._host.now() + REDUCER_WITHIN_S
        while not self._reducer.reducer and self._reducer.loading and self._host.now() < deadline:
            await asyncio.sleep(TICK_S)

    async def flush(self, unsettled_blocks: int = 0) -> None:
        """Wait until at most this many blocks are unsettled. A source that can wait, such as a file, paces by
        it.
        """
        while self.unsettled_blocks > unsettled_blocks:
            self._admit(at_once=True)
            self._settled.clear()
            await self._settled.wait()

    async def run(self) -> None:
        """Send until cancelled. `async with` does this in the background."""
        self._closed = False
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._reducer.run())
                tasks.create_task(self._rows.run())
                tasks.create_task(self._threads.run())
                while True:
                    self._rank_again()
                    self._dial(tasks)
                    await asyncio.sleep(TICK_S)
                    self._read_alarms()
                    self._tell_if_behind()
                    for block in self._outbox.remove_deadly(self._host.now()):
                        self._lose(block, _DEADLY)
                    self._outbox.find_overdue(self._host.now())
                    self._age_out()
                    self._hand_out()
        finally:
            self._close()

    async def __aenter__(self) -> Self:
        self._closed = False
        self._stack.push_async_callback(self._readers.finish)
        self._stack.callback(self._close)  # `run` may be cancelled before it has begun.
        tasks = await self._stack.enter_async_context(asyncio.TaskGroup())
        self._stack.callback(tasks.create_task(self.run()).cancel)
        return self

    async def __aexit__(self, *_: Any) -> None:
        await self._stack.aclose()

    def _close(self) -> None:
        self._closed = True
        for block in list(self._held.blocks.values()):
            if self._outbox.settle(block.ticket, self._host.now()):
                self._lose(block, _CLOSED)

    def _make_room(self, at_once: bool) -> None:
        """In a ring whose slots hold this lane's raw blocks."""
        self._near_misses.note_sender_short(now := self._host.now())
        self._admit(at_once=True)
        if not at_once or self._outbox.release_kept_pixels(now):
            return
        if self._held.raw and self._held.raw.moving(now):
            self._shed(self._held.raw.least_useful(now))

    def _shed(self, block: Block) -> None:
        self._near_misses.note_sender_short(now := self._host.now())
        self._outbox.shed(block, now)
        self._losses.note(block, now)
        self._lose(block, SHED)

    def _note_reduced(self, done: list[tuple[Block, Outcome]]) -> None:
        self._age_out()  # Pixels are to be trusted only within the window.
        for block, outcome in done:
            if isinstance(outcome, Overwritten):
                self._give_up(block, _OVERWRITTEN)
            elif not isinstance(outcome, Reduced):
                log.debug("sending a block raw, after %r", outcome)
                self._outbox.reduced(block, None, self._host.now())
            elif self._outbox.reduced(block, outcome.record, now := self._host.now()):
                self._outbox.frame_bytes = outcome.raw_bytes // len(block.info)
                self._rows.add(block, outcome.record)
                if lacks_pixels := outcome.rows_only and has_pixels(outcome.record):
                    self._outbox.shed(block, now)
                self._tell_reduced(block)
                if lacks_pixels:
                    self._lose(block, self._losses.note(block, now))
        self._hand_out()

    def _follow(self) -> None:
        """Act on the edge nodes' news, and tell them so once nothing is left to load."""
        self._outbox.reducing = self._reducer.reducer is not None
        self._threads.start_work()
        waiting = self._reducer.reducer and self._reducer.loading
        nearest = min(self._connections, key=lambda channel: channel.node, default=None)
        for channel, connection in self._connections.items():
            followed = channel.state.followed if waiting else channel.news_serial
            alarms, codes = as_sent(self._alarms if channel is nearest else ())
            state = LaneState(
                followed,
                alarms,
                alarm_codes=codes,
                generation=self._reducer.generation,
                ring=ring_height_of(self._reducer.reducer),
            )
            if not self._outbox.threads:
                state = (
                    LaneState(_NEVER_WAITED_FOR, alarms, alarm_codes=codes)
                    if state.alarms or channel.state.followed
                    else channel.state
                )
            if state != channel.state:
                channel.state = state
                connection.send(state)

    def _read_alarms(self) -> None:
        if self._host.now() >= self._alarms_read_at + ALARMS_EVERY_S:
            self._alarms_read_at = self._host.now()
            self._alarms = *self._reducer.alarms(), *self._losses.alarms(self._host.now())
            self._follow()

    def _tell_if_behind(self) -> None:
        """The nodes and workers on this machine then put off what can wait, and nodes share its cores among lanes."""
        now = self._host.now()
        if self._outbox.reducer_behind(now) and now >= self._told_behind_at + BEHIND_TOLD_EVERY_S:
            self._told_behind_at = now
            if self._threads.wait_for_cores:
                self._host.claim_cores()
            for channel, connection in self._connections.items():
                if channel.same_machine and not channel.number:
                    connection.send(replace(channel.state, behind=True, cores=self._host.core_numbers()))

    def _rank_again(self) -> None:
        """After a node was added or retired. What is under way to a node that changes its place is sent again."""
        if self._members.known is self._ranked_by:
            return
        self._ranked_by, before = self._members.known, list(self._nodes)
        self._nodes[:] = self._rank(self._ranked_by)  # The reducer has the same list.
        for place, running in enumerate(self._conversations):
            if before[place] != self._nodes[place]:
                while running:
                    running.pop().cancel()
        self._conversations += [[] for _ in self._nodes[len(before) :]]
        self._dialling = Dialling([node.threads or self._host.cores for node in self._nodes])

    def _dial(self, tasks: asyncio.TaskGroup) -> None:
        now, in_use = self._host.now(), self._outbox.nodes_in_use() | self._used
        self._used.clear()
        healthy, raw = self._outbox.healthy_nodes(now), self._outbox.sends_raw(now)
        for place, count in enumerate(self._dialling.wanted(healthy, in_use, now, raw=raw)):
            running = self._conversations[place]
            while len(running) < count:
                converse = partial(self._converse, place, self._nodes[place], len(running))
                running.append(tasks.create_task(keep_trying(converse)))
            needed = count
            for channel in (it for it in self._connections if it.node == place):
                channel.surplus = channel.number >= count
                needed = max(needed, channel.number + 1) if channel.in_use else needed
            while len(running) > needed:
                running.pop().cancel()

    async def _converse(self, place: int, node: Node, number: int) -> None:
        async with asyncio.timeout(SILENCE_S):
            same_machine = await self._host.is_local(node.second_address)
            delay = Delay(dialled_at=self._host.now())
            connection = await self._host.connect(node.second_address, threaded=True)
        channel = Channel(place, number=number, same_machine=same_machine, delay=delay)
        self._outbox.channels.append(channel)
        self._connections[channel], by_lane = connection, False
        try:
            with closing(connection):
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._send(channel, connection))
                    while True:
                        packet = await receive_within(connection, SILENCE_S)
                        if isinstance(packet.message, RecordBlock):
                            self._take_back(channel, Packed(packet.message, [packet.payload]))
                        else:
                            self._hear(channel, expect(packet, BlockAnswers))
        except asyncio.CancelledError:
            by_lane = True
            raise
        finally:
            self._idle.pop(channel, None)
            self._outbox.closed(channel, self._host.now(), by_lane=by_lane)
            del self._connections[channel]
            if all(other.node != place for other in self._connections):
                self._reducer.hear(place, None)
            self._follow()
            self._hand_out()

    async def _send(self, channel: Channel, connection: Connection) -> None:
        while True:
            await connection.drain()
            self._idle[channel] = waiting = asyncio.get_running_loop().create_future()
            self._hand_out()
            _, block, departure = await waiting
            with block.being_read():
                if packed := await self._packed(channel, block):
                    channel.sent_bytes += packed.size_bytes
                    message = replace(
                        packed.message,
                        overloaded=self._outbox.overloaded(self._host.now()),
                        lane=self._number,
                        tags=block.tags,
                        values=block.values,
                        departure=departure,
                    )
                    connection.send(message, *packed.payload)

    async def _packed(self, channel: Channel, block: Block) -> Packed | None:
        """None if it must not be sent. Raw pixels are read first, and only then known to have been read in time."""
        if isinstance(content := block.content, Packed):
            return content
        if content is None:  # It was settled meanwhile, or another node has kept it.
            self._outbox.withdraw(channel, block.ticket, self._host.now())
            return None
        try:
            async with asyncio.timeout(HUNG_AFTER_S):
                if callable(content) and block.loan:
                    pixels, before = await self._readers.compute([block], content), b""
                elif callable(content):
                    pixels, before = await self._host.compute(partial(read_with_fingerprint, content))
                else:
                    pixels, before = content, b""
            packed = sealed(pack(block.ticket, block.run, block.info, pixels))
            broken = block.loan_is_broken
            message = replace(
                packed.message,
                may_return=True,
                may_keep=channel.keeps,
                jungfrau_settings=block.jungfrau_settings,
                earliest_generation=self._reducer.earliest_generation(block),
                hits_wait=not self._near_misses.has_room(self._host.now()),
            )
            packed = packed._replace(message=message)
        except Exception as error:  # The sender's function may raise anything, or return anything.
            reason = (
                str(error) if isinstance(error, InputError) else f"Their pixels could not be read: {error!r}"
            )
            self._reject(channel, block.ticket, reason)
            return None
        if isinstance(
            block.content, Packed
        ):  # Another node has returned it, so its pixels may be in use again.
            return block.content
        before = block.fingerprint or before
        if broken or (before and quick_fingerprint(pixels, packed.size_bytes) != before):
            self._give_up(block, _OVERWRITTEN)
        self._age_out()
        if block.ticket not in self._held.unreduced:
            self._outbox.withdraw(channel, block.ticket, self._host.now())
            return None
        self._outbox.frame_bytes = packed.size_bytes // len(block.info)
        return packed

    def _hand_out(self) -> None:
        idle = (it for it, waiting in self._idle.items() if not (waiting.done() or it.surplus))
        for assignment in self._outbox.assign(idle, self._host.now()):
            self._idle.pop(assignment.channel).set_result(assignment)
            self._used.add(assignment.channel.node)
        self._threads.start_work()

    def _hear(self, channel: Channel, answers: BlockAnswers) -> None:
        now = self._host.now()
        channel.credit_bytes, channel.troubled = answers.credit_bytes, bool(answers.trouble)
        channel.takes_rows, channel.keeps = answers.takes_rows, answers.keeps
        channel.clock_offset_s = answers.clock_s - now
        self._outbox.hear(channel, answers.credit, now)
        self._members.learn(answers.members)
        said_after = channel.delay.said_after(answers.clock_s, channel.last_sent_at(answers.saved), now)
        self._near_misses.hear(channel.node, answers, said_after, now)
        # Nodes hear of a measured rate one after the other, so the lane heeds only one.
        if answers.rate_hz and all(other.node >= channel.node for other in self._connections):
            self._held.raw.set_pace(answers.rate_hz, answers.pattern_frames)
        self._losses.trouble = answers.trouble or ("" if answers.saved else self._losses.trouble)
        self._reducer.told_ring = answers.ring or self._reducer.told_ring
        self._reducer.generations.hear(answers.news, now - answers.generation_age_s)
        self._turn_told = max(self._turn_told, (answers.news.generation, answers.news.turn_told_within_s))
        if self._outbox.threads and answers.news.serial != channel.news_serial:
            channel.news_serial = answers.news.serial
            self._reducer.hear(channel.node, answers.news)
            self._follow()
        for ticket in answers.kept:
            self._outbox.kept(channel, ticket, now)
        for ticket in answers.saved:
            if block := self._outbox.saved(channel, ticket, now):
                self._rows.discard(ticket)
                block.end_loan()
                self._on_saved(block.run, block.reported_info)
                self._settled.set()
        if any(ticket in self._held.unreduced for ticket in answers.changed):
            self._connections[channel].send(DamagedOnTheWay())
        for ticket in answers.refused:
            self._outbox.refused(channel, ticket, now)
        for ticket, reason in answers.rejected:
            self._reject(channel, ticket, reason)
        # What a mere heartbeat changes can wait for the next tick.
        if answers.saved or answers.kept or answers.refused or answers.rejected:
            self._hand_out()

    def _take_back(self, channel: Channel, record: Packed) -> None:
        """The node has reduced a raw block and saved its rows. From here on it is a record like any other."""
        channel.heard_at = self._host.now()
        if block := self._outbox.returned(channel, record.message.ticket, record, self._host.now()):
            self._tell_reduced(block)
        self._hand_out()

    def _tell_reduced(self, block: Block) -> None:
        block.end_loan()
        if self._on_reduced:
            self._on_reduced(block.run, block.reported_info)

    def _reject(self, channel: Channel, ticket: int, reason: str) -> None:
        if block := self._outbox.rejected(channel, ticket, self._host.now()):
            self._rows.discard(ticket)
            self._lose(block, reason)

    def _admit(self, *, at_once: bool = False) -> None:
        if self._held.end_deferrals(0.0 if at_once else self._turn_told[1], self._host.now()):
            self._hand_out()

    def _age_out(self) -> None:
        self._admit()
        for block in self._outbox.age_out(self._host.now()):
            self._lose(block, self._losses.note(block, self._host.now()))

    def _give_up(self, block: Block, reason: str) -> None:
        if block.ticket in self._held.unreduced and self._outbox.settle(block.ticket, self._host.now()):
            self._lose(block, reason)

    def _lose(self, block: Block, reason: str) -> None:
        block.end_loan()
        self._on_lost(block.run, block.reported_info, reason)
        self._settled.set()
