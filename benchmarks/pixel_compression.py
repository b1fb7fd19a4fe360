"""The size of a stored hit, and the time to calibrate and compress it, on one core.

    python -m benchmarks.pixel_compression

Every frame is read back and compared with its true photon counts. Bitshuffle with LZ4, the usual choice at
beamlines, is timed on counts that are calibrated already.
"""

import io
import time

import h5py
import hdf5plugin
import numpy as np

from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from tests.science import frames as make


def seconds_a_frame(work, blocks):
    began = time.thread_time()
    results = [work(block) for block in blocks]
    return (time.thread_time() - began) / sum(map(len, blocks)), results


def bitshuffled_bytes(counts):
    with h5py.File(io.BytesIO(), "w") as file:
        chunks = (1, *counts.shape[1:])
        stored = file.create_dataset("counts", data=counts, chunks=chunks, **hdf5plugin.Bitshuffle())
        file.flush()
        return stored.id.get_storage_size()


def measure(side, level, rng):
    geometry, per_block = make.detector(side), max(1, 2**20 // side**2)
    calibration, mean = make.jungfrau(rng, geometry.shape), level * make.water(geometry)
    lit = (make.add_spots(mean, make.scattered(rng, mean.shape, 50), 400) for _ in range(8 * per_block))
    counts = np.array([rng.poisson(one).astype(np.uint16) for one in lit]).reshape(8, per_block, side, side)
    blocks = [np.array([make.jungfrau_words(rng, one, calibration) for one in block]) for block in counts]
    reducer, info = Reducer(geometry, calibration), make.numbered(per_block)
    reducer.warm_up()
    added_ms = []
    for _ in range(3):
        finding_s, _ = seconds_a_frame(reducer.find_peaks, blocks)
        reducing_s, batches = seconds_a_frame(lambda block: reducer.reduce(1, block, info), blocks)
        added_ms.append(f"{1000 * (reducing_s - finding_s):.3f}")
    for batch, truth in zip(batches, counts, strict=True):
        ends = np.cumsum(batch.rows["pixel_bytes"], dtype=int)
        for first, end, frame in zip([0, *ends], ends, truth, strict=False):
            assert (decompress(batch.bulk[first:end], geometry.shape) == frame).all()
    peer_s, sizes = seconds_a_frame(bitshuffled_bytes, counts)
    ours, theirs = sum(len(batch.bulk) for batch in batches), sum(sizes)
    print(
        f"{side} x {side}, {mean.mean():5.2f} photons a pixel: {counts.nbytes / ours:5.1f}x "
        f"in {'/'.join(added_ms)} ms; bitshuffle {counts.nbytes / theirs:5.1f}x in {1000 * peer_s:.3f} ms"
    )


if __name__ == "__main__":
    for side in (256, 2048):
        for level in (0.05, 1, 10):
            measure(side, level, np.random.default_rng())
