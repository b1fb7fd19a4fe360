"""What an export makes of a pixel without a count that lies in a peak."""

import numpy as np
import pytest

from beamloop.adapters.export.pixel_flags import saturated_pixels
from beamloop.model.records import PEAK
from beamloop.science.pixels import MASKED


@pytest.mark.xfail(strict=True, reason="Stored pixels have one value for dead and for saturated ones.")
def test_a_dead_pixel_in_a_faint_peak_is_not_exported_as_saturated():
    counts, peaks = np.zeros((64, 64), np.int32), np.zeros(1, PEAK)
    counts[31:34, 31:34], counts[32, 33] = 5, MASKED
    peaks["fs"] = peaks["ss"] = 32
    assert not len(saturated_pixels(counts, peaks))
