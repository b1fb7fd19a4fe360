"""A hundred results may be more than one commit of the control store holds."""

import asyncio

from msgspec.structs import replace

from tests.ledger.hutch import Hutch
from tests.ledger.test_lost_store import lose_store_and_ledger


async def add_epochs(hutch, count):
    for _ in range(count):
        hutch.change()
        await asyncio.sleep(0.05)


def enlarge_results(monkeypatch):
    def enlarged(advice, result, *_):
        return replace(result, cause="x" * 20_000)

    monkeypatch.setattr("beamloop.ledger.publishing.advice_shown.AdviceShown.added_to", enlarged)


def test_they_are_written_again_after_the_store_is_restored(monkeypatch):
    enlarge_results(monkeypatch)
    hutch = Hutch(ledgers=1)

    async def story():
        await add_epochs(hutch, 70)
        await lose_store_and_ledger(hutch)
        await hutch.finish()

    hutch.run(story)


def test_they_are_published_in_order_after_an_outage_of_the_ledger(monkeypatch):
    enlarge_results(monkeypatch)
    hutch = Hutch(ledgers=1)

    async def story():
        hutch.world.kill("ledger0")
        await add_epochs(hutch, 130)
        hutch.world.start("ledger0")
        await hutch.finish()

    hutch.run(story)
