"""What one API process knows and can ask, as the HTTP routes use it."""

import asyncio
from contextlib import closing
from typing import NoReturn, TypeVar

from beamloop.api.coalesce import Coalescer
from beamloop.api.conditions.watcher import Watcher
from beamloop.api.feed import Feed
from beamloop.api.monitor import Monitor
from beamloop.api.stop_age import StopAge
from beamloop.api.stream import Broadcast
from beamloop.api.trials.trial_store import TrialStore
from beamloop.config.cluster import Cluster
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.ledger.queries.messages import GlimpseAnswer, GlimpseQuery
from beamloop.model.glimpse import Glimpse
from beamloop.net.calls import Caller, expect
from beamloop.net.health import Health
from beamloop.net.host import Host
from beamloop.net.wire import Message, Packet
from beamloop.storage.hedge import first_success

M = TypeVar("M", bound=Message)

LEDGER_ANSWERS_WITHIN_S = 3.0
NEXT_LEDGER_AFTER_S = 0.4
MAX_LEDGER_QUERIES = 8  # At once. Further ones wait, so that viewers cannot crowd out the ledger's own work.


class Services:
    def __init__(self, host: Host, cluster: Cluster) -> None:
        self.host = host
        self.cluster = cluster
        self.store = open_store(host, cluster)
        self.feed = Feed(host, self.store, alone=len(cluster.nodes("api")) == 1)
        self.trial_store = TrialStore(host, self.store)
        self.broadcast = Broadcast(host, self.feed, self.trial_store)
        self.steering = Steering(host, cluster)
        self.stop_age = StopAge(host, self.store)
        self.monitor = Monitor(host, cluster)
        self.watcher = Watcher(host, cluster, self.store, self.feed, self.monitor)
        self.metric_node = next((Caller(host, node.address) for node in cluster.nodes("metric")), None)
        self.glimpse = Coalescer(self._ask_for_glimpse)
        self._glimpsers = [
            node.address for node in cluster.nodes("ledger")
        ]  # The last that answered is first.
        self._ledgers: dict[str, Caller] = {}
        self._ledger_room = asyncio.Semaphore(MAX_LEDGER_QUERIES)

    async def run(self) -> NoReturn:
        try:
            with closing(self.store), closing(self.steering):
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self.broadcast.run())
                    tasks.create_task(self.monitor.run())
                    tasks.create_task(self.glimpse.run())
                    tasks.create_task(self.trial_store.follow())
                    tasks.create_task(self.stop_age.follow())
                    await self.feed.run()
        finally:
            for caller in filter(None, [*self._ledgers.values(), self.metric_node]):
                caller.close()

    def health(self) -> Health:
        return Health(ready=self.feed.held() is not None, gauges={"viewers": self.broadcast.viewers})

    async def ask_ledger(self, query: Message, answer: type[M]) -> M:
        return expect(await self.exchange_with_ledger(query), answer)

    async def exchange_with_ledger(self, query: Message) -> Packet:
        ledger = self._ledger_at(self.feed.ledger_address)
        try:
            async with asyncio.timeout(LEDGER_ANSWERS_WITHIN_S), self._ledger_room:
                return await ledger.exchange(query, timeout_s=LEDGER_ANSWERS_WITHIN_S)
        except (TimeoutError, Unreachable):
            raise Unreachable("The ledger is busy or not answering. Try again.") from None

    async def _ask_for_glimpse(self) -> Glimpse:
        """From any ledger, since only the control store knows the active one."""

        async def ask(address: str) -> GlimpseAnswer:
            return await self._ledger_at(address).call(
                GlimpseQuery(), GlimpseAnswer, timeout_s=LEDGER_ANSWERS_WITHIN_S
            )

        address, answer = await first_success(
            self._glimpsers, ask, NEXT_LEDGER_AFTER_S, "No ledger gives a glimpse"
        )
        self._glimpsers.sort(key=lambda it: it != address)
        return answer.glimpse

    def _ledger_at(self, address: str) -> Caller:
        return self._ledgers.setdefault(address, Caller(self.host, address))
