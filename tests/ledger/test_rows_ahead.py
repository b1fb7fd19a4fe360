"""Frames whose rows are saved ahead of their whole records, which come later or never."""

import asyncio
from dataclasses import replace
from itertools import permutations

import numpy as np
import pytest

from beamloop.adapters.winners import Winners
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.recount import Counts, Recount
from beamloop.ledger.publishing.published_high_water import result_above
from beamloop.ledger.queries import messages
from beamloop.ledger.upkeep import single_copies
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId, Kind
from beamloop.model.results import PixelCopies
from beamloop.storage.upkeep.repair import Repair
from beamloop.storage.writer import Writer
from tests.ledger.hutch import RATE_HZ, READER, Hutch, frame_records, is_hit, is_indexable
from tests.ledger.test_failover import listed

AHEAD = np.arange(200, 600)
AHEAD_HITS = AHEAD[is_hit(AHEAD)]


def record(kind, hit, checksum):
    records = replace(frame_records([5], hit=hit), kind=kind)
    records.rows["checksum"] = checksum
    return records


@pytest.mark.parametrize(
    ("records", "winner"),
    [
        ([record(Kind.ROWS, True, 1), record(Kind.ROWS, True, 2), record(Kind.FRAMES, True, 2)], 2),
        ([record(Kind.FRAMES, False, 1), record(Kind.ROWS, True, 2), record(Kind.ROWS, True, 3)], 1),
    ],
)
def test_every_reader_prefers_a_hit_and_then_a_whole_record_and_sees_no_dispute(records, winner):
    epoch, alone = Epoch(0, "steady", 1, 0, 10, {}), int(records[winner].kind == Kind.ROWS)
    for order in permutations(enumerate(records)):
        join, recount, winners = EpochJoin(Grid.at(RATE_HZ), READER), Recount(READER, [epoch]), Winners()
        join.apply_map([epoch], None)
        for number, its in order:
            join.take(BatchId(7, number), its)
            join.fold()
            recount.add(BatchId(7, number), its)
            winners.add(BatchId(7, number), its, np.ones(1, bool))
        (epoch_entries,) = join.entries_by_epoch
        assert epoch_entries.page(0)["sequence"][5] == winners.tables()[0]["sequence"].item() == winner
        assert (
            epoch_entries.pixels == PixelCopies(two=1 - alone, pending=alone)
            and not epoch_entries.totals["disputed"]
        )
        assert recount.counts() == [Counts(1, 1, 0, 0, disputed=0, rows_alone=alone)]


async def close_an_epoch_with_rows_ahead(hutch):
    """Returns its hits that have their pixels, once all hits are indexed."""
    hutch.unsent = lambda frames: np.isin(frames, AHEAD)
    await hutch.until(lambda: hutch.captured > AHEAD[-1])
    hutch.change()
    await hutch.log.save(replace(frame_records(AHEAD), kind=Kind.ROWS))
    await asyncio.sleep(1)
    hutch.beam_on = False
    await asyncio.sleep(10)
    result, frames = hutch.seen.results[0], np.arange(hutch.epochs[0].end_frame)
    whole = np.setdiff1d(frames[is_hit(frames)], AHEAD)
    assert (result.state, result.edge.coverage.included) == ("closed", len(frames))
    assert result.remote.indexed == is_indexable(frames[is_hit(frames)]).sum()
    assert result.edge.pixels == PixelCopies(two=len(whole), pending=len(AHEAD_HITS))
    assert result.warnings[0].startswith(f"pixels: {len(AHEAD_HITS)} hits")
    assert not await listed(hutch, 0, "without-pixels")
    return whole


def test_an_epoch_is_final_as_soon_as_its_pixels_have_followed():
    hutch = Hutch(ledgers=1)

    async def story():
        whole = await close_an_epoch_with_rows_ahead(hutch)
        await hutch.save(AHEAD)
        await hutch.until(lambda: hutch.seen.results[0].state == "final", 2)
        assert hutch.seen.results[0].edge.pixels == PixelCopies(two=len(whole) + len(AHEAD_HITS))
        assert not any("pixels:" in warning for warning in hutch.seen.results[0].warnings)

    hutch.run(story)


