"""A lane that is short of processor time, while pixels wait for the disks, gives up no pixels that it could save."""

import numpy as np
import pytest

from tests.edge import overload
from tests.edge.overload import RATE_HZ
from tests.edge.test_full_memory import HIT_BYTES, ShortOfBoth


@pytest.fixture(autouse=True)
def small_hits(monkeypatch):
    monkeypatch.setattr(overload, "HIT_BYTES", HIT_BYTES // 10)


def surge(seconds):
    return ShortOfBoth("disks", lambda t: 1 / 7 if t < seconds else 3, seconds, block_frames=32)


@pytest.mark.parametrize("seconds", [3, 5])
def test_a_backlog_that_fits_the_window_costs_no_pixels_and_no_second_search(seconds):
    run = surge(seconds)
    assert not run.lost.any() and run.stored().all()
    assert len(run.reads) == len(set(run.reads))


def test_a_long_surge_stays_fresh_and_keeps_the_pixels_of_every_frame_that_the_lane_had_time_for():
    run = surge(10)
    assert (run.ages_s() < 1).all()
    assert not run.spared and run.stored()[run.reduced].mean() > 0.99 and run.saved_share(2, 10) > 0.9 / 7
    assert run.lost.any() and (run.lost != np.isfinite(run.saved_s)).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A lane compresses hits while others wait.")
def test_every_frame_of_a_long_surge_is_counted_within_a_second_and_the_disks_stay_busy():
    run = ShortOfBoth("disks", lambda t: 1 / 7 if t < 6 else 3, 6, block_frames=32, window_s=2.0)
    assert np.isfinite(run.counted_s).all()
    assert (run.counted_s - run.frames / RATE_HZ)[3 * RATE_HZ :].max() < 1
    assert run.saved_share(2, 6) > 0.9 / 7
    assert (run.lost != np.isfinite(run.saved_s)).all()
