"""Streams that are late, or only look so, through a whole cluster in virtual time."""

import asyncio
from datetime import UTC, datetime
from random import Random

import pytest

from beamloop.adapters.dectris.lateness import Lateness
from beamloop.adapters.dectris.protocol import ReportSightings, Sighting
from beamloop.adapters.dectris.series import SeriesBook
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import BLANK, RATE_HZ, Beamline
from tests.adapters.test_dectris_stopping import Stoppable


class NarrowLink:
    """It carries at most `most_hz` messages a second, each after `delay_s`. `taken` has the truth of each image."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.most_hz, self.delay_s, self.free_at, self.taken = 1e6, 0.0, 0.0, []
        self.clock = None  # Turns the true time into the detector's. None: its images have no `series_date`.

    def send(self, message):
        self.queue.append((self.world.now() + self.delay_s, message))

    async def series(self, count, rate_hz=RATE_HZ):
        self.taken.append(taken := [])
        self.send(start(series := len(self.taken), number_of_images=count))
        began = self.world.now()
        dated = (
            {"series_date": datetime.fromtimestamp(round(self.clock(began), 3), UTC)} if self.clock else {}
        )
        for number in range(count):
            await asyncio.sleep(began + number / rate_hz - self.world.now())
            taken.append((self.world.now(), self.jet_um))
            self.send(image(number, BLANK, self.world.now() - began, series, **dated))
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
def test_a_backlog_that_drains_slowly_never_counts_under_the_next_setting(cause, most_hz):
    beamline = Narrow()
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


ONLY_THE_BREAKS_GROW = pytest.mark.xfail(
    strict=True, reason="Undated series that keep their pace look like punctual ones with longer breaks."
)


@pytest.mark.parametrize(
    ("most_hz", "dated"),
    [(70, False), (70, True), (100, True), (104, True), pytest.param(100, False, marks=ONLY_THE_BREAKS_GROW)],
)
def test_a_backlog_that_grows_over_many_short_series_never_counts_under_the_next_setting(most_hz, dated):
    beamline = Narrow()
    beamline.clock = (lambda time: time + 1e9) if dated else None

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


@pytest.mark.parametrize("clock", CLOCKS)
def test_punctual_short_series_stay_fresh_whatever_their_dates(clock):
    beamline = Narrow()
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


@pytest.mark.xfail(strict=True, reason="Images that are all equally late look like those of a later arming.")
def test_a_series_that_is_equally_late_throughout_never_counts_under_the_next_setting():
    beamline = Narrow()
    beamline.delay_s = 1.5

    async def story():
        taking = asyncio.create_task(beamline.series(500))
        await asyncio.sleep(4)
        beamline.jet_um = 1.0
        await taking
        await beamline.counts_when_final()

    beamline.run(story)
    assert beamline.under_another_setting() == 0


def test_a_gateway_that_is_stopped_while_a_backlog_drains_slowly_reads_all_of_it():
    beamline = StoppableNarrow()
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


@pytest.mark.parametrize("clock", [None, CLOCKS["right"]])
@pytest.mark.parametrize("seed", [0, 2, 12])
def test_a_gateway_that_keeps_up_with_short_series_stops_at_once(caplog, clock, seed):
    beamline = StoppableNarrow(seed=seed)
    beamline.clock = clock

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


def tell(book, lane, number, time_s, now):
    sighting = Sighting("a/1", images=1, numbers=(number, number), times_s=(time_s, time_s))
    book.note(ReportSightings(lane, [sighting], drained=False), now)


@pytest.mark.parametrize("uptime_s", [1.0, 1e6])
@pytest.mark.parametrize("clock_pace", [1, 1 - 1e-4, 1 + 1e-4])
def test_a_punctual_stream_is_never_late_however_long_it_runs_and_whatever_the_clock(uptime_s, clock_pace):
    book, random = SeriesBook(0.1, Random(0), None, uptime_s), Random(1)
    for number in range(20_000):
        now = uptime_s + number / 10 + random.uniform(0, 0.01)
        tell(book, 0, number, clock_pace * number / 10, now)
        (series,) = book.read(now)
    assert series.captured == 20_000
    assert series.late_below == 10  # Those that were counted only when their pace was known.
    assert series.late_s < 0.9


def after_a_burst(seed, most_hz, stalls, break_s=0.0):
    """For each image of the series that follows: when it was taken, and the earliest that is believed.

    The link loses 0.9 ms an image, in so many stalls a second.
    """
    random, stream, free_at = Random(seed), Lateness(), 0.0
    for began, rate_hz, count in (0.0, 300, 900), (3.0 + break_s, 100, 4000):
        for time_s in (number / rate_hz for number in range(count)):
            stall_s = random.expovariate(stalls / 0.09) if random.random() < stalls / 100 else 0.0
            sent_at = max(free_at + stall_s, began + time_s)
            free_at, now = sent_at + 1 / most_hz, sent_at + random.uniform(0.001, 0.004)
            stream.on_empty(now - 0.02)
            origin = stream.origin if time_s else stream.begin(time_s, None, now)
            stream.note(origin, time_s, now)
            if began:
                yield began + time_s, origin.taken_after(time_s)


@pytest.mark.parametrize("stalls", [20, 4, 1, 0.3])
def test_a_backlog_that_wanders_on_a_link_with_nothing_to_spare_is_never_believed(stalls):
    for seed in range(3):
        assert all(believed < taken + 0.25 for taken, believed in after_a_burst(seed, 110, stalls))


@pytest.mark.parametrize("stalls", [20, 1])
def test_a_stream_that_has_caught_up_with_a_burst_is_believed_again(stalls):
    taken, believed = list(after_a_burst(0, 180, stalls, break_s=1.0))[2000]
    assert believed == pytest.approx(taken, abs=0.02)


def test_triggers_are_punctual_though_a_receiver_is_gone_and_their_second_image_comes_first():
    book = SeriesBook(0.25, Random(0), None, 0.0)
    book.note(ReportSightings(9, [], drained=True), 0.0)
    for second in range(10, 20):
        for lane, within in (0, 1), (1, 0):
            tell(book, lane, 2 * (second - 10) + within, second + within / 1000, second + 0.005 + lane / 500)
        for lane in 0, 1:
            book.note(ReportSightings(lane, [], drained=True), second + 0.9)
        (series,) = book.read(second + 0.9)
    assert (series.captured, series.late_below) == (20, 2)


def test_one_wild_timestamp_does_not_hide_later_lateness():
    book = SeriesBook(0.25, Random(0), None, 0.0)
    for number in range(900):
        now = number / 100 + 2 * (number >= 800)
        tell(book, 0, number, 1e9 if number == 200 else number / 100, now)
        (series,) = book.read(now)
        assert number != 799 or not series.behind_s
    assert series.late_below == 900


def believed_of_bursts(images, link_hz, stalled_until=0.0):
    """For each of 20 bursts at 1 Hz: when its last image was taken, and the earliest that is believed."""
    random, stream, free_at = Random(0), Lateness(), stalled_until
    for burst in range(20):
        for time_s in (burst + number / 1000 for number in range(images)):
            free_at = max(free_at, time_s) + 1 / link_hz
            stream.on_empty((now := free_at + random.uniform(0, 0.002)) - 0.02)
            origin = stream.origin or stream.begin(time_s, None, now)
            stream.note(origin, time_s, now)
        yield time_s, origin.taken_after(time_s)


@pytest.mark.parametrize(("images", "link_hz"), [(50, 500), (100, 700), (200, 500)])
def test_punctual_bursts_that_the_link_draws_out_are_believed(images, link_hz):
    for taken, believed in list(believed_of_bursts(images, link_hz))[1:]:
        assert believed == pytest.approx(taken, abs=0.02)


@pytest.mark.parametrize("link_hz", [90, 105, 150, 700])
@pytest.mark.parametrize("stalled_until", [0.5, 1.0, 3.3])
def test_bursts_that_were_held_up_are_never_dated_late(link_hz, stalled_until):
    assert all(believed < taken + 0.05 for taken, believed in believed_of_bursts(100, link_hz, stalled_until))


LIKE_A_BACKLOG = pytest.mark.xfail(
    strict=True, reason="So slow a start misses the pace for longer than a row keeps it."
)


@pytest.mark.parametrize("break_s", [0.1, 0.4])
@pytest.mark.parametrize(
    ("rate_hz", "first_s"), [(100, 0.08), (20, 0.03), pytest.param(100, 0.2, marks=LIKE_A_BACKLOG)]
)
def test_rows_whose_first_images_are_a_little_slower_stay_punctual(rate_hz, first_s, break_s):
    random, stream = Random(0), Lateness()
    for row in range(20):
        began = row * (1 + break_s)
        for time_s in (number / rate_hz for number in range(rate_hz)):
            now = began + time_s + max(first_s - time_s / 2, 0) + random.uniform(0.001, 0.004)
            stream.on_empty(now - 0.02)
            origin = stream.origin if time_s else stream.begin(time_s, None, now)
            stream.note(origin, time_s, now)
    assert origin.taken_after(0.0) == pytest.approx(began, abs=0.02)


def believed_of_a_wandering_backlog(seed):
    """How many images are dated late, of rows of 2 s on a link that stalls once and then barely keeps up."""
    random, stream, free, until, believed = Random(seed), Lateness(), 0, 0, 0
    for row, number in ((row, number) for row in range(11) for number in range(100)):
        taken = row * 2.01 + (time_s := number / 50)
        free = max(free, 4) if taken > 3 else free
        if free >= until:
            pace, until = 0.9 * (1 + random.uniform(-0.4, 0.4)), free + 1.5
        free = max(free, taken) + 1 / (50 * (pace if taken > 3 else 10))
        now = free + random.uniform(0, 0.002)
        origin = stream.origin if number else stream.begin(time_s, None, now)
        stream.note(origin, time_s, now)
        believed += origin.taken_after(time_s) > taken + 0.3
    return believed


@pytest.mark.parametrize("seed", [2, 10, 124, 320, 336, 393, 620])
def test_a_backlog_that_wanders_over_short_rows_does_not_pass_for_punctual(seed):
    assert believed_of_a_wandering_backlog(seed) == 0


@pytest.mark.parametrize("lag_s", [0.25, 0.5])
@pytest.mark.parametrize("stall_s", [0.15, 2.0])
def test_a_stall_adds_to_a_constant_delay_that_the_lag_declares(lag_s, stall_s):
    book, delay_s = SeriesBook(lag_s, Random(0), None, 0.0), 0.8 * lag_s
    for number in range(201):
        now = number / 100 + delay_s + stall_s * (number == 200)
        tell(book, 0, number, number / 100, now)
        (series,) = book.read(now)
    assert (series.captured, series.late_below) == (201, 201)
    assert lag_s + series.behind_s >= delay_s + stall_s


@pytest.mark.parametrize("paused_at", [0.53, 0.47])
def test_a_short_series_does_not_speak_for_those_that_came_after_a_pause(paused_at):
    stream, origin, woke_at = Lateness(), None, 2.5
    for time_s in (number / 100 for number in range(50)):
        now = time_s if time_s < paused_at else woke_at
        origin = origin or stream.begin(time_s, None, now)
        stream.note(origin, time_s, now)
    waited = []
    for row in range(6):
        waited.append(stream.begin(0.02, None, now := woke_at + row / 1000))
        stream.note(waited[-1], 0.02, now)
    assert stream.on_empty(woke_at + 1)
    assert all(it.taken_after(0.0) <= 0.9 for it in waited)
