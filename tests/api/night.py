"""A real store, feed and watcher in virtual time, beside a scripted beamline."""

import asyncio
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from beamloop.api.conditions.watcher import Watcher
from beamloop.api.documents import NodeReport
from beamloop.api.feed import Feed
from beamloop.config.cluster import Node
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.ledger.publishing import published
from beamloop.model.results import Coverage, NearMisses, PixelCopies, Window
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from tests.api.shift import dated, pages
from tests.api.support import make_cluster, make_result, writes_for

CLUSTER = make_cluster([Node("store", "store", "store:1")])
RATE_HZ = 100
RESEND_WINDOWS = 5


class Night:
    """Each second adds one window of 100 frames, as `second` describes it."""

    def __init__(self):
        self.world, self.watchers = World(0), {}
        self.second = {"included": RATE_HZ, "hits": 20, "no_jet": 0, "no_beam": 0}
        self.states = dict.fromkeys(("edge0", "edge1", "edge2"), "ready")
        self.alarms, self.warnings, self.near = (), (), NearMisses()
        self.is_armed = self.is_publishing = True
        self.epoch, self.windows, self.saved = 0, [], 0
        self.without_pixels = 0
        self.series, self.others, self.restarts = 1, [], ()  # `others` are the reports of further nodes.

    def run(self, story):
        async def whole():
            self.world.start("store", lambda host: run_store(host, CLUSTER, CLUSTER.node[0]))
            self.began_unix_s = self.world.host("clock").unix_time()
            for name, program in {"detector": self._detect, "ledger": self._publish}.items():
                self.world.start(name, program)
            for name in "ab":
                self.world.start(name, self._api)
            await asyncio.sleep(20)
            await story()

        self.world.run(whole())

    async def situation(self, name="a"):
        return await self.watchers[name].situation()

    async def codes(self):
        return [it.code for it in (await self.situation()).conditions]

    async def seconds_until(self, codes):
        began_s = self.world.now()
        while await self.codes() != codes:
            assert self.world.now() < began_s + 60, await self.codes()
            await asyncio.sleep(0.1)
        return self.world.now() - began_s

    def move(self):
        self.began_unix_s += len(self.windows)
        self.epoch, self.windows = self.epoch + 1, []

    async def reports(self):
        gauges = {
            "frames_saved_total": self.saved / 3,
            "disk_time_left_s": 9000 + 70_000 * (self.saved % 300),
        }
        return [
            NodeReport(name, "edge", state, *[gauges, self.alarms, self.restarts] * (state != "silent"))
            for name, state in self.states.items()
        ] + self.others

    async def _api(self, host):
        feed = Feed(host, store := open_store(host, CLUSTER))
        self.watchers[host.name] = Watcher(host, CLUSTER, store, feed, self)
        await asyncio.gather(feed.run(), self.watchers[host.name].run())

    async def _detect(self, _):
        while True:
            await asyncio.sleep(1)
            if self.is_armed:
                it, first = self.second, RATE_HZ * len(self.windows)
                coverage, lost = Coverage(it["included"], RATE_HZ, None), it["no_jet"] + it["no_beam"]
                counts = it["hits"], 0, 0, lost
                window = Window(len(self.windows), first, first + RATE_HZ, coverage, coverage, *counts)
                self.windows.append(replace(window, no_jet=it["no_jet"]))
                self.saved += it["included"]

    async def _publish(self, host):
        store, version = open_store(host, CLUSTER), 0
        while True:
            await asyncio.sleep(0.2)
            if not self.is_publishing:
                continue
            age_s = 0.05 if self.is_armed and self.second["included"] > RATE_HZ / 2 else 5.0
            version += 1
            result = make_result(
                version,
                self.epoch,
                age_s,
                run=self.series,
                warnings=self.warnings,
                **dated(self.began_unix_s),
            )
            coverage = Coverage(
                sum(it.edge.included for it in self.windows), RATE_HZ * len(self.windows), None
            )
            hits = sum(it.hits for it in self.windows)
            missing = sum(it.edge.captured - it.edge.included for it in self.windows[:-RESEND_WINDOWS])
            edge = replace(result.edge, coverage=coverage, missing=missing, hits=hits, near_misses=self.near)
            edge = replace(edge, pixels=PixelCopies(hits, lost=self.without_pixels))
            writes = {
                published.windows_key(self.epoch, page): msgspec.msgpack.encode(windows)
                for page, windows in pages(self.windows).items()
            }
            with suppress(Unreachable):
                await store.commit({}, writes | writes_for(replace(result, edge=edge)))
