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


def test_no_function_gets_the_peaks_that_were_found_under_the_mask_of_a_near_miss():
    rows, peaks = np.zeros(2, ROW), np.zeros(5, PEAK)
    rows["n_peaks"], rows["flags"], peaks["fs"] = [3, 2], [RowFlag.NEAR_MISS, RowFlag.HIT], range(5)
    places = np.array([0, 3], [("first_peak", "<i8")])
    second = Second(Records(Kind.FRAMES, 1, rows, peaks), places, np.full(2, Mark.USABLE.value), 0, (16, 16))
    frames = [second.frame(index) for index in range(2)]
    assert [(it.rows["n_peaks"].item(), it.details["fs"].tolist()) for it in frames] == [(0, []), (2, [3, 4])]
