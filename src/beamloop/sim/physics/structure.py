"""The structure factors of simulated crystals. They follow Wilson's statistics and the symmetry, and need no table."""

import math
from typing import NamedTuple

import gemmi
import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.sim.physics.sensor import NORMAL, Image


class Structure(NamedTuple):
    keys: Image  # A row for each rotation: `hkl @ row` holds a mate's indices, in 12 bits each.
    differences: Image  # By tag: the rms of the part of each structure factor that is the tag's own.

    @classmethod
    def of(cls, space_group: str, order: Image, differences: list[float]) -> "Structure":
        """For indices whose axes are in this order."""
        operations = gemmi.find_spacegroup_by_name(space_group).operations().sym_ops
        rotations = np.array([each.rot for each in operations])[:, order][:, :, order] // gemmi.Op.DEN
        return cls(np.ascontiguousarray(rotations @ [1 << 24, 1 << 12, 1]), np.array(differences, float))


@kernel(inline="always")
def _normals(number: int) -> tuple[float, float]:
    """Two draws that depend only on the number: SplitMix64."""
    bits = np.uint64(number) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return NORMAL[bits >> np.uint64(52)], NORMAL[(bits >> np.uint64(36)) & np.uint64(4095)]


@kernel(nogil=False)
def intensity(h: int, k: int, last: int, structure: Structure, tag: int) -> float:
    """|F|^2, with a mean of 1. It is the same for all symmetry mates and Friedel mates."""
    own, highest, is_centric, keys = (h << 24) + (k << 12) + last, 0, False, structure.keys
    for i in range(len(keys)):
        mate = h * keys[i, 0] + k * keys[i, 1] + last * keys[i, 2]
        highest = max(highest, abs(mate))
        is_centric |= mate == -own
    real, imaginary = _normals(highest << 8)
    own_real, own_imaginary = _normals((highest << 8) + tag + 1)
    difference = structure.differences[tag]
    kept = math.sqrt(1 - difference**2)
    real, imaginary = kept * real + difference * own_real, kept * imaginary + difference * own_imaginary
    return float(real**2 if is_centric else (real**2 + imaginary**2) / 2)
