"""Fetches the rows and peaks of many batches, in one call to each node that holds some of them.

What the nodes last said that they hold decides who is asked. A node that is late, or lacks a batch, is passed over
for a while, and other holders are asked. No node is asked twice for one batch.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Mapping
from contextlib import suppress

from beamloop.errors import BeamloopError
from beamloop.model.records import BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.hedge import abandon
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, Holdings
from beamloop.storage.tables import FetchTables, JoinedTables, Tables, unpack_tables

CALL_TIMEOUT_S = 5.0
LATE_AFTER_S = 0.15
WAITS_WHEN_ALL_ARE_LATE = 6
PASS_OVER_S = 10.0
SURVEY_EVERY_S = 1.0  # The nodes are asked what they hold no more often than this.


class BulkFetcher:
    """Remembers which nodes hold each stream, and which were late."""

    def __init__(
        self,
        host: Host,
        callers: Mapping[str, Caller],
        holdings: Callable[[], Awaitable[Mapping[str, Holdings | None]]],
    ) -> None:
        self._host, self._callers, self._ask_holdings = host, callers, holdings
        self._holders: defaultdict[int, dict[str, BatchSet]] = defaultdict(dict)  # By stream.
        self._late_at = defaultdict[str, float](lambda: -math.inf)
        self._surveyed_at = -math.inf
        self._surveying = asyncio.Lock()

    async def fetch(self, batches: Iterable[BatchId]) -> AsyncGenerator[list[Tables], None]:
        """The batches that some node gives, in a few lots. That the others did not come does not prove them lost."""
        asked: dict[BatchId, tuple[str, ...]] = dict.fromkeys(batches, ())  # Of those still missing.
        calls: dict[asyncio.Task[Tables | None], str] = {}
        surveyed = False
        try:
            while asked:
                started = {
                    asyncio.create_task(self._call(name, share[first : first + MAX_BATCHES_A_FETCH])): name
                    for name, share in self._share_out(asked).items()
                    for first in range(0, len(share), MAX_BATCHES_A_FETCH)
                }
                calls |= started
                if started:
                    await _wait_for_most(started)
                elif calls:
                    await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
                elif surveyed:
                    return
                else:
                    await self._survey()
                    surveyed = True
                found = [tables for call in calls if call.done() and (tables := call.result())]
                for tables in found:
                    for batch in tables.batches:
                        asked.pop(batch, None)
                calls = {call: name for call, name in calls.items() if not call.done()}
                self._late_at |= dict.fromkeys(calls.values(), self._host.now())
                if found:
                    yield found
        finally:
            for call in calls:
                abandon(call)

    def _share_out(self, asked: dict[BatchId, tuple[str, ...]]) -> dict[str, list[BatchId]]:
        """Choose one more node for each batch that has a holder left, and note it in `asked`."""
        shares = defaultdict[str, list[BatchId]](list)
        prompt_since, ranked = self._host.now() - PASS_OVER_S, dict[int, list[tuple[str, BatchSet]]]()
        for batch, names in asked.items():
            if (holders := ranked.get(batch.stream)) is None:
                holders = ranked[batch.stream] = sorted(
                    self._holders[batch.stream].items(),
                    key=lambda holder: max(self._late_at[holder[0]], prompt_since),
                )
            for name, held in holders:
                if name not in names and batch in held and name in self._callers:
                    asked[batch] = (*names, name)
                    shares[name].append(batch)
                    break
        return shares

    async def _call(self, name: str, batches: list[BatchId]) -> Tables | None:
        tables = None
        with suppress(BeamloopError):
            packet = await self._callers[name].exchange(FetchTables(batches), timeout_s=CALL_TIMEOUT_S)
            tables = unpack_tables(expect(packet, JoinedTables), packet.payload)
        if tables is None or len(tables.batches) < len(batches):
            self._late_at[name] = self._host.now()
        return tables if tables and tables.batches else None

    async def _survey(self) -> None:
        async with self._surveying:
            if self._host.now() < self._surveyed_at + SURVEY_EVERY_S:
                return
            answers = await self._ask_holdings()
            self._surveyed_at = self._host.now()
            for name, holdings in answers.items():
                if holdings is None:
                    self._late_at[name] = self._surveyed_at
                    continue
                for stream, bounds in holdings.batches.bounds.items():
                    # A writer keeps its partner, so whoever holds a stream is likely to get its later batches too.
                    self._holders[stream][name] = BatchSet({stream: [*bounds[:-1], 1 << 62]})


async def _wait_for_most(calls: Mapping[asyncio.Task[Tables | None], str]) -> None:
    """When most nodes are late they are all busy, and asking their partners too would only make that last."""
    for _ in range(WAITS_WHEN_ALL_ARE_LATE):
        _done, late = await asyncio.wait(calls, timeout=LATE_AFTER_S)
        if len({calls[call] for call in late}) <= max(2, len(set(calls.values())) // 2):
            return
