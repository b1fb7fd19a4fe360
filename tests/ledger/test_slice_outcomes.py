"""Commissioning reads each slice's outcomes, from whichever indexer has them."""

import asyncio

import pytest

from beamloop.ledger.queries.slices import SlicesAnswer, SlicesQuery
from tests.ledger.hutch import Hutch
from tests.ledger.test_hutch_indexing import Engine, without_centre


@pytest.mark.parametrize("make", [Hutch, lambda: without_centre(Engine())], ids=["centre", "hutch"])
def test_the_slices_of_an_epoch_have_the_outcomes_of_either_indexer(make):
    hutch = make()

    async def story():
        await asyncio.sleep(4)
        slices = (await hutch.ask(SlicesQuery(0, 10), SlicesAnswer)).slices
        assert len(slices.hits) == len(slices.answered) == len(slices.indexed) == slices.total - 10
        counts = zip(slices.indexed, slices.answered, slices.hits, strict=True)
        assert all(indexed <= answered <= hits for indexed, answered, hits in counts)
        assert sum(slices.indexed) > sum(slices.hits) / 4

    hutch.run(story)
