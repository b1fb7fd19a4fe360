"""Completeness by brute force, from the simulator's truth. It shares no code with `science.completeness`."""

from collections import Counter

import gemmi
import numpy as np

from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth


def true_crystals(scenario, count):
    """The first frames with one indexable crystal: each one's basis, scattering vectors and resolution."""
    truth, detector = Truth(scenario), scenario.detector
    frames = truth.frames(0, int(3 * count / scenario.sample.hit_prob))
    found = []
    for pattern in Camera(truth, 1).patterns(frames[frames["indexable"]][:count]):
        across = (pattern.spots[:, :2] + 0.5 - np.array(detector.shape[::-1]) / 2) * detector.pixel_mm
        rays = np.column_stack([across, np.full(len(across), scenario.instrument.distance_mm)])
        q = (rays / np.linalg.norm(rays, axis=1)[:, None] - (0, 0, 1)) / detector.wavelength_a
        found.append(
            (pattern.bases[0], q, 1 / np.quantile(np.linalg.norm(q, axis=1), 0.95, method="weibull"))
        )
    return found


def direct_count(crystals, scenario, predicted, bad=None):
    """The reflections, completeness and multiplicity of each of the prediction's shells."""
    detector, (rows, columns) = scenario.detector, scenario.detector.shape
    cell, group = gemmi.UnitCell(*scenario.sample.cell), gemmi.SpaceGroup(scenario.sample.space_group)
    limit_a, asu, operations = predicted.overall.high_a, gemmi.ReciprocalAsu(group), group.operations()
    every = gemmi.make_miller_array(cell, group, limit_a, unique=False)
    seen = np.zeros(len(every), int)
    for basis, _, resolution_a in crystals:
        q = every @ np.linalg.inv(basis).T
        rays = q + np.array([0, 0, 1 / detector.wavelength_a])
        near = np.flatnonzero(
            abs(np.linalg.norm(rays, axis=1) - 1 / detector.wavelength_a) < predicted.half_width
        )
        near = near[np.linalg.norm(q[near], axis=1) < 1 / resolution_a]
        pixels = rays[near, :2] / rays[near, 2:] * scenario.instrument.distance_mm / detector.pixel_mm
        for place, (x, y) in zip(
            near, np.floor(pixels + np.array([columns, rows]) / 2).astype(int), strict=True
        ):
            seen[place] += 0 <= x < columns and 0 <= y < rows and not (bad is not None and bad[y, x])
    merged = Counter()
    for hkl, times in zip(every.tolist(), seen.tolist(), strict=True):
        merged[tuple(asu.to_asu(hkl, operations)[0])] += times
    times, d = np.array([*merged.values()]), np.array([cell.calculate_d(hkl) for hkl in merged])
    shells = [times[(d >= shell.high_a) & (d < (shell.low_a or np.inf))] for shell in predicted.shells]
    return [(len(own), (own > 0).mean(), own.mean()) for own in shells]
