"""Clock times of an epoch in which the detector pauses often."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.agent.counter import dating
from beamloop.control.agent.counter.dating import MAX_ERROR_S, Dating
from beamloop.control.agent.devices import Devices
from beamloop.model.clock_time import unix_time_of
from beamloop.model.epochs import Epoch
from beamloop.storage.client import LogClient
from tests.control.bench import RATE_HZ, Bench
from tests.ledger.hutch import frame_records


def test_one_epoch_has_the_clock_times_of_hundreds_of_triggers():
    now, triggers = [0.0], 500
    clock, epoch = Dating(lambda: now[0], 100.0), Epoch(0, "steady", 1, 0, None, {}, frame_times=((0, 0.0),))
    for trigger in range(triggers):
        now[0] = 5.0 * trigger + 0.1
        epoch = replace(epoch, frame_times=clock.corrected(epoch, 10 * trigger, 10 * trigger + 10))
    assert not clock.overflow(epoch, 10 * triggers)
    for trigger in range(triggers):
        assert abs(unix_time_of(epoch.frame_times, 10 * trigger, 100.0) - 5.0 * trigger) <= MAX_ERROR_S


@pytest.mark.parametrize("readback_lag_s", [0.0, 4.0])
@pytest.mark.parametrize("kind", ["steady", "transition"])
def test_every_trigger_has_its_clock_time(monkeypatch, kind, readback_lag_s):
    """The room for times is made small, so that the triggers fill it twice."""
    monkeypatch.setattr(dating, "MAX_TIMES", 6)
    bench = Triggered(readback_lag_s=readback_lag_s)

    async def story():
        if kind == "transition":
            bench.instrument.move_s = 100
            bench.instrument.turn("jet_um", 5.0)
        await asyncio.sleep(10)
        first = bench.map.current
        for _ in range(14):
            await bench.trigger()
            await asyncio.sleep(3)
        await asyncio.sleep(readback_lag_s)
        epochs = bench.map.epochs[first.number :]
        for trigger, unix_s in enumerate(bench.triggered_at):
            epoch = [it for it in epochs if it.first_frame <= 10 * trigger][-1]
            assert abs(unix_time_of(epoch.frame_times, 10 * trigger, RATE_HZ) - unix_s) <= MAX_ERROR_S
        assert len(epochs) <= 5
        assert all((it.kind, it.setting) == (kind, first.setting) for it in epochs)
        assert all(len(it.frame_times) <= dating.MAX_TIMES for it in epochs)

    bench.run(story)


@pytest.mark.parametrize("outage", ["instrument", "agent"])
def test_an_epoch_that_begins_on_an_old_count_has_the_clock_time_of_its_first_frame(outage):
    bench = Bench(agents=1, readback_lag_s=0.05)

    async def story():
        await asyncio.sleep(1)
        if outage == "agent":
            await bench.send(set={"sample": "thaumatin"})
            bench.world.kill("agent0")
        else:
            bench.world.partition(["agent0"], ["instrument"])
        await asyncio.sleep(4)
        bench.world.start("agent0") if outage == "agent" else bench.world.heal()
        await bench.settled(0)
        await asyncio.sleep(1)
        for epoch in bench.map.epochs:
            assert abs(epoch.frame_times[0][1] - bench.times(epoch)[0]) <= MAX_ERROR_S, epoch

    bench.run(story)


@pytest.mark.parametrize("knobs_too", [False, True])
@pytest.mark.parametrize("armings", [0, 1, 3])
def test_a_series_that_ends_during_an_outage_keeps_its_clock_times(armings, knobs_too):
    bench = Bench(agents=1, readback_lag_s=0.05)

    async def story():
        bench.instrument.move_s = 3.0
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(0.1)
        bench.world.partition(["agent0"], ["instrument"]) if knobs_too else bench.world.pause("agent0")
        for _ in range(armings):
            await asyncio.sleep(2.5)
            bench.instrument.restart()
        await asyncio.sleep(2.5 if armings else 0.5)
        if not armings:
            bench.instrument.end()
            await asyncio.sleep(4)
        await asyncio.sleep(2)
        bench.world.heal() if knobs_too else bench.world.resume("agent0")
        await asyncio.sleep(5)
        for epoch in bench.map.epochs:
            first_s, last_s = bench.times(epoch)
            if last_s >= first_s:
                last = bench.map.final_end(epoch) - 1
                assert abs(epoch.frame_times[0][1] - first_s) <= MAX_ERROR_S, epoch
                assert abs(unix_time_of(epoch.frame_times, last, RATE_HZ) - last_s) <= MAX_ERROR_S, epoch

    bench.run(story)


def dating_error_s(bench, frame, unix_s):
    epoch = [it for it in bench.map.epochs if it.first_frame <= frame][-1]
    return abs(unix_time_of(epoch.frame_times, frame, RATE_HZ) - unix_s)


class Triggered(Bench):
    """Each trigger takes ten frames, which are saved with timestamps by `clock`."""

    def __init__(self, clock=lambda time: time + 500, readback_lag_s=0.05):
        super().__init__(agents=1, lane=False, readback_lag_s=readback_lag_s)
        self.triggered_at, self.ended, self.clock = [], False, clock
        self.instrument.extra = lambda it: replace(it, captured=10 * len(self.triggered_at), ended=self.ended)

    def check(self):
        """The truth knows nothing of the pauses."""

    async def trigger(self):
        records = frame_records(10 * len(self.triggered_at) + np.arange(10), hit=False)
        records.rows["time_s"] = self.clock(self.world.now() + np.arange(10) / RATE_HZ)
        self.triggered_at.append(self.world.now())
        await LogClient(self.world.host("lane"), self.cluster.nodes("edge")).save(records)


@pytest.mark.parametrize("unread_after_s", [0, 10])
def test_a_last_trigger_during_a_change_of_agent_has_its_clock_time(unread_after_s):
    bench = Triggered()

    async def story():
        await bench.trigger()
        await asyncio.sleep(30)
        bench.world.kill("agent0")
        await asyncio.sleep(1)
        await bench.trigger()
        bench.ended = True
        await asyncio.sleep(unread_after_s)
        bench.world.start("agent0")
        await asyncio.sleep(10)
        assert dating_error_s(bench, 19, bench.triggered_at[1]) <= MAX_ERROR_S

    bench.run(story)


@pytest.mark.parametrize("moved", [False, True])
@pytest.mark.parametrize("outage", ["instrument", "agent"])
def test_every_trigger_of_a_long_outage_has_its_clock_time(outage, moved):
    bench = Triggered()

    async def story():
        await bench.trigger()
        await asyncio.sleep(5)
        if moved:
            await bench.change(set={"jet_um": 5.0})
        bench.world.kill("agent0") if outage == "agent" else bench.world.partition(["agent0"], ["instrument"])
        for trigger in range(25):
            await bench.trigger()
            await asyncio.sleep(1 + trigger % 5)
        bench.world.start("agent0") if outage == "agent" else bench.world.heal()
        await asyncio.sleep(10)
        for trigger, unix_s in enumerate(bench.triggered_at):
            assert max(dating_error_s(bench, 10 * trigger + it, unix_s) for it in (0, 9)) <= MAX_ERROR_S

    bench.run(story)


@pytest.mark.parametrize("scale", [0, 1000, np.nan], ids=["standing", "milliseconds", "not a number"])
def test_timestamps_that_are_no_clock_in_seconds_date_nothing(scale):
    bench = Triggered(lambda time: scale * time)

    async def story():
        await bench.trigger()
        await asyncio.sleep(30)
        bench.world.kill("agent0")
        await asyncio.sleep(1)
        await bench.trigger()
        bench.ended = True
        bench.world.start("agent0")
        await asyncio.sleep(10)
        assert dating_error_s(bench, 19, bench.triggered_at[1]) <= MAX_ERROR_S

    bench.run(story)


def test_a_series_that_ends_between_two_agents_keeps_its_clock_times():
    bench = Bench(agents=1, readback_lag_s=0.05)

    async def story():
        await asyncio.sleep(3)
        bench.world.kill("agent0")
        await asyncio.sleep(0.5)
        bench.instrument.end()
        ended_s = bench.world.now()
        await asyncio.sleep(10)
        bench.world.start("agent0")
        await asyncio.sleep(10)
        assert dating_error_s(bench, bench.map.final_end(bench.map.epochs[-1]) - 1, ended_s) <= MAX_ERROR_S

    bench.run(story)


def test_a_series_that_begins_and_ends_while_the_agent_is_away_has_its_clock_time():
    bench = Bench(agents=1)
    armings = bench.instrument.armings

    async def story():
        await asyncio.sleep(1)
        bench.world.kill("agent0")
        bench.instrument.restart()
        armings[-1].ended = bench.world.now() + 3
        await asyncio.sleep(23)
        bench.world.start("agent0")
        await bench.until(lambda: bench.map.locate(2, RATE_HZ))
        unix_s = unix_time_of(bench.map.locate(2, RATE_HZ).frame_times, RATE_HZ, RATE_HZ)
        assert abs(unix_s - armings[-1].began - 1) <= MAX_ERROR_S

    bench.run(story)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_transition_of_a_silent_gateway_is_dated_from_its_last_answer(fault):
    bench = Bench(agents=1)

    async def story():
        await asyncio.sleep(1)
        getattr(bench.world, fault)("instrument")
        await bench.until(lambda: bench.map.current.kind == "transition")
        unix_s = bench.world.host("client").unix_time() - bench.world.now()
        assert bench.map.current.frame_times[0][1] - unix_s == pytest.approx(
            bench.times(bench.map.current)[0], abs=0.1
        )

    bench.run(story)


def test_a_reading_that_a_paused_agent_has_held_dates_no_frame(monkeypatch):
    bench, read, stalls_s = Bench(agents=1), Devices.read_counter, [5.0]

    async def stalling(*arguments):
        listed = await read(*arguments)
        if len(listed) > 1 and stalls_s:
            await asyncio.sleep(stalls_s.pop())
        return listed

    async def story():
        bench.instrument.end()
        await asyncio.sleep(1)
        bench.instrument.restart()
        taken_s = bench.world.host("client").unix_time()
        await asyncio.sleep(9)
        assert bench.map.locate(2, 0).frame_times[0] == (0, pytest.approx(taken_s, abs=0.5))

    monkeypatch.setattr(Devices, "read_counter", stalling)
    bench.run(story)
