"""Archive nodes and edge nodes on both sides of a narrow link, in virtual time."""

import asyncio

import numpy as np
import pytest

from beamloop.archive.window import LEAST_BYTES, Window
from beamloop.errors import Unreachable
from beamloop.net.calls import Caller, Done
from beamloop.storage.client import LogClient
from beamloop.storage.protocol import FetchBatches, Probe
from tests.storage.site import Site


def pixel_bytes(site):
    return site.hit_bytes * sum(frame % 3 == 0 for frame in site.saved_at)


@pytest.mark.parametrize("archives", [2, 4])
def test_pixels_cross_once_land_twice_and_the_edge_hears_of_it(archives):
    site = Site(edges=4, archives=archives, hit_bytes=30_000)

    async def story():
        await site.start()
        await site.beam(3)
        await asyncio.sleep(2)
        return await LogClient(site.world.host("ledger"), site.edges).holdings()

    holdings = site.world.run(story())
    assert all(one.batches and one.batches <= one.archived for one in holdings.values())
    assert {len(holders) for holders in site.holders(site.archives).values()} == {2}
    assert site.fewest_copies(site.archives) == 2
    assert site.world.link.carried_bytes < 1.05 * pixel_bytes(site)


def test_transfers_resume_after_the_link_and_nodes_on_both_sides_have_failed():
    site = Site(archives=3, hit_bytes=30_000)

    async def story():
        await site.start()
        await site.beam(1)
        site.world.set_link_down(True)
        await site.beam(2)
        await asyncio.sleep(60)
        site.world.link.bytes_per_s = 2e6
        site.world.set_link_down(False)
        await site.beam(2)
        site.world.power_loss("edge0")
        await site.beam(1)
        site.world.partition(["archive1"], [node.name for node in site.edges])
        await site.beam(1)
        await asyncio.sleep(15)

    site.world.run(story())
    assert site.fewest_copies(site.archives) >= 2
    assert site.world.link.carried_bytes < 1.2 * pixel_bytes(site)


def test_pixels_fill_the_link_and_yield_to_peak_lists_through_a_brown_out():
    site, trips_s, used = Site(archives=2, hit_bytes=45_000), [], []
    link = site.world.link

    async def time_a_peak_list(caller):
        began = site.world.now()
        await caller.call(Probe(), Done, timeout_s=5)
        trips_s.append(site.world.now() - began)

    async def run_at(bytes_per_s, seconds, caller):
        link.bytes_per_s, before = bytes_per_s, link.carried_bytes
        async with asyncio.TaskGroup() as tasks:
            for _ in range(50 * seconds):
                tasks.create_task(time_a_peak_list(caller))
                await asyncio.sleep(0.02)
            used.append((link.carried_bytes - before) / bytes_per_s / seconds)

    async def story():
        await site.start()
        site.world.set_link_down(True)
        await site.beam(20, blocks_per_s=180)
        link.bytes_per_s = 18e6
        site.world.set_link_down(False)
        await asyncio.sleep(2)
        caller = Caller(site.world.host("broker"), site.edges[0].address)
        await run_at(18e6, 1, caller)
        await run_at(6e6, 20, caller)
        await run_at(18e6, 3, caller)

    site.world.run(story())
    assert min(used) > 0.85
    assert np.percentile(trips_s[50:1050], 99) < 0.15


@pytest.mark.parametrize("runs_s", [0.001, 0.01])
def test_archive_nodes_that_often_wait_for_a_core_do_not_take_that_for_a_full_link(runs_s):
    site = Site(archives=2, hit_bytes=45_000)
    world, link = site.world, site.world.link

    async def keep_waiting(name):
        while True:
            world.pause(name)
            await asyncio.sleep(world.random.uniform(0.02, 0.06))
            world.resume(name)
            await asyncio.sleep(runs_s)

    async def story():
        await site.start()
        world.set_link_down(True)
        await site.beam(12, blocks_per_s=180)
        link.bytes_per_s = 12e6
        world.set_link_down(False)
        await asyncio.sleep(2)
        waits = [asyncio.create_task(keep_waiting(node.name)) for node in site.archives]
        await asyncio.sleep(1)
        before = link.carried_bytes
        await asyncio.sleep(4)
        for wait in waits:
            wait.cancel()
        return (link.carried_bytes - before) / link.bytes_per_s / 4

    assert world.run(story()) > 0.85


def test_bursts_on_a_link_with_room_are_spread_out_and_do_not_open_the_window():
    """All of the window may be on its way when the link slows. Here 100 kB cross in one round trip of four."""
    window = Window()
    for step in range(1000):
        now = step / 100
        if step % 16 == 0:
            while window.crossing_bytes < 100_000 and window.admit(10_000, now):
                pass
        elif step % 16 == 4:
            window.arrived(window.crossing_bytes)
        window.probed(now - 0.04, now)
    assert window.size_bytes < 75_000


def test_a_longer_route_is_not_taken_for_a_queue_for_ever():
    window = Window()
    window.admit(1 << 30, now=0)
    for step in range(1000):
        now = step / 100
        window.admit(1, now)
        window.probed(now - (0.04 if step < 100 else 0.12), now)
    assert window.size_bytes > 100 * LEAST_BYTES


@pytest.mark.parametrize("steps", range(4))
def test_fetches_that_fail_give_back_their_whole_part_of_the_window(monkeypatch, steps):
    """A fetch that fails cancels the others from that node, also one that has not begun."""
    site, windows, exchange = Site(archives=2, hit_bytes=30_000), set(), Caller.exchange

    async def fail_soon(caller, request, *payload, timeout_s):
        if not isinstance(request, FetchBatches):
            return await exchange(caller, request, *payload, timeout_s=timeout_s)
        for _ in range(steps):
            await asyncio.sleep(0)
        raise Unreachable("It has just lost power.")

    async def story():
        await site.start()
        await site.beam(2)
        with monkeypatch.context() as patch:
            patch.setattr(Caller, "exchange", fail_soon)
            await site.beam(2)
        await asyncio.sleep(5)

    arrived = Window.arrived
    monkeypatch.setattr(Window, "arrived", lambda window, size: windows.add(window) or arrived(window, size))
    site.world.run(story())
    assert [window.crossing_bytes for window in windows] == [0, 0]
    assert site.fewest_copies(site.archives) == 2
