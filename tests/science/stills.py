"""Integrated stills made without pixels, and the truth about them. It shares no code with `science.merging`."""

import gzip

import gemmi
import numpy as np
from scipy.spatial.transform import Rotation

from beamloop.science.cell import Cell
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.science.integration import INTEGRATED, REFLECTION, Intensities

WAVELENGTH_A, WIDTH = 1.3, 5e-4
CELLS = {"P4": (60, 60, 45, 90, 90, 90), "P6": (65, 65, 45, 90, 90, 120), "P3": (65, 65, 45, 90, 90, 120)}
CELLS |= {"P422": CELLS["P4"], "P212121": (45, 55, 65, 90, 90, 90), "I23": (70, 70, 70, 90, 90, 90)}
CELLS |= {"C222": (50, 86.6, 60, 90, 90, 90)}  # Its lattice is hexagonal by chance.
CELLS |= {"P222": (60, 60.1, 45, 90, 90, 90)}
CELLS |= {"P622": CELLS["P6"], "P432": CELLS["I23"]}
# Each of these lattices has more symmetry than its intensities.
CELLS |= {"P21": CELLS["P212121"], "P112": CELLS["P4"], "P1": CELLS["P6"], "P4212": CELLS["I23"]}


class Sample:
    def __init__(self, group, d_min_a=2.5, b_a2=30.0):
        self.cell, self.b_a2 = Cell.from_space_group(CELLS[group], group), b_a2
        unit_cell, self.group = gemmi.UnitCell(*CELLS[group]), gemmi.SpaceGroup(group)
        self.hkl = gemmi.make_miller_array(unit_cell, self.group, d_min_a, unique=False)
        self.points = self.hkl @ np.linalg.inv(self.cell.basis).T
        self.squares = (self.points**2).sum(axis=1)
        asu, operations = gemmi.ReciprocalAsu(self.group), self.group.operations()
        mates = [tuple(asu.to_asu(each, operations)[0]) for each in self.hkl.tolist()]
        self.unique, self.numbers = np.unique(mates, axis=0, return_inverse=True)
        random = np.random.default_rng(7)
        self.factors = random.normal(size=(2, len(self.unique), 2)) @ [1, 1j] / np.sqrt(2)
        laws = gemmi.find_twin_laws(unit_cell, self.group, 0.1, False)
        self.labellings = np.array([np.eye(3), *(np.array(law.rot) / 24 for law in laws)])

    def truth(self, change=0.0):
        """For each of `unique`, without the fall with resolution."""
        return abs(np.sqrt(1 - change**2) * self.factors[0] + change * self.factors[1]) ** 2

    def stills(self, count, seed=0, unrelated=False, tags=(0,), change=0.0, noise=8.0):
        """The crystals, each in a random labelling, with the number of that and their true scales and Bs."""
        random, crystals, parts = np.random.default_rng(seed), np.zeros(count, INTEGRATED), []
        labellings, scales = (
            random.integers(len(self.labellings), size=count),
            random.lognormal(0, 0.6, count),
        )
        b_a2, truths = random.normal(0, 8, count), [self.truth(), self.truth(change)]
        crystals["run"], crystals["frame"] = 1 + seed, np.cumsum(random.integers(1, 6, count))
        crystals["tag"] = np.array(tags)[crystals["frame"] % len(tags)]
        crystals["photon_ev"], crystals["resolution_a"] = 12398.42 / WAVELENGTH_A, 2.8
        for i, turn in enumerate(Rotation.random(count, random).as_matrix()):
            offsets = (self.points @ turn[2] + self.squares * WAVELENGTH_A / 2) / WIDTH
            near = np.flatnonzero(abs(offsets) < 2.5)
            whole = (
                random.exponential(size=len(near))
                if unrelated
                else truths[min(crystals["tag"][i], 1)][self.numbers[near]]
            )
            share = np.exp(-(offsets[near] ** 2) / 2 - (self.b_a2 + b_a2[i]) * self.squares[near] / 2)
            share *= 1 - (self.points[near] @ turn[0] * WAVELENGTH_A) ** 2
            photons, own = 400 * scales[i] * whole * share, np.zeros(len(near), REFLECTION)
            own["intensity"] = random.poisson(photons) + noise * random.normal(size=len(near))
            own["sigma"] = np.sqrt(np.maximum(own["intensity"], 0) + noise**2)
            own["offset"] = offsets[near] + 0.3 * random.normal(size=len(near))
            labelling = self.labellings[labellings[i]]
            own["hkl"], crystals["basis"][i] = (
                self.hkl[near] @ labelling,
                labelling.T @ self.cell.basis @ turn.T,
            )
            crystals["n_reflections"][i] = len(own)
            parts.append(own)
        return Intensities(crystals, np.concatenate(parts)), labellings, scales, b_a2

    def share_right(self, merge, fits, labellings):
        """Of the crystals that end in the commonest labelling."""
        ends = self.labellings[labellings] @ merge.reference.uniques.lookup.labellings[fits["labelling"]] / 24
        asu, operations = gemmi.ReciprocalAsu(self.group), self.group.operations()
        images = [asu.to_asu(each, operations)[0] for each in ([1, 3, 8] @ ends).astype(int).tolist()]
        return np.unique(images, axis=0, return_counts=True)[1].max() / len(ends)


def stream_intensities(path):
    """The crystals of a CrystFEL stream, with their authors' intensities and no partialities."""
    with gzip.open(path, "rt") as file:
        lists = [
            part.split("End of reflections")[0].splitlines()[2:]
            for part in file.read().split("Reflections measured")[1:]
        ]
    with read_stream(path) as stream:
        rows = [
            (
                1,
                frame,
                lattice,
                0,
                crystal.basis,
                crystal.resolution_a,
                float(chunk.fields["photon_energy_eV"]),
                0,
                0,
                0,
                0,
            )
            for frame, chunk in enumerate(stream)
            for lattice, crystal in enumerate(chunk.crystals)
        ]
    crystals, values = (
        np.array(rows, INTEGRATED),
        np.array([line.split()[:5] for lines in lists for line in lines], float),
    )
    crystals["n_reflections"], reflections = list(map(len, lists)), np.zeros(len(values), REFLECTION)
    reflections["hkl"], reflections["intensity"], reflections["sigma"] = (
        values[:, :3],
        values[:, 3],
        values[:, 4],
    )
    return Intensities(crystals, reflections)
