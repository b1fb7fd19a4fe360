"""A frame on which the reducer hangs, or which crashes its process, costs its block and little else."""

import asyncio
import subprocess
import sys
import threading

import pytest

from beamloop.edge import intake
from tests.control.test_reduction import LATER
from tests.edge.test_reducing_lanes import Detector, spotted
from tests.storage.site import EveryThirdHits, Site

POISON = 13


def poisoned(monkeypatch, effect):
    reduce = EveryThirdHits.reduce

    def reduce_or_not(self, run, frames, info):
        if POISON in info["frame"]:
            effect()
        return reduce(self, run, frames, info)

    monkeypatch.setattr(EveryThirdHits, "reduce", reduce_or_not)


def test_a_node_gives_up_on_a_block_that_hangs_its_only_thread(monkeypatch):
    ended = threading.Event()
    poisoned(monkeypatch, lambda: ended.wait(20))
    monkeypatch.setattr(intake, "HUNG_AFTER_S", 0.5)
    site = Site(threads=1)

    async def story():
        await site.start(lanes=1, window_s=float("inf"))
        await site.beam(0.2)
        await site.flush()

    site.world.run(story())
    ended.set()
    assert (len(site.saved_at), list(site.lost)) == (36, [12, 13, 14, 15])
    assert "had not finished" in site.lost[POISON]


@pytest.mark.parametrize("seed", range(3))
def test_a_block_that_crashes_nodes_is_given_up_after_three(monkeypatch, seed):
    site, crashed, poisonous = Site(seed, edges=6), [], []
    poisoned(monkeypatch, lambda: poisonous.append(True))
    reduce_packet = intake.reduce_packet

    def crashing(live, threads, packet):
        reduced = reduce_packet(live, threads, packet)
        if poisonous:
            poisonous.clear()
            crashed.append(live._host.name)
            asyncio.get_running_loop().call_soon(site.world.kill, crashed[-1])
        return reduced

    monkeypatch.setattr("beamloop.edge.node.reduce_packet", crashing)

    async def story():
        await site.start(lanes=1)
        await site.beam(2)
        await site.flush()

    site.world.run(story())
    assert len(crashed) == 3
    assert "crashed the reducer" in site.lost[POISON]
    assert len(site.lost) <= 8 and len(site.saved_at) + len(site.lost) == 400


@pytest.mark.xfail(strict=True, reason="A lane cannot tell why a node has died.")
def test_a_good_block_is_saved_though_three_nodes_are_killed_as_they_get_it(monkeypatch):
    site, killed, reduce_packet = Site(edges=6), [], intake.reduce_packet

    def unlucky(live, threads, packet):
        reduced = reduce_packet(live, threads, packet)
        records = getattr(reduced.message, "records", None)
        if records and POISON in records.rows["frame"] and len(killed) < 3:
            killed.append(live._host.name)
            asyncio.get_running_loop().call_soon(site.world.kill, killed[-1])
        return reduced

    monkeypatch.setattr("beamloop.edge.node.reduce_packet", unlucky)

    async def story():
        await site.start(lanes=1)
        await site.beam(2)
        await site.flush()

    site.world.run(story())
    assert POISON in site.saved_at


@pytest.mark.parametrize(("edges", "gap_s"), [(3, 0.3), (4, 0.15), (4, 0.3), (6, 0.05)])
def test_nodes_that_go_down_one_after_another_cost_no_good_raw_frame(edges, gap_s):
    for seed in 0, 1, 2, 3, 10:
        site = Site(seed, edges=edges, threads=2)

        async def story(site=site):
            await site.start(window_s=5.0)
            for node in site.edges:
                site.world.disks[node.name].sync_s = 0.05
            beam = asyncio.create_task(site.beam(2.5))
            await asyncio.sleep(1)
            for node in site.edges:
                site.world.kill(node.name)
                await asyncio.sleep(gap_s)
            await asyncio.sleep(0.5)
            for node in site.edges:
                site.world.start(node.name)
            await beam
            await site.flush()

        site.world.run(story())
        assert not site.lost


def test_a_lane_goes_on_reducing_after_all_its_threads_have_hung(tmp_path, monkeypatch):
    it = Detector(tmp_path, monkeypatch)

    async def story():
        await it.start(threads=1)
        compute, it.host.compute = it.host.compute, lambda *_: asyncio.Event().wait()
        it.offer(spotted())
        await asyncio.sleep(11)
        it.host.compute = compute
        assert await it.reduced() == (True, 16)
        assert any(f"from frame {LATER} of run 1" in alarm for alarm in it.lane._reducer.alarms())

    it.hutch.run(story)
    assert (it.raw, it.saved, list(it.lost)) == ([], [1], [0])


def test_a_thread_that_hangs_does_not_keep_its_program_from_ending():
    program = "import threading; from beamloop.net.computing import compute; compute(threading.Event().wait)"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)


@pytest.mark.parametrize("edges", [2, 3, 6])
def test_repeated_losses_of_the_whole_site_cost_no_good_raw_frame(edges):
    site = Site(0, edges=edges)

    async def story():
        await site.start(lanes=1, window_s=float("inf"))
        for node in site.edges:
            site.world.disks[node.name].sync_s = 0.05
        beam = asyncio.create_task(site.beam(0.1))
        for _ in range(5):
            while not any(channel.unanswered for channel in site.lanes[0]._outbox.channels):
                await asyncio.sleep(0.005)
            for node in site.edges:
                site.world.kill(node.name)
                await asyncio.sleep(0.01)
            await asyncio.sleep(2)
            for node in site.edges:
                site.world.start(node.name)
            assert not site.lost
        await beam
        await site.flush()

    site.world.run(story())
    assert not site.lost
