import asyncio

import pytest

from beamloop.errors import Unreachable
from beamloop.net.calls import Caller, Done, Router
from beamloop.sim.virtual import World


async def saver(host):
    """Appends a byte for each request, and answers once it is synced."""

    def save():
        host.disk.append("log", b"x")
        host.disk.sync("log")

    async def answer(*_):
        await host.offload(save)
        return Done()

    router = Router()
    router.call(Done, answer)
    async with host.listen("saver:1", router):
        await asyncio.Future()


async def started(world):
    world.start("saver", saver)
    await asyncio.sleep(0.1)
    caller = Caller(world.host("client"), "saver:1")
    await caller.call(Done(), Done, timeout_s=1)
    return caller


@pytest.mark.parametrize(
    ("fault", "left", "symptom"), [("kill", b"xx", "was lost"), ("power", b"x", "did not answer")]
)
def test_only_a_power_loss_drops_a_write_whose_sync_is_unfinished(fault, left, symptom):
    world = World()

    async def story():
        caller = await started(world)
        world.disks["saver"].sync_s = 1.0
        world.loop.call_later(
            0.1, world.kill if fault == "kill" else lambda name: world.power_loss(name, False), "saver"
        )
        with pytest.raises(Unreachable, match=symptom):
            await caller.call(Done(), Done, timeout_s=5)
        assert world.disks["saver"].read("log") == left
        world.start("saver")
        await caller.call(Done(), Done, timeout_s=5)

    world.run(story())


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_pauses_and_cuts_delay_a_request_without_losing_it(fault):
    world = World()

    async def story():
        caller = await started(world)
        if fault == "pause":
            world.pause("saver")
            world.loop.call_later(3, world.resume, "saver")
        else:
            world.loop.call_later(3, world.heal, world.partition(["saver"], ["client"]))
        await caller.call(Done(), Done, timeout_s=5)
        assert 3.1 < world.now() < 3.5

    world.run(story())


def test_a_seed_repeats_exactly():
    def end_time(seed):
        world = World(seed)

        async def story():
            caller = await started(world)
            await asyncio.gather(*(caller.call(Done(), Done, timeout_s=1) for _ in range(50)))
            return world.now()

        return world.run(story())

    assert end_time(1) == end_time(1) != end_time(2)


def test_a_bug_in_any_process_fails_the_run():
    async def broken(_):
        raise ZeroDivisionError

    async def story():
        world.start("node", broken)
        await asyncio.sleep(1)

    world = World()
    with pytest.raises(ZeroDivisionError):
        world.run(story())


def test_each_host_can_have_a_wall_clock_of_its_own_which_a_restart_keeps():
    world, names = World(0), ["a", "b", "c", "d"]
    world.clocks_differ_s = 1000

    async def story():
        before = [world.host(it).unix_time() for it in names]
        assert len(set(before)) == len(names)
        for name in names:
            world.kill(name)
        await asyncio.sleep(5)
        assert [world.host(it).unix_time() for it in names] == pytest.approx([it + 5 for it in before])

    world.run(story())
