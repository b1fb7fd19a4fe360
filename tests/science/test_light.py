"""A closed shutter is dark for the live view, a tune and a verdict alike, whatever the pedestal. Faint light is not."""

import numpy as np
import pytest
from scipy import ndimage

from beamloop.ledger.counting.frame_classifier import may_be_dark
from beamloop.ledger.counting.recent_rings import RecentRings
from beamloop.ledger.queries.live_words import diagnose
from beamloop.model.live import DARK_PHOTONS
from beamloop.model.records import RowFlag
from beamloop.science.geometry.layout import tiled_geometry
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, numbered, water
from tests.science.test_drifted_pedestal import MODULES, reduced

PANELS = tiled_geometry((256, 256), 0.4, 100, PHOTON_EV, (2, 2))
JET, AIR = water(PANELS, 0.1, 1.0), 4 / (1 + (PANELS.radius_mm() / 20) ** 2)
STEP = 0.9 * (np.arange(256) < 70)[:, None]


def after_a_jet(photons, read):
    """The records of 30 frames with so many photons, which follow a running jet."""
    rng, reducer = np.random.default_rng(0), Reducer(PANELS)
    frames = [read(rng, rng.poisson(it, PANELS.shape)) for it in [JET] * 20 + [photons] * 32]
    reducer.reduce(1, frames[:22], numbered(22, 0))
    return reducer.reduce(1, frames[22:], numbered(30, 22))


def floats(drifts=0.0, noise=0.03):
    offset = np.broadcast_to(drifts, 4)[PANELS.panel_map]
    return lambda rng, photons: rng.normal(photons + offset, noise).astype("f4")


def counts(rng, photons):
    return photons.astype("u2")


def is_dark(records):
    """For the live view, and for a tune."""
    rows, rings = records.rows, RecentRings(100)
    rows["monitor"] = np.nan
    rings.note(records.run, rows)
    return diagnose(rows, rows, 15, 0.1, sees_ring=True)[0] == "dark", rings.of(1, 0, 100).dark


@pytest.mark.parametrize("noise", [0.03, 0.2])
@pytest.mark.parametrize("drifts", [-0.2, 0, 0.01, 0.2, 3, (0.9, 0, 0, 0), (0.2, 0.4, -0.1, 0.3)])
def test_a_closed_shutter_is_dark_on_floats_whatever_their_pedestal(drifts, noise):
    records = after_a_jet(0, floats(drifts, noise))
    assert may_be_dark(records.rows).all()
    assert is_dark(records) == (True, True)


@pytest.mark.parametrize("drifts", [(0.02,) * 4, (0.3,) * 4, (0.1, 0, 0, 0), (0.9, 0, 0, 0)])
def test_a_closed_shutter_is_dark_under_a_calibration_that_has_drifted(drifts):
    assert is_dark(reduced(np.random.default_rng(0), [np.zeros(MODULES.shape)] * 10, drifts)) == (True, True)


@pytest.mark.parametrize("read", [counts, floats(), floats(0.2), floats(0.05, 0.2)])
def test_faint_scatter_from_the_air_is_not_dark(read):
    records = after_a_jet(0.03 * AIR, read)
    assert is_dark(records) == (False, False)


@pytest.mark.parametrize("read", [counts, floats(), floats(0, 0.2)])
@pytest.mark.parametrize("photons", [0.02, 0.2, 0.9, 30])
def test_even_light_keeps_its_background(photons, read):
    assert after_a_jet(photons, read).rows["background"].mean() == pytest.approx(photons, rel=0.1)


def test_a_ring_is_light_on_a_detector_that_blurs_its_photons():
    records = after_a_jet(0, lambda rng, _: rng.normal(1 + JET / 2, 0.1).astype("f4"))
    assert (records.rows["solvent"] > 0.3).all()


@pytest.mark.parametrize("drifts", [0.25, (0.35, 0, 0, 0)])
def test_noise_that_a_sender_rounds_to_photons_does_not_show_beam(drifts):
    records = after_a_jet(0, lambda *it: np.rint(floats(drifts, 0.15)(*it)).clip(0).astype("u2"))
    assert may_be_dark(records.rows).all()


@pytest.mark.parametrize(
    "offset",
    [
        np.linspace(0, 0.4, 256),
        np.random.default_rng(0).normal(0.2, 0.15, (4, 4)).repeat(64, 0).repeat(64, 1),
    ],
    ids=["slope", "chips"],
)
def test_a_closed_shutter_is_dark_though_the_pedestal_is_uneven_within_panels(offset):
    records = after_a_jet(0, lambda rng, photons: floats()(rng, photons + offset))
    assert may_be_dark(records.rows).all()
    assert is_dark(records) == (True, True)


def test_a_closed_shutter_is_dark_though_the_pedestal_has_a_large_step_within_a_panel():
    assert is_dark(after_a_jet(0, lambda rng, photons: floats()(rng, photons + STEP))) == (True, True)


