"""A ledger with no checkpoint and no peer publishes at once, and reads the stored batches behind the new ones."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.errors import Refused
from beamloop.ledger.queries import messages
from beamloop.model.records import Kind, RowFlag
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.log import Log
from tests.ledger.hutch import RATE_HZ, Hutch, frame_records, is_hit

QUICK_S = 9.0  # The newest frames are read in no time.
READ_S = 0.1  # For each older batch, so that a short run takes long to read.


@pytest.fixture(autouse=True)
def slow_reading(monkeypatch):
    read = Log.read

    async def slowly(log, *arguments, **options):
        batches = await read(log, *arguments, **options)
        tables = [batch.records().rows for batch in batches if batch.header.kind == Kind.FRAMES]
        newest = asyncio.get_running_loop().time() * RATE_HZ
        await asyncio.sleep(
            READ_S * sum(rows["frame"].item(0) < newest - QUICK_S * RATE_HZ for rows in tables)
        )
        return batches

    monkeypatch.setattr(Log, "read", slowly)
    monkeypatch.setattr("beamloop.ledger.recovery.catch_up.TAIL_S", 3.0)
    monkeypatch.setattr("beamloop.ledger.leading.result_saver.COPY_EVERY_S", 1.0)
    monkeypatch.setattr("beamloop.ledger.recovery.catch_up.LEAST_BATCHES", 50)
    monkeypatch.setattr("beamloop.ledger.recovery.catch_up.BATCHES_A_FOLD", 16)
    monkeypatch.setattr("beamloop.ledger.recovery.batch_merge.ROWS_A_FETCH", 60)
    monkeypatch.setattr("beamloop.ledger.recovery.batch_merge.PIECE_BATCHES", 4)


async def run_epochs(hutch, *lengths_s):
    for length_s in lengths_s[:-1]:
        await asyncio.sleep(length_s)
        hutch.change()
    await asyncio.sleep(lengths_s[-1])


async def wipe_ledger(hutch, *, down_s=0.0, store_too=False):
    """Returns how long after its start the current result was fresh."""
    hutch.world.kill("ledger0")
    hutch.world.disks["ledger0"].restore({})
    await asyncio.sleep(down_s)
    if store_too:
        hutch.world.kill("store0")
        await hutch.restart_sealed_store()
    hutch.world.start("ledger0")
    await asyncio.sleep(0.01)
    began, version = hutch.world.now(), hutch.seen.head.version
    await hutch.until(lambda: hutch.seen.head.version > version and not hutch.seen.current.edge.stale, 200)
    return hutch.world.now() - began


async def is_reading(hutch):
    health = await Caller(hutch.host, "ledger0:1").call(HealthRequest(), Health, timeout_s=1)
    return any(alarm.startswith("history:") for alarm in health.alarms)


async def until_read(hutch):
    while await is_reading(hutch):
        await asyncio.sleep(0.2)


def findings(result):
    return replace(
        result,
        version=0,
        best_epoch=None,
        edge=replace(result.edge, age_s=0.0, stale=False),
        remote=replace(result.remote, age_s=0.0, stale=False),
    )


def with_near_misses(frames):
    rows = (records := frame_records(frames)).rows
    rows["flags"][~is_hit(rows["frame"]) & (rows["frame"] % 7 == 0)] = RowFlag.NEAR_MISS.value
    return records


@pytest.mark.parametrize("store_too", [False, True])
def test_the_current_epoch_is_fresh_at_once_and_old_results_never_change(monkeypatch, store_too):
    monkeypatch.setattr("tests.ledger.hutch.frame_records", with_near_misses)
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames % 397 == 0

    async def story():
        await run_epochs(hutch, *[2] * 9)
        before = {n: findings(hutch.seen.results[n]) for n in range(6)}
        assert {result.state for result in before.values()} == {"final"}
        assert all(result.edge.near_misses.not_kept for result in before.values())
        assert await wipe_ledger(hutch, store_too=store_too) < 2.5
        fresh_at = hutch.world.now()
        with pytest.raises(Refused, match="still reading"):
            await hutch.ask(messages.FrameListQuery(3, "missing"), messages.FrameListAnswer)
        while await is_reading(hutch):
            assert {n: findings(hutch.seen.results[n]) for n in before} == before
            await asyncio.sleep(0.05)
        assert hutch.world.now() - fresh_at > 3
        assert hutch.longest_stale_s(since=fresh_at) == 0
        missing = await hutch.ask(messages.FrameListQuery(3, "missing"), messages.FrameListAnswer)
        assert len(missing.frames.ranges) == before[3].edge.missing > 0
        await hutch.finish()
        assert {n: findings(hutch.seen.results[n]) for n in before} == before

    hutch.run(story)


def test_a_long_epoch_goes_on_counting_and_the_next_move_gets_its_verdict():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 22)
        verdict = hutch.seen.current.verdict
        assert await wipe_ledger(hutch) < 2.5
        await asyncio.sleep(2)
        current = hutch.seen.current
        frames = np.arange(current.first_frame, current.first_frame + current.edge.coverage.captured)
        assert len(frames) - RATE_HZ / 4 < current.edge.coverage.included <= len(frames)
        assert is_hit(frames).sum() - RATE_HZ / 8 < current.edge.hits <= is_hit(frames).sum()
        assert current.verdict.change["yield"].value == pytest.approx(verdict.change["yield"].value, rel=0.01)
        assert current.edge.missing == 0 and current.warnings[-1].startswith("history:")
        hutch.change()
        await hutch.until(
            lambda: hutch.seen.current.verdict.against == 1 and hutch.seen.current.verdict.change
        )
        assert await is_reading(hutch)
        await hutch.finish()
        assert not hutch.seen.results[1].warnings

    hutch.run(story)


def test_epochs_that_no_ledger_saw_are_filled_in_behind_the_current_one():
    hutch = Hutch(ledgers=1)

    async def story():
        await asyncio.sleep(3)
        moving = asyncio.create_task(run_epochs(hutch, *[2] * 10))
        assert await wipe_ledger(hutch, down_s=17) < 2.5
        assert hutch.seen.current.epoch >= 8
        assert (hutch.seen.results[4].state, hutch.seen.results[4].edge.missing) == ("closed", 0)
        assert hutch.seen.results[4].verdict.against is None
        await moving
        await hutch.finish()
        assert hutch.seen.results[4].verdict.against == 3

    hutch.run(story)


def test_a_store_that_forgot_a_late_frame_of_an_old_epoch_does_not_take_it_back():
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames == 1000

    async def story():
        await run_epochs(hutch, *[2] * 6)
        backup = hutch.world.disks["store0"].snapshot()
        await hutch.save(np.array([1000]))
        await hutch.until(lambda: hutch.seen.results[1].edge.missing == 0)
        hutch.world.kill("store0")
        hutch.world.disks["store0"].restore(backup)
        await wipe_ledger(hutch, store_too=True)
        assert hutch.seen.results[1].edge.missing == 0
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("fault", ["ledger0", "edge1"])
def test_reading_goes_on_after_a_kill_halfway(fault):
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, *[2] * 10)
        before = {n: findings(hutch.seen.results[n]) for n in range(7)}
        await wipe_ledger(hutch)
        await asyncio.sleep(6)
        assert await is_reading(hutch)
        hutch.world.kill(fault)
        if fault == "ledger0":
            hutch.world.start(fault)
        await asyncio.sleep(2.5)
        assert hutch.world.now() - hutch.commits[-1][0] + hutch.seen.current.edge.age_s < 1
        await until_read(hutch)
        await hutch.finish()
        assert {n: findings(hutch.seen.results[n]) for n in before} == before

    hutch.run(story)


def test_a_ledger_with_an_old_checkpoint_lets_its_unchanged_epochs_go_at_once():
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, *[0.06] * 60, 9)
        old = hutch.world.disks["ledger0"].snapshot()
        await run_epochs(hutch, 2, 2)
        before = {n: findings(hutch.seen.results[n]) for n in range(60)}
        hutch.world.rollback("ledger0", old)
        hutch.world.start("ledger0")
        await asyncio.sleep(1)
        assert not await is_reading(hutch)
        await hutch.finish()
        assert {n: findings(hutch.seen.results[n]) for n in before} == before

    hutch.run(story)


def test_frames_that_were_resent_long_after_their_capture_are_never_called_missing():
    """They lie far behind their neighbours in the log, and no ledger has counted them."""
    hutch = Hutch(ledgers=1)
    late = np.arange(1000, 1020)
    hutch.unsent = lambda frames: np.isin(frames, late)

    async def story():
        hutch.world.kill("ledger0")
        await run_epochs(hutch, 2, 2, *[4] * 4)
        await hutch.save(late)
        await run_epochs(hutch, *[4] * 6)
        await wipe_ledger(hutch)
        while await is_reading(hutch):
            assert not any(it.edge.missing for it in hutch.seen.results.values())
            await asyncio.sleep(0.05)
        await hutch.finish()

    hutch.run(story)


def test_a_move_whose_stay_was_split_is_judged_only_against_the_setting_before_it():
    """The second part takes over the move, so its reference lies before the epoch that precedes it."""
    hutch = Hutch(ledgers=1)

    async def story():
        await run_epochs(hutch, 2, 8, 0.3)
        hutch.change()
        hutch.epochs[-1] = replace(hutch.epochs[-1], setting=hutch.epochs[-2].setting)
        await asyncio.sleep(1.5)
        before = len(hutch.commits) - 1
        await wipe_ledger(hutch)
        await until_read(hutch)
        assert {head.current.verdict.against for _, head in hutch.commits[before:]} == {1}

    hutch.run(story)
