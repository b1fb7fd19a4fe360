"""The control store and every ledger lose their disks together."""

import asyncio

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.epoch_map import PREFIX, EpochMap, epoch_key, revision_writes
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.expiry_record import own_records, read_own
from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.ledger.publishing.published import result_key, windows_key
from beamloop.ledger.publishing.result_log import ResultLog, ResultRecord
from beamloop.ledger.recovery.catch_up import CatchUp, last_saved_commit
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.entries import Grid
from beamloop.model.indexing import Indexing, Revision
from beamloop.model.records import Kind
from beamloop.model.tags import Tagging
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from tests.ledger.hutch import RATE_HZ, READER, Hutch
from tests.ledger.test_history import findings, is_reading, run_epochs, slow_reading  # noqa: F401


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


@pytest.mark.parametrize("lost_after_s", [1, 0])
def test_an_epoch_that_is_being_indexed_again_keeps_its_figures(lost_after_s):
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        before, windows, hutch.indexing = hutch.seen.results[0].remote, hutch.seen.windows(0), False
        await asyncio.sleep(0.3)
        revision = revision_writes(1, [Revision(epochs=(0,), indexing=Indexing(version=1), cell="")])
        await hutch.store.commit({}, revision)
        await asyncio.sleep(lost_after_s)
        await lose_store_and_ledger(hutch, revision)
        await asyncio.sleep(1)
        after = hutch.seen.results[0]
        assert (after.indexing.version, after.indexing.next_version) == (0, 1)
        assert (after.remote.indexed, after.remote.yield_) == (before.indexed, before.yield_)
        assert hutch.seen.windows(0) == windows
        hutch.indexing = True
        await hutch.until(lambda: hutch.seen.results[0].indexing.version == 1)

    hutch.run(story)


@pytest.mark.parametrize("ledger_runs", [True, False])
def test_a_second_reindexing_does_not_bring_the_first_version_back(ledger_runs):
    hutch = Hutch(ledgers=1)
    first, second = (
        revision_writes(it, [Revision(epochs=(0,), indexing=Indexing(version=it), cell="")]) for it in (1, 2)
    )

    async def story():
        await run_epochs(hutch, 2, 2)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        hutch.indexing = False
        await hutch.store.commit({}, first)
        await asyncio.sleep(1)
        hutch.indexing = True
        await hutch.until(lambda: hutch.seen.results[0].indexing.version == 1)
        hutch.indexing = False
        if not ledger_runs:
            hutch.world.kill("ledger0")
        await asyncio.sleep(0.3)
        await hutch.store.commit({}, second)
        await asyncio.sleep(1)
        await lose_store_and_ledger(hutch, first | second)
        await asyncio.sleep(1)
        assert hutch.seen.results[0].indexing.version >= 1

    hutch.run(story)


