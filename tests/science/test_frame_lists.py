"""A list of frames that lie apart is reduced where it lies, to the same records as their stack."""

import tracemalloc

import numpy as np
import pytest

from beamloop.science.reducer import Reducer
from tests.science.frames import add_spots, detector, numbered, scattered, water


def some_frames(geometry, dtype):
    rng, mean = np.random.default_rng(1), water(geometry)
    spotted = (add_spots(mean, scattered(rng, mean.shape, count), 200) for count in (0, 30, 3, 40))
    return [rng.poisson(each).astype(dtype) for each in spotted][::-1]


@pytest.mark.parametrize("dtype", ["u1", "u2", "i4", "u4", "f4", "i8"])
@pytest.mark.parametrize("saturation", [None, np.full((256, 256), 20, np.float32)])
@pytest.mark.parametrize("order", "CF")
def test_a_list_gives_the_records_of_its_stack(dtype, saturation, order):
    geometry = detector()
    frames = [np.asarray(frame, order=order) for frame in some_frames(geometry, dtype)]
    listed, stacked = (
        Reducer(geometry, saturation=saturation).reduce(1, given, numbered(4))
        for given in (frames, np.stack(frames))
    )
    assert saturation is not None or listed.rows["n_peaks"].astype(bool).tolist() == [1, 0, 1, 0]
    assert listed.rows.tobytes() == stacked.rows.tobytes()
    assert (listed.details.tobytes(), listed.bulk) == (stacked.details.tobytes(), stacked.bulk)


def test_the_frames_of_a_list_are_not_copied():
    reducer, blank = Reducer(geometry := detector()), some_frames(geometry, "u2")[-1]
    frames = [blank.copy() for _ in range(8)]
    reducer.reduce(1, frames, numbered(8, first=1))
    tracemalloc.start()
    reducer.reduce(1, frames, numbered(8, first=1))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < blank.nbytes
