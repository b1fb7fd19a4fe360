"""A detector whose frame rate is not the cluster file's."""

import asyncio
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.counter.dating import MAX_ERROR_S, RUNNING, Dating
from beamloop.control.agent.counter.frame_rate import FrameRate
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.timeline import Timeline
from beamloop.model.clock_time import unix_time_of
from beamloop.model.epochs import Epoch, Watermark
from beamloop.storage.client import LogClient
from tests.control.bench import RATE_HZ, Bench
from tests.ledger.hutch import frame_records

STEADY = Epoch(0, "steady", 1, 0, None, {}, 0, "", "start")


def rates_of(count_at, seconds, declared_hz=400.0, seed=0):
    """The measured rate after each rise, by time. `count_at` gives the run and the count at a time."""
    rate, random, time, last, rates = FrameRate(declared_hz), Random(seed), 0.0, None, {}
    while (time := time + random.uniform(0.03, 0.04)) < seconds:
        if last != (last := count_at(time)) and last[1]:
            rate.note(*last, time + random.uniform(0, 0.005))
            rates[time] = rate.measured_hz
    return rates


@pytest.mark.parametrize(
    ("true_hz", "within_s"), [(1, 6), (10, 1.3), (50, 1.1), (360, 1.1), (385, 5), (3200, 0.4)]
)
def test_another_rate_is_measured_soon(true_hz, within_s):
    rates = rates_of(lambda time: (1, int(true_hz * time)), 100)
    assert all(hz == pytest.approx(true_hz, rel=0.03) for time, hz in rates.items() if time > within_s)


