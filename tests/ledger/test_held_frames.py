"""What a gateway has said that it holds is not missing, however long ago it said so."""

import asyncio

from tests.ledger.hutch import Hutch


def test_a_restarted_ledger_calls_no_frame_missing_that_a_silent_gateway_holds():
    hutch = Hutch(ledgers=1)

    async def story():
        hutch.unsaved_from = 1, hutch.captured
        hutch.unsent = lambda frames: frames >= 0
        await asyncio.sleep(3)
        hutch.store.commit = lambda *_: asyncio.Future()  # The watermark stands still.
        await asyncio.sleep(1)
        hutch.world.kill("ledger0")
        hutch.world.start("ledger0")
        await asyncio.sleep(20)
        edge = hutch.seen.current.edge
        assert edge.coverage.included < edge.coverage.captured
        assert edge.missing == 0

    hutch.run(story)
