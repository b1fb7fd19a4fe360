"""What an export makes of a pixel without a count that lies in a peak."""

import numpy as np
import pytest

from beamloop.adapters.export.pixel_flags import never_counted, saturated_pixels
from beamloop.adapters.export.render import HITS_THAT_SHOW_DEAD_PIXELS
from beamloop.model.records import PEAK
from beamloop.science.pixels import MASKED


def test_a_dead_pixel_in_a_faint_peak_is_not_exported_as_saturated():
    counts, peaks = np.zeros((64, 64), np.int32), np.zeros(1, PEAK)
    counts[31:34, 31:34], counts[32, 33] = 5, MASKED
    peaks["fs"] = peaks["ss"] = 32
    assert not len(saturated_pixels(counts, peaks))


def hit(centre, photons, *without_count):
    counts, peaks = np.zeros((64, 64), np.int32), np.zeros(1, PEAK)
    counts[centre - 1 : centre + 2, centre - 1 : centre + 2], peaks["fs"], peaks["ss"] = (
        photons,
        centre,
        centre,
    )
    counts[without_count, without_count] = MASKED
    return counts, peaks


def test_other_frames_tell_a_dead_pixel_in_a_bright_peak_from_a_saturated_one_in_a_sharp_peak():
    bright, sharp = hit(20, 5000, 20), hit(40, 5, 20, 40)
    others = never_counted([bright, sharp])
    assert [saturated_pixels(*it, others).tolist() for it in (bright, sharp)] == [[], [40 * 65]]


def test_a_crystal_that_stays_in_the_beam_may_saturate_a_pixel_in_every_frame():
    steady = hit(20, 5000, 20)
    assert saturated_pixels(*steady, never_counted([steady] * 8)).tolist() == [20 * 65]


@pytest.mark.xfail(strict=True, reason="Only a file's first hits show which pixels are dead.")
def test_a_pixel_that_dies_within_a_file_is_not_exported_as_saturated():
    hits = [hit(40, 5)] * 100 + [hit(40, 5, 20)] * 100 + [hit(20, 5, 20)]
    assert not len(saturated_pixels(*hits[-1], never_counted(hits[:HITS_THAT_SHOW_DEAD_PIXELS])))
