"""The verdict of a final epoch changes only with new records, whichever disks are lost."""

import asyncio

import numpy as np
import pytest

from tests.ledger.hutch import Hutch
from tests.ledger.test_lost_store import lose_store_and_ledger

UNSAVED = pytest.mark.xfail(strict=True, reason="A call that only holds is not saved in a short history.")


@pytest.mark.parametrize("lost_s", [0, pytest.param(3, marks=UNSAVED)])
def test_a_final_verdict_outlives_the_disks_of_store_and_ledger(monkeypatch, lost_s):
    hutch = Hutch(ledgers=1)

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
