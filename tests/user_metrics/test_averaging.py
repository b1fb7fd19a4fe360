"""The metric node in virtual time, with real edge nodes and a real control store."""

import asyncio
from contextlib import closing
from functools import partial
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.metrics import MetricConfig
from beamloop.control.epoch_map import INHERITED, geometry_writes, map_writes
from beamloop.control.store import open_store
from beamloop.errors import InputError
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import PEAK, ROW, Kind, Records, RowFlag
from beamloop.model.tags import Tagging
from beamloop.model.user_metrics import UserMetrics
from beamloop.net.calls import Caller
from beamloop.sim.store import run_store
from beamloop.storage.client import LogClient
from beamloop.user_metrics.function import Failure, Loaded
from beamloop.user_metrics.node import serve
from beamloop.user_metrics.protocol import UserMetricsQuery
from beamloop.user_metrics.sampling import sample
from beamloop.user_metrics.saved import SavedSums
from beamloop.user_metrics.sums import EpochSums, Sums
from tests.ledger.hutch import GEOMETRY
from tests.storage.site import Site

RATE_HZ = 200


def records_of(frames, hit=lambda frames: frames % 5 == 0):
    """A hit's peaks and pixels hold its frame number. Every 50th frame, a blank, has no beam."""
    rows = np.zeros(len(frames), ROW)
    rows["frame"] = frames
    hits = hit(rows["frame"])
    rows["monitor"], rows["photon_ev"] = rows["frame"] % 50 != 1, np.nan
    rows["flags"], rows["pixel_bytes"] = hits * RowFlag.HIT.value, hits * 8
    rows["n_peaks"] = rows["n_found"] = hits * 30
    peaks = np.zeros(30 * hits.sum(), PEAK)
    peaks["fs"], peaks["ss"] = np.random.default_rng(frames[0]).uniform(5, 250, (2, len(peaks)))
    peaks["intensity"] = rows["frame"][hits].repeat(30)
    return Records(Kind.FRAMES, 1, rows, peaks, rows["frame"][hits].tobytes())


class Function:
    """Stands in for a `Runner`. `value` and `cost_s` take the frame number."""

    def __init__(self, value=float, cost_s=lambda _: 0, over="frames", photons=False):
        self.value, self.cost_s, self.over, self.loaded = value, cost_s, over, Loaded("first", photons)
        self.called = []

    async def load(self):
        if self.loaded is None:
            raise InputError("It is broken.")
        return self.loaded

    async def call(self, frame, shape):
        (number,) = frame.rows["frame"].tolist()
        assert frame.details["intensity"].tolist() == [number] * int(frame.rows["n_peaks"][0])
        assert not self.loaded.takes_photons or frame.bulk == frame.rows["frame"].tobytes()
        self.called.append(number)
        await asyncio.sleep(self.cost_s(number))
        return self.value(number)

    async def close(self):
        pass


