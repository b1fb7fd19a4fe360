"""The hash of a frame's run and number."""

import numpy as np
import numpy.typing as npt


def hashes(runs: npt.ArrayLike, numbers: npt.ArrayLike) -> npt.NDArray[np.uint64]:
    """SplitMix64 of each pair."""
    bits = np.zeros(np.shape(numbers), np.uint64)
    for part in runs, numbers:
        bits = (bits + np.asarray(part).astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        bits ^= bits >> np.uint64(31)
    return bits
