"""Finds rows that slsReceiver's buffer has kept from an earlier frame. No I/O.

The stream has only a count of packets, so a duplicate makes up for a lost one. But raw pixels are noisy, and a packet
that repeats an earlier one exactly is that earlier one.
"""

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.lost_packets import MISSING, PACKET_COLUMNS, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

# slsReceiver's default `rx_fifodepth` is at most 2,500 parts. On average, those put 1.2 packets into each bucket.
_BUCKET_BITS, _BUCKET_SIZE = 18, 8
_CHIPS, _WORDS_A_CHIP = 4, 32  # One cache line of each chip that a packet crosses is compared.
_LEAST_VALUES = 8  # Among the words compared. Fewer show pixels without noise, as in a dead chip.


class StalePackets:
    """Those of one port."""

    def __init__(self) -> None:
        self._buckets = np.zeros((1 << _BUCKET_BITS, _BUCKET_SIZE), np.uint64)  # Of digests, newest first.
        self._weights = np.random.default_rng(0).integers(
            1 << 64, size=(_CHIPS, _WORDS_A_CHIP // 2), dtype=np.uint64
        )
        self.mask(
            np.zeros((ROWS_A_PACKET, PACKET_COLUMNS), np.uint16)
        )  # The first part must not wait for the kernel.

    def mask(self, pixels: Array) -> int:
        """Mark the stale packets of the next part as lost, and return their number."""
        packets = pixels.reshape(len(pixels) // ROWS_A_PACKET, -1)
        repeats = np.zeros(len(packets), np.bool_)
        n_repeats = _find_repeats(packets.view(np.uint32), self._weights, self._buckets, repeats)
        if not n_repeats or 2 * n_repeats > len(packets):  # So many are a test pattern.
            return 0
        stale = [
            at
            for at in np.flatnonzero(repeats).tolist()
            if len(np.unique(packets[at, :PACKET_COLUMNS].reshape(_CHIPS, -1)[:, :_WORDS_A_CHIP]))
            >= _LEAST_VALUES
        ]
        packets[stale] = MISSING
        return len(stale)


@kernel(nogil=False)
def _find_repeats(pairs: Array, weights: Array, buckets: Array, repeats: Array) -> int:
    """Mark the packets that an earlier part had too, and remember the others. Padding is neither."""
    digests, shift = np.zeros(len(pairs), np.uint64), np.uint64(64 - _BUCKET_BITS)
    for packet in range(len(pairs)):
        digest = np.uint64(0)
        for chip in range(_CHIPS):
            for at in range(_WORDS_A_CHIP // 2):
                digest += weights[chip, at] * np.uint64(
                    pairs[packet, chip * PACKET_COLUMNS // 2 // _CHIPS + at]
                )
        digests[packet] = (digest | np.uint64(1)) * np.uint64(pairs[packet, 0] & MISSING != MISSING)
    for packet, digest in enumerate(digests):
        for at in range(_BUCKET_SIZE):
            repeats[packet] |= (buckets[digest >> shift, at] == digest) & (digest != 0)
    for packet, digest in enumerate(digests):
        if digest and not repeats[packet]:
            bucket = buckets[digest >> shift]
            for at in range(_BUCKET_SIZE - 1, 0, -1):
                bucket[at] = bucket[at - 1]
            bucket[0] = digest
    return int(repeats.sum())
