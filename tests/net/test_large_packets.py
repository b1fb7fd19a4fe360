"""A path that drops large packets is named, and one that is slow, cut or leads to a paused node is not."""

import asyncio

import pytest

from beamloop.config.cluster import Node
from beamloop.net.calls import Router
from beamloop.net.health import Health, answer_health
from beamloop.net.large_packets import LargePacketWatch
from beamloop.sim.virtual import World

NODES = [Node(f"edge{n}", "edge", f"m{n}:1") for n in range(3)]


def watch_for(seconds, harm):
    """The alarms of edge0 at every 0.1 s after the harm, and those 3 s after it has ended."""
    world = World()

    async def answer(host):
        answer_health(router := Router(), Health)
        async with host.listen(f"m{host.name[-1]}:1", router):
            await asyncio.Future()

    async def story():
        for node in NODES:
            world.start(node.name, answer)
        watch, seen = LargePacketWatch(world.host("edge0"), NODES[0], NODES), []
        world.host("edge0").spawn(watch.run())
        await asyncio.sleep(3)
        harm(world)
        for _ in range(10 * seconds):
            await asyncio.sleep(0.1)
            seen.append(watch.alarms())
        world.network.largest_bytes.clear()
        await asyncio.sleep(3)
        return seen, watch.alarms()

    return world.run(story())


@pytest.mark.parametrize(
    ("node", "size_bytes", "named"),
    [
        ("edge1", 1500, "edge1 on m1,"),
        ("edge1", 8000, "edge1 on m1,"),
        ("edge0", 1500, "edge1 on m1, edge2 on m2,"),
    ],
)
def test_the_path_is_named_within_3_s_and_until_it_is_mended(node, size_bytes, named):
    seen, after = watch_for(20, lambda world: world.network.largest_bytes.update({node: size_bytes}))
    assert all(f"between edge0 on m0 and {named} while" in alarm for (alarm,) in seen[29:])
    assert not after


@pytest.mark.parametrize(
    "harm",
    [
        lambda world: world.pause("edge1"),
        lambda world: world.kill("edge1"),
        lambda world: world.power_loss("edge1"),
        lambda world: world.partition(["edge0"], ["edge1"], one_way=True),
        lambda world: world.network.extra_delay_s.update(edge1=0.6),
        lambda world: world.network.extra_delay_s.update(edge0=1.0, edge1=1.0),
    ],
)
def test_no_other_fault_passes_for_it(harm):
    assert not any(watch_for(600, harm)[0])
