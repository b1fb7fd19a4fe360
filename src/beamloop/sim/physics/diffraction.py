"""Bragg spots of crystals in fresh orientations.

A lattice shows the reflections that lie closest to the Ewald sphere, favouring low resolution. Every spot can be
detected: it is bright enough for its background, and clear of bad pixels and of the other spots. Its photons beyond
that least number follow its structure factor and its partiality. With `all_reflections`, `whole_pattern` gives the
spots instead. The geometry here is written independently of the pipeline's, so that an error in either shows as a
disagreement.
"""

import math
from typing import NamedTuple

import gemmi
import numpy as np

from beamloop.science.cell import Cell
from beamloop.science.compile.jit import kernel
from beamloop.sim.physics.canvases import UNKNOWN
from beamloop.sim.physics.sensor import Image, Sensor, deposit
from beamloop.sim.physics.spots import scatter_photons
from beamloop.sim.physics.structure import Structure, intensity
from beamloop.sim.physics.truth import Phase
from beamloop.sim.physics.whole_pattern import all_spots, residue
from beamloop.sim.scenario import Detector, median_and_sigma

SEPARATION_PIXELS = 4.5
MAX_SPOTS_A_LATTICE = 1000
MAX_MISS_Q = (
    0.002  # A small cell shows fewer spots, sooner than reflections further from the sphere than this.
)
_MAX_CANDIDATES = 8192
_NOTHING_LIT = np.empty((0, 0), np.int32)


class Pattern(NamedTuple):
    spots: Image  # (n, 3): fs, ss, expected photons.
    bases: Image  # (lattices, 3, 3): conventional rows in angstrom. Empty when the spots lie on no lattice.


class Exposure(NamedTuple):
    wave_number: float
    distance_pixels: float
    q_max: float
    d_min_a: float
    cell_spread: float
    median_peaks: float
    sigma_peaks: float
    min_peaks: float
    least_photons: float
    all_reflections: bool


def least_photons(phase: Phase) -> float:
    """The faintest spot whose two brightest pixels stand clear of the top of the solvent ring."""
    return 60 + 45 * math.sqrt(phase.sample.background_photons + phase.sample.solvent_ring_photons)


class Crystals:
    """The crystals of one form, under one phase."""

    def __init__(
        self, detector: Detector, phase: Phase, second_cell: bool, brightness: float, tags: tuple[str, ...]
    ) -> None:
        sample = phase.sample
        basis = Cell(*(sample.second_cell if second_cell and sample.second_cell else sample.cell)).basis
        distance_pixels = phase.true_distance_mm / detector.pixel_mm
        corner = math.atan2(math.hypot(*detector.shape) / 2, distance_pixels)
        q_max = min(1 / sample.d_min_a, 2 * math.sin(corner / 2) / detector.wavelength_a)
        # The search solves for the last index, so that one should have the widest range.
        self._order = np.argsort(np.linalg.norm(basis, axis=1), kind="stable")
        self._basis = basis[self._order]
        self._absent = np.ascontiguousarray(_absences(sample.space_group).transpose(self._order))
        differences = [sample.tag_difference.get(name, 0.0) for name in tags or ("",)]
        self._structure = Structure.of(sample.space_group, self._order, differences)
        median_peaks, sigma_peaks = median_and_sigma(sample.peaks)
        self._exposure = Exposure(
            1 / detector.wavelength_a,
            distance_pixels,
            q_max,
            float(sample.d_min_a),
            float(sample.cell_spread),
            float(median_peaks),
            float(sigma_peaks),
            float(detector.min_peaks),
            brightness * least_photons(phase),
            sample.all_reflections,
        )

    def intensities(self, hkl: Image, tag: int = 0) -> Image:
        """The true |F|^2 of (n, 3) reflections, without the fall with resolution. The mean is 1."""
        return np.array(
            [intensity(h, k, last, self._structure, tag) for h, k, last in hkl[:, self._order].tolist()]
        )

    def expose(
        self,
        words: Image,
        hits: Image,
        sensor: Sensor,
        unfit: Image,
        under: tuple[Image, Image] | None,
        lit: Image = _NOTHING_LIT,
    ) -> None:
        """Add spots to a stack of frames, in one call that leaves the GIL alone.

        A row of `hits` is a place in the stack, the seeds of its pattern and of its photons, its number of lattices,
        whether its spots lie on them, and its tag.
        `under` is a pool and each hit's entry in it, which is copied first. `lit` is that of `Canvases`.
        """
        pool, entries = under or (words, np.empty(0, np.int64))
        flat = words.reshape(len(words), -1)
        _expose(
            flat,
            pool.reshape(len(pool), -1),
            entries,
            lit,
            hits,
            self._basis,
            self._absent,
            self._structure,
            self._exposure,
            unfit,
            *sensor.response(),
        )

    def pattern(self, seed: int, lattices: int, on_lattice: bool, tag: int, unfit: Image) -> Pattern:
        spots, bases = np.empty((lattices * _MAX_CANDIDATES, 3)), np.empty((lattices, 3, 3))
        count = _pattern(
            seed,
            self._basis,
            self._absent,
            self._structure,
            self._exposure,
            on_lattice,
            tag,
            unfit,
            spots,
            bases,
        )
        conventional = np.empty_like(bases)
        conventional[:, self._order] = bases
        return Pattern(spots[:count], conventional[: lattices * on_lattice])


