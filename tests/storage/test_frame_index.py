"""Finding and reading batches by run and frame range, against nodes in virtual time."""

import asyncio
from contextlib import closing, nullcontext

import numpy as np
import pytest

from beamloop.errors import Corrupt
from beamloop.model.records import CRYSTAL, OUTCOME, BatchId, Kind, Records
from beamloop.storage.batch import Batch, parse_lots
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import Incomplete, RangeReader
from beamloop.storage.protocol import AskRange
from beamloop.storage.segment import segment_name, write
from beamloop.storage.segments import frame_index
from tests.storage.site import Site, records_for

FRAMES, OUTCOMES, FRAMES_A_BATCH, N_BATCHES = 5, 6, 300, 640
WANTED = AskRange(1, 100_000, 101_000)


def outcomes_for(*frames):
    rows = np.zeros(len(frames), OUTCOME)
    rows["frame"] = frames
    return Records(Kind.OUTCOMES, 1, rows, np.empty(0, CRYSTAL))


def site_with_a_long_log():
    """With a frame that came very late, an outcome that was backfilled, and a second run of the same numbers."""
    frames = [records_for(n * FRAMES_A_BATCH, FRAMES_A_BATCH) for n in range(N_BATCHES)]
    frames += [records_for(100_500, 1), *(records_for(100_000 + n, 1, run=2) for n in range(200))]
    outcomes = [outcomes_for(n * FRAMES_A_BATCH, 3) for n in range(N_BATCHES)] + [
        outcomes_for(100_002, 190_000)
    ]
    batches = [
        Batch.of(BatchId(stream, n), [records])
        for stream, some in ((FRAMES, frames), (OUTCOMES, outcomes))
        for n, records in enumerate(some)
    ]
    site = Site(edges=2)
    for node in site.edges:
        write(site.world.host(node.name).disk, segment_name(0, 0), batches)
        site.world.kill(node.name)
    return site, batches


def with_rows_in(batches, request):
    return BatchSet.of(
        batch.header.id
        for batch in batches
        if batch.header.run == request.run
        and any(request.first_frame <= n < request.end_frame for n in batch.records().rows["frame"].tolist())
    )


async def locate(site, request):
    with closing(RangeReader(site.world.host("reader"), site.edges)) as reader:
        return (await reader.locate(request))["edge0"]


def pages_of(disk):
    return [name for name in disk.sizes() if name.endswith(frame_index.PAGE_SUFFIX)]


@pytest.mark.parametrize("harm", ["none", "flipped", "deleted", "flipped while running"])
def test_a_range_finds_all_its_batches_and_few_others_whatever_befalls_the_index(monkeypatch, harm):
    monkeypatch.setattr(frame_index, "PAGE_SPANS", 4)
    site, batches = site_with_a_long_log()
    needed, disk = with_rows_in(batches, WANTED), site.world.disks["edge0"]

    def spoil():
        for name in pages_of(disk)[1:]:
            if harm == "deleted":
                disk.remove(name)
            elif harm != "none":
                disk.replace(name, disk.read(name)[:-9] + b"?" + disk.read(name)[-8:])

    async def story():
        await site.start(lanes=0)
        assert needed <= await locate(site, WANTED)
        await asyncio.sleep(15)
        assert len(pages_of(disk)) > 2
        if harm != "flipped while running":
            site.world.power_loss("edge0")
        spoil()
        if harm != "flipped while running":
            site.world.start("edge0")
            await asyncio.sleep(0.5)
        assert needed <= await locate(site, WANTED)
        await asyncio.sleep(15)
        return await locate(site, WANTED)

    found = site.world.run(story())
    assert needed <= found and len(found) <= 4 * frame_index.BLOCK_BATCHES < len(batches) / 5


def test_new_batches_are_found_at_once_and_after_a_power_loss():
    site, request = Site(edges=2), AskRange(1, 100, 300)

    async def story():
        await site.start()
        await site.beam(2)
        await site.flush()
        found = [await locate(site, request)]
        site.world.power_loss("edge0")
        site.world.start("edge0")
        await asyncio.sleep(0.5)
        return [*found, await locate(site, request)]

    answers = site.world.run(story())
    needed = with_rows_in(site.batches_on("edge0"), request)
    assert needed and all(needed <= found for found in answers)


