"""Counts how often each unique reflection lies near the Ewald sphere and falls on a good pixel."""

import math

import numpy as np

from beamloop.model.records import Table
from beamloop.science.cell import Matrix
from beamloop.science.compile.jit import kernel, step
from beamloop.science.completeness.reflections import Reflections
from beamloop.science.geometry import EV_ANGSTROM, Geometry

# Crystals are cut into this many groups of neighbours. One that stays for several frames then lies in one group.
GROUPS = 64
WIDTH_QUANTILE = 0.95

# `first` and `last` are the groups that met it, counted from 1.
COUNTS = np.dtype([("times", "<i4"), ("groups", "u1"), ("first", "u1"), ("last", "u1")], align=True)


def half_width_of(basis: Matrix, q: Matrix, n_indexed: int, photon_ev: float) -> float:
    """The distance from the Ewald sphere within which nearly all lattice points of a crystal's own peaks lie."""
    points = np.rint(q @ basis.T) @ np.linalg.inv(basis).T
    own = np.argsort(np.linalg.norm(points - q, axis=1))[:n_indexed]
    wavenumber = photon_ev / EV_ANGSTROM
    offsets = abs(np.linalg.norm(points[own] + (0, 0, wavenumber), axis=1) - wavenumber)
    return float(np.quantile(offsets, WIDTH_QUANTILE, method="weibull"))


class Counter:
    """The COUNTS of each unique reflection. Crystals must be added in the order of their groups."""

    def __init__(self, reflections: Reflections, resolution_a: float, half_width: float) -> None:
        self.counts = np.zeros(len(reflections.inverse_d), COUNTS)
        self._reflections = reflections
        self._resolution_a = resolution_a
        self._half_width = half_width
        self._bad: tuple[Geometry, Table | None, Table] | None = None

    def add(
        self,
        bases: Matrix,
        crystals: Table,
        groups: Table,
        geometry: Geometry,
        distance_mm: float | None,
        mask: Table | None,
    ) -> None:
        """`crystals` gives the `resolution_a` and `photon_ev` of each."""
        if self._bad is None or self._bad[0] is not geometry or self._bad[1] is not mask:
            self._bad = geometry, mask, geometry.bad_pixels() | (False if mask is None else mask)
        areas = np.array(
            [(p.columns.start, p.columns.stop, p.rows.start, p.rows.stop) for p in geometry.panels]
        )
        # A crystal's cell may be a little off the given one, so the table decides at the common limit.
        reach = 1 / np.maximum(crystals["resolution_a"].astype(np.float64), 0.95 * self._resolution_a)
        _count(
            np.ascontiguousarray(np.linalg.inv(bases).mT * self._reflections.step),
            reach,
            crystals["photon_ev"].astype(np.float64) / EV_ANGSTROM,
            groups.astype(np.uint8) + np.uint8(1),
            self._half_width,
            (np.ascontiguousarray(geometry.projections(distance_mm)), areas, self._bad[2]),
            self._reflections.numbers,
            self.counts,
        )


@kernel()
def _count(
    stars: Matrix,
    reach: Matrix,
    wavenumbers: Matrix,
    groups: Table,
    half_width: float,
    detector: tuple[Matrix, Table, Table],
    numbers: Table,
    counts: Table,
) -> None:
    """Each row of lattice points along c* meets the shell about the sphere in up to two stretches."""
    h_most, k_most, l_most = numbers.shape[0] // 2, numbers.shape[1] // 2, numbers.shape[2] // 2
    for crystal in range(len(stars)):
        star, wavenumber, group = stars[crystal], wavenumbers[crystal], groups[crystal]
        cx, cy, cz = star[2, 0], star[2, 1], star[2, 2]
        square = cx * cx + cy * cy + cz * cz
        for h in range(-h_most, h_most + 1):
            for k in range(-k_most, k_most + 1):
                px, py = h * star[0, 0] + k * star[1, 0], h * star[0, 1] + k * star[1, 1]
                pz = h * star[0, 2] + k * star[1, 2] + wavenumber
                middle = -(px * cx + py * cy + pz * cz) / square
                nearest = px * px + py * py + pz * pz - middle * middle * square
                if nearest > (wavenumber + half_width) ** 2:
                    continue
                outer = math.sqrt(((wavenumber + half_width) ** 2 - nearest) / square)
                inner = math.sqrt(max((wavenumber - half_width) ** 2 - nearest, 1e-30) / square)
                for low, high in ((middle - outer, middle - inner), (middle + inner, middle + outer)):
                    for last in range(max(math.ceil(low), -l_most), min(math.floor(high), l_most) + 1):
                        x, y, z = px + last * cx, py + last * cy, pz + last * cz
                        if x * x + y * y + (z - wavenumber) ** 2 > reach[crystal] ** 2:
                            continue
                        number = numbers[h + h_most, k + k_most, last + l_most]
                        if number >= 0 and _is_recorded(x, y, z, detector):
                            count = counts[number]
                            count.times += 1
                            count.groups += count.last != group
                            count.first, count.last = count.first or group, group


@step()
def _is_recorded(x: float, y: float, z: float, detector: tuple[Matrix, Table, Table]) -> bool:
    projections, areas, bad = detector
    for p in range(len(areas)):
        scale = x * projections[p, 0, 2] + y * projections[p, 1, 2] + z * projections[p, 2, 2]
        fs = x * projections[p, 0, 0] + y * projections[p, 1, 0] + z * projections[p, 2, 0] + scale / 2
        ss = x * projections[p, 0, 1] + y * projections[p, 1, 1] + z * projections[p, 2, 1] + scale / 2
        if areas[p, 0] * scale < fs < areas[p, 1] * scale and areas[p, 2] * scale < ss < areas[p, 3] * scale:
            return not bad[min(int(ss / scale), areas[p, 3] - 1), min(int(fs / scale), areas[p, 1] - 1)]
    return False
