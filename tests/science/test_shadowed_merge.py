"""A shadow that always hides the same reflections breaks the symmetry of the intensities, but not of the crystals."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.science.merging import reference_from
from tests.science import stills


class NearlyAlike:
    @staticmethod
    def random(count, random):
        return Rotation.from_rotvec(random.normal(0, np.radians(10), (count, 3)))


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The merge does not know of the shadow.")


@pytest.mark.parametrize("transmission", [1, pytest.param(0.02, marks=OPEN)])
def test_a_preferred_orientation_and_an_unmasked_shadow_do_not_doubt_a_true_group(monkeypatch, transmission):
    monkeypatch.setattr(stills, "Rotation", NearlyAlike)
    sample = stills.Sample("P212121")
    seen = sample.stills(200)[0]
    reciprocal = np.linalg.inv(seen.crystals["basis"]).repeat(seen.crystals["n_reflections"], axis=0)
    points = np.einsum("nij,nj->ni", reciprocal, seen.reflections["hkl"])
    seen.reflections["intensity"][points[:, 0] > 0] *= transmission
    assert not reference_from(seen, sample.cell).symmetry_advice
