"""The search for stored frames that lie in no epoch."""

from contextlib import closing

from beamloop.adapters.unplaced import find_unplaced
from beamloop.storage.frame_range import RangeReader
from tests.storage.test_frame_index import site_with_a_long_log


def test_a_batch_that_is_listed_but_cannot_be_read_is_reported():
    class Damaged(RangeReader):
        async def _fetch(self, name, request):
            return []

    site, batches = site_with_a_long_log()

    async def story():
        await site.start(lanes=0)
        with closing(Damaged(site.world.host("reader"), site.edges, partial=True)) as ranges:
            assert await find_unplaced(ranges, [], 100) == []
            assert len(ranges.unread) == len(batches)

    site.world.run(story())