def test_the_current_result_does_not_wait_for_the_whole_history():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 10, 4, 4)
        assert await lose_store_and_ledger(hutch) < 3

    hutch.run(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing says what was published.")
def test_the_current_result_does_not_wait_for_the_history_though_the_log_has_no_copy_yet(monkeypatch):
    """As just after an upgrade from 0.6.0, which kept its copies elsewhere."""
    hutch = Hutch(ledgers=1)
    stop_copying(monkeypatch)

    async def story():
        await run_epochs(hutch, 10, 4, 4)
        assert await lose_store_and_ledger(hutch) < 3

    hutch.run(story)


@pytest.mark.parametrize("piece_bytes", [1000, 1 << 18])
def test_old_results_never_change_while_the_history_is_read(monkeypatch, piece_bytes):
    monkeypatch.setattr("beamloop.ledger.leading.result_saver.RECORD_BYTES", piece_bytes)
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames % 397 == 0

    async def story():
        await run_epochs(hutch, *[2] * 9)
        before = {n: (findings(hutch.seen.results[n]), hutch.seen.windows(n)) for n in range(6)}
        assert await lose_store_and_ledger(hutch) < 3
        began = hutch.world.now()
        while await is_reading(hutch):
            assert {n: (findings(hutch.seen.results[n]), hutch.seen.windows(n)) for n in before} == before
            await asyncio.sleep(0.05)
        assert hutch.world.now() > began + 3 and hutch.longest_stale_s(since=began) == 0
        await hutch.finish()

    hutch.run(story)


def test_a_late_frame_that_was_shown_after_the_last_copy_is_not_taken_back(monkeypatch):
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames == 1000

    async def story():
        await run_epochs(hutch, *[2] * 6)
        stop_copying(monkeypatch)
        await hutch.save(np.array([1000]))
        await hutch.until(lambda: hutch.seen.results[1].edge.missing == 0)
        shown = hutch.seen.results[1].edge.coverage
        await lose_store_and_ledger(hutch)
        assert (hutch.seen.results[1].edge.missing, hutch.seen.results[1].edge.coverage) == (0, shown)
        await hutch.finish()

    hutch.run(story)


def test_a_copy_that_tells_of_batches_or_epochs_that_are_gone_is_not_used():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2, 3)
        (known := EpochMap()).apply(await hutch.store.scan(PREFIX), None)
        nodes = hutch.cluster.nodes("edge")
        holdings = await LogClient(hutch.host, nodes).holdings(1.0)
        held = BatchSet.union(it.batches for it in holdings.values())

        async def last_epoch(known):
            return (await last_saved_commit(hutch.host, nodes, held, known)).current.epoch

        assert await last_epoch(known) == 2
        assert not await last_saved_commit(hutch.host, nodes, held - of_kind(held, Kind.OUTCOMES), known)
        known.watermark = replace(known.watermark, frame=known.current.first_frame + 1)
        assert await last_epoch(known) == 1
        entries = await hutch.store.scan(PREFIX)
        del entries[epoch_key(known.current.number)]
        (shorter := EpochMap()).apply(entries, None)
        assert len(shorter.epochs) == len(known.epochs) - 1
        assert await last_epoch(shorter) == 1

    hutch.run(story)


def test_a_copy_from_before_a_reindexing_does_not_bring_the_old_version_back(monkeypatch):
    hutch = Hutch(ledgers=1)
    revision = revision_writes(1, [Revision(epochs=(0,), indexing=Indexing(version=1), cell="")])

    async def story():
        await run_epochs(hutch, *[2] * 7)
        stop_copying(monkeypatch)
        await hutch.store.commit({}, revision)
        await hutch.until(lambda: hutch.seen.results[0].indexing.version == 1)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        await asyncio.sleep(1)
        before = findings(hutch.seen.results[0]), hutch.seen.windows(0)
        await lose_store_and_ledger(hutch, revision)
        assert await is_reading(hutch)
        while await is_reading(hutch):
            assert (findings(hutch.seen.results[0]), hutch.seen.windows(0)) == before
            await asyncio.sleep(0.05)

    hutch.run(story)


def stop_copying(monkeypatch):
    monkeypatch.setattr(ResultSaver, "_uncopied", lambda _: None)


def finals_of(hutch):
    return {number: findings(it) for number, it in hutch.seen.results.items() if it.state == "final"}


@pytest.mark.parametrize("gaps", [False, True])
@pytest.mark.parametrize("copied", [True, False])
def test_an_epoch_that_became_final_after_the_last_copy_stays_final(monkeypatch, copied, gaps):
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: (frames % 397 == 0) & gaps

    async def story():
        if not copied:
            stop_copying(monkeypatch)
        await run_epochs(hutch, *[2] * 6)
        stop_copying(monkeypatch)
        await run_epochs(hutch, 2, 2, 2)
        final = finals_of(hutch)
        assert len(final) >= 6
        await lose_store_and_ledger(hutch)
        assert await is_reading(hutch) == copied
        for _ in range(300):
            assert {hutch.seen.results[number].state for number in final} == {"final"}
            assert not copied or {number: finals_of(hutch)[number] for number in final} == final
            await asyncio.sleep(0.05)
        await hutch.finish()

    hutch.run(story)


