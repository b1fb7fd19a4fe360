"""An outcome names only its indexing version, so a hutch that is put back uses none of another past's again."""

import asyncio

import pytest

from beamloop.model.indexing import Reindex
from tests.control.bench import Bench
from tests.control.test_one_history import CENTRE, HUTCH, begun, stored_map
from tests.ledger.corrections import OTHER_CELL


@pytest.mark.parametrize("put_back", [False, True], ids=["only restarted", "put back"])
def test_earlier_epochs_are_indexed_again_only_under_a_version_that_the_archive_does_not_know(put_back):
    bench = Bench(archives=2)
    world = bench.world

    async def reindex(number):
        current = (await stored_map(bench.store)).current.number
        reply = await bench.send(epoch=current, reindex=Reindex(cell=OTHER_CELL, epochs=(number,)))
        await asyncio.sleep(2)
        return reply.reason or (await stored_map(bench.store)).epochs[number].indexing.version

    async def story():
        old = bench.map.current.number
        backup = {name: world.disks[name].snapshot() for name in HUTCH}
        assert [await reindex(old), await reindex(old)] == [1, 2]
        for name in *CENTRE, *HUTCH, "instrument":
            world.kill(name)
        for name in HUTCH * put_back:
            world.rollback(name, backup[name])
        bench.instrument.restart()
        bench.instrument.series = lambda: type(bench.instrument).series(bench.instrument)[1:]
        for name in *HUTCH, "instrument":
            world.start(name)
        await asyncio.sleep(10)
        assert "without the archive" in str(await reindex(old))
        assert await reindex(new := (await stored_map(bench.store)).current.number) == 1
        for name in CENTRE:
            world.start(name)
        await asyncio.sleep(10)
        assert [await reindex(old), await reindex(old), await reindex(new)] == [3, 4, 2]

    bench.map.apply = lambda *_: []
    world.run(asyncio.wait_for(begun(bench, story), 600))
