"""The control store and every ledger lose their disks together."""

import asyncio

import pytest

from beamloop.control.epoch_map import revision_writes
from beamloop.model.indexing import Indexing, Revision
from tests.ledger.hutch import Hutch
from tests.ledger.test_history import run_epochs, slow_reading  # noqa: F401


async def lose_store_and_ledger(hutch, more_of_the_map=None):
    """Returns how long it took until a new result was published."""
    version, began = hutch.seen.head.version, hutch.world.now()
    for name in "ledger0", "store0":
        hutch.world.wipe(name)
    await hutch.restart_sealed_store()
    await hutch.store.commit({}, more_of_the_map or {})
    hutch.world.start("ledger0")
    await hutch.until(lambda: hutch.seen.head.version > version + 10**6, within_s=120)
    return hutch.world.now() - began


def test_an_epoch_that_is_being_indexed_again_keeps_its_figures():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        before, windows, hutch.indexing = hutch.seen.results[0].remote, hutch.seen.windows(0), False
        await asyncio.sleep(0.3)
        revision = revision_writes(1, [Revision(epochs=(0,), indexing=Indexing(version=1), cell="")])
        await hutch.store.commit({}, revision)
        await asyncio.sleep(1)
        await lose_store_and_ledger(hutch, revision)
        await asyncio.sleep(1)
        after = hutch.seen.results[0]
        assert (after.indexing.version, after.indexing.next_version) == (0, 1)
        assert (after.remote.indexed, after.remote.yield_) == (before.indexed, before.yield_)
        assert hutch.seen.windows(0) == windows
        hutch.indexing = True
        await hutch.until(lambda: hutch.seen.results[0].indexing.version == 1)

    hutch.run(story)


@pytest.mark.xfail(strict=True, reason="Until the history is read, nobody knows what viewers have seen.")
def test_the_current_result_does_not_wait_for_the_whole_history():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 10, 4, 4)
        assert await lose_store_and_ledger(hutch) < 3

    hutch.run(story)
