"""Old epochs leave the control store and the ledgers' memory. They can still be read, changed and recovered."""

import asyncio
import gc
import traceback
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters import snapshot
from beamloop.api import epoch_lists
from beamloop.api import old_epochs as api_cache
from beamloop.api.feed import Feed
from beamloop.config.members import OLD_EPOCHS_FORMAT, MemberList
from beamloop.control.epoch_map import revision_writes
from beamloop.control.store import open_store
from beamloop.ledger import ledger_state
from beamloop.ledger.counting import all_epochs, epoch_join
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.judging import judge
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.leading import result_saver
from beamloop.ledger.leading.publisher import Publisher
from beamloop.ledger.publishing import result_log
from beamloop.ledger.publishing.published import PREFIX, decode_result, epoch_of
from beamloop.ledger.queries import old_epochs
from beamloop.ledger.queries.messages import (
    CompareAnswer,
    CompareQuery,
    FrameAnswer,
    FrameQuery,
    OldResultsAnswer,
    OldResultsQuery,
)
from beamloop.ledger.recovery import catch_up, checkpointer
from beamloop.model.indexing import Indexing, Revision
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.database import Database
from tests.ledger.hutch import Hutch, is_hit, outcome_records
from tests.ledger.test_failover import health
from tests.ledger.test_spare_time import work_for

pytestmark = pytest.mark.slow

RECENT, EPOCHS = 4, 16


@pytest.fixture(autouse=True)
def few_recent_epochs(monkeypatch):
    monkeypatch.setattr(result_log, "RECENT_EPOCHS", RECENT)
    monkeypatch.setattr(result_saver, "LEAST_EPOCHS", 1)
    monkeypatch.setattr(ledger_state, "RECORDS_KEPT_S", 1.0)
    monkeypatch.setattr(checkpointer, "CHECKPOINT_EVERY_S", 1.0)
    monkeypatch.setattr(all_epochs, "CACHED_OLD_EPOCHS", 2)


def ledgers(hutch):
    return [node.name for node in hutch.cluster.nodes("ledger")]


def raise_format(hutch):
    for name in ledgers(hutch):
        hutch.world.hosts[name].membership.members.learn(MemberList(stored_format=OLD_EPOCHS_FORMAT))


async def in_memory(hutch, name):
    return (await health(hutch, name)).gauges["epochs_in_memory"]


async def until_put_away(hutch, most=RECENT):
    async with asyncio.timeout(90):
        for name in ledgers(hutch):
            while await in_memory(hutch, name) > most:
                await asyncio.sleep(0.2)


async def grow_old(hutch, most=RECENT):
    raise_format(hutch)
    for _ in range(EPOCHS):
        await asyncio.sleep(0.15)
        hutch.change()
    await until_put_away(hutch, most)


async def stored_epochs(hutch):
    return {epoch_of(key) for key in await hutch.store.scan(PREFIX + "epoch/", PREFIX + "windows/")}


def new_feed(hutch):
    hutch.host.spawn((feed := Feed(hutch.host, open_store(hutch.host, hutch.cluster))).run())
    return feed


async def check_viewers(hutch, feed):
    """They get every closed epoch as it was last committed, in whole lists and in pages."""
    closed = range(len(hutch.epochs) - 1)
    await feed.current()
    found = await feed.some(closed)
    for number in closed:
        assert found[number] == hutch.seen.results[number]
        assert found.windows(number) == hutch.seen.windows(number)

    async def listed(*arguments):
        pieces = [piece async for piece in epoch_lists.listed(feed, *arguments)]
        return [decode_result(encoded).epoch for piece in pieces for encoded in piece.values()]

    assert await listed(0, 0, None) == list(range(len(hutch.epochs)))
    assert await listed(5, 0, 9) == [4, 5, 6, 7, 8]
    since = hutch.seen.results[6].version
    assert await listed(0, since, 14) == [n for n in range(14) if hutch.seen.results[n].version > since]


