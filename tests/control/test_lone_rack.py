"""The edge nodes that answer lie in one rack, which may have been rolled back together with the store."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.control.log.watermarks import WatermarkReplica
from beamloop.control.members.client import begin, finish
from beamloop.control.members.protocol import RetireNode, hear_members
from beamloop.net.health import Health, answer_health
from beamloop.net.members_file import keep_members_saved
from beamloop.storage.service import Storage
from tests.control.bench import Bench
from tests.control.test_dead_racks import lose, opens_within, start
from tests.control.test_one_history import alarms_of

REST_OF_THE_HUTCH = "agent0", "agent1", "edge0", "edge1"


class BenchWithMembers(Bench):
    """Its edge nodes save the list of members, as real ones do, so one of them can be retired."""

    async def edge(self, host, cluster, node):
        storage = Storage(host, node, cluster.nodes("edge"))
        WatermarkReplica(host, storage.router)
        answer_health(storage.router, Health)
        hear_members(storage.router, host, storage.log)
        await asyncio.gather(storage.run(), keep_members_saved(host))


def in_racks(racks):
    bench = BenchWithMembers(edges=len(racks))
    rack_of = {f"edge{number}": rack for number, rack in enumerate(racks)}
    nodes = tuple(replace(node, rack=rack_of.get(node.name)) for node in bench.cluster.node)
    bench.cluster = replace(bench.cluster, node=nodes)
    return bench


async def restart_store_and(bench, *names):
    lose(bench, "store0", *names)
    await asyncio.sleep(2)
    start(bench, "store0", *names)


@pytest.mark.parametrize("restarted", [[], ["edge0"], ["agent0", "agent1", "edge1"]])
def test_a_node_that_has_kept_running_vouches_for_the_store(restarted):
    bench = in_racks("aab")

    async def story():
        lose(bench, "edge2")
        await restart_store_and(bench, *restarted)
        assert await opens_within(bench, 5)

    bench.run(story)


@pytest.mark.parametrize("was_dead_once", [False, True])
def test_a_rack_that_has_restarted_waits_for_the_other(was_dead_once):
    bench = in_racks("aab")

    async def story():
        if was_dead_once:
            lose(bench, "edge2")
            await asyncio.sleep(3)
            start(bench, "edge2")
            await asyncio.sleep(3)
        lose(bench, "edge2")
        await restart_store_and(bench, *REST_OF_THE_HUTCH)
        assert not await opens_within(bench, 15)
        assert "retire edge2 --powered-off" in str(await alarms_of(bench, "agent0"))
        start(bench, "edge2")
        assert await opens_within(bench, 5)

    bench.run(story)


@pytest.mark.parametrize("dead_for_s", [0, 3])
@pytest.mark.parametrize(("racks", "dead"), [("aab", ["edge2"]), ("aabb", ["edge2", "edge3"])])
def test_the_sealed_store_opens_once_the_dead_rack_is_retired(racks, dead, dead_for_s):
    bench = in_racks(racks)

    async def story():
        await bench.change(set={"jet_um": 1})
        lose(bench, *dead)
        await asyncio.sleep(dead_for_s)
        await restart_store_and(bench, *REST_OF_THE_HUTCH)
        assert not await opens_within(bench, 5)
        operator = bench.world.host("operator")
        changes = [await begin(operator, bench.cluster, RetireNode(name, powered_off=True)) for name in dead]
        async with asyncio.timeout(30):
            for change in changes:
                await finish(operator, bench.cluster, change.entry, print)
        assert await opens_within(bench, 12)
        assert (await bench.decision("c1")).state == "settled"
        await bench.change(set={"jet_um": 2})
        await restart_store_and(bench, *REST_OF_THE_HUTCH)
        assert await opens_within(bench, 5)

    bench.run(story)
