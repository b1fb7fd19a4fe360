"""`beamloop audit` reads the results first and the records later, while both go on changing."""

import asyncio

import pytest

from beamloop.adapters.audit import audit_cluster
from beamloop.adapters.snapshot import Snapshot
from tests.ledger.hutch import READER, Hutch, frame_records
from tests.ledger.test_audit import map_of


@pytest.mark.parametrize("ledger_follows", [True, False])
def test_a_frame_that_reopens_a_final_epoch_during_the_audit_is_no_difference(monkeypatch, ledger_follows):
    monkeypatch.setattr("beamloop.adapters.audit.reader_for", lambda _: READER)
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames == 50

    async def story():
        await asyncio.sleep(0.5)
        await hutch.finish()
        known = await map_of(hutch)
        snapshot = Snapshot(hutch.host, hutch.cluster, known, dict(hutch.seen.results), known.watermark)
        assert snapshot.results[0].state == "final"
        if not ledger_follows:
            hutch.world.kill("ledger0")
        await hutch.log.save(frame_records([50]))
        assert (await audit_cluster(snapshot, lambda _: None)).agrees == ledger_follows

    hutch.run(story)