def test_a_saved_final_result_is_not_used_without_its_batches_or_for_another_epoch():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2, 3)
        (known := EpochMap()).apply(await hutch.store.scan(PREFIX), None)
        nodes = hutch.cluster.nodes("edge")
        holdings = await LogClient(hutch.host, nodes).holdings(1.0)
        held, ours = BatchSet.union(it.batches for it in holdings.values()), known.epochs[1]

        async def recalled(held, **changes):
            known.epochs[1] = replace(ours, **changes)
            log = ResultLog(EpochJoin(Grid.at(RATE_HZ), READER), known, lambda: held)
            async for records in read_own(hutch.host, nodes):
                log.take(records)
            return (result := log.result(1, uncommitted=True)) and result.state == "final"

        assert await recalled(held)
        assert not await recalled(held - of_kind(held, Kind.OUTCOMES))
        assert not await recalled(held, end_frame=ours.end_frame + 1)
        assert not await recalled(held, end_frame=None)
        assert not await recalled(held, first_frame=ours.first_frame + 1)

    hutch.run(story)


def test_the_current_result_does_not_wait_for_an_old_epoch_that_was_just_backfilled(monkeypatch):
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames == 100

    async def story():
        await run_epochs(hutch, 10, 4, 4)
        stop_copying(monkeypatch)
        await hutch.save(np.array([100]))
        assert await lose_store_and_ledger(hutch) < 3

    hutch.run(story)


def test_results_are_copied_though_every_tenure_is_shorter_than_the_time_between_copies(monkeypatch):
    monkeypatch.setattr("beamloop.ledger.leading.result_saver.COPY_EVERY_S", 5.0)
    hutch = Hutch(ledgers=2)

    async def story():
        for _ in range(8):
            await asyncio.sleep(2)
            hutch.change()
            cuts = hutch.world.partition([active := hutch.active()], ["store0"])
            await hutch.until(lambda active=active: hutch.active() != active)
            hutch.world.heal(cuts)
        (known := EpochMap()).apply(await hutch.store.scan(PREFIX), None)
        nodes = hutch.cluster.nodes("edge")
        holdings = await LogClient(hutch.host, nodes).holdings(1.0)
        copy = await last_saved_commit(
            hutch.host, nodes, BatchSet.union(it.batches for it in holdings.values()), known
        )
        assert copy.current.epoch >= 4

    hutch.run(story)


def test_very_late_batches_do_not_hide_a_window_that_has_changed_since_the_copy(monkeypatch):
    """The log has the window's batches, then a run of much older ones, and last the frame that the copy lacks."""
    hutch, late, last = Hutch(ledgers=1), np.arange(40, 280), 6 * RATE_HZ + 100
    hutch.unsent = lambda frames: np.isin(frames, [*late, last, last + 1])

    async def story():
        await asyncio.sleep(9)
        for frames in np.split(late, 24):
            await hutch.save(frames)
        await asyncio.sleep(5)
        stop_copying(monkeypatch)
        await hutch.save(np.array([last]))
        await hutch.until(lambda: hutch.seen.results[0].edge.missing == 1)
        shown = hutch.seen.windows(0)[6].edge
        await lose_store_and_ledger(hutch)
        assert hutch.seen.windows(0)[6].edge == shown
        await hutch.finish()

    hutch.run(story)


