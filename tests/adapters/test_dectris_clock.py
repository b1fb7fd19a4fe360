"""The dates of images, from the detector's clock. No cluster: a register of series is told of arrivals."""

import asyncio
import math
from random import Random

import pytest

from beamloop.adapters.dectris.simplon import clock_at
from beamloop.adapters.gateway.clock import ClockReading
from beamloop.adapters.gateway.counter import Counter
from beamloop.adapters.gateway.lateness import Lateness
from beamloop.adapters.gateway.protocol import ReportSightings, Sighting
from beamloop.adapters.gateway.series import SeriesRegister
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.errors import Unreachable
from beamloop.sim.virtual import World
from tests.adapters.simplon import serving_time


class Gateway:
    """It has been reading the detector's clock since a second before `began`. `clock` gives that at a true time."""

    def __init__(self, lag_s=0.25, began=0.0, clock=lambda time: 1e9 + time):
        self.stream, self.clock, self._read_at = Lateness(lag_s), clock, began - 1
        self.register, self.origin = SeriesRegister(self.stream, Random(0), None, began), None

    def tell(self, lane, number, time_s, now, began=0.0):
        """The counter's reading after an image of the series that began then."""
        self._read_clock_until(now)
        sighting = Sighting(
            "a/1", images=1, numbers=(number,) * 2, times_s=(time_s,) * 2, series_date_s=self.clock(began)
        )
        self.register.note(ReportSightings(lane, [sighting], drained=False), now)
        return next(iter(self.register.read(now)), None)

    def error_s(self, began, time_s, now):
        """The earliest that an image is believed to have been taken, less the truth."""
        self._read_clock_until(now)
        if not time_s:
            self.origin = self.stream.begin(time_s, self.clock(began), now, in_turn=True)
        self.stream.note(self.origin, time_s, -math.inf, now)
        return self.origin.taken_after(time_s) - began - time_s

    def _read_clock_until(self, now):
        while (sent := self._read_at + 0.17) + 0.002 <= now:
            self.stream.clock.note(ClockReading(self.clock(sent + 0.001), 0.001), sent, sent + 0.002)
            self._read_at = sent


@pytest.mark.parametrize("uptime_s", [1.0, 1e6])
@pytest.mark.parametrize("clock_pace", [1, 1 - 1e-4, 1 + 1e-4])
def test_a_punctual_stream_is_never_late_however_long_it_runs_and_whatever_the_clock(uptime_s, clock_pace):
    gateway, random = Gateway(0.1, uptime_s), Random(1)
    for number in range(20_000):
        now = uptime_s + number / 10 + random.uniform(0, 0.01)
        series = gateway.tell(0, number, clock_pace * number / 10, now, uptime_s)
    assert (series.captured, series.late_below, series.warnings) == (20_000, 0, ())


@pytest.mark.parametrize("wall_pace", [1 - 4e-4, 1, 1 + 4e-4])
@pytest.mark.parametrize("tick_pace", [1 - 1e-4, 1 + 1e-4])
@pytest.mark.parametrize("delay_s", [0, 0.5])
def test_a_constant_delay_is_known_for_hours_though_clocks_drift(delay_s, tick_pace, wall_pace):
    gateway, random = Gateway(clock=lambda time: 1e9 + wall_pace * time), Random(0)
    for second in range(2 * 3600):
        error_s = gateway.error_s(0.0, tick_pace * second, second + delay_s + random.uniform(0.001, 0.005))
        assert error_s + (tick_pace - 1) * second == pytest.approx(0, abs=0.02)


@pytest.mark.parametrize("step_s", [-3600, -1, -0.3, 0.3, 1, 3600])
@pytest.mark.parametrize("delay_s", [0.01, 1.5])
def test_a_clock_that_is_set_hides_no_delay_and_dates_later_series_exactly(delay_s, step_s):
    gateway = Gateway(clock=lambda time: 1e9 + time + step_s * (time > 5.03))
    for began in (row * 0.25 for row in range(40)):
        errors_s = [gateway.error_s(began, it / 100, began + it / 100 + delay_s) for it in range(20)]
        assert max(errors_s) <= 0.001
        assert 3.5 < began < 6.5 or min(errors_s) > -0.02


