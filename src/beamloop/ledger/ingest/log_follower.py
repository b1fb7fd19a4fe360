"""Reads every edge node's log, and hands on each batch once it counts."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import aclosing
from functools import partial

import numpy as np

from beamloop.config.cluster import Node
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.calls import keep_trying
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.storage.batch import Lot, parse_lots
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import follow_unparsed
from beamloop.storage.copies import enough_answered, failure_domains
from beamloop.storage.protocol import FollowLog

DOWN_AFTER_S = 1.0
FULL_PAUSE_S = 0.02
# Waking up costs more than folding, so the more nodes there are, the longer each waits between two deliveries.
# Rows wait for the watermark for about as long in any case.
NODES_AND_PAUSES_S = (0, 3, 8, 16, 32, 64), (0.0, 0.003, 0.025, 0.03, 0.05, 0.1)


class LogFollower:
    def __init__(
        self,
        host: Host,
        nodes: Sequence[Node],
        reports: TwoCopyQuorum,
        take: Callable[[Lot], None],
        full: Callable[[], bool],
    ) -> None:
        self.pause_s = float(np.interp(len(nodes), *NODES_AND_PAUSES_S))
        self.nodes = ByNode(host.membership.members, nodes, lambda node: node)
        self.deferred = BatchSet()  # Batches that count, and that `ledger.recovery.catch_up` fetches instead.
        self.deferred_news = BatchSet()  # Those of them that hold frames which no ledger has published.
        self._host = host
        self._reports = reports
        self._take = take
        self._full = full
        self._heard_at = dict.fromkeys(self.nodes, host.now())
        self._current: set[str] = set()  # Nodes that have sent all they held, since they were last dialled.
        self._repeat: set[str] = set()

    def down(self, for_s: float = DOWN_AFTER_S) -> list[str]:
        """The nodes that have been silent for longer than this."""
        now = self._host.now()
        return [name for name in self.nodes if now - self._heard_at.get(name, now) > for_s]

    def enough_without(self, silent: Collection[str]) -> bool:
        """Whether these lie in one failure domain, so that the others are taken to hold a copy of every batch."""
        return enough_answered(silent, failure_domains([*self.nodes.values()]) if len(silent) > 1 else ())

    def sight(self) -> int:
        """How many nodes this ledger is reading."""
        return 0 if self._full() else len(self.nodes) - len(self.down())

    def caught_up(self) -> bool:
        """Whether half or enough of the nodes answer, and those have sent all they held but the deferred batches.

        Silence never means complete.
        """
        down = self.down()
        waited_for, current = set(self.nodes).difference(down), self._current - self._repeat
        are_heard = 2 * len(down) <= len(self.nodes) or self.enough_without(down)
        return are_heard and waited_for <= current and not self._full()

    def accept_single_copy(self, batches: BatchSet) -> None:
        self._repeat.update(self._reports.accept_single_copy(batches))

    def await_again(self, batches: BatchSet) -> None:
        """Take these counted batches anew, from the first node that reports them."""
        self._reports.accepted -= batches
        self._reports.accept_single_copy(batches)
        self._repeat.update(self._heard_at)

    def take_deferred(self, batches: Iterable[tuple[BatchId, Records]]) -> None:
        accepted, taken = self._reports.accepted, BatchSet()
        for batch, records in batches:
            taken.add(batch)
            if batch not in accepted:
                self._take(Lot.of(batch, records))
        accepted.update(taken)
        for batch in taken:
            self.deferred.discard(batch)
            self.deferred_news.discard(batch)

    def undefer(self) -> None:
        """Take what is left of the deferred batches from any node that comes to report them."""
        self._reports.accept_single_copy(self.deferred)
        self.deferred, self.deferred_news = BatchSet(), BatchSet()
        self._repeat.update(self._heard_at)

    def start_afresh(self) -> None:
        """Dial every node again. `caught_up` then speaks of all that they held at this moment.

        Nodes that can be done without stay down. Silence of more may be this ledger's own pause.
        """
        stay_down = down if self.enough_without(down := self.down()) else []
        self._heard_at |= {name: self._host.now() for name in self._heard_at if name not in stay_down}
        self._repeat.update(self._heard_at)
        self._current.clear()

    async def run(self) -> None:
        self.start_afresh()
        await self.nodes.run_each(self._keep_following)

    async def _keep_following(self, node: Node) -> None:
        self._heard_at[node.name] = self._host.now()
        try:
            await keep_trying(partial(self._follow, node))
        finally:
            self._heard_at.pop(node.name, None)
            self._current.discard(node.name)

    async def _follow(self, node: Node) -> None:
        name, reports = node.name, self._reports
        wanted = partial(reports.report, name)
        while True:
            self._repeat.discard(name)
            self._current.discard(name)
            have = reports.accepted | self.deferred
            deliveries = follow_unparsed(self._host, node, FollowLog(have, tuple(Kind), self.pause_s))
            async with aclosing(deliveries):
                async for payload, caught_up in deliveries:
                    lots = parse_lots(payload, wanted)
                    self._heard_at[name] = self._host.now()
                    for lot in lots:
                        for batch in lot.batches:
                            reports.accepted.add(batch)
                        self._take(lot)
                    if name in self._repeat:
                        break
                    if caught_up:
                        self._current.add(name)
                    else:
                        # A backlog arrives without a pause, and must not keep results from being published.
                        await asyncio.sleep(0)
                    while self._full():
                        await asyncio.sleep(FULL_PAUSE_S)
