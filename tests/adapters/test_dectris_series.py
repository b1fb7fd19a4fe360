"""Each arming is one run with all its images, whichever gateway sees it and whenever. A cluster in virtual time."""

import asyncio
from collections import deque
from functools import partial
from random import Random

import pytest

from beamloop.adapters.dectris.messages import parsing
from beamloop.adapters.gateway import serving
from beamloop.adapters.gateway.clock import ClockReading
from beamloop.adapters.gateway.lateness import Lateness
from beamloop.adapters.gateway.protocol import Arming, BookCopy, Noted, ReportSightings, Sighting
from beamloop.adapters.gateway.series import SeriesRegister
from beamloop.control.series_ids import series_id
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import BLANK, Beamline, frames


class Dealt(Beamline):
    """Each gateway has one socket with a queue of its own."""

    def __init__(self, **options):
        super().__init__(standby=True, **options)
        self.sockets = {"gateway": deque(), "standby": deque()}

    def start_gateway(self, name, first_lane, place=None):
        async def fetch():
            await asyncio.sleep(0.002 if socket else 0.02)
            return [socket.popleft()] if socket else []

        socket, options = self.sockets[name], {"place": place, "first_lane": first_lane}
        options |= {"buffer_bytes": self._buffer_bytes, "read_clock": self.read_clock}
        self.world.start(
            name, partial(serving.run, cluster=self.cluster, sources=[parsing(fetch)], **options)
        )

    async def deal(self, numbers, series):
        for number in numbers:
            await asyncio.sleep(0.02)
            self.sockets[("gateway", "standby")[number % 2]].append(image(number, BLANK, number / 50, series))


@pytest.mark.parametrize("first_images", ["late", "lost"])
def test_a_series_is_counted_from_its_first_image_though_a_later_one_comes_first(first_images):
    beamline = Beamline()

    async def story():
        beamline.queue += frames(*range(300, 320))
        await asyncio.sleep(1)
        beamline.queue += [start(), *frames(*range(300))] * (first_images == "late") + [end()]
        assert await beamline.counts_when_final() == [[320 if first_images == "late" else 20, 320]]

    beamline.run(story)


@pytest.mark.xfail(strict=True, reason="Stream V2 does not say how many images a series had.")
def test_the_last_images_of_a_series_are_captured_though_they_never_arrive():
    beamline = Beamline()

    async def story():
        beamline.queue += [start(number_of_images=10), *frames(*range(7)), end()]
        assert await beamline.counts_when_final() == [[7, 10]]

    beamline.run(story)


@pytest.mark.parametrize("away", ["edge1", "agent"])
def test_no_series_is_dropped_in_an_outage(away):
    beamline = Beamline()

    async def story():
        beamline.world.kill(away)
        for series in range(1, 71):
            beamline.queue += [start(series, number_of_images=1), *frames(0, series=series), end(series)]
            await asyncio.sleep(0.05)
        beamline.world.start(away)
        await beamline.until(lambda: beamline.seen.current and beamline.seen.current.run == 70)
        assert await beamline.counts_when_final() == [[1, 1]] * 70

    beamline.run(story)


def test_a_gateway_that_wakes_with_images_of_many_old_series_adds_them_to_their_runs():
    beamline = Dealt()

    async def story():
        beamline.world.pause("standby")
        await asyncio.sleep(5)
        for series in range(1, 41):
            beamline.sockets["gateway"].append(start(series, number_of_images=3))
            await beamline.deal(range(3), series)
            beamline.sockets["gateway"].append(end(series))
        await asyncio.sleep(2)
        beamline.world.resume("standby")
        assert await beamline.counts_when_final() == [[3, 3]] * 40

    beamline.run(story)


@pytest.mark.parametrize("gets_start", ["gateway", "standby"])
def test_a_series_is_one_run_though_the_agent_turns_from_one_gateway_to_another_that_is_cut_off(gets_start):
    beamline = Dealt()

    async def story():
        cuts = beamline.world.partition(["gateway"], ["standby"])
        await asyncio.sleep(6)
        beamline.sockets[gets_start].append(start())
        await beamline.deal(range(100), 1)
        beamline.world.pause("gateway")
        await beamline.deal(range(100, 150), 1)
        beamline.world.resume("gateway")
        await beamline.deal(range(150, 200), 1)
        beamline.world.heal(cuts)
        await beamline.deal(range(200, 300), 1)
        beamline.sockets["gateway"].append(end())
        assert await beamline.counts_when_final() == [[300, 300]]

    beamline.run(story)


@pytest.mark.parametrize("images", [0, 1])
def test_late_news_of_an_earlier_series_does_not_end_the_running_one(images):
    beamline = Dealt()

    async def story():
        beamline.world.pause("standby")
        await asyncio.sleep(5)
        beamline.sockets["gateway"].append(start(2))
        await beamline.deal(range(50), 2)
        queued = [start(1), *frames(*range(images)), end(1), *beamline.sockets["standby"]]
        beamline.sockets["standby"].clear()  # It seems empty until ZeroMQ's own thread has woken too.
        beamline.world.resume("standby")
        await asyncio.sleep(0.1)
        beamline.sockets["standby"] += queued
        await beamline.deal(range(50, 200), 2)
        shown = beamline.seen.current
        assert (shown.run, shown.kind, shown.edge.stale) == (1, "steady", False)
        beamline.sockets["gateway"].append(end(2))
        assert await beamline.counts_when_final() == [[200, 200], *[[1, 1]] * images]

    beamline.run(story)


