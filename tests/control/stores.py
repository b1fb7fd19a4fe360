"""Real store nodes as tasks of the test's own event loop."""

import asyncio
import itertools
import shutil
from contextlib import closing, suppress

import pytest

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, StoreConfig
from beamloop.control import store_node
from beamloop.control.store import Store, open_store
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Unreachable
from beamloop.net.access import host_in
from beamloop.net.trust.credentials import make_credentials

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")


async def patiently(attempt):
    async with asyncio.timeout(120):
        while True:
            with suppress(Unreachable):
                return await attempt()
            await asyncio.sleep(0.05)


class RealStores:
    def __init__(self, kind, folder, *, logged=False, credentials=False, **store):
        addresses = itertools.islice(free_addresses(), 1 if kind == "sqlite" else 3)
        nodes = tuple(Node(f"store{n}", "store", address) for n, address in enumerate(addresses))
        self.names = [node.name for node in nodes]
        if logged:
            nodes += (Node("agent", "agent", "127.0.0.1:2"), Node("edge", "edge", "127.0.0.1:4"))
        if credentials:
            make_credentials(folder / "credentials")
        self.cluster = Cluster(
            DetectorConfig("g", 1.0),
            InstrumentConfig("127.0.0.1:1"),
            IndexingConfig("c"),
            nodes,
            store=StoreConfig(kind, **store),
            credentials="credentials" if credentials else None,
            folder=str(folder),
        )
        self.running, self.clients = {}, []

    def host(self, name):
        return host_in(self.cluster, name)

    def client(self, restoring=False):
        self.clients.append(open_store(self.host("client"), self.cluster, restoring=restoring))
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
        for name in self.names:
            self.start(name)

    async def all_serving(self):
        for name in self.running:
            with closing(Store(self.host("client"), [self.cluster.named(name).address], True)) as store:
                await patiently(lambda store=store: store.get("anything"))

    def run(self, story, run=asyncio.run):
        async def whole():
            async with asyncio.TaskGroup() as self.tasks:
                for name in self.names:
                    self.start(name)
                store = self.client()
                await self.all_serving()
                await story(store)
                for client in self.clients:
                    client.close()
                await self.stop(*self.running)

        run(whole())
