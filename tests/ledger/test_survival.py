"""Things that once ended a ledger's process. In virtual time, any exception in a node fails the test."""

import asyncio
from contextlib import closing, suppress

import pytest

from beamloop.errors import Refused
from beamloop.ledger.queries import messages
from beamloop.net.calls import Caller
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