@pytest.mark.parametrize(
    "pedestal", [STEP, 0.9 * (abs(np.arange(256) - 127.5) > 96)], ids=["within tiles", "outer tiles"]
)
def test_a_step_of_the_pedestal_does_not_pass_for_the_jet_behind_a_closed_shutter(pedestal):
    rng, reducer = np.random.default_rng(0), Reducer(PANELS)
    frames = [floats()(rng, rng.poisson(mean, PANELS.shape) + pedestal) for mean in [JET] * 80 + [0] * 30]
    has_no_jet = reducer.reduce(1, frames, numbered(110, 0)).rows["flags"] & RowFlag.NO_SOLVENT.value != 0
    assert not has_no_jet[:80].any() and has_no_jet[90:].all()


BEAMS = {
    "steady": np.ones(24),
    "flickering": np.random.default_rng(0).exponential(1, 24).clip(0.3),
    "attenuated": np.repeat([3, 0.3], 12),
    "alternating": np.tile([1, 0], 12),
    "in trains": np.tile([1, 1, 1, 1, 0, 0], 4),
}


def backgrounds_under(pulses, mean, blur, pedestal):
    rng = np.random.default_rng(0)
    photons = [ndimage.gaussian_filter(rng.poisson(pulse * mean).astype("f4"), blur) for pulse in pulses]
    frames = rng.normal(np.array(photons) + pedestal, 0.06).astype("f4")
    return Reducer(PANELS).reduce(1, frames, numbered(len(frames), 0)).rows["background"]


@pytest.mark.parametrize("beam", BEAMS)
@pytest.mark.parametrize("blur", [0, 0.35, 0.5])
@pytest.mark.parametrize("pedestal", [STEP, 0.9 * (PANELS.panel_map == 0)], ids=["step", "panel"])
def test_a_step_of_the_pedestal_does_not_darken_faint_light(beam, blur, pedestal):
    backgrounds = backgrounds_under(BEAMS[beam], water(PANELS, 0.02, 0.15), blur, pedestal)
    assert (backgrounds[BEAMS[beam] > 0] > DARK_PHOTONS).all()


@pytest.mark.parametrize("pedestal", [STEP, STEP.T, 0.4 * STEP[::-1]], ids=["top", "left", "bottom"])
def test_a_faint_ring_that_is_much_blurred_mostly_shows_beside_a_step(pedestal):
    backgrounds = backgrounds_under(np.ones(100), water(PANELS, 0.02, 0.15), 2, pedestal)
    assert (backgrounds > DARK_PHOTONS).mean() > 2 / 3  # It is 91% without a step.


@pytest.mark.parametrize("pedestal", [-STEP, -0.3], ids=["step", "all"])
@pytest.mark.parametrize("mean", [0.03 + 0 * JET, water(PANELS, 0.02, 0.15)], ids=["even", "ring"])
def test_a_low_pedestal_does_not_darken_faint_light(mean, pedestal):
    assert (backgrounds_under(BEAMS["steady"], mean, 0.35, pedestal)[3:] > DARK_PHOTONS).all()
    assert (backgrounds_under(BEAMS["steady"], 0 * mean, 0.35, pedestal)[3:] < DARK_PHOTONS).all()


@pytest.mark.parametrize("beam", ["alternating", "in trains"])
def test_a_step_of_the_pedestal_shows_no_beam_between_faint_pulses(beam):
    backgrounds = backgrounds_under(BEAMS[beam], water(PANELS, 0.02, 0.05), 0.35, STEP)
    assert (backgrounds[4:][BEAMS[beam][4:] == 0] < DARK_PHOTONS).all()


@pytest.mark.parametrize("read", [counts, floats()])
def test_a_frame_that_is_sent_again_and_again_stays_lit(read):
    rng = np.random.default_rng(0)
    frames = [read(rng, rng.poisson(0.2, PANELS.shape))] * 10
    rows = Reducer(PANELS).reduce(1, frames, numbered(10, 0)).rows
    assert rows["background"] == pytest.approx(0.2, rel=0.1)


@pytest.mark.parametrize("high", [slice(64, 192), slice(75, 170)])
@pytest.mark.parametrize("rounded", [False, True])
def test_a_pedestal_that_is_higher_in_the_middle_does_not_show_beam(high, rounded):
    middle, warm = np.zeros((256, 1)), 1.2 * (np.random.default_rng(1).random(PANELS.shape) < 0.005)
    middle[high] = 1

    def read(rng, photons):
        if rounded:
            return np.rint(rng.normal(photons + 0.1 * middle, 0.2)).clip(0).astype("u2")
        return rng.normal(photons + warm + 0.02 * middle, 0.05).astype("f4")

    assert may_be_dark(after_a_jet(0, read).rows).all()
