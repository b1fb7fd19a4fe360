"""Reads the rows and details of a range of frames from many nodes at once, however long their logs are.

A read is whole, or it raises `Incomplete`. A caller that can use less asks for a `partial` reader, and must pass on
what that lacks.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from itertools import islice

from beamloop.config.cluster import Node
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.records import Kind
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.storage.batch import Lot, parse_lots
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import enough_answered, failure_domains
from beamloop.storage.protocol import (
    MAX_BATCHES_A_FETCH,
    AskHoldings,
    AskRange,
    FetchBatches,
    Fetched,
    Holdings,
    InRange,
    Probe,
)
from beamloop.storage.streams import of_streams, stream_kind

CALL_TIMEOUT_S = 30.0
PROBE_TIMEOUT_S = 2.0
CALLS_A_NODE = 2
UNINDEXED_ACCEPTED = (
    4096  # With more, each range would read much of the log, so the node gets time to index them.
)


class Incomplete(Unreachable):
    """Some records are out of reach: they may lie on silent nodes, or were listed and not given."""

    def __init__(self, silent: Collection[str], unread_batches: int = 0) -> None:
        reasons = [f"The nodes listed {unread_batches:,} batches that none of them gave."] * bool(
            unread_batches
        )
        if silent:
            reasons.append(
                f"Records may lie on the nodes {', '.join(sorted(silent))}, which are not answering."
            )
        super().__init__(" ".join(reasons))
        self.silent = frozenset(silent)


def require_enough(silent: Collection[str], nodes: Sequence[Node]) -> None:
    """Raises `Incomplete` if all copies of a batch may be on the silent ones of these nodes."""
    if silent and (len(silent) == len(nodes) or not enough_answered(silent, failure_domains(nodes))):
        raise Incomplete(silent)


class RangeReader:
    """Reads the records of a range of frames from the nodes' logs.

    A node that fails is left out from then on, and others that hold its batches are asked instead.
    """

    def __init__(
        self, host: Host, nodes: Sequence[Node], *, patient: bool = False, partial: bool = False
    ) -> None:
        """A `patient` reader is slowed while the edge's network is full.

        A `partial` one never raises `Incomplete`. What it lacks is in `silent` and `unread`.
        """
        self.silent: set[str] = set()
        self.unread = BatchSet()  # The batches that `read` was asked for, and has not been given since.
        self._nodes, self._patient, self._partial = nodes, patient, partial
        self._host = host
        self._archives = {node.name for node in nodes if node.role == "archive"}
        self._callers = {node.name: Caller(host, node.address) for node in nodes}

    async def probe(self) -> None:
        """Find out anew which nodes are silent. A busy node may be slow to read, but it answers this at once."""

        async def answers(caller: Caller) -> bool:
            try:
                await caller.exchange(Probe(), timeout_s=PROBE_TIMEOUT_S)
            except BeamloopError:
                return False
            return True

        answered = await asyncio.gather(*map(answers, self._callers.values()))
        self.silent = {name for name, answer in zip(self._callers, answered, strict=True) if not answer}

    async def locate(self, request: AskRange) -> dict[str, BatchSet]:
        """By node: the batches that may have rows in the range."""

        async def ask(name: str) -> BatchSet:
            try:
                while True:
                    found = await self._callers[name].call(request, InRange, timeout_s=CALL_TIMEOUT_S)
                    if found.unindexed <= UNINDEXED_ACCEPTED:
                        return found.batches
                    await asyncio.sleep(0.5)
            except BeamloopError:
                self.silent.add(name)
                return BatchSet()

        names = [name for name in self._callers if name not in self.silent]
        held = dict(zip(names, await asyncio.gather(*map(ask, names)), strict=True))
        if not self._partial:
            require_enough(self.silent, self._nodes)
        return held

    async def without_pixels(self, held: dict[str, BatchSet]) -> BatchSet:
        """Those batches of frames in `held` that are trimmed on every node that answers."""
        if not self._archives:  # Whoever reads only the edge cannot tell.
            return BatchSet()
        bare = of_streams(BatchSet.union(held.values()), lambda stream: stream_kind(stream) == Kind.FRAMES)
        # The edge comes first, since the archive has a batch before the edge trims it.
        for name in sorted(held, key=self._archives.__contains__):
            if bare and name not in self.silent:
                try:
                    its = await self._callers[name].call(AskHoldings(), Holdings, timeout_s=CALL_TIMEOUT_S)
                    bare -= its.whole
                except BeamloopError:
                    self.silent.add(name)
        return bare

    async def read(
        self, held: dict[str, BatchSet], take: Callable[[Lot], None], bare: BatchSet | None = None
    ) -> BatchSet:
        """One checked copy of each batch in `held`, without pixels. Returns those that came.

        What was asked of a node is taken out of `held`, so another call reads each batch from another node.
        Those that are `bare` come as `Kind.ROWS`.
        """
        listed, came, bare = BatchSet.union(held.values()), BatchSet(), bare or BatchSet()

        async def drain(name: str, share: BatchSet, as_rows: bool) -> None:
            ids = iter(share)

            async def fetch_lots() -> None:
                while wanted := list(islice(ids, MAX_BATCHES_A_FETCH)):
                    while wanted and (
                        lots := await self._fetch(name, FetchBatches(wanted, patient=self._patient))
                    ):
                        for lot in lots:
                            take(
                                lot._replace(records=replace(lot.records, kind=Kind.ROWS)) if as_rows else lot
                            )
                        arrived = {batch for lot in lots for batch in lot.batches}
                        came.update(BatchSet.of(batch for batch in wanted if batch in arrived))
                        wanted = [batch for batch in wanted if batch not in arrived]

            await asyncio.gather(*(fetch_lots() for _ in range(CALLS_A_NODE)))

        while shares := self._share_out(held, came):
            for name, share in shares.items():
                held[name] -= share
            await asyncio.gather(*(drain(name, share - bare, False) for name, share in shares.items()))
            await asyncio.gather(*(drain(name, share & bare, True) for name, share in shares.items()))
        self.unread = (self.unread | listed) - came
        if not self._partial and (lacking := listed - came):
            raise Incomplete(self.silent, len(lacking))
        return came

    def close(self) -> None:
        for caller in self._callers.values():
            caller.close()

    def _share_out(self, held: dict[str, BatchSet], came: BatchSet) -> dict[str, BatchSet]:
        """Edge nodes come first, since trimming packs their rows together. Chance spreads many readers over them."""
        holders, shares = defaultdict[int, list[str]](list), defaultdict[str, BatchSet](BatchSet)
        for name, batches in held.items():
            for stream in batches.bounds if name not in self.silent else ():
                holders[stream].append(name)
        taken = came.copy()
        for stream, names in holders.items():
            for name in sorted(self._host.random.sample(names, len(names)), key=self._archives.__contains__):
                if share := BatchSet({stream: held[name].bounds[stream]}) - taken:
                    shares[name].update(share)
                    taken.update(share)
        return shares

    async def _fetch(self, name: str, request: FetchBatches) -> list[Lot]:
        if name in self.silent:
            return []
        try:
            packet = await self._callers[name].exchange(request, timeout_s=CALL_TIMEOUT_S)
            if rest_s := expect(packet, Fetched).rest_s:
                await asyncio.sleep(rest_s)
            return parse_lots(packet.payload, with_values=True)
        except BeamloopError:
            self.silent.add(name)
            return []
