"""At high rates, several batches share one copy and one sync."""

from beamloop.model.records import Kind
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
