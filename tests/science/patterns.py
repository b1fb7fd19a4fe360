"""Made-up peak lists with known lattices, and the rule for a correct answer. Benchmarks use them too."""

from functools import cache

import fabio
import numpy as np
from scipy.spatial.transform import Rotation

import beamloop
from beamloop.science.cell import Cell
from beamloop.science.geometry_refinement import Pattern
from beamloop.science.indexing.lattice import near_symmetries, reduced_basis

BRAVAIS = ("aP", "mP", "mC", "oP", "oC", "oI", "oF", "tP", "tI", "hP", "hH", "cP", "cI", "cF")
WAVELENGTH_A = 1.3
INCOMING = np.array([0, 0, 1 / WAVELENGTH_A])


def is_correct(basis, references, tolerance=0.02):
    """Each vector is within 2% of one reference's, after a whole-number change of basis with determinant +-1."""
    for reference in references:
        if reference.any():
            change = np.rint(reference @ np.linalg.inv(basis))
            errors = np.linalg.norm(change @ basis - reference, axis=1) / np.linalg.norm(reference, axis=1)
            if abs(round(np.linalg.det(change))) == 1 and errors.max() < tolerance:
                return True
    return False


def on_sphere(q):
    rays = q + INCOMING
    return rays / np.linalg.norm(rays, axis=1, keepdims=True) / WAVELENGTH_A - INCOMING


def at_lengths(random, lengths):
    azimuths, depths = random.uniform(0, 2 * np.pi, len(lengths)), -WAVELENGTH_A * lengths**2 / 2
    radii = np.sqrt(lengths**2 - depths**2)
    return np.column_stack([radii * np.cos(azimuths), radii * np.sin(azimuths), depths])


def scattered(random, n, resolution_a=2.5):
    return at_lengths(random, np.sqrt(random.uniform(0.01, 1, n)) / resolution_a)


def ice(random, n):
    return at_lengths(random, 1 / random.choice([3.90, 3.67, 3.44], n) + random.normal(0, 3e-4, n))


def streak(random, n):
    angle = random.uniform(0, np.pi)
    line = random.uniform(-0.3, 0.3, (n, 1)) * [np.cos(angle), np.sin(angle), 0]
    return on_sphere(line + random.normal(0, 5e-4, (n, 3)))


def by_the_beam(random, n):
    return scattered(random, n, 8.0)


LATTICE_FREE = (scattered, ice, streak, by_the_beam)


@cache
def _reflections(cell, resolution_a):
    limits = (np.array(cell.parameters[:3]) / resolution_a).astype(int)
    hkl = np.stack(np.meshgrid(*(np.arange(-n, n + 1) for n in limits)), axis=-1).reshape(-1, 3)
    lengths = np.linalg.norm(hkl @ np.linalg.inv(cell.basis).T, axis=1)
    return hkl[cell.allows(hkl) & (lengths > 0.03) & (lengths < 1 / resolution_a)].astype(np.float32)


def crystal(random, cell: Cell, n, resolution_a=3.0, cell_error=0.02, offset=6e-4, noise=2e-4):
    """Up to `n` peaks, and the true basis. Its edges are off by up to `cell_error`, equal edges alike."""
    _, which = np.unique(cell.parameters[:3], return_inverse=True)
    stretch = 1 + random.uniform(-cell_error, cell_error, 3)[which]
    basis = cell.basis * stretch[:, None] @ Rotation.random(random_state=random).as_matrix()
    return peaks_of(random, cell, basis, n, resolution_a, offset, noise), basis


def peaks_of(random, cell: Cell, basis, n, resolution_a=3.0, offset=6e-4, noise=2e-4):
    points = _reflections(cell, resolution_a) @ np.linalg.inv(basis).T.astype(np.float32)
    excited = points[abs(np.linalg.norm(points + INCOMING, axis=1) - 1 / WAVELENGTH_A) < offset]
    chosen = random.permutation(excited)[:n]
    return on_sphere(chosen + random.normal(0, noise, chosen.shape))


def weak_pattern(random, cell, **options):
    """15 to 30 peaks, a third of them spurious."""
    n = random.integers(15, 31)
    q, basis = crystal(random, cell, n - n // 3, **options)
    return random.permutation(
        np.concatenate([q, scattered(random, n // 3, options.get("resolution_a", 3.0))])
    ), basis


def on_detector(q, distance_mm, error_mm=(0, 0, 0)):
    """The pattern of these vectors on a flat detector, as told by a geometry that lacks the shift `error_mm`."""
    q = np.asarray(q, float)
    per_angstrom = -(q**2).sum() / (2 * q[:, 2].sum())
    rays = q + np.array([0, 0, per_angstrom])
    return Pattern(rays * distance_mm / rays[:, 2:] - error_mm, per_angstrom)


def random_cell(random, bravais):
    """Of a lattice such as "tI", with edges of 30 to 200 angstrom, and at least 2% from any higher symmetry."""
    kinds = dict(
        zip(
            "amothc",
            ("triclinic", "monoclinic", "orthorhombic", "tetragonal", "hexagonal", "cubic"),
            strict=True,
        )
    )
    while True:
        a, b, c = np.exp(random.uniform(np.log(30), np.log(200), 3))
        parameters = {
            "a": (a, b, c, *random.uniform(65, 115, 3)),
            "m": (a, b, c, 90, random.uniform(92, 125), 90),
            "o": (a, b, c, 90, 90, 90),
            "t": (a, a, c, 90, 90, 90),
            "h": (a, a, c, 90, 90, 120),
            "c": (a, a, a, 90, 90, 90),
        }[bravais[0]]
        cell = Cell(
            *parameters, kinds[bravais[0]], bravais[1], {"m": "b", "t": "c", "h": "c"}.get(bravais[0], "*")
        )
        reduced = reduced_basis(cell.to_primitive @ cell.basis)
        if np.linalg.det(reduced) > 5e4 and len(near_symmetries(reduced, 0.02)) == len(
            near_symmetries(reduced, 1e-6)
        ):
            return cell


def is_same_lattice(cell, true, tolerance=0.01):
    """The same Bravais lattice, and the same three shortest vectors to within `tolerance`."""
    ours, theirs = (np.linalg.norm(reduced_basis(it.to_primitive @ it.basis), axis=1) for it in (cell, true))
    same_type = (cell.lattice_type, cell.centering) == (true.lattice_type, true.centering)
    return same_type and np.allclose(ours, theirs, rtol=tolerance)


def thaumatin(data):
    """The patterns of the real thaumatin frames in this folder, from our own peak finder."""
    geometry = beamloop.read_geometry(data / "geom/thaumatin_pilatus6m.geom")
    frames = np.array([fabio.open(str(path)).data for path in sorted(data.glob("frames/thau*"))])
    lists = beamloop.Reducer(geometry).find_peaks(frames)
    return [on_detector(geometry.q(it["fs"], it["ss"]), geometry.distance_mm) for it in lists if len(it) > 12]
