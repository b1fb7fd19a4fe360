"""Frames on which hits are drawn again and again, so that a background need not be copied for each.

Copying a large frame costs a third of what reducing it does. A canvas remembers its background and the pixels of its
last spots, so the next hit on that background only puts those pixels back. It is free once nobody refers to its frame.
"""

import weakref
from collections import Counter
from collections.abc import Hashable

import numpy as np

from beamloop.sim.physics.sensor import Image, Sensor

UNKNOWN = -1

_MOST_BYTES = 2 << 30  # Pages that stay unused cost nothing.
_MOST_LIT = 1 << 15  # Pixels. After a hit with more, its whole background is copied again.


class Canvases:
    """Any number of threads may share them."""

    def __init__(self, sensor: Sensor) -> None:
        count = min(_MOST_BYTES // (sensor.mask.size * sensor.dtype.itemsize), 256)
        self.words: Image = np.empty((count, *sensor.shape), sensor.dtype)
        # For each: how many pixels differ from its background, or `UNKNOWN`, and then those pixels.
        self.lit: Image = np.zeros((count, _MOST_LIT), np.int32)
        self._unused = list(reversed(range(count)))
        self._free: dict[int, Hashable] = {}  # The background of each. The first has been free for longest.

    def take(self, background: Hashable) -> int | None:
        """The number of a canvas, which is to be drawn on and then lent. None if all are in use."""
        free = self._free.copy()
        alike = Counter(free.values())  # Of another background, one is taken that has a spare.
        for number in sorted(free, key=lambda it: (free[it] != background, alike[free[it]] == 1)):
            if (shown := self._free.pop(number, None)) is not None:
                if shown != background:
                    self.lit[number, 0] = UNKNOWN
                return number
        return self._new()

    def lend(self, number: int, background: Hashable) -> Image:
        """Its frame, which is read-only. Every view of that refers to it, since it does not own its memory."""
        frame = np.asarray(self.words[number].data.toreadonly())
        weakref.finalize(frame, self._free.__setitem__, number, background)
        return frame

    def stock(self, background: Hashable, words: Image) -> None:
        """Add one with this background, before anything has to keep time."""
        if (number := self._new()) is not None:
            self.words[number], self.lit[number], self._free[number] = words, 0, background

    def _new(self) -> int | None:
        try:
            self.lit[number := self._unused.pop(), 0] = UNKNOWN
        except IndexError:
            return None
        return number
