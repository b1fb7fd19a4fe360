"""The centre's allocation ends, and another begins on other hosts. Real nodes in virtual time, seen by the monitor."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from beamloop.api.monitor import Monitor
from beamloop.config.cluster import Node
from beamloop.deploy.allocation import with_brokers
from beamloop.errors import InputError
from beamloop.refine import broker_node, worker_node
from tests.ledger.hutch import Hutch


class Idle:
    async def prepare(self):
        pass

    async def index(self, hit):
        await asyncio.Future()


class Site(Hutch):
    """The hutch's file lists two brokers and a worker."""

    def __init__(self):
        super().__init__()
        centre = [Node(f"broker{n}", "broker", f"old{n}:1") for n in range(2)] + [Node("worker0", "worker")]
        self.listed = replace(self.cluster, node=(*self.cluster.node, *centre))

    def start(self, cluster, worker):
        for node in cluster.nodes("broker"):
            self.world.start(node.name, partial(broker_node.run, cluster=cluster, node=node))
        node = Node(worker, "worker")
        self.world.start(worker, partial(worker_node.run, cluster=cluster, node=node, engine=Idle()))

    def end(self, *names):
        for name in names:
            self.world.power_loss(name)

    async def centre(self):
        await asyncio.sleep(2.5)
        monitor = Monitor(self.world.host("api"), self.listed)
        running = asyncio.create_task(monitor.run())
        reports = await monitor.reports()
        running.cancel()
        return {it.name: it.state for it in reports if it.role in ("broker", "worker")}


def test_a_centre_that_works_on_other_hosts_is_not_silent_and_one_that_does_not_is():
    site = Site()

    async def story():
        site.start(site.listed, "worker0")
        assert await site.centre() == {"broker0": "ready", "broker1": "ready", "worker0": "ready"}
        site.end("broker0", "broker1", "worker0")
        assert await site.centre() == {"broker0": "silent", "broker1": "silent", "worker0": "silent"}
        site.start(with_brokers(site.listed, ["new:1"]), "new-7")
        gone = {"broker0": "left", "broker1": "left", "worker0": "left"}
        assert await site.centre() == gone | {"broker-new-1": "ready", "new-7": "ready"}
        site.end("broker-new-1", "new-7")
        assert await site.centre() == dict.fromkeys(gone, "silent") | {"broker-new-1": "left"}

    site.run(story)


def test_a_broker_may_keep_its_name_on_another_host_also_while_a_ledger_is_down():
    site = Site()

    async def story():
        site.world.kill("ledger0")
        site.start(with_brokers(site.listed, ["new:1"], "broker1"), "worker0")
        assert await site.centre() == {"broker0": "left", "broker1": "ready", "worker0": "ready"}

    site.run(story)


def test_an_extra_broker_does_not_hide_the_death_of_a_listed_one():
    site = Site()

    async def story():
        site.start(site.listed, "worker0")
        site.start(with_brokers(site.listed, ["new:1"]), "new-7")
        site.end("broker1", "worker0")
        states = await site.centre()
        assert (states["broker1"], states["worker0"], states["new-7"]) == ("silent", "silent", "ready")

    site.run(story)


@pytest.mark.parametrize(("address", "name"), [("new", None), ("edge0:1", None), ("new:1", "ledger0")])
def test_a_broker_needs_an_address_and_a_name_of_its_own(address, name):
    with pytest.raises(InputError):
        with_brokers(Site().listed, [address], name)