@pytest.mark.parametrize("lost", ["edge0", "edge1", None])
def test_each_reading_takes_one_more_copy_and_passes_over_a_node_that_fails(lost):
    (site, batches), taken = site_with_a_long_log(), []

    async def story():
        await site.start(lanes=0)
        with closing(RangeReader(site.world.host("reader"), site.edges, partial=True)) as reader:
            held = await reader.locate(WANTED)
            if lost:
                site.world.kill(lost)
            return [await reader.read(held, lambda lot: taken.extend(lot.batches)) for _ in range(3)]

    first, second, third = site.world.run(story())
    assert with_rows_in(batches, WANTED) <= first and second == (BatchSet() if lost else first) and not third
    assert len(taken) == len(first) + len(second)


def test_lots_hold_what_their_batches_do_and_no_flipped_or_missing_byte_passes():
    pieces = [
        records_for(0, 4),
        outcomes_for(3),
        records_for(4, 0),
        records_for(9, 2),
        records_for(0, 1, run=2),
    ]
    stored = [b"".join(Batch.of(BatchId(5, n), [it]).without_pixels().parts()) for n, it in enumerate(pieces)]
    frames, outcomes, later = parse_lots(data := b"".join(stored))
    assert (frames.batches, frames.n_rows) == ([(5, 0), (5, 2), (5, 3)], [4, 0, 2])
    assert frames.records.rows["frame"].tolist() == [0, 1, 2, 3, 9, 10]
    assert frames.records.details["intensity"].tolist() == [0, 0, 3, 3, 9, 9]
    assert (outcomes.records.kind, later.records.run) == (Kind.OUTCOMES, 2)
    flipped = (data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in range(len(data)))
    for wrong in (*flipped, *(data[:-cut] for cut in range(1, len(stored[-1])))):
        with pytest.raises(Corrupt):
            parse_lots(wrong)


@pytest.mark.parametrize("earlier_release", [False, True])
def test_any_range_finds_all_its_batches_and_of_frames_only_their_neighbours(earlier_release):
    (site, batches), rng = site_with_a_long_log(), np.random.default_rng(0)
    disk = site.world.disks["edge0"]

    async def story():
        await site.start(lanes=0)
        await locate(site, WANTED)
        await asyncio.sleep(15)
        site.world.kill("edge0")
        if earlier_release:
            stored = frame_index._read(disk, 0)
            frame_index._write(disk, 0, {"known": stored.known, "spans": stored.spans})
        site.world.start("edge0")
        await asyncio.sleep(0.5)
        for first in (rng.integers(1, 600, 60) * FRAMES_A_BATCH + rng.integers(-1, 2, 60)).tolist():
            request = AskRange(1, first, first + int(rng.choice([1, 2, 300, 301, 30_000])))
            needed, found = with_rows_in(batches, request), await locate(site, request)
            assert needed <= found
            assert earlier_release or sum(batch.stream == FRAMES for batch in found - needed) <= 2

    site.world.run(story())


@pytest.mark.parametrize("partial", [False, True])
def test_a_read_is_whole_or_raises_unless_the_caller_can_use_less(partial):
    site, _ = site_with_a_long_log()

    async def story():
        await site.start(lanes=0)
        with closing(RangeReader(site.world.host("reader"), site.edges, partial=partial)) as reader:
            listed = BatchSet.union((held := await reader.locate(WANTED)).values())
            for node in site.edges:
                site.world.kill(node.name)
            with nullcontext() if partial else pytest.raises(Incomplete, match="none of them gave"):
                await reader.read(held, lambda _: None)
            assert listed and reader.unread == listed
            with nullcontext() if partial else pytest.raises(Incomplete, match=r"edge0.*not answering"):
                await reader.locate(WANTED)

    site.world.run(story())
