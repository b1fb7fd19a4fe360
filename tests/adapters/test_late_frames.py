"""Frames that are queued while the settings change keep the pixels of their hits. Real reducers, in virtual time."""

import asyncio
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.detector import Thresholds
from beamloop.control.reduction import MAX_REPLACED, Reduction
from beamloop.control.steering import Steering
from beamloop.edge.protocol import SetupNews
from beamloop.edge.reduce_block import following
from beamloop.edge.sending.lane_reducer import LaneReducer
from beamloop.edge.settings.doubts import Generations, doubting, doubts_of
from beamloop.model.commands import Command
from beamloop.model.records import Kind
from beamloop.model.setups import Setup
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry
from beamloop.science.reducer import Reducer
from beamloop.science.reduction import lower_energy
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.adapters.stream2 import date_of, end, image, start
from tests.adapters.test_dectris import RATE_HZ
from tests.adapters.test_dectris_lateness import Narrow
from tests.control.test_reduction import GEOMETRY
from tests.edge.test_reducing_lanes import spotted
from tests.science.frames import are_hits, numbered


class Late(Narrow):
    """Every other image is a hit of 16 spots. Each mask hides half of them."""

    def __init__(self, folder, stream_delay_s=0.05):
        super().__init__(stream_delay_s=stream_delay_s)
        (folder / "g").write_text(GEOMETRY)
        for number in range(5):
            np.save(folder / f"{number}.npy", np.indices((128, 128))[0] < 64 + number)
        detector = replace(self.cluster.detector, geometry="g")
        self.cluster, self.edge_options = replace(self.cluster, detector=detector, folder=str(folder)), {}

    async def take(self, numbers):
        for number in numbers:
            await asyncio.sleep(1 / RATE_HZ)
            self.send(image(number, spotted()[0] * (number % 2), number / RATE_HZ, 1))

    async def steer(self, *changes):
        for number, change in enumerate(changes):
            command = Command(id=str(number), epoch=self.seen.current.epoch, set=change)
            reply = await Steering(self.world.host("operator"), self.cluster).submit(command, "tester")
            assert reply.status == "accepted", reply
            await self.until(partial(self.is_steady_after, command.epoch))

    def is_steady_after(self, epoch):
        return self.seen.current.epoch > epoch and self.seen.current.kind == "steady"

    async def restart(self, which):
        if which:
            self.world.kill("gateway")
            for node in self.cluster.nodes("edge") if which == "all" else ():
                self.world.kill(node.name)
                self.world.start(node.name)
            if which == "unanswered":
                self.world.partition(["gateway"], ["edge0", "edge1"])
                asyncio.get_running_loop().call_later(3, self.world.heal)
            self.world.start("gateway")

    def queue_over(self, changes, restart):
        """The rows of the hits and of the blanks, of which half were queued during these changes."""

        async def story():
            self.send(start(1, number_of_images=400))
            await self.take(range(200))
            self.stalled = True
            await self.take(range(200, 400))
            self.send(end(1))
            await self.steer(*changes)
            await self.restart(restart)
            self.stalled = False
            await self.until(lambda: not self.queue)
            await asyncio.sleep(1)
            self.send(start(2, number_of_images=1))
            self.send(image(0, spotted(0)[0], 0.0, 2))
            await asyncio.sleep(4 if restart == "unanswered" else 1)

        self.run(story)
        rows = self.rows()
        assert set(rows["frame"]) == set(range(400))
        return rows[rows["frame"] % 2 == 1], rows[rows["frame"] % 2 == 0]

    def rows(self):
        files = self.world.disks["edge0"].snapshot().items()
        batches = (
            it for name, data in files if name.endswith(SEGMENT_SUFFIX) for _, it in intact_batches(data)
        )
        return np.concatenate([it.records().rows for it in batches if it.header.kind == Kind.FRAMES])


@pytest.mark.parametrize("restart", ["", "gateway", "all", "unanswered"])
def test_hits_that_are_late_when_the_threshold_rises_keep_their_pixels_and_blanks_do_not(tmp_path, restart):
    hits, blanks = Late(tmp_path).queue_over([{"min_peaks": 30.0}], restart)
    assert hits["pixel_bytes"].all() and are_hits(hits).all() and len(set(hits["reduction"])) == 1
    assert np.count_nonzero(blanks["pixel_bytes"]) < 20


def test_a_restarted_gateway_gives_the_new_threshold_to_a_backlog_from_after_the_change(tmp_path):
    it = Late(tmp_path, stream_delay_s=None)

    async def story():
        it.send(start(1, number_of_images=100))
        began = it.world.now()
        date = date_of(it.clock(began))
        for number in range(100):
            it.send(image(number, spotted()[0], it.world.now() - began, 1, series_date=date))
            await asyncio.sleep(1 / RATE_HZ)
            if number == 49:
                await asyncio.sleep(1)
                await it.steer({"min_peaks": 30.0})
                it.world.kill("gateway")
        it.world.start("gateway")
        await asyncio.sleep(4)

    it.run(story)
    rows = it.rows()
    assert set(rows["frame"]) == set(range(100))
    assert set(rows[are_hits(rows)]["frame"]) == set(range(50))


def test_late_hits_are_kept_if_the_gateway_must_send_them_raw(tmp_path, monkeypatch):
    monkeypatch.setattr(LaneReducer, "_built", Mock(side_effect=MemoryError))
    hits, blanks = Late(tmp_path).queue_over([{"min_peaks": 30.0}], "")
    assert hits["pixel_bytes"].all() and are_hits(hits).all()
    assert np.count_nonzero(blanks["pixel_bytes"]) < 20


