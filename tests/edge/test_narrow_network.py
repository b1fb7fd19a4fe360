"""More pixels than the edge machines' network can carry, in virtual time. Each lane shares its node's machine."""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from beamloop.model.records import DETAIL_TYPE, PEAK, ROW, ROW_TYPE, Author, Kind, Records, RowFlag
from beamloop.net.calls import Caller
from beamloop.sim.virtual.network import VirtualConnection
from beamloop.storage.batch import parse_all
from beamloop.storage.client import LogClient
from beamloop.storage.protocol import CopyBatches, PullBatches
from tests.archive.test_trimming import health_of
from tests.edge.overload import RATE_HZ, Overload
from tests.storage.site import Site
from tests.storage.test_two_copies import narrow_way

HIT_BYTES, SURGE_S, END_S = 10_000, 18, 22
PEAKS = 15
OUTCOME = Records(
    Kind.CONTROL_LOG,
    Author.AGENT,
    np.zeros(8, ROW_TYPE[Kind.CONTROL_LOG]),
    np.empty(0, DETAIL_TYPE[Kind.CONTROL_LOG]),
)


class Surge(Overload):
    """60% hits for `SURGE_S`, which is `times` what the network carries, and then 0.5%."""

    def __init__(self, times, monkeypatch):
        self.times, self.small_saves_s, self.copied_bytes = times, [], 0
        send = VirtualConnection.send

        def counted(connection, message, *payload, **call):
            if isinstance(message, CopyBatches) and self.world.now() - self._began < SURGE_S:
                self.copied_bytes += sum(map(len, payload))
            send(connection, message, *payload, **call)

        monkeypatch.setattr(VirtualConnection, "send", counted)
        super().__init__("network", None, END_S, block_frames=16)

    def _reducer(self, reducer, disk=None):
        def reduce(run, _, info):
            rows = np.zeros(len(info), ROW)
            rows["frame"] = info["frame"]
            hit = self.hit[info["frame"]]
            rows["flags"], rows["pixel_bytes"] = hit * RowFlag.HIT.value, hit * HIT_BYTES
            return Records(Kind.FRAMES, run, rows, np.zeros(0, PEAK), bytes(HIT_BYTES * hit.sum()))

        reducer.reduce = reduce
        return reducer

    def _prepare(self, node):
        async def is_local(address):
            return address == node.second_address

        self.world.host(node.name.replace("edge", "lane")).is_local = is_local

    def _at_first_frame(self):
        share = np.where(self.frames < SURGE_S * RATE_HZ, 0.6, 0.005)
        self.hit = np.random.default_rng(0).random(len(share)) < share
        self.bytes_per_s = RATE_HZ / 3 * 0.6 * HIT_BYTES / self.times
        for number, node in enumerate(self.nodes):
            narrow_way(self.world, [node.name, f"lane{number}"], self.bytes_per_s)
        for lane in self.lanes:
            lane.flush = partial(asyncio.sleep, 0.4)  # What is left of the surge would take a minute.
        self.world.host("agent").spawn(self._steer())

    async def _steer(self):
        client = LogClient(self.world.host("agent"), self.nodes)
        for _ in range(SURGE_S):
            await asyncio.sleep(1)
            began = self.world.now()
            await client.save(OUTCOME)
            self.small_saves_s.append(self.world.now() - began)
            self.alarms = (await health_of(self, self.nodes[0])).alarms


class NoisySurge(Surge):
    """The rows of a `Surge` compress to next to nothing. These have measured values and peaks, which do not."""

    def _reducer(self, reducer, disk=None):
        reduce, chance = super()._reducer(reducer).reduce, np.random.default_rng(0)

        def noisy(*block):
            rows = (records := reduce(*block)).rows
            for field in "monitor", "signal", "background", "solvent", "offset", "checksum":
                rows[field] = chance.random(len(rows)) * 2**32
            rows["n_peaks"] = PEAKS * (rows["pixel_bytes"] > 0)
            peaks = chance.random(3 * int(rows["n_peaks"].sum()), np.float32).view(PEAK)
            return replace(records, details=peaks)

        reducer.reduce = noisy
        return reducer


@pytest.mark.parametrize("times", [6, 20])
def test_a_surge_costs_frames_and_delays_neither_commands_nor_what_comes_after(times, monkeypatch):
    run = Surge(times, monkeypatch)
    assert max(run.small_saves_s) < 0.05
    assert run.saved_share(1, SURGE_S) * times > 0.9
    assert (run.counted_s - run.frames / RATE_HZ).max() < 2
    assert run.copied_bytes < 1.1 * 3 * run.bytes_per_s * SURGE_S
    assert (run.delays_s(SURGE_S + 2) < 1).mean() >= 0.99
    assert [alarm.partition(":")[0] for alarm in run.alarms] == ["network"]


