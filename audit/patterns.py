"""The audit's frames. Each is a pure function of the seed, its identity and whether it is a hit."""

import numpy as np
from scipy.spatial.transform import Rotation

SIDE = 256
SHAPE = (SIDE, SIDE)
PIXEL_MM, DISTANCE_MM, PHOTON_EV = 0.4, 80.0, 9500.0
EDGES_A = (34.0, 41.0, 47.0)
POOL = 509
# What the audit's mask covers. No spot lies there.
CORNER = np.s_[250:, 250:]
# An indexer sees only peaks, so a poisoned hit is known by their number.
POISON_SPOTS = {"hung": 65, "crashed": 90}
# A weak frame is a hit under the default `min_peaks` and the lower of these, and a blank under the higher.
WEAK_SPOTS, WEAK_THRESHOLDS = 16, [10, 20]
# The beam monitor of frames that a wrong sender made. That of the detector's own is 1.
MONITORS = {"foreign": 2.0, "stray": 3.0}
# The `slot` of a frame that takes the number of another, but has a time of its own.
RIVAL_SLOT = 2

GEOMETRY = f"""\
clen = {DISTANCE_MM / 1000}
photon_energy = {PHOTON_EV}
res = {1000 / PIXEL_MM}
adu_per_photon = 1
p/min_fs = 0
p/max_fs = {SIDE - 1}
p/min_ss = 0
p/max_ss = {SIDE - 1}
p/corner_x = {-SIDE / 2}
p/corner_y = {-SIDE / 2}
p/fs = +1.0x
p/ss = +1.0y
"""
# For each geometry file, the directions of its columns and rows. A turn about the beam keeps every crystal indexable.
AXES = {
    "detector.geom": ((1, 0), (0, 1)),
    "turned.geom": ((0, 1), (-1, 0)),
    "edited.geom": ((-1, 0), (0, -1)),
}


def geometry_text(name):
    fs, ss = np.array(AXES[name])
    corner = -SIDE / 2 * (fs + ss)
    lines = [line for line in GEOMETRY.splitlines() if not line.startswith(("p/corner", "p/fs", "p/ss"))]
    lines += [f"p/corner_x = {corner[0]}", f"p/corner_y = {corner[1]}"]
    lines += [f"p/{axis} = {x:+.1f}x {y:+.1f}y" for axis, (x, y) in (("fs", fs), ("ss", ss))]
    return "\n".join(lines) + "\n"


def _cell_text(edges_a):
    lines = (f"{name} = {edge} A\n" for name, edge in zip("abc", edges_a, strict=True))
    return "lattice_type = orthorhombic\ncentering = P\nal = 90 deg\nbe = 90 deg\nga = 90 deg\n" + "".join(
        lines
    )


CELL = _cell_text(EDGES_A)
CELLS = {"right": CELL, "wrong": _cell_text((22.0, 26.0, 29.0))}


def _crystal_spots(rng):
    """Columns and rows of the 40 reflections nearest to the Ewald sphere, for a random orientation."""
    wavenumber = PHOTON_EV / 12398.42
    q = Rotation.random(random_state=rng).apply(np.mgrid[-15:16, -18:19, -20:21].reshape(3, -1).T / EDGES_A)
    ray = q + np.array([0, 0, wavenumber])
    offset = ray[:, :2] / ray[:, 2:] * DISTANCE_MM / PIXEL_MM
    visible = (np.abs(offset).max(axis=1) < SIDE / 2 - 10) & (np.hypot(*offset.T) > 15)
    error = np.abs(np.linalg.norm(ray, axis=1) - wavenumber)[visible]
    return offset[visible][np.argsort(error)[:40]] + SIDE / 2 - 0.5


def poison_of(frame):
    return {150: "hung", 400: "crashed"}.get(frame % 503)


def _pool_place(run, frame):
    return (frame + 97 * run) % POOL


def has_lattice(run, frame):
    return bool(_pool_place(run, frame) % 4)


def is_weak(run, frame):
    """In a run with `--weak`. None of them has a lattice."""
    return _pool_place(run, frame) % 16 == 0


class Patterns:
    """A solvent ring with photon noise, spots for a hit, and the frame's identity written into one row."""

    def __init__(self, seed, poison, weak=False):
        self._poison, self._weak = poison, weak
        rng = np.random.default_rng(seed)
        radius = np.hypot(*(np.mgrid[:SIDE, :SIDE] - SIDE / 2 + 0.5))
        mean = 1 + 2 * np.exp(-(((radius - 85) / 20) ** 2))
        self._backgrounds = rng.poisson(mean, (251, SIDE, SIDE)).astype(np.uint16)
        # One hit in four has no lattice, so that failures are exercised too.
        self._spots = [
            _crystal_spots(rng) if index % 4 else rng.uniform(10, SIDE - 10, (30, 2)) for index in range(POOL)
        ]
        grid = np.mgrid[20:240:10, 20:240:10].reshape(2, -1).T
        for count in POISON_SPOTS.values():
            self._spots.append(rng.permutation(grid)[:count] + rng.uniform(-2, 2, (count, 2)))
        for place in range(0, POOL, 16) if weak else []:
            self._spots[place] = rng.permutation(grid)[:WEAK_SPOTS] + rng.uniform(-2, 2, (WEAK_SPOTS, 2))
        self._light = np.zeros((len(self._spots), SIDE, SIDE), np.uint16)
        for light, spots in zip(self._light, self._spots, strict=True):
            for column, row in spots:
                rows, columns = np.mgrid[
                    round(row) - 2 : round(row) + 3, round(column) - 2 : round(column) + 3
                ]
                spot = 90 * np.exp(-((rows - row) ** 2 + (columns - column) ** 2) / 1.3)
                light[rows, columns] += spot.astype(np.uint16)

    def _place(self, run, frame):
        if self._poison and poison_of(frame):
            return POOL + list(POISON_SPOTS).index(poison_of(frame))
        return _pool_place(run, frame)

    def spots(self, run, frame):
        return self._spots[self._place(run, frame)]

    def pixels(self, run, frame, hit):
        image = self._backgrounds[(frame + run) % len(self._backgrounds)].copy()
        image[2, 8:56] = (((run << 32) | frame) >> np.arange(48)) & 1
        if hit or (self._weak and is_weak(run, frame)):
            image += self._light[self._place(run, frame)]
        return image
