"""A lane that is short of processor time, while pixels wait for the disks, counts every frame before it compresses."""

import numpy as np
import pytest

from beamloop.model.records import RowFlag
from tests.edge import overload
from tests.edge.overload import RATE_HZ
from tests.edge.test_full_memory import HIT_BYTES, ShortOfBoth


@pytest.fixture(autouse=True)
def small_hits(monkeypatch):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES // 10)


def test_every_frame_of_a_long_surge_is_counted_within_a_second_and_the_disks_stay_busy():
    run = ShortOfBoth("disks", lambda t: 1 / 7 if t < 6 else 3, 6, block_frames=32, window_s=2.0)
    assert np.isfinite(run.counted_s).all()
    assert (run.counted_s - run.frames / RATE_HZ)[3 * RATE_HZ :].max() < 1
    assert run.saved_share(2, 6) > 0.9 / 7
    assert (run.lost != np.isfinite(run.saved_s)).all()


def test_a_surge_that_ends_within_the_window_costs_no_pixels():
    run = ShortOfBoth("disks", lambda t: 1 / 7 if t < 3 else 3, 3, block_frames=32)
    assert run.spared and len(run.reads) > len(set(run.reads))
    assert not run.lost.any() and run.stored().all()


class Forgetful(ShortOfBoth):
    """Only the search alone takes the first frame of a block for a hit, as if its reducer had learnt since."""

    def _reducer(self, reducer, disk=None):
        if disk:
            searching = super()._reducer(reducer, disk).without_pixels
            self.spared, self.searched = [], np.zeros(len(self.frames), bool)
            search = searching().reduce

            def eagerly(run, frames, info):
                records = search(run, frames, info)
                records.rows["flags"][0] = RowFlag.HIT.value
                self.searched[info["frame"][0]] = len(records.bulk) > 0
                return records

            searching().reduce = eagerly
            return reducer
        return super()._reducer(reducer)


def test_a_block_is_not_acknowledged_if_a_hit_that_was_counted_would_have_no_pixels():
    run = Forgetful("disks", lambda t: 1 / 7 if t < 3 else 3, 3, block_frames=32)
    without_pixels = run.searched & ~run.hit
    assert without_pixels.any() and run.lost[without_pixels].all()
    assert np.isfinite(run.counted_s).all() and (run.lost != np.isfinite(run.saved_s)).all()
