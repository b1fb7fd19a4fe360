"""The recount agrees with an honest ledger, and names each way in which a result can be wrong."""

import asyncio
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.audit import audit_records
from beamloop.control.epoch_map import PREFIX, EpochMap
from tests.ledger.hutch import READER, Hutch, frame_records, is_hit


async def map_of(hutch):
    epoch_map = EpochMap()
    epoch_map.apply(await hutch.store.scan(PREFIX), None)
    return epoch_map


async def audit(hutch, changed=None, **options):
    epoch_map = await map_of(hutch)
    results = hutch.seen.results | (changed or {})
    return await audit_records(hutch.host, hutch.cluster.nodes("edge"), READER, epoch_map, results, **options)


def test_the_recount_finds_every_kind_of_wrong_result():
    hutch = Hutch()
    hutch.unsent = lambda frames: frames % 50 == 0

    async def story():
        await asyncio.sleep(1)
        hutch.change()
        await asyncio.sleep(1)
        assert (await audit(hutch)).agrees
        # A second record of a hit, as a blank, must lose in both counts.
        hit = int(np.flatnonzero(is_hit(np.arange(50)))[3])
        await hutch.log.save(frame_records([hit], hit=False))
        await hutch.finish()
        found, true = await audit(hutch), hutch.seen.results[1]
        assert found.agrees
        assert found.epochs[1].recount == {
            "included": true.edge.coverage.included,
            "hits": true.edge.hits,
            "refined": true.edge.hits,
            "indexed": true.remote.indexed,
        }
        more = replace(true.edge.coverage, included=true.edge.coverage.included + 1)
        for word, wrong in {
            "included": replace(true, edge=replace(true.edge, coverage=more)),
            "hits": replace(true, edge=replace(true.edge, hits=true.edge.hits - 1)),
            "indexed": replace(true, remote=replace(true.remote, indexed=true.remote.indexed + 1)),
            "first_frame": replace(true, first_frame=true.first_frame + 1),
            "no published": None,
        }.items():
            found = await audit(hutch, {1: wrong})
            assert not found.agrees
            assert [word in difference for each in found.epochs for difference in each.differences] == [True]

    hutch.run(story)


def test_an_epoch_that_no_ledger_has_reached_is_named():
    hutch = Hutch(ledgers=1)

    async def story():
        await asyncio.sleep(1)
        hutch.world.kill("ledger0")
        hutch.change()
        await asyncio.sleep(1)
        found = await audit(hutch)
        assert [each.state for each in found.epochs] == ["open", "unpublished"]
        assert found.epochs[1].recount["included"] > 0
        assert (found.agrees, found.epochs[1].differences) == (False, ["it has no published result"])

    hutch.run(story)


@pytest.mark.parametrize("stopped", [False, True])
def test_frames_that_the_last_result_never_reached_are_named(stopped):
    hutch = Hutch(ledgers=1)

    async def story():
        await asyncio.sleep(1)
        hutch.world.kill("ledger0")
        await asyncio.sleep(1)
        due = (await map_of(hutch)).watermark
        found = await audit(hutch, stopped=stopped, due=None if stopped else due)
        assert not found.agrees
        assert "says nothing of frames" in found.epochs[0].differences[0]

    hutch.run(story)


def test_stored_frames_that_lie_in_no_epoch_are_named_once_the_cluster_has_stopped():
    hutch = Hutch()

    async def story():
        await hutch.finish()
        await hutch.log.save(dataclasses.replace(frame_records([7, 8, 9]), run=40))
        assert (await audit(hutch, due=(await map_of(hutch)).watermark)).agrees
        found = await audit(hutch, stopped=True)
        assert (found.agrees, found.unplaced[-1]) == (False, "frames 7 to 9 of run 40")

    hutch.run(story)


def test_the_recount_reports_single_copies_and_records_that_are_gone():
    hutch = Hutch(edges=2)

    async def story():
        await hutch.finish()
        hutch.world.kill("edge0")
        found = await audit(hutch)
        assert (found.agrees, found.unread_nodes) == (True, ["edge0"])
        assert found.epochs[0].single_copy_frames == found.epochs[0].captured
        hutch.world.wipe("edge1")
        hutch.world.start("edge1")
        await asyncio.sleep(0.5)
        assert "only 0 are stored" in (await audit(hutch)).epochs[0].differences[0]

    hutch.run(story)
