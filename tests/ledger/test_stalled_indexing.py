"""When frames are counted and hits are not indexed, the result and the ledger's health both say so."""

import asyncio

import numpy as np

from beamloop.api.held import aged
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from tests.ledger import hutch as scripted
from tests.ledger.hutch import Hutch


async def indexing_alarms(hutch):
    health = await Caller(hutch.host, hutch.seen.head.ledger).call(HealthRequest(), Health, timeout_s=1)
    return [alarm for alarm in health.alarms if alarm.startswith("indexing:")]


def test_the_yield_ages_and_an_alarm_is_raised_until_hits_are_indexed_again():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(8)
        fresh = hutch.seen.current
        assert fresh.remote.age_s < 1 and not fresh.remote.stale and not await indexing_alarms(hutch)
        assert aged(fresh, 6).remote.stale
        hutch.indexing = False
        await asyncio.sleep(8)
        frozen = hutch.seen.current
        assert not frozen.edge.stale and frozen.remote.stale and 7.5 < frozen.remote.age_s < 8.5
        [alarm] = await indexing_alarms(hutch)
        assert "hits wait" in alarm and "No worker is connected" in alarm
        hutch.indexing = True
        await asyncio.sleep(2)
        assert hutch.seen.current.remote.age_s < 1 and not await indexing_alarms(hutch)

    hutch.run(story)


def test_the_age_and_the_alarm_outlast_a_failover():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(2)
        hutch.indexing = False
        await asyncio.sleep(6)
        hutch.world.kill(first := hutch.active())
        await hutch.until(lambda: hutch.active() != first)
        assert hutch.seen.current.remote.age_s > 6 and await indexing_alarms(hutch)

    hutch.run(story)


def test_without_hits_nothing_waits_and_nothing_is_stale(monkeypatch):
    hutch, is_hit = Hutch(), scripted.is_hit
    monkeypatch.setattr(scripted, "is_hit", lambda frames: is_hit(frames) & (np.asarray(frames) < 400))

    async def story():
        await asyncio.sleep(12)
        current = hutch.seen.current
        assert current.remote.age_s == current.edge.age_s < 1 and not await indexing_alarms(hutch)

    hutch.run(story)
