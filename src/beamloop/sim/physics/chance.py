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

    def key(self, purpose: str, number: int = 0) -> int:
        """A 32-bit seed for a sequence of draws."""
        return xxhash.xxh32_intdigest(f"{self._seed} {purpose} {number}".encode())

    def generator(self, purpose: str, number: int = 0) -> np.random.Generator:
        return np.random.default_rng([self._seed, self.key(purpose), number])

    def uniform(self, purpose: str, numbers: npt.ArrayLike) -> Floats:
        """Strictly between 0 and 1: SplitMix64, entered at each number."""
        start = np.uint64(xxhash.xxh3_64_intdigest(f"{self._seed} {purpose}".encode()))
        bits = np.atleast_1d(numbers).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + start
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
