"""Failures that are retried for ever show as alarms, and the alarms end with their cause."""

import asyncio

import pytest

from beamloop.errors import Corrupt
from beamloop.net.calls import keep_trying
from beamloop.storage import segment
from tests.archive.test_trimming import health_of, small_site
from tests.storage.site import Site


@pytest.mark.parametrize(("step", "words"), [("write", "Trimming"), ("write_index", "Sealing")])
def test_a_chore_that_keeps_failing_raises_an_alarm(monkeypatch, step, words):
    def fail(*_):
        raise OSError("Read-only file system")

    site = small_site()
    monkeypatch.setattr(segment, step, fail)

    async def alarms():
        return [alarm for alarm in (await health_of(site, site.edges[0])).alarms if words in alarm]

    async def story():
        await site.start()
        await site.beam(8)
        (alarm,) = await alarms()
        assert "Read-only file system" in alarm
        monkeypatch.undo()
        await asyncio.sleep(2)
        assert not await alarms()

    site.world.run(story())


@pytest.mark.parametrize(("errors", "raised"), [(1, False), (5, True)])
def test_corruption_that_repeats_raises_an_alarm(errors, raised):
    site, left = Site(), [Corrupt("A batch fails its checksum.")] * errors

    async def attempt():
        if left:
            raise left.pop()

    async def story():
        await site.start()
        site.world.hosts["edge0"].spawn(keep_trying(attempt))
        await asyncio.sleep(2)
        alarms = (await health_of(site, site.edges[0])).alarms
        assert any("A batch fails its checksum" in alarm for alarm in alarms) == raised
        await asyncio.sleep(60)
        assert not (await health_of(site, site.edges[0])).alarms

    site.world.run(story())
