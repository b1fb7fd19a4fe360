"""At high rates, several batches share one copy and one sync."""

import asyncio
from types import SimpleNamespace

from beamloop.model.records import Kind
from beamloop.storage.peers import Peer
from beamloop.storage.protocol import Copied
from beamloop.storage.writer import Writer
from tests.storage.site import Site


def test_batches_that_are_saved_together_stay_small_and_have_two_copies(monkeypatch):
    site, store, stored = Site(edges=2, hit_bytes=1 << 20), Writer.store, []

    async def noted(writer, batches, **how):
        stored.append([it.header.pixel_bytes for it in batches if it.header.kind == Kind.FRAMES])
        await store(writer, batches, **how)

    async def story():
        await site.start(lanes=1)
        await site.beam(0.3, blocks_per_s=800, frames=3)
        await site.flush()

    monkeypatch.setattr(Writer, "store", noted)
    site.world.run(story())
    assert len(site.saved_at) == 720 and site.fewest_copies() == 2
    assert max(map(len, stored)) > 1 and max(max(it, default=0) for it in stored) <= 3 << 20


def test_an_answer_that_was_overtaken_on_another_connection_hides_no_change_of_settings():
    site = Site(edges=2)
    peer = Peer(site.world.host("edge0"), site.edges[1])

    async def copy(generation, after_s):
        await peer.take(SimpleNamespace(call=lambda *_, **__: asyncio.sleep(after_s, Copied(generation))), [])
        return peer.settings_generation

    async def story():
        assert await asyncio.gather(copy(1, 0.2), copy(2, 0.1)) == [2, 2]
        assert await copy(1, 0.1) == 1  # It has come back from another past.

    site.world.run(story())
