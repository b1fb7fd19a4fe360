"""Every field of a calibration survives its file, and the way from a reducer to the lanes and the epochs."""

from itertools import product

import numpy as np
import pytest

from beamloop.model.setups import Setup
from beamloop.science.calibration import Calibration, Jungfrau, read_calibration
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.setups import files_of, reducer_from
from tests.science.frames import PHOTON_EV, detector, jungfrau

GEOMETRY = detector(64)


@pytest.fixture(params=list(product([(1, None), (3, None), (3, 0), (3, 15)], [False, True])), ids=str)
def calibration(request):
    (stages, storage_cell), per_photon = request.param
    constants = jungfrau(np.random.default_rng(0), GEOMETRY.shape)
    pedestal, gain, photon_ev = constants.pedestal, constants.gain, 1.3 * PHOTON_EV
    pedestal[0, 5, 7] = np.nan
    if storage_cell is None:
        return Calibration(pedestal[:stages], gain[:stages], photon_ev, per_photon)
    return Jungfrau(pedestal, gain, photon_ev, storage_cell, per_photon)


def assert_same(copy, calibration):
    for field in {*vars(calibration), *vars(copy)}:
        np.testing.assert_array_equal(getattr(copy, field), getattr(calibration, field), err_msg=field)


def test_a_calibration_is_read_as_it_was_saved(calibration, tmp_path):
    calibration.save(tmp_path / "calibration.npz")
    assert_same(read_calibration(tmp_path / "calibration.npz"), calibration)


def test_a_lane_gets_the_calibration_of_its_edge_node(calibration):
    reducer = Reducer(GEOMETRY, calibration)
    files, limits = files_of(reducer), reducer.thresholds
    names = {name: name for name in files}
    setup = Setup("geometry", limits.min_peaks, limits.false_peaks, limits.lone_pixels, names)
    lanes_reducer = reducer_from(setup, GEOMETRY.text(), files)
    assert_same(lanes_reducer.calibration, calibration)
    assert lanes_reducer.digest == reducer.digest
