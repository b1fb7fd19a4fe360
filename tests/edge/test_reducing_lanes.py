"""Lanes that reduce their own frames, with the real reducer, and with none of the edge nodes' files."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from beamloop.edge.intake import reduce_packet
from beamloop.edge.lane import Lane
from beamloop.edge.packing import pack, pack_records, unpack_records
from beamloop.edge.settings import setup_transfer
from beamloop.edge.settings.reduction import LiveReducer
from beamloop.errors import InputError
from beamloop.model.records import Kind
from beamloop.net.wire import Packet
from beamloop.science.calibration import Calibration
from beamloop.science.reducer import Reducer
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.control.test_reduction import LATER, Hutch
from tests.science.frames import add_spots, detector, hit_peaks, numbered, scattered, water
from tests.storage.site import SHAPE, EveryThirdHits, info_for, records_for

EDGES = ("edge0", "edge1", "edge2")


def spotted(photons=200):
    pixels = np.zeros((1, 128, 128), np.uint16)
    for row in range(16, 128, 32):
        for column in range(12, 128, 32):
            pixels[0, row : row + 2, column : column + 2] = photons
    return pixels


class Detector:
    """One lane in front of a `Hutch`. It notes which frames the edge nodes had to reduce."""

    def __init__(self, folder, monkeypatch):
        self.hutch = Hutch(folder, recorded=True)
        self.raw, self.saved, self.lost, self.offered = [], [], {}, 0
        reduce = LiveReducer.reduce
        monkeypatch.setattr(
            LiveReducer,
            "reduce",
            lambda live, run, frames, info, **options: (
                self.raw.extend(info["frame"] - LATER) or reduce(live, run, frames, info, **options)
            ),
        )

    async def start(self, **options):
        self.host = self.hutch.world.host("lane")
        self.lane = Lane(
            self.host,
            self.hutch.cluster.nodes("edge"),
            on_saved=lambda _, info: self.saved.extend(info["frame"] - LATER),
            on_lost=lambda _, info, reason: self.lost.update({info["frame"][0] - LATER: reason}),
            **options,
        )
        self.host.spawn(self.lane.run())
        await self.lane.ready()

    def offer(self, pixels):
        self.lane.offer(1, numbered(1, LATER + self.offered), pixels)
        self.offered += 1

    def rows(self):
        files = (item for name in EDGES for item in self.hutch.world.disks[name].snapshot().items())
        batches = (
            it for name, data in files if name.endswith(SEGMENT_SUFFIX) for _, it in intact_batches(data)
        )
        tables = (batch.records().rows for batch in batches if batch.header.kind == Kind.FRAMES)
        return {row["frame"] - LATER: row for table in tables for row in table}

    async def reduced(self):
        """Whether the next frame gets the epoch's version, and the peaks that it has as a hit."""
        self.offer(spotted())
        await self.lane.flush()
        row = self.rows()[self.offered - 1]
        return row["reduction"] == self.hutch.map.current.reduction, hit_peaks(row)


@pytest.fixture
def it(tmp_path, monkeypatch):
    return Detector(tmp_path, monkeypatch)


def test_a_lane_reduces_by_itself_and_an_epoch_opens_only_once_it_uses_the_change(it, monkeypatch):
    it.hutch.write_mask(64)
    fetch = setup_transfer.fetch_setup

    async def slowly(*arguments):
        await asyncio.sleep(2)
        return await fetch(*arguments)

    monkeypatch.setattr("beamloop.edge.sending.lane_reducer.fetch_setup", slowly)

    async def story():
        await it.start()
        assert await it.reduced() == (True, 16)
        await it.hutch.change(set={"min_peaks": 6})
        assert await it.reduced() == (True, 16)
        it.hutch.world.kill("edge0")
        await it.hutch.change(set={"mask": "mask.npy"})
        assert await it.reduced() == (True, 8)

    it.hutch.run(story)
    assert (it.raw, it.saved) == ([], [0, 1, 2])


def test_a_paused_lane_delays_a_change_but_does_not_stop_it(it):
    async def story():
        await it.start()
        it.hutch.world.pause("lane")
        await it.hutch.change(set={"min_peaks": 20})
        it.hutch.world.resume("lane")
        await asyncio.sleep(1)
        assert await it.reduced() == (True, 0)

    it.hutch.run(story)


@pytest.mark.parametrize("how", ["paused", "slow to answer"])
def test_a_slow_lane_does_not_lengthen_the_transition(it, how):
    async def story():
        await it.start()
        if how == "paused":
            it.hutch.world.pause("lane")
        else:
            it.hutch.world.network.extra_delay_s["lane"] = 0.6
        new = await it.hutch.change(set={"min_peaks": 20})
        assert it.hutch.seconds_between(0, new) < 0.1
        if how == "slow to answer":
            assert await it.reduced() == (True, 0)

    it.hutch.run(story)


