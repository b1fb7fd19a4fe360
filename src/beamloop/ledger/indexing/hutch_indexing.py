"""Indexes the hutch's sample, in one process. Every ledger does, so a standby has its own when it takes over."""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from typing import NoReturn, Protocol, runtime_checkable

from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, InputError
from beamloop.ledger.indexing.dispatch import HitSource
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.hutch_sample import FIRST_HITS
from beamloop.model.records import Table
from beamloop.net.host import Host
from beamloop.refine.engine import Engine, IndexerCrashed
from beamloop.refine.plugin_engine import PluginEngine
from beamloop.refine.protocol import Hit

log = logging.getLogger(__name__)

# Of the time, unless a verdict is awaited. Whatever slows the ledger lengthens a round, and so the pause after it.
BUSY_SHARE = 0.5
GIVING_WAY_S = 0.2  # That pause is so much longer while a lane on this machine lacks processor time.
ROUND_S = 0.03  # A round takes on about this much work.
LEAST_HITS_A_REQUEST = 8  # A busy loop notices the answer late, so a small round would look costly for good.
LOOK_EVERY_S = 0.02
VECTORS_WITHIN_S = 0.5
HUNG_AFTER_S = 2.0
RESTART_AFTER_S = 5.0

OpenEngine = Callable[[], AbstractAsyncContextManager[Engine]]


@runtime_checkable
class TakesRounds(Protocol):
    """An engine that takes many hits at once. Otherwise each hit waits for a turn of the ledger's busy loop."""

    async def index_all(self, hits: Sequence[Hit]) -> list[Table]: ...


@asynccontextmanager
async def builtin_in_a_child(cluster: Cluster) -> AsyncIterator[Engine]:
    name = "beamloop.refine.hutch_plugin:builtin"
    indexing = replace(cluster.indexing, indexer=name, options=(), timeout_s=HUNG_AFTER_S)
    engine = PluginEngine(replace(cluster, indexing=indexing))
    try:
        yield engine
    finally:
        await engine.close()


class HutchIndexing:
    """Nothing that goes wrong here stops the ledger. Verdicts then rest on the centre, and an alarm says so."""

    def __init__(self, host: Host, review: HutchReview, backlog: HitSource, open_engine: OpenEngine) -> None:
        self.trouble = ""
        self.hits = 0
        self.cost_s = ROUND_S / FIRST_HITS
        self._host = host
        self._review = review
        self._backlog = backlog
        self._open_engine = open_engine
        self._engine: Engine | None = None  # While it is ready.
        self._turn = asyncio.Lock()  # It takes one hit at a time.

    async def run(self, ready: Callable[[], bool]) -> NoReturn:
        """No hit is indexed until the ledger is `ready`, since catching up with the logs comes first."""
        while True:
            try:
                async with self._open_engine() as engine:
                    # Each hit brings its own cell, so this machine can do without the file.
                    with suppress(InputError):
                        await engine.prepare()
                    self._engine = engine
                    while not ready():
                        await asyncio.sleep(LOOK_EVERY_S)
                    await self._keep_indexing(engine)
            except InputError as error:
                log.error("no hits are indexed at the hutch: %s", error)
                self.trouble = f"hutch: yield has no verdict without the compute centre. {error}"
            self._engine = None
            await asyncio.sleep(RESTART_AFTER_S)

    async def try_hits(self, hits: Sequence[Hit], for_s: float) -> list[bool]:
        """Whether each of the first hits has a lattice, for as many as fit in this time. No outcome is noted."""
        lattices: list[bool] = []
        async with self._turn:
            until = self._host.now() + for_s
            with suppress(InputError):
                for hit in hits:
                    if self._engine is None or self._host.now() > until:
                        break
                    resolution_a = await _resolution_a(self._engine, hit)
                    lattices.append(resolution_a is not None and not math.isnan(resolution_a))
        return lattices

    async def _keep_indexing(self, engine: Engine) -> NoReturn:
        least = LEAST_HITS_A_REQUEST if isinstance(engine, TakesRounds) else 1
        while True:
            pause_s = LOOK_EVERY_S
            if chosen := self._review.choose(
                min(max(math.ceil(ROUND_S / self.cost_s), least), 2 * FIRST_HITS)
            ):
                hits = await self._vectors(*chosen)
                # Noted together, so that the quick outcomes are not counted before the slow ones.
                async with self._turn:
                    began = self._host.now()
                    resolutions_a = await _resolutions_a(engine, hits)
                if hits:
                    frames = [hit.frame for hit in hits]
                    self._review.note(chosen[0], frames, resolutions_a, hits[0].indexing.version)
                    # A start of the child is no work that a pause must make up for.
                    busy_s = min(self._host.now() - began, HUNG_AFTER_S)
                    self.cost_s += (min(max(busy_s / len(hits), 1e-4), ROUND_S) - self.cost_s) / 4
                    self.hits, self.trouble = self.hits + len(hits), ""
                    pause_s = busy_s * (1 / BUSY_SHARE - 1) or LOOK_EVERY_S
                    pause_s += GIVING_WAY_S * self._host.cores_are_claimed()
                    if self._review.is_awaited(chosen[0]):
                        pause_s = 0.0
            await asyncio.sleep(pause_s)

    async def _vectors(self, epoch: int, frames: list[int]) -> list[Hit]:
        with suppress(BeamloopError, TimeoutError):
            async with asyncio.timeout(VECTORS_WITHIN_S):
                return (await self._backlog.vectors(epoch, frames)).each()
        return []


async def _resolutions_a(engine: Engine, hits: Sequence[Hit]) -> list[float | None]:
    """After a round that has failed, the hits are tried singly, so that only the culprit goes without an answer."""
    if len(hits) > 1 and isinstance(engine, TakesRounds):
        with suppress(IndexerCrashed, TimeoutError):
            return [*map(_of_first_crystal, await engine.index_all(hits))]
    return [await _resolution_a(engine, hit) for hit in hits]


async def _resolution_a(engine: Engine, hit: Hit) -> float | None:
    """NaN if it was not indexed, and None if the indexer gave no answer."""
    try:
        crystals = await engine.index(hit)
    except (IndexerCrashed, TimeoutError) as error:
        log.warning("run %d, frame %d: the hutch's indexer failed: %r", hit.run, hit.frame, error)
        return None
    return _of_first_crystal(crystals)


def _of_first_crystal(crystals: Table) -> float:
    return float(crystals["resolution_a"][0]) if len(crystals) else math.nan