@pytest.mark.parametrize(("masks", "restart"), [(1, "all"), (5, "")])
def test_hits_that_later_masks_hide_keep_their_pixels(tmp_path, masks, restart):
    hits, _ = Late(tmp_path).queue_over([{"mask": f"{it}.npy"} for it in range(masks)], restart)
    assert hits["pixel_bytes"].all()


def test_a_restarted_gateway_gets_the_reducers_of_earlier_masks_and_so_keeps_no_blanks(tmp_path):
    it = Late(tmp_path, stream_delay_s=None)  # Its images may be of any age.

    async def story():
        it.send(start(1, number_of_images=1))
        await it.take([0])
        it.send(end(1))
        await asyncio.sleep(3)
        await it.steer(*({"mask": f"{number}.npy"} for number in range(3)))
        await it.restart("all")
        await asyncio.sleep(2)
        it.send(start(2, number_of_images=500))
        for number in range(500):
            await asyncio.sleep(1 / RATE_HZ)
            it.send(image(number, spotted()[0] * (number % 2), number / RATE_HZ, 2, series_date=None))
        await asyncio.sleep(2)

    it.run(story)
    rows = it.rows()
    hits, blanks = rows[rows["frame"] % 2 == 1], rows[(rows["frame"] % 2 == 0) & (rows["frame"] >= 200)]
    assert len(hits) >= 250 and hits["pixel_bytes"].all() and are_hits(hits[hits["frame"] >= 200]).all()
    assert np.count_nonzero(blanks["pixel_bytes"]) < 20


def after(*settings):
    """The `Reduction` that has come through these values of `min_peaks` and the energy."""
    reduction = Reduction()
    for order, (min_peaks, knob_ev) in enumerate(settings):
        setup, energies = Setup("g", min_peaks, 0.05, False), (((0, 0), knob_ev),)
        reduction = Reduction({}, order, min_peaks, setup=setup, energies=energies).succeeding(reduction)
    return reduction


def calibrated(min_peaks=12):
    flat = np.ones((1, 128, 128))
    return Reducer(parse_geometry(GEOMETRY), Calibration(0 * flat, flat, 9000), None, Thresholds(min_peaks))


@pytest.mark.parametrize("at_hand", [True, False])
def test_a_weak_hit_keeps_its_pixels_if_it_may_be_from_a_lower_energy(at_hand, monkeypatch):
    monkeypatch.setattr(lower_energy, "_LEAST_SHOWN", np.inf)  # Its background does not show that energy.
    reducer = calibrated()
    frames, high = np.concatenate([spotted(10), spotted(0)]), following(reducer, (((0, 0), 15000.0),))
    assert not high.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"].any()
    doubts = doubts_of(after((12, 5000.0), (12, 15000.0)), 12)
    careful = doubting(high, doubts, {12: reducer} if at_hand else {})
    kept = careful.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"] > 0
    assert kept.tolist() == [True, not at_hand]


def test_many_thresholds_and_energies_in_doubt_keep_their_hits_and_no_blank():
    """Only the oldest settings find the hit, and they have long been merged with others."""
    reduction = after((16, 5000.0), *((it, knob_ev) for it in range(17, 40) for knob_ev in (15000.0, 0.0)))
    assert len(reduction.replaced) == MAX_REPLACED
    careful = doubting(reducer := calibrated(39), doubts_of(reduction, 39), {39: reducer})
    rows = careful.reduce(1, np.concatenate([spotted(7), spotted(0)]), numbered(2, 1)).rows
    assert (rows["pixel_bytes"] > 0).tolist() == [True, False]


def test_a_frame_doubts_what_was_replaced_after_its_capture_or_before_the_lane_could_hear_of_it():
    generations, settings = Generations(), [(12, 0.0), (20, 0.0), (30, 0.0)]

    def doubted(taken_after):
        return [it.veto.min_peaks for it in generations.doubts_from(generations.earliest(taken_after))]

    for now, reduction in (10, after(*settings[:2])), (20, after(*settings)), (30, after(*settings[:2])):
        generations.hear(SetupNews(generation=reduction.generation, doubts=doubts_of(reduction, 1)), now)
    assert [doubted(it) for it in (-1e6, 9, 19, 21)] == [[12, 20], [12, 20], [20], []]


def test_a_node_that_is_behind_puts_no_later_frame_in_doubt():
    generations = Generations()
    generations.hear(SetupNews(generation=5), since=20)
    generations.hear(SetupNews(generation=3), since=10)
    assert [generations.earliest(it) for it in (5, 15, 25)] == [0, 3, 5]


def test_late_hits_are_kept_under_an_agent_that_names_no_replaced_settings(tmp_path, monkeypatch):
    monkeypatch.setattr(Reduction, "succeeding", lambda new, *_: new)
    hits, blanks = Late(tmp_path).queue_over([{"min_peaks": 30.0}], "")
    assert hits["pixel_bytes"].all() and are_hits(hits).all()
    assert np.count_nonzero(blanks["pixel_bytes"]) < 20


def test_late_hits_are_kept_whatever_the_gateways_wall_clock_says(tmp_path, monkeypatch):
    host = type((it := Late(tmp_path)).world.host("operator"))
    unix_time = host.unix_time
    monkeypatch.setattr(host, "unix_time", lambda self: unix_time(self) + 7200 * (self.name == "gateway"))
    assert are_hits(it.queue_over([{"min_peaks": 30.0}], "")[0]).all()
