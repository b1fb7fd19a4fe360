"""A ledger that has lost the lease goes on working out results until it notices. None of them may ever be shown."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.control.store import Update
from beamloop.ledger.publishing.published import result_key
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from tests.ledger.hutch import Hutch


@pytest.fixture(scope="module")
def history():
    """The results of one epoch as they were published: open, closed and final."""
    hutch, shown = Hutch(), {}

    async def story():
        for step in range(500):
            shown[hutch.seen.results[0].version] = hutch.seen.results[0]
            if step == 30:
                hutch.change()
            await asyncio.sleep(0.01)

    hutch.run(story)
    results = [*shown.values()]
    assert (results[0].state, results[-1].state) == ("open", "final")
    return results


def hear(high_water, result, whole):
    high_water.hear(Update({result_key(0): msgspec.msgpack.encode(result)}, whole=whole))


@pytest.mark.parametrize("whole", [False, True])
def test_what_a_successor_has_published_outranks_less_under_a_higher_version(history, whole):
    final = history[-1]
    for unpublished in (history[0], replace(final, state="closed")):
        high_water = PublishedHighWater()
        high_water.raise_result(replace(unpublished, version=final.version + 3))
        hear(high_water, final, whole)
        assert high_water.result(0) == final and high_water.version == final.version + 3


def test_a_store_that_has_stepped_back_takes_nothing_back(history):
    for count, newest in enumerate(history):
        hear(high_water := PublishedHighWater(), newest, whole=False)
        for older in history[:count]:
            hear(high_water, older, whole=True)
            assert high_water.result(0) == newest and result_key(0) in high_water.unwritten