def after_a_burst(seed, most_hz, stalls, break_s=0.0):
    """The error of each image's date. The link loses 0.9 ms an image, in so many stalls a second."""
    random, gateway, free_at = Random(seed), Gateway(), 0.0
    for began, rate_hz, count in (0.0, 300, 900), (3.0 + break_s, 100, 4000):
        for time_s in (number / rate_hz for number in range(count)):
            stall_s = random.expovariate(stalls / 0.09) if random.random() < stalls / 100 else 0.0
            sent_at = max(free_at + stall_s, began + time_s)
            free_at = sent_at + 1 / most_hz
            yield gateway.error_s(began, time_s, sent_at + random.uniform(0.001, 0.004))


@pytest.mark.parametrize(("most_hz", "break_s"), [(110, 0.0), (180, 1.0)])
@pytest.mark.parametrize("stalls", [20, 4, 1, 0.3])
def test_a_backlog_that_wanders_or_drains_is_dated_exactly(stalls, most_hz, break_s):
    for seed in range(3):
        assert max(map(abs, after_a_burst(seed, most_hz, stalls, break_s))) < 0.02


def test_triggers_are_punctual_though_a_receiver_is_gone_and_their_second_image_comes_first():
    gateway = Gateway()
    gateway.register.note(ReportSightings(9, [], drained=True), 0.0)
    for second in range(10, 20):
        for lane, within in (0, 1), (1, 0):
            gateway.tell(
                lane, 2 * (second - 10) + within, second + within / 1000, second + 0.005 + lane / 500
            )
        for lane in 0, 1:
            gateway.register.note(ReportSightings(lane, [], drained=True), second + 0.9)
        (series,) = gateway.register.read(second + 0.9)
    assert (series.captured, series.late_below) == (20, 0)


def test_one_wild_timestamp_does_not_hide_later_lateness():
    gateway = Gateway()
    for number in range(900):
        now = number / 100 + 2 * (number >= 800)
        series = gateway.tell(0, number, 1e9 if number == 200 else number / 100, now)
        assert number != 799 or not series.behind_s
    assert series.late_below == 900


def test_an_image_that_arrives_before_its_date_undates_its_series():
    gateway = Gateway()
    for number in range(300):
        series = gateway.tell(0, number, number / 50, 1 + number / 100)
    assert series.misjudged and series.behind_s > 1000
    assert "does not fit" in series.warnings[0]


@pytest.mark.parametrize(
    ("images", "link_hz"), [(50, 500), (200, 500), (100, 90), (100, 105), (100, 150), (100, 700)]
)
@pytest.mark.parametrize("stalled_until", [0.0, 0.5, 1.0, 3.3])
def test_bursts_that_the_link_draws_out_or_holds_up_are_dated_exactly(images, link_hz, stalled_until):
    random, gateway, free_at = Random(0), Gateway(), stalled_until
    for time_s in (burst + number / 1000 for burst in range(20) for number in range(images)):
        free_at = max(free_at, time_s) + 1 / link_hz
        assert abs(gateway.error_s(0.0, time_s, free_at + random.uniform(0, 0.002))) < 0.02


@pytest.mark.parametrize("break_s", [0.1, 0.4])
@pytest.mark.parametrize(("rate_hz", "first_s"), [(100, 0.08), (20, 0.03), (100, 0.2)])
def test_rows_whose_first_images_are_a_little_slower_stay_punctual(rate_hz, first_s, break_s):
    random, gateway = Random(0), Gateway()
    for began in (row * (1 + break_s) for row in range(20)):
        for time_s in (number / rate_hz for number in range(rate_hz)):
            now = began + time_s + max(first_s - time_s / 2, 0) + random.uniform(0.001, 0.004)
            assert abs(gateway.error_s(began, time_s, now)) < 0.02


@pytest.mark.parametrize("seed", [2, 10, 124, 320, 336, 393, 620])
def test_a_backlog_that_wanders_over_short_rows_does_not_pass_for_punctual(seed):
    """Rows of 2 s, on a link that stalls once and then barely keeps up."""
    random, gateway, free, until = Random(seed), Gateway(), 0, 0
    for row, number in ((row, number) for row in range(11) for number in range(100)):
        taken = row * 2.01 + (time_s := number / 50)
        free = max(free, 4) if taken > 3 else free
        if free >= until:
            pace, until = 0.9 * (1 + random.uniform(-0.4, 0.4)), free + 1.5
        free = max(free, taken) + 1 / (50 * (pace if taken > 3 else 10))
        assert abs(gateway.error_s(row * 2.01, time_s, free + random.uniform(0, 0.002))) < 0.02


