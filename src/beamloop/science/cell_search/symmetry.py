"""How much strain between a mean cell and a higher symmetry may be error.

Each crystal takes the labelling of its axes that fits the trial cell best, which turns any error into a false asymmetry
of the mean. So the mean's own precision says nothing. But crystals of the higher symmetry fill the whole range between
two labellings, and those of the lower one leave a gap.
"""

import numpy as np
from scipy.linalg import polar

from beamloop.science.indexing.algebra import Floats
from beamloop.science.indexing.lattice import EXACT_STRAIN, near_symmetries, reduced_basis, strain_tensors

# Errors feign a strain up to the first. The second adds the error of a mean of few crystals.
_FALSE_STRAIN, _CRYSTAL_STRAIN = 0.007, 0.012
_FEWEST_CRYSTALS = 25
_CLEAR_SHARE = 0.85  # Of the crystals. Under the higher symmetry, about half are clear.


def most_false_strain(mean: Floats, crystals: Floats) -> float:
    """`mean` is a primitive basis, and `crystals` holds the same vectors of each crystal, in the lab."""
    most = float(np.hypot(_FALSE_STRAIN, _CRYSTAL_STRAIN / np.sqrt(len(crystals))))
    if len(crystals) < _FEWEST_CRYSTALS:
        return most
    own, reduced = strain_tensors(crystals, mean), reduced_basis(mean)
    frames = np.array([polar(change)[0] for change in np.linalg.inv(mean) @ crystals])
    for relabelled in strain_tensors(near_symmetries(reduced, most) @ reduced, reduced):
        if (size := float(np.linalg.norm(relabelled))) <= EXACT_STRAIN:
            continue
        ways = np.tensordot(own, relabelled) / size**2  # 0 is the mean, and 1 is the other labelling.
        # If the crystals lie alike, an error of the geometry strains them all alike.
        lie_alike = np.linalg.norm((frames.mT @ relabelled @ frames).mean(axis=0)) > size / 3
        if (abs(ways) < 0.25).mean() >= _CLEAR_SHARE and not lie_alike:
            most = min(most, 0.9 * size)
    return most