def test_pixels_on_one_node_are_never_called_lost_and_do_not_keep_frames_from_being_missing(monkeypatch):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    kept, absent = AHEAD[:200], np.arange(600, 700)

    async def story():
        hutch.unsent = lambda frames: np.isin(frames, AHEAD) | np.isin(frames, absent)
        await hutch.until(lambda: hutch.captured > absent[-1])
        batch = await writers[0].keep([frame_records(kept)], apart=True)
        await hutch.log.save(replace(frame_records(AHEAD), kind=Kind.ROWS))
        hutch.change()
        await asyncio.sleep(1)
        hutch.beam_on = False
        await asyncio.sleep(70)
        result, one = hutch.seen.results[0], is_hit(kept).sum()
        assert (result.state, result.edge.missing) == ("closed", len(absent))
        assert result.edge.pixels == PixelCopies(result.edge.pixels.two, one, len(AHEAD_HITS) - one)
        writers[0].deferred.discard(batch)  # Repair copies it.
        await hutch.until(lambda: hutch.seen.results[0].state == "final", 10)
        assert hutch.seen.results[0].edge.pixels == PixelCopies(
            result.edge.pixels.two + one, lost=len(AHEAD_HITS) - one
        )

    hutch.run(story)


def test_pixels_that_never_come_are_listed_as_lost_also_by_a_new_ledger_until_they_come_after_all():
    hutch = Hutch(ledgers=1)

    async def story():
        whole = await close_an_epoch_with_rows_ahead(hutch)
        await asyncio.sleep(45)
        assert hutch.seen.results[0].edge.pixels.lost == 0
        await hutch.until(lambda: hutch.seen.results[0].state == "final", 10)
        for _ in range(2):
            result = hutch.seen.results[0]
            assert (result.state, result.edge.pixels) == (
                "final",
                PixelCopies(len(whole), lost=len(AHEAD_HITS)),
            )
            assert result.warnings[0].startswith(f"lost pixels: {len(AHEAD_HITS)} hits")
            assert await listed(hutch, 0, "without-pixels") == set(AHEAD_HITS)
            summary = (await hutch.ask(messages.SummaryQuery(0), messages.SummaryAnswer)).summary
            assert summary.indexed_so_far == summary.indexed_expected == is_indexable(whole).sum()
            assert (await hutch.ask(messages.LatestHitQuery(0), messages.LatestHitAnswer)).hit.frame in whole
            hutch.world.wipe("ledger0")
            hutch.world.start("ledger0")
            await asyncio.sleep(10)
        await hutch.save(AHEAD)
        await hutch.until(lambda: not hutch.seen.results[0].edge.pixels.lost, 2)

    hutch.run(story)


def test_a_final_result_whose_pixels_vanish_warns_that_they_are_lost_and_not_that_they_are_late():
    hutch = Hutch(ledgers=1)

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        with_rows_alone = hutch.seen.results[0]
        await hutch.save(AHEAD)
        await hutch.until(lambda: hutch.seen.results[0].state == "final", 2)
        result = result_above(with_rows_alone, hutch.seen.results[0])
        assert (result.state, result.edge.pixels.lost) == ("final", len(AHEAD_HITS))
        (warning,) = [it for it in result.warnings if "pixels:" in it]
        assert warning.startswith(f"lost pixels: {len(AHEAD_HITS)} hits")

    hutch.run(story)


