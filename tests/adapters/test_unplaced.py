"""The search for stored frames that lie in no epoch."""

import asyncio

from beamloop.adapters.unplaced import find_unplaced
from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet


def test_a_batch_that_is_listed_but_cannot_be_read_is_reported():
    class Damaged:
        async def locate(self, gap):
            return {"edge0": BatchSet.of([BatchId(1, 0)])}

        async def read(self, held, take):
            return BatchSet()

    assert asyncio.run(find_unplaced(Damaged(), [], 100, unread := BatchSet())) == []
    assert list(unread) == [BatchId(1, 0)]
