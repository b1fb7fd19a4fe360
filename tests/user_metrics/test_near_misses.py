"""Near misses are blanks, but their pixels are no fair sample of the blanks."""

import numpy as np

from beamloop.model.entries import Mark
from beamloop.model.records import PEAK, ROW, Kind, Records, RowFlag
from beamloop.user_metrics.frames import Second


def test_a_function_of_the_blanks_photons_gets_no_near_miss():
    rows = np.zeros(3, ROW)
    rows["pixel_bytes"], rows["flags"] = [0, 100, 100], [0, 0, RowFlag.NEAR_MISS]
    records, marks = Records(Kind.FRAMES, 1, rows, np.zeros(0, PEAK)), np.full(3, Mark.USABLE.value)
    second = Second(records, np.zeros(3), marks, 0, (16, 16))
    assert second.among("blanks", with_pixels=False).tolist() == [0, 1, 2]
    assert second.among("blanks", with_pixels=True).tolist() == [1]
