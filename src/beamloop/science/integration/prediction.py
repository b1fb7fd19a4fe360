"""Which reflections of a crystal a still records, and where. Both are fitted to the crystal's own peaks.

An indexer's basis is not enough: it leaves out an error of the beam's centre, and knows nothing of parallax or of
how far from the Ewald sphere this crystal still diffracts.
"""

import math
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel

Floats = npt.NDArray[np.float64]

WIDTHS = 2.5  # Reflections are predicted this many widths from the sphere.
MOST_REFLECTIONS = 20_000  # Of one crystal. The resolution is cut to keep about within it.
_LEAST_WIDTH = 2e-5  # In 1/angstrom.
# How many times the mosaic spread may add the squared width at the beam, by the crystal's resolution limit.
_GROWTHS = np.array([0.0, 1.0, 3.0, 9.0])
_GROWTH_COSTS = np.array([0.0, 1.0, 2.0, 3.0])  # In log likelihood. Few peaks cannot tell the growths apart.
# For each term of `_position_terms`: a centroid's error over the term's likely size, squared.
_POSITION_RIDGE = np.diag((0.3 / np.array([5.0, 5.0, 1.0, 1.0, 1.0, 1.0, 0.3, 0.5])) ** 2)

# `radial` is the unit vector, in pixels, that points away from the beam. `outward` is (sin(2 theta))^2.
PLACE = np.dtype([("fs", "f8"), ("ss", "f8"), ("radial", "f8", 2), ("outward", "f8"), ("panel", "i8")])


@dataclass(frozen=True)
class Model:
    """One crystal's diffraction. Lengths are in 1/angstrom, and `points` are (n, 3) reciprocal lattice points."""

    wavenumber: float
    limit: float  # The length of its outermost peaks.
    tilt: Floats  # Corrects the distances from the sphere.
    width: float  # At the beam.
    growth: float
    shift: Floats  # Corrects the directions of the rays.

    @classmethod
    def fitted(cls, points: Floats, q: Floats, wavenumber: float, limit: float) -> "Model":
        """`q` holds the scattering vectors of its peaks, and `points` the lattice point of each."""
        terms, distances = _distance_terms(points, wavenumber, limit)
        tilt, own = _robust_fit(terms[:, None], distances[:, None], np.diag([0.1, 0.1, 0.3]))
        distances = distances - terms @ tilt
        spreads = 1 + _GROWTHS[:, None] * terms[own, 2]
        squares = (distances[own] ** 2 / spreads).sum(axis=1) / max(own.sum() - 3, 1) + _LEAST_WIDTH**2
        best = np.argmin(np.log(spreads * squares[:, None]).sum(axis=1) / 2 + _GROWTH_COSTS)
        width, growth = math.sqrt(squares[best]), float(_GROWTHS[best])
        offsets = distances / (width * np.sqrt(1 + growth * terms[:, 2]))
        rays, terms = _position_terms(points, offsets, wavenumber, limit)
        shift, _ = _robust_fit(terms, q[:, :2] / wavenumber - rays, _POSITION_RIDGE)
        return cls(wavenumber, limit, tilt, width, growth, shift)

    def width_at(self, length: float) -> float:
        return self.width * math.sqrt(1 + self.growth * (length / self.limit) ** 2)

    def offsets(self, points: Floats) -> Floats:
        """From the Ewald sphere, in widths."""
        terms, distances = _distance_terms(points, self.wavenumber, self.limit)
        return np.asarray(
            (distances - terms @ self.tilt) / (self.width * np.sqrt(1 + self.growth * terms[:, 2]))
        )

    def rays(self, points: Floats, offsets: Floats) -> Floats:
        """(n, 2): x and y of the unit vectors along which they leave."""
        rays, terms = _position_terms(points, offsets, self.wavenumber, self.limit)
        return np.asarray(rays + (terms.reshape(-1, len(self.shift)) @ self.shift).reshape(-1, 2))

    def reflections(self, primitive: Floats, reach: float) -> tuple[Floats, Floats]:
        """The points and the offsets of those that are recorded, up to a length of `reach`."""
        volume = abs(np.linalg.det(primitive))
        reach = min(
            reach, math.sqrt(MOST_REFLECTIONS / (2 * math.pi * volume * WIDTHS * self.width_at(reach)))
        )
        out = reach / self.limit
        slack = math.hypot(self.tilt[0], self.tilt[1]) * out + abs(self.tilt[2]) * out**2
        # The search solves for the last index, so that one should have the widest range.
        edges = np.linalg.norm(primitive, axis=1)
        order = np.argsort(edges)
        star = np.ascontiguousarray(np.linalg.inv(primitive).T[order])
        most = (edges[order] * reach).astype(np.int64)
        points = _near_sphere(star, most, self.wavenumber, reach, WIDTHS * self.width_at(reach) + slack)
        offsets = self.offsets(points)
        near = abs(offsets) < WIDTHS
        return points[near], offsets[near]


