"""Integration of frames that are drawn here, spot by spot, so that each reflection's true photons are known."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation
from scipy.special import ndtr

from beamloop.errors import Corrupt, InputError
from beamloop.model.records import CRYSTAL, PEAK
from beamloop.science.cell import Cell
from beamloop.science.geometry import EV_ANGSTROM, tiled_geometry
from beamloop.science.integration import Integrator, Intensities, summation
from beamloop.science.pixels import MASKED

SIDE, PIXEL_MM, DISTANCE_MM, PHOTON_EV = 768, 0.2, 100.0, 9500.0
CELL = Cell.from_space_group((70, 80, 90, 90, 90, 90), "I222")
HKL = (every := np.indices((81, 81, 81)).reshape(3, -1).T - 40)[
    (every.sum(axis=1) % 2 == 0) & every.any(axis=1)
]
INTEGRATOR = Integrator(tiled_geometry((SIDE, SIDE), PIXEL_MM, DISTANCE_MM, PHOTON_EV, (2, 2)), CELL)


def drawn(
    seed, lattices=1, background=0.3, sigma=0.8, width=4e-4, shift=0.0, photon_ev=PHOTON_EV, read_noise=0.0
):
    random, wavenumber = np.random.default_rng(seed), photon_ev / EV_ANGSTROM
    mean, crystals, peaks, truths = np.full((SIDE, SIDE), background), np.zeros(lattices, CRYSTAL), [], []
    for crystal in crystals:
        crystal["basis"] = basis = CELL.basis @ Rotation.random(None, random).as_matrix()
        rays = HKL @ np.linalg.inv(basis).T + (0, 0, wavenumber)
        offsets = (np.linalg.norm(rays, axis=1) - wavenumber) / width
        places = rays[:, :2] / rays[:, 2:] * DISTANCE_MM / PIXEL_MM + SIDE / 2 - 0.5 + shift
        near = (abs(offsets) < 4) & (abs(places - SIDE / 2) < SIDE / 2 - 10).all(axis=1)
        photons = 300 * random.exponential(size=near.sum()) * np.exp(-(offsets[near] ** 2) / 2)
        for place, each in zip(places[near], photons, strict=True):
            corner = place.astype(int) - 8
            across, down = np.diff(ndtr(((corner - place)[:, None] + np.arange(18) - 0.5) / sigma))
            mean[corner[1] : corner[1] + 17, corner[0] : corner[0] + 17] += each * np.outer(down, across)
        strong = places[near][photons > 100]
        peaks += [(*place, 100) for place in strong + random.normal(0, 0.1, strong.shape)]
        crystal["n_indexed"], crystal["resolution_a"] = len(strong), 2.0
        truths.append(dict(zip(map(tuple, HKL[near].tolist()), photons, strict=True)))
    counts = (random.poisson(mean) + np.rint(random.normal(0, read_noise, mean.shape))).astype(np.int32)
    return SimpleNamespace(counts=counts, peaks=np.array(peaks, PEAK), crystals=crystals, truths=truths)


def integrated(hit, **options):
    return INTEGRATOR.integrate(hit.counts, hit.peaks, hit.crystals, **options)


def against_truth(frames, **options):
    """The true photons, the measured ones and their sigmas."""
    rows = []
    for frame in frames:
        intensities = integrated(frame, **options)
        for place, truth in enumerate(frame.truths):
            own = intensities.take(np.array([place])).reflections
            assert len(own) > 0.3 * len(truth)
            known = [truth.get(each, np.nan) for each in map(tuple, own["hkl"].tolist())]
            rows.append(np.stack([known, own["intensity"], own["sigma"]]))
    rows = np.concatenate(rows, axis=1)
    return rows[:, ~np.isnan(rows[0])]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"background": 20.0},
        {"sigma": 1.6},
        {"shift": 1.2},
        {"read_noise": 2.0},
        {"lattices": 3},
        {"photon_ev": 10500.0},
    ],
    ids=str,
)
def test_intensities_are_unbiased_and_their_sigmas_honest(options):
    frames = [drawn(seed, **options) for seed in range(4)]
    true, measured, sigmas = against_truth(frames, photon_ev=options.get("photon_ev", np.nan))
    assert measured @ true / (true @ true) == pytest.approx(1, abs=0.02)
    assert np.std((measured - true) / sigmas) == pytest.approx(1, abs=0.1)
    # A median for the background would put the faint ones several photons too high.
    faint = true < 20
    assert (
        abs((measured - true)[faint].mean())
        < 3.5 * np.sqrt(np.square(sigmas[faint]).sum()) / faint.sum() + 0.2
    )
    assert (measured < 0).any()


def test_the_width_follows_the_crystal():
    narrow, wide = (integrated(drawn(1, width=width)) for width in (2e-4, 8e-4))
    assert wide.crystals["width"] / narrow.crystals["width"] == pytest.approx(4, rel=0.25)
    for intensities, width in (narrow, 2e-4), (wide, 8e-4):
        strong = {hkl for hkl, photons in drawn(1, width=width).truths[0].items() if photons > 100}
        assert len(strong & set(map(tuple, intensities.reflections["hkl"].tolist()))) > 0.9 * len(strong)


def test_a_masked_or_saturated_pixel_costs_only_the_reflection_that_it_lies_in():
    frame = drawn(2)
    before = integrated(frame)
    rows, columns = (np.rint(before.reflections[axis]).astype(int) for axis in ("ss", "fs"))
    frame.counts[rows[:10], columns[:10]] = MASKED
    frame.counts[rows[10:30], columns[10:30] - 5] = MASKED
    frame.counts[rows[30:50] - 5, columns[30:50]] = 5000  # Hot pixels in the background.
    after = integrated(frame)
    assert after.crystals["n_masked"] == before.crystals["n_masked"] + 10
    assert np.array_equal(after.reflections["hkl"], before.reflections["hkl"][10:])
    assert (
        np.quantile(abs(after.reflections["intensity"] - before.reflections["intensity"][10:])[:40], 0.9) < 8
    )


def test_reflections_of_two_lattices_in_one_place_are_left_out():
    frame = drawn(3, lattices=3, width=1e-3)
    intensities = integrated(frame)
    true, measured, sigmas = against_truth([frame])
    assert intensities.crystals["n_overlapped"].min() > 10
    assert np.mean(abs(measured - true) > 5 * sigmas) < 0.005


@pytest.mark.parametrize(
    "basis", [0.0, np.nan, np.inf, 1e9 * np.eye(3), np.diag([1e5, 1e3, 5.04e-3]), CELL.basis]
)
def test_a_crystal_that_fits_nothing_costs_only_itself(basis):
    frame = drawn(4)
    good = integrated(frame)
    frame.crystals = np.concatenate([frame.crystals, np.array([(basis, np.nan, 0)], CRYSTAL)])
    frame.peaks = np.concatenate([frame.peaks, np.array([(np.nan, 1, 1), (1e30, -1e30, 1)], PEAK)])
    both = integrated(frame)
    assert both.crystals["n_reflections"].tolist() == [len(good.reflections), 0]
    assert np.array_equal(both.reflections, good.reflections)


def test_warming_up_reaches_every_kernel(monkeypatch):
    measured = []
    monkeypatch.setattr(
        summation, "measure", lambda counts, areas, spots, order: measured.extend(spots["state"])
    )
    INTEGRATOR.warm_up()
    assert summation.MEASURED in measured


def test_frames_without_anything_give_nothing():
    frame = drawn(5)
    assert not len(INTEGRATOR.integrate(frame.counts, frame.peaks, frame.crystals[:0]).crystals)
    assert not len(INTEGRATOR.integrate(frame.counts, frame.peaks[:0], frame.crystals).reflections)
    assert not len(
        INTEGRATOR.integrate(np.full_like(frame.counts, MASKED), frame.peaks, frame.crystals).reflections
    )
    with pytest.raises(InputError, match="impossible"):
        integrated(frame, photon_ev=-9500.0)
    with pytest.raises(InputError, match="shape"):
        INTEGRATOR.integrate(frame.counts[1:], frame.peaks, frame.crystals)


def test_intensities_survive_the_wire_and_damage_is_refused():
    sent = Intensities.joined(
        integrated(drawn(seed, lattices=2), run=3, frame=seed, tag=1) for seed in range(2)
    )
    assert sent.crystals[["run", "frame", "lattice", "tag"]].tolist()[-1] == (3, 1, 1, 1)
    data = sent.to_bytes()
    assert Intensities.from_bytes(data).to_bytes() == data
    for damaged in data[:-1], data[:-30], data[:20], b"", b"\2" + data[1:]:
        with pytest.raises(Corrupt):
            Intensities.from_bytes(damaged)
