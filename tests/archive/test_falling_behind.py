"""An archive node that has been late must not be slower for it afterwards. Work is counted, not timed."""

import asyncio
from bisect import bisect_right
from itertools import count
from random import Random

from hypothesis import given
from hypothesis import strategies as st

from beamloop.archive.node import OVERDUE_AFTER_S, Archive
from beamloop.archive.shares import share_of
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Caller, Done
from beamloop.storage import batchset
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import held_twice
from beamloop.storage.protocol import CopyBatches
from beamloop.storage.streams import new_stream
from beamloop.storage.upkeep.census import Census
from tests.archive.test_pulling import pixel_bytes
from tests.storage.site import Site, records_for
from tests.storage.test_batchset import ids


def searches_while_pulling(monkeypatch, scattered):
    """How often any node searches a list of ranges in 3 s of beam, when the archive holds 2,000 older batches."""
    site, random, searches = Site(edges=2, archives=4), Random(1), count()
    stream, records = new_stream(random, Kind.FRAMES, 0), records_for(1 << 30, 1)
    parts = {node: [] for node in site.edges + site.archives}
    for sequence in range(2000):
        for node in site.edges + (random.sample(site.archives, 2) if scattered else site.archives[:2]):
            parts[node] += Batch.of(BatchId(stream, sequence), [records]).parts()

    def counted(*arguments):
        next(searches)
        return bisect_right(*arguments)

    async def story():
        await site.start()
        site.world.set_link_down(True)
        callers = {node: Caller(site.world.host(node.name), node.address) for node in parts}
        await asyncio.gather(
            *(callers[node].call(CopyBatches(), Done, *parts[node], timeout_s=5) for node in parts)
        )
        await asyncio.sleep(1)
        site.world.set_link_down(False)
        await site.beam(3)
        with monkeypatch.context() as patch:
            patch.setattr(batchset, "bisect_right", counted)
            await site.beam(3)
        await asyncio.sleep(2)

    site.world.run(story())
    assert site.fewest_copies(site.archives) == 2
    return next(searches)


def test_old_batches_that_lie_scattered_over_the_nodes_make_new_ones_no_dearer(monkeypatch):
    assert searches_while_pulling(monkeypatch, True) < 1.5 * searches_while_pulling(monkeypatch, False)


def test_a_partner_that_is_slow_costs_no_third_copy():
    site = Site(edges=4, archives=4)

    async def story():
        await site.start()
        await site.beam(1)
        beam = asyncio.create_task(site.beam(4))
        while not beam.done():
            site.world.pause("archive1")
            await asyncio.sleep(0.4)
            site.world.resume("archive1")
            await asyncio.sleep(0.1)
        await asyncio.sleep(3)

    site.world.run(story())
    assert {len(holders) for holders in site.holders(site.archives).values()} == {2}


def test_the_others_pull_for_a_node_that_is_too_slow_for_its_share(monkeypatch):
    """Its window stays shut, as when it waits for a core and takes its late probes for a queue."""
    site, admit = Site(edges=4, archives=4, hit_bytes=30_000), Archive._admit

    async def slowly(archive, size_bytes):
        await asyncio.sleep(archive._name == "archive1")
        await admit(archive, size_bytes)

    async def story():
        await site.start()
        await site.beam(12, blocks_per_s=40)
        await asyncio.sleep(3 * OVERDUE_AFTER_S - 12)

    monkeypatch.setattr(Archive, "_admit", slowly)
    site.world.run(story())
    assert site.fewest_copies(site.archives) >= 2
    assert site.world.link.carried_bytes < 1.1 * pixel_bytes(site)


def test_only_the_streams_of_a_node_that_drops_out_move_and_they_are_spread():
    nodes, random = list("abcde"), Random(1)
    batches = BatchSet.of(BatchId(new_stream(random, Kind.FRAMES, place), 0) for place in range(20))
    before = {name: share_of(name, nodes, nodes, batches) for name in nodes}
    after = {name: share_of(name, nodes, list("abde"), batches) for name in "abde"}
    assert BatchSet.union(after.values()) == batches
    assert all(before[name] <= share and len(share) == 5 for name, share in after.items())


@given(st.lists(st.dictionaries(st.sampled_from("abcd"), ids.map(BatchSet.of)), max_size=6))
def test_a_census_agrees_with_a_fresh_count_whatever_nodes_gain_or_lose(reports):
    census = Census()
    for holdings in reports:
        census.take(holdings)
        assert census.once == BatchSet.union(holdings.values())
        assert census.twice == held_twice(holdings.values())