def _robust_fit(terms: Floats, values: Floats, ridge: Floats) -> tuple[Floats, npt.NDArray[np.bool_]]:
    """Least squares for (peaks, axes, terms), done again without the outliers. Also which peaks those are not."""
    own = np.ones(len(values), bool)
    for _ in range(2):
        rows = terms[own].reshape(-1, len(ridge))
        solution = np.linalg.solve(rows.T @ rows + ridge, rows.T @ values[own].ravel())
        misses = np.square(values - terms @ solution).sum(axis=1)
        own = misses <= 30 * np.sort(misses)[len(misses) // 2]
    return np.asarray(solution, np.float64), own


@kernel()
def _distance_terms(points: Floats, wavenumber: float, limit: float) -> tuple[Floats, Floats]:
    """What two tilts and an error of the energy add to each point's distance from the sphere, and that distance."""
    terms, distances = np.empty((len(points), 3)), np.empty(len(points))
    for i in range(len(points)):
        x, y, z = points[i, 0], points[i, 1], points[i, 2]
        terms[i, 0], terms[i, 1], terms[i, 2] = x / limit, y / limit, (x * x + y * y + z * z) / limit**2
        distances[i] = math.sqrt(x * x + y * y + (z + wavenumber) ** 2) - wavenumber
    return terms, distances


@kernel()
def _position_terms(
    points: Floats, offsets: Floats, wavenumber: float, limit: float
) -> tuple[Floats, Floats]:
    """The rays through the points, and what moves them: a shift, a linear map, parallax, and being partial."""
    rays, terms = np.empty((len(points), 2)), np.zeros((len(points), 2, 8))
    for i in range(len(points)):
        x, y = points[i, 0] / limit, points[i, 1] / limit
        length = math.sqrt(points[i, 0] ** 2 + points[i, 1] ** 2 + (points[i, 2] + wavenumber) ** 2)
        for axis in range(2):
            own = y if axis else x
            rays[i, axis] = points[i, axis] / length
            terms[i, axis, axis], terms[i, axis, 2 + 2 * axis], terms[i, axis, 3 + 2 * axis] = 1, x, y
            terms[i, axis, 6], terms[i, axis, 7] = own * (x * x + y * y), own * offsets[i]
    return rays, terms


@kernel()
def _near_sphere(star: Floats, most: Table, wavenumber: float, reach: float, half_width: float) -> Floats:
    """The lattice points within `half_width` of the sphere. Each row along c* meets that shell in two stretches."""
    points, count = np.empty((4 * MOST_REFLECTIONS, 3)), 0
    cx, cy, cz = star[2, 0], star[2, 1], star[2, 2]
    per_square = 1 / (cx * cx + cy * cy + cz * cz)
    for h in range(-most[0], most[0] + 1):
        for k in range(-most[1], most[1] + 1):
            px, py = h * star[0, 0] + k * star[1, 0], h * star[0, 1] + k * star[1, 1]
            pz = h * star[0, 2] + k * star[1, 2] + wavenumber
            middle = -(px * cx + py * cy + pz * cz) * per_square
            nearest = (px * px + py * py + pz * pz) * per_square - middle * middle
            outer = (wavenumber + half_width) ** 2 * per_square - nearest
            if outer <= 0:
                continue
            outer = math.sqrt(outer)
            inner = math.sqrt(max((wavenumber - half_width) ** 2 * per_square - nearest, 1e-18))
            for low, high in ((middle - outer, middle - inner), (middle + inner, middle + outer)):
                for last in range(math.ceil(low), math.floor(high) + 1):
                    x, y, z = px + last * cx, py + last * cy, pz + last * cz - wavenumber
                    if 1e-12 < x * x + y * y + z * z <= reach * reach and count < len(points):
                        points[count, 0], points[count, 1], points[count, 2] = x, y, z
                        count += 1
    return points[:count]


@kernel()
def project(rays: Floats, projections: Floats, areas: Table, places: Table) -> None:
    """Fills in the PLACE where each ray lands. Its panel is -1 if there is none."""
    last = 0  # Rays come in rows, so the last one's panel is the likeliest.
    for i in range(len(rays)):
        x, y, place = rays[i, 0], rays[i, 1], places[i]
        place.panel, place.outward = -1, x * x + y * y
        z = math.sqrt(1 - place.outward)
        for turn in range(len(areas)):
            panel = last + turn - len(areas) * (last + turn >= len(areas))
            m = projections[panel]
            scale = x * m[0, 2] + y * m[1, 2] + z * m[2, 2]
            fs, ss = x * m[0, 0] + y * m[1, 0] + z * m[2, 0], x * m[0, 1] + y * m[1, 1] + z * m[2, 1]
            if (
                areas[panel, 0] * scale < fs + scale / 2 < areas[panel, 1] * scale
                and areas[panel, 2] * scale < ss + scale / 2 < areas[panel, 3] * scale
            ):
                fs, ss, last = fs / scale, ss / scale, panel
                across, down = fs * m[2, 2] - m[2, 0], ss * m[2, 2] - m[2, 1]
                length = math.sqrt(across * across + down * down)
                place.fs, place.ss, place.panel = fs, ss, panel
                place.radial[0], place.radial[1] = (across / length, down / length) if length else (1.0, 0.0)
                break