def test_only_recent_epochs_stay_in_the_store_and_in_memory():
    hutch = Hutch()

    async def story():
        early = new_feed(hutch)
        await grow_old(hutch)
        assert len(await stored_epochs(hutch)) == len(early.recent) == RECENT
        gc.collect()
        # Each ledger has its recent ones, its cache, and the epoch in which pixels last expired.
        assert sum(isinstance(each, EpochEntries) for each in gc.get_objects()) - before <= 2 * (RECENT + 4)
        for feed in early, new_feed(hutch):
            await check_viewers(hutch, feed)
        with closing(open_store(hutch.host, hutch.cluster)) as store:
            results = (await snapshot._read(hutch.host, hutch.cluster, store, None)).results
        assert all(results[number] == hutch.seen.results[number] for number in range(EPOCHS))
        await hutch.finish()

    gc.collect()
    before = sum(isinstance(each, EpochEntries) for each in gc.get_objects())
    hutch.run(story)


def test_a_slow_ledger_gives_old_results_in_several_answers(monkeypatch):
    """All of them at once would take longer than the API waits."""
    hutch, entries = Hutch(ledgers=1), result_log.ResultLog.entries
    monkeypatch.setattr(old_epochs, "EPOCHS_AT_ONCE", 1)

    async def story():
        await grow_old(hutch)
        await (feed := new_feed(hutch)).current()
        monkeypatch.setattr(
            result_log.ResultLog, "entries", lambda log, n, **how: work_for(0.1) or entries(log, n, **how)
        )
        old = range(EPOCHS - RECENT)
        assert dict(await feed.some(old)) == {number: hutch.seen.results[number] for number in old}

    hutch.run(story)


def test_nothing_leaves_the_store_while_an_earlier_build_may_read_it():
    hutch = Hutch(ledgers=1)

    async def story():
        for _ in range(10):
            await asyncio.sleep(0.1)
            hutch.change()
        await asyncio.sleep(3)
        assert len(await stored_epochs(hutch)) == 11

    hutch.run(story)


def test_a_late_frame_reaches_an_old_epoch_which_is_then_put_away_again():
    hutch = Hutch()
    hutch.unsent = lambda frames: (frames >= 5) & (frames < 25)

    async def story():
        feed = new_feed(hutch)
        await grow_old(hutch)
        await check_viewers(hutch, feed)
        assert (await feed.epoch(0)).edge.missing == 20
        await hutch.save(np.arange(5, 25))
        await hutch.until(lambda: hutch.seen.results[0].edge.missing == 0)
        assert (await feed.epoch(0)).edge.missing == 0
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        await until_put_away(hutch)
        assert 0 not in await stored_epochs(hutch)
        await check_viewers(hutch, feed)
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("fault", ["takeover", "restart"])
def test_a_takeover_or_a_restart_does_not_go_through_the_old_epochs(monkeypatch, fault):
    hutch, touched = Hutch(), set()
    load, uphold = all_epochs.AllEpochs._load, Judge.uphold

    async def story():
        await grow_old(hutch)
        compared = await hutch.ask(CompareQuery(10, 1), CompareAnswer)
        monkeypatch.setattr(
            all_epochs.AllEpochs, "_load", lambda epochs, n: touched.add(n) or load(epochs, n)
        )
        monkeypatch.setattr(Judge, "uphold", lambda own, it: touched.add(it.epoch) or uphold(own, it))
        await asyncio.sleep(1.5)
        for name in [hutch.active()] if fault == "takeover" else ledgers(hutch):
            hutch.world.kill(name)
            hutch.world.start(name)
        await asyncio.sleep(3)
        assert hutch.longest_stale_s() < 2
        # A start reads the last one, to tell whether the map is another past's.
        assert {number for number in touched if number <= EPOCHS - RECENT} <= {EPOCHS - RECENT}
        assert await hutch.ask(CompareQuery(10, 1), CompareAnswer) == compared
        assert (await hutch.ask(FrameQuery(1, 17), FrameAnswer)).story.state == "included"
        await check_viewers(hutch, new_feed(hutch))
        await hutch.finish()

    hutch.run(story)


def test_a_store_that_has_restarted_gets_the_recent_results_back_without_reading_the_old_ones(monkeypatch):
    hutch, read, entries = Hutch(ledgers=1), set(), result_log.ResultLog.entries

    async def story():
        await grow_old(hutch)
        before, version = dict(hutch.seen.results), hutch.seen.head.version
        monkeypatch.setattr(
            result_log.ResultLog, "entries", lambda log, n, **how: read.add(n) or entries(log, n, **how)
        )
        hutch.world.wipe("store0")
        await hutch.restart_sealed_store()
        await hutch.until(lambda: hutch.seen.head.version > version + 10**6)
        assert EPOCHS - 2 in read and min(read) >= EPOCHS - 2 * RECENT
        assert len(await stored_epochs(hutch)) == RECENT
        assert [hutch.seen.results[n].verdict for n in range(EPOCHS)] == [
            before[n].verdict for n in range(EPOCHS)
        ]
        await check_viewers(hutch, new_feed(hutch))
        await hutch.finish()

    hutch.run(story)


