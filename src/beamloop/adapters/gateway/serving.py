"""A gateway process: its receivers, and its part in the frame counter.

Hanging up makes the detector drop all that it had queued for this gateway. So a gateway that is cancelled first reads
its backlog, then hangs up, then saves what it holds. It gives up on either step once nothing is being saved.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from contextlib import asynccontextmanager, nullcontext
from typing import Any

from beamloop.adapters.gateway.clock import ReadClock
from beamloop.adapters.gateway.counter import Counter, copy_on_disk
from beamloop.adapters.gateway.group import Group, LocalGroup
from beamloop.adapters.gateway.messages import Fetch
from beamloop.adapters.gateway.protocol import Stage
from beamloop.adapters.gateway.receiver import Shares
from beamloop.adapters.gateway.series import LEAST_LAG_S
from beamloop.adapters.gateway.workers import Worker, router_for
from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.net.calls import Router
from beamloop.net.host import Host

log = logging.getLogger(__name__)

CATCH_UP_S = 60.0  # After it is told to stop. A detector may be faster than the cluster for good.
STOP_WITHIN_S = 120.0
STALL_S = 10.0  # Long enough for an edge node to restart.
_LEAST_STAGE_S = 0.25
_LOOK_EVERY_S = 0.02


async def run(
    host: Host,
    cluster: Cluster,
    sources: Sequence[Fetch],
    read_clock: ReadClock | None,
    *,
    place: int | None = 0,
    first_lane: int = 0,
    buffer_bytes: int = 4 << 30,
    threads: int | None = None,
    hang_up: Callable[[], None] = lambda: None,
    on_stop: Callable[[float], None] = lambda seconds: None,
    add_routes: Callable[[Router], None] = lambda router: None,
) -> None:
    """One receiver for each source. `place` says which of the counter's addresses is this gateway's, if any.

    `read_clock` asks the detector for its time, if it has one. `on_stop` is told the longest that stopping can take.
    `add_routes` lets the source answer requests of its own at the counter's address.
    """
    groups: list[Group] = []
    lanes = range(first_lane, first_lane + len(sources))
    async with _serving(host, cluster, place, groups, lanes) as counter:
        add_routes(counter.router)
        shares = Shares(buffer_bytes // len(sources), threads)
        groups.append(LocalGroup(host, cluster, first_lane, sources, counter.report, shares, hang_up))
        await _run_and_drain(host, groups, counter, read_clock, on_stop)


async def run_with_workers(
    host: Host,
    cluster: Cluster,
    workers: Sequence[Worker],
    address: str,
    read_clock: ReadClock | None,
    *,
    place: int | None = 0,
    lanes: range | None = None,
    hang_up: Callable[[], None] = lambda: None,
    on_stop: Callable[[float], None] = lambda seconds: None,
    add_routes: Callable[[Router], None] = lambda router: None,
) -> None:
    """Like `run`, with the receivers in other processes, which call this one at `address`.

    `hang_up` is for a stream that this process reads for them.
    """
    async with (
        _serving(host, cluster, place, workers, lanes) as counter,
        host.listen(address, router_for(workers, counter.report)),
    ):
        add_routes(counter.router)
        await _run_and_drain(host, workers, counter, read_clock, on_stop, hang_up)


@asynccontextmanager
async def alongside(*jobs: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Like a task group whose tasks are cancelled when the block ends, but an error is raised as it is."""
    try:
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, jobs))
            yield
            for task in tasks:
                task.cancel()
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


@asynccontextmanager
async def _serving(
    host: Host, cluster: Cluster, place: int | None, groups: Sequence[Group], lanes: range | None
) -> AsyncIterator[Counter]:
    if cluster.instrument.counter_lag_s < LEAST_LAG_S:
        raise InputError(
            "The gateway counts frames as they arrive, which is some time after their exposure began. Under "
            f"[instrument], set counter_lag_s to one exposure plus at least {LEAST_LAG_S:g} s, and restart the agent."
        )
    counter = Counter(host, cluster, place, groups, await host.offload(copy_on_disk, host), lanes)
    async with (
        nullcontext() if place is None else host.listen(cluster.instrument.counters[place], counter.router)
    ):
        yield counter


async def _run_and_drain(
    host: Host,
    groups: Sequence[Group],
    counter: Counter,
    read_clock: ReadClock | None,
    on_stop: Callable[[float], None],
    hang_up: Callable[[], None] = lambda: None,
) -> None:
    if read_clock:
        counter.expect_clock()
    running = {asyncio.create_task(group.run()): group for group in groups}
    tasks = [asyncio.create_task(counter.keep_looking()), *running]
    if read_clock:
        tasks.append(asyncio.create_task(counter.keep_reading_clock(read_clock)))
    try:
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    finally:
        try:
            on_stop(STOP_WITHIN_S)
            await _drain(host, running, hang_up)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


async def _drain(
    host: Host, running: Mapping[asyncio.Task[None], Group], hang_up: Callable[[], None]
) -> None:
    began = saved_at = host.now()
    saved, groups = 0, running.values()

    async def finishes(stage: Stage, within_s: float) -> bool:
        nonlocal saved, saved_at
        entered_at = host.now()
        for group in groups:
            group.enter(stage)
        while True:
            states = [group.state() for task, group in running.items() if not task.done()]
            if all(state.stage == stage and state.done for state in states):
                return True
            if (total := sum(group.state().saved for group in groups)) > saved:
                saved, saved_at = total, host.now()
            if host.now() > max(min(began + within_s, saved_at + STALL_S), entered_at + _LEAST_STAGE_S):
                return False
            await asyncio.sleep(_LOOK_EVERY_S)

    if not await finishes(Stage.CATCHING_UP, CATCH_UP_S):
        log.error("hanging up while behind the stream: what the detector had queued for this gateway is lost")
    hang_up()
    all_saved = await finishes(Stage.HUNG_UP, STOP_WITHIN_S)
    counts = (sum(getattr(group.state(), name) for group in groups) for name in ("saved", "received"))
    log.log(
        logging.INFO if all_saved else logging.ERROR, "stopping with %d of %d received frames saved", *counts
    )
