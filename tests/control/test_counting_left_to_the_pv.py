"""A `counter_pv` beside a counter that has no count of the series, or none yet."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.agent import devices
from beamloop.control.agent.evidence import Span
from beamloop.control.epics.counter import ImageCount
from beamloop.control.instrument import Series
from beamloop.errors import Unreachable
from beamloop.storage.client import LogClient
from tests.control.bench import Bench
from tests.control.test_counter_pv_series import readings
from tests.ledger.hutch import frame_records


class PvBench(Bench):
    """Its counter only names the series, and its PV shows the count of the newest."""

    def __init__(self, monkeypatch):
        super().__init__(lane=False, counter_pv="images", counter_ioc="10.0.0.8", counter_lag_s=0.1)
        self.pv_answers = self.counter_answers = True
        self.shown = None  # An earlier arming whose count the PV keeps.
        self.instrument.extra = self._named
        monkeypatch.setattr(devices, "Channels", lambda: self)

    def _named(self, series):
        if not self.counter_answers:
            raise Unreachable("The counter is away.")
        return replace(series, captured=0)

    async def open(self, names, ioc):
        """There is nothing to connect to."""

    async def close(self):
        """There is nothing to disconnect from."""

    async def read(self, name):
        if not self.pv_answers:
            raise Unreachable("The IOC is away.")
        return [(self.shown or self.instrument.armings[-1]).captured(self.world.now())]

    async def save_first_frame(self, run):
        log = LogClient(self.world.host("lane"), self.cluster.nodes("edge"))
        await log.save(frame_records(np.arange(1), run, hit=False))

    def check(self):
        """A run's last epoch holds all its frames, or is a transition that takes those which were not counted."""
        epochs = self.map.epochs
        for arming in self.instrument.armings[:-1]:
            last = [epoch for epoch in epochs if epoch.run == arming.run][-1]
            assert last.open_ended or last.end_frame == arming.captured(self.world.now()), last
        for epoch in epochs:
            if epoch.kind == "steady" and self.map.final_end(epoch) > epoch.first_frame:
                for time in self.times(epoch):
                    assert self.instrument.values(time)["jet_um"] == epoch.setting["jet_um"], epoch


@pytest.mark.parametrize("ends", [False, True])
def test_frames_from_before_a_series_was_listed_never_count_under_a_later_setting(monkeypatch, ends):
    bench = PvBench(monkeypatch)

    async def story():
        bench.counter_answers = False
        bench.instrument.restart()
        await asyncio.sleep(3)
        bench.instrument.turn("jet_um", 50.0)
        await asyncio.sleep(2)
        if ends:
            bench.instrument.end()
            await bench.save_first_frame(run=2)
        bench.counter_answers = True
        await asyncio.sleep(3)
        assert bench.map.current.setting["jet_um"] == 50 and bench.map.watermark.lag_s < 1
        assert bench.map.watermark.captured >= 49_999

    bench.run(story)


@pytest.mark.parametrize(("gap_s", "pv_answers"), [(0.0, True), (0.5, False), (0.5, True)])
def test_every_frame_has_an_epoch_whether_or_not_the_last_count_was_read(monkeypatch, gap_s, pv_answers):
    bench = PvBench(monkeypatch)

    async def story():
        await asyncio.sleep(1)
        bench.pv_answers = pv_answers
        await asyncio.sleep(1)
        bench.instrument.end()
        await asyncio.sleep(gap_s)
        bench.instrument.restart()
        await asyncio.sleep(1)
        bench.pv_answers = True
        await asyncio.sleep(2)
        assert (bench.map.current.run, bench.map.current.kind) == (2, "steady")
        last = [epoch for epoch in bench.map.epochs if epoch.run == 1][-1]
        assert (last.kind == "steady") == (gap_s > 0 and pv_answers)

    bench.run(story)


@pytest.mark.parametrize("counts", [False, True])
def test_a_series_that_waits_for_its_run_does_not_get_the_count_of_the_one_before(counts):
    def taken(t):
        return max(round(100 * t) - 200, 0)

    listed = readings(lambda t: (taken(t) if t > 2 else 903, (Series("b", 0, taken(t) * counts),)), 4)
    assert [series.captured for [series] in listed] == [taken(tick / 20) for tick in range(80)]
    assert not listed[30][0].behind_s


def test_a_finished_series_keeps_its_count_once_the_next_is_listed():
    count, first = ImageCount(lag_s=0.1, rate_hz=100), Series("a", 0, 0, ended=True)
    for now, images in (0.0, 20), (0.15, 25), (0.2, 30):
        count.join(images, (first,), Span(now, now))
    earlier, _ = count.join(0, (first, Series("b", 0, 0)), Span(0.3, 0.3))
    assert (earlier.captured, earlier.ended, earlier.may_grow) == (30, True, False)


