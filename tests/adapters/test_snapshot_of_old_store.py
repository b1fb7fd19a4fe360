"""A stopped cluster's store is an old copy, and what the edge nodes can give of the control log may not fit it."""

import asyncio
import itertools

import pytest

from beamloop.adapters.snapshot import _stored_snapshot
from tests.control.bench import Bench
from tests.control.test_one_history import CENTRE, HUTCH, begun, stored_map

EDGES = "edge0", "edge1", "edge2"


def read_after(wiped, troubled, trouble):
    """The map that the agent had made, and the one that is read."""
    bench = Bench(agents=1)
    world = bench.world

    async def story():
        bench.start()
        await asyncio.sleep(5)
        backup = world.disks["store0"].snapshot()
        await bench.change(set={"jet_um": 1.0})
        await asyncio.sleep(2)
        world.kill("agent0")
        await asyncio.sleep(0.1)
        world.rollback("store0", backup)
        world.start("store0")
        if wiped:
            world.wipe(wiped)
            world.start(wiped)
        world.pause(troubled)
        if trouble == "slow":
            asyncio.get_running_loop().call_later(1.5, world.resume, troubled)
        return (await _stored_snapshot(world.host("export"), bench.cluster)).map

    return bench.map, world.run(story())


@pytest.mark.parametrize(("wiped", "slow"), list(itertools.permutations(EDGES, 2)))
def test_a_slow_edge_node_is_waited_for(wiped, slow):
    true, read = read_after(wiped, slow, "slow")
    assert read.epochs == true.epochs
    assert read.watermark.frame >= true.watermark.frame


@pytest.mark.parametrize(("wiped", "away"), list(itertools.permutations(EDGES, 2)))
def test_no_epoch_grows_past_a_boundary_that_only_a_silent_node_knows(wiped, away):
    true, read = read_after(wiped, away, "away")
    for epoch in read.epochs:
        assert read.final_end(epoch) <= true.final_end(epoch)


@pytest.mark.parametrize("away", EDGES)
def test_one_silent_node_alone_costs_no_epoch(away):
    true, read = read_after(None, away, "away")
    assert read.epochs == true.epochs
    assert read.watermark.frame >= true.watermark.frame - 0.6 * true.rate_hz


def test_a_store_whose_past_was_set_apart_gets_no_epochs_of_the_other():
    bench = Bench(archives=2)
    world = bench.world

    async def move(*positions):
        for position in positions:
            epoch = (await stored_map(bench.store)).current
            assert (await bench.send(epoch=epoch.number, set={"jet_um": position})).status == "accepted"
            await asyncio.sleep(3)

    async def put_back(disks):
        for name in HUTCH:
            world.kill(name)
        for name, files in disks.items():
            world.rollback(name, files)
        for name in HUTCH:
            world.start(name)

    async def story():
        backup = {name: world.disks[name].snapshot() for name in HUTCH}
        await move(1.0, 2.0)
        original, own = world.disks["store0"].snapshot(), (await stored_map(bench.store)).epochs
        for name in CENTRE:
            world.kill(name)
        await put_back(backup)
        await asyncio.sleep(15)
        await move(-1.0, -2.0, -3.0, -4.0)
        await put_back({"store0": original})
        for name in "agent0", "agent1":
            world.kill(name)
        assert (await _stored_snapshot(world.host("export"), bench.cluster)).map.epochs == own

    bench.map.apply = lambda *_: []
    world.run(begun(bench, story))