@pytest.mark.parametrize("lag_s", [0.25, 0.5])
@pytest.mark.parametrize("stall_s", [0.15, 2.0])
def test_a_stall_adds_to_a_constant_delay_that_the_lag_declares(lag_s, stall_s):
    gateway, delay_s = Gateway(lag_s), 0.8 * lag_s
    for number in range(201):
        series = gateway.tell(0, number, number / 100, number / 100 + delay_s + stall_s * (number == 200))
    assert (series.captured, series.late_below) == (201, 201)
    assert lag_s + series.behind_s >= delay_s + stall_s


@pytest.mark.parametrize("paused_at", [0.53, 0.47])
def test_a_short_series_does_not_speak_for_those_that_came_after_a_pause(paused_at):
    gateway, woke_at = Gateway(), 2.5
    for time_s in (number / 100 for number in range(50)):
        gateway.error_s(0.0, time_s, time_s if time_s < paused_at else woke_at)
    assert all(gateway.error_s(0.6 + row / 20, 0.0, woke_at + row / 1000) <= 0 for row in range(6))


@pytest.mark.parametrize("answer_s", [0.002, 0.03, 0.08])
@pytest.mark.parametrize("phase_s", [0.0, 0.07, 0.14])
def test_a_clock_of_whole_seconds_is_read_closely_however_long_an_answer_takes(answer_s, phase_s):
    world = World(0)
    cluster = Cluster(DetectorConfig("g", 100), InstrumentConfig("gateway:1"), IndexingConfig("c"), ())

    async def read_clock():
        await asyncio.sleep(answer_s)
        return ClockReading(math.floor(1e9 + phase_s + world.now()), 1.0)

    async def story():
        counter = Counter(host := world.host("gateway"), cluster, 0, [], None, None)
        reading = asyncio.create_task(counter.keep_reading_clock(read_clock))
        await asyncio.sleep(30)
        reading.cancel()
        now = host.now()
        earliest = counter._stream.clock.earliest(1e9 + phase_s + world.now(), likely_after=0, before=now)
        assert now - answer_s - 0.04 <= earliest <= now

    world.run(story())


def read_once(value):
    async def read(address):
        async with clock_at(address) as read_clock:
            return await read_clock()

    with serving_time(lambda: value) as address:
        return asyncio.run(read(address))


@pytest.mark.parametrize(
    ("value", "reading"),
    [
        ("2023-10-03T17:47:49.434+02:00", (1696348069.434, 0.001)),
        ("2023-10-03T16:47:49+01:00", (1696348069, 1)),
        ("2023-10-03T15:47:49Z", (1696348069, 1)),
        ("2023-10-03T15:47:49.000000000Z", (1696348069, 1e-6)),
    ],
)
def test_simplons_time_is_read_with_its_resolution(value, reading):
    assert read_once(value) == reading


@pytest.mark.parametrize("value", [None, 7, "noon"])
def test_an_answer_without_a_time_names_the_address_and_the_option(value):
    with pytest.raises(Unreachable, match=r"status/time gives no time.*--simplon"):
        read_once(value)


@pytest.mark.parametrize(("tick_pace", "delay_s"), [(1 - 1e-4, 0.0), (1 + 1e-4, 0.3)])
def test_a_gateway_that_joins_a_long_series_takes_no_drift_for_a_delay(tick_pace, delay_s):
    first, second = Gateway(), Gateway(began=3000.0)
    for number in range(3000):
        first.tell(0, number, tick_pace * number, number + 0.002)
    second.register = SeriesRegister(second.stream, Random(0), first.register.copy(), 3000.0)
    for number in range(3000, 3010):
        series = second.tell(0, number, tick_pace * number, number + 0.002 + delay_s)
    assert series.captured == 3010 and bool(series.behind_s) == bool(delay_s)
