"""What fills a worker's slots: the indexer that the cluster file names."""

import asyncio
import os
import zlib
from functools import lru_cache
from typing import Protocol

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import BeamloopError
from beamloop.model.records import Table
from beamloop.net.host import Host
from beamloop.refine.plugin_engine import IndexerCrashed, PluginEngine
from beamloop.refine.protocol import Hit

__all__ = ["BuiltinEngine", "Engine", "IndexerCrashed", "OtherLattice", "engine_for"]

_SURVEY_ONE_IN = (
    8  # Of the hits that fail, these are searched for any lattice at all. It takes as long as they did.
)


class OtherLattice(BeamloopError):
    """The hit has no crystal of the given cell, but it has one of some other cell."""


class Engine(Protocol):
    async def prepare(self) -> None:
        """Load and compile, so that the first hit is as quick as the rest."""

    async def index(self, hit: Hit) -> Table:
        """The hit's CRYSTALs, or none. Called once for each busy slot. Cancelling it frees the slot."""


def engine_for(host: Host, cluster: Cluster, node: Node) -> Engine:
    if cluster.indexing.indexer == "builtin":
        return BuiltinEngine(host, cluster, node.slots)
    return PluginEngine(cluster)


class BuiltinEngine:
    """Its work for a hit is bounded, and done without the GIL. So several slots are threads, and one needs none."""

    def __init__(self, host: Host, cluster: Cluster, slots: int) -> None:
        # Imported here, so that a process with another engine never loads numba.
        from beamloop.science.cell import parse_cell
        from beamloop.science.first_cell import first_cell
        from beamloop.science.indexing import Indexer

        self._host = host
        threads = min(slots, len(os.sched_getaffinity(0)))
        self.in_place = threads == 1  # Then `index` never waits.
        self._cores = asyncio.Semaphore(threads)
        self._first = Indexer(first_cell(cluster))
        self._indexer_for = lru_cache(8)(lambda text: Indexer(parse_cell(text)))

    async def prepare(self) -> None:
        await self._host.offload(self._first.warm_up)

    async def index(self, hit: Hit) -> Table:
        if self.in_place:
            return self._index(hit)  # Waking a thread, and being woken by it, would take half as long again.
        async with self._cores:
            return await self._host.offload(self._index, hit)

    def _index(self, hit: Hit) -> Table:
        indexer = self._indexer_for(hit.cell)
        crystals = indexer.records(hit.q)
        if (
            not len(crystals)
            and zlib.crc32(hit.q.tobytes()) % _SURVEY_ONE_IN == 0
            and indexer.has_any_lattice(hit.q)
        ):
            raise OtherLattice
        return crystals