class Beamline(Site):
    def __init__(self, racks=None, **functions):
        super().__init__(edges=len(racks or "abc"), racks=racks)
        self.functions, self.captured, self.beat = functions, 0, 0
        self.epochs = [Epoch(0, "steady", 1, 0, None, {}, tagging=Tagging(("off", "on"), "frame", (0, 1)))]
        self.cluster = replace(
            self.cluster,
            detector=DetectorConfig("", RATE_HZ),
            node=(*self.edges, Node("store0", "store", "store0:1"), Node("metric0", "metric", "metric0:1")),
            metrics={name: MetricConfig(name, function.over) for name, function in functions.items()},
        )

    def play(self, story):
        async def whole():
            for name, program in (
                ("store0", run_store),
                ("metric0", partial(serve, runner_of=lambda config: self.functions[config.function])),
            ):
                self.world.start(name, partial(program, cluster=self.cluster, node=self.cluster.named(name)))
            await self.start(lanes=0)
            host = self.world.host("detector")
            self.store, self.log = open_store(host, self.cluster), LogClient(host, self.edges)
            await self.store.commit({}, geometry_writes(INHERITED, GEOMETRY.text()))
            await story()

        self.world.run(whole())

    async def beam(self, seconds, withheld=()):
        for _ in range(2 * seconds):
            frames = range(self.captured, self.captured + RATE_HZ // 2)
            await self.log.save(records_of([number for number in frames if number not in withheld]))
            self.captured = frames.stop
            await self.commit()
            await asyncio.sleep(0.5)

    async def end_epoch(self, kind="transition"):
        """The boundary lies within a batch that is yet to come."""
        end = self.captured + 37
        self.epochs[-1] = last = replace(self.epochs[-1], end_frame=end)
        self.epochs.append(replace(last, number=last.number + 1, kind=kind, first_frame=end, end_frame=None))
        await self.beam(1)

    async def commit(self):
        self.beat += 1
        mark = Watermark(1, self.captured, self.captured, 0, self.beat)
        await self.store.commit({}, map_writes(self.epochs, mark))

    async def answer(self, since=""):
        with closing(Caller(self.world.host("api"), "metric0:1")) as node:
            packet = await node.exchange(UserMetricsQuery(since=since), timeout_s=5)
        return msgspec.json.decode(packet.payload, type=UserMetrics)

    async def shown(self):
        return {metric.name: metric for metric in (await self.answer()).metrics}

    def usable(self, epoch):
        frames = np.arange(self.epochs[epoch].first_frame, self.epochs[epoch].end_frame)
        return frames[frames % 50 != 1]


def test_a_quick_function_counts_each_frame_once_under_its_own_epoch_and_tag():
    site = Beamline(
        every=Function(),
        hits=Function(over="hits", photons=True),
        blanks=Function(over="blanks"),
        stuck=Function(cost_s=lambda _: 1e6),
    )

    async def story():
        # A hit counts over these.
        await site.log.save(records_of(range(40, 160), hit=lambda frames: frames < 0))
        await site.log.save(replace_run(records_of(range(100)), 2))
        await site.beam(2, withheld=range(210, 220))
        await site.beam(2)
        await site.log.save(records_of(range(150, 220)))  # Resent, and partly late.
        for kind in ("transition", "steady", "transition"):
            await site.end_epoch(kind)
        await asyncio.sleep(10)
        shown = await site.shown()
        assert not shown["stuck"].epochs
        for name, chosen in (
            ("every", lambda n: n >= 0),
            ("hits", lambda n: n % 5 == 0),
            ("blanks", lambda n: n % 5 > 0),
        ):
            assert list(shown[name].epochs) == [0, 2]
            for epoch, mean in shown[name].epochs.items():
                frames = site.usable(epoch)[chosen(site.usable(epoch))]
                assert mean.complete
                assert (mean.frames, mean.values, mean.missing) == (len(frames), len(frames), 0)
                assert (mean.mean, mean.spread) == pytest.approx((frames.mean(), frames.std()))
                assert mean.tags["on"].mean == pytest.approx(frames[frames % 2 == 1].mean())

    site.play(story)


def replace_run(records, run):
    return Records(records.kind, run, records.rows, records.details, records.bulk)


def test_frames_that_never_come_are_reported_missing():
    site = Beamline(every=Function())

    async def story():
        await site.beam(2, withheld=range(210, 220))
        await asyncio.sleep(10)
        mean = (await site.shown())["every"].epochs[0]
        assert (mean.missing, mean.frames) == (10, 400 - 8 - 10)
        assert "10 frames were missing" in mean.coverage

    site.play(story)


def test_frames_that_are_saved_long_after_their_turn_are_added_once():
    site = Beamline(every=Function())

    async def story():
        await site.beam(2, withheld=range(210, 220))
        await site.end_epoch()
        for late in range(205, 215), range(210, 220):
            await asyncio.sleep(20)
            await site.log.save(records_of(late))
        await asyncio.sleep(60)
        mean, frames = (await site.shown())["every"].epochs[0], site.usable(0)
        assert (mean.missing, mean.frames, mean.values) == (0, len(frames), len(frames))
        assert mean.mean == pytest.approx(frames.mean())

    site.play(story)


def test_a_hit_whose_pixels_come_after_its_row_is_missing_for_a_function_of_photons_until_then():
    site, late = Beamline(bright=Function(over="hits", photons=True)), range(200, 250)

    async def story():
        await site.log.save(Records(Kind.ROWS, 1, (whole := records_of(late)).rows, whole.details))
        await site.beam(2, withheld=late)
        await site.end_epoch()
        await asyncio.sleep(20)
        assert (await site.shown())["bright"].epochs[0].missing == 10
        await site.log.save(whole)
        await asyncio.sleep(60)
        mean, hits = (await site.shown())["bright"].epochs[0], np.arange(0, site.epochs[0].end_frame, 5)
        assert (mean.missing, mean.frames, mean.mean) == (0, len(hits), pytest.approx(hits.mean()))

    site.play(story)


def test_seconds_in_which_the_function_is_slow_or_fails_keep_their_weight():
    def late(number):
        return number >= 10 * RATE_HZ

    site = Beamline(
        slow=Function(lambda n: float(late(n)), lambda n: 0.1 * late(n)),
        failing=Function(lambda n: Failure("hung", "Too long.") if late(n) else 1.0, lambda n: 0.1 * late(n)),
    )

    async def story():
        await site.beam(20)
        await asyncio.sleep(5)
        slow, failing = (metric.epochs[0] for metric in (await site.shown()).values())
        assert slow.mean == pytest.approx(0.5)
        assert slow.values < 0.55 * slow.frames
        assert "sampled at random" in slow.coverage
        assert (failing.mean, failing.failed_share) == pytest.approx((1, 0.5))
        assert failing.failures == {"hung": failing.failed}
        assert "about 50% of all" in failing.coverage

    site.play(story)


def test_a_function_slower_than_a_second_a_frame_stays_near_the_present():
    site = Beamline(slow=Function(cost_s=lambda _: 2))

    async def story():
        await site.beam(120)
        mean = (await site.shown())["slow"].epochs[0]
        assert mean.seconds > 90
        assert mean.estimated
        assert mean.frames == 0.98 * RATE_HZ * mean.seconds
        assert mean.mean == pytest.approx(RATE_HZ * mean.seconds / 2, rel=0.1)

    site.play(story)


@pytest.mark.parametrize("slow_s", [0.3, 2])
def test_the_sample_favours_neither_slow_frames_nor_quick_ones(slow_s):
    random, clock = Random(0), [0.0]

    async def call(index):
        clock[0] += slow_s if index < 30 else 0.01
        return index < 30

    async def mean():
        kept, _ = await sample(random.sample(range(100), 100), call, lambda: clock[0], 0.6)
        return np.mean([tried.value for tried in kept])

    async def means():
        return [await mean() for _ in range(8000)]

    assert np.mean(asyncio.run(means())) == pytest.approx(0.3, abs=0.015)


def test_nothing_falls_or_counts_twice_across_power_losses_a_failing_disk_and_absent_edge_nodes():
    site = Beamline(every=Function(cost_s=lambda _: 0.001))

    async def story():
        seen = 0
        for _ in range(6):
            await site.beam(2)
            before = (await site.shown())["every"].epochs[0]
            site.world.power_loss("metric0")
            site.world.start("metric0")
            await asyncio.sleep(0.1)
            assert (await site.shown())["every"].epochs[0].values >= before.values > seen
            seen = before.values

        site.world.disks["metric0"].failing = True
        await site.beam(3)
        assert "cannot be saved" in (await site.shown())["every"].trouble
        for node in site.edges:
            site.world.kill(node.name)
        site.world.disks["metric0"].failing = False
        await asyncio.sleep(15)
        assert "edge0, edge1, edge2" in (await site.shown())["every"].trouble
        for node in site.edges[1:]:
            site.world.start(node.name)
        await asyncio.sleep(5)
        await site.end_epoch()
        await asyncio.sleep(15)
        metric = (await site.shown())["every"]
        assert (metric.trouble, metric.epochs[0].missing, metric.epochs[0].complete) == ("", 0, True)
        assert metric.epochs[0].values == len(site.usable(0))
        assert metric.epochs[0].mean == pytest.approx(site.usable(0).mean())

    site.play(story)


def test_a_changed_function_replaces_every_value_and_a_broken_one_keeps_them():
    site = Beamline(mine=(function := Function(lambda _: 1.0)))

    async def story():
        await site.beam(3)
        await site.end_epoch("steady")
        await site.beam(3)
        await asyncio.sleep(3)
        first = await site.answer()
        function.loaded = None
        await asyncio.sleep(1)
        (unchanged,) = (await site.answer(first.cursor)).metrics
        assert (unchanged.trouble, unchanged.epochs) == ("It is broken.", {})
        assert (await site.shown())["mine"].epochs == first.metrics[0].epochs

        function.loaded, function.value = Loaded("second", False), lambda _: 2.0
        await asyncio.sleep(10)
        second = await site.answer(first.cursor)
        assert second.whole
        assert second.metrics[0].version != first.metrics[0].version
        assert [it.mean for it in second.metrics[0].epochs.values()] == [2, 2]
        assert second.metrics[0].epochs[0].values == first.metrics[0].epochs[0].values

        function.loaded = Loaded("third", True)
        await asyncio.sleep(1)
        assert "stored only for hits" in (await site.shown())["mine"].trouble

    site.play(story)


@pytest.mark.parametrize("kind", ["steady", "transition"])
def test_sums_of_another_past_are_not_shown_after_a_backup_is_put_back(kind):
    site = Beamline(every=Function())

    async def story():
        await site.beam(3)
        await site.end_epoch(kind)
        await site.beam(2)
        await site.end_epoch()
        await asyncio.sleep(5)
        right = (await site.shown())["every"]
        await (saved := SavedSums(site.world.host("metric0"), "every")).open()
        ended_later = EpochSums(saved.version, 0, 2000, total=Sums(9, 9, mean=-1.0), origin=(1, 0))
        for sums in ended_later, *(replace(ended_later, epoch=n, passed=200, origin=(7, 0)) for n in (1, 9)):
            await saved.put(sums)
        site.world.kill("metric0")
        site.world.start("metric0")
        await asyncio.sleep(20)
        shown = (await site.shown())["every"].epochs
        assert list(shown) == list(right.epochs) == ([0, 1] if kind == "steady" else [0])
        for number, mean in shown.items():
            assert mean.complete and mean.mean == pytest.approx(site.usable(number).mean())

    site.play(story)


def test_a_dead_rack_holds_up_no_second_that_lacks_a_frame():
    site = Beamline(racks="aabb", every=Function())

    async def story():
        for node in site.edges[2:]:
            site.world.power_loss(node.name)
        await site.beam(4, withheld={10})
        await site.end_epoch()
        await asyncio.sleep(60)
        metric = (await site.shown())["every"]
        assert (metric.trouble, metric.epochs[0].missing) == ("", 1)
        assert metric.epochs[0].frames == len(site.usable(0)) - 1

    site.play(story)
