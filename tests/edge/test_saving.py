"""Lanes and edge nodes together, in virtual time: a frame is acknowledged only once it is durable on two nodes."""

import asyncio

import numpy as np
import pytest

from beamloop.edge.lane import Lane
from beamloop.edge.sending.dialling import LINGER_S
from beamloop.errors import InputError
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from tests.storage.site import SHAPE, Site, info_for


def test_healthy_nodes_store_each_frame_exactly_twice_within_milliseconds():
    site = Site()

    async def story():
        await site.start()
        await site.beam(2)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert set(site.times_stored().values()) == {2}
    assert site.slowest_s() < 0.03


@pytest.mark.parametrize("seed", range(8))
def test_what_was_acknowledged_survives_all_nodes_losing_power_together(seed):
    site = Site(seed)

    async def story():
        for node in site.edges:
            site.world.disks[node.name].sync_s = site.world.random.uniform(0.005, 0.08)
        await site.start()
        await site.beam(site.world.random.uniform(0.5, 1), blocks_per_s=200)
        for node in site.edges:
            site.world.power_loss(node.name)
        assert site.saved_at.keys() < site.offered_at.keys()
        assert site.fewest_copies() >= 2
        for node in site.edges:
            site.world.start(node.name)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies() >= 2


FAULTS = {
    "kill": lambda world: world.kill("edge1"),
    "power_loss": lambda world: world.power_loss("edge1"),
    "pause": lambda world: world.pause("edge1"),
    "cut_from_peers": lambda world: world.partition(["edge1"], ["edge0", "edge2"]),
    "deaf": lambda world: world.partition(["edge0", "edge2", "detector"], ["edge1"], one_way=True),
    "disk_error": lambda world: setattr(world.disks["edge1"], "failing", True),
    "disk_full": lambda world: setattr(world.disks["edge1"], "capacity_bytes", 0),
    "disk_slow": lambda world: setattr(world.disks["edge1"], "sync_s", 2.0),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_one_failed_node_costs_a_fraction_of_a_second_and_no_frame(fault):
    site = Site()

    async def story():
        await site.start()
        await site.beam(0.5)
        FAULTS[fault](site.world)
        await site.beam(8)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies() >= 2
    assert site.slowest_s() < 0.4


def test_a_lone_node_acknowledges_nothing_and_the_lane_says_why():
    site = Site(edges=2)

    async def story():
        await site.start(window_s=1.0)
        site.world.kill("edge1")
        await site.beam(1)
        await site.flush()

    site.world.run(story())
    assert not site.saved_at
    assert site.lost.keys() == site.offered_at.keys()
    assert all("second copy" in reason for reason in site.lost.values())


def test_a_stall_of_every_disk_does_not_multiply_the_writes():
    site = Site(edges=4)

    async def story():
        await site.start()
        for node in site.edges:
            site.world.disks[node.name].sync_s = 0.3
        await site.beam(10, blocks_per_s=100)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert np.mean(list(site.times_stored().values())) < 3


def test_second_copies_go_to_another_rack():
    site = Site(edges=4, racks="aabb")

    async def story():
        await site.start()
        await site.beam(1)
        await site.flush()

    site.world.run(story())
    pairs = {tuple(sorted(holders)) for holders in site.holders().values()}
    assert pairs == {("edge0", "edge2"), ("edge1", "edge3")}


def test_frames_of_the_wrong_size_are_rejected_with_the_cause_and_others_are_saved():
    site = Site()

    async def story():
        await site.start(lanes=1)
        site.lanes[0].offer(1, info_for(1000, 1), np.zeros((1, 5, 7), np.uint16))
        await site.beam(0.2)
        await site.flush()
        caller = Caller(site.world.host("operator"), site.edges[0].address)
        return await caller.call(HealthRequest(), Health, timeout_s=1)

    health = site.world.run(story())
    assert site.lost == {1000: "The frames are (5, 7), but the geometry has (2, 2)."}
    assert site.saved_at.keys() == site.offered_at.keys()
    assert health.ready and "(5, 7)" in health.alarms[0]


def test_a_block_that_was_cut_short_is_made_and_sent_again():
    site = Site()
    versions = [np.zeros((1, *SHAPE), np.uint16), np.zeros((1, 1, 2), np.uint16)]

    async def story():
        await site.start(lanes=1)
        site.lanes[0].offer(1, info_for(0, 1), versions.pop)
        await site.flush()

    site.world.run(story())
    assert list(site.saved_at) == [0] and not versions


@pytest.mark.parametrize(
    ("pixels", "cause"),
    [
        (np.zeros((2, *SHAPE), np.float64), "not float64"),
        (np.zeros((3, *SHAPE), np.uint16), "2 frames"),
        (np.zeros(SHAPE, np.uint16), "rows x columns"),
        ([np.zeros(SHAPE, np.uint16), np.zeros(SHAPE, np.uint8)], "same shape and type"),
    ],
)
def test_a_lane_refuses_pixels_that_are_not_frames(pixels, cause):
    site = Site()
    with pytest.raises(InputError, match=cause):
        Lane(site.world.host("detector"), site.edges).offer(1, info_for(0, 2), pixels)


def test_a_full_buffer_drops_the_oldest_and_closing_reports_the_rest():
    site, lost = Site(), []

    async def story():
        host = site.world.host("detector")
        async with Lane(host, site.edges, max_bytes=100, on_lost=lambda *loss: lost.append(loss)) as lane:
            for frame in range(3):
                lane.offer(1, info_for(frame, 1), np.zeros((1, *SHAPE), np.uint16))
            assert [info["frame"][0] for _, info, _ in lost] == [0]
            await asyncio.sleep(0.1)

    site.world.run(story())
    assert [info["frame"][0] for _, info, _ in lost] == [0, 1, 2]


def narrow_between_machines(network, bytes_per_s):
    """Each lane shares a machine with its edge node, and all that a machine sends to others waits in one queue."""
    arrival, busy_until = network.arrival, {}

    def through_the_queue(source, target, size):
        at = arrival(source, target, size)
        if source[-1] != target[-1]:
            at = busy_until[source[-1]] = max(at, busy_until.get(source[-1], 0)) + size / bytes_per_s
        return at

    network.arrival = through_the_queue


@pytest.mark.parametrize("stalled", [["edge1"], ["edge0", "edge1", "edge2"]])
def test_a_hiccup_passes_when_other_nodes_are_much_slower_to_reach_than_the_preferred_one(stalled):
    site = Site(edges=4, hit_bytes=30_000, threads=4, shape=(512, 512))
    narrow_between_machines(site.world.network, bytes_per_s=6e6)

    async def story():
        await site.start(lane_hosts=[f"lane{n}" for n in range(4)])
        beam = asyncio.create_task(site.beam(6, blocks_per_s=160, frames=1))
        await asyncio.sleep(0.5)
        for name in stalled:
            site.world.pause(name)
        await asyncio.sleep(0.7)
        for name in stalled:
            site.world.resume(name)
        await beam
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert max(site.saved_at[frame] - site.offered_at[frame] for frame in range(3 * 160, 6 * 160)) < 0.1


def test_the_window_to_other_nodes_opens_within_a_moment_when_the_path_is_fast():
    site = Site(threads=4, shape=(512, 512))

    async def story():
        for node in site.edges:
            site.world.disks[node.name].sync_s = 0.008
        await site.start(lanes=1)
        site.world.power_loss("edge0")
        await site.beam(1.5, blocks_per_s=600, frames=1)
        await site.flush()

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.slowest_s() < 0.6


def test_a_lane_keeps_few_connections_but_finds_the_last_nodes_standing():
    site = Site(edges=8, threads=8)

    async def story():
        await site.start(lanes=1)
        await asyncio.sleep(LINGER_S)
        connections = site.world.host("detector").connections
        assert len(connections) == 8 + 1 + 1
        for node in site.edges[:6]:
            site.world.kill(node.name)
        await site.beam(1)
        assert len(connections) == 8 + 1
        for node in site.edges[:6]:
            site.world.start(node.name)
        await site.beam(5, blocks_per_s=10)
        assert len(connections) == 8 + 1 + 1

    site.world.run(story())
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.slowest_s() < 0.4


def test_a_raw_block_whose_buffer_is_used_again_just_after_it_was_read_is_not_acknowledged():
    site, buffer = Site(), np.zeros((1, *SHAPE), np.uint16)

    async def story():
        await site.start(lanes=1)
        (lane,) = site.lanes

        async def read_and_overwrite(function, *arguments):
            read = function(*arguments)
            buffer[:] += 1
            return read

        lane._host.compute = read_and_overwrite
        lane.offer(1, info_for(0, 1), lambda: buffer)
        await site.flush()

    site.world.run(story())
    assert not site.saved_at and "changed" in site.lost[0]