@pytest.mark.parametrize("case", ["kept twice", "also saved twice", "copied since"])
def test_no_result_claims_a_copy_of_pixels_that_no_node_has(monkeypatch, case):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    kept = AHEAD[:100]
    one = is_hit(kept).sum()

    async def story():
        hutch.unsent = lambda frames: np.isin(frames, AHEAD)
        await hutch.until(lambda: hutch.captured > AHEAD[-1])
        await hutch.log.save(replace(frame_records(AHEAD), kind=Kind.ROWS))
        for _ in range(1 + (case == "kept twice")):
            await writers[0].keep([frame_records(kept)], apart=True)
        if case == "also saved twice":
            await hutch.log.save(frame_records(kept))
        await asyncio.sleep(4)
        if case == "copied since":
            assert hutch.seen.results[0].edge.pixels.one == one
            for batch in list(writers[0].deferred):
                writers[0].deferred.discard(batch)  # Repair copies it.
        for _ in range(500):
            assert hutch.seen.results[0].edge.pixels.pending == len(AHEAD_HITS) - one
            await asyncio.sleep(0.02)
        assert hutch.seen.results[0].edge.pixels.one == one * (case == "kept twice")

    hutch.run(story)


@pytest.mark.parametrize("ledger_restarts", [False, True])
def test_pixels_on_a_node_that_is_silent_for_a_while_are_not_lost(monkeypatch, ledger_restarts):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))

    def pixels():
        return hutch.seen.results[0].edge.pixels

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        await writers[0].keep([frame_records(AHEAD)], apart=True)
        await asyncio.sleep(70)
        assert pixels().one == len(AHEAD_HITS)
        hutch.world.pause(holder := writers[0]._host.name)
        if ledger_restarts:
            hutch.world.kill("ledger0")
            hutch.world.start("ledger0")
            await asyncio.sleep(75)  # This one cannot know of them.
        else:
            await asyncio.sleep(15)
            assert (pixels().pending, pixels().lost) == (len(AHEAD_HITS), 0)
        hutch.world.resume(holder)
        await hutch.until(lambda: pixels().one == len(AHEAD_HITS), 10)

    hutch.run(story)


def test_a_ledger_that_starts_while_their_node_is_silent_calls_no_pixels_lost(monkeypatch):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        await writers[0].keep([frame_records(AHEAD)], apart=True)
        hutch.world.pause(writers[0]._host.name)
        hutch.world.kill("ledger0")
        hutch.world.start("ledger0")
        await asyncio.sleep(75)
        hutch.world.resume(writers[0]._host.name)
        for _ in range(100):
            assert (pixels := hutch.seen.results[0].edge.pixels).lost == 0
            await asyncio.sleep(0.1)
        assert pixels.one == len(AHEAD_HITS)

    hutch.run(story)


def test_first_copies_do_not_count_as_two_when_the_control_store_restarts(monkeypatch):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        await writers[0].keep([frame_records(AHEAD)], apart=True)
        await asyncio.sleep(4)
        hutch.world.kill("store0")
        await hutch.restart_sealed_store()
        await asyncio.sleep(10)
        assert hutch.seen.results[0].edge.pixels.one == len(AHEAD_HITS)

    hutch.run(story)


@pytest.mark.parametrize("fault", ["node restarts", "node and ledger restart", "node is silent"])
def test_first_copies_do_not_count_as_two_when_their_node_cannot_name_them_to_a_new_leader(
    monkeypatch, fault
):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(0))  # As on a full network.

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        await writers[0].keep([frame_records(AHEAD)], apart=False)
        await asyncio.sleep(4)
        world, holder = hutch.world, writers[0]._host.name
        (world.pause if "silent" in fault else world.kill)(holder)
        world.kill("store0")
        if "ledger" in fault:
            world.kill("ledger0")
            world.start("ledger0")
        if "silent" not in fault:
            world.start(holder)
        await hutch.restart_sealed_store()
        if "silent" in fault:
            await asyncio.sleep(8)
            world.resume(holder)
        await asyncio.sleep(10)
        assert hutch.seen.results[0].edge.pixels.one == len(AHEAD_HITS)

    hutch.run(story)


