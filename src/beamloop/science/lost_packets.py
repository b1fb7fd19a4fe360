"""Finds the raw JUNGFRAU frames that lack packets or modules, which slsReceiver and the gateway fill with 0xFFFF.

Such a frame has fewer peaks, so it would lower the hit rate. In effect it has another mask than its epoch. Its row gets
another reduction version, and so it is stored and counted, but enters no verdict.
"""

from collections.abc import Iterable

import numpy as np

from beamloop.science.reduction.photons import Array

ROWS_A_PACKET, PACKET_COLUMNS = 4, 1024
MISSING = 0xFFFF
INCOMPLETE = 0x8000  # The bit that is turned over in such a frame's reduction version.


def needed_packets(usable: Array) -> Array:
    """The first row of each packet that has a usable pixel. Empty unless modules are stacked along the rows."""
    if usable.shape[1] != PACKET_COLUMNS or len(usable) % ROWS_A_PACKET:
        return np.empty(0, np.intp)
    return ROWS_A_PACKET * np.flatnonzero(usable.reshape(-1, ROWS_A_PACKET * PACKET_COLUMNS).any(axis=1))


def incomplete(frames: Iterable[Array], packets: Array) -> list[bool]:
    """For each frame, whether it lacks any of these packets."""
    return [
        any((frame[row] == MISSING).all() for row in packets[frame[packets, 0] == MISSING])
        for frame in frames
    ]