def test_no_frame_is_missing_after_every_edge_node_was_down_for_30_s(it):
    async def story():
        await it.start(window_s=1.0)
        for name in EDGES:
            it.hutch.world.kill(name)
        for _ in range(150):
            it.offer(spotted())
            await asyncio.sleep(0.2)
        for name in EDGES:
            it.hutch.world.start(name)
        await it.lane.flush()

    it.hutch.run(story)
    assert (it.lost, sorted(it.saved), len(it.rows())) == ({}, list(range(150)), 150)


@pytest.mark.parametrize("threads", [0, 1])
def test_a_buffer_that_is_used_again_too_early_is_not_saved(it, threads):
    async def story():
        await it.start(threads=threads)
        it.offer(buffer := spotted())
        buffer[0, :20] = 1
        await it.lane.flush()

    it.hutch.run(story)
    assert (it.saved, it.rows()) == ([], {})
    assert "were changed" in it.lost[0]


@pytest.mark.parametrize("threads", [0, 1])
def test_pixels_that_were_read_after_the_window_had_passed_are_not_saved(it, threads):
    async def story():
        await it.start(window_s=1.0, threads=threads)
        offload = it.host.offload

        async def late(*arguments):
            await asyncio.sleep(1.01)
            return await offload(*arguments)

        it.host.offload = late
        it.offer(spotted)
        await asyncio.sleep(3)

    it.hutch.run(story)
    assert (list(it.lost), it.rows()) == ([0], {})


def test_a_lane_whose_reducer_differs_sends_raw_frames_and_says_why(it):
    async def story():
        await it.start(build=lambda _: Reducer(detector(128)))
        assert await it.reduced() == (True, 16)
        await asyncio.sleep(1.5)
        assert "Install the same release" in await it.hutch.alarms("edge0")

    it.hutch.run(story)
    assert it.raw == [0]


def test_a_frame_of_the_wrong_shape_is_rejected_with_the_nodes_reason(it):
    async def story():
        await it.start()
        it.offer(spotted()[:, :100])
        assert await it.reduced() == (True, 16)
        await it.lane.flush()

    it.hutch.run(story)
    assert "the geometry describes" in it.lost[0]


def test_a_reducer_that_is_built_from_a_description_gives_the_same_records():
    rng, geometry = np.random.default_rng(2), detector(modules=(2, 2))
    calibration = Calibration(rng.normal(1000, 20, geometry.shape), rng.normal(4, 0.1, geometry.shape), 9500)
    limits = rng.uniform(2000, 3000, geometry.shape).astype(np.float32)
    first = Reducer(geometry, calibration, rng.random(geometry.shape) < 0.01, saturation=limits)
    second = setup_transfer.build(setup_transfer.describe(first))
    photons = rng.poisson(add_spots(water(geometry), scattered(rng, geometry.shape, 40), 150))
    frames = (calibration.pedestal + 9.5 * calibration.gain * photons).astype(np.uint16)
    one, other = (reducer.reduce(1, frames, numbered(1)) for reducer in (first, second))
    assert one.rows["n_peaks"][0] > 20
    assert (first.digest, one.rows.tobytes(), one.bulk) == (second.digest, other.rows.tobytes(), other.bulk)


def test_records_that_do_not_add_up_are_refused():
    block, parts = pack_records(0, 0, [records_for(0, 4), records_for(4, 3)])
    payload, whole = memoryview(b"".join(parts)), records_for(0, 7)
    records = unpack_records(block, payload)
    assert (records.rows.tobytes(), records.details.tobytes()) == (
        whole.rows.tobytes(),
        whole.details.tobytes(),
    )
    assert records.bulk == whole.bulk
    for spoilt in (payload[:10], payload[:-1], memoryview(bytes(payload) + b"x")):
        with pytest.raises(InputError, match="bytes"):
            unpack_records(block, spoilt)
    with pytest.raises(InputError, match="not made by"):
        unpack_records(pack_records(0, 5, [whole]).message, payload)


def test_a_node_reduces_no_more_blocks_at_once_than_it_has_threads():
    busy, counts = [], []

    class Slow(EveryThirdHits):
        generation = 0

        def reduce(self, run, frames, info):
            busy.append(run)
            counts.append(len(busy))
            time.sleep(0.01)
            busy.pop()
            return super().reduce(run, frames, info)

    block, parts = pack(0, 1, info_for(0, 2), np.zeros((2, *SHAPE), np.uint16))
    packet, cap = Packet(block, memoryview(b"".join(map(bytes, parts)))), threading.Semaphore(2)
    with ThreadPoolExecutor(8) as connections:
        answers = list(connections.map(lambda _: reduce_packet(Slow(), cap, packet), range(16)))
    assert all(answer.message.records for answer in answers)
    assert max(counts) <= 2


def test_a_lane_with_one_core_goes_on_reducing_beside_a_node_that_lacks_processors(it, monkeypatch):
    monkeypatch.setattr("beamloop.edge.sending.outbox.Outbox._node_needs_cores", lambda *_: True)

    async def story():
        await it.start(threads=1)
        assert [await it.reduced() for _ in range(3)] == [(True, 16)] * 3

    it.hutch.run(story)
    assert (it.raw, it.saved) == ([], [0, 1, 2])
