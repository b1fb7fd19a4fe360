"""The agent stores each move's wait with its epoch, as it was in force then, and hands it on to the next epochs."""

import asyncio

import pytest

from beamloop.control import commissioned
from beamloop.control.commissioned import Commissioning
from beamloop.model.epochs import Wait
from tests.control.bench import Bench


async def waits_after(bench, **targets):
    number = bench.map.current.number
    await bench.send(set=targets)
    await bench.settled(number)
    return bench.map.current.waits


def test_a_move_keeps_the_wait_that_was_in_force_through_later_moves_and_a_new_agent():
    bench = Bench()

    async def story():
        await commissioned.keep(bench.store, Commissioning("jet_um", 0.6, 59), 100.0)
        await asyncio.sleep(0.2)
        assert await waits_after(bench, jet_um=5.0) == {"jet_um": Wait(0.6, 59)}
        moved = bench.map.current
        await commissioned.keep(bench.store, Commissioning("jet_um", None), 200.0)
        bench.world.kill(await bench.active_agent())
        await asyncio.sleep(5)
        waits = await waits_after(bench, jet_um=5.0, dilution=5.0)
        ago_s = (bench.map.current.first_frame - moved.first_frame) / 10_000
        assert waits == {"jet_um": Wait(0.6, 59, pytest.approx(ago_s, abs=0.05)), "dilution": Wait()}
        assert (await waits_after(bench, jet_um=0.0))["jet_um"] == Wait()

    bench.run(story)


def test_a_knob_that_is_turned_away_and_back_by_hand_is_waited_for():
    bench = Bench()

    async def story():
        number = bench.map.current.number
        bench.instrument.turn("jet_um", 30.0)
        await asyncio.sleep(0.3)
        bench.instrument.turn("jet_um", 0.0)
        await asyncio.sleep(3)
        assert bench.map.current.number > number and bench.map.current.waits["jet_um"] == Wait()

    bench.run(story)
