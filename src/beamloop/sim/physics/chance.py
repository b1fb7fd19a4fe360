"""Random draws that are a function of the seed, their purpose and a number, so any process can repeat one."""

import numpy as np
import numpy.typing as npt
import xxhash
from scipy.special import ndtri

from beamloop.sim.scenario import Quantity, median_and_sigma

Floats = npt.NDArray[np.float64]


class Chance:
    """Draws for different purposes, or different numbers, are independent."""

    def __init__(self, seed: int) -> None:
        self._seed = seed

    def seeds(self, purpose: str, numbers: npt.ArrayLike) -> npt.NDArray[np.int64]:
        """Each starts a sequence of draws inside a kernel."""
        return (self.uniform(purpose, numbers) * 2**32).astype(np.int64)

    def generator(self, purpose: str, number: int = 0) -> np.random.Generator:
        return np.random.default_rng([self._key(purpose), number])

    def uniform(self, purpose: str, numbers: npt.ArrayLike) -> Floats:
        """Strictly between 0 and 1: SplitMix64, entered at each number."""
        bits = np.atleast_1d(numbers).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(
            self._key(purpose)
        )
        bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        return np.asarray(((bits ^ (bits >> np.uint64(31))) >> np.uint64(12)) * 2.0**-52 + 2.0**-53)

    def happens(self, purpose: str, numbers: npt.ArrayLike, probability: float) -> npt.NDArray[np.bool_]:
        if not 0 < probability < 1:
            return np.full(np.size(numbers), probability >= 1)
        return self.uniform(purpose, numbers) < probability

    def normal(self, purpose: str, numbers: npt.ArrayLike) -> Floats:
        return np.asarray(ndtri(self.uniform(purpose, numbers)))

    def quantity(self, purpose: str, numbers: npt.ArrayLike, quantity: Quantity) -> Floats:
        median, sigma = median_and_sigma(quantity)
        return median * np.exp(sigma * self.normal(purpose, numbers))

    def _key(self, purpose: str) -> int:
        return xxhash.xxh3_64_intdigest(f"{self._seed} {purpose}".encode())