def test_a_leader_takes_in_a_backlog_a_few_epochs_at_a_time(monkeypatch):
    hutch, sizes, note = Hutch(ledgers=1), [], Judge.note

    def noting(own, changes):
        sizes.append(sum(bool(slices) for number, slices in changes.items() if number < EPOCHS - 8))
        return note(own, changes)

    async def story():
        hutch.indexing = False
        for _ in range(EPOCHS):
            await asyncio.sleep(0.2)
            hutch.change()
        await asyncio.sleep(3)
        monkeypatch.setattr(Judge, "note", noting)
        frames = np.arange(hutch.epochs[EPOCHS - 8].first_frame)
        await hutch.log.save(outcome_records(frames[is_hit(frames)]))
        await hutch.until(
            lambda: all(hutch.seen.results[n].state == "final" for n in range(EPOCHS - 8)), within_s=2
        )
        assert max(sizes) == epoch_join.BACKLOG_EPOCHS_A_FOLD
        hutch.indexing = True
        await hutch.finish()

    hutch.run(story)


def test_results_stay_fresh_while_a_slow_ledger_takes_in_a_backlog(monkeypatch):
    hutch, show, retire = Hutch(ledgers=1), Judge.show, Judge._retire

    def slowly(judging):
        def judge_slowly(own, epoch_entries):
            work_for(0.08 * (epoch_entries.epoch.number < EPOCHS * 2))
            return judging(own, epoch_entries)

        return judge_slowly

    async def story():
        hutch.indexing = False
        for _ in range(EPOCHS * 2 + 8):
            await asyncio.sleep(0.1)
            hutch.change()
        await asyncio.sleep(3)
        monkeypatch.setattr(Judge, "show", slowly(show))
        monkeypatch.setattr(Judge, "_retire", slowly(retire))
        frames, began = np.arange(hutch.epochs[EPOCHS * 2].first_frame), len(hutch.commits)
        await hutch.log.save(outcome_records(frames[is_hit(frames)]))
        await hutch.until(lambda: all(hutch.seen.results[n].state == "final" for n in range(EPOCHS * 2)))
        assert np.diff([time for time, _ in hutch.commits[began:]]).max() < STALE_AFTER_S / 2

    hutch.run(story)


@pytest.mark.parametrize("long_history", [False, True])
@pytest.mark.parametrize("store_too", [False, True])
def test_old_results_are_rebuilt_from_the_log(monkeypatch, long_history, store_too):
    hutch = Hutch()
    if long_history:
        monkeypatch.setattr(catch_up, "LEAST_BATCHES", 50)

    async def story():
        await grow_old(hutch)
        before, version = dict(hutch.seen.results), hutch.seen.head.version
        for name in ledgers(hutch):
            hutch.world.wipe(name)
        if store_too:
            hutch.world.wipe("store0")
            await hutch.restart_sealed_store()
        for name in ledgers(hutch):
            hutch.world.start(name)
        await hutch.until(lambda: hutch.seen.head.version > version + 100)
        raise_format(hutch)
        await until_put_away(hutch)
        for number in range(EPOCHS - RECENT):
            old, new = before[number], hutch.seen.results[number]
            assert replace(new.edge, age_s=0, stale=False) == replace(old.edge, age_s=0, stale=False)
            assert (new.state, new.verdict, new.remote.indexed) == ("final", old.verdict, old.remote.indexed)
        await check_viewers(hutch, new_feed(hutch))
        await hutch.finish()

    hutch.run(story)


def test_epochs_whose_hits_wait_for_the_centre_are_put_away_and_indexed_later(monkeypatch):
    hutch = Hutch()
    monkeypatch.setattr(judge, "MOST_AWAKE", 3)

    async def story():
        hutch.indexing = False
        await grow_old(hutch, RECENT + 3)
        hutch.world.kill(first := hutch.active())
        hutch.world.start(first)
        hutch.indexing = True
        await hutch.finish()

    hutch.run(story)


