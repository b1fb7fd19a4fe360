"""Whose lag a transition waits for: reading by reading, then in stories that are drawn from a seed."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.lags import GatewayLags
from beamloop.control.agent.readings import checked_reading
from beamloop.control.agent.settle_detector import SettleDetector
from beamloop.control.instrument import KnobReading
from tests.control.bench import START, Bench

KNOBS = {"jet_um": KnobConfig((-9.0, 9.0)), "valve": KnobConfig((0.0, 9.0), lag_s=1.0)}


def shows(starts="", jet_um=0.0, valve=0.0, moving=False, **more):
    """`starts` has a `j` for each time that the jet has started to move, and a `v` for the valve."""
    stamps = {name: str(starts.count(name[0])) for name in KNOBS}
    return KnobReading({"jet_um": jet_um, "valve": valve}, moving, "", stamps=stamps, **more)


def with_one_stamp(reading):
    return replace(reading, stamp=str(reading.stamps), stamps={})


def lag_after(steps, readback_lag_s=0.0, every_s=0.01, told=lambda reading: reading):
    """How long the beam still needs after the last step. `told` turns a step into what the gateway says."""
    config = InstrumentConfig("gateway:1", "gateway:1", KNOBS, readback_lag_s)
    readings = [checked_reading(config, told(step), KNOBS) for step in [shows(), *steps]]
    lags = GatewayLags(config, readings[0].values, readings[0].stamp)
    for place, reading in enumerate(readings):
        now = place * every_s
        lags.see(reading, Span(now, now))
    return max(lags.end - now, 0.0)


CASES = {
    "a turn": ([shows("j", 3.0)], 0.0),
    "a turn that came back": ([shows("j", 3.0, moving=True), shows("j")], 0.0),
    "a turn of the valve that came back": ([shows("v", valve=1.0, moving=True), shows("vj", 3.0)], 1.0),
    "a nudge": ([shows("v")], 1.0),
    "a nudge of the jet": ([shows("j")], 0.0),
    "a nudge after a turn": ([shows("j", 3.0), shows("jv", 3.0)], 1.0),
    "a turn after a nudge": ([shows("v"), shows("vj", 3.0)], 0.99),
    "a nudge together with a turn": ([shows("jv", 3.0)], 1.0),
    "a stall that goes on": ([shows("j", 2.0), shows("jj", 5.0)], 0.0),
    "a nudge during a move": (
        [shows("j", 1.0, moving=True), shows("jv", 2.0, moving=True), shows("jv", 5.0)],
        1.0,
    ),
    "a nudge just after a move": ([shows("j", 1.0, moving=True), shows("jv", 5.0)], 1.0),
    "a retry that is announced": ([shows("j", 5.0, tentative=True), shows("jj", 5.0)], 0.0),
    "a nudge in a tentative rest": ([shows("j", 5.0, tentative=True), shows("jv", 5.0)], 1.0),
    "a nudge after the retries": ([shows("j", 5.0, tentative=True), shows("j", 5.0), shows("jv", 5.0)], 1.0),
    "an announced lag": ([shows("j", 3.0, lag_s=4.0), shows("j", 3.0, lag_s=4.0)], 3.99),
    "an announced lag that the next move hides": (
        [shows("j", 1.0, moving=True, lag_s=4.0), shows("jj", 3.0)],
        3.99,
    ),
    "a lag that is announced for a move that starts late": (
        [
            shows("j", tentative=True, lag_s=4.0),
            shows("j", 1.0, moving=True, lag_s=4.0),
            shows("j", 3.0, lag_s=4.0),
        ],
        4.0,
    ),
    "the lag that an earlier move announced": ([shows(lag_s=4.0)], 0.0),
    "a drift of the valve": ([shows(valve=1.0)], 1.0),
    "a stamp that is used again": ([shows("j", 3.0), shows("", 3.0, valve=1.0)], 1.0),
}


@pytest.mark.parametrize("case", CASES)
def test_the_lag_is_that_of_the_knobs_that_have_moved(case):
    steps, lag_s = CASES[case]
    assert lag_after(steps) == pytest.approx(lag_s)


@pytest.mark.parametrize("case", CASES)
def test_knobs_that_share_a_stamp_never_get_a_shorter_lag(case):
    steps, lag_s = CASES[case]
    assert lag_after(steps, told=with_one_stamp) >= lag_s - 1e-9


@pytest.mark.parametrize("case", CASES)
def test_only_the_knobs_with_a_lag_need_stamps_of_their_own(case):
    def told(reading):
        return replace(with_one_stamp(reading), stamps={"valve": reading.stamps["valve"]})

    steps, lag_s = CASES[case]
    assert lag_after(steps, told=told) == pytest.approx(lag_s)


def test_a_new_stamp_that_is_no_knobs_own_may_be_any_knobs():
    assert lag_after([replace(shows(), stamp="the controller has restarted")]) == pytest.approx(1.0)


def test_readings_that_overtake_each_other_start_no_lag_and_hide_no_later_nudge():
    steps = [shows("j", 3.0), shows(lag_s=4.0), shows("j", 2.0, moving=True), *[shows("j", 3.0)] * 10]
    assert lag_after(steps, readback_lag_s=0.05) == 0
    assert lag_after([*steps, shows("jv", 3.0)], readback_lag_s=0.05) == pytest.approx(1.0)


def test_a_late_reading_of_a_turn_hides_no_nudge():
    steps = [*[shows("j", 3.0)] * 4, shows("j", 2.0, moving=True), shows("j", 3.0), shows("jv", 3.0)]
    assert lag_after(steps, readback_lag_s=0.05) == pytest.approx(1.0)


@pytest.mark.parametrize("gap_s", [0.11, 0.3])
def test_a_gap_between_readings_neither_hides_a_nudge_nor_starts_a_lag(gap_s):
    assert lag_after([shows("vj", 3.0)], every_s=gap_s) == pytest.approx(1.0)
    assert lag_after([shows("j", 3.0)], every_s=gap_s) == 0


@pytest.mark.parametrize("nudged", [False, True])
def test_a_turn_hides_no_nudge_while_a_threshold_is_being_loaded(nudged):
    config, targets = InstrumentConfig("gateway:1", "gateway:1", KNOBS), {"min_peaks": 20.0}
    steps = shows(), shows("j", 3.0), shows("jv" if nudged else "j", 3.0)
    readings = [checked_reading(config, step, KNOBS) for step in steps]
    lags, rests = (
        GatewayLags(config, shows().values, readings[0].stamp),
        SettleDetector(config, readings[0].stamp),
    )
    rests.expect(targets)
    for now, reading in zip((0.1, 0.15, 0.2), readings, strict=True):
        lags.see(reading, Span(now, now))
        loaded = now == 0.2
        joined = replace(reading, values=reading.values | (targets if loaded else {}))
        rests.see(joined, lags.end, targets, now, trusted=loaded)
    assert rests.effective_at(rests.current) == pytest.approx(1.2 if nudged else 0.2)


class Shift:
    """A person and a client change the knobs at random."""

    def __init__(self, seed, faults):
        lags = {"readback_lag_s": (0.0, 0.02, 0.1)[seed % 3], "counter_lag_s": (0.0, 0.03)[seed % 2]}
        nozzle = KnobConfig((10.0, 200.0), lag_s=0.1, manual=True, start=50.0)
        self.bench = Bench(seed, more_knobs={"nozzle_um": nozzle}, **lags)
        self.instrument, self.random = self.bench.instrument, self.bench.world.random
        self.faults = faults
        self.slack_s = 0.15 + sum(lags.values())
        self.apart_s = 0.06 + 2 * lags["readback_lag_s"]
        self.waits = []  # When each cause of a transition began, and when its lag ended.
        self.deeds = [self.turn, self.nudge, self.nudge, self.command, self.command, self.manual, self.stop]
        self.deeds += [self.restart, *[self.pause, self.pause, self.meddle, self.meddle] * faults]

    async def play(self):
        for _ in range(25):
            self.instrument.move_s = self.random.choice([0.001, 0.02, 0.3])
            await self.random.choice(self.deeds)()
            await self.bench.until(lambda: all(it.ended < self.now() for it in self.instrument.motions))
            await asyncio.sleep(self.apart_s + self.random.choice([0, 0, 0.1, 0.7]) * self.random.random())
        await asyncio.sleep(2 * self.faults)
        await self.stop()
        await asyncio.sleep(3)
        assert self.bench.map.current.kind == "steady"

    def now(self):
        return self.bench.world.now()

    def target(self):
        knob = self.random.choice(["jet_um", "jet_um", "dilution"])
        return knob, self.instrument.values(self.now())[knob] + self.random.choice([-0.1, 0.1])

    async def turn(self):
        self.instrument.turn(*self.target())

    async def nudge(self):
        knob, value = self.random.choice(list(self.instrument.values(self.now()).items()))
        self.instrument.turn(knob, value)
        self.waits.append((self.now(), self.now() + self.instrument.move_s + 0.5))

    async def command(self):
        knob, value = self.target()
        here = self.instrument.values(self.now())[knob]
        self.instrument.stalls_at = self.random.choice([None, None, here, (here + value) / 2])
        await self.order(set={knob: self.random.choice([value, value, here])})

    async def manual(self):
        await self.order(0.1, **self.random.choice([{"set": {"nozzle_um": 75.0}}, {"confirm": True}]))

    async def stop(self):
        await self.order(0.1, stop=True)

    async def order(self, lag_s=0.0, **fields):
        if (await self.bench.send(**fields)).status == "accepted":
            self.waits.append((self.now() - 0.05, self.now() + lag_s))
            await asyncio.sleep(0.02)

    async def restart(self):
        self.instrument.restart()
        self.waits.append((self.now(), self.now()))

    async def pause(self):
        agent = await self.bench.active_agent()
        self.bench.world.pause(agent)
        for deed in self.random.sample([self.turn, self.nudge], 2):
            await asyncio.sleep(self.random.uniform(0.15, 0.6))
            await deed()
            await asyncio.sleep(self.instrument.move_s)
        self.bench.world.resume(agent)

    async def meddle(self):
        self.instrument.move_s = 0.3
        await self.order(set={"jet_um": self.random.uniform(-99, 99)})
        await asyncio.sleep(self.random.uniform(0, 0.4))
        self.instrument.turn("dilution", self.random.uniform(10, 60))

    def overstays(self):
        """For each steady epoch after a transition, how much later it began than it could have."""
        waits = self.waits + [(it.began, self.instrument.effective_at(it)) for it in self.instrument.motions]
        for epoch in self.bench.map.epochs[1:]:
            if epoch.kind == "steady" and self.bench.map.final_end(epoch) > epoch.first_frame:
                began = self.bench.times(epoch)[0]
                yield began - max(ended for since, ended in waits if since <= began)


@pytest.mark.parametrize("seed", range(24))
def test_a_transition_waits_for_every_knob_that_moved_and_no_longer(seed):
    shift = Shift(seed, faults=False)
    shift.bench.run(shift.play)
    assert max(shift.overstays()) <= shift.slack_s


def test_an_order_that_is_sent_again_after_its_motion_hides_no_nudge():
    bench = Bench(readback_lag_s=0.1)
    instrument, move = bench.instrument, bench.instrument.move

    def move_unanswered(command, targets):
        move(command, targets)
        bench.world.partition(["instrument"], ["agent0", "agent1"])

    async def story():
        instrument.move, instrument.move_s = move_unanswered, 0.001
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(1.35)
        bench.world.heal()
        await asyncio.sleep(0.3)
        instrument.turn("sample", START["sample"])
        await asyncio.sleep(2)
        assert bench.times(bench.map.current)[0] >= instrument.effective_at(instrument.motions[-1])

    bench.run(story)


@pytest.mark.parametrize("paused", ["agent", "instrument"])
@pytest.mark.parametrize("apart_s", [0.101, 0.15, 0.2])
def test_no_short_pause_lets_a_turn_hide_a_nudge(paused, apart_s):
    bench = Bench()
    instrument = bench.instrument

    async def story():
        await asyncio.sleep(1)
        bench.world.pause(name := await bench.active_agent() if paused == "agent" else paused)
        instrument.move_s = 0.001
        instrument.turn("sample", START["sample"])
        await asyncio.sleep(apart_s)
        instrument.turn("jet_um", 5.0)
        bench.world.resume(name)
        await asyncio.sleep(2)
        assert bench.times(bench.map.current)[0] >= instrument.effective_at(instrument.motions[0])

    bench.run(story)


@pytest.mark.parametrize("own_stamps", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_neither_a_pause_of_the_agent_nor_another_move_hides_a_motion(seed, own_stamps):
    shift = Shift(seed, faults=True)
    shift.instrument.own_stamps = own_stamps
    shift.bench.run(shift.play)
