"""Tells whether a port's part has a bright spot that the part before it lacked, as a hit's parts have. No I/O.

It needs no calibration, since pedestals and stuck pixels cancel in the difference of two parts. Each packet's greatest
rise is compared with its own usual one, which follows the background. A pixel that flashes again soon only flickers.
"""

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.jungfrau_settings import SETTING_BITS
from beamloop.science.lost_packets import PACKET_COLUMNS, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

_LEAST_RISE_ADU = (
    1500  # Beyond twice the usual. It is three photons of 12 keV, and more than any common mode.
)
_PARTS_AVERAGED = 32
_LEARNING_PARTS = 4
_FLICKER_PARTS = 1000
_MOST_PACKETS = 128


class Flashes:
    """Those of one port. The pixels that it is given should stay as they are until the next part."""

    def __init__(self) -> None:
        # By settings, since each storage cell has its own pedestals: the last part, the usual rises, and a count.
        self._known: dict[int, tuple[Array | None, Array, int]] = {}
        self._flashed_in = np.zeros(
            (_MOST_PACKETS, ROWS_A_PACKET * PACKET_COLUMNS), np.int64
        )  # By pixel: the part.
        self._part = _FLICKER_PARTS
        packet = np.zeros((1, ROWS_A_PACKET * PACKET_COLUMNS), np.uint16)
        _count_flashes(packet, packet, np.zeros(1), 1.0, self._flashed_in, 0)  # This loads the kernel.

    def leave_out(self, settings: int) -> None:
        """A part goes by unseen. The one before it may be overwritten from now on."""
        if known := self._known.get(settings := settings & SETTING_BITS):
            self._known[settings] = None, *known[1:]

    def has_one(self, pixels: Array, settings: int) -> int:
        """1 or 0, or -1 while too few parts have been seen."""
        packets, settings = pixels.reshape(len(pixels) // ROWS_A_PACKET, -1), settings & SETTING_BITS
        before, usual, n_seen = self._known.get(settings) or (None, np.zeros(len(packets)), 0)
        self._known[settings] = packets, usual, n_seen + (before is not None or not n_seen)
        if before is None:
            return -1
        self._part, weight = self._part + 1, 1 / min(n_seen, _PARTS_AVERAGED)
        n_flashes = _count_flashes(packets, before, usual, weight, self._flashed_in, self._part)
        return min(n_flashes, 1) if n_seen > _LEARNING_PARTS else -1


@kernel(nogil=False)
def _count_flashes(
    packets: Array, before: Array, usual: Array, weight: float, flashed_in: Array, part: int
) -> int:
    n_flashes = 0
    for packet in range(len(packets)):
        words, earlier, rise = packets[packet], before[packet], np.uint16(0)
        for at in range(len(words)):
            rise = max(rise, np.uint16(max(words[at], earlier[at]) - earlier[at]))
        bar = 2 * usual[packet] + _LEAST_RISE_ADU
        if rise > bar and weight < 1:
            for at in range(len(words)):
                if words[at] > earlier[at] + bar:
                    n_flashes += part >= flashed_in[packet, at] + _FLICKER_PARTS
                    flashed_in[packet, at] = part
        # A spot counts only as far as the bar, or a few hits would hide the next.
        usual[packet] += weight * ((rise if weight == 1 else min(rise, bar)) - usual[packet])
    return n_flashes
