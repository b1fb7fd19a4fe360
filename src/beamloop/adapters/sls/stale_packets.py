"""Finds rows that slsReceiver's buffer has kept from an earlier frame. No I/O.

The stream has only a count of packets, so a duplicate makes up for a lost one. But raw pixels are noisy, and a packet
that repeats an earlier one exactly is that earlier one.
"""

from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

_PARTS_KEPT = 2500  # slsReceiver's default `rx_fifodepth` is no larger.
_WORDS_COMPARED = 512
_LEAST_VALUES = 8  # Among the words compared. Fewer show pixels without noise, as in a dead chip.


class StalePackets:
    """Those of one port."""

    def __init__(self) -> None:
        self._older, self._newer, self._n_parts = set[int](), set[int](), 0

    def mask(self, pixels: Array) -> int:
        """Mark the stale packets of the next part as lost, and return their number."""
        packets = pixels.reshape(len(pixels) // ROWS_A_PACKET, -1)
        hashes = list(
            map(hash, packets[:, :_WORDS_COMPARED].view(f"V{2 * _WORDS_COMPARED}").ravel().tolist())
        )
        known = self._older.intersection(hashes) | self._newer.intersection(hashes)
        self._newer.update(hashes)
        self._n_parts += 1
        if self._n_parts % _PARTS_KEPT == 0:
            self._older, self._newer = self._newer, set()
        stale = [at for at, it in enumerate(hashes) if it in known and packets[at, 0] != MISSING]
        if 2 * len(stale) > len(packets):  # A test pattern.
            return 0
        stale = [at for at in stale if len(set(packets[at, :_WORDS_COMPARED].tolist())) >= _LEAST_VALUES]
        packets[stale] = MISSING
        return len(stale)
