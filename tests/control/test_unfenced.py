"""A motor record cannot turn away a deposed agent. Here it is a dictionary, under virtual time."""

import asyncio
from contextlib import aclosing

import msgspec
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.state import HEAD_KEY, AgentState
from beamloop.control.epics.counter import ImageCount
from beamloop.control.instrument import Series
from beamloop.errors import Unreachable
from tests.control.bench import Bench


@pytest.fixture
def bench(monkeypatch):
    return bench_with_records(monkeypatch, x_mm="m")


def bench_with_records(monkeypatch, **pvs):
    knobs = {name: KnobConfig((-9.0, 9.0), pv=pv, ioc="10.0.0.7") for name, pv in pvs.items()}
    bench = Bench(more_knobs=knobs, readback_lag_s=0.001, move_timeout_s=20.0)
    each = {"RBV": 0.0, "VAL": 0.0, "DMOV": 1.0, "SET": 0, "LLM": -5.0, "HLM": 5.0}
    each |= {"SEVR": 0, "SPMG": 3, "DISV": 1}
    each |= dict.fromkeys(("STAT", "MSTA", "DISP", "DISA", "STUP", "LVAL"), 0)
    fields = {f"{pv}.{name}": value for pv in pvs.values() for name, value in each.items()}
    bench.fields = fields
    bench.written, bench.checking, bench.away = [], asyncio.Event(), set()
    bench.forbidden = set()
    bench.held = None  # While it is a list, targets go there and not to their records.

    class Record:
        async def open(self, names, ioc): ...

        async def close(self): ...

        def monitor(self, *_): ...

        def connected(self, name):
            return name.partition(".")[0] not in bench.away

        def writable(self, name):
            return name not in bench.forbidden

        async def read(self, *names):
            if "m.LLM" in names:
                bench.checking.set()
            await asyncio.sleep(0.001)
            if "images" in bench.away and "images" in names:
                raise Unreachable("It is not connected.")
            return [fields[name] for name in names]

        async def write(self, name, value):
            if name.endswith(".VAL") and bench.held is not None:
                bench.held.append((name, value))
                return
            if not name.endswith(".PROC"):  # That only asks for the status.
                bench.written.append((name, value))
            if name.endswith(".VAL"):
                fields.update({name.replace("VAL", it): value for it in ("VAL", "LVAL", "RBV")})

    monkeypatch.setattr("beamloop.control.agent.devices.Channels", Record)
    return bench


def test_a_record_that_has_lost_its_controller_vouches_for_no_frame(bench):
    async def story():
        await asyncio.sleep(1)
        bench.fields["m.SEVR"], lost_at = 3, bench.world.now()
        await asyncio.sleep(3)
        bench.fields |= {"m.SEVR": 0, "m.RBV": 2.0, "m.VAL": 2.0}
        assert (await bench.settled(0)).setting["x_mm"] == 2.0
        assert bench.times(bench.map.epochs[0])[1] < lost_at

    bench.run(story)


def test_a_paused_record_is_given_no_move_to_make_later(bench):
    async def story():
        bench.fields["m.SPMG"] = 1
        assert "SPMG holds the motor" in (await bench.change(set={"x_mm": 1.0})).warnings[0]
        assert bench.written == []

    bench.run(story)


async def lose_agent_just_before_the_write(bench, fault):
    """It has committed that it is about to write."""
    first, before = await bench.active_agent(), bench.map.current.number
    sending = asyncio.create_task(bench.send(id="lost", set={"x_mm": 1.0}))
    async with aclosing(bench.store.watch(HEAD_KEY)) as updates:
        async for update in updates:
            if msgspec.json.decode(update.entries[HEAD_KEY], type=AgentState).told_records[0]:
                break
    fault(first)
    assert (await sending).status == "accepted"
    epoch = await bench.settled(before)
    await asyncio.sleep(10)
    assert bench.world.now() - bench.times(epoch)[1] < 0.1
    assert (await bench.decision("lost")).state == "failed"
    assert f"while {first} may still send a move" in (await bench.send(set={"x_mm": 2.0})).reason
    await bench.change(set={"jet_um": 3.0})
    return first


def test_a_paused_agent_blocks_motion_but_not_the_watermark_and_moves_nothing_when_it_wakes(bench):
    async def story():
        bench.world.resume(await lose_agent_just_before_the_write(bench, bench.world.pause))
        await asyncio.sleep(2)
        assert bench.written == []
        assert (await bench.change(set={"x_mm": 2.0})).setting["x_mm"] == 2.0

    bench.run(story)


