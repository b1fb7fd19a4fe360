"""Epochs with shed hits cost no memory while they wait for backfill."""

import asyncio

from beamloop.ledger.judging.judge import Judge
from tests.ledger.hutch import Hutch


def test_epochs_rest_until_backfill_comes_near_also_across_a_restart(monkeypatch):
    monkeypatch.setattr("beamloop.ledger.judging.judge.LEAST_AWAKE", 1)
    monkeypatch.setattr("beamloop.ledger.judging.judge.AWAKE_HITS", 1)
    judges, note = {}, Judge.note
    monkeypatch.setattr(
        Judge, "note", lambda judge, changes: note(judges.setdefault(id(judge), judge), changes)
    )
    hutch = Hutch(ledgers=1)
    hutch.indexing = False

    async def story():
        for _ in range(9):
            await asyncio.sleep(0.5)
            hutch.change()
        for _ in range(2):
            await asyncio.sleep(6)
            assert sorted([*judges.values()][-1].review.samples) == [0, 8, 9]
            assert {hutch.seen.results[number].state for number in range(9)} == {"closed"}
            assert hutch.seen.results[4].remote.hits_shed == hutch.seen.results[4].edge.hits > 0
            assert hutch.seen.results[4].edge.hit_rate
            hutch.world.kill("ledger0")
            hutch.world.start("ledger0")
        hutch.indexing = True
        await hutch.finish()

    hutch.run(story)
