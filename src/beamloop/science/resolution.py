"""A crystal's resolution, defined once for every indexer: 95% of its indexed peaks lie at a lower one."""

import numpy as np
import numpy.typing as npt


def resolution_a(lengths: npt.NDArray[np.float64]) -> float:
    """From the sorted |q| of the indexed peaks. Unlike the last of them, it does not grow with their number."""
    place = min(0.95 * (len(lengths) + 1), len(lengths)) - 1
    below = min(int(place), len(lengths) - 2)
    return float(1 / (lengths[below] + (place - below) * (lengths[below + 1] - lengths[below])))
