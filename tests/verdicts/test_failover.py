"""A verdict outlives the ledger that gave it. Real edge nodes, store and ledgers, in virtual time."""

import asyncio
from itertools import groupby

import numpy as np
import pytest

from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import RATE_HZ, Hutch


@pytest.mark.parametrize("dies_after_s", [0.2, 4.0], ids=["before the call", "after the call"])
def test_a_verdict_comes_once_and_stays_when_the_active_ledger_dies(monkeypatch, dies_after_s):
    hutch, draws = Hutch(), np.random.default_rng(0).random(60 * RATE_HZ)
    chances = np.full(len(draws), 0.5)
    monkeypatch.setattr(hutch_module, "is_hit", lambda frames: (draws < chances)[frames])

    async def story():
        await asyncio.sleep(8)
        hutch.change()
        chances[hutch.epochs[-1].first_frame :] = 0.2
        await asyncio.sleep(dies_after_s)
        hutch.world.power_loss(hutch.active())
        await asyncio.sleep(6)

    hutch.run(story)
    heads = [head for _, head in hutch.commits if head.current.epoch == 1]
    assert len({head.ledger for head in heads}) == 2
    for metric in ("hit_rate", "yield"):
        assert [call for call, _ in groupby(head.current.verdict[metric] for head in heads)] == [
            "undecided",
            "worse",
        ]