def test_frames_that_the_copy_lacks_do_not_stand_in_for_a_very_late_one_that_is_unread(monkeypatch):
    """The epoch is read, but for that frame, before the first result. It has shed hits, so no final result is saved."""
    hutch, covers = Hutch(ledgers=1), CatchUp.covers_forgotten
    hutch.unsent, hutch.indexing = lambda frames: np.isin(frames, [101, 501, 502]), False

    async def story():
        await run_epochs(hutch, 2, 2, 8)
        await hutch.save(np.array([101]))
        await run_epochs(hutch, 4, 4, 4)
        stop_copying(monkeypatch)
        await hutch.save(np.array([501, 502]))
        await hutch.until(lambda: hutch.seen.results[0].edge.missing == 0)
        shown = hutch.seen.results[0].edge.coverage
        until = hutch.world.now() + 18
        monkeypatch.setattr(
            CatchUp, "covers_forgotten", lambda *it: hutch.world.now() > until and covers(*it)
        )
        await lose_store_and_ledger(hutch)
        assert hutch.seen.results[0].edge.coverage == shown

    hutch.run(story)


@pytest.mark.parametrize("lost_after_s", [1, 0])
def test_an_epoch_that_is_not_final_keeps_its_figures(lost_after_s):
    hutch = Hutch(ledgers=1)

    async def story():
        await asyncio.sleep(1)
        hutch.indexing = False
        await run_epochs(hutch, 0.5, 0.3)
        before = hutch.seen.results[0]
        assert before.state == "closed" and before.remote.indexed
        revision = revision_writes(1, [Revision(epochs=(0,), indexing=Indexing(version=1), cell="")])
        await hutch.store.commit({}, revision)
        await asyncio.sleep(lost_after_s)
        await lose_store_and_ledger(hutch, revision)
        after = hutch.seen.results[0]
        assert (after.indexing.version, after.remote.indexed) == (0, before.remote.indexed)

    hutch.run(story)


@pytest.mark.parametrize("tagged", [False, True])
def test_a_superseded_version_is_counted_again_with_its_windows_tags_and_yield(monkeypatch, tagged):
    monkeypatch.setattr("beamloop.ledger.recovery.superseded.FRAMES_AT_ONCE", RATE_HZ)
    hutch = Hutch(ledgers=1)
    if tagged:
        hutch.epochs[0] = replace(hutch.epochs[0], tagging=Tagging(("dark", "light"), "frame", (0, 1)))

    def counts():
        result = hutch.seen.results[0]
        return [(it.hits_refined, it.indexed) for it in (result.remote, *result.tags)], hutch.seen.windows(0)

    async def story():
        await asyncio.sleep(3)
        hutch.indexing = False
        await run_epochs(hutch, 0.5, 0.3)
        before, yield_ = counts(), hutch.seen.results[0].remote.yield_
        revision = revision_writes(1, [Revision(epochs=(0,), indexing=Indexing(version=1), cell="")])
        await hutch.store.commit({}, revision)
        await lose_store_and_ledger(hutch, revision)
        for _ in range(40):
            assert counts() == before
            assert hutch.seen.results[0].remote.yield_.value == pytest.approx(yield_.value, rel=0.02)
            await asyncio.sleep(0.05)
        hutch.indexing = True
        await hutch.finish()
        assert hutch.seen.results[0].indexing.version == 1

    hutch.run(story)


@pytest.mark.parametrize("order", [list, reversed])
def test_a_result_that_an_earlier_release_saved_keeps_the_windows_that_it_found_in_the_log(order):
    """Release 0.7.0 does not know that they were saved before their commit, and so does not save them again."""
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 2, 3)
        (known := EpochMap()).apply(await hutch.store.scan(PREFIX), None)
        stored = await hutch.store.scan(result_key(1), key := windows_key(1, 0))
        results = [msgspec.Raw(stored[result_key(1)])]
        early = ResultRecord(results, BatchSet(), {key: stored[key]}, uncommitted=[1])

        def entries(*records):
            log = ResultLog(EpochJoin(Grid.at(RATE_HZ), READER), known, BatchSet)
            for record in order(records):
                log.take(own_records(record))
            return log.entries(1)

        assert not entries(early)
        assert key not in entries(early, ResultRecord(results, BatchSet(), uncommitted=[]))
        assert entries(early, ResultRecord(results, BatchSet())) == stored

    hutch.run(story)
