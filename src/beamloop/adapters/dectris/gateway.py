"""A gateway process: its receivers, and its part in the frame counter.

When cancelled, the gateway hangs up on the detector and gives what it holds a moment to be saved.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress

from beamloop.adapters.dectris.counter import Counter, series_on_disk
from beamloop.adapters.dectris.receiver import Fetch, Receiver
from beamloop.adapters.dectris.series import LEAST_LAG_S
from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_DRAIN_S = 2.5


async def run(
    host: Host,
    cluster: Cluster,
    sources: Sequence[Fetch],
    *,
    place: int | None = 0,
    first_lane: int = 0,
    buffer_bytes: int = 4 << 30,
    channel: str | None = None,
    hang_up: Callable[[], None] = lambda: None,
) -> None:
    """One receiver for each source. `place` says which of the counter's addresses is this gateway's, if any."""
    if cluster.instrument.counter_lag_s < LEAST_LAG_S:
        raise InputError(
            "The gateway counts frames as they arrive, which is some time after their exposure began. Under "
            f"[instrument], set counter_lag_s to one exposure plus at least {LEAST_LAG_S:g} s, and restart the agent."
        )
    receivers: list[Receiver] = []
    counter = Counter(host, cluster.instrument, place, receivers, await host.offload(series_on_disk, host))
    async with AsyncExitStack() as stack:
        if place is not None:
            await stack.enter_async_context(host.listen(cluster.instrument.counters[place], counter.router))
        share_bytes, edge_nodes = buffer_bytes // len(sources), cluster.nodes("edge")
        receivers += (
            Receiver(
                host, edge_nodes, number, fetch, counter.report, buffer_bytes=share_bytes, channel=channel
            )
            for number, fetch in enumerate(sources, first_lane)
        )
        await _run_and_drain(receivers, counter, hang_up)


async def _run_and_drain(receivers: list[Receiver], counter: Counter, hang_up: Callable[[], None]) -> None:
    tasks = [asyncio.create_task(work) for work in (counter.keep_looking(), *(it.run() for it in receivers))]
    try:
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    finally:
        try:
            hang_up()
            for receiver in receivers:
                receiver.stop_reading()
            with suppress(TimeoutError):
                async with asyncio.timeout(_DRAIN_S):
                    await asyncio.sleep(0.1)  # For a read that has begun.
                    while any(receiver.unsaved_bytes for receiver in receivers):
                        await asyncio.sleep(0.02)
            received, saved = (sum(getattr(it, name) for it in receivers) for name in ("received", "saved"))
            log.info("stopping with %d of %d received frames saved", saved, received)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
