"""A lane whose memory is full of records goes on counting, and spends no work twice."""

import weakref
from copy import copy
from functools import partial

import numpy as np
import pytest

from beamloop.edge.sending import holdings, reducing
from beamloop.model.records import ROW
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reducer import Reducer
from tests.edge import overload
from tests.edge.overload import RATE_HZ, Overload
from tests.science.frames import numbered

HIT_BYTES, LANE_BYTES = 100_000, 20_000_000
GEOMETRY = tiled_geometry((128, 128), 0.2, 100.0, 9000.0)


class FromARing(Overload):
    """The lanes get functions, which may own much memory."""

    def _at_first_frame(self):
        self.functions, self.most_functions, self.reads = weakref.WeakSet(), 0, []
        for lane in self.lanes:
            lane.offer = partial(self._offer, lane.offer)

    def _offer(self, offer, run, info, pixels):
        self.functions.add(function := lambda: self.reads.append(info["frame"][0]) or pixels)
        self.most_functions = max(self.most_functions, len(self.functions))
        offer(run, info, function)


@pytest.mark.parametrize("times", [3, 7])
def test_a_surge_that_overflows_the_lane_costs_only_pixels_and_each_block_is_read_once(monkeypatch, times):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES)
    run = FromARing("disks", lambda t: 1 / times if t < 5 else 3, 7, block_frames=8, max_bytes=LANE_BYTES)
    assert run.lost.any() and run.stored()[5 * RATE_HZ :].all()
    assert np.isfinite(run.counted_s).all() and (run.ages_s() < 1).all()
    assert (run.lost != np.isfinite(run.saved_s)).all()
    assert len(run.reads) == len(set(run.reads)) and run.most_functions < 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A lane reduces each block only once.")
def test_a_surge_that_overflows_the_lane_but_not_the_ring_loses_nothing(monkeypatch):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES)
    run = FromARing("disks", lambda t: 1 / 7 if t < 3 else 3, 6, block_frames=8, max_bytes=LANE_BYTES)
    assert run.stored().all() and not run.lost.any()
    assert (run.ages_s() < 1).all()


def test_a_change_to_any_pixel_of_a_buffer_is_noticed():
    pixels = np.random.default_rng(0).integers(0, 1000, (1, 256, 256), np.uint16)
    before = reducing.fingerprint(pixels)
    pixels[0, 200, :100] = 0
    assert reducing.fingerprint(pixels) != before


class ShortOfBoth(FromARing):
    """The lanes have time to compress half of the hits, and the disks take a seventh of them."""

    def _reducer(self, reducer, disk=None):
        reduce, other = super()._reducer(reducer, disk).reduce, copy(reducer)

        def taking(frame_s, run, frames, info):
            disk.busy_s += frame_s * len(info)
            return reduce(run, frames, info)

        if disk:
            reducer.reduce, other.reduce = (partial(taking, it / RATE_HZ) for it in (5.0, 1.0))
            reducer.without_pixels = lambda: self.spared.append(1) or other
        return reducer

    def _at_first_frame(self):
        super()._at_first_frame()
        self.spared = []
        for lane in self.lanes:
            lane._outbox._worth_sending_raw = lambda *_: False


def test_a_lane_that_must_drop_pixels_anyway_compresses_none_at_the_cost_of_other_frames(monkeypatch):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES)
    monkeypatch.setattr(holdings, "RECORDS_KEPT_S", 6.0)
    run = ShortOfBoth("disks", lambda _: 1 / 7, 6, block_frames=8, max_bytes=LANE_BYTES, window_s=1.0)
    assert run.spared and np.isfinite(run.counted_s[4 * RATE_HZ :]).all()
    assert run.saved_share(3, 6) > 0.9 / 7
    assert (run.lost != np.isfinite(run.saved_s)).all()


def test_rows_without_pixels_say_all_else_that_whole_ones_do():
    frames, reducer = np.random.default_rng(0).poisson(1, (2, 128, 128)).astype(np.uint16), Reducer(GEOMETRY)
    for place in range(20):
        frames[1, 5 * place + 9 :, place * 37 % 110 + 9 :][:2, :2] = 200
    whole, bare = (it.reduce(1, frames, numbered(2, 1)) for it in (reducer, reducer.without_pixels()))
    same = [name for name in ROW.names if name not in ("pixel_bytes", "checksum", "photon_ev")]
    assert whole.rows[same].tolist() == bare.rows[same].tolist() and np.array_equal(
        whole.details, bare.details
    )
    assert whole.rows["pixel_bytes"][1] > 1000 and bare.rows["pixel_bytes"].tolist() == [0, 1]


def test_a_lane_with_more_records_than_it_could_send_in_time_counts_frames_before_it_compresses_more(
    monkeypatch,
):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES // 10)
    monkeypatch.setattr(holdings, "RECORDS_KEPT_S", 10.0)
    run = ShortOfBoth("disks", lambda _: 1 / 12, 10, block_frames=32, window_s=1.0)
    assert np.isfinite(run.counted_s[7 * RATE_HZ :]).mean() > 0.9
    assert run.saved_share(7, 15) > 0.9 / 12
    assert (run.lost != np.isfinite(run.saved_s)).all()
