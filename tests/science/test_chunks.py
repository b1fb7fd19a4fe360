import io
import struct

import h5py
import hdf5plugin
import lz4.block
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.science.formats.bslz4 import expand


def compressed(frame, encoding):
    """By HDF5's own filters, whose chunks are what the detector sends."""
    options = hdf5plugin.Bitshuffle(cname="lz4") if encoding == "bslz4" else hdf5plugin.LZ4(nbytes=5000)
    with h5py.File(io.BytesIO(), "w") as file:
        dataset = file.create_dataset("frame", data=frame, chunks=frame.shape, **options)
        return dataset.id.read_direct_chunk((0, 0))[1]


@pytest.mark.parametrize("encoding", ["bslz4", "lz4"])
@pytest.mark.parametrize("dtype", ["u1", "u2", "u4", "u8"])
@pytest.mark.parametrize("shape", [(1, 7), (64, 128), (101, 203), (512, 512), (517, 1031)])
def test_chunks_from_hdf5_filters_are_expanded_exactly(encoding, dtype, shape):
    random = np.random.default_rng(0)
    for frame in random.poisson(0.3, shape), random.integers(0, np.iinfo(dtype).max, shape, dtype):
        frame = frame.astype(dtype)
        assert np.array_equal(expand(encoding, compressed(frame, encoding), shape, dtype), frame)


@pytest.mark.parametrize("encoding", ["bslz4", "lz4"])
def test_a_cut_or_garbled_chunk_is_refused_or_at_least_has_the_right_shape(encoding):
    random = np.random.default_rng(1)
    chunk = compressed(random.poisson(0.3, (101, 203)).astype("u2"), encoding)
    with pytest.raises(InputError, match="declares 41006 bytes"):
        expand(encoding, chunk, (101, 203), "u4")
    for end in range(0, len(chunk), 97):
        with pytest.raises(InputError):
            expand(encoding, chunk[:end], (101, 203), "u2")
    for place in [*range(40), *random.integers(0, len(chunk), 300)]:
        garbled = bytearray(chunk)
        garbled[place] = random.integers(256)
        try:
            assert expand(encoding, garbled, (101, 203), "u2").shape == (101, 203)
        except InputError as error:
            assert "does not hold" in str(error)


@pytest.mark.parametrize("encoding", ["bslz4", "lz4"])
@pytest.mark.parametrize("dtype", ["u1", "u2", "u4", "i2", "f4"])
def test_a_used_buffer_is_filled_whole_with_overloads_flagged_and_nothing_beside_it(encoding, dtype):
    random, shape = np.random.default_rng(2), (101, 203)
    frame = random.poisson(0.3, shape).astype(dtype)
    frame.flat[[*random.integers(0, frame.size, 9), -1]] = 100
    frames = np.full((3, *shape), 77, dtype)
    expand(encoding, compressed(frame, encoding), shape, dtype, 99.0, frames[1])
    frame[frame == 100] = np.nan if dtype == "f4" else np.iinfo(dtype).max
    assert np.array_equal(frames[1], frame, equal_nan=True)
    assert (frames[::2] == 77).all()


def test_blocks_are_decoded_as_the_lz4_library_does_and_damaged_ones_stay_within_the_frame():
    random, refused = np.random.default_rng(3), 0
    for trial in range(2000):
        # Runs of every short period, which overlap what they write.
        runs = (random.bytes(random.integers(1, 40)) * random.integers(1, 30) for _ in range(trial % 5))
        plain = b"".join(runs) + bytes(random.integers(40, 600))
        block = bytearray(
            lz4.block.compress(plain, ("default", "high_compression")[trial % 2], store_size=False)
        )
        if damaged := trial % 3 > 0:
            block[random.integers(len(block))] = random.choice([0, 15, 240, 255, random.integers(256)])
        chunk = struct.pack(">QII", len(plain), len(plain), len(block)) + block
        frames = np.full((3, 1, len(plain)), 77, np.uint8)
        try:
            decoded = expand("lz4", chunk, (1, len(plain)), "u1", out=frames[1]).tobytes()
            assert decoded == (lz4.block.decompress(block, len(plain)) if damaged else plain)
        except (InputError, lz4.block.LZ4BlockError):
            assert damaged
            refused += 1
        assert (frames[::2] == 77).all()
    assert 100 < refused < 1300


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="It is the sound chunk of another image."
)
def test_a_chunk_with_a_flipped_bit_among_its_literals_is_refused():
    frame = np.random.default_rng(0).poisson(0.1, (64, 128)).astype("u2")
    chunk = bytearray(compressed(frame, "bslz4"))
    chunk[-1] ^= 1
    with pytest.raises(InputError):
        expand("bslz4", bytes(chunk), frame.shape, "u2")
