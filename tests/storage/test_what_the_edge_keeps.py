"""What stays on two edge nodes, and where, in virtual time."""

import asyncio
from contextlib import closing

import numpy as np
import pytest

from beamloop.archive.node import RESTORE_WITHOUT_ALL_S
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, Kind, Records
from beamloop.storage.client import LogClient
from beamloop.storage.space import Space
from tests.archive.test_trimming import QUOTA_BYTES
from tests.storage.site import Site


def test_nothing_is_acknowledged_in_one_rack_while_the_other_answers():
    site = Site(edges=4, racks="aabb")

    async def story():
        await site.start(lanes=1)
        for name in ("edge2", "edge3"):
            site.world.pause(name)
        await site.beam(0.7)
        assert not site.saved_at
        for name in ("edge2", "edge3"):
            site.world.resume(name)
        await site.flush()

    site.world.run(story())
    assert site.fewest_copies(site.edges[:2]) and site.fewest_copies(site.edges[2:])


def test_repair_copies_archived_pixels_while_there_is_room():
    site = Site(archives=2)

    async def story():
        await site.start()
        await site.beam(1)
        await asyncio.sleep(3)
        for node in site.edges:
            site.world.wipe(node.name)
            site.world.start(node.name)
            await asyncio.sleep(5)

    site.world.run(story())
    assert site.fewest_copies() >= 2


def test_trimming_leaves_a_stored_file_on_two_edge_nodes():
    site = Site(archives=2, disk_gib=QUOTA_BYTES / 2**30, hit_bytes=16_000)
    label, content = np.frombuffer(b"mask 0 900", ROW_TYPE[Kind.CONTROL_LOG]), b"abc" * 300
    piece = Records(Kind.CONTROL_LOG, Author.EDGE, label, np.empty(0, DETAIL_TYPE[Kind.CONTROL_LOG]), content)

    async def story():
        await site.start()
        with closing(LogClient(site.world.host("agent"), site.edges)) as log:
            await log.save(piece)
        await site.beam(5)
        await asyncio.sleep(2)

    site.world.run(story())
    assert site.fewest_copies() == 0
    stored = [it.records() for node in site.edges for it in site.batches_on(node.name)]
    assert [bytes(it.bulk) for it in stored if it.kind == Kind.CONTROL_LOG] == [content] * 2


def test_the_archive_gives_pixels_back_to_an_edge_that_has_room():
    site = Site(archives=2)

    async def story():
        await site.start()
        await site.beam(1)
        await asyncio.sleep(3)
        for node in site.edges:
            site.world.wipe(node.name)
            site.world.start(node.name)
        await asyncio.sleep(20)

    site.world.run(story())
    assert site.fewest_copies() >= 2


ONE_SEGMENT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A log of one segment has nothing to delete to make room."
)


@pytest.mark.parametrize("segment_bytes", [128 << 10, pytest.param(64 << 20, marks=ONE_SEGMENT)])
def test_archived_pixels_are_trimmed_under_a_quota_that_the_file_system_does_not_show(
    monkeypatch, segment_bytes
):
    monkeypatch.setattr("beamloop.storage.space.MAX_SEGMENT_BYTES", segment_bytes)
    site = Site(edges=2, archives=2, hit_bytes=16_000)

    async def story():
        await site.start()
        for node in site.edges:
            site.world.disks[node.name].capacity_bytes = 4 << 20
        measure = Space.measure
        monkeypatch.setattr(
            Space, "measure", lambda space, free_bytes: measure(space, free_bytes + (1 << 30))
        )
        await site.beam(20, frames=1)
        await site.flush()

    site.world.run(story())
    assert max(site.saved_at) == max(site.offered_at)
    assert site.fewest_copies(whole=False) == 2


def test_the_archive_gives_pixels_back_once_a_silent_node_turns_out_to_lack_them():
    site = Site(archives=2)

    async def story():
        await site.start()
        await site.beam(1)
        await asyncio.sleep(3)
        for node in site.edges:
            site.world.wipe(node.name)
        for node in site.edges[1:]:
            site.world.start(node.name)
        await asyncio.sleep(RESTORE_WITHOUT_ALL_S + 20)
        site.world.start(site.edges[0].name)
        await asyncio.sleep(30)

    site.world.run(story())
    assert site.fewest_copies(whole=False) >= 2
    assert site.fewest_copies() >= 2
