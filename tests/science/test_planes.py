"""A frame that stays in bit planes gives the same records as the whole frame, byte for byte."""

import io
from dataclasses import replace

import h5py
import hdf5plugin
import numpy as np
import pytest

from beamloop.edge.protocol import CompressedFrame
from beamloop.edge.reduce_block import reduce_block
from beamloop.errors import InputError
from beamloop.science.calibration import Calibration
from beamloop.science.formats.bslz4 import expand, read_planes
from beamloop.science.formats.planes import Planes
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reducer import Reducer
from tests.science.frames import PHOTON_EV, add_spots, numbered, scattered, water


def shuffled(frame, block_pixels=0):
    with h5py.File(io.BytesIO(), "w") as file:
        options = hdf5plugin.Bitshuffle(block_pixels, cname="lz4")
        dataset = file.create_dataset("frame", data=frame, chunks=frame.shape, **options)
        return dataset.id.read_direct_chunk((0, 0))[1]


@pytest.mark.parametrize("dtype", ["u1", "u2", "u4"])
@pytest.mark.parametrize("shape", [(1, 7), (1, 4099), (64, 128), (101, 203)])
def test_used_planes_hold_exactly_the_next_frame_whatever_its_counts_flags_and_blocks(dtype, shape):
    random, planes, flag = np.random.default_rng(0), Planes(shape, dtype), np.iinfo(dtype).max
    for bits in random.permutation(8 * planes.dtype.itemsize + 1).tolist():
        frame = random.integers(0, 2**bits, shape, dtype)
        below_flag = random.integers(0, 2**bits, shape, dtype)
        frame = np.where(random.random(shape) < random.choice([0, 0.02]), flag - below_flag, frame)
        chunk = shuffled(frame, random.choice([0, 256, 65536]))
        for saturation in None, 0, 5, 126, 127, 128, 200, flag - 128, flag - 127, flag - 5:
            assert read_planes("bslz4", chunk, saturation, planes)
            expected = frame if saturation is None else np.where(frame > saturation, flag, frame)
            assert np.array_equal(planes, expected[None])


def test_a_damaged_chunk_is_refused_or_decoded_as_it_is_when_expanded():
    random, shape = np.random.default_rng(1), (101, 203)
    chunk, planes = shuffled(random.poisson(0.3, shape).astype("u2")), Planes(shape, "u2")
    cases = [chunk[:end] for end in range(0, len(chunk), 97)] + [chunk + b"0", chunk[:-1]]
    for place in random.integers(12, len(chunk), 500):
        cases.append(chunk[:place] + random.bytes(1) + chunk[place + 1 :])
    for damaged in cases:
        try:
            expected = expand("bslz4", damaged, shape, "u2")
        except InputError:
            with pytest.raises(InputError, match="does not hold"):
                read_planes("bslz4", damaged, None, planes)
        else:
            assert read_planes("bslz4", damaged, None, planes)
            assert np.array_equal(planes, expected[None])


def exposures(random, geometry, dtype):
    """Blanks and hits: faint, bright and in a shadow, with gaps, hot pixels, overloads and spots in the corners."""
    (rows, columns), flag = geometry.shape, np.iinfo(dtype).max
    shadow = np.where(np.arange(columns) < columns // 3, 0.3, 1.0)
    corners = [(1, 1), (columns - 2, 1), (1, rows - 2), (columns - 2, rows - 2)]
    for brightness in 0.05, 1, 8, 30 * shadow, 4000:
        for n_spots in 0, 60:
            spots = np.concatenate([scattered(random, geometry.shape, n_spots), corners])
            photons = 10 ** random.uniform(2, 6, len(spots))
            frame = random.poisson(add_spots(brightness * water(geometry), spots, photons)).clip(0, flag)
            frame[:, 100:104], frame[200, 50], frame[300:302, 70:72] = flag, flag - 1, 150
            yield frame.astype(dtype)


@pytest.mark.parametrize("dtype", ["u1", "u2", "u4"])
@pytest.mark.parametrize("kind", ["plain", "flat field", "saturation map", "flag values"])
def test_records_are_the_same_as_from_whole_frames(dtype, kind):
    random, shape, settings = np.random.default_rng(2), (1013, 1037), {}
    geometry = tiled_geometry(shape, 0.1, 100.0, PHOTON_EV)
    if kind == "flat field":
        gain = random.normal(1000 / PHOTON_EV, 0.003, shape)
        settings = {"calibration": Calibration(np.zeros(shape), gain, PHOTON_EV)}
    elif kind == "saturation map":
        settings = {"saturation": random.uniform(100, 200, shape).astype(np.float32)}
    elif kind == "flag values":
        geometry = replace(geometry, panels=tuple(replace(it, bad_values=(7.0,)) for it in geometry.panels))
    whole, in_planes, hits = Reducer(geometry, **settings), Reducer(geometry, **settings), 0
    for number, frame in enumerate(exposures(random, geometry, dtype)):
        # The last kind of block is not kept in planes.
        chunk, info = shuffled(frame, [0, 0, 256, 1000][number % 4]), numbered(1, number)
        expected = whole.reduce(1, expand("bslz4", chunk, shape, dtype, 60_000)[None], info)
        (records,) = reduce_block(in_planes, 1, info, [CompressedFrame("bslz4", shape, dtype, chunk, 60_000)])
        assert records.rows.tobytes() == expected.rows.tobytes()
        assert records.details.tobytes() == expected.details.tobytes()
        assert records.bulk == expected.bulk
        hits += len(records.details) > 0
    assert hits >= 3
