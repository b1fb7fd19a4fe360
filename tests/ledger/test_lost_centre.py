"""A ledger that has lost only the centre hands over to one that has it."""

import asyncio

from beamloop.control.lease import holder_in
from beamloop.control.store import open_store
from tests.ledger.corrections import Shift


def test_the_lease_moves_once_when_the_leader_loses_the_centre_and_stays_when_all_do():
    async def story(shift):
        world, store = shift.world, open_store(shift.world.host("scientist"), shift.cluster)

        async def holder():
            return holder_in(await store.get("lease/ledger"))

        async def indexed():
            return sum(result.remote.indexed for result in (await shift.results()).values())

        await asyncio.sleep(1)
        first = await holder()
        for down_s in (2.0, 5.3):
            world.set_link_down(True)
            await asyncio.sleep(down_s)
            world.set_link_down(False)
            await asyncio.sleep(3)
        assert (await holder()).term == first.term

        cuts = world.partition([first.node], world.link.remote)
        await asyncio.sleep(2.2)
        assert (await holder()).node != first.node
        before = await indexed()
        await asyncio.sleep(4)
        assert await indexed() > before
        assert (await holder()).term == first.term + 1
        world.heal(cuts)

    Shift(1, story).play()


def test_the_lease_moves_though_the_leader_cannot_reach_its_standby_either():
    async def story(shift):
        world, store = shift.world, open_store(shift.world.host("scientist"), shift.cluster)
        await asyncio.sleep(1)
        first = holder_in(await store.get("lease/ledger"))
        others = [it.name for it in shift.cluster.nodes("ledger") if it.name != first.node]
        cuts = world.partition([first.node], [*world.link.remote, *others])
        for seconds in (3, 5):
            await asyncio.sleep(seconds)
            holder = holder_in(await store.get("lease/ledger"))
            assert holder.node in others and holder.term == first.term + 1
        world.heal(cuts)

    Shift(1, story).play()


def test_a_ledger_that_has_stood_down_gets_one_more_try_when_the_leader_loses_the_centre():
    async def story(shift):
        world, store = shift.world, open_store(shift.world.host("scientist"), shift.cluster)
        edges = [it.name for it in shift.cluster.nodes("edge")]

        async def leader():
            return holder_in(await store.get("lease/ledger")).node

        async def make_late(name):
            cuts = world.partition([name], edges)
            await asyncio.sleep(3)
            assert await leader() != name
            world.heal(cuts)

        await asyncio.sleep(1)
        await make_late(first := await leader())
        await asyncio.sleep(3)
        cuts = world.partition([second := await leader()], world.link.remote)
        await asyncio.sleep(3)
        assert await leader() == first

        await make_late(first)
        for _ in range(20):
            await asyncio.sleep(0.5)
            assert await leader() == second
        world.heal(cuts)

    Shift(1, story).play()
