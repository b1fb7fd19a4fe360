import asyncio
from contextlib import suppress

import pytest

from beamloop.control.lease import Deposed, acquire, lead
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.sim.store import run_store
from tests.control.bench import Bench


def contest(story):
    """Two nodes compete to commit. `story` gets the world and the list of (time, node, term) of their commits."""
    bench = Bench(agents=0)
    world, commits = bench.world, []

    async def contender(host):
        async def work(lease):
            while True:
                with suppress(Unreachable):
                    await lease.commit({"by": host.name.encode()})
                    commits.append((world.now(), host.name, lease.term))
                await asyncio.sleep(0.05)

        await lead(host, open_store(host, bench.cluster), "job", work)

    async def whole():
        world.start("store0", lambda host: run_store(host, bench.cluster, bench.cluster.named("store0")))
        for name in ("first", "second"):
            world.start(name, contender)
            await asyncio.sleep(1)
        await story(world, commits)

    world.run(whole())
    return commits


@pytest.mark.parametrize("fault", ["kill", "pause", "power_loss"])
def test_a_standby_takes_over_within_a_second_and_the_old_holder_commits_no_more(fault):
    async def story(world, commits):
        getattr(world, fault)("first")
        await asyncio.sleep(1)
        assert commits[-1][1:] == ("second", 2)
        world.resume("first")
        await asyncio.sleep(1)
        commits.clear()
        await asyncio.sleep(2)

    assert {commit[1:] for commit in contest(story)} == {("second", 2)}


@pytest.mark.parametrize(("fault", "least_s", "most_s"), [("kill", 0.0, 0.35), ("pause", 0.6, 0.85)])
def test_only_a_holder_whose_process_has_ended_is_replaced_before_its_lease_expires(fault, least_s, most_s):
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        first, began = await bench.active_agent(), bench.world.now()
        getattr(bench.world, fault)(first)
        while await bench.active_agent() == first:
            await asyncio.sleep(0.005)
        assert least_s < bench.world.now() - began < most_s

    bench.run(story)


@pytest.mark.parametrize("fault", ["pause", "slow disk"])
def test_trouble_in_the_store_deposes_nobody(fault):
    async def story(world, _):
        if fault == "pause":
            world.pause("store0")
        else:
            world.disks["store0"].sync_s = 1.0
        await asyncio.sleep(10)
        world.resume("store0")
        await asyncio.sleep(2)

    commits = contest(story)
    assert {commit[1:] for commit in commits} == {("first", 1)}
    assert commits[-1][0] > 12


def test_a_commit_that_timed_out_cannot_land_after_a_later_one():
    bench = Bench(agents=0)

    async def whole():
        bench.start()
        lease = await acquire(bench.world.host("client"), bench.store, "job")
        cuts = bench.world.partition(["client"], ["store0"])
        with pytest.raises(Unreachable):
            await lease.commit({"value": b"old"})
        bench.world.heal(cuts)
        await lease.commit({"value": b"new"})
        await asyncio.sleep(5)
        assert await bench.store.get("value") == b"new"

    bench.world.run(whole())


def test_a_released_lease_is_taken_without_waiting_for_it_to_expire():
    bench = Bench(agents=0)
    world = bench.world

    async def whole():
        bench.start()
        first = await acquire(world.host("first"), bench.store, "job")
        await first.release("second")
        released_at = world.now()
        with pytest.raises(Deposed):
            await first.commit({})
        assert (await acquire(world.host("second"), bench.store, "job")).term == first.term + 1
        assert world.now() - released_at < 0.1

    world.run(whole())
