"""A lane that is behind reduces the large frames of several blocks in one call. Each block keeps its own fate."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock

import numpy as np
import pytest

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.edge import node as edge
from beamloop.edge import reduce_block
from beamloop.edge.lane import Lane
from beamloop.edge.sending import outbox
from beamloop.model.records import Kind
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.peaks.finder import PeakFinder
from beamloop.sim.virtual import World
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.storage.site import info_for

SHAPE, BLOCKS, BLOCK_FRAMES, THREADS = (512, 512), 24, 2, 4


@pytest.fixture(scope="module")
def frames():
    """Every third is a blank. Frame n of the others has 20 + n spots."""
    chance = np.random.default_rng(0)
    frames = chance.poisson(1.0, (BLOCKS * BLOCK_FRAMES, *SHAPE)).astype(np.uint16)
    for number, frame in enumerate(frames):
        for place in chance.choice(900, (20 + number) * bool(number % 3), replace=False):
            row, column = 16 + 16 * np.array(divmod(place, 30)) + chance.integers(6, size=2)
            frame[row : row + 2, column : column + 2] += 200
    return frames


class Backlog:
    """Offers all the blocks at once. `stored` has the peaks and the pixels, by run and frame."""

    def __init__(self, monkeypatch, pixels_of, run_of=lambda block: 1, seconds_for=None):
        self.calls, self.lost, self.stored, find = [], {}, {}, PeakFinder.find
        world, nodes = World(0), [Node(f"edge{n}", "edge", f"edge{n}:1", threads=THREADS) for n in range(2)]
        cluster = Cluster(DetectorConfig("", 1000), InstrumentConfig(""), IndexingConfig(""), tuple(nodes))

        def note_loss(run, info, reason):
            self.lost[info["frame"][0] // BLOCK_FRAMES] = reason

        async def compute_slowly(function, reducer, blocks):
            await asyncio.sleep(sum(seconds_for(block.ticket) for block in blocks))
            return function(reducer, blocks)

        async def story():
            for node in nodes:
                reducer = Reducer(tiled_geometry(SHAPE, 0.2, 100.0, 9500.0, (1, 1)))
                world.start(node.name, partial(edge.run, cluster=cluster, node=node, reducer=reducer))
            host = world.host("lane")
            host.cores, host.is_local = THREADS, AsyncMock(return_value=True)
            host.spawn((lane := Lane(host, nodes, on_lost=note_loss)).run())
            await lane.ready()
            monkeypatch.setattr(PeakFinder, "find", lambda *it: self.calls.append(len(it[-1])) or find(*it))
            if seconds_for:
                host.compute = compute_slowly
                monkeypatch.setattr(outbox, "SMALL_BLOCK_BYTES", -1)  # As with larger frames, none goes raw.
            for block in range(BLOCKS):
                lane.offer(run_of(block), info_for(block * BLOCK_FRAMES, BLOCK_FRAMES), pixels_of(block))
            await lane.flush()

        world.run(story())
        for name, data in world.disks["edge0"].snapshot().items():
            for _, batch in intact_batches(data) if name.endswith(SEGMENT_SUFFIX) else ():
                if (records := batch.records()).kind == Kind.FRAMES:
                    rows, bulk = records.rows, np.frombuffer(records.bulk, np.uint8)
                    peaks = np.split(records.details, np.cumsum(rows["n_peaks"], dtype=int))
                    blobs = np.split(bulk, np.cumsum(rows["pixel_bytes"], dtype=int))
                    for place, frame in enumerate(rows["frame"].tolist()):
                        self.stored[records.run, frame] = peaks[place], blobs[place].tobytes()

    def check(self, frames):
        wanted = [it for it in range(len(frames)) if it // BLOCK_FRAMES not in self.lost]
        assert sorted(frame for _, frame in self.stored) == wanted
        for (_, frame), (peaks, blob) in self.stored.items():
            assert len(peaks) == (20 + frame) * bool(frame % 3)
            assert (frames[frame][peaks["ss"].astype(int), peaks["fs"].astype(int)] >= 200).all()
            assert not len(peaks) or np.array_equal(decompress(blob, SHAPE), frames[frame])


def block_of(frames, block):
    return frames[block * BLOCK_FRAMES :][:BLOCK_FRAMES]


def test_a_backlog_takes_fewer_calls_and_each_frame_keeps_its_own_peaks_and_pixels(monkeypatch, frames):
    backlog = Backlog(monkeypatch, partial(block_of, frames))
    backlog.check(frames)
    assert not backlog.lost and sum(backlog.calls) == len(frames)
    assert (max(backlog.calls), min(backlog.calls)) == (THREADS * BLOCK_FRAMES, BLOCK_FRAMES)


def test_blocks_of_other_runs_and_types_share_no_call(monkeypatch, frames):
    def pixels_of(block):
        return block_of(frames, block).astype(np.uint32 if block == 5 else np.uint16)

    backlog = Backlog(monkeypatch, pixels_of, lambda block: 1 + (block > 1))
    backlog.check(frames)
    assert not backlog.lost and all(run == 1 + (frame >= 2 * BLOCK_FRAMES) for run, frame in backlog.stored)


@pytest.mark.parametrize("spoil", [lambda it: it[:, :-1], lambda it: it[:1], lambda it: it[9]])
@pytest.mark.parametrize("bad", [1, 5], ids=["alone", "in_a_shared_call"])
def test_a_bad_block_costs_no_other(monkeypatch, frames, spoil, bad):
    def read(block):
        return spoil(block_of(frames, block)) if block == bad else block_of(frames, block)

    backlog = Backlog(monkeypatch, lambda block: partial(read, block))
    backlog.check(frames)
    assert list(backlog.lost) == [bad]


def test_a_block_that_takes_longer_than_the_window_costs_no_other(monkeypatch, frames):
    backlog = Backlog(monkeypatch, partial(block_of, frames), seconds_for=lambda it: 8 if it == 5 else 0.01)
    backlog.check(frames)
    assert list(backlog.lost) == [5]


def test_slow_blocks_are_saved_as_if_each_had_its_own_call(monkeypatch, frames):
    backlog = Backlog(monkeypatch, partial(block_of, frames), seconds_for=lambda block: 1.5)
    backlog.check(frames)
    assert BLOCKS - len(backlog.lost) == 3 * THREADS  # Within the window of 5 s.


def test_functions_may_read_every_block_into_the_same_buffer(monkeypatch, frames):
    buffer = block_of(frames, 0).copy()

    def read(block):
        buffer[:] = block_of(frames, block)
        return buffer

    backlog = Backlog(monkeypatch, lambda block: partial(read, block))
    backlog.check(frames)
    assert not backlog.lost


def test_a_backlog_is_hashed_only_before_and_after_it_is_reduced(monkeypatch, frames):
    hashed, checksum_of = [], reduce_block.checksum_of
    monkeypatch.setattr(
        reduce_block, "checksum_of", lambda it: hashed.extend(map(len, it)) or checksum_of(it)
    )
    assert not Backlog(monkeypatch, lambda block: partial(block_of, frames, block)).lost
    assert 2 <= sum(hashed) / frames.nbytes < 2.1
