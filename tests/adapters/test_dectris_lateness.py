"""Streams that are late, or only look so, through a whole cluster in virtual time."""

import asyncio

import pytest
from msgspec.structs import replace

from beamloop.adapters.gateway.clock import ClockReading
from beamloop.errors import Unreachable
from beamloop.model.clock_time import unix_time_of
from tests.adapters.stream2 import date_of, end, image, start
from tests.adapters.test_dectris import BLANK, RATE_HZ, Beamline, harm
from tests.adapters.test_dectris_stopping import Stoppable


class NarrowLink:
    """It carries at most `most_hz` messages a second, each after `delay_s`. `taken` has the truth of each image."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.most_hz, self.delay_s, self.free_at, self.taken = 1e6, 0.0, 0.0, []
        self.clock, self.resolution_s = CLOCKS["right"], 0.001  # The detector's time at a true time.
        self.dated = self.answers = (
            True  # Whether its images have a `series_date`, and SIMPLON tells the time.
        )

    async def read_clock(self):
        await asyncio.sleep(0.002)
        if not self.answers:
            raise Unreachable("SIMPLON does not answer.")
        return ClockReading(
            self.clock(self.world.now()) // self.resolution_s * self.resolution_s, self.resolution_s
        )

    def send(self, message):
        self.queue.append((self.world.now() + self.delay_s, message))

    async def series(self, count, rate_hz=RATE_HZ):
        self.taken.append(taken := [])
        self.send(start(series := len(self.taken), number_of_images=count))
        began = self.world.now()
        date = date_of(self.clock(began)) if self.dated else None
        for number in range(count):
            await asyncio.sleep(began + number / rate_hz - self.world.now())
            taken.append((self.world.now(), self.jet_um))
            self.send(image(number, BLANK, self.world.now() - began, series, series_date=date))
        self.send(end(series))

    def steady(self):
        return [it for it in self.results if it.kind == "steady" and it.edge.coverage.captured]

    def under_another_setting(self):
        return sum(
            jet_um != it.setting["jet_um"]
            for it in self.steady()
            for _, jet_um in self.taken[it.run - 1][it.first_frame : it.end_frame]
        )

    async def _fetch(self):
        due = max(self.free_at, self.queue[0][0]) if self.queue and not self.stalled else 1e9
        if due > self.world.now() + 0.01:
            await asyncio.sleep(0.01)
            return []
        self.free_at, (_, message) = (
            max(due, self.world.now() - 0.01) + 1 / self.most_hz,
            self.queue.popleft(),
        )
        await asyncio.sleep(max(due - self.world.now(), 0) + self.world.random.uniform(0.001, 0.004))
        return [message]


class Narrow(NarrowLink, Beamline):
    pass


class StoppableNarrow(NarrowLink, Stoppable):
    pass


@pytest.mark.parametrize(("cause", "most_hz"), [("restart", 104), ("burst", 110), ("burst", 101)])
@pytest.mark.parametrize("stream_delay_s", [None, 0.05])
def test_a_backlog_that_drains_slowly_never_counts_under_the_next_setting(cause, most_hz, stream_delay_s):
    beamline = Narrow(stream_delay_s=stream_delay_s)
    beamline.most_hz = most_hz

    async def story():
        if cause == "burst":
            await beamline.series(300, 300)
        taking = asyncio.create_task(beamline.series(1000))
        await asyncio.sleep(1.5)
        if cause == "restart":
            beamline.world.kill("gateway")
            await asyncio.sleep(2)
            beamline.world.start("gateway")
        await asyncio.sleep(4)
        assert cause == "burst" or beamline.seen.current.kind == "steady"  # So it can still be steered.
        beamline.jet_um = 1.0
        await taking
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0


@pytest.mark.parametrize(("stall_s", "level_s"), [(0.0, 4.0), (0.5, 1.2), (0.2, 3.5)])
def test_a_backlog_that_keeps_the_pace_for_a_while_never_counts_under_the_next_setting(stall_s, level_s):
    """On a busy machine the link loses, for `level_s`, just the tenth that it has to spare."""
    beamline = Narrow()
    beamline.most_hz = 110

    async def story():
        await beamline.series(600, 300)
        taking = asyncio.create_task(beamline.series(1300))
        await asyncio.sleep(5)
        beamline.free_at, beamline.most_hz = beamline.world.now() + stall_s, RATE_HZ
        await asyncio.sleep(stall_s + level_s)
        beamline.most_hz, beamline.jet_um = 110, 1.0
        await taking
        await beamline.until(lambda: not beamline.queue)
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0


@pytest.mark.parametrize(
    ("images", "most_hz", "next_after_s"),
    [(50, 1e6, 0.15), (1, 1e6, 0.15), (10, 115, 2.0), (10, 115, 0.15), (30, 105, 2.0)],
)
def test_a_short_series_that_was_held_up_never_counts_under_the_next_setting(images, most_hz, next_after_s):
    beamline = Narrow()

    async def story():
        await beamline.series(100)
        await asyncio.sleep(1)
        beamline.stalled, beamline.most_hz = True, most_hz
        await beamline.series(images)
        beamline.jet_um = 1.0
        await asyncio.sleep(2)
        beamline.stalled = False
        await beamline.until(lambda: not beamline.queue)
        await asyncio.sleep(next_after_s)
        beamline.most_hz = 1e6
        await beamline.series(500)
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0
    assert beamline.steady()[-1].edge.coverage.captured > 100


@pytest.mark.parametrize(
    ("most_hz", "dated"), [(70, False), (70, True), (100, True), (104, True), (100, False)]
)
def test_a_backlog_that_grows_over_many_short_series_never_counts_under_the_next_setting(most_hz, dated):
    beamline = Narrow()
    beamline.dated = dated

    async def rows():
        for _ in range(60):
            await beamline.series(5)
            await asyncio.sleep(0.01)

    async def story():
        await beamline.series(200)
        beamline.most_hz, taking = most_hz, asyncio.create_task(rows())
        await asyncio.sleep(2.5)
        beamline.jet_um = 1.0
        await taking
        await asyncio.sleep(6)
        assert sum(it.edge.coverage.included for it in beamline.results) == 500

    beamline.run(story)
    assert beamline.under_another_setting() == 0


CLOCKS = {
    "right": lambda time: time + 1e9,
    "standing": lambda _: 1e9,
    "whole seconds": lambda time: int(time) + 1e9,
    "set back": lambda time: time + 1e9 - 3600 * (time > 6),
    "set forward": lambda time: time + 1e9 + 3600 * (time > 6),
}


@pytest.mark.parametrize(
    ("clock", "stream_delay_s"),
    [("right", None), ("set back", None), ("set forward", None), *((it, 0.05) for it in CLOCKS)],
)
def test_punctual_short_series_stay_fresh_whatever_their_dates(clock, stream_delay_s):
    beamline = Narrow(stream_delay_s=stream_delay_s)
    beamline.clock = CLOCKS[clock]

    async def story():
        await beamline.series(200)
        for _ in range(30):
            await beamline.series(20)
            await asyncio.sleep(0.05)
            assert not beamline.seen.current.edge.stale
        assert beamline.world.now() > 7
        await beamline.counts_when_final()

    beamline.run(story)
    assert sum(it.edge.coverage.captured for it in beamline.steady() if it.run > 1) == 600


def test_late_images_are_shown_with_their_age_and_fresh_again_once_they_are_punctual():
    beamline = Narrow()

    async def story():
        taking = asyncio.create_task(beamline.series(1000))
        await asyncio.sleep(2)
        beamline.most_hz = 30
        for _ in range(40):
            await asyncio.sleep(0.1)
            shown = beamline.seen.current
            taken_at, _ = beamline.taken[0][shown.first_frame + shown.edge.coverage.captured - 1]
            assert shown.edge.age_s >= beamline.world.now() - taken_at - 0.1  # A result waits for the next.
        assert shown.edge.stale
        beamline.most_hz = 1000
        await asyncio.sleep(2)
        assert not beamline.seen.current.edge.stale
        await taking

    beamline.run(story)
    assert len(beamline.steady()) == 1


def test_a_stream_that_stays_late_by_a_known_time_gets_a_steady_epoch_after_a_move():
    beamline = Narrow()

    async def story():
        taking = asyncio.create_task(beamline.series(900))
        await asyncio.sleep(2)
        beamline.delay_s = 1.0
        await asyncio.sleep(2)
        beamline.jet_um = 1.0
        await taking
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0
    assert beamline.steady()[-1].edge.coverage.captured > 300


@pytest.mark.parametrize(("images", "pause_s"), [(40, 1.0), (20, 0.05), (20, 0.35)])
def test_rows_of_a_chip_go_to_no_transition_while_nothing_moves(images, pause_s):
    beamline = Narrow()

    async def story():
        for _ in range(6):
            await beamline.series(images)
            await asyncio.sleep(pause_s)
        assert await beamline.counts_when_final() == [[images, images]] * 6

    beamline.run(story)
    assert sum(it.edge.coverage.captured for it in beamline.steady()) >= 6 * images * 0.95


def test_a_move_there_and_back_between_two_rows_gives_a_transition():
    beamline = Narrow()

    async def story():
        await beamline.series(40)
        await asyncio.sleep(1)
        beamline.stalled, beamline.jet_um = True, 1.0
        await beamline.series(40)
        beamline.jet_um = 0.0
        await asyncio.sleep(1)
        beamline.stalled = False
        assert await beamline.counts_when_final() == [[40, 40]] * 2

    beamline.run(story)
    assert [it.run for it in beamline.steady()] == [1]


@pytest.mark.parametrize("resolution_s", [0.001, 1.0])
@pytest.mark.parametrize("clock", ["right", "set back", "set forward"])
def test_a_series_that_is_equally_late_throughout_never_counts_under_the_next_setting(clock, resolution_s):
    beamline = Narrow()
    beamline.delay_s, beamline.clock, beamline.resolution_s = 1.5, CLOCKS[clock], resolution_s

    async def story():
        taking = asyncio.create_task(beamline.series(500))
        await asyncio.sleep(4)
        assert beamline.seen.current.edge.age_s >= 1.5
        beamline.jet_um = 1.0
        await taking
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0
    assert [it.setting["jet_um"] for it in beamline.steady()] == [0.0, 1.0]


@pytest.mark.parametrize(
    ("fault", "value", "cause"),
    [
        ("dated", False, "no series_date"),
        ("answers", False, "SIMPLON does not answer"),
        ("clock", CLOCKS["standing"], "not been seen to run"),
    ],
)
@pytest.mark.parametrize("stream_delay_s", [None, 0.6])
def test_an_undated_stream_goes_to_transitions_with_a_warning_unless_its_delay_is_declared(
    stream_delay_s, fault, value, cause
):
    beamline = Narrow(stream_delay_s=stream_delay_s)
    beamline.delay_s = 0.55
    setattr(beamline, fault, value)

    async def story():
        assert (cause in await beamline.alarms()) == (fault != "dated" and not stream_delay_s)
        taking = asyncio.create_task(beamline.series(700))
        await asyncio.sleep(4)
        beamline.jet_um = 1.0
        await taking
        for told in await beamline.alarms(), " ".join(beamline.seen.current.warnings):
            assert (cause in told and "stream_delay_s" in told) == (not stream_delay_s)
        assert await beamline.counts_when_final() == [[700, 700]]

    beamline.run(story)
    assert beamline.under_another_setting() == 0
    assert [it.setting["jet_um"] for it in beamline.steady()] == [0.0, 1.0] * bool(stream_delay_s)


def test_a_series_is_dated_as_soon_as_the_detector_tells_its_time():
    beamline = Narrow()
    beamline.answers = False

    async def story():
        taking = asyncio.create_task(beamline.series(2500))
        await asyncio.sleep(5)
        assert beamline.seen.current.kind == "transition"
        for beamline.answers, seconds in (True, 3), (False, 15):
            await asyncio.sleep(seconds)
            shown = beamline.seen.current
            assert (shown.kind, shown.edge.stale, shown.warnings) == ("steady", False, ())
        await taking

    beamline.run(story)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_declared_delay_does_not_cover_a_backlog_that_the_gateway_has_caused(fault):
    beamline = Narrow(stream_delay_s=0.05)
    beamline.most_hz = 400

    async def story():
        await beamline.series(100)
        await asyncio.sleep(1)
        undo = harm(beamline.world, fault, "gateway")
        taking = asyncio.create_task(beamline.series(900))
        await asyncio.sleep(2)
        beamline.jet_um = 1.0
        await asyncio.sleep(2)
        undo()
        beamline.free_at = beamline.world.now() + 0.1  # Its sockets seem empty at first.
        await taking
        assert ("joined this series midway" in await beamline.alarms()) == (fault == "kill")
        await asyncio.sleep(0.5)
        await beamline.series(100)
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0
    assert beamline.steady()[-1].setting["jet_um"] == 1.0


def test_a_late_series_at_another_rate_has_its_own_rate_and_clock_time():
    beamline = Narrow()
    beamline.most_hz = 150

    async def story():
        beamline.world.kill("agent")
        await beamline.series(20)
        await asyncio.sleep(10)
        beamline.world.start("agent")
        await asyncio.sleep(5)
        await beamline.series(1200, rate_hz=400)
        await beamline.until(lambda: not beamline.queue)
        await beamline.counts_when_final()

    beamline.run(story)
    first, *_, last = (it for it in beamline.results if it.edge.coverage.captured)
    assert first.began_unix_s == pytest.approx(beamline.taken[0][0][0], abs=0.1)
    assert last.rate_hz == pytest.approx(400, rel=0.02)
    assert any(it.startswith("rate: ") for it in last.warnings)


def test_images_that_overtake_each_other_in_a_backlog_have_the_clock_times_of_their_exposures():
    beamline = Narrow()
    beamline.most_hz = 0.6 * RATE_HZ

    async def story():
        taking = asyncio.create_task(beamline.series(6 * RATE_HZ))
        await asyncio.sleep(5.9)
        queue = beamline.queue
        for place in range(1, len(queue) - 1, 7):
            queue[place], queue[place + 1] = queue[place + 1], queue[place]
        await taking
        await beamline.until(lambda: not beamline.queue)
        await beamline.counts_when_final()

    beamline.run(story)
    dated = [
        unix_time_of(it.frame_times, frame, it.rate_hz or RATE_HZ)
        for it in beamline.results
        for frame in range(it.first_frame, it.end_frame)
    ]
    assert dated == pytest.approx([unix_s for unix_s, _ in beamline.taken[0]], abs=0.5)


@pytest.mark.parametrize("counter_lag_s", [0.2, 1.0])
def test_a_gateway_that_is_stopped_while_a_backlog_drains_slowly_reads_all_of_it(counter_lag_s):
    beamline = StoppableNarrow()
    instrument = replace(beamline.cluster.instrument, counter_lag_s=counter_lag_s)
    beamline.cluster = replace(beamline.cluster, instrument=instrument)
    beamline.most_hz = 105

    async def story():
        taking = asyncio.create_task(beamline.series(3000))
        await asyncio.sleep(2)
        beamline.free_at = beamline.world.now() + 0.8
        await asyncio.sleep(1.5)
        await beamline.stop()
        assert beamline.dropped < 15
        taking.cancel()

    beamline.run(story)


@pytest.mark.parametrize("stream_delay_s", [None, 0.05])
@pytest.mark.parametrize("seed", [0, 2, 12])
def test_a_gateway_that_keeps_up_with_short_series_stops_at_once(caplog, stream_delay_s, seed):
    beamline = StoppableNarrow(seed=seed, stream_delay_s=stream_delay_s)
    beamline.dated = not stream_delay_s

    async def rows():
        while True:
            await beamline.series(20)

    async def story():
        taking = asyncio.create_task(rows())
        await asyncio.sleep(2)
        assert await beamline.stop() < 1
        taking.cancel()

    beamline.run(story)
    assert "behind" not in caplog.text


UNSEEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It arrives just like a series that was armed later."
)


@pytest.mark.parametrize("most_hz", [5 * RATE_HZ, pytest.param(RATE_HZ, marks=UNSEEN)])
def test_an_undated_series_that_is_held_up_from_its_start_does_not_count_under_the_next_setting(most_hz):
    beamline = Narrow(stream_delay_s=0.05)

    async def story():
        beamline.stalled, beamline.most_hz = True, most_hz
        await beamline.series(200)
        beamline.jet_um = 1.0
        await asyncio.sleep(1)
        beamline.stalled = False
        assert await beamline.counts_when_final() == [[200, 200]]

    beamline.run(story)
    assert beamline.under_another_setting() == 0
