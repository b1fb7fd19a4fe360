"""What a reducer has learnt of the solvent ring, in the form in which it outlives its process."""

import math

import msgspec

_WORTH_TELLING = 0.2


class RingHeight(msgspec.Struct, frozen=True):
    """Heights and their backgrounds are in photons a pixel. All are zero for a sample that has no steady ring."""

    # It holds only for a reducer that agrees in these two.
    n_pixels: int = 0
    calibrated: bool = False
    solvent: float = 0.0
    background: float = 0.0
    highest_solvent: float = 0.0
    highest_background: float = 0.0

    def is_near(self, other: "RingHeight") -> bool:
        pairs = (self.solvent, other.solvent), (self.highest_solvent, other.highest_solvent)
        return all(math.isclose(*pair, rel_tol=_WORTH_TELLING) for pair in pairs)