@pytest.mark.parametrize("running", [True, False])
@pytest.mark.parametrize("stream_delay_s", [None, 0.05])
def test_series_that_only_a_paused_gateway_got_never_count_under_a_later_setting(running, stream_delay_s):
    beamline = Dealt(stream_delay_s=stream_delay_s)

    async def story():
        beamline.world.pause("standby")
        taken = {series: image(0, BLANK, series=series) for series in (1, 2, 3)}
        await asyncio.sleep(5)
        beamline.sockets["gateway"].append(start(4))
        for number in range(200):
            await asyncio.sleep(0.02)
            beamline.jet_um = float(number > 100)
            beamline.sockets["gateway"].append(image(number, BLANK, number / 50, 4))
        beamline.sockets["gateway"] += [end(4)] * (not running)
        beamline.world.resume("standby")
        for series in 1, 2, 3:
            beamline.sockets["standby"] += [start(series, number_of_images=1), taken[series]]
            await asyncio.sleep(0.2)
        beamline.sockets["gateway"].append(end(4))
        await asyncio.sleep(3)
        assert [it.run for it in beamline.results if it.edge.coverage.included == 1] == [2, 3, 4]

    beamline.run(story)
    assert {it.run for it in beamline.results if it.kind == "steady" and it.edge.coverage.captured} == {1}


@pytest.mark.parametrize("restarts", [True, False], ids=["the leader restarts", "`end` is lost"])
@pytest.mark.parametrize("stream_delay_s", [None, 0.05])
def test_series_of_a_paused_gateway_are_saved_in_transitions_though_no_register_has_seen_the_last_end(
    restarts, stream_delay_s
):
    beamline = Dealt(stream_delay_s=stream_delay_s)

    async def story():
        beamline.world.pause("standby")
        taken = {series: image(0, BLANK, series=series) for series in (1, 2, 3)}
        await asyncio.sleep(5)
        beamline.sockets["gateway"].append(start(4))
        for number in range(200):
            await asyncio.sleep(0.02)
            beamline.jet_um = float(number > 50)
            beamline.sockets["gateway"].append(image(number, BLANK, number / 50, 4))
        beamline.sockets["gateway"] += [end(4)] * restarts
        await asyncio.sleep(2)
        if restarts:
            beamline.world.kill("gateway")
            beamline.world.start("gateway")
            await asyncio.sleep(3)
        beamline.world.resume("standby")
        for series in 1, 2, 3:
            beamline.sockets["standby"].append(taken[series])
            await asyncio.sleep(0.2)
        await beamline.until(lambda: sum(it.edge.coverage.included for it in beamline.results) == 203)

    beamline.run(story)
    assert {it.run for it in beamline.results if it.kind == "steady" and it.edge.coverage.captured} == {1}


def test_a_leader_that_wakes_with_an_earlier_series_does_not_end_the_one_of_a_standby_that_started_meanwhile():
    beamline = Dealt()

    async def story():
        await asyncio.sleep(2)
        beamline.world.kill("standby")
        beamline.world.pause("gateway")
        beamline.sockets["gateway"] += [start(1), *frames(*range(5)), end(1)]
        beamline.world.start("standby")
        await asyncio.sleep(3)
        beamline.sockets["standby"].append(start(2))
        await beamline.deal(range(100), 2)
        beamline.world.resume("gateway")
        await beamline.deal(range(100, 300), 2)
        shown = beamline.seen.current
        assert (shown.run, shown.kind, shown.edge.stale) == (beamline.runs[0], "steady", False)
        beamline.sockets["gateway"].append(end(2))
        assert await beamline.counts_when_final() == [[300, 300], [5, 5]]

    beamline.run(story)


@pytest.mark.parametrize("missed", [2, 70])
def test_a_standby_that_takes_over_with_an_old_series_on_its_disk_carries_on_the_running_one(missed):
    beamline = Beamline(standby=True)

    async def story():
        for series in range(1, missed + 2):
            beamline.queue += [start(series, number_of_images=1), *frames(0, series=series), end(series)]
            await asyncio.sleep(0.05)
            if series == 1:
                await asyncio.sleep(2)
                beamline.world.kill("standby")
                await asyncio.sleep(6)
        beamline.queue.append(start(running := missed + 2))
        await beamline.expose(300, series=running)
        await asyncio.sleep(1)
        beamline.world.kill("gateway")
        beamline.world.start("standby")
        await asyncio.sleep(3)
        await beamline.expose(300, series=running)
        beamline.queue.append(end(running))
        assert await beamline.counts_when_final() == [[1, 1]] * (missed + 1) + [[600, 600]]

    beamline.run(story)


