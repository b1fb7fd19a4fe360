"""The two-copy log as its users see it: follow a node, save records, fetch a batch."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress
from typing import NamedTuple

import zstandard
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.members import Stage
from beamloop.errors import BeamloopError, Corrupt, Refused
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.calls import Caller, expect, receive_within, session
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.storage.batch import Batch, parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.bulk_fetch import CALL_TIMEOUT_S, BulkFetcher
from beamloop.storage.copies import ask_holdings, require_name
from beamloop.storage.hedge import first_success
from beamloop.storage.protocol import (
    BatchSaved,
    FetchBatches,
    Fetched,
    Followed,
    FollowLog,
    Holdings,
    SaveBatch,
)

SILENCE_S = 2.0
HEDGE_AFTER_S = 0.3


class Delivery(NamedTuple):
    """The batches that a node sends to a follower in one packet."""

    batches: list[tuple[BatchId, Records]]  # Synced on this node. Rows and details, without pixels.
    caught_up: bool  # The node has now sent all that it can advertise.


async def follow(
    host: Host,
    node: Node,
    have: BatchSet,
    kinds: Sequence[Kind] = tuple(Kind),
    *,
    pause_s: float = 0.0,
) -> AsyncGenerator[Delivery, None]:
    """Each batch that `node` holds or comes to hold, once, except those in `have`.

    New batches go first, and older ones fill the gaps, oldest first. An idle node sends an empty delivery ten
    times a second. It ends only by raising `Unreachable`; call it again with what you have by then. To leave
    it early, wrap it in `contextlib.aclosing`.

    `pause_s` between deliveries makes them fewer and larger.
    """
    async with aclosing(follow_unparsed(host, node, FollowLog(have, tuple(kinds), pause_s))) as packets:
        async for payload, caught_up in packets:
            yield Delivery([(batch.header.id, batch.records()) for batch in parse_all(payload)], caught_up)


async def follow_unparsed(
    host: Host, node: Node, request: FollowLog
) -> AsyncGenerator[tuple[memoryview, bool], None]:
    """As `follow`, with each delivery's batches as they lie in the packet."""
    expander = zstandard.ZstdDecompressor().decompressobj()
    async with session(host, node.address, replace(request, expands=True)) as connection:
        while True:
            packet = await receive_within(connection, SILENCE_S)
            followed = expect(packet, Followed)
            require_name(node, followed.name)
            if node.role == "edge":
                host.membership.members.learn(followed.members)
            try:
                payload = (
                    memoryview(expander.decompress(packet.payload)) if followed.compressed else packet.payload
                )
            except zstandard.ZstdError as error:
                raise Corrupt(f"The compressed batches of {node.name} are damaged: {error}") from None
            yield payload, followed.caught_up


class LogClient:
    """Saves batches in the two-copy log, and fetches them.

    Calls may run concurrently. Each turns to another node when one is slow, silent or refuses.

    `nodes` are those of the cluster file. It follows the changes to them that the host knows of.
    """

    def __init__(self, host: Host, nodes: Sequence[Node]) -> None:
        self._members = host.membership.members
        self._nodes = ByNode(self._members, nodes, lambda node: node)
        self._callers = ByNode(self._members, nodes, lambda node: Caller(host, node.address))
        self._savers = host.random.sample(
            list(self._callers), len(self._callers)
        )  # The last that succeeded comes first.
        self.fetch_many = BulkFetcher(host, self._callers, self.holdings).fetch

    async def save(self, records: Records, hedge_after_s: float = HEDGE_AFTER_S) -> BatchId:
        """Returns once two nodes have synced them. They may also be stored again under other ids.

        Raises `Unreachable` when every node has failed. They may then be stored or not, and it is safe to try
        again.
        """
        parts = Batch.of(BatchId(0, 0), [records]).parts()

        async def save_on(name: str) -> BatchSaved:
            return await self._callers[name].call(SaveBatch(), BatchSaved, *parts, timeout_s=CALL_TIMEOUT_S)

        names = dict.fromkeys([*self._savers, *self._callers])
        savers = [name for name in names if self._members.known.stage(name) == Stage.ACTIVE]
        name, saved = await first_success(savers, save_on, hedge_after_s, "No node could save two copies")
        self._savers = [name, *(other for other in self._savers if other != name)]
        return saved.batch

    async def fetch(
        self,
        batch: BatchId,
        rows: Sequence[int] | None = None,
        *,
        pixels: bool = False,
        holders: Sequence[str] = (),
        patient: bool = False,
    ) -> Records:
        """A batch, or the rows at the given places in it. The nodes named in `holders` are asked first.

        A `patient` reader, such as an export, is slowed while the edge's network is full.
        Raises `Unreachable` if no node gave it, which does not prove that it is lost.
        """
        request = FetchBatches([batch], pixels, None if rows is None else [int(row) for row in rows], patient)

        async def fetch_from(name: str) -> tuple[Records, float]:
            packet = await self._callers[name].exchange(request, timeout_s=CALL_TIMEOUT_S)
            rest_s = expect(packet, Fetched).rest_s
            for found in parse_all(packet.payload):
                if not found.pixels_intact():
                    raise Corrupt("its pixels fail their checksum")
                return found.records(), rest_s
            raise Refused("it has no readable copy" + " with pixels" * pixels)

        names = list(dict.fromkeys([*holders, *self._callers]))
        _, (records, rest_s) = await first_success(
            names, fetch_from, HEDGE_AFTER_S, f"No node gave batch {batch}"
        )
        if rest_s:
            await asyncio.sleep(rest_s)
        return records

    async def holdings(self, timeout_s: float = 1.0) -> dict[str, Holdings | None]:
        """What each node holds now, by name. None means unknown, as when another node answers at its address."""

        answers: dict[str, Holdings | None] = {}

        async def ask(name: str) -> None:
            answers[name] = None
            with suppress(BeamloopError):
                answers[name] = held = await ask_holdings(self._callers[name], self._nodes[name], timeout_s)
                if self._nodes[name].role == "edge":
                    self._members.learn(held.members)

        # An answer may name nodes that were not known.
        while unasked := [name for name in self._callers if name not in answers]:
            await asyncio.gather(*map(ask, unasked))
        return {name: answers[name] for name in self._callers}

    def close(self) -> None:
        for caller in self._callers.ever():
            caller.close()