def test_a_result_that_a_deposed_ledger_has_only_saved_is_published_by_its_successor(monkeypatch):
    hutch, save = Hutch(), result_saver.ResultSaver._save_due
    hutch.unsent = lambda frames: frames == np.flatnonzero(~is_hit(np.arange(20)))[1]

    async def save_while_cut_off(saver, results):
        if results[0].epoch == 0 and not cuts:
            cuts.append(hutch.world.partition([saver._host.name], ["store0"]))
        await save(saver, results)

    def save_first(publisher, epoch_entries, *, is_current):
        """As if the commit of the epoch's closed result were lost in the cut."""
        if epoch_entries.epoch.number == 0 and publisher._address == deposed:
            old = publisher._high_water.result(0)
            publisher._saver.may_show(publisher._result(epoch_entries, old), old)
        else:
            raise_result(publisher, epoch_entries, is_current=is_current)

    async def story():
        nonlocal deposed
        feed = new_feed(hutch)
        await grow_old(hutch)
        await check_viewers(hutch, feed)
        deposed, since = hutch.seen.head.ledger, hutch.seen.head.version
        monkeypatch.setattr(result_saver.ResultSaver, "_save_due", save_while_cut_off)
        monkeypatch.setattr(Publisher, "_raise_result", save_first)
        await hutch.save(np.flatnonzero(hutch.unsent(np.arange(20))))
        await hutch.until(lambda: hutch.seen.head.ledger != deposed)
        await asyncio.sleep(5)
        assert (await feed.epoch(0)).edge.missing == (await new_feed(hutch).epoch(0)).edge.missing == 0
        assert [*await anext(epoch_lists.listed(feed, 0, since, 1))] == [0]

    cuts, deposed, raise_result = [], "", Publisher._raise_result
    hutch.run(story)


def test_two_viewers_who_ask_for_the_same_epochs_while_the_cache_is_full_both_get_them(monkeypatch):
    hutch = Hutch(ledgers=1)

    async def story():
        await grow_old(hutch)
        await (feed := new_feed(hutch)).current()
        await feed.some(newer := range(6, EPOCHS - RECENT))
        monkeypatch.setattr(api_cache, "NEWEST_EPOCHS", len(newer))
        monkeypatch.setattr(api_cache, "MAX_KEPT_BYTES", sum(map(feed.old.kept.size_bytes, newer)))
        for found in *await asyncio.gather(feed.some([0, 1]), feed.some([0, 1])), await feed.some([0, 1]):
            assert dict(found) == {number: hutch.seen.results[number] for number in (0, 1)}

    hutch.run(story)


ON_THE_LOOP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The map is applied at once.")


@pytest.mark.parametrize(
    "need",
    ["frame", "results", "copy", "comparison", "late outcome", pytest.param("reindex", marks=ON_THE_LOOP)],
)
def test_an_old_epoch_is_not_read_from_the_disk_on_the_loop(monkeypatch, need):
    hutch, on_the_loop, read = Hutch(ledgers=1), [], Database.read

    def noting(database, table, key):
        if not any(frame.name == "offload" for frame in traceback.extract_stack()):
            on_the_loop.append(table)
        return read(database, table, key)

    async def story():
        await grow_old(hutch)
        hutch.world.kill("ledger0")
        hutch.world.start("ledger0")
        await asyncio.sleep(3)
        monkeypatch.setattr(Database, "read", noting)
        if need == "frame":
            await hutch.ask(FrameQuery(1, 17), FrameAnswer)
        elif need == "comparison":
            await hutch.ask(CompareQuery(2, 0), CompareAnswer)
        elif need == "results":
            await hutch.ask(OldResultsQuery([0, 1, 2]), OldResultsAnswer)
        elif need == "reindex":
            revision = Revision(epochs=(0,), indexing=Indexing(version=1), cell="")
            await hutch.store.commit({}, revision_writes(1, [revision]))
            await asyncio.sleep(1)
        elif need == "copy":
            await asyncio.sleep(result_saver.COPY_EVERY_S)
        else:
            await hutch.log.save(outcome_records([17]))
            await asyncio.sleep(1)
        assert not on_the_loop

    hutch.run(story)
