"""The alarm for a lane that has stopped. Real ledgers in virtual time, whose rows the test deals to lanes."""

import asyncio
from random import Random

import numpy as np
import pytest

from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.client import LogClient
from tests.ledger import hutch
from tests.ledger.hutch import BLOCK, Hutch


@pytest.fixture
def site(monkeypatch):
    """Each block goes to a lane drawn by `weights`, and is never sent if that lane is `dead`."""
    site, random, dealt, records_of = Hutch(), Random(1), {}, hutch.frame_records
    site.weights, site.dead, site.dropped_share = [1, 1, 1], set(), 0.0

    def unsent(frames):
        lane = dealt[frames[0] // BLOCK] = random.choices(range(len(site.weights)), site.weights)[0]
        return np.full(len(frames), lane in site.dead or random.random() < site.dropped_share)

    def frame_records(frames):
        records = records_of(frames)
        records.rows["lane"] = dealt[frames[0] // BLOCK]
        return records

    site.unsent = unsent
    monkeypatch.setattr(hutch, "frame_records", frame_records)
    return site


async def alarms_during(site, seconds):
    """One entry for each 0.25 s."""
    seen = []
    callers = {it.name: Caller(site.host, it.address) for it in site.cluster.nodes("ledger")}
    for _ in range(4 * seconds):
        await asyncio.sleep(0.25)
        running = [caller for name, caller in callers.items() if name in site.world.hosts]
        healths = [await caller.call(HealthRequest(), Health, timeout_s=1) for caller in running]
        seen.append("".join(alarm for it in healths for alarm in it.alarms if alarm.startswith("lane:")))
    return seen


@pytest.mark.parametrize("with_ledger", [False, True])
def test_a_lane_that_dies_with_its_machine_is_named_until_it_is_back(site, with_ledger):
    async def story():
        await asyncio.sleep(4)
        site.dead = {1}
        for name in ("edge1", site.active())[: 1 + with_ledger]:
            site.world.power_loss(name)
        seen = await alarms_during(site, 8)
        site.change()
        seen += await alarms_during(site, 12)
        assert all("from lane 1 has" in alarm for alarm in seen[15:])
        site.dead = set()
        assert not (await alarms_during(site, 2))[-1]

    site.run(story)


def test_a_lane_that_was_taken_out_of_use_is_not_blamed_with_one_that_dies(site):
    async def story():
        await asyncio.sleep(4)
        site.weights = [1, 1, 0]
        assert not any(await alarms_during(site, 16))
        site.dead = {0}
        assert "from lane 0 has" in (await alarms_during(site, 4))[-1]

    site.run(story)


@pytest.mark.parametrize("after_s", [3, 6])
def test_nor_is_it_blamed_if_that_one_dies_soon_after(site, after_s):
    async def story():
        await asyncio.sleep(4)
        site.weights = [1, 1, 0]
        await asyncio.sleep(after_s)
        site.dead = {0}
        seen = await alarms_during(site, 8)
        assert "from lane 0 has" in seen[15] and not any("lane 2" in alarm for alarm in seen)

    site.run(story)


def test_a_lane_that_is_taken_out_of_use_is_not_blamed_for_frames_that_were_being_lost_before(site):
    async def story():
        site.dead = {0}
        await asyncio.sleep(8)
        site.weights = [1, 2, 0]
        assert not any("lane 2" in alarm for alarm in await alarms_during(site, 12))

    site.run(story)


def test_a_lane_that_dies_again_at_once_is_named_again(site):
    async def story():
        await asyncio.sleep(3)
        for dead in ({1}, set(), {1}):
            await asyncio.sleep(1 if dead else 4)
            site.dead = dead
        assert "from lane 1 has" in (await alarms_during(site, 4))[-1]

    site.run(story)


def test_a_lane_that_dies_a_second_after_the_ledgers_first_heard_it_is_named(site):
    async def story():
        await asyncio.sleep(0.7)
        site.dead = {1}
        assert "from lane 1 has" in (await alarms_during(site, 5))[-1]

    site.run(story)


def test_an_idle_detector_raises_nothing(site):
    async def story():
        await asyncio.sleep(4)
        site.beam_on = False
        seen = await alarms_during(site, 15)
        site.change()
        site.beam_on = True
        assert not any(seen + await alarms_during(site, 5))

    site.run(story)


@pytest.mark.parametrize("dropped_share", [0.0, 0.05])
def test_uneven_lanes_raise_nothing_though_some_blocks_are_lost(site, dropped_share):
    async def story():
        site.weights, site.dropped_share = [100, 10, 2], dropped_share
        assert not any(await alarms_during(site, 40))

    site.weights = [100, 10, 2]
    site.run(story)


@pytest.mark.parametrize("after_s", [4, 9, 20])
def test_a_lane_with_a_small_share_is_named_within_five_seconds(site, after_s):
    async def story():
        assert not any(await alarms_during(site, after_s))
        site.dead = {1}
        seen = await alarms_during(site, 8)
        assert all(seen[19:]) and all("from lane 1 has" in alarm for alarm in seen if alarm)

    site.weights = [5, 1, 4, 4]
    site.run(story)


def test_a_dead_lanes_late_block_does_not_put_the_alarm_off(site):
    async def story():
        await asyncio.sleep(4)
        late = hutch.frame_records(np.arange(BLOCK) + 20 * BLOCK)
        site.dead = {int(late.rows["lane"][0])}
        await asyncio.sleep(6)
        await LogClient(site.host, site.cluster.nodes("edge")).save(late)
        assert all(await alarms_during(site, 3))

    site.run(story)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N645: a ledger knows only the lanes that it has heard."
)
def test_a_lane_that_died_before_the_ledgers_started_is_named(site):
    async def story():
        await asyncio.sleep(4)
        site.dead = {1}
        await asyncio.sleep(1)
        for name in ("ledger0", "ledger1"):
            site.world.kill(name)
            site.world.start(name)
        await asyncio.sleep(2)
        assert "from lane 1 has" in (await alarms_during(site, 6))[-1]

    site.run(story)
