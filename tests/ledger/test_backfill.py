"""Shed hits are fetched from real edge nodes in few calls, and a silent node holds up only what it alone has."""

import asyncio
from collections import Counter

import numpy as np
import pytest

from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.indexing import vectors
from beamloop.ledger.indexing.stored_hits import StoredHits
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId
from beamloop.net.calls import Caller, Done
from beamloop.storage.batch import Batch
from beamloop.storage.protocol import CopyBatches
from tests.ledger.hutch import RATE_HZ, READER, Hutch, frame_records
from tests.ledger.test_vectors import check

EDGES, HITS = 8, 600


@pytest.fixture
def calls(monkeypatch):
    counts, exchange = Counter(), Caller.exchange

    def counting(caller, request, *payload, **options):
        counts["fetches"] += type(request).__name__.startswith("Fetch")
        return exchange(caller, request, *payload, **options)

    monkeypatch.setattr(Caller, "exchange", counting)
    return counts


async def shed_hits(hutch):
    """Batches of three, each on two neighbouring nodes, in the epochs of a ledger that has none of their vectors."""
    join, hutch.beam_on = EpochJoin(Grid.at(RATE_HZ), READER), False
    join.apply_map([Epoch(0, "steady", 9, 0, HITS, {})], None)
    callers = [Caller(hutch.host, f"edge{n}:1") for n in range(EDGES)]
    for number, frames in enumerate(np.arange(HITS).reshape(-1, 3)):
        sequence, place = divmod(number, EDGES)
        name, records = BatchId(1 + 4 * place, sequence), frame_records(frames, run=9, hit=True)
        for holder in (place, (place + 1) % EDGES):
            await callers[holder].call(CopyBatches(), Done, *Batch.of(name, [records]).parts(), timeout_s=1)
        join.take(name, records)
    join.fold()
    join.vectors = vectors.RecentVectors()
    return StoredHits(join, hutch.log)


@pytest.mark.parametrize("silent", [[], ["edge0"]])
def test_many_orders_share_a_call_to_each_node(calls, silent):
    hutch = Hutch(edges=EDGES, ledgers=1)

    async def story():
        backlog = await shed_hits(hutch)
        check(await backlog.vectors(0, [0]), [0])
        for name in silent:
            hutch.world.pause(name)
        calls.clear()
        began, orders = hutch.world.now(), np.arange(HITS).reshape(-1, 20).tolist()
        answers = await asyncio.gather(*(backlog.vectors(0, frames) for frames in orders))
        assert hutch.world.now() - began < 0.25
        for hits, frames in zip(answers, orders, strict=True):
            check(hits, frames)
        assert calls["fetches"] <= 2 * EDGES

    hutch.run(story)


def test_the_page_after_the_one_that_backfill_has_reached_is_at_hand(calls):
    hutch = Hutch(edges=EDGES, ledgers=1)

    async def story():
        backlog = await shed_hits(hutch)
        backlog.read_ahead(0, 0)
        await asyncio.sleep(0.1)
        calls.clear()
        check(await backlog.vectors(0, frames := list(range(RATE_HZ, HITS))), frames)
        assert not calls["fetches"]

    hutch.run(story)


def test_an_order_does_not_wait_for_batches_whose_holders_are_both_silent():
    hutch = Hutch(edges=EDGES, ledgers=1)

    async def story():
        backlog = await shed_hits(hutch)
        await backlog.vectors(0, [0])
        for name in ("edge3", "edge4"):
            hutch.world.pause(name)
        frames, began = list(range(HITS)), hutch.world.now()
        for _ in range(5):
            check(await backlog.vectors(0, frames), [it for it in frames if it // 3 % EDGES != 3])
        assert hutch.world.now() - began < 0.5
        hutch.world.resume("edge4")
        await asyncio.sleep(0.1)
        check(await backlog.vectors(0, frames), frames)

    hutch.run(story)
