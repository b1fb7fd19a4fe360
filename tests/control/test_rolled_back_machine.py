"""The store and the edge nodes of one machine come back with an old disk, and agree with each other."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.control.epoch_map import EpochMap
from tests.control.bench import Bench
from tests.control.stores import patiently


def roll_back(racks, old_edges, paused, restarted=(), seed=0, dead_then=()):
    bench = Bench(seed, agents=1, edges=len(racks))
    rack_of = {f"edge{n}": rack for n, rack in enumerate(racks)}
    nodes = (replace(it, rack=rack_of.get(it.name, it.rack)) for it in bench.cluster.node)
    bench.cluster, world = replace(bench.cluster, node=tuple(nodes)), bench.world

    async def story():
        for n in restarted:
            world.kill(f"edge{n}")
            await asyncio.sleep(0.1)
            world.start(f"edge{n}")
        for n in dead_then:
            world.kill(f"edge{n}")
        await asyncio.sleep(4 if dead_then else 1)
        old = {name: world.disks[name].snapshot() for name in ("store0", *(f"edge{n}" for n in old_edges))}
        for n in dead_then:
            world.start(f"edge{n}")
            await asyncio.sleep(2)
        await bench.change(set={"jet_um": 1.0})
        world.kill("agent0")
        shown = list(bench.map.epochs)
        for name, disk in old.items():
            world.rollback(name, disk)
        for n in paused:
            world.pause(f"edge{n}")
        for name in (*old, "agent0"):
            world.start(name)
        await asyncio.sleep(3)
        for n in paused:
            world.resume(f"edge{n}")
        (stored := EpochMap()).apply(await patiently(lambda: bench.store.scan("map/")), None)
        assert stored.epochs == shown
        assert (await bench.decision("c1")).state == "settled"
        await bench.change(set={"jet_um": 2.0})

    bench.run(story)


@pytest.mark.parametrize(("old", "paused"), [(0, 1), (1, 0)])
def test_one_of_two_edge_nodes_cannot_confirm_that_the_store_is_current(old, paused):
    roll_back("ab", [old], [paused])


@pytest.mark.parametrize(("old", "paused"), [((0, 1), (2, 3)), ((2, 3), (0, 1))])
def test_the_third_rack_shows_that_the_store_is_old(old, paused):
    """With this seed, no entry of the control log is saved there."""
    roll_back("aabbcc", old, paused, restarted=(4, 5), seed=3)


@pytest.mark.parametrize(("old", "paused"), [((0, 1), 2), ((2, 3), 0)])
def test_one_node_of_the_second_rack_shows_that_the_store_is_old(old, paused):
    roll_back("aabb", old, [paused])


@pytest.mark.parametrize(("racks", "old", "paused"), [("aab", [0, 1], [2]), ("baaa", [1, 2, 3], [0])])
def test_one_rack_cannot_confirm_that_the_store_is_current_while_the_only_other_is_silent(racks, old, paused):
    roll_back(racks, old, paused)


@pytest.mark.parametrize(("racks", "other"), [("aabb", [2, 3]), ("aab", [2])])
def test_a_rack_that_is_rolled_back_to_when_the_other_was_dead_forgets_nothing(racks, other):
    roll_back(racks, [0, 1], other, dead_then=other)