def test_a_person_can_confirm_that_an_agent_is_gone(bench):
    async def story():
        await lose_agent_just_before_the_write(bench, bench.world.power_loss)
        await bench.change(confirm=True)
        await bench.change(set={"x_mm": 2.0})
        assert bench.written == [("m.VAL", 2.0)]

    bench.run(story)


@pytest.mark.parametrize("fault", ["pause", "power_loss"])
def test_a_move_that_its_agent_has_not_begun_to_write_is_made_once_by_the_successor(bench, fault):
    async def story():
        first = await bench.active_agent()
        sending = asyncio.create_task(bench.send(id="move", set={"x_mm": 1.0}))
        await bench.checking.wait()
        getattr(bench.world, fault)(first)
        assert (await sending).status == "accepted"
        assert (await bench.settled(0)).setting["x_mm"] == 1.0
        await bench.change(set={"x_mm": 2.0})
        if fault == "pause":
            bench.world.resume(first)
        await asyncio.sleep(2)
        assert bench.written == [("m.VAL", 1.0), ("m.VAL", 2.0)]

    bench.run(story)


def test_a_deposed_agent_does_not_stop_a_motor_for_its_old_move(bench):
    async def story():
        first, bench.instrument.move_s = await bench.active_agent(), 2.0
        await bench.send(set={"x_mm": 1.0, "jet_um": 5.0})
        await asyncio.sleep(0.5)
        bench.world.partition([first], ["store0"])
        bench.world.pause(first)
        await asyncio.sleep(bench.cluster.instrument.move_timeout_s + 1)
        bench.world.resume(first)
        await asyncio.sleep(5)
        assert bench.written == [("m.VAL", 1.0)]

    bench.run(story)


@pytest.mark.parametrize("failover", [False, True])
def test_one_stop_is_written_once_while_the_gateway_is_away(bench, failover):
    async def story():
        bench.world.kill("instrument")
        await asyncio.sleep(0.5)
        assert (await bench.send(stop=True)).status == "accepted"
        await asyncio.sleep(1)
        if failover:
            bench.world.kill(await bench.active_agent())
        await asyncio.sleep(3)
        assert bench.written == [("m.STOP", 1)]

    bench.run(story)


@pytest.mark.parametrize("still_moving", [False, True])
def test_a_stop_reaches_the_gateway_at_once_and_a_record_when_its_ioc_is_back(bench, still_moving):
    async def story():
        bench.instrument.move_s = 30.0
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(1)
        bench.away.add("m")
        await bench.send(id="stop", stop=True)
        await asyncio.sleep(0.05)
        assert (bench.instrument.actuations[-1], bench.written) == (("stop", {}), [])
        bench.fields["m.DMOV"] = not still_moving
        bench.away.clear()
        await asyncio.sleep(1)
        assert bench.written == [("m.STOP", 1)] * still_moving

    bench.run(story)


def test_a_series_gets_its_run_while_the_image_counter_is_away(bench):
    instrument = replace(
        bench.cluster.instrument, counter_pv="images", counter_ioc="10.0.0.8", counter_lag_s=0.01
    )
    bench.cluster, bench.fields["images"] = replace(bench.cluster, instrument=instrument), 0

    async def story():
        bench.away.add("images")
        bench.instrument.restart()
        await asyncio.sleep(1)
        assert bench.instrument.armings[-1].run == 2 and bench.map.watermark.lag_s > 1

    bench.run(story)


def test_a_target_past_the_records_own_limits_moves_no_knob_at_all(bench):
    async def story():
        epoch = await bench.change(set={"x_mm": 7.0, "jet_um": 1.0})
        assert epoch.warnings == ("readback: m allows only -5 to 5.",)
        assert bench.written == bench.instrument.actuations == []

    bench.run(story)


def test_the_image_counter_is_believed_only_for_the_series_that_it_counts():
    count = ImageCount(lag_s=0.1, rate_hz=10)

    def captured(time, images, *listed):
        return count.join(images, listed, Span(time, time))[-1].captured

    assert captured(0.0, 40, Series("a", 100, 110)) == 110
    assert captured(0.2, 50, Series("a", 100, 125)) == 150
    assert captured(0.3, 2, Series("a", 100, 125)) == 150
    assert captured(0.4, 90, Series("a", 100, 125)) == 150
    assert captured(0.5, 9000, Series("b", 0, 1)) == 1
    assert captured(0.55, 9000, Series("b", 0, 1)) == 1
    assert captured(0.7, 8, Series("b", 0, 4)) == 8
    assert count.join(9, (Series("b", 0, 5, ended=True),), Span(0.8, 0.8)) == (Series("b", 0, 9),)
    assert captured(1.0, 10, Series("b", 0, 5, ended=True)) == 10
