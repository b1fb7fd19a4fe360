"""What an open epoch's counts can promise."""

import asyncio

import numpy as np
import pytest

from tests.ledger.hutch import Hutch


@pytest.mark.xfail(strict=True, reason="A captured frame that is lost lowers any true running ratio.")
def test_the_included_share_of_an_open_epoch_never_falls():
    hutch = Hutch(ledgers=1)

    async def story():
        await asyncio.sleep(1)
        before = hutch.seen.current.edge.coverage
        hutch.unsent = lambda frames: np.ones(len(frames), bool)
        await asyncio.sleep(1)
        after = hutch.seen.current.edge.coverage
        assert after.included / after.captured >= before.included / before.captured

    hutch.run(story)
