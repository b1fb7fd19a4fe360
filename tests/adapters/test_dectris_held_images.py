"""Images that a gateway holds are not called missing while it, or the agent, is silent."""

import asyncio
from random import Random

import pytest

from beamloop.adapters.gateway.lateness import Lateness
from beamloop.adapters.gateway.protocol import ReportSightings, Sighting
from beamloop.adapters.gateway.series import SeriesRegister
from tests.adapters.stream2 import end, start
from tests.adapters.test_dectris import Beamline, frames
from tests.adapters.test_dectris_series import Dealt


@pytest.mark.parametrize("silent", ["agent", "standby"])
def test_held_images_are_not_missing_through_a_pause(silent):
    beamline = Dealt()

    async def story():
        beamline.sockets["gateway"].append(start())
        cuts = beamline.world.partition(["standby"], ["edge0", "edge1"])
        await beamline.deal(range(150), 1)
        beamline.sockets["gateway"].append(end())
        await asyncio.sleep(0.5)
        beamline.world.pause(silent)
        await asyncio.sleep(10)
        assert not any(it.edge.missing for it in beamline.results)
        beamline.world.resume(silent)
        beamline.world.heal(cuts)
        assert await beamline.counts_when_final() == [[150, 150]]

    beamline.run(story)


async def hold_images(beamline, holder):
    """It gets every second image of a series, and cannot save them. Returns the cuts."""
    beamline.sockets["gateway"].append(start())
    cuts = beamline.world.partition([holder], ["edge0", "edge1"])
    await beamline.deal(range(150), 1)
    beamline.sockets["gateway"].append(end())
    await asyncio.sleep(0.5)
    return cuts


@pytest.mark.parametrize("holder", ["gateway", "standby"])
def test_held_images_are_not_missing_through_a_long_pause_of_either_gateway(holder):
    beamline = Dealt()

    async def story():
        cuts = await hold_images(beamline, holder)
        beamline.world.pause(holder)
        await asyncio.sleep(40)
        short = [it for it in beamline.results if it.edge.coverage.included < it.edge.coverage.captured]
        assert sum(it.edge.coverage.captured - it.edge.coverage.included for it in short) == 75
        assert not any(it.edge.missing or it.state == "final" for it in short)
        beamline.world.resume(holder)
        beamline.world.heal(cuts)
        assert await beamline.counts_when_final() == [[150, 150]]

    beamline.run(story)


@pytest.mark.parametrize("holder", ["gateway", "standby"])
def test_the_images_of_a_gateway_whose_port_is_closed_are_soon_missing(holder):
    beamline = Dealt()

    async def story():
        await hold_images(beamline, holder)
        beamline.world.kill(holder)
        await asyncio.sleep(15)
        assert sum(it.edge.missing for it in beamline.results) == 75

    beamline.run(story)


@pytest.mark.parametrize("restarts", [1, 2])
@pytest.mark.parametrize(("holder", "other"), [("standby", "gateway"), ("gateway", "standby")])
def test_held_images_are_not_missing_though_the_other_gateway_restarts(holder, other, restarts):
    beamline = Dealt()

    async def story():
        cuts = await hold_images(beamline, holder)
        beamline.world.pause(holder)
        for _ in range(restarts):
            beamline.world.kill(other)
            beamline.world.start(other)
            await asyncio.sleep(3)
        beamline.sockets[other] += [start(2, number_of_images=5), *frames(*range(5), series=2), end(2)]
        await asyncio.sleep(20)
        assert not any(it.edge.missing for it in beamline.results)
        beamline.world.resume(holder)
        beamline.world.heal(cuts)
        await asyncio.sleep(20)
        assert not any(it.edge.missing for it in beamline.results)
        assert sum(it.edge.coverage.included for it in beamline.results) == 155

    beamline.run(story)


def test_the_images_of_a_dead_gateway_are_soon_missing_though_the_other_restarts():
    beamline = Dealt()

    async def story():
        await hold_images(beamline, "standby")
        beamline.world.kill("standby")
        beamline.world.kill("gateway")
        beamline.world.start("gateway")
        await asyncio.sleep(3)
        beamline.sockets["gateway"] += [start(2, number_of_images=5), *frames(*range(5), series=2), end(2)]
        await asyncio.sleep(15)
        assert sum(it.edge.missing for it in beamline.results) == 75

    beamline.run(story)


@pytest.mark.parametrize("restarted", [["standby"], ["gateway", "standby"]])
def test_lost_images_are_soon_missing_after_a_gateway_starts_again_with_other_receivers(restarted):
    beamline = Dealt()

    async def story():
        beamline.sockets["gateway"].append(start())
        await beamline.deal(range(50), 1)
        beamline.sockets["gateway"].append(end())
        await asyncio.sleep(3)
        for name in restarted:
            beamline.world.kill(name)
        if "gateway" in restarted:
            beamline.world.start("gateway")
        beamline.start_gateway("standby", 7, place=1)
        await asyncio.sleep(3)
        beamline.sockets["gateway"] += [start(2, number_of_images=5), *frames(0, 1, 4, series=2), end(2)]
        await asyncio.sleep(15)
        assert sum(it.edge.missing for it in beamline.results) == 2

    beamline.run(story)


def held_after(silence_s):
    register = SeriesRegister(Lateness(0.1), Random(0), None, 0.0)
    register.note(ReportSightings(0, [Sighting("a/1", images=9, numbers=(0, 8))], drained=False), 0.0)
    return register.read(silence_s)[0].unsaved_from


def test_a_gateway_whose_machine_is_gone_is_named_and_holds_results_up_until_it_is_replaced():
    register = SeriesRegister(Lateness(0.1), Random(0), None, 0.0)
    register.note(ReportSightings(3, [Sighting("a/1", images=9, numbers=(0, 8))], drained=False), 0.0)
    assert (register.read(3600)[0].unsaved_from, register.silent_holders(3600)) == (0, [3])
    register.note(ReportSightings(3, [], drained=False, joins=True), 3600)
    assert (register.read(3600)[0].unsaved_from, register.silent_holders(3600)) == (None, [])


def test_held_images_are_not_missing_after_a_silence_of_over_ten_minutes():
    assert held_after(610) == held_after(86_400) == 0


@pytest.mark.parametrize("ended", [False, True])
def test_an_idle_receiver_expects_no_more_images_of_a_series_that_ended_a_while_ago(ended):
    register = SeriesRegister(Lateness(0.1), Random(0), None, 0.0)
    register.note(
        ReportSightings(0, [Sighting("a/1", images=9, numbers=(0, 8), end=ended)], drained=False), 0.0
    )
    register.note(ReportSightings(0, [], drained=True), 11.0)
    assert (register.read(11.0)[0].unsaved_from > 9) == ended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Stream V2 cannot send an image again.")
def test_images_outlive_the_death_of_the_gateway_that_alone_has_them():
    beamline = Beamline()

    async def story():
        beamline.queue.append(start(1, number_of_images=60))
        await beamline.expose(20)
        await asyncio.sleep(0.5)
        beamline.world.partition(["gateway"], ["edge0", "edge1"])
        await beamline.expose(20)
        beamline.world.kill("gateway")
        beamline.world.heal()
        beamline.world.start("gateway")
        await beamline.expose(20)
        beamline.queue.append(end(1))
        assert await beamline.counts_when_final() == [[60, 60]]

    beamline.run(story)
