"""A node tells the agent its newest frame from memory while it is saving, and otherwise leaves it to the index."""

import asyncio
from contextlib import closing

import pytest

from beamloop.net.calls import Caller
from beamloop.storage.client import LogClient
from beamloop.storage.newest_frames import LATELY_S
from beamloop.storage.protocol import AskRange, InRange
from tests.storage.site import Site, records_for


def answer_after_saving(request, wait_s):
    site = Site(edges=2)

    async def story():
        await site.start(lanes=0)
        host = site.world.host("agent")
        with (
            closing(LogClient(host, site.edges)) as log,
            closing(Caller(host, site.edges[0].address)) as caller,
        ):
            for records in records_for(100, 10), records_for(50, 10), records_for(900, 10, run=2):
                await log.save(records)
            await asyncio.sleep(wait_s)
            return await caller.call(request, InRange, timeout_s=1.0)

    return site.world.run(story())


def test_the_highest_frame_of_the_run_is_told_with_the_time_since_it_was_saved():
    found = answer_after_saving(AskRange(1, 0, 1000, newest_suffices=True), 0.1)
    assert (found.newest.frame, len(found.batches)) == (109, 0)
    assert 0.1 <= found.newest.ago_s < LATELY_S


@pytest.mark.parametrize(
    ("request_", "wait_s"),
    [
        pytest.param(AskRange(1, 0, 1000), 0, id="batches are wanted"),
        pytest.param(AskRange(1, 0, 105, newest_suffices=True), 0, id="it lies beyond the range"),
        pytest.param(AskRange(1, 0, 1000, newest_suffices=True), LATELY_S, id="saving has stopped"),
    ],
)
def test_otherwise_the_batches_are_listed(request_, wait_s):
    found = answer_after_saving(request_, wait_s)
    assert (found.newest, len(found.batches)) == (None, 2)
