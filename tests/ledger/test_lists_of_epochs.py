"""Every API process gives a list of epochs that is of one instant, wherever the ledger stops."""

import asyncio

import msgspec

from beamloop.api.feed import Feed
from beamloop.control.lease import Holder, holder_in
from beamloop.control.store import open_store
from tests.ledger.hutch import Hutch


def feed_on(hutch, name):
    host = hutch.world.host(name)
    host.spawn((feed := Feed(host, open_store(host, hutch.cluster))).run())
    return feed


async def listed(feed):
    results = await feed.epochs()
    return [(it.version, it.state, it.edge.coverage) for it in results.values()], feed.windows(0)


def test_two_api_processes_agree_when_a_ledger_stalls_as_it_leads_again():
    hutch = Hutch(ledgers=1)

    async def story():
        steady, returning = feed_on(hutch, "api0"), feed_on(hutch, "api1")
        await asyncio.sleep(1)
        hutch.world.pause("ledger0")
        hutch.change()
        await asyncio.sleep(0.2)
        cuts = hutch.world.partition(["store0"], ["ledger0"])
        hutch.world.resume("ledger0")  # It closes the epoch, in a commit that fails.
        term = holder_in(await hutch.store.get("lease/ledger")).term
        await hutch.store.commit({}, {"lease/ledger": msgspec.json.encode(Holder("other", term + 1, 0, 0))})
        await asyncio.sleep(3)
        updates = hutch.store.watch("results/")
        await anext(updates)
        hutch.world.heal(cuts)
        await anext(updates)
        hutch.world.pause("ledger0")
        await updates.aclose()
        cuts = hutch.world.partition(["store0"], ["api1"])
        await asyncio.sleep(3)
        hutch.world.heal(cuts)
        await asyncio.sleep(3)
        assert await listed(returning) == await listed(steady)
        hutch.world.resume("ledger0")
        await hutch.finish()

    hutch.run(story)


def test_only_the_newest_epoch_is_open_when_many_begin_at_once():
    hutch = Hutch(ledgers=1)

    async def story():
        hutch.world.pause("ledger0")
        for _ in range(12):
            hutch.change()
            await asyncio.sleep(0.1)
        hutch.world.resume("ledger0")
        await hutch.until(lambda: hutch.seen.current.epoch == 12)
        assert [it.epoch for it in hutch.seen.results.values() if it.state == "open"] == [12]

    hutch.run(story)