@pytest.mark.parametrize("says_ended", [False, True])
def test_a_series_that_stopped_before_the_pv_was_read_is_counted_once_a_frame_is_saved(
    monkeypatch, says_ended
):
    bench = PvBench(monkeypatch)
    bench.instrument.extra = lambda series: replace(series, captured=0, ended=series.ended and says_ended)

    async def story():
        bench.pv_answers = False
        bench.instrument.restart()
        await asyncio.sleep(1)
        bench.instrument.end()
        await bench.save_first_frame(run=2)
        bench.pv_answers = True
        await asyncio.sleep(2)
        assert (bench.map.watermark.run, bench.map.watermark.frame) == (2, bench.map.watermark.captured)
        assert bench.map.watermark.captured == bench.instrument.armings[1].captured(bench.world.now()) > 0

    bench.run(story)


def test_a_series_that_ended_without_a_reset_of_the_pv_is_empty():
    assert readings(lambda t: (30, (Series("a", 0, 0, ended=True),)), 4)[-1][-1].captured == 0


NOTHING_SHOWS_IT = pytest.mark.xfail(
    strict=True, reason="It looks like an empty series that did not reset the PV."
)


@pytest.mark.parametrize("saved", [True, pytest.param(False, marks=NOTHING_SHOWS_IT)])
def test_short_series_of_one_length_are_counted_though_the_pv_never_changes(saved):
    count = ImageCount(lag_s=0.2, rate_hz=2000)
    for tick in range(60):
        now, (number, within) = tick / 40, divmod(tick, 12)
        if saved and within == 6:
            count.on_frame_saved(number + 1, now)
        listed = tuple(Series(str(n), 0, 0, run=n + 1, ended=True) for n in range(number + 1))
        joined = count.join(20, listed, Span(now, now))
    assert [(it.captured, it.ended) for it in joined[1:]] == [(20, True)] * 4


def test_frames_of_the_series_before_do_not_make_the_pv_believed(monkeypatch):
    bench = PvBench(monkeypatch)

    async def story():
        await bench.save_first_frame(run=1)
        await asyncio.sleep(1)
        bench.instrument.end()
        bench.shown = bench.instrument.armings[0]
        await asyncio.sleep(0.5)
        bench.instrument.restart(gap_s=100)
        bench.instrument.extra = lambda series: replace(series, captured=0, ended=True)
        await asyncio.sleep(3)
        assert (bench.map.watermark.run, bench.map.watermark.captured) == (2, 0)

    bench.run(story)


def test_a_reset_is_believed_at_once_if_the_series_before_was_counted():
    def story(t):
        listed = tuple(Series(str(n), 0, 0) for n in range(int(2 * t) + 1))
        return round(100 * t) % 50, listed

    listed = readings(story, 3)
    assert [it[-1].captured for it in listed[10:]] == [5 * tick % 50 for tick in range(10, 60)]
    assert not any(it[-1].behind_s for it in listed[10:])


def test_a_pv_that_was_reset_before_it_was_read_does_not_make_a_series_empty():
    count, first = ImageCount(lag_s=0.1, rate_hz=100), Series("a", 0, 0, run=1, ended=True)
    for now in (0.0, 0.2, 0.4):
        assert not count.join(0, (first,), Span(now, now))[0].ended
    earlier, _ = count.join(0, (first, Series("b", 0, 0)), Span(0.5, 0.5))
    assert (earlier.ended, earlier.may_grow) == (False, True)


def test_a_faster_detectors_next_series_adds_nothing_to_the_one_that_the_gateway_lists(monkeypatch):
    bench = PvBench(monkeypatch)
    bench.check = lambda: None  # The truth knows only the declared rate.
    named, read = bench.instrument.extra, bench.read

    async def read_fourfold(name):
        return [4 * (await read(name))[0]]

    bench.read = read_fourfold
    bench.instrument.extra = lambda series: replace(named(series), captured=4 * series.captured)

    async def story():
        await asyncio.sleep(1.5)
        listed, bench.counter_answers = bench.instrument.series(), False
        bench.instrument.series = lambda: listed
        bench.instrument.restart()
        await asyncio.sleep(5)
        bench.counter_answers = True
        await asyncio.sleep(1)
        assert bench.map.watermark.captured <= 4 * bench.instrument.armings[0].captured(bench.world.now())

    bench.run(story)