def trains(period_s, length_s):
    return lambda time: (1, int(400 * period_s * (time // period_s + min(time % period_s / length_s, 1))))


AS_DECLARED = {
    "steady": lambda time: (1, int(401 * time)),
    "trains at 10 Hz": trains(0.1, 0.001),
    "trains at 1 Hz": trains(1.0, 0.3),
    "trains every 1.8 s": trains(1.8, 0.5),
    "rows with long pauses": lambda time: (1, int(400 * (time // 8 * 3 + min(time % 8, 3)))),
    "a short pause": lambda time: (1, int(400 * (min(time, 0.5) + max(time - 1.2, 0)))),
    "a counter that sticks": lambda time: (1, int(400 * (0.4 if 0.4 < time < 0.9 else time))),
    "a leap": lambda time: (1, int(400 * time) + 10**9 * (time > 0.5) + 5000 * (time > 40)),
    "short series": lambda time: (int(time), int(400 * min(time % 1, 0.3))),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("counter", AS_DECLARED)
def test_the_declared_rate_stands_however_unevenly_frames_are_counted(counter, seed):
    assert set(rates_of(AS_DECLARED[counter], 200, seed=seed).values()) == {None}


def test_series_that_are_too_short_are_measured_together():
    rates = rates_of(lambda time: (int(time), int(100 * min(time % 1, 0.4))), 10)
    assert rates[max(rates)] == pytest.approx(100, rel=0.1)


class Rearmed(Bench):
    """From `arm` on, the detector takes frames at `hz`, which can be changed at any time."""

    def __init__(self):
        super().__init__(agents=1, readback_lag_s=0.05)
        self.hz, self.counts = 0, []  # The second has pairs of a count and its time.
        self.instrument.extra = lambda it: replace(it, captured=self.counts[-1][0]) if it.id == "1" else it

    def check(self):
        """The instrument's truth knows only the declared rate."""

    def taken(self):
        return (self.instrument.armings[-1].run, *self.counts[-1]) if self.counts else super().taken()

    async def arm(self):
        self.counts.append((0, self.world.now()))
        self.instrument.restart()
        while True:
            await asyncio.sleep(0.02)
            self.counts.append((self.counts[-1][0] + round(0.02 * self.hz), self.world.now()))

    def dating_errors_s(self):
        for frame, unix_s in self.counts[1:-50]:
            epoch = self.map.locate(2, frame)
            yield abs(unix_time_of(epoch.frame_times, frame, epoch.rate_hz or RATE_HZ) - unix_s)


@pytest.mark.parametrize("factor", [1 / 8, 2])
def test_the_epochs_of_a_series_have_its_rate_across_a_move_and_a_change_of_agent(factor):
    bench = Rearmed()

    async def story():
        bench.hz = factor * RATE_HZ
        taking = asyncio.create_task(bench.arm())
        await asyncio.sleep(10)
        assert len(bench.map.current.frame_times) == 1
        await bench.change(set={"jet_um": 5.0})
        bench.world.kill("agent0")
        await asyncio.sleep(5)
        bench.world.start("agent0")
        await asyncio.sleep(40)
        assert {it.rate_hz for it in bench.map.epochs if it.run == 1} == {None}
        rates = [it.rate_hz for it in bench.map.epochs if it.run == 2]
        assert rates == pytest.approx([bench.hz] * len(rates), rel=0.03)
        assert max(bench.dating_errors_s()) <= MAX_ERROR_S
        taking.cancel()

    bench.run(story)


@pytest.mark.parametrize("away_s", [0, 20])
@pytest.mark.parametrize("factor", [0.8, 0.9, 1.06])
def test_an_epoch_gets_its_rate_though_the_agents_are_lost_before_they_have_measured_it(factor, away_s):
    bench = Rearmed()

    async def story():
        bench.hz = factor * RATE_HZ
        taking = asyncio.create_task(bench.arm())
        while bench.map.current.run < 2:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.4)
        agents = [it.name for it in bench.cluster.nodes("agent")]
        for name in agents:
            bench.world.kill(name)
        await asyncio.sleep(away_s)
        for name in agents:
            bench.world.start(name)
        await asyncio.sleep(20)
        rates = [it.rate_hz for it in bench.map.epochs if it.run == 2 and it.kind == "steady"]
        assert rates == pytest.approx([bench.hz] * len(rates), rel=0.03)
        assert rates
        taking.cancel()

    bench.run(story)


def test_a_rate_that_changes_within_a_series_begins_an_epoch_and_leaves_earlier_times_alone():
    bench = Rearmed()

    async def story():
        bench.hz = RATE_HZ
        taking = asyncio.create_task(bench.arm())
        await asyncio.sleep(40)
        bench.hz = RATE_HZ / 4
        await asyncio.sleep(20)
        old, new = (it for it in bench.map.epochs if it.run == 2)
        assert (old.rate_hz, new.kind, new.setting) == (None, "steady", old.setting)
        assert new.rate_hz == pytest.approx(bench.hz, rel=0.03)
        assert max(bench.dating_errors_s()) <= MAX_ERROR_S + 0.05  # A reading is made every 30 ms.
        taking.cancel()

    bench.run(story)


def test_a_recorded_series_has_the_declared_rate_whatever_was_measured_before():
    bench = Rearmed()

    async def story():
        bench.hz = RATE_HZ / 8
        taking = asyncio.create_task(bench.arm())
        await bench.until(lambda: bench.map.current.rate_hz)
        taking.cancel()
        live = bench.instrument.extra
        bench.instrument.extra = lambda it: replace(live(it), recorded=it.id == "2")
        bench.instrument.restart()
        await asyncio.sleep(2)
        assert (bench.map.current.run, bench.map.current.rate_hz) == (3, None)

    bench.run(story)


def epochs_of(pieces, declared_hz=400.0, inherited=None):
    """The epochs for stretches of (seconds, Hz), their total duration, and the worst error of a clock time.

    `inherited` is an open epoch that began at time 0, and the time at which it is taken over.
    """
    epoch, time = inherited or (None, 0.0)
    seconds, rates = np.array([(time, declared_hz), *pieces]).T
    times, counts = seconds.cumsum(), (seconds * rates).cumsum()
    mark, random, seen = Watermark(1, int(counts[0]), int(counts[0]), 0.0, 0), Random(0), []
    headers = SimpleNamespace(opened=lambda epoch, _: epoch)
    timeline = Timeline(InstrumentConfig("a:1"), 1, epoch, mark, Dating(lambda: time, declared_hz), headers)
    if not epoch:
        timeline.begin(STEADY)
    while (time := time + random.uniform(0.03, 0.04)) < times[-1]:
        before, captured = timeline.counts.captured, int(np.interp(time, times, counts))
        timeline.counts.add(Span(time, time), captured)
        if timeline.date(before, RUNNING):
            timeline.make_room_for_dates()
        timeline.advance(before)
        seen += [(before, time)] * (captured > before)
    timeline.end()
    epochs = [replace(it, rate_hz=it.rate_hz or declared_hz) for it in timeline.take_unwritten()]
    error_s = max(
        abs(unix_time_of(it.frame_times, frame, it.rate_hz) - unix_s)
        for it in epochs
        for frame, unix_s in [(mark.frame - 1, times[0]), *seen]
        if it.first_frame <= frame < it.end_frame
    )
    return epochs, sum((it.end_frame - it.first_frame) / it.rate_hz for it in epochs), error_s


def stall_and_catch_up(random):
    stall_s = random.uniform(0.2, 3)
    return (random.uniform(1, 30), 400), (stall_s, 0), (stall_s, 800)


UNEVEN = {
    "rows with pauses of about 2 s": lambda random: ((3, 400), (random.uniform(1.9, 2.1), 0)),
    "bursts at random": lambda random: ((random.uniform(0.1, 3), 400), (random.uniform(0.1, 1.9), 0)),
    "a busy sender": stall_and_catch_up,
}


@pytest.mark.parametrize("pattern", UNEVEN)
def test_uneven_frames_begin_no_epoch_and_keep_their_clock_times(pattern):
    for random in map(Random, range(3)):
        epochs, _, error_s = epochs_of([piece for _ in range(80) for piece in UNEVEN[pattern](random)])
        assert len(epochs) == 1
        assert error_s <= MAX_ERROR_S + 0.05


@pytest.mark.parametrize("slow_s", [3, 10, 20])
def test_the_rate_of_a_slow_start_does_not_stay_with_the_epoch(slow_s):
    epochs, duration_s, error_s = epochs_of([(slow_s, 335), (300 - slow_s, 400)], declared_hz=50.0)
    assert (len(epochs), duration_s) == (1, pytest.approx(300, rel=0.03))
    assert error_s <= MAX_ERROR_S + 0.05


def test_a_successors_first_measurement_moves_no_clock_time_of_the_hour_before():
    inherited = replace(STEADY, frame_times=((0, 0.0),)), 3600.0
    epochs, duration_s, error_s = epochs_of([(20, 350), (40, 400)], inherited=inherited)
    assert (len(epochs), duration_s) == (1, pytest.approx(3660, abs=3))
    assert error_s <= MAX_ERROR_S + 0.05


def train(length_s, period_s):
    """One train and its gap, at a mean of 400 Hz."""
    return [(length_s, 400 * period_s / length_s), (period_s - length_s, 0)]


@pytest.mark.parametrize(("length_s", "period_s"), [(0.3, 2.5), (1, 5), (3, 8), (10, 60), (40, 50)])
def test_trains_that_lie_far_apart_keep_their_declared_mean_rate(length_s, period_s):
    epochs, duration_s, error_s = epochs_of(train(length_s, period_s) * 12)
    assert (len(epochs), duration_s) == (1, pytest.approx(12 * period_s, rel=0.01))
    assert error_s <= MAX_ERROR_S + 0.04 * period_s / length_s  # The frames of one reading.


@pytest.mark.parametrize("seed", range(5))
def test_bursts_at_uneven_times_keep_their_declared_mean_rate(seed):
    random = Random(seed)
    _, duration_s, _ = epochs_of([it for _ in range(60) for it in ((1, 2800), (random.uniform(2, 10), 0))])
    assert duration_s == pytest.approx(60 * 7, rel=0.05)


@pytest.mark.parametrize("break_s", [20, 600])
def test_a_break_between_trains_does_not_change_their_rate(break_s):
    epochs, duration_s, _ = epochs_of([*train(1, 5) * 30, (break_s, 0), *train(1, 5)])
    assert (len(epochs), duration_s) == (1, pytest.approx(31 * 5, rel=0.01))


def test_trains_keep_their_duration_when_the_detector_goes_on_without_gaps():
    epochs, _, _ = epochs_of([*train(1, 5) * 30, (60, 2000)])
    assert [it.rate_hz for it in epochs] == [400, pytest.approx(2000, rel=0.03)]


def test_a_break_that_happens_to_make_up_for_a_faster_detector_is_no_gap_between_trains():
    _, duration_s, _ = epochs_of([(100, 800), (100, 0), (100, 800)])
    assert duration_s == pytest.approx(200, rel=0.03)


def test_a_rate_from_a_poor_first_second_gives_way_to_a_better_measurement():
    """In that second the readings fall 40 ms behind, which gives 769 Hz. Each later one is up to 45 ms old."""
    random = Random(0)

    def count_at(time):
        late_s = 0.0388 * time if time < 1.1 else random.uniform(0, 0.045)
        return int(time // 4.5), int(800 * max(time % 4.5 - late_s, 0))

    rates = rates_of(count_at, 20, declared_hz=1000.0)
    assert next(filter(None, rates.values())) == pytest.approx(769, abs=3)
    assert all(hz == pytest.approx(800, rel=0.02) for time, hz in rates.items() if time > 4.2)


@pytest.mark.parametrize("stall_s", [0.2, 0.7, 3.0])
@pytest.mark.parametrize("stalls", ["the counter", "the agent"])
def test_readings_that_stall_do_not_spoil_the_rate(monkeypatch, stalls, stall_s):
    bench, read, due = Bench(agents=1, counter_lag_s=0.045), Devices.read_counter, []
    bench.check = lambda: None  # The instrument's truth knows only the declared rate.
    bench.instrument.extra = lambda it: replace(it, captured=it.captured * 4 // 5) if it.id == "1" else it

    def taken():
        run, captured, time_s = Bench.taken(bench)
        return run, captured * 4 // 5 if run == 2 else captured, time_s

    bench.taken = taken

    async def stalling(*arguments):
        listed = await read(*arguments)
        if due and due.pop():
            await asyncio.sleep(stall_s)
        return listed

    async def story():
        bench.instrument.restart()
        for _ in range(3):
            await asyncio.sleep(0.6)
            if stalls == "the agent":
                due.append(True)
            else:
                bench.world.pause("instrument")
            await asyncio.sleep(stall_s)
            bench.world.resume("instrument")
        await asyncio.sleep(0.6)
        assert bench.map.current.rate_hz == pytest.approx(0.8 * RATE_HZ, rel=0.03)

    monkeypatch.setattr(Devices, "read_counter", stalling)
    bench.run(story)


@pytest.mark.parametrize("factor", [1.5, 3])
def test_a_faster_detector_is_measured_although_its_count_waits_for_slow_lanes(factor):
    bench = Bench(agents=1, lane=False, counter_lag_s=0.045)
    bench.check = lambda: None  # The instrument's truth knows only the declared rate.
    bench.instrument.extra = lambda it: replace(it, captured=int(it.captured * factor))

    async def lane(host):
        log = LogClient(host, bench.cluster.nodes("edge"))
        while True:
            frame = int(factor * bench.instrument.armings[0].captured(bench.world.now() - 0.3))
            await log.save(frame_records(np.array([frame]), hit=False))
            await asyncio.sleep(0.05)

    async def story():
        bench.world.start("lane", lane)
        await asyncio.sleep(9)
        rates = [(it.kind, it.rate_hz) for it in bench.map.epochs]
        assert rates == [("steady", pytest.approx(factor * RATE_HZ, rel=0.02))]

    bench.run(story)


def test_a_starved_agents_few_readings_give_no_rate_by_chance():
    for seed in range(300):
        random, rate, time = Random(seed), FrameRate(200), 0.0
        while time < 3:
            time += 0.025 + random.expovariate(1 / 0.08)
            captured = int(200 * time)
            time += random.expovariate(1 / 0.08)
            rate.note(1, captured, time)
            assert rate.hz == pytest.approx(200, rel=0.05), seed


def test_the_wait_for_each_run_does_not_make_short_series_look_faster():
    bench = Bench(agents=1)

    async def story():
        for node in bench.cluster.nodes("edge"):
            bench.world.disks[node.name].sync_s = 0.06
        for _ in range(20):
            bench.instrument.restart()
            await asyncio.sleep(0.3)
            bench.instrument.end()
            await asyncio.sleep(0.2)
        await asyncio.sleep(1)
        assert {it.rate_hz for it in bench.map.epochs} == {None}

    bench.run(story)


def test_an_epoch_that_follows_a_closed_one_on_an_old_count_keeps_its_clock_times():
    """As when an agent wakes from a pause, and carries out a reindexing before it has read the counter."""
    time, headers = 0.0, SimpleNamespace(opened=lambda epoch, _: epoch)
    mark = Watermark(1, 0, 0, 0.0, 0)
    timeline = Timeline(InstrumentConfig("a:1"), 1, None, mark, Dating(lambda: time, 400.0), headers)
    timeline.begin(STEADY)
    time = 1.0
    timeline.counts.add(Span(time, time), 400)
    timeline.date(0, RUNNING)
    timeline.advance(380)
    time = 5.0
    timeline.end()
    timeline.begin(STEADY)
    assert timeline.epoch.frame_times == ((380, 0.95),)