@pytest.mark.parametrize("away", ["none", "holder", "another"])
def test_a_first_copy_whose_rows_had_not_gone_ahead_does_not_count_as_two_after_restarts(monkeypatch, away):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(0))  # As on a full network.

    async def story():
        hutch.unsent = lambda frames: np.isin(frames, AHEAD)
        await hutch.until(lambda: hutch.captured > AHEAD[-1])
        hutch.change()
        await asyncio.sleep(1)
        two = hutch.seen.results[0].edge.pixels.two
        await writers[0].keep([frame_records(AHEAD)], apart=False)
        hutch.world.kill(holder := writers[0]._host.name)
        hutch.world.kill("store0")
        if away != "holder":
            hutch.world.start(holder)
        if away == "another":
            hutch.world.kill(writers[1]._host.name)
        await hutch.restart_sealed_store()
        if away == "holder":
            await asyncio.sleep(4)
            hutch.world.start(holder)
        await asyncio.sleep(4)
        assert (pixels := hutch.seen.results[0].edge.pixels).two == two
        assert pixels.one == len(AHEAD_HITS) or away == "holder"

    hutch.run(story)


@pytest.mark.parametrize(
    "fault",
    [
        "the store and the ledger lose their disks",
        "the rows fill many portions",
        "the store and the ledger lose their disks, and the portions take long",
    ],
)
def test_first_copies_do_not_count_as_two_however_many_they_are_or_little_is_remembered(monkeypatch, fault):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(0))  # As on a full network.
    if "portions" in fault:
        monkeypatch.setattr(single_copies, "PORTION_BYTES", 1)
    if "long" in fault:
        monkeypatch.setattr(single_copies, "REPLACE_FOR_S", 0)

    async def story():
        hutch.unsent = lambda frames: np.isin(frames, AHEAD)
        await hutch.until(lambda: hutch.captured > AHEAD[-1])
        hutch.change()
        await asyncio.sleep(1)
        before = hutch.seen.results[0].edge
        for frames in np.split(AHEAD, 8):
            await writers[0].keep([frame_records(frames)], apart=False)
        hutch.world.kill(holder := writers[0]._host.name)
        hutch.world.start(holder)
        hutch.world.kill("store0")
        if "disks" in fault:
            hutch.world.wipe("store0")
            hutch.world.wipe("ledger0")
            hutch.world.start("ledger0")
        await hutch.restart_sealed_store()
        await asyncio.sleep(6)
        after = hutch.seen.results[0].edge
        assert after.coverage.included == before.coverage.included + len(AHEAD)
        assert after.pixels == PixelCopies(two=before.pixels.two, one=len(AHEAD_HITS))

    hutch.run(story)


def test_first_copies_that_a_new_leader_has_no_time_for_are_left_to_repair(monkeypatch):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(single_copies, "REPLACE_FOR_S", 0)

    async def story():
        hutch.unsent = lambda frames: np.isin(frames, AHEAD)
        await hutch.until(lambda: hutch.captured > AHEAD[-1])
        hutch.change()
        await asyncio.sleep(1)
        before = hutch.seen.results[0].edge
        await writers[0].keep([frame_records(AHEAD)], apart=False)
        hutch.world.kill(holder := writers[0]._host.name)
        hutch.world.start(holder)
        hutch.world.kill("store0")
        await hutch.restart_sealed_store()
        await asyncio.sleep(6)
        after = hutch.seen.results[0].edge
        assert (after.coverage.included, after.pixels.two) == (before.coverage.included, before.pixels.two)

    hutch.run(story)


def where_nothing_is_saved_again(monkeypatch):
    hutch, writers, create = Hutch(ledgers=1), [], Writer.__init__
    monkeypatch.setattr(Writer, "__init__", lambda self, *its: writers.append(self) or create(self, *its))
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(single_copies.SingleCopies, "_save_rows", lambda *_: asyncio.sleep(0))
    return hutch, writers


async def end_an_epoch_with_a_gap(hutch):
    hutch.unsent = lambda frames: np.isin(frames, AHEAD)
    await hutch.until(lambda: hutch.captured > AHEAD[-1])
    hutch.change()
    await asyncio.sleep(1)


