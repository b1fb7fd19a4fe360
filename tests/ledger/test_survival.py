"""Things that once ended a ledger's process. In virtual time, any exception in a node fails the test."""

import asyncio
from contextlib import closing, suppress

import pytest

from beamloop.control.handover import Fitness
from beamloop.errors import Refused
from beamloop.ledger.leading.ledger_peers import LedgerPeers
from beamloop.ledger.publishing.published import windows_key
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.ledger.queries import messages
from beamloop.net.calls import Caller, Router
from beamloop.net.wire import MAX_BODY_BYTES
from beamloop.sim.virtual import World
from tests.ledger.hutch import Hutch


@pytest.mark.parametrize(
    ("query", "answer"),
    [
        (messages.SummaryQuery(1), messages.SummaryAnswer),
        (messages.CompareQuery(1, 0), messages.CompareAnswer),
    ],
)
def test_an_epoch_can_be_asked_about_the_moment_that_the_ledger_hears_of_it(query, answer):
    hutch = Hutch()

    async def story():
        hutch.world.disks["store0"].sync_s = 0.04  # So the map changes while a commit is under way.
        await asyncio.sleep(1)
        hutch.change()
        with closing(Caller(hutch.host, hutch.seen.head.ledger)) as caller:
            async with asyncio.timeout(5):
                while True:
                    with suppress(Refused):
                        return await caller.call(query, answer, timeout_s=1)

    hutch.run(story)


def test_the_results_of_days_can_be_passed_to_another_ledger():
    world, ours, theirs = World(), PublishedHighWater(), PublishedHighWater()
    theirs.values = {windows_key(0, page): bytes(4096) for page in range(MAX_BODY_BYTES // 4000)}

    async def story():
        router = Router()
        LedgerPeers(world.host("ledger1"), [], 1, theirs, lambda: Fitness(1, 0.0)).register(router)
        async with world.host("ledger1").listen("ledger1:1", router):
            await LedgerPeers(
                world.host("ledger0"), ["ledger1:1"], 1, ours, lambda: Fitness(1, 0.0)
            ).hear_high_waters()

    world.run(story())
    assert ours.values == theirs.values
