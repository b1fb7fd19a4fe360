"""A hit that is stored in two batches is exported as long as one of them can be read."""

import asyncio
from contextlib import closing

import pytest

from beamloop.adapters.export.source import Source
from beamloop.adapters.parts import Part
from beamloop.adapters.snapshot import _snapshot
from beamloop.errors import Unreachable
from beamloop.storage.client import LogClient
from tests.adapters.test_export_whole import hits
from tests.control.test_lost_hutch import Site


@pytest.mark.parametrize(("unreadable", "left"), [([0], [1, 2, 3]), ([1], [0, 1, 2]), ([0, 1], [])])
def test_a_hit_whose_batch_no_node_can_read_comes_from_the_batch_that_was_sent_again(
    monkeypatch, unreadable, left
):
    site, fetch, saved = Site(), LogClient.fetch, []

    async def fetch_if_sound(log, batch, *arguments, **options):
        if saved.index(batch) in unreadable:
            raise Unreachable("No node has a readable copy with pixels.")
        return await fetch(log, batch, *arguments, **options)

    async def story():
        epoch, host = (await site.take_a_run())[0], site.world.host("reader")
        with closing(LogClient(host, site.cluster.nodes("edge"))) as log:
            saved.extend([await log.save(hits(1, frames)) for frames in ([0, 1, 2], [1, 2, 3])])
        await asyncio.sleep(1)
        monkeypatch.setattr(LogClient, "fetch", fetch_if_sound)
        with closing(Source(await _snapshot(host, site.cluster))) as source:
            found = await source.find(part := Part(epoch, 0, False, 0, 4), await source.locate(part))
            return [it async for it in source.hits(found, 128 * 128, {})]

    groups = site.world.run(story())
    assert [frame for it in groups for frame in it.rows["frame"].tolist()] == left
    assert b"".join(it.pixels.tobytes() for it in groups) == hits(1, left).bulk
