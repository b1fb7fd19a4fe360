"""A broker's part: it takes plans from the ledger, and keeps a merge going for each."""

import asyncio
import logging
from contextlib import closing
from functools import partial
from typing import NoReturn

from beamloop.config.cluster import Cluster
from beamloop.net.access import folder_of
from beamloop.net.background import Background, BackgroundFailed
from beamloop.net.calls import Caller, keep_trying
from beamloop.net.host import Host
from beamloop.refine.quality import protocol
from beamloop.refine.quality.archive_reader import ArchiveIndex
from beamloop.refine.quality.data_set_merge import DataSetMerge
from beamloop.refine.quality.merge_child import MergeChild
from beamloop.refine.quality.order import Order
from beamloop.refine.quality.protocol import ASK_EVERY_S, CALL_TIMEOUT_S
from beamloop.refine.quality.worker_pool import WorkerPool

log = logging.getLogger(__name__)

RESTART_AFTER_S = 5.0


class Merger:
    def __init__(self, host: Host, cluster: Cluster) -> None:
        self.workers = WorkerPool()
        self.wanted = asyncio.Event()  # Until it is set, nothing is sent.
        self._host, self._cluster = host, cluster
        self._held: dict[str, tuple[Order, asyncio.Task[NoReturn]]] = {}

    async def run(self) -> None:
        await self.wanted.wait()
        async with asyncio.TaskGroup() as tasks:
            for ledger in self._cluster.nodes("ledger"):
                tasks.create_task(self._follow(ledger.address, tasks))

    async def _follow(self, address: str, tasks: asyncio.TaskGroup) -> NoReturn:
        with closing(Caller(self._host, address)) as ledger:
            await keep_trying(partial(self._take_plans, ledger, tasks), ASK_EVERY_S)

    async def _take_plans(self, ledger: Caller, tasks: asyncio.TaskGroup) -> None:
        held = {key: order.plan.epoch for key, (order, _) in self._held.items()}
        ask = protocol.AskDataSetPlans(
            self._host.name, held, self.workers.workers > 0, self._cluster.detector.polarisation
        )
        answer = await ledger.call(ask, protocol.DataSetPlans, timeout_s=CALL_TIMEOUT_S)
        self._host.membership.members.learn(answer.members)
        plans = answer.plans
        for key in sorted(self._held.keys() - {plan.key for plan in plans}):
            self._held.pop(key)[1].cancel()
        for plan in plans:
            if plan.key not in self._held:
                order = Order(plan, ledger, self._host.name)
                self._held[plan.key] = order, tasks.create_task(self._keep_merged(order))
            self._held[plan.key][0].renew(plan, ledger)

    async def _keep_merged(self, order: Order) -> NoReturn:
        """No fault in a merge may end the broker, which verdicts depend on."""
        folder = folder_of(self._cluster, self._host.name)
        while True:
            try:
                async with Background() as child:
                    archive = ArchiveIndex(self._host, self._cluster.nodes("archive"))
                    merge = MergeChild(child, folder, self._cluster.detector.polarisation)
                    await DataSetMerge(self._host, order, merge, archive, self.workers).run()
            except* BackgroundFailed as errors:
                log.warning("a merge failed, and begins again: %s", errors.exceptions[0])
                await order.report_failure(errors)
            except* Exception as errors:
                log.exception("a merge failed, and begins again")
                await order.report_failure(errors)
            await asyncio.sleep(RESTART_AFTER_S)
