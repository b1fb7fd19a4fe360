"""Records under a run that does not exist, or far ahead of the counter, harm nobody else and are not lost."""

import asyncio

import numpy as np
import pytest

from beamloop.ledger.counting import epoch_join, strays
from beamloop.ledger.counting.capture_clock import Place
from beamloop.model.records import BatchId
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.batchset import BatchSet
from tests.ledger.hutch import RATE_HZ, Hutch, frame_records
from tests.ledger.test_join import epoch, join_of, mark


@pytest.fixture(autouse=True)
def little_memory(monkeypatch):
    monkeypatch.setattr(epoch_join, "MAX_WAITING_BYTES", 400_000)
    monkeypatch.setattr(strays, "MAX_AHEAD_BYTES", 100_000)


def from_lane(lane, frames, run=1, hit=None):
    records = frame_records(frames, run, hit)
    records.rows["lane"] = lane
    return records


async def alarms_of(hutch):
    health = await Caller(hutch.host, hutch.seen.head.ledger).call(HealthRequest(), Health, timeout_s=5)
    return health.alarms


@pytest.mark.parametrize(
    ("run", "first", "why"),
    [(99, 0, "a run that has not begun"), (1, 10**9, "ahead of the detector's counter")],
)
def test_counting_goes_on_and_the_alarm_names_the_lane_also_after_a_restart(run, first, why):
    hutch = Hutch(ledgers=1)

    async def story():
        for start in range(first, first + 6000, 100):
            await hutch.log.save(from_lane(5, np.arange(start, start + 100), run, hit=True))
        for _ in range(2):
            enough = hutch.captured + 7 * RATE_HZ  # Long enough for a checkpoint.
            await hutch.until(lambda enough=enough: hutch.seen.current.edge.coverage.included > enough)
            (alarm,) = await alarms_of(hutch)
            assert "lane 5 sent 6,000 frames" in alarm
            assert why in alarm
            hutch.world.kill("ledger0")
            hutch.world.start("ledger0")
        await hutch.finish()

    hutch.run(story)


def test_no_lane_is_blamed_for_a_run_that_may_have_begun_since_the_agent_fell_silent():
    hutch = Hutch(ledgers=1)

    async def never(*_):
        await asyncio.Event().wait()

    async def story():
        hutch.store.commit = never
        await asyncio.sleep(0.6)
        await hutch.log.save(from_lane(5, np.arange(100), run=2))
        await asyncio.sleep(1)
        assert not [it for it in await alarms_of(hutch) if it.startswith("identity: ")]

    hutch.run(story)


@pytest.mark.parametrize("restart", [False, True])
def test_frames_that_were_set_aside_count_when_the_map_reaches_them(restart):
    hutch, early = Hutch(ledgers=1), np.arange(5000, 12_000)
    hutch.unsent = lambda frames: np.isin(frames, early)

    async def story():
        for frames in np.array_split(early, 70):
            await hutch.save(frames)
        await asyncio.sleep(6)
        if restart:
            hutch.world.kill("ledger0")
            hutch.world.start("ledger0")
        await hutch.until(lambda: hutch.captured > 12_500)
        assert hutch.seen.current.edge.missing == 0
        assert await alarms_of(hutch) == ()
        await hutch.finish()

    hutch.run(story)


def test_made_up_numbers_cost_a_bounded_amount(monkeypatch):
    monkeypatch.setattr(strays, "MAX_AHEAD_PARCELS", 8)
    monkeypatch.setattr(strays, "MAX_RANGES", 4)
    counted, random = join_of([epoch(0, 0)], mark(10)), np.random.default_rng(0)
    for sequence in range(0, 4000, 2):
        run = int(random.choice([1, random.integers(2, 2**31)]))
        counted.take(BatchId(7, sequence), from_lane(1, random.integers(10, 2**62, 1), run, hit=False))
        counted.fold()
    assert len(counted.aside.groups) < 32 + 64
    assert all(len(group.batches.bounds[7]) <= 8 for group in counted.aside.groups)
    remembered = counted.unfolded()
    for group in counted.aside.groups:
        remembered.update(group.batches)
    assert all(BatchId(7, sequence) in remembered for sequence in range(0, 4000, 2))


def test_frames_that_the_map_has_passed_name_their_lane_and_spare_their_neighbours():
    old_run, early = from_lane(3, np.arange(40), run=0), from_lane(2, np.arange(150))
    counted = join_of([epoch(0, 100)], mark(150), old_run, early)
    assert counted.entries_by_epoch[0].included == 50
    assert "lane 2, lane 3 sent 140 frames" in counted.aside.alarm_passed()


def test_strays_are_not_read_again_with_the_new_frames_that_they_came_with():
    counted = join_of([epoch(0, 0)], mark(10))
    counted.take(BatchId(7, 0), from_lane(1, np.arange(10, 20)))
    counted.take(BatchId(7, 1), from_lane(5, 10**9 + np.arange(1000), hit=True))
    counted.fold()
    counted.apply_map([], mark(20))
    assert list(counted.take_reached(BatchSet())) == [BatchId(7, 0)]
    assert "lane 5 sent 1,000 frames" in counted.alarm_ahead(Place(1, 10_000))
