import struct

import lz4.block
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from beamloop.edge.packing import pack, unpack
from beamloop.edge.protocol import CompressedFrame, FrameBlock
from beamloop.errors import InputError
from tests.storage.site import info_for

FRAMES = np.arange(3 * 8 * 16, dtype=np.uint16).reshape(3, 8, 16) // 50


def compressed(frame):
    block = lz4.block.compress(frame.tobytes(), store_size=False)
    header = struct.pack(">QII", frame.nbytes, frame.nbytes, len(block))
    return CompressedFrame("lz4", frame.shape, frame.dtype, header + block)


@pytest.mark.parametrize(
    "pixels",
    [
        FRAMES,
        list(FRAMES),
        FRAMES.astype(">i4"),
        np.asfortranarray(FRAMES),
        [compressed(one) for one in FRAMES],
    ],
)
def test_frames_arrive_as_they_were_given(pixels):
    block, parts = pack(1, 1, info_for(5, 3), pixels)
    frames, info = unpack(block, memoryview(b"".join(parts)))
    assert np.array_equal(frames, FRAMES)
    assert info["frame"].tolist() == [5, 6, 7]


def test_a_small_chunk_cannot_claim_a_huge_frame():
    block = FrameBlock(1, 1, 1, (1 << 20, 1 << 20), "uint32", "lz4", (16,))
    with pytest.raises(InputError, match="128 MiB"):
        unpack(block, memoryview(bytes(16) + info_for(0, 1).tobytes()))


@settings(max_examples=200, deadline=None)
@given(
    st.integers(1, 3),
    st.tuples(st.integers(0, 3), st.integers(0, 3)),
    st.sampled_from([None, "lz4"]),
    st.lists(st.integers(0, 20), max_size=3),
    st.binary(max_size=60),
)
def test_any_payload_is_frames_of_the_declared_shape_or_an_input_error(count, shape, encoding, lengths, data):
    block = FrameBlock(1, 1, count, shape, "uint8", encoding, tuple(lengths))
    fitted = data.ljust(60)[: sum(lengths) if encoding else count * shape[0] * shape[1]]
    for payload in (data, fitted + info_for(0, count).tobytes()):
        try:
            frames, info = unpack(block, memoryview(payload))
        except InputError:
            continue
        assert frames.shape == (len(info), *shape)
