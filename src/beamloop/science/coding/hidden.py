"""The counts of the pixels that a user's mask hides. They travel within the blob of either format, which is frozen.

The rest of the blob is the masked frame, so a reader that knows nothing of this part applies the mask all the same.
The part follows the blob's own Zstandard frame, where such a reader passes over it. In format 2 it counts among the
bytes of the list. Byte 3 of the blob is 1 if the part is there, and 0 if it is not.

The part is one more Zstandard frame, and then that frame's length as uint32. The frame has a code of 16 bits for each
pixel that the blob masks, row by row, and a further 0 if their number is odd. First come the lowest four bits of each
code, two to a byte with the earlier one low; then the next four bits of each, and so on. Code 65535 is for a pixel
without a count, such as one that the detector flagged. Code 65534 stands for the next of the large counts. Any other is
`2 * n` for a count `n` of 0 or more, and otherwise `-2 * n - 1`. The large counts come last, as int32: the lowest byte
of each, then the second byte of each, and so on.
"""

import numpy as np
import numpy.typing as npt
import zstandard

from beamloop.errors import Corrupt
from beamloop.science.coding.counts import LARGE_CODE, MASKED, MASKED_CODE, Hidden
from beamloop.science.compile.jit import step
from beamloop.science.reduction.photons import Array

MOST_BYTES_A_PIXEL = 8  # Before they are compressed.
_LENGTH_BYTES = 4


@step()
def lay_out(hidden: Hidden, data: Array, at: int) -> int:
    """Append what is to be compressed to `data`, and return its end. That is nothing if no pixel has a count.

    The codes in `hidden` are used up.
    """
    n_codes, n_large, n_counted = hidden.used[0], hidden.used[1], 0
    codes = hidden.codes[:n_codes]
    hidden.codes[n_codes], n_pairs = 0, (n_codes + 1) // 2
    for place in range(len(codes)):  # Loops of this plain kind are the ones that the compiler vectorises.
        n_counted += codes[place] != MASKED_CODE
    if not n_counted:
        return at
    for place in range(len(codes)):
        codes[place] = codes[place] << 1 ^ codes[place] >> 15
    pairs = hidden.codes[: 2 * n_pairs].view(np.uint32)
    for number in range(4):
        plane = data[at + number * n_pairs :]
        for place in range(len(pairs)):
            plane[place] = pairs[place] & 0xF | pairs[place] >> 12 & 0xF0
            pairs[place] >>= 4
    for byte in range(4):
        plane = data[at + 4 * n_pairs + byte * n_large :]
        for place in range(n_large):
            plane[place] = hidden.large[place] >> 8 * byte
    return int(at + 4 * (n_pairs + n_large))


def part_from(compressed: bytes | memoryview) -> bytes:
    """The part, from what `lay_out` wrote once that is compressed. It is empty if that is."""
    return b"".join((compressed, len(compressed).to_bytes(_LENGTH_BYTES, "little"))) if compressed else b""


def split_off(section: memoryview, flag: int) -> tuple[memoryview, memoryview]:
    """The blob's own Zstandard frame, and the one with the hidden pixels. The second is empty without the flag."""
    if not flag:
        return section, section[:0]
    end = len(section) - _LENGTH_BYTES
    start = end - int.from_bytes(section[-_LENGTH_BYTES:], "little")
    if not 0 < start < end:
        raise Corrupt("A stored frame's length contradicts its header.")
    return section[:start], section[start:end]


def decode(compressed: memoryview, n_masked: int) -> npt.NDArray[np.int32]:
    """The count of each masked pixel, or `MASKED`. Raises `Corrupt` or `ZstdError`."""
    if not compressed:
        return np.full(n_masked, MASKED, np.int32)
    n_pairs = (n_masked + 1) // 2
    n_large, rest = divmod(zstandard.frame_content_size(compressed) - 4 * n_pairs, 4)
    if rest or not 0 <= n_large <= n_masked:
        raise Corrupt("A stored frame's hidden pixels contradict its mask.")
    content = np.frombuffer(zstandard.decompress(compressed), np.uint8)
    pairs = np.zeros(n_pairs, "<u4")
    for number, plane in enumerate(content[: 4 * n_pairs].reshape(4, n_pairs).astype(np.uint32)):
        pairs |= (plane & 0xF | (plane & 0xF0) << 12) << 4 * number
    folded = pairs.view("<u2")[:n_masked].astype(np.int32)
    counts: npt.NDArray[np.int32] = folded >> 1 ^ -(folded & 1)
    is_large = counts == LARGE_CODE
    if np.count_nonzero(is_large) != n_large:
        raise Corrupt("A stored frame's hidden pixels contradict its mask.")
    counts[counts == MASKED_CODE] = MASKED
    counts[is_large] = content[4 * n_pairs :].reshape(4, n_large).T.copy().view("<i4").ravel()
    return counts
