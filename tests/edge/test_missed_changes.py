"""A change of the settings waits until no two racks can save frames without knowing of it."""

import asyncio
import math
from contextlib import closing

import pytest
from msgspec.structs import replace

from beamloop.control.reduction import LoadReduction, Reducers, Reduction, ReductionLoading
from beamloop.edge.protocol import BlockAnswers
from beamloop.edge.sending.delay import Delay
from beamloop.edge.sending.holdings import Holdings
from beamloop.edge.sending.near_miss_policy import NearMissPolicy
from beamloop.edge.settings.reduction import LiveReducer
from beamloop.net.calls import Caller
from tests.control.bench import read_decisions
from tests.control.test_reduction import Hutch
from tests.edge.test_edits import connect
from tests.edge.test_reducing_lanes import EDGES, Detector, spotted


@pytest.fixture
def site(tmp_path, monkeypatch):
    """Makes a `Detector` with an edge node for each letter, which names its rack. Its frames are blanks at first."""

    def make(racks):
        it = Detector(tmp_path, monkeypatch)
        (folder := tmp_path / "site").mkdir()
        it.hutch = hutch = Hutch(folder, edges=len(racks))
        rack_of = {f"edge{number}": rack for number, rack in enumerate(racks)}
        nodes = [replace(node, rack=rack_of.get(node.name, node.rack)) for node in hutch.cluster.node]
        hutch.cluster, hutch.edits = replace(hutch.cluster, node=tuple(nodes)), {"min_peaks": 20}
        return it

    return make


def cut_off(world, names):
    world.partition(names, [name for name in world.hosts if name not in names])


@pytest.mark.parametrize("threads", [0, 1])
@pytest.mark.parametrize("racks", ["abab", "abcd", "aaaa"])
def test_a_change_fails_while_a_node_and_its_partner_are_cut_off(site, racks, threads):
    hutch = (it := site(racks)).hutch

    async def story():
        await connect(it, ["edge2", "edge3"], threads)
        cut_off(hutch.world, ["edge2", "edge3", "lane"])
        await asyncio.sleep(3)
        epoch = await hutch.change(set={"min_peaks": 6})
        assert await it.reduced() == (True, 0)
        assert "edge2, edge3 do not answer" in epoch.warnings[0]
        hutch.world.heal()
        await asyncio.sleep(3)
        await hutch.change(set={"min_peaks": 6})
        assert await it.reduced() == (True, 16)

    hutch.run(story)


@pytest.mark.parametrize(("racks", "dead"), [("aabb", 2), ("aabbb", 3), ("aaa", 1), ("abc", 1)])
def test_a_dead_rack_or_machine_holds_up_no_change(site, racks, dead):
    hutch = (it := site(racks)).hutch

    async def story():
        await it.start()
        for node in hutch.cluster.nodes("edge")[-dead:]:
            hutch.world.kill(node.name)
        await hutch.change(set={"min_peaks": 6})
        assert await it.reduced() == (True, 16)

    hutch.run(story)


@pytest.mark.parametrize("threads", [0, 1])
def test_no_epoch_begins_before_nodes_that_have_loaded_its_change_hear_of_the_switch(
    site, monkeypatch, threads
):
    hutch, answer, deaf = (it := site("abc")).hutch, LiveReducer.answer, []

    async def unless_deaf(live, request: LoadReduction, payload):
        if deaf and request.use:
            await asyncio.sleep(2)
            request = replace(request, reduction=live.in_force.reduction)
        return await answer(live, request, payload)

    async def story():
        await it.start(threads=threads)
        deaf.append(True)
        asyncio.get_running_loop().call_later(5, deaf.clear)
        await hutch.change(set={"min_peaks": 6})
        assert await it.reduced() == (True, 16)

    monkeypatch.setattr(LiveReducer, "answer", unless_deaf)
    hutch.run(story)


