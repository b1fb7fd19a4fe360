"""Counts the hits whose pixels lie on one edge node, and keeps them from being called lost.

A node whose network is full keeps whole records, and makes their second copies later. The ledger takes no batch that
only one node holds. So while rows wait for their pixels, it asks the nodes what they hold, and reads their tables.
"""

import asyncio
from collections import Counter
from contextlib import aclosing, suppress
from typing import NoReturn

from beamloop.config.cluster import Node
from beamloop.errors import BeamloopError
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.ingest.loss_rescan import of_kind
from beamloop.ledger.ledger_state import LedgerState
from beamloop.model.records import BatchId, Kind, RowFlag
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow

LOOK_EVERY_S = 0.1
ASK_EVERY_S = 1.0


class SingleCopies:
    def __init__(self, host: Host, accounts: LedgerState, edge_log: LogClient) -> None:
        self._host, self._accounts, self._edge_log = host, accounts, edge_log
        self._seen = BatchSet()  # Those that were on one node at the last look.
        self._place: Place | None = None  # No sender held pixels of frames before it then.
        self._read = BatchSet()  # The keys of `_hits`.
        self._hits: dict[BatchId, Counter[int]] = {}  # By epoch.
        self._totals = Counter[int]()

    async def run(self) -> NoReturn:
        tally = self._accounts.tally
        while True:
            place = self._accounts.past_sending_pixels()
            if asked := tally.awaits_pixels() or bool(self._totals):
                place = await self._look(place)
            for number, hits in self._totals.items():
                if hits != (book := tally.books[number]).hits_on_one_node:
                    book.hits_on_one_node = hits
                    tally.touch(number)
            self._totals = +self._totals
            if place:
                epochs = (tally.books[number].epoch for number in self._totals)
                tally.expire_pixels(min([place, *(Place(it.run, it.first_frame) for it in epochs)]))
            await asyncio.sleep(ASK_EVERY_S if asked else LOOK_EVERY_S)

    async def _look(self, place: Place | None) -> Place | None:
        """Returns the `place` of the look before, if all that the nodes held alone then has been read or copied."""
        accounts, answers = self._accounts, await self._edge_log.holdings()
        holdings = {name: it for name, it in answers.items() if it and name in accounts.following.nodes}
        single = of_kind(BatchSet.union(it.whole for it in holdings.values()), Kind.FRAMES)
        single = single - accounts.reports.counted() - accounts.following.deferred
        self._seen, lasting = single, single & self._seen  # Most have their second copy a moment later.
        for batch in self._read - single:
            self._totals.subtract(self._hits.pop(batch))
        self._read = self._read & single
        for name, held in holdings.items():
            if wanted := (lasting & held.whole) - self._read:
                with suppress(BeamloopError):
                    await self._read_from(accounts.following.nodes[name], held.batches - wanted, wanted)
        before, self._place = self._place, place
        return None if lasting - self._read else before

    async def _read_from(self, node: Node, others: BatchSet, wanted: BatchSet) -> None:
        async with aclosing(follow(self._host, node, others, [Kind.FRAMES])) as deliveries:
            async for delivery in deliveries:
                for batch, records in delivery.batches:
                    frames = records.rows["frame"][records.rows["flags"] & RowFlag.HIT.value != 0]
                    if (
                        batch in wanted
                        and (hits := self._accounts.tally.by_epoch(records.run, frames)) is not None
                    ):
                        self._hits[batch] = hits
                        self._read.add(batch)
                        self._totals.update(hits)
                if delivery.caught_up:
                    return
