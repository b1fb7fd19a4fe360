"""A gateway process: its receivers, and its part in the frame counter.

Hanging up makes the detector drop all that it had queued for this gateway. So a gateway that is cancelled first reads
its backlog, then hangs up, then saves what it holds. It gives up on either step once nothing is being saved.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack

from beamloop.adapters.dectris.counter import Counter, series_on_disk
from beamloop.adapters.dectris.receiver import Fetch, Receiver
from beamloop.adapters.dectris.series import LEAST_LAG_S
from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.net.host import Host

log = logging.getLogger(__name__)

CATCH_UP_S = 60.0  # After it is told to stop. A detector may be faster than the cluster for good.
STOP_WITHIN_S = 120.0
STALL_S = 10.0  # Long enough for an edge node to restart.
_LOOK_EVERY_S = 0.02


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
    on_stop: Callable[[float], None] = lambda seconds: None,
) -> None:
    """One receiver for each source. `place` says which of the counter's addresses is this gateway's, if any.

    `on_stop` is told the longest that stopping can take.
    """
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
        await _run_and_drain(host, receivers, counter, hang_up, on_stop)


async def _run_and_drain(
    host: Host,
    receivers: list[Receiver],
    counter: Counter,
    hang_up: Callable[[], None],
    on_stop: Callable[[float], None],
) -> None:
    tasks = [asyncio.create_task(work) for work in (counter.keep_looking(), *(it.run() for it in receivers))]
    try:
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    finally:
        try:
            on_stop(STOP_WITHIN_S)
            await _drain(
                host, [it for it, task in zip(receivers, tasks[1:], strict=True) if not task.done()], hang_up
            )
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


async def _drain(host: Host, receivers: list[Receiver], hang_up: Callable[[], None]) -> None:
    began = saved_at = host.now()
    saved = 0

    async def reaches(goal: Callable[[Receiver], bool], within_s: float) -> bool:
        nonlocal saved, saved_at
        while not all(map(goal, receivers)):
            if (total := sum(receiver.saved for receiver in receivers)) > saved:
                saved, saved_at = total, host.now()
            if host.now() > min(began + within_s, saved_at + STALL_S):
                return False
            await asyncio.sleep(_LOOK_EVERY_S)
        return True

    for receiver in receivers:
        if not receiver.backlog.is_clear(began):
            receiver.read_sparingly()
        receiver.backlog.doubt(began)
    if not await reaches(lambda receiver: receiver.backlog.is_clear(host.now()), CATCH_UP_S):
        log.error("hanging up while behind the stream: what the detector had queued for this gateway is lost")
    hang_up()
    for receiver in receivers:
        receiver.stop_reading()
    await asyncio.sleep(0.1)  # For a read that has begun.
    all_saved = await reaches(lambda receiver: not receiver.unsaved_bytes, STOP_WITHIN_S)
    counts = (sum(getattr(it, name) for it in receivers) for name in ("saved", "received"))
    log.log(
        logging.INFO if all_saved else logging.ERROR, "stopping with %d of %d received frames saved", *counts
    )