def test_an_edit_ends_no_epoch_until_enough_nodes_answer(site):
    hutch = site("abcde").hutch

    async def story():
        old, hutch.edits = hutch.map.current, {"min_peaks": 6}
        for name in "edge3", "edge4":
            hutch.world.pause(name)
        await asyncio.gather(*map(hutch.restart, EDGES))
        await asyncio.sleep(20)
        assert (hutch.map.current.number, await read_decisions(hutch.store)) == (old.number, [])
        assert "are not used" in await hutch.alarms("edge0")
        hutch.world.resume("edge3")
        assert (await hutch.settled(old.number)).setup.min_peaks == 6

    hutch.run(story)


@pytest.mark.parametrize(("apart", "threads"), [([], 1), (["edge2", "edge3"], 0)], ids=["lane", "rack"])
def test_a_lane_or_rack_that_is_cut_off_from_all_others_stores_no_hit_as_a_blank(site, apart, threads):
    hutch = (it := site("aabb")).hutch

    async def story():
        await connect(it, ["edge2", "edge3", "edge0", "edge1"], threads)
        cut_off(hutch.world, [*apart, "lane"])
        await asyncio.sleep(3)
        await hutch.change(set={"min_peaks": 6})
        it.offer(spotted())
        await asyncio.sleep(10)
        hutch.world.heal()
        await it.lane.flush()
        if (row := it.rows()[0])["reduction"] == hutch.map.current.reduction and not row["n_peaks"]:
            pytest.fail("The row does not even say that it has other settings.")
        assert row["n_peaks"] == 16

    hutch.run(story)


@pytest.mark.parametrize("delay_s", [0.3, 0.8, 1.5])
def test_a_lane_that_hears_late_of_a_lower_threshold_stores_no_hit_as_a_blank(site, monkeypatch, delay_s):
    hutch = (it := site("abc")).hutch
    monkeypatch.setattr(NearMissPolicy, "has_room", lambda *_: False)  # A slow path fills its queue.

    async def story():
        await it.start()
        arrival = hutch.world.network.arrival
        monkeypatch.setattr(
            hutch.world.network, "arrival", lambda *its: arrival(*its) + delay_s * (its[1] == "lane")
        )
        await asyncio.sleep(3)
        await hutch.change(set={"min_peaks": 6})
        it.offer(spotted())
        await it.lane.flush()
        assert it.rows()[0]["n_peaks"] == 16

    hutch.run(story)


def test_a_lane_stops_expecting_a_change_that_was_given_up(site):
    hutch = (it := site("abc")).hutch

    async def story():
        await it.start()
        with closing(Caller(hutch.world.host("asker"), hutch.cluster.nodes("edge")[0].address)) as caller:
            request = LoadReduction(Reduction({"min_peaks": 6.0}, order=99), use=False)
            await caller.call(request, ReductionLoading, timeout_s=5)
        await asyncio.sleep(1)
        assert it.lane._reducer.change_is_due
        await asyncio.sleep(2)
        assert not it.lane._reducer.change_is_due

    hutch.run(story)


def test_a_lane_expects_a_change_for_as_long_as_it_is_under_way(site, monkeypatch):
    hutch, store = (it := site("abc")).hutch, Reducers.store

    async def store_slowly(*arguments):
        await asyncio.sleep(20)
        return await store(*arguments)

    async def story():
        await it.start()
        monkeypatch.setattr(Reducers, "store", store_slowly)
        await hutch.send(set={"min_peaks": 6})
        await asyncio.sleep(15)
        assert it.lane._reducer.change_is_due

    hutch.run(story)


def test_words_that_keep_arriving_late_do_not_keep_a_lane_out_of_doubt():
    policy, delay = NearMissPolicy(Holdings(5.0, 1 << 30)), Delay(dialled_at=0.0)
    for said_at, late_s in (0.01, 0.01), (10.0, 0.01), (20.0, 1.5), (20.25, 1.5), (30.0, 0.01):
        now = said_at + late_s
        policy.hear(0, BlockAnswers(0), delay.said_after(500 + said_at, -math.inf, now), now)
        assert policy.in_doubt(now) == (late_s > 1)
