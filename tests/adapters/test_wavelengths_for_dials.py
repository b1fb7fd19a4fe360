"""dials.merge writes a set of columns for each wavelength, so dials.sh must give it one for each photon energy."""

import re
from types import SimpleNamespace

import numpy as np
import pytest

from beamloop.adapters.export.scripts import dials_script
from beamloop.science.cell import Cell


class Beam:
    def __init__(self, wavelength):
        self.wavelength = wavelength

    def get_wavelength(self):
        return self.wavelength

    def set_wavelength(self, wavelength):
        self.wavelength = wavelength


def as_merged(wavelengths):
    """Runs the script's own function on these, and returns what it leaves for dials.merge."""
    script, names = dials_script(Cell(40, 40, 38, 90, 90, 90)), {"np": np}
    assert script.index("remove_jitter(own,") < script.index("own.as_file(")
    exec(re.search(r"^def remove_jitter.*?\n\n", script, re.DOTALL | re.MULTILINE)[0], names)
    crystals = [SimpleNamespace(beam=Beam(wavelength)) for wavelength in wavelengths]
    names["remove_jitter"](crystals, "tag_all")
    return np.array([crystal.beam.wavelength for crystal in crystals])


@pytest.mark.parametrize("jitter", [0, 0.001, 0.005])
@pytest.mark.parametrize("n_shots", [1, 2, 30, 5000])
def test_shots_whose_energy_jitters_are_merged_at_one_wavelength(jitter, n_shots):
    wavelengths = np.random.default_rng(0).normal(1.3, 1.3 * jitter, n_shots)
    assert as_merged(wavelengths) == pytest.approx(wavelengths.mean(), abs=1e-9)


def test_a_few_stray_shots_get_no_columns_of_their_own():
    assert len(set(as_merged([1.0] * 30 + [1.1, 0.9, 0.9]))) == 1


def test_energies_that_truly_differ_stay_apart():
    rng = np.random.default_rng(1)
    nominal = rng.choice([1.0, 1.02, 1.7], 300)
    merged = as_merged(nominal * rng.normal(1, 0.001, 300))
    assert len(set(merged)) == 3 and merged == pytest.approx(nominal, rel=5e-4)
