"""The `metric` role. It only reads, so nothing that it does or fails to do reaches a result."""

import asyncio
import math
import os
from collections.abc import Callable
from contextlib import closing

import msgspec

from beamloop.config.cluster import Cluster, Node
from beamloop.config.metrics import MetricConfig
from beamloop.control.epoch_map import EpochMap
from beamloop.control.store import open_store
from beamloop.model.alarms import Alarm, Code
from beamloop.model.user_metrics import UserMetrics
from beamloop.net.calls import Answer, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.user_metrics.averager import Averager
from beamloop.user_metrics.frames import Frames
from beamloop.user_metrics.protocol import UserMetricsAnswer, UserMetricsQuery
from beamloop.user_metrics.runner import Runner

NICENESS = 15  # The functions inherit it.


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    os.nice(max(NICENESS - os.nice(0), 0))
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))  # Its waking interrupts no other process.
    for threads in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"):
        os.environ.setdefault(threads, "1")
    await serve(host, cluster, node, lambda config: Runner(config, cluster.path(".")))


async def serve(
    host: Host, cluster: Cluster, node: Node, runner_of: Callable[[MetricConfig], Runner]
) -> None:
    epoch_map = EpochMap()
    frames = Frames(host, cluster, epoch_map)
    averagers = [
        Averager(host, name, config, runner_of(config), frames, epoch_map)
        for name, config in cluster.metrics.items()
    ]
    for averager in averagers:
        await averager.saved.open()
    start = f"{host.random.getrandbits(32):08x}"

    async def answer(query: UserMetricsQuery, __: memoryview) -> Answer:
        # A cursor holds only while this process lives and no function changes, and not from before the map was read.
        lineage = "-".join([start, "read" * bool(epoch_map.epochs), *(it.saved.version for it in averagers)])
        its_lineage, _, at_ms = query.since.partition("_")
        whole = its_lineage != lineage or not at_ms.isdecimal()
        since_s = -math.inf if whole else float(at_ms) / 1000
        metrics = [
            it.shown(n for n in query.epochs or it.saved.epochs if it.changed_at.get(n, -math.inf) >= since_s)
            for it in averagers
        ]
        cursor = f"{lineage}_{int(1000 * host.now())}"
        return UserMetricsAnswer(), [msgspec.json.encode(UserMetrics(metrics, cursor, whole))]

    router = Router()
    router.call(UserMetricsQuery, answer)
    answer_health(
        router,
        lambda: Health().raising(
            *(Alarm(Code.USER_METRIC, f"metric: {it.name}: {it.trouble}") for it in averagers if it.trouble)
        ),
    )
    with closing(open_store(host, cluster)) as store, closing(frames):
        async with host.listen(node.address, router), asyncio.TaskGroup() as tasks:
            for averager in averagers:
                tasks.create_task(averager.run())
            await epoch_map.follow(host, store, lambda _: frames.note_watermark())
