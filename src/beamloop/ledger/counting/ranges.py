"""Frame numbers as ranges."""

import numpy as np
import numpy.typing as npt


def extend_ranges(ranges: list[tuple[int, int]], frames: npt.NDArray[np.int64]) -> None:
    """Append rising frame numbers as ranges [first, end)."""
    if not len(frames):
        return
    breaks = np.flatnonzero(np.diff(frames) != 1)
    firsts, ends = frames[np.r_[0, breaks + 1]].tolist(), (frames[np.r_[breaks, -1]] + 1).tolist()
    if ranges and ranges[-1][1] == firsts[0]:
        firsts[0] = ranges.pop()[0]
    ranges += zip(firsts, ends, strict=True)
