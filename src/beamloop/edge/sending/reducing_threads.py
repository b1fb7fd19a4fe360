"""Gives a lane's admitted blocks to its threads, as many at once as its share of the machine allows."""

import asyncio
import math
from collections.abc import Callable, Sequence
from operator import sub
from typing import Any, NoReturn

from beamloop.edge.protocol import MAX_BLOCK_BYTES
from beamloop.edge.reduce_block import HUNG_AFTER_S, keeping
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.lane_reducer import LaneReducer
from beamloop.edge.sending.near_miss_policy import NearMissPolicy
from beamloop.edge.sending.outbox import Outbox
from beamloop.edge.sending.readers import Readers
from beamloop.edge.sending.reducing import CallSharing, Reduced, reduce_blocks
from beamloop.net.host import Host

TIMED_OVER_S = 0.2  # Of the latest calls.
WAITING_SHARE = 0.1  # Of a call. Threads that lately wait longer for a core would gain if others left it.

Outcome = Reduced | Exception | None  # None: there is no reducer for the block.


class ReducingThreads:
    """`on_done` gets the blocks of a call, each with its outcome."""

    def __init__(
        self,
        host: Host,
        outbox: Outbox,
        reducer: LaneReducer,
        near_misses: NearMissPolicy,
        readers: Readers,
        on_done: Callable[[list[tuple[Block, Outcome]]], None],
    ) -> None:
        self._host, self._outbox, self._reducer, self._near_misses = host, outbox, reducer, near_misses
        self._readers, self._on_done = readers, on_done
        self._sharing = CallSharing(outbox.threads, outbox.held.window_s)
        self._tasks: asyncio.TaskGroup | None = None
        self._busy = 0
        self._last_call = 0.0, 0.0  # When it began, and when it ended.
        # The share of a call for which its thread wants a core. It wants none while a sender's function sleeps.
        self._demand = 1.0
        self._waiting = 0.0  # The share for which it wants one, and has none.

    @property
    def wait_for_cores(self) -> bool:
        return self._waiting > WAITING_SHARE

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as self._tasks:
            try:
                self.start_work()
                await asyncio.Future()
            finally:
                self._tasks, self._busy = None, 0
        raise AssertionError

    def start_work(self) -> None:
        """Call it whenever a block may have become due."""
        if not self._outbox.held.raw:
            return
        allowed = min(self._outbox.threads, self._outbox.cores / self._demand)
        while self._tasks and self._busy < allowed and (blocks := self._take(allowed)):
            self._busy += 1
            self._tasks.create_task(self._work_on(blocks))

    def _take(self, allowed: float) -> list[Block]:
        """One thread's share of the blocks that wait, up to about the size of the largest block."""
        now, outbox = self._host.now(), self._outbox
        # Threads that never wait for a core take none from the node, whatever makes its answers late.
        threads, share = math.ceil(allowed), self.wait_for_cores * self._cores_in_use(now) / allowed
        if self._reducer.reducer is None or not (first := outbox.take_to_reduce(now, share)):
            return []
        blocks, most = (
            [first],
            min(self._sharing.most_blocks(now), threads, 1 + len(outbox.held.raw) // threads),
        )
        room_frames = MAX_BLOCK_BYTES // (outbox.frame_bytes or MAX_BLOCK_BYTES)
        while len(blocks) < most and (room_frames := room_frames - len(blocks[-1].info)) >= len(first.info):
            if not (block := outbox.take_to_reduce(now, share)):
                break
            blocks.append(block)
        return sorted(blocks, key=lambda block: block.ticket)

    def _cores_in_use(self, now: float) -> float:
        """With one more call. A lone thread counts by the share of time that it works, so a small lane never stops."""
        began_at, ended_at = self._last_call
        return self._busy + 1 if self._busy else (ended_at - began_at) / max(now - began_at, 1e-9)

    async def _work_on(self, blocks: list[Block]) -> None:
        began_at = self._host.now()
        try:
            async with asyncio.timeout(self._sharing.patience_s if len(blocks) > 1 else None):
                for reducer, alike in (groups := self._reducer.reducers_for(blocks)):
                    await self._reduce(reducer, alike)
        except TimeoutError:  # One slow block must not cost the others their window.
            self._sharing.stop_until(self._host.now() + self._outbox.held.window_s)
            for _, unfinished in groups:
                while unfinished:  # So that the thread reads no more of them.
                    self._outbox.put_back(unfinished.pop(), self._host.now())
        else:
            self._sharing.note_call(len(blocks), self._host.now() - began_at)
        self._busy, self._last_call = self._busy - 1, (began_at, self._host.now())
        self.start_work()

    async def _reduce(self, reducer: Any, blocks: list[Block]) -> None:
        """Reduce them in one call, and then empty the list."""
        outcomes: Sequence[Outcome] = [None] * len(blocks)
        try:
            if reducer:
                policy, now = self._near_misses, self._host.now()
                # The near misses of a change that is due may be the next epoch's hits, so they give way to none.
                is_due = self._reducer.change_is_due
                reducer = keeping(
                    reducer, in_doubt=policy.in_doubt(now) or is_due, has_room=policy.has_room(now) or is_due
                )
                if rows_only := self._outbox.spares_pixels(blocks, now) and hasattr(
                    reducer, "without_pixels"
                ):
                    reducer = reducer.without_pixels()
                async with asyncio.timeout(HUNG_AFTER_S):
                    outcomes = await self._readers.compute(blocks, self._reduce_and_time, reducer, blocks)
                if rows_only:
                    outcomes = [
                        it._replace(rows_only=True) if isinstance(it, Reduced) else it for it in outcomes
                    ]
        except TimeoutError:
            self._reducer.note_hang(blocks[0])
        except Exception as error:  # No thread could be started, for example.
            outcomes = [error] * len(blocks)
        if any(isinstance(outcome, Reduced) and outcome.buffer_reused for outcome in outcomes):
            self._sharing.stop_until(math.inf)
        done = list(zip(blocks, outcomes, strict=True))
        blocks.clear()
        self._on_done(done)

    def _reduce_and_time(self, reducer: Any, blocks: list[Block]) -> Sequence[Outcome]:
        began_at, before_s = self._host.now(), self._host.processor_times_s()
        outcomes = reduce_blocks(reducer, blocks)
        ran_s, waited_s = map(sub, self._host.processor_times_s(), before_s)
        if ran_s > 0 and (took_s := self._host.now() - began_at) > 0:
            weight = min(took_s / TIMED_OVER_S, 0.5)
            self._demand += weight * (min((ran_s + waited_s) / took_s, 1.0) - self._demand)
            self._waiting += weight * (waited_s / took_s - self._waiting)
        return outcomes
