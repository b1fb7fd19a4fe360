"""A second record of the epoch map and the commands, in the edge nodes' two-copy log.

Each change is witnessed before it is committed, so the witness knows all that the store ever held. An agent has one
entry under way at a time, and its first entry precedes its first watermark. So only a term's last entry can be one
that was never committed, and the next term's first entry then has the same sequence number and replaces it.
"""

import asyncio
from collections.abc import Sequence
from contextlib import aclosing, suppress

import msgspec
import numpy as np

from beamloop.config.cluster import Node
from beamloop.control.keeping import Keepers, newest
from beamloop.errors import BeamloopError, Corrupt, Unreachable
from beamloop.model.epochs import Watermark
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, Kind, Records
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow

SEQUENCE_KEY = "agent/sequence"  # Of the newest entry that the store holds.
HEDGE_AFTER_S = 0.04  # The watermark waits for each entry, and one that is saved twice costs little.
WAIT_FOR_ALL_S = 0.3
GIVE_UP_S = 10.0
RETRY_S = 0.05


class Entry(msgspec.Struct, frozen=True, tag="entry-1"):
    term: int
    first: int  # The sequence number of the term's first entry.
    sequence: int  # Counts from 1, through all terms. 0: no change, only the news that this term is used up.
    writes: dict[str, bytes]


def as_records(entry: Entry) -> Records:
    rows = np.frombuffer(msgspec.msgpack.encode(entry), ROW_TYPE[Kind.WITNESS])
    return Records(Kind.WITNESS, Author.AGENT, rows, np.empty(0, DETAIL_TYPE[Kind.WITNESS]))


_DECODER = msgspec.msgpack.Decoder(Entry)


class Testimony:
    """What has been read from the witness, in any order and any number of times."""

    def __init__(self) -> None:
        self.watermark: Watermark | None = None
        self._entries: dict[tuple[int, int], Entry] = {}

    @property
    def highest_term(self) -> int:
        return max((term for term, _ in self._entries), default=0)

    def add(self, entry: Entry) -> None:
        self._entries[entry.term, entry.sequence] = entry

    def after(self, sequence: int) -> list[Entry]:
        """The entries that a store which has reached `sequence` lacks, in order."""
        chain: dict[int, Entry] = {}
        last = term = 0
        belongs = True
        for _, entry in sorted(self._entries.items()):
            if entry.term != term:
                # A term that would undo more than one entry was begun on a store that has since been lost.
                term, belongs = entry.term, entry.first >= last
            if belongs:
                chain[last := entry.sequence] = entry
        wanted = range(sequence + 1, last + 1)
        if lost := [number for number in wanted if number not in chain]:
            raise Corrupt(
                f"{len(lost)} changes to the epoch map are in neither the control store nor the edge nodes that "
                "answer. Start every edge node. If their disks are gone too, begin again with a new `data` folder."
            )
        return [chain[number] for number in wanted]


class Witness:
    """With no edge nodes, as when the control plane is tried alone, it keeps nothing."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        self._host = host
        self._edges = edges
        self._log = LogClient(host, edges)
        self.keepers = Keepers(host, edges)
        self._testimony = Testimony()
        self._read = BatchSet()

    async def save(self, entry: Entry) -> None:
        """Returns once it is on two disks. Raises `Unreachable` otherwise."""
        if self._edges:
            await self._log.save(as_records(entry), HEDGE_AFTER_S)
            self._testimony.add(entry)

    async def gather(self) -> tuple[Testimony, str | None]:
        """Reads all edge nodes but at most one, so one of any two copies. Also returns the name of that one."""
        members = self._host.membership.members
        while True:
            known = members.known
            silent = await self._read_most(known.read(self._edges))
            # An answer may have named other nodes, or a batch may have moved to one that was read before.
            if members.known is known:
                break
        if len(silent) > 1:
            raise Unreachable(f"It waits for all but one of the edge nodes {', '.join(silent)}.")
        return self._testimony, next(iter(silent), None)

    async def _read_most(self, edges: Sequence[Node]) -> list[str]:
        """Returns the names of those that were not read."""
        silent = {node.name: node for node in edges}
        began = self._host.now()

        async def read(node: Node) -> None:
            while node.name in silent:
                with suppress(BeamloopError):
                    await self._read_all(node)
                    del silent[node.name]
                await asyncio.sleep(RETRY_S)

        async with asyncio.TaskGroup() as tasks:
            reading = [tasks.create_task(read(node)) for node in edges]
            while silent and self._host.now() < began + (GIVE_UP_S if len(silent) > 1 else WAIT_FOR_ALL_S):
                await asyncio.sleep(RETRY_S / 5)
            for task in reading:
                task.cancel()
        return list(silent)

    def close(self) -> None:
        self._log.close()
        self.keepers.close()

    async def _read_all(self, node: Node) -> None:
        kept = await self.keepers.ask(node.name)
        self._testimony.watermark = newest(self._testimony.watermark, kept)
        async with aclosing(follow(self._host, node, self._read, [Kind.WITNESS])) as deliveries:
            async for delivery in deliveries:
                for batch, records in delivery.batches:
                    if records.run == Author.AGENT:
                        self._testimony.add(_DECODER.decode(records.rows.tobytes()))
                    self._read.add(batch)
                if delivery.caught_up:
                    return
