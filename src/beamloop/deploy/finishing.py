"""The waits of an orderly stop, after which the frames that were saved before it have their epochs and results.

Each is bounded, since the nodes that it waits for may be gone already.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress

from beamloop.config.cluster import Cluster
from beamloop.control.epoch_map import PREFIX, WATERMARK_KEY, EpochMap
from beamloop.control.store import Store, open_store
from beamloop.errors import BeamloopError
from beamloop.ledger.published import HEAD_KEY, Published
from beamloop.net.host import Host

PATIENCE_S = 3.0  # For each of the two waits.
_POLL_S = 0.05


async def let_agent_finish(host: Host, cluster: Cluster) -> None:
    """Until the watermark has passed the frames that the detector has taken by now."""
    known = EpochMap()
    async with _for_a_while(host, cluster) as store:
        await asyncio.sleep(cluster.instrument.counter_lag_s + 2 * _POLL_S)
        known.apply(await store.read(keys=[WATERMARK_KEY]), None)
        due = known.watermark
        while due and (mark := known.watermark) and (mark.run, mark.frame) < (due.run, due.captured):
            await asyncio.sleep(_POLL_S)
            known.apply(await store.read(keys=[WATERMARK_KEY]), None)


async def let_ledger_finish(host: Host, cluster: Cluster) -> None:
    """Until the results have reached the watermark as it is now."""
    known, published = EpochMap(), Published()
    async with _for_a_while(host, cluster) as store:
        known.apply(await store.read(prefixes=[PREFIX]), None)
        while epoch := known.current:
            for key, value in (await store.read(keys=[HEAD_KEY])).items():
                published.apply(key, value)
            due = epoch.number, known.final_end(epoch) - epoch.first_frame
            if (result := published.current) and (result.epoch, result.edge.coverage.captured) >= due:
                return
            await asyncio.sleep(_POLL_S)


@asynccontextmanager
async def _for_a_while(host: Host, cluster: Cluster) -> AsyncIterator[Store]:
    with closing(open_store(host, cluster)) as store, suppress(BeamloopError, TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            yield store
