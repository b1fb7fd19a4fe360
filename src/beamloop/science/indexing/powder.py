"""Which peaks of a frame may be those of salt or ice.

Searching among them is slow, since they lie at high resolution, and nearly always in vain. But a crystal that lies
along an axis has its own spots on circles too. So only the rings of ice, whose radii are known, rule a search out.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.science.compile.jit import kernel
from beamloop.science.indexing.algebra import Floats
from beamloop.science.screening.screening import ICE_RINGS_A, MOST_STRAYS

Mask = npt.NDArray[np.bool_]

_RING_WIDTH, _LEAST_ON_A_RING = 0.002, 0.06  # Shares of a powder ring's radius, and of a frame's peaks.
_ICE_Q = 1 / np.array(ICE_RINGS_A)
_ICE_WIDTH = 0.007  # Of a ring's radius, to either side. It allows for a centroid's error and the geometry's.
_FEWEST_OF_ICE = 9
_LEAST_POWDER_Q = 1 / 5.5  # In 1/angstrom. Salts have their strong rings beyond it.


class Powder(NamedTuple):
    """Each mask marks peaks to set aside."""

    is_all: bool  # Next to no peak lies off the rings of a powder.
    ice: Mask | None  # The peaks near the rings of ice, if those are plainly ice and most of the frame.
    on_rings: Mask  # The peaks that share their radius with several others.
    guesses: list[Mask]  # At which peaks may hide a weak crystal. There is none unless a third lie on rings.


def powder_in(q: Floats) -> Powder:
    on_ice, on_rings, on_full_rings, is_ice, is_all, has_rings = _rings(q)
    guesses = [guess for guess in (on_rings, on_full_rings) if guess.any()] if has_rings else []
    return Powder(is_all, on_ice if is_ice else None, on_rings, guesses)


def may_hold_a_crystal(q: Floats, powder: Powder, has_lattice: Callable[[Floats], object]) -> bool:
    """False for a frame of ice whose other peaks lie on no lattice. Those are few, so they are quick to search."""
    if powder.ice is None:
        return True
    if len(others := q[~powder.ice]) <= MOST_STRAYS:
        return False
    # A peak that lies near a ring of ice, but alone, may be the crystal's.
    more = q[~(powder.ice & powder.on_rings)]
    return bool(has_lattice(others) or (len(more) > len(others) and has_lattice(more)))


@kernel(nogil=False)
def _rings(q: Floats) -> tuple[Mask, Mask, Mask, bool, bool, bool]:
    n = len(q)
    lengths, by_ring = np.empty(n), np.zeros(len(_ICE_Q))
    on_ice, on_rings, on_full_rings = np.zeros(n, np.bool_), np.zeros(n, np.bool_), np.zeros(n, np.bool_)
    for peak in range(n):
        lengths[peak] = math.sqrt(q[peak, 0] ** 2 + q[peak, 1] ** 2 + q[peak, 2] ** 2)
        for ring in range(len(_ICE_Q)):
            if not on_ice[peak] and abs(lengths[peak] - _ICE_Q[ring]) < _ICE_WIDTH * _ICE_Q[ring]:
                on_ice[peak] = True
                by_ring[ring] += 1
    least, crowded, powdery = max(3, _LEAST_ON_A_RING * n), 0, 0
    for peak in range(n):
        low, high, alike = (1 - _RING_WIDTH) * lengths[peak], (1 + _RING_WIDTH) * lengths[peak], 0
        for other in range(n):
            alike += (low <= lengths[other]) & (lengths[other] < high)
        on_rings[peak], on_full_rings[peak] = alike >= least, alike >= least + 2
        crowded += on_rings[peak]
        powdery += on_rings[peak] and lengths[peak] > _LEAST_POWDER_Q
    icy = rings = 0.0
    for count in by_ring:
        icy, rings = icy + count, rings + (count >= 2)
    # One or two circles of a crystal may fall on rings of ice, but not three.
    is_ice = icy >= _FEWEST_OF_ICE and 4 * icy >= 3 * n and rings >= 3
    return (
        on_ice,
        on_rings,
        on_full_rings,
        is_ice,
        powdery > 0 and n - powdery <= MOST_STRAYS,
        crowded > 0 and 3 * crowded >= n,
    )
