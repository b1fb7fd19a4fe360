"""The sampled hits: each stored copy, and the indexed lattice, against what the simulator drew."""

from collections.abc import Iterator, Sequence

import numpy as np
from scipy.spatial.distance import cdist

from beamloop.sim.checks.check import Check, breaches, not_run
from beamloop.sim.physics.sensor import Image
from beamloop.sim.record import Copy, SampledHit
from beamloop.sim.scenario import Scenario

PEAK_WITHIN_PIXELS = 1.0
MIN_PEAKS_FOUND = 0.95  # Over the whole sample, as is the next.
MIN_PEAKS_REAL = 0.95
MIN_INDEXED = 0.7  # Of the hits whose spots lie on a lattice. The weakest patterns may fail.
MAX_WRONG_LATTICES = 0.02
LATTICE_WITHIN = 0.04  # The error of each cell edge as a vector, relative to its length.

_PIXELS, _PEAKS, _LATTICES = (
    f"Sampled {part} agree with the truth" for part in ("pixels", "peaks", "lattices")
)


def check_samples(scenario: Scenario, samples: Sequence[SampledHit]) -> Iterator[Check]:
    copies = [(sample, node, copy) for sample in samples for node, copy in sample.copies.items()]
    if not copies:
        yield from (not_run(name, "no hit was sampled") for name in (_PIXELS, _PEAKS, _LATTICES))
        return
    wrong = (
        f"{node} has {count} wrong pixels in frame {sample.frame} of run {sample.run}"
        for sample, node, copy in copies
        if (count := _wrong_pixels(scenario, sample.truth.pixels, copy.pixels))
    )
    yield breaches(_PIXELS, wrong, f"{len(copies)} copies of {len(samples)} hits")
    yield _check_peaks(scenario, [(sample.truth, copy) for sample, _, copy in copies])
    yield _check_lattices([sample for sample in samples if sample.copies])


def _wrong_pixels(scenario: Scenario, true: Image, stored: Image) -> int:
    """Allows for read noise, for rounding in the coarser gain stages, and for pedestals that drift."""
    detector = scenario.detector
    drift_adu = sum(abs(event.adu) for event in scenario.events("pedestal_drift"))
    slack = (
        1 + np.floor((4 * detector.read_noise_adu + 1.5 * drift_adu) / detector.adu_per_photon) + true // 50
    )
    full_adu = np.iinfo(detector.dtype).max - 2 - detector.pedestal_adu[0] - 6 * detector.pedestal_adu[1]
    saturates = true >= 0.8 * full_adu / detector.adu_per_photon if detector.gain_stages == 1 else False
    return int(
        ((np.abs(stored.astype(np.int64) - true) > slack) & (true >= 0) & ~np.asarray(saturates)).sum()
    )


def _check_peaks(scenario: Scenario, pairs: Sequence[tuple[Copy, Copy]]) -> Check:
    near = [cdist(true.peaks[:, :2], copy.peaks[:, :2]) <= PEAK_WITHIN_PIXELS for true, copy in pairs]
    found = np.concatenate([matrix.any(axis=1) for matrix in near]).mean()
    real = np.concatenate([matrix.any(axis=0) for matrix in near]).mean()
    other_light = bool(
        scenario.events("ice", "salt", "streak")
    )  # Those make real peaks that are not Bragg spots.
    passed = found >= MIN_PEAKS_FOUND and (real >= MIN_PEAKS_REAL or other_light)
    detail = f"{found:.1%} of the spots were found, and {real:.1%} of the peaks are spots"
    return Check(_PEAKS, "passed" if passed else "failed", detail)


def same_lattice(basis: Image, true: Image) -> bool:
    """Whether one basis is a whole-number, volume-keeping change of the other."""
    change = np.rint(basis @ np.linalg.inv(true))
    error = np.linalg.norm(basis - change @ true, axis=1) / np.linalg.norm(basis, axis=1)
    return bool(round(abs(np.linalg.det(change))) == 1 and error.max() <= LATTICE_WITHIN)


def _check_lattices(samples: Sequence[SampledHit]) -> Check:
    right = [
        any(same_lattice(basis, true) for true in sample.true_bases)
        for sample in samples
        for basis in sample.bases
    ]
    expected = [len(sample.bases) > 0 for sample in samples if sample.indexable and sample.answered]
    if not right and not expected:
        return not_run(_LATTICES, "no sampled hit with a lattice has an outcome")
    wrong = len(right) - sum(right)
    passed = wrong <= MAX_WRONG_LATTICES * len(samples) and sum(expected) >= MIN_INDEXED * len(expected) - 1
    detail = (
        f"{sum(right)} of {len(right)} are right; {sum(expected)} of {len(expected)} indexable hits have one"
    )
    return Check(_LATTICES, "passed" if passed else "failed", detail)
