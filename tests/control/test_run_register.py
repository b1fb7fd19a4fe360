"""The register gives each series one run, and each run to one series, whoever asks and whatever is cut off."""

import asyncio
from contextlib import suppress
from functools import partial

import pytest

from beamloop.config.cluster import Node
from beamloop.control.instrument import Series
from beamloop.control.log import run_register
from beamloop.control.log.run_register import SERIES_KEPT, RunRegister, RunReplica
from beamloop.errors import Unreachable
from beamloop.net.calls import Router
from beamloop.sim.virtual.world import World

EDGES = [Node(f"edge{n}", "edge", f"edge{n}:1") for n in range(4)]


async def serve(host, counted_run):
    RunReplica(host, router := Router(), counted_run)
    async with host.listen(f"{host.name}:1", router):
        await asyncio.Future()


def tell(story, seed=0, counted_run=lambda: 0):
    world = World(seed)

    async def whole():
        for node in EDGES:
            world.start(node.name, partial(serve, counted_run=counted_run))
        await asyncio.sleep(0.1)
        await story(world, *(RunRegister(world.host(name), EDGES) for name in "ab"))

    world.run(whole())


async def runs_of(register, names, used_up_to=0):
    return [await register.run_for(Series(name, 0, 0), 0, used_up_to) for name in names]


@pytest.mark.parametrize("seed", range(10))
def test_two_askers_at_once_get_the_same_runs(seed):
    async def story(_, a, b):
        assert await asyncio.gather(runs_of(a, "pqr"), runs_of(b, "pqr")) == [[1, 2, 3]] * 2

    tell(story, seed)


def test_racks_that_are_cut_apart_both_give_runs_and_never_the_same():
    async def story(world, a, b):
        world.partition(["a", "edge0", "edge1"], ["b", "edge2", "edge3"])
        runs = await runs_of(a, "pqrst") + await runs_of(b, "uvwxy")
        world.heal()
        assert len({*runs, *await runs_of(a, "z")}) == 11

    tell(story)


def test_nodes_that_may_be_from_a_backup_give_no_run_until_an_agent_has_said_which_are_used():
    async def story(_, a, b):
        with pytest.raises(Unreachable, match="no agent has said"):
            await runs_of(a, "p", used_up_to=None)
        await b.tell_used_runs(500, {})
        assert await runs_of(a, "p", used_up_to=None) == [501]

    tell(story)


def test_that_word_lapses_once_an_older_agent_has_counted_a_run_of_its_own():
    counted = [1]

    async def story(_, a, b):
        await b.tell_used_runs(1, {})
        counted.extend(await runs_of(a, "p", used_up_to=None))
        assert await runs_of(a, "q", used_up_to=None) == [3]
        counted.append(132)  # Its counter may have gone on to 133 by permit, and have restarted since.
        with pytest.raises(Unreachable, match="no agent has said"):
            await runs_of(a, "r", used_up_to=None)
        await b.tell_used_runs(500, {})
        assert await runs_of(a, "r", used_up_to=None) == [501]

    tell(story, counted_run=lambda: counted[-1])


@pytest.mark.parametrize("seed", range(10))
def test_no_run_is_shared_through_cuts_and_power_losses(seed):
    async def story(world, a, b):
        series_by_run = {}

        async def ask(register, name):
            with suppress(Unreachable):
                [run] = await runs_of(register, [name])
                assert series_by_run.setdefault(run, name) == name

        for turn in range(40):
            names = world.random.sample([node.name for node in EDGES], 4)
            cut = world.random.randrange(5)
            world.partition(["a"], names[:cut])
            world.partition(["b"], names[world.random.randrange(5) :])
            await asyncio.gather(ask(a, f"a{turn}"), ask(b, f"b{turn}"))
            world.power_loss(names[0])
            world.start(names[0])
            world.heal()
        assert len(series_by_run) > 15

    tell(story, seed)


@pytest.mark.parametrize("rack", [EDGES[:2], EDGES[2:]], ids=["first", "second"])
def test_a_series_gets_a_run_though_a_rack_dies_just_after_its_entry(rack):
    async def story(world, a, b):
        await runs_of(a, "p")
        for node in rack:
            world.power_loss(node.name)
        assert len(set(await runs_of(b, "pq"))) == 2

    tell(story)


def test_series_get_runs_with_one_node_dead_and_one_that_cannot_write():
    async def story(world, a, _):
        world.kill("edge2")
        world.disks["edge3"].failing = True
        runs = set()
        for name in "pqrstu":
            await a.tell_used_runs(0, {})
            await asyncio.sleep(1)
            runs.update(await runs_of(a, name))
        assert len(runs) == 6

    tell(story)


def test_runs_that_were_left_out_are_known_after_many_later_series_and_a_lost_disk():
    async def story(world, a, _):
        given = await runs_of(a, "p") + await runs_of(a, "q", used_up_to=9)
        given += await runs_of(a, map(str, range(2 * SERIES_KEPT)))
        world.kill("edge0")
        world.disks["edge0"].restore({})
        world.start("edge0")
        given += await runs_of(a, "r")
        assert await a.never_given(range(1, 200)) == {*range(1, 200)} - {*given}

    tell(story)


def test_a_run_that_only_some_nodes_have_entered_was_given():
    async def story(world, a, _):
        await runs_of(a, "p")
        world.partition(["a", "edge0", "edge1"], ["edge2", "edge3"])
        [run] = await runs_of(a, "q")
        world.heal()
        await asyncio.sleep(5)
        await runs_of(a, "r")
        assert await a.never_given(range(1, run + 1)) == {*range(2, run)}

    tell(story)


def test_a_register_that_begins_late_says_nothing_of_earlier_runs():
    """As after an upgrade, or the loss of every edge disk."""

    async def story(_, a, b):
        assert await a.never_given([7]) == set()
        await b.tell_used_runs(20, {"p": 3, "q": 20})
        assert await a.never_given([7, 21]) == {21}

    tell(story)


def test_a_node_forgets_the_oldest_gaps_and_then_says_nothing_of_them(monkeypatch):
    monkeypatch.setattr(run_register, "GAPS_KEPT", 2)

    async def story(_, a, __):
        for run in (10, 20, 30, 40):
            await a.tell_used_runs(run, {str(run): run})
        assert await a.never_given([15, 20, 25, 30, 35]) == {25, 35}

    tell(story)