def _absences(space_group: str) -> Image:
    """Whether a reflection is absent, looked up by `residue` of each index. Absences repeat every 12."""
    hkl = np.indices((13, 13, 13), np.int32).reshape(3, -1).T
    operations = gemmi.find_spacegroup_by_name(space_group).operations()
    return np.asarray(operations.systematic_absences(np.ascontiguousarray(hkl))).reshape(13, 13, 13)


@kernel()
def _orient(basis: Image, spread: float, turned: Image, reciprocal: Image) -> float:
    """Turn the basis at random and scatter its edges. Returns the cell's volume."""
    w, x, y, z = np.random.randn(), np.random.randn(), np.random.randn(), np.random.randn()
    twice = 2 / (w * w + x * x + y * y + z * z)
    for row in range(3):
        a, b, c = basis[row, 0], basis[row, 1], basis[row, 2]
        u, v, t = y * c - z * b, z * a - x * c, x * b - y * a
        scale = 1 + spread * np.random.randn()
        turned[row, 0] = scale * (a + twice * (w * u + y * t - z * v))
        turned[row, 1] = scale * (b + twice * (w * v + z * u - x * t))
        turned[row, 2] = scale * (c + twice * (w * t + x * v - y * u))
    volume = 0.0
    for row in range(3):
        for axis in range(3):
            i, j, m, n = (row + 1) % 3, (row + 2) % 3, (axis + 1) % 3, (axis + 2) % 3
            reciprocal[row, axis] = turned[i, m] * turned[j, n] - turned[i, n] * turned[j, m]
        volume += turned[row, 0] * reciprocal[row, 0]
    for entry in range(9):
        reciprocal[entry // 3, entry % 3] /= volume
    return abs(volume)


@kernel(fastmath=True)
def _crossings(star: Image, h: int, wave_number: float, nearest: Image, misses: Image) -> None:
    """For each k about 0, the two l at which (h, k, l) comes closest to the Ewald sphere, and by how much each misses.

    The outgoing ray is p + l c*, and has the incoming ray's length at the two roots of a quadratic.
    """
    bx, by, bz, cx, cy, cz = star[1, 0], star[1, 1], star[1, 2], star[2, 0], star[2, 1], star[2, 2]
    ax, ay, az = h * star[0, 0], h * star[0, 1], h * star[0, 2] + wave_number
    square, columns = cx * cx + cy * cy + cz * cz, nearest.shape[1]
    for side in range(2):
        sign, side_nearest, side_misses = 2.0 * side - 1, nearest[side], misses[side]
        for column in range(columns):
            k = np.int32(column - columns // 2)
            px, py, pz = ax + k * bx, ay + k * by, az + k * bz
            along = px * cx + py * cy + pz * cz
            discriminant = along * along - square * (px * px + py * py + pz * pz - wave_number**2)
            root = math.sqrt(abs(discriminant))
            exact = (sign * root - along) / square
            side_nearest[column] = whole = np.rint(exact)
            side_misses[column] = abs(whole - exact) * max(root, square) / wave_number + (discriminant <= 0)


@kernel()
def _near_sphere(
    turned: Image, star: Image, absent: Image, exposure: Exposure, width: float, found: Image
) -> int:
    """Reflections within `width` of the Ewald sphere, as rows.

    A row holds x and y in pixels from the beam, a rank (the lowest is shown first), the indices, the miss and the fall
    with resolution.
    """
    wave_number, q_max = exposure.wave_number, exposure.q_max
    h_max = int(q_max * math.sqrt(turned[0, 0] ** 2 + turned[0, 1] ** 2 + turned[0, 2] ** 2))
    k_max = int(q_max * math.sqrt(turned[1, 0] ** 2 + turned[1, 1] ** 2 + turned[1, 2] ** 2))
    columns, count = 2 * k_max + 1, 0
    nearest, misses = np.empty((2, columns)), np.empty((2, columns))
    for h in range(-h_max, h_max + 1):
        _crossings(star, h, wave_number, nearest, misses)
        for side in range(2):
            for column in range(columns):
                if misses[side, column] > width:
                    continue
                k, last = column - k_max, nearest[side, column]
                x = h * star[0, 0] + k * star[1, 0] + last * star[2, 0]
                y = h * star[0, 1] + k * star[1, 1] + last * star[2, 1]
                z = h * star[0, 2] + k * star[1, 2] + last * star[2, 2] + wave_number
                q_squared = x * x + y * y + (z - wave_number) ** 2
                if z <= 0 or q_squared > q_max**2 or absent[residue(h), residue(k), residue(int(last))]:
                    continue
                fall = math.exp(-q_squared * exposure.d_min_a**2)
                brightness = fall * (0.5 + 0.5 * np.random.random())
                if misses[side, column] <= width * brightness and count < len(found):
                    found[count, 0] = x / z * exposure.distance_pixels
                    found[count, 1] = y / z * exposure.distance_pixels
                    found[count, 2] = misses[side, column] / brightness
                    found[count, 3], found[count, 4], found[count, 5] = h, k, last
                    found[count, 6], found[count, 7] = misses[side, column], fall
                    count += 1
    return count


@kernel()
def _has_room(fs: float, ss: float, unfit: Image, spots: Image, count: int) -> bool:
    rows, columns = unfit.shape
    if not (0 <= fs <= columns - 1 and 0 <= ss <= rows - 1) or unfit[int(ss + 0.5), int(fs + 0.5)]:
        return False
    for other in range(count):
        if (spots[other, 0] - fs) ** 2 + (spots[other, 1] - ss) ** 2 < SEPARATION_PIXELS**2:
            return False
    return True


@kernel()
def _place(found: Image, wanted: int, least: float, shape: tuple[int, int], spots: Image) -> int:
    """Keeps the spots that land on the detector, and scales them so that `wanted` have `least` photons or more."""
    count = 0
    for spot in found:
        fs, ss = spot[0] + shape[1] / 2 - 0.5, spot[1] + shape[0] / 2 - 0.5
        if 0 <= fs <= shape[1] - 1 and 0 <= ss <= shape[0] - 1:
            spots[count, 0], spots[count, 1], spots[count, 2] = fs, ss, spot[2]
            count += 1
    faintest = np.inf
    for _ in range(min(wanted, count // 4 + 1)):
        below = 0.0
        for place in range(count):
            below = max(below, spots[place, 2] if spots[place, 2] < faintest else 0.0)
        faintest = below or faintest
    for place in range(count):
        spots[place, 2] *= least / faintest
    return count


@kernel()
def _pattern(
    seed: int,
    basis: Image,
    absent: Image,
    structure: Structure,
    exposure: Exposure,
    on_lattice: bool,
    tag: int,
    unfit: Image,
    spots: Image,
    bases: Image,
) -> int:
    np.random.seed(seed)
    found, star = np.empty((_MAX_CANDIDATES, 8)), np.empty((3, 3))
    count = 0
    for lattice in range(len(bases)):
        volume = _orient(basis, exposure.cell_spread, bases[lattice], star)
        drawn = exposure.median_peaks * math.exp(exposure.sigma_peaks * np.random.randn())
        wanted, first = int(min(max(drawn + 0.5, exposure.min_peaks), MAX_SPOTS_A_LATTICE)), count
        if exposure.all_reflections and on_lattice:
            beam = exposure.wave_number, exposure.distance_pixels, exposure.q_max, exposure.d_min_a
            left = all_spots(bases[lattice], star, absent, structure, tag, beam, found)
            count += _place(found[:left], wanted, exposure.least_photons, unfit.shape, spots[count:])
            continue
        # A shell of this half-width holds several times the reflections wanted. If too few fit, it is doubled.
        width = min(7 * wanted / (2 * math.pi * exposure.q_max**2 * volume), MAX_MISS_Q)
        for _ in range(6):
            count = first
            left = _near_sphere(bases[lattice], star, absent, exposure, width, found)
            while left and count < first + wanted:
                best, lowest = 0, np.inf
                for candidate in range(left):
                    if found[candidate, 2] < lowest:
                        best, lowest = candidate, found[candidate, 2]
                x, y = found[best, 0], found[best, 1]
                h, k, last = int(found[best, 3]), int(found[best, 4]), int(found[best, 5])
                share = found[best, 7] * math.exp(-0.5 * (found[best, 6] / (0.2 * width)) ** 2)
                left -= 1
                for column in range(8):
                    found[best, column] = found[left, column]
                if not on_lattice:
                    radius = math.sqrt(x * x + y * y) * (1 - 0.05 * np.random.random())
                    angle = 2 * math.pi * np.random.random()
                    x, y = radius * math.cos(angle), radius * math.sin(angle)
                fs, ss = x + unfit.shape[1] / 2 - 0.5, y + unfit.shape[0] / 2 - 0.5
                if _has_room(fs, ss, unfit, spots, count):
                    spots[count, 0], spots[count, 1] = fs, ss
                    share *= intensity(h, k, last, structure, tag) * math.exp(0.1 * np.random.randn())
                    spots[count, 2] = exposure.least_photons * (1 + share)
                    count += 1
            if count == first + wanted or (width >= MAX_MISS_Q and count >= first + exposure.min_peaks):
                break
            width = 2 * width if width >= MAX_MISS_Q else min(2 * width, MAX_MISS_Q)
    return count


@kernel()
def _expose(
    words: Image,
    pool: Image,
    entries: Image,
    lit: Image,
    hits: Image,
    basis: Image,
    absent: Image,
    structure: Structure,
    exposure: Exposure,
    unfit: Image,
    pedestal: Image,
    gain: Image,
    top: float,
) -> None:
    spots = np.empty((3 * _MAX_CANDIDATES, 3))
    for number, hit in enumerate(hits):
        place = hit[0]
        if len(entries):
            frame, background = words[place], pool[entries[number]]
            if len(lit) and lit[place, 0] != UNKNOWN:
                for pixel in lit[place, 1 : 1 + lit[place, 0]]:
                    frame[pixel] = background[pixel]
            else:
                for pixel in range(len(frame)):
                    frame[pixel] = background[pixel]
        bases = np.empty((hit[3], 3, 3))
        count = _pattern(hit[1], basis, absent, structure, exposure, hit[4] > 0, hit[5], unfit, spots, bases)
        pixels, photons = scatter_photons(hit[2], spots[:count], unfit.shape[0], unfit.shape[1])
        deposit(words[place], pixels, photons, pedestal, gain, top)
        if len(lit):
            lit[place, 0] = len(pixels) if len(pixels) < lit.shape[1] else UNKNOWN
            for entry in range(lit[place, 0]):
                lit[place, 1 + entry] = pixels[entry]