def test_blanks_with_one_copy_count_no_sooner_than_hits(monkeypatch):
    hutch, writers = where_nothing_is_saved_again(monkeypatch)

    async def story():
        await end_an_epoch_with_a_gap(hutch)
        before = hutch.seen.results[0].edge
        for frames in AHEAD[is_hit(AHEAD)], AHEAD[~is_hit(AHEAD)]:
            await writers[0].keep([frame_records(frames)], apart=False)
        hutch.world.kill(holder := writers[0]._host.name)
        hutch.world.start(holder)
        hutch.world.kill("store0")
        await hutch.restart_sealed_store()
        await asyncio.sleep(6)
        assert hutch.seen.results[0].edge.coverage.included == before.coverage.included

    hutch.run(story)


def test_coverage_does_not_fall_if_the_rows_of_a_batch_that_may_have_counted_cannot_be_saved(monkeypatch):
    hutch = Hutch(ledgers=1)
    monkeypatch.setattr(Repair, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(single_copies.SingleCopies, "_save_rows", lambda *_: asyncio.sleep(0))

    async def story():
        await asyncio.sleep(1)
        hutch.change()
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        before = hutch.seen.results[0]
        for name in "edge0", "store0", "ledger0":
            hutch.world.wipe(name)
        hutch.world.start("edge0")
        hutch.world.start("ledger0")
        await hutch.restart_sealed_store()
        await hutch.until(lambda: hutch.seen.results[0].version > before.version)
        assert hutch.seen.results[0].edge.coverage == before.edge.coverage

    hutch.run(story)


def test_a_first_copy_whose_rows_cannot_be_saved_does_not_count_as_two_beside_a_silent_node(monkeypatch):
    hutch, writers = where_nothing_is_saved_again(monkeypatch)

    async def story():
        await end_an_epoch_with_a_gap(hutch)
        two = hutch.seen.results[0].edge.pixels.two
        await writers[0].keep([frame_records(AHEAD)], apart=False)
        for name in (holder := writers[0]._host.name), writers[1]._host.name, "store0":
            hutch.world.kill(name)
        hutch.world.start(holder)
        await hutch.restart_sealed_store()
        await asyncio.sleep(6)
        assert hutch.seen.results[0].edge.pixels == PixelCopies(two, is_hit(AHEAD).sum())
        hutch.world.kill("ledger0")
        hutch.world.start("ledger0")
        for _ in range(60):
            await asyncio.sleep(0.1)
            assert hutch.seen.results[0].edge.pixels.two == two
        monkeypatch.undo()  # Repair runs on the nodes that start from now on.
        for node in hutch.cluster.nodes("edge"):
            hutch.world.kill(node.name)
            hutch.world.start(node.name)
        await hutch.until(lambda: hutch.seen.results[0].edge.pixels == PixelCopies(two + is_hit(AHEAD).sum()))

    hutch.run(story)


def test_no_pixels_are_called_lost_while_two_nodes_that_may_have_saved_them_are_silent():
    hutch = Hutch(edges=4, ledgers=1)

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        for name in "edge2", "edge3":
            hutch.world.pause(name)
        await asyncio.sleep(70)
        assert hutch.seen.results[0].edge.pixels.pending == len(AHEAD_HITS)
        hutch.world.resume("edge2")
        await hutch.until(lambda: hutch.seen.results[0].edge.pixels.lost == len(AHEAD_HITS))

    hutch.run(story)


def test_hits_that_only_another_ledger_has_read_have_not_lost_their_pixels():
    hutch = Hutch(ledgers=1)

    async def story():
        earlier = hutch.seen.results[0]
        await asyncio.sleep(1)
        edge = result_above(earlier, hutch.seen.results[0]).edge
        assert edge.pixels.pending == edge.hits - earlier.edge.hits > 0 == edge.pixels.lost

    hutch.run(story)
