"""A ledger with an old, empty or damaged disk takes another's checkpoint, and is then as good as that one."""

import asyncio

import pytest

from beamloop.ledger.queries.messages import FrameAnswer, FrameQuery
from beamloop.ledger.recovery import checkpoint_transfer
from beamloop.storage.batchset import BatchSet
from tests.ledger.hutch import Hutch
from tests.ledger.test_failover import DISKS, EDGES, damage, health, some_epochs


def standby_of(hutch):
    return ({"ledger0", "ledger1"} - {hutch.active()}).pop()


async def read_little(hutch, name):
    state = await health(hutch, name)
    held = BatchSet.union(it.batches for it in (await hutch.log.holdings()).values())
    return state.ready and state.gauges["batches_taken_total"] < 0.5 * len(held)


@pytest.mark.parametrize("disk", ["empty", "old", "damaged entries"])
def test_a_standby_that_has_just_lost_its_disk_takes_over_without_reading_the_logs(disk):
    hutch = Hutch()
    world = hutch.world

    async def story():
        await some_epochs(hutch, 2, 3)
        active, standby = hutch.active(), standby_of(hutch)
        old = world.disks[standby].snapshot()
        await some_epochs(hutch, 4, 5)
        world.rollback(standby, DISKS[disk](old, world.disks[standby].snapshot()))
        world.start(standby)
        await asyncio.sleep(1)
        assert await read_little(hutch, standby)
        world.wipe(active)
        await hutch.until(lambda: hutch.active() == standby, within_s=2)
        assert (await hutch.ask(FrameQuery(1, 77), FrameAnswer)).story.state == "included"
        world.power_loss(standby)
        world.start(standby)
        await asyncio.sleep(1)
        assert await read_little(hutch, standby)
        await hutch.finish()

    hutch.run(story)


def test_a_ledger_that_is_counting_again_takes_the_checkpoint_of_one_that_comes_back():
    hutch = Hutch()
    world = hutch.world

    async def story():
        await some_epochs(hutch, 5, 5)
        world.kill("ledger0")
        world.wipe("ledger1")
        cuts = world.partition(EDGES, ["ledger1"])
        world.start("ledger1")
        await asyncio.sleep(1)
        world.start("ledger0")
        await asyncio.sleep(6)
        world.heal(cuts)
        await asyncio.sleep(3)
        assert await read_little(hutch, "ledger1")
        await hutch.finish()

    hutch.run(story)


def test_a_copy_that_proves_damaged_is_not_taken_again():
    hutch = Hutch()
    world = hutch.world

    async def story():
        await some_epochs(hutch, 4, 5.4)
        active, standby = hutch.active(), standby_of(hutch)
        world.disks[active].restore(damage(world.disks[active].snapshot(), "pages of 0"))
        world.wipe(standby)
        world.start(standby)
        await asyncio.sleep(2)
        assert (await health(hutch, standby)).ready and not await read_little(hutch, standby)
        world.kill(active)
        await hutch.finish()

    hutch.run(story)


def test_a_lender_that_dies_half_way_costs_only_time(monkeypatch):
    hutch, write = Hutch(), checkpoint_transfer._write
    world, killed = hutch.world, []

    def write_and_lose_the_lender(*arguments):
        write(*arguments)
        if not killed:
            killed.append(hutch.active())
            world.disks[hutch.active()].failing = True
            hutch.host.spawn(kill())

    async def kill():
        world.kill(killed[0])

    async def story():
        await some_epochs(hutch, 4, 5)
        standby = standby_of(hutch)
        world.wipe(standby)
        world.start(standby)
        await hutch.until(lambda: hutch.active() == standby, within_s=5)
        assert not await read_little(hutch, standby)
        await hutch.finish()

    monkeypatch.setattr(checkpoint_transfer, "PACKET_BYTES", 500)
    monkeypatch.setattr(checkpoint_transfer, "_write", write_and_lose_the_lender)
    hutch.run(story)
