"""A lane whose memory is full of records goes on counting, and spends no work twice."""

import weakref
from functools import partial

import numpy as np
import pytest

from beamloop.edge.sending import reducing
from tests.edge import overload
from tests.edge.overload import RATE_HZ, Overload

HIT_BYTES, LANE_BYTES = 100_000, 20_000_000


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


def test_a_change_to_any_pixel_of_a_buffer_is_noticed():
    pixels = np.random.default_rng(0).integers(0, 1000, (1, 256, 256), np.uint16)
    before = reducing.fingerprint(pixels)
    pixels[0, 200, :100] = 0
    assert reducing.fingerprint(pixels) != before
