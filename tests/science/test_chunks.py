import io

import h5py
import hdf5plugin
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.science.chunks import expand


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
