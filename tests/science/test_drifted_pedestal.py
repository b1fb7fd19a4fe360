"""A pedestal that has drifted adds no photons, and so no noise."""

import numpy as np
import pytest

from beamloop.science.calibration import Calibration
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, numbered, scattered, water
from tests.science.test_lower_energy import FLAT, GEOMETRY, in_kev


@pytest.mark.parametrize("drift", [-1.3, -0.3, 0.1, 0.4, 2.2])
@pytest.mark.parametrize(("background", "shadow"), [(0.01, 1), (0.3, 1), (1, 0.05)])
def test_weak_hits_are_found_under_any_drift_and_blanks_stay_blanks(background, shadow, drift):
    rng, mean = np.random.default_rng(0), water(GEOMETRY, background, background)
    mean[:, :100] *= shadow
    patterns = [add_spots(mean, scattered(rng, mean.shape, 30), 7 + 34 * background**0.5) for _ in range(8)]
    frames = [in_kev(rng, it, PHOTON_EV, drift) for pattern in patterns for it in (mean, pattern)]
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, PHOTON_EV))
    rows = reducer.reduce(1, frames, numbered(len(frames), 1)).rows
    level = reducer.find_peaks(np.array(frames) - np.float32(drift * PHOTON_EV / 1000))
    assert (rows["n_peaks"] > 0).tolist() == [False, True] * 8
    assert int(rows["n_found"].sum()) >= 0.97 * sum(map(len, level))
    assert drift < 0 or int(rows["n_found"].sum()) <= 1.03 * sum(map(len, level))


def test_one_low_module_hides_no_hit_on_the_others():
    rng, mean = np.random.default_rng(0), water(GEOMETRY, 0.01, 0.01)
    patterns = [add_spots(mean, scattered(rng, (176, 256), 20), 22) for _ in range(8)]
    frames = [in_kev(rng, it, PHOTON_EV, -0.6 * (np.indices(mean.shape)[0] >= 192)) for it in patterns]
    reducer = Reducer(GEOMETRY, Calibration(0 * FLAT, FLAT, PHOTON_EV))
    assert reducer.reduce(1, frames, numbered(8, 1)).rows["n_peaks"].all()
