"""The stored rows give the ring and the hits of every slice."""

import asyncio
from contextlib import closing

import numpy as np

from beamloop.adapters.parts import ended_epochs
from beamloop.storage.frame_range import RangeReader
from benchmarks.verdicts.ring_by_slice import slices_of
from tests.ledger.hutch import Hutch, frame_records, is_hit
from tests.ledger.test_audit import map_of


def test_each_frame_counts_once_in_its_slice():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(1)
        hutch.change()
        await asyncio.sleep(1)
        await hutch.log.save(frame_records([3, 4]))
        await hutch.finish()
        epochs = ended_epochs(await map_of(hutch), hutch.seen.results)
        with closing(RangeReader(hutch.host, hutch.cluster.nodes("edge"))) as ranges:
            slices = [row async for row in slices_of(ranges, epochs, 50)]
        for epoch in epochs:
            assert (
                sum(row[4] for row in slices if row[0] == epoch.number) == epoch.end_frame - epoch.first_frame
            )
        for *_, first_frame, frames, hits, ring, monitor in slices:
            assert (hits, ring, monitor) == (is_hit(first_frame + np.arange(frames)).sum(), 2.0, 1.0)

    hutch.run(story)
