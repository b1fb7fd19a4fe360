"""How the API process reads the edge nodes' logs, which keep every row for good."""

import asyncio
import math
from collections.abc import Callable, Collection, Coroutine
from typing import Any, NoReturn, TypeVar

from beamloop.config.cluster import Cluster, Node
from beamloop.model.records import FRAME_KINDS
from beamloop.net.host import Host
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import PROBE_TIMEOUT_S, Incomplete, RangeReader
from beamloop.storage.hedge import abandon
from beamloop.storage.protocol import AskRange
from beamloop.storage.streams import stream_kind

T = TypeVar("T")

PROBE_EVERY_S, PROBE_AWAITED_S = 0.5, 0.2
SUSPECT_AFTER_S = 0.5  # A question that takes longer may be waiting for a node that has stopped.
_BEYOND_ALL_RUNS = 1 << 62


class EdgeLogs:
    def __init__(self, host: Host, cluster: Cluster) -> None:
        self.host, self._cluster = host, cluster
        self._edges: list[Node] = []
        self._ranges = RangeReader(host, [])
        self._probed_at = -math.inf
        self._probe: asyncio.Task[None] | None = None
        self._newest: tuple[int, int] | None = None

    @property
    def silent(self) -> frozenset[str]:
        return frozenset(self._ranges.silent)

    async def ask(self, question: Callable[[RangeReader], Coroutine[Any, Any, T]]) -> T:
        """The question begins again without a node that stops meanwhile. Raises `Incomplete` if too many have."""
        try:
            while True:
                ranges = await self._reader()
                silent, task = self.silent, asyncio.create_task(question(ranges))
                try:
                    while self.silent <= silent:
                        if (await asyncio.wait([task], timeout=SUSPECT_AFTER_S))[0]:
                            return task.result()
                        await asyncio.wait([task, self._probing()], return_when=asyncio.FIRST_COMPLETED)
                        if task.done():
                            return task.result()
                finally:
                    abandon(task)
                await asyncio.wait([task])
        except Incomplete:
            self._probed_at = -math.inf
            raise

    async def newest_saved(self) -> tuple[int, int] | None:
        """The run and number of the newest frame that was saved before this call, whatever the epoch map knows."""
        await self.ask(self._find_newest)
        return self._newest

    def refuse_without(self, silent: Collection[str]) -> NoReturn:
        """Raises `Incomplete`. The next question tries these nodes again."""
        self._probed_at = -math.inf
        raise Incomplete(silent)

    def close(self) -> None:
        if self._probe:
            abandon(self._probe)
        self._ranges.close()

    async def _reader(self) -> RangeReader:
        """It follows the nodes that are added and retired, and now and then tries the silent ones again."""
        edges = self.host.membership.members.known.applied_to(self._cluster).nodes("edge")
        if edges != self._edges:
            self.close()
            self._edges, self._ranges = edges, RangeReader(self.host, edges, patient=True)
            self._probed_at, self._probe = -math.inf, None
        if self._probed_at == -math.inf:
            await asyncio.wait([self._probing()])
        elif self.silent and self.host.now() > self._probed_at + PROBE_EVERY_S:
            self._probed_at = self.host.now() + PROBE_TIMEOUT_S  # Only one question waits for this probe.
            await asyncio.wait([self._probing()], timeout=PROBE_AWAITED_S)
        return self._ranges

    def _probing(self) -> asyncio.Task[None]:
        async def probe() -> None:
            await self._ranges.probe()
            self._probed_at = self.host.now()

        if not self._probe or self._probe.done():
            self._probe = asyncio.create_task(probe())
        return self._probe

    async def _find_newest(self, ranges: RangeReader) -> None:
        """The last batches of each stream are read first, which mostly rules out all others."""

        def take(lot: Lot) -> None:
            if lot.records.kind in FRAME_KINDS and len(frames := lot.records.rows["frame"]):
                self._newest = max(self._newest or (0, 0), (lot.records.run, int(frames.max())))

        async def beyond() -> dict[str, BatchSet]:
            run, frame = self._newest or (0, -1)
            return await ranges.locate(AskRange(run, frame + 1, 0, _BEYOND_ALL_RUNS))

        held, count = await beyond(), 4
        unread = BatchSet.union(held.values())
        while True:
            last = BatchSet()
            for stream, first, end in (unread & BatchSet.union(held.values())).ranges():
                if stream_kind(stream) in FRAME_KINDS:
                    last.add_range(stream, max(first, end - count), end)
            if not last:
                return
            unread -= await ranges.read({name: its & last for name, its in held.items()}, take)
            held, count = await beyond() if unread else {}, 4 * count
