"""The waits of an orderly stop, after which the frames that were saved before it have their epochs and results.

Each ends when nothing has come of it for a while, since the nodes that it waits for may be gone already.
"""

import asyncio
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing, closing, suppress

from beamloop.config.cluster import Cluster, Node
from beamloop.control.epoch_map import PREFIX, WATERMARK_KEY, EpochMap
from beamloop.control.store import open_store
from beamloop.edge.protocol import CloseToLanes
from beamloop.errors import BeamloopError
from beamloop.ledger.publishing.published import HEAD_KEY, Published
from beamloop.net.calls import Caller, Done
from beamloop.net.host import Host

PATIENCE_S = 15.0  # For each of the two waits, on a machine that is slow but works.
_SILENCE_S = 3.0
_LAST_COMMIT_S = 0.3  # That of an agent which has just ended may still be on its way.
_POLL_S = 0.05


async def close_to_lanes(host: Host, process_ids: Mapping[Node, int]) -> None:
    """The agent needs these edge nodes to the last, but a frame that they saved after it would get no epoch."""

    async def close(node: Node) -> None:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            await caller.call(CloseToLanes(process_ids[node]), Done, timeout_s=_SILENCE_S)

    await asyncio.gather(*map(close, process_ids))


async def let_agent_finish(host: Host, cluster: Cluster) -> None:
    """Until the watermark has passed the frames that the detector has taken by now."""
    known, due = EpochMap(), None
    await asyncio.sleep(cluster.instrument.counter_lag_s + 2 * _POLL_S)
    async with aclosing(_readings(host, cluster, [WATERMARK_KEY], [])) as readings:
        async for entries in readings:
            known.apply(entries, None)
            if not (mark := known.watermark):
                return
            if (mark.run, mark.frame) >= (due := due or (mark.run, mark.captured)):
                return


async def let_ledger_finish(host: Host, cluster: Cluster) -> None:
    """Until the results have reached the watermark as it is now. An agent on another machine may carry it further."""
    known, published = EpochMap(), Published()
    settled_s = host.now() + _LAST_COMMIT_S
    due: tuple[int, int] | None = None
    async with aclosing(_readings(host, cluster, [HEAD_KEY], [PREFIX])) as readings:
        async for entries in readings:
            if head := entries.pop(HEAD_KEY, None):
                published.apply(HEAD_KEY, head)
            known.apply(entries, None)
            if not (epoch := known.current):
                return
            if host.now() >= settled_s:
                due = due or (epoch.number, known.final_end(epoch) - epoch.first_frame)
                if (result := published.current) and (result.epoch, result.edge.coverage.captured) >= due:
                    return


async def _readings(
    host: Host, cluster: Cluster, keys: list[str], prefixes: list[str]
) -> AsyncGenerator[dict[str, bytes], None]:
    """For as long as what is under `keys` keeps changing."""
    began_s = changed_s = host.now()
    before: list[bytes | None] = []
    with closing(open_store(host, cluster)) as store:
        while host.now() < min(began_s + PATIENCE_S, changed_s + _SILENCE_S):
            entries = None
            with suppress(BeamloopError):
                entries = await store.read(keys=keys, prefixes=prefixes)
            if entries is not None:
                if (values := [entries.get(key) for key in keys]) != before:
                    before, changed_s = values, host.now()
                yield entries
            await asyncio.sleep(_POLL_S)
