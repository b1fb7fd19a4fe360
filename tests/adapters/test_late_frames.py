"""Frames that are queued while the settings change keep the pixels of their hits. Real reducers, in virtual time."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.detector import Thresholds
from beamloop.control.steering import Steering
from beamloop.edge.protocol import SetupNews
from beamloop.edge.reduce_block import following
from beamloop.edge.sending.lane_reducer import LaneReducer
from beamloop.edge.settings.doubts import LONGEST_DOUBT_S, MOST_UNSEARCHED, Doubts, Searches, Settings
from beamloop.model.commands import Command
from beamloop.model.records import Kind
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry
from beamloop.science.reducer import Reducer
from beamloop.science.reduction import lower_energy
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import RATE_HZ
from tests.adapters.test_dectris_lateness import Narrow
from tests.control.test_reduction import GEOMETRY
from tests.edge.test_reducing_lanes import spotted
from tests.science.frames import numbered

FORGOTTEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N1007: nodes keep replaced settings only in memory."
)


@pytest.mark.parametrize("restart", ["", "gateway", pytest.param("all", marks=FORGOTTEN)])
def test_hits_that_are_late_when_the_threshold_rises_keep_their_pixels_and_blanks_do_not(tmp_path, restart):
    it, hit = Narrow(stream_delay_s=0.05), spotted(200)[0].astype(np.uint16)
    (tmp_path / "g").write_text(GEOMETRY)
    detector = replace(it.cluster.detector, geometry="g")
    it.cluster, it.edge_options = replace(it.cluster, detector=detector, folder=str(tmp_path)), {}

    async def story():
        it.send(start(1, number_of_images=400))
        for number in range(400):
            await asyncio.sleep(1 / RATE_HZ)
            it.stalled = number >= 200
            it.send(image(number, hit * (number % 2), number / RATE_HZ, 1))
        it.send(end(1))
        command = Command(id="raise", epoch=it.seen.current.epoch, set={"min_peaks": 30.0})
        reply = await Steering(it.world.host("operator"), it.cluster).submit(command, "tester")
        assert reply.status == "accepted", reply
        await asyncio.sleep(2)
        if restart:
            it.world.kill("gateway")
            for node in it.cluster.nodes("edge") if restart == "all" else ():
                it.world.kill(node.name)
                it.world.start(node.name)
            it.world.start("gateway")
        it.stalled = False
        await it.until(lambda: not it.queue)
        await asyncio.sleep(2)

    it.run(story)
    files = it.world.disks["edge0"].snapshot().items()
    batches = (
        batch for name, data in files if name.endswith(SEGMENT_SUFFIX) for _, batch in intact_batches(data)
    )
    rows = np.concatenate([batch.records().rows for batch in batches if batch.header.kind == Kind.FRAMES])
    hits, blanks = rows[rows["frame"] % 2 == 1], rows[rows["frame"] % 2 == 0]
    assert set(rows["frame"]) == set(range(400))
    assert hits["pixel_bytes"].all()
    assert np.count_nonzero(blanks["pixel_bytes"]) < 20


@pytest.mark.parametrize("at_hand", [True, False])
def test_a_weak_hit_keeps_its_pixels_if_it_may_be_from_a_lower_energy(at_hand, monkeypatch):
    monkeypatch.setattr(lower_energy, "_LEAST_SHOWN", np.inf)  # Its background does not show that energy.
    flat = np.ones((1, 128, 128))
    reducer = Reducer(parse_geometry(GEOMETRY), Calibration(0 * flat, flat, 9000))
    frames, high = np.concatenate([spotted(10), spotted(0)]), following(reducer, (((0, 0), 15000.0),))
    assert not high.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"].any()
    possible = {Settings(reducer.digest, 5000.0), Settings(reducer.digest, 15000.0)}
    (searches := Searches()).remember(reducer)
    careful = searches.doubting(high, possible, [reducer] * at_hand, MOST_UNSEARCHED)
    kept = careful.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"] > 0
    assert kept.tolist() == [True, not at_hand]
    later = searches.doubting(high, possible, [reducer] * at_hand, 2)
    assert not later.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"][1]


def test_many_thresholds_and_energies_in_doubt_keep_their_hits_and_no_blank():
    flat, searches = np.ones((1, 128, 128)), Searches()
    reducers = [
        Reducer(parse_geometry(GEOMETRY), Calibration(0 * flat, flat, 9000), None, Thresholds(min_peaks))
        for min_peaks in range(16, 26)
    ]
    for reducer in reducers:
        searches.remember(reducer)
    possible = {Settings(it.digest, knob_ev) for it in reducers for knob_ev in (0.0, 5000.0, 15000.0)}
    careful = searches.doubting(reducers[-1], possible, reducers[-1:], 2)
    rows = careful.reduce(1, np.concatenate([spotted(7), spotted(0)]), numbered(2, 1)).rows
    assert (rows["pixel_bytes"] > 0).tolist() == [True, False]


def test_a_stream_that_is_never_punctual_does_not_doubt_old_settings_for_ever():
    now, old, new = [0.0], Settings(1, 0.0), Settings(2, 0.0)
    (doubts := Doubts(lambda: now[0])).follow(old)
    now[0] += 2 * LONGEST_DOUBT_S
    doubts.follow(new)
    for wait_s, possible in (LONGEST_DOUBT_S - 1, {old, new}), (2, {new}):
        now[0] += wait_s
        doubts.on_arrival(punctual=False)
        assert doubts.on_arrival(punctual=False) == possible


def test_doubt_covers_changes_after_a_late_frames_arrival_and_ends_with_a_punctual_frame():
    doubts, old, new = Doubts(lambda: 0.0), Settings(1, 0.0), Settings(2, 0.0)
    doubts.follow(old)
    assert doubts.on_arrival(punctual=True) is None
    doubts.mark((1, 10), (1, 19), doubts.on_arrival(punctual=False))
    doubts.follow(new)
    doubts.mark((2, 0), (2, 9), doubts.on_arrival(punctual=True))
    doubts.mark((2, 10), (2, 19), doubts.on_arrival(punctual=False))
    places = (1, 9), (1, 15), (2, 5), (2, 15)
    assert [doubts.between(it, it) for it in places] == [set(), {old, new}, {old, new}, {new}]


def test_a_backlog_that_is_read_before_any_node_has_answered_inherits_their_doubts():
    doubts, old = Doubts(lambda: 0.0), Settings(1, 0.0)
    doubts.mark((1, 0), (1, 9), doubts.on_arrival(punctual=False))
    doubts.mark((1, 10), (1, 19), doubts.on_arrival(punctual=True))
    doubts.inherit(old)
    assert [doubts.between(it, it) for it in ((1, 5), (1, 15), (1, 25))] == [{old}, {old}, set()]


TOO_MANY = pytest.mark.xfail(strict=True, reason="N1036: a lane keeps only three sets of files.")


@pytest.mark.parametrize("files", [(1, 2, 2, 2), pytest.param((1, 2, 3, 4), marks=TOO_MANY)])
def test_a_gateways_lane_keeps_the_reducer_of_a_mask_in_doubt(files):
    lane = LaneReducer(SimpleNamespace(now=lambda: 0.0), [], None, lambda: None)
    lane.doubts.told_of_lateness = True
    for n, files_digest in enumerate(files, 1):
        lane._reducers[n] = SimpleNamespace(files_digest=files_digest)
        lane.hear(0, SetupNews(n, n, n, n - 1, (1, n), n))
    assert 1 in lane._reducers