ROWS_FILL_IT = pytest.mark.xfail(strict=True, reason="Rows and peaks alone take half of this network.")


@pytest.mark.parametrize("times", [12, pytest.param(20, marks=ROWS_FILL_IT)])
def test_every_frame_of_a_deep_surge_is_counted_within_two_seconds(times, monkeypatch):
    run = NoisySurge(times, monkeypatch)
    assert (run.counted_s - run.frames / RATE_HZ).max() < 2


@pytest.mark.xfail(
    strict=True, reason="Rows go first, and those that do not compress take over a tenth of it."
)
def test_pixels_get_nine_tenths_of_the_network_in_a_deep_surge(monkeypatch):
    assert NoisySurge(20, monkeypatch).saved_share(1, SURGE_S) * 20 > 0.9


TOO_SHORT = pytest.mark.xfail(
    strict=True, reason="What the network carries in 1 s is too little to count as fresh."
)


@pytest.mark.parametrize(
    ("surge", "times"), [(Surge, 6), (Surge, 20), pytest.param(NoisySurge, 20, marks=TOO_SHORT)]
)
def test_results_stay_fresh_in_a_surge(surge, times, monkeypatch):
    assert (surge(times, monkeypatch).ages_s() < 1).mean() >= 0.99


def test_the_archive_gives_way_on_a_network_that_has_been_full_from_the_start():
    site = Site(edges=2, hit_bytes=100_000)

    async def story():
        await site.start(lanes=1, lane_hosts=["edge0"])
        narrow_way(site.world, ["edge0"], 0.5e6)
        await site.beam(3, blocks_per_s=3, frames=6)
        return await health_of(site, site.edges[0])

    assert site.world.run(story()).gauges["frames_first"]


def test_pulls_that_were_asked_for_before_a_surge_take_one_batch_of_its_network():
    site = Site(edges=2, hit_bytes=100_000)

    async def story():
        await site.start(lanes=1, lane_hosts=["edge0"])
        narrow_way(site.world, ["edge0"], 0.5e6)
        await site.beam(5, blocks_per_s=6, frames=6)
        request = PullBatches([it.header.id for it in site.batches_on("edge0")][:3])
        caller = Caller(site.world.host("archive"), site.edges[0].address)
        return await asyncio.gather(*(caller.exchange(request, timeout_s=60) for _ in range(4)))

    assert sorted(len([*parse_all(it.payload)]) for it in site.world.run(story())) == [0, 0, 0, 1]


def test_an_export_leaves_most_of_a_full_network_to_new_frames():
    site, fetched_bytes = Site(edges=2, hit_bytes=10_000), []

    async def export(log, batch):
        while True:
            records = await log.fetch(batch, pixels=True, holders=["edge0"], patient=True)
            fetched_bytes.append(len(records.bulk))

    async def story():
        await site.start(lanes=1, lane_hosts=["edge0"])
        narrow_way(site.world, ["edge0"], 0.5e6)
        await site.beam(2, blocks_per_s=60, frames=6)
        host = site.world.host("exporter")
        batch = next(it.header.id for it in site.batches_on("edge0") if it.header.pixel_bytes)
        for log in [LogClient(host, site.edges[:1])] * 8:
            host.spawn(export(log, batch))
        await site.beam(6, blocks_per_s=60, frames=6)

    site.world.run(story())
    assert 0 < sum(fetched_bytes) < 0.2 * 6 * 0.5e6


def test_a_lane_that_needs_fewer_connections_closes_none_that_is_owed_an_answer():
    site = Site(edges=2, threads=3, hit_bytes=10_000)

    async def story():
        await site.start(lanes=1, lane_hosts=["edge0"])
        narrow_way(site.world, ["edge0"], 0.5e6)
        await site.beam(4, blocks_per_s=60, frames=6)
        for _ in range(9):  # More than the first connection has credit for.
            await site.beam(0.001, blocks_per_s=1000, frames=12)
        (lane := site.lanes[0])._outbox.sends_raw = lambda _: False
        resent_blocks = lane.resent_blocks
        assert sum(channel.in_use for channel in lane._connections) > 1
        await site.flush()
        await asyncio.sleep(0.1)
        assert lane.resent_blocks == resent_blocks and not site.lost
        assert Counter(it.node for it in lane._connections) == {0: 1, 1: 1}

    site.world.run(story())
