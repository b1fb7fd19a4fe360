"""The verdict of a final epoch changes only with new records, whichever disks are lost."""

import asyncio

import numpy as np
import pytest

from beamloop.control.epoch_map import revision_writes
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.model.indexing import Indexing, Revision
from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet
from tests.ledger.hutch import Hutch
from tests.ledger.test_lost_store import lose_store_and_ledger


@pytest.mark.parametrize(("lost_s", "batch_is_gone"), [(0, False), (3, False), (0, True), (3, True)])
def test_a_final_verdict_outlives_the_disks_of_store_and_ledger(monkeypatch, lost_s, batch_is_gone):
    hutch = Hutch(ledgers=1)
    if batch_is_gone:  # One that was counted, holds nothing of these epochs, and is on no node.
        counted, gone = TwoCopyQuorum.counted, BatchSet()
        gone.add(BatchId(1, 0))
        monkeypatch.setattr(TwoCopyQuorum, "counted", lambda reports: counted(reports) | gone)

    def is_hit(frames):
        moved = np.asarray(frames) >= (hutch.epochs[0].end_frame or np.inf)
        return np.asarray(frames) * 2654435761 % 1009 < np.where(moved, 300, 100)

    monkeypatch.setattr("tests.ledger.hutch.is_hit", is_hit)

    async def story():
        await asyncio.sleep(5)
        hutch.change()
        await hutch.until(lambda: hutch.seen.current.verdict.hit_rate == "better")
        hutch.unsent = lambda frames: np.ones(len(frames), bool)
        await asyncio.sleep(lost_s)
        hutch.unsent = lambda frames: np.zeros(len(frames), bool)
        hutch.change()
        await hutch.until(lambda: hutch.seen.results[1].state == "final")
        before = hutch.seen.results[1]
        assert before.verdict.hit_rate == "better"
        await lose_store_and_ledger(hutch)
        await asyncio.sleep(3)
        after = hutch.seen.results[1]
        assert (after.state, after.edge.coverage, after.edge.hits) == (
            "final",
            before.edge.coverage,
            before.edge.hits,
        )
        assert after.verdict.hit_rate == "better"

    hutch.run(story)


def test_no_result_is_final_or_changes_over_before_it_is_saved(monkeypatch):
    hutch, save, slow = Hutch(ledgers=1), ResultSaver._save_due, asyncio.Event()

    async def save_later(*arguments):
        await slow.wait()
        await save(*arguments)

    monkeypatch.setattr(ResultSaver, "_save_due", save_later)

    async def story():
        await asyncio.sleep(2)
        hutch.change()
        await asyncio.sleep(4)
        assert hutch.seen.results[0].state == "closed"
        await hutch.store.commit({}, revision_writes(1, [Revision((0,), Indexing(version=1), "")]))
        await asyncio.sleep(4)
        result = hutch.seen.results[0]
        assert (result.indexing.version, result.indexing.next_hits_refined) == (0, result.edge.hits)
        slow.set()
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        assert hutch.seen.results[0].indexing.version == 1

    hutch.run(story)
