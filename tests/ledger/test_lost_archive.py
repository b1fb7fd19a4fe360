"""Every archive disk is lost at once, after the edge has had to trim some pixels."""

import asyncio
from dataclasses import replace

import msgspec

from beamloop.adapters.audit import _recount, parts_of
from beamloop.config.cluster import Node
from beamloop.ledger.counting.recount import total
from beamloop.model.records import Kind
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.ledger.hutch import READER, Hutch, frame_records, is_hit
from tests.ledger.test_failover import listed

ARCHIVES = [Node(f"archive{n}", "archive", f"archive{n}:1") for n in range(2)]


def with_pixels(frames):
    records = frame_records(frames)
    records.rows["pixel_bytes"] = 16_000 * is_hit(frames)
    return replace(records, bulk=bytes(int(records.rows["pixel_bytes"].sum())))


def hits_trimmed_everywhere(hutch):
    hits = {frame for frame in range(hutch.epochs[0].end_frame) if is_hit(frame)}
    for node in hutch.cluster.nodes("edge"):
        for name, data in hutch.world.disks[node.name].snapshot().items():
            for _, batch in intact_batches(data) if name.endswith(SEGMENT_SUFFIX) else ():
                if batch.header.kind == Kind.FRAMES and batch.header.whole:
                    hits -= set(batch.records().rows["frame"].tolist())
    return hits


def small_hutch(monkeypatch):
    monkeypatch.setattr("tests.ledger.hutch.frame_records", with_pixels)
    hutch = Hutch(ledgers=1)
    changed = msgspec.structs.replace
    nodes = [changed(it, disk_gib=8 / 1024) if it.role == "edge" else it for it in hutch.cluster.node]
    hutch.cluster = changed(hutch.cluster, node=(*nodes, *ARCHIVES))
    return hutch


def test_results_list_exactly_the_pixels_that_went_with_the_archive_until_it_is_put_back(monkeypatch):
    world = (hutch := small_hutch(monkeypatch)).world

    def pixels():
        return hutch.seen.results[0].edge.pixels

    async def story():
        await hutch.until(lambda: hutch.seen.current.edge.hits > 600)
        hutch.change()
        await asyncio.sleep(0.2)
        hutch.beam_on = False
        await asyncio.sleep(10)
        assert (hutch.seen.results[0].state, pixels().lost) == ("final", 0)
        folders = {node.name: world.disks[node.name].snapshot() for node in ARCHIVES}
        for name in folders:
            world.wipe(name)
            world.start(name)
        await asyncio.sleep(20)
        lost = hits_trimmed_everywhere(hutch)
        assert lost and pixels().two and pixels().lost == len(lost)
        assert await listed(hutch, 0, "without-pixels") == lost
        assert any(it.startswith("lost pixels:") for it in hutch.seen.results[0].warnings)
        holders, (part,) = [*hutch.cluster.nodes("edge"), *ARCHIVES], parts_of(hutch.epochs[0], 1 << 20)
        audited = await _recount(hutch.host, holders, READER, part, frozenset())
        assert total(audited.once).rows_alone == len(lost)

        world.kill("ledger0")
        for name, files in folders.items():
            world.power_loss(name)
            world.disks[name].restore(files)
            world.start(name)
        world.start("ledger0")
        await hutch.until(lambda: not pixels().lost)

    hutch.run(story)


def test_lost_pixels_stay_lost_for_a_wiped_ledger_while_the_archive_is_away(monkeypatch):
    world = (hutch := small_hutch(monkeypatch)).world

    async def story():
        await hutch.until(lambda: hutch.seen.current.edge.hits > 600)
        hutch.beam_on = False
        await asyncio.sleep(10)
        for node in ARCHIVES:
            world.wipe(node.name)
            world.start(node.name)
        await hutch.until(lambda: hutch.seen.current.edge.pixels.lost)
        for node in ARCHIVES:
            world.kill(node.name)
        await asyncio.sleep(6)
        for node in hutch.cluster.nodes("edge"):
            world.power_loss(node.name)
            world.start(node.name)
        world.wipe("ledger0")
        world.start("ledger0")
        await asyncio.sleep(20)
        assert hutch.seen.current.edge.pixels.lost

    hutch.run(story)
