"""Clock times belong to the epoch map, so every ledger publishes the same ones."""

import asyncio

from msgspec.structs import replace

from tests.ledger.hutch import Hutch


def test_clock_times_survive_the_loss_of_the_ledger_and_its_disk():
    hutch, times = Hutch(ledgers=1), ((0, 1_800_000_000.0),)
    hutch.epochs[0] = replace(hutch.epochs[0], frame_times=times)

    async def story():
        await asyncio.sleep(2)
        hutch.world.kill("ledger0")
        hutch.world.wipe("ledger0")
        await asyncio.sleep(30)
        version = hutch.seen.current.version
        hutch.world.start("ledger0")
        await hutch.until(lambda: hutch.seen.current.version > version)
        assert (hutch.seen.current.began_unix_s, hutch.seen.current.frame_times) == (1_800_000_000, times)

    hutch.run(story)
