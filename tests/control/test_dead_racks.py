"""The store opens without a dead failure domain, unless that could forget a commit."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.control.log.run_register import RunRegister
from beamloop.control.log.watermarks import WatermarkQuorum
from beamloop.control.members.client import begin
from beamloop.control.members.protocol import RetireNode
from beamloop.errors import Unreachable
from beamloop.storage.copies import enough_answered, failure_domains
from tests.control.bench import Bench

FIRST, SECOND = ["edge0", "edge1"], ["edge2", "edge3"]


def in_pairs(pairs=2, field="rack"):
    """Two edge nodes to each rack or machine."""
    bench = Bench(edges=2 * pairs)
    nodes = (
        replace(it, **{field: f"p{int(it.name[-1]) // 2}"}) if it.role == "edge" else it
        for it in bench.cluster.node
    )
    bench.cluster = replace(bench.cluster, node=tuple(nodes))
    return bench


def lose(bench, *names):
    for name in names:
        bench.world.power_loss(name)


def start(bench, *names):
    for name in names:
        bench.world.start(name)


async def opens_within(bench, seconds):
    """Whether the watermark moves again."""
    beat = bench.map.watermark.beat
    await asyncio.sleep(seconds)
    return bench.map.watermark.beat > beat + 10


@pytest.mark.parametrize("field", ["rack", "machine"])
@pytest.mark.parametrize("restarted", [[], ["agent0", "agent1", "edge0"]], ids=["store", "all but a node"])
def test_the_store_opens_without_a_domain_that_was_dead_before(field, restarted):
    bench = in_pairs(field=field)

    async def story():
        lose(bench, *SECOND)
        await asyncio.sleep(2)
        for jet_um in (1, 2):
            await bench.change(set={"jet_um": jet_um})
            lose(bench, "store0", *restarted)
            await asyncio.sleep(4)
            start(bench, "store0", *restarted)
            assert await opens_within(bench, 3)

    bench.run(story)


def test_the_store_opens_beside_two_full_disks_and_their_nodes_remember_the_fence():
    bench = in_pairs()

    async def story():
        keepers = WatermarkQuorum(bench.world.host("asker"), bench.cluster.nodes("edge"))
        term = (await keepers.ask("edge0")).term
        for name in SECOND:
            bench.world.disks[name].capacity_bytes = 0
        lose(bench, "store0")
        start(bench, "store0")
        assert await opens_within(bench, 2)
        lose(bench, *SECOND)
        start(bench, *SECOND)
        await asyncio.sleep(0.5)
        for name in SECOND:
            assert (await keepers.ask(name)).term > term

    bench.run(story)


def test_one_of_three_racks_may_die_together_with_the_store():
    bench = in_pairs(3)

    async def story():
        await asyncio.sleep(1)
        await bench.change(set={"jet_um": 1})
        lose(bench, "store0", *SECOND)
        await asyncio.sleep(4)
        start(bench, "store0")
        assert await opens_within(bench, 3)
        await bench.change(set={"jet_um": 2})

    bench.run(story)


@pytest.mark.parametrize("first_was_alone", [False, True])
def test_an_old_store_waits_for_the_rack_that_has_both_copies_of_a_commit(first_was_alone):
    """The old store and the first rack agree with each other, so nothing that they have shows the loss."""
    bench = in_pairs()

    async def story():
        if first_was_alone:
            lose(bench, *SECOND)
            await asyncio.sleep(2)
            start(bench, *SECOND)
        await asyncio.sleep(3)
        old = bench.world.disks["store0"].snapshot()
        lose(bench, *FIRST)
        await asyncio.sleep(2)
        await bench.change(set={"jet_um": 5})
        lose(bench, *SECOND, "agent0", "agent1")
        bench.world.rollback("store0", old)
        start(bench, "store0", *FIRST, "agent0", "agent1")
        await asyncio.sleep(30)
        with pytest.raises(Unreachable, match="stays closed"):
            await bench.decision("c1")
        start(bench, *SECOND)
        assert await opens_within(bench, 5)
        assert (await bench.decision("c1")).state == "settled"

    bench.run(story)


@pytest.mark.parametrize("new_agents", [False, True])
def test_nothing_is_committed_on_a_rack_alone_that_the_others_would_do_without(new_agents):
    bench = in_pairs()

    async def story():
        lose(bench, *SECOND)
        await asyncio.sleep(2)
        agents = ["agent0", "agent1"] * new_agents
        lose(bench, *FIRST, *agents)
        start(bench, *SECOND, *agents)
        assert not await opens_within(bench, 10)
        start(bench, "edge0")
        assert await opens_within(bench, 8)
        lose(bench, "edge0")
        assert await opens_within(bench, 3)

    bench.run(story)


def test_an_old_store_waits_for_the_dead_rack_too():
    bench = in_pairs()

    async def story():
        lose(bench, *SECOND)
        await asyncio.sleep(2)
        old = bench.world.disks["store0"].snapshot()
        await bench.change(set={"jet_um": 5})
        bench.world.rollback("store0", old)
        start(bench, "store0")
        assert not await opens_within(bench, 10)
        start(bench, *SECOND)
        assert await opens_within(bench, 10)
        assert (await bench.decision("c1")).state == "settled"

    bench.run(story)


async def restart_two_edge_nodes_then_lose_the_others(world):
    for name in FIRST:
        world.kill(name)
        world.start(name)
    await asyncio.sleep(4)
    for name in SECOND:
        world.power_loss(name)


def test_a_counter_may_restart_while_two_edge_nodes_of_no_rack_are_dead():
    bench = Bench(edges=4)

    async def story():
        await restart_two_edge_nodes_then_lose_the_others(bench.world)
        bench.world.kill("instrument")
        start(bench, "instrument")
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run > 1, 5)

    bench.run(story)


@pytest.mark.parametrize(
    ("places", "domains"),
    [
        ([("m0", "r0"), ("m1", "r0"), ("m2", "r1")], [("a", "b"), ("c",)]),
        ([("m0", "r0"), ("m1", "r0"), ("m1", "r0")], [("a",), ("b", "c")]),
        ([("m0", None), ("m1", None), ("m0", None)], [("a", "c"), ("b",)]),
        ([("m0", None)] * 3, [("a",), ("b",), ("c",)]),
    ],
)
def test_a_failure_domain_is_a_rack_or_else_a_machine_or_else_a_node(places, domains):
    nodes = [
        Node(name, "edge", f"{host}:{ord(name)}", rack=rack)
        for name, (host, rack) in zip("abc", places, strict=True)
    ]
    assert failure_domains(nodes) == domains
    assert all(enough_answered(it, domains) for it in domains) and not enough_answered("abc", domains)


def test_an_agent_that_reaches_one_of_three_racks_hands_over():
    bench = in_pairs(3)

    async def story():
        await asyncio.sleep(3)
        cut_off = await bench.active_agent()
        bench.world.partition([cut_off], [*SECOND, "edge4", "edge5"])
        await asyncio.sleep(4)
        assert await bench.active_agent() != cut_off
        await bench.change(set={"jet_um": 1})

    bench.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the dead rack knows the newest commit.")
def test_counting_goes_on_when_one_rack_returns_after_the_other_has_died():
    bench = in_pairs()

    async def story():
        lose(bench, *SECOND)
        await asyncio.sleep(2)
        lose(bench, *FIRST)
        start(bench, *SECOND)
        assert await opens_within(bench, 10)

    bench.run(story)


def test_counting_goes_on_on_the_rack_that_returns_once_the_other_is_retired():
    bench = in_pairs()

    async def story():
        lose(bench, *SECOND)
        await asyncio.sleep(2)
        lose(bench, *FIRST)
        start(bench, *SECOND)
        await asyncio.sleep(2)
        for name in FIRST:
            request = RetireNode(name, powered_off=True, one_rack=True)
            await begin(bench.world.host("operator"), bench.cluster, request)
        assert await opens_within(bench, 10)

    bench.run(story)


def test_with_three_racks_one_may_return_as_another_dies():
    bench = in_pairs(3)

    async def story():
        lose(bench, *SECOND)
        await asyncio.sleep(2)
        lose(bench, *FIRST)
        start(bench, *SECOND)
        assert await opens_within(bench, 3)

    bench.run(story)


@pytest.mark.parametrize("rack", [FIRST, SECOND], ids=["first", "second"])
def test_a_series_keeps_its_run_if_a_rack_dies_before_the_counter_is_told(rack):
    bench = in_pairs()

    async def story():
        await asyncio.sleep(1.3)
        bench.world.pause("store0")
        bench.instrument.restart()
        await asyncio.sleep(0.1)
        lose(bench, *rack)
        await asyncio.sleep(1)
        bench.world.resume("store0")
        await asyncio.sleep(5)
        assert {it.run for it in bench.map.epochs} == {it.run for it in bench.instrument.armings}

    bench.run(story)


@pytest.mark.parametrize("for_s", [0.6, 5])
@pytest.mark.parametrize(("far", "near"), [(FIRST, SECOND), (SECOND, FIRST)], ids=["higher", "lower"])
def test_an_agent_that_is_cut_off_with_a_rack_at_an_arming_counts_no_run_of_its_own(
    monkeypatch, far, near, for_s
):
    bench, run_for = in_pairs(), RunRegister.run_for

    async def cut_first(*arguments):
        monkeypatch.undo()
        bench.world.partition([*far, "instrument"], [*near, "store0", "agent0", "agent1"])
        return await run_for(*arguments)

    async def story():
        bench.instrument.end()
        await asyncio.sleep(1)
        monkeypatch.setattr(RunRegister, "run_for", cut_first)
        bench.instrument.restart()
        await asyncio.sleep(for_s)
        bench.world.heal()
        await asyncio.sleep(5)
        assert {it.run for it in bench.map.epochs} == {it.run for it in bench.instrument.armings}

    bench.run(story)
