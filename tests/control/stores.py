"""Real store nodes as tasks of the test's own event loop."""

import asyncio
import itertools
from contextlib import suppress

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, StoreConfig
from beamloop.control import store_node
from beamloop.control.store import open_store
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Unreachable
from beamloop.net.real import RealHost


async def patiently(attempt):
    async with asyncio.timeout(120):
        while True:
            with suppress(Unreachable):
                return await attempt()
            await asyncio.sleep(0.05)


class RealStores:
    def __init__(self, kind, folder):
        addresses = itertools.islice(free_addresses(), 1 if kind == "sqlite" else 3)
        nodes = tuple(Node(f"store{n}", "store", address) for n, address in enumerate(addresses))
        self.cluster = Cluster(
            DetectorConfig("g", 1.0),
            InstrumentConfig("127.0.0.1:1"),
            IndexingConfig("c"),
            nodes,
            store=StoreConfig(kind),
            folder=str(folder),
        )
        self.running, self.clients = {}, []

    def host(self, name):
        return RealHost(name, self.cluster.path("data") / name)

    def client(self):
        self.clients.append(open_store(self.host("client"), self.cluster))
        return self.clients[-1]

    def start(self, name):
        self.running[name] = self.tasks.create_task(
            store_node.run(self.host(name), self.cluster, self.cluster.named(name))
        )

    async def stop(self, *names):
        tasks = [self.running.pop(name) for name in names]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def restart_all(self):
        await self.stop(*self.running)
        for node in self.cluster.node:
            self.start(node.name)

    def run(self, story):
        async def whole():
            async with asyncio.TaskGroup() as self.tasks:
                for node in self.cluster.node:
                    self.start(node.name)
                store = self.client()
                await patiently(lambda: store.get("anything"))
                await story(store)
                for client in self.clients:
                    client.close()
                await self.stop(*self.running)

        asyncio.run(whole())
