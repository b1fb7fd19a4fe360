"""A lane that is short of processor time, while pixels wait for the disks, gives up no pixels that it could save."""

import numpy as np
import pytest

from tests.edge import overload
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
