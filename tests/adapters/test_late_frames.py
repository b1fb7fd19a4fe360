"""Frames that are queued while the settings change keep the pixels of their hits. Real reducers, in virtual time."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.steering import Steering
from beamloop.edge.reduce_block import doubting, following
from beamloop.edge.settings.doubts import Doubts, Settings
from beamloop.model.commands import Command
from beamloop.model.records import Kind
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry
from beamloop.science.reducer import Reducer
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.adapters.stream2 import end, image, start
from tests.adapters.test_dectris import RATE_HZ
from tests.adapters.test_dectris_lateness import Narrow
from tests.control.test_reduction import GEOMETRY
from tests.edge.test_reducing_lanes import spotted
from tests.science.frames import numbered


def test_hits_that_are_late_when_the_threshold_rises_keep_their_pixels_and_blanks_do_not(tmp_path):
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
def test_a_weak_hit_keeps_its_pixels_if_it_may_be_from_a_lower_energy(at_hand):
    flat = np.ones((1, 128, 128))
    reducer = Reducer(parse_geometry(GEOMETRY), Calibration(0 * flat, flat, 9000))
    frames, high = np.concatenate([spotted(10), spotted(0)]), following(reducer, (((0, 0), 15000.0),))
    assert not high.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"].any()
    possible = {Settings(reducer.digest, 5000.0), Settings(reducer.digest, 15000.0)}
    careful = doubting(high, possible, {reducer.digest: reducer} if at_hand else {})
    kept = careful.reduce(1, frames, numbered(2, 1)).rows["pixel_bytes"] > 0
    assert kept.tolist() == [True, not at_hand]


def test_doubt_covers_changes_after_a_late_frames_arrival_and_ends_with_a_punctual_frame():
    doubts, old, new = Doubts(), Settings(1, 0.0), Settings(2, 0.0)
    doubts.follow(old)
    assert doubts.on_arrival(punctual=True) is None
    doubts.mark((1, 10), (1, 19), doubts.on_arrival(punctual=False))
    doubts.follow(new)
    doubts.mark((2, 0), (2, 9), doubts.on_arrival(punctual=True))
    doubts.mark((2, 10), (2, 19), doubts.on_arrival(punctual=False))
    places = (1, 9), (1, 15), (2, 5), (2, 15)
    assert [doubts.between(it, it) for it in places] == [set(), {old, new}, {old, new}, {new}]