def test_a_series_that_is_told_again_after_a_later_one_is_not_taken_for_a_reboot():
    register = SeriesRegister(Lateness(0.25), Random(0), None, 0.0)
    for now, sighting in enumerate([Sighting("a/7", start=1), Sighting("a/6", images=1, retold=True)]):
        register.note(ReportSightings(0, [sighting], drained=True), now)
        assert [it.id for it in register.read(now)] == [series_id("a/7", 1)]


def test_a_series_that_was_noted_on_disk_before_it_was_listed_gets_the_id_that_another_gateway_gives_it():
    copy = BookCopy([Noted(Arming("a/7", "a/7", start=5, listed_as=""), 0)], 1, [])
    assert [it.id for it in SeriesRegister(Lateness(0.25), Random(0), copy, 0.0).read(0.0)] == [
        series_id("a/7", 5)
    ]


def test_a_series_after_a_reboot_becomes_punctual_though_a_new_socket_has_its_first_image():
    register = SeriesRegister(stream := Lateness(0.25), Random(0), None, 0.0)
    register.note(
        ReportSightings(0, [Sighting("a/7", start=1), Sighting("a/7", end=True)], drained=True), 0.0
    )
    register.read(0.0)
    for number in range(300):
        stream.clock.note(ClockReading(1e9 + number / 100, 0.001), 1 + number / 100, 1 + number / 100)
        sighting = Sighting(
            "b/1", images=1, numbers=(number, number), times_s=(number / 100,) * 2, series_date_s=1e9
        )
        register.note(ReportSightings(1 - number % 2, [sighting], drained=True), now := 1 + number / 100)
        newest = register.read(now)[-1]
    assert (newest.captured, newest.behind_s, newest.misjudged) == (300, 0, False)


def test_images_that_a_gateway_still_holds_are_not_missing():
    beamline = Dealt()

    async def story():
        beamline.sockets["gateway"].append(start())
        cuts = beamline.world.partition(["standby"], ["edge0", "edge1"])
        await beamline.deal(range(50), 1)
        beamline.sockets["gateway"].append(end())
        await asyncio.sleep(7)
        assert not any(it.edge.missing for it in beamline.results)
        beamline.world.heal(cuts)
        assert await beamline.counts_when_final() == [[50, 50]]

    beamline.run(story)


def test_the_count_goes_on_while_only_the_gateway_that_serves_it_is_full():
    beamline = Dealt(buffer_bytes=10)

    async def story():
        beamline.sockets["gateway"].append(start())
        await beamline.deal(range(100), 1)
        beamline.world.partition(["gateway"], ["edge0", "edge1"])
        await beamline.deal(range(100, 200), 1)
        assert sum(it.edge.coverage.captured for it in beamline.results) > 180

    beamline.run(story)


def test_a_series_after_a_reboot_is_listed_though_a_waking_receiver_tells_of_it_first():
    register = SeriesRegister(Lateness(0.25), Random(0), None, 0.0)

    def tell(lane, now, *sightings):
        register.note(ReportSightings(lane, list(sightings), drained=True), now)
        return [it.id.partition("/start")[0] for it in register.read(now)]

    tell(1, 0.0)
    assert tell(0, 6.0, Sighting("a/7", start=1)) == ["a/7"]
    tell(1, 7.0, Sighting("b/1", start=2))
    assert tell(0, 7.1, Sighting("b/1", images=1)) == ["a/7", "b/1"]


@pytest.mark.parametrize("count", [30, 40])
def test_overdue_series_are_saved_though_their_images_come_long_after_their_starts(count):
    beamline = Dealt()

    async def story():
        beamline.world.pause("standby")
        await asyncio.sleep(5)
        beamline.sockets["gateway"].append(start(99))
        for number in range(100):
            await asyncio.sleep(0.02)
            beamline.sockets["gateway"].append(image(number, BLANK, number / 50, 99))
        beamline.sockets["gateway"].append(end(99))
        beamline.world.resume("standby")
        beamline.sockets["standby"] += [start(1 + n, number_of_images=1) for n in range(count)]
        await asyncio.sleep(3)
        beamline.sockets["standby"] += [it for n in range(count) for it in frames(0, series=1 + n)]
        await asyncio.sleep(15)
        assert sum(it.edge.coverage.included for it in beamline.results) == 100 + count

    beamline.run(story)


@pytest.mark.parametrize("break_s", [0.2, 3])
def test_only_a_series_that_is_short_of_its_announced_images_says_so(break_s):
    beamline = Beamline()

    async def story():
        for series, announced in enumerate([7, 10, 7], 1):
            beamline.queue += [
                start(series, number_of_images=announced),
                *frames(*range(7), series=series),
                end(series),
            ]
            await asyncio.sleep(break_s)
            assert not await beamline.alarms()
        await beamline.counts_when_final()

    beamline.run(story)
    warned = {
        (it.run, warning.partition(" announced")[0]) for it in beamline.results for warning in it.warnings
    }
    assert warned == {(2, "series: it ended after 7 of 10")}
