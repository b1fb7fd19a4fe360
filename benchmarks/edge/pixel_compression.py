"""The size of a stored hit, and the times to calibrate and compress it and to read it back, on one core.

    python -m benchmarks.edge.pixel_compression [FRAME.cbf ...]

Every frame is read back and compared with its true photon counts. Bitshuffle with LZ4, the usual choice at
beamlines, is timed on counts that are calibrated already. For the speed without AVX-512, set
`NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2,+fma,+bmi,+bmi2,+popcnt`.
"""

import io
import sys
import time
from pathlib import Path

import fabio
import h5py
import hdf5plugin
import numpy as np

from beamloop.model.records import ROW
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import MASKED, Compressor, decompress
from beamloop.science.reduction.photons import Converter
from tests.science import frames as make

BLOCKS = 16  # Copies of one block of frames, which together exceed the processor's cache.


def median_ms(work, items):
    seconds = []
    for item in items:
        began = time.thread_time()
        work(item)
        seconds.append(time.thread_time() - began)
    return 1000 * np.median(seconds)


def bitshuffled_bytes(counts):
    with h5py.File(io.BytesIO(), "w") as file:
        chunks = (1, *counts.shape[1:])
        stored = file.create_dataset("counts", data=counts, chunks=chunks, **hdf5plugin.Bitshuffle())
        file.flush()
        return stored.id.get_storage_size()


def measure(name, geometry, calibration, block, counts, mask=None):
    mask = np.zeros(geometry.shape, bool) if mask is None else mask
    converter, counts = Converter(geometry, calibration, mask), np.where(mask, MASKED, counts)
    compressor, rows = Compressor(geometry.panel_map, converter.rough), np.zeros(len(block), ROW)
    rows["background"] = background = counts[counts >= 0].mean()
    rows["solvent"] = 1.5 * background
    conversion, drifts = converter.conversion(block.dtype), np.zeros((len(block), 1), np.float32)

    def compress(raw):
        unmasked = converter.unmasked(block, raw, block.dtype)
        return compressor.compress_each(raw, conversion, rows, drifts, np.arange(len(block)), unmasked)

    copies = [converter.raw(block.copy()) for _ in range(BLOCKS)]
    blobs = compress(copies[0])
    for blob, frame in zip(blobs, counts, strict=True):
        assert (decompress(blob, geometry.shape) == frame).all()
    coding_ms = median_ms(compress, 3 * copies) / len(block)
    reading_ms = median_ms(lambda blob: decompress(blob, geometry.shape), 24 * blobs)
    plain = counts.astype(block.dtype)
    print(
        f"{name}, {background:.2f} photons: {sum(map(len, blobs)) / len(block) / 1000:.1f} kB in {coding_ms:.3f} ms, "
        f"read in {reading_ms:.3f}; bitshuffle {bitshuffled_bytes(plain) / len(block) / 1000:.0f} kB "
        f"in {median_ms(bitshuffled_bytes, 3 * [plain]) / len(block):.2f}"
    )


def simulated(side, level, rng):
    geometry = make.detector(side)
    calibration, mean = make.jungfrau(rng, geometry.shape), level * make.water(geometry)
    lit = (
        make.add_spots(mean, make.scattered(rng, mean.shape, 50), 400)
        for _ in range(max(1, 2**20 // side**2))
    )
    counts = np.array([rng.poisson(one) for one in lit])
    block = np.array([make.jungfrau_words(rng, one, calibration) for one in counts])
    measure(side, geometry, calibration, block, counts)
    if level == 1:
        under_masks(side, geometry, calibration, block, counts, rng)


def under_masks(side, geometry, calibration, block, counts, rng):
    """The counts of masked pixels are stored too. Sound ones cost least, and random words cost most."""
    rows = np.indices(geometry.shape)[0]
    masks = {"0.3% at random": rng.random(geometry.shape) < 0.003, "an eighth": rows < side // 8}
    faults = {
        "sound": block,
        "stuck": rng.integers(1, 0x3FFF, geometry.shape).astype(block.dtype),
        "noisy": (block + rng.normal(0, 200, block.shape)).clip(1, 0xFFFF).astype(block.dtype),
        "random words": rng.integers(0, 0x10000, block.shape).astype(block.dtype),
    }
    for where, mask in masks.items():
        for fault, words in faults.items():
            name = f"{side}, {where} masked and {fault}"
            measure(name, geometry, calibration, np.where(mask, words, block), counts, mask)
    measure(f"{side}, half masked and sound", geometry, calibration, block, counts, rows < side // 2)


if __name__ == "__main__":
    for side, level in (256, 1), (2048, 0.05), (2048, 1), (2048, 10), (2048, 40):
        simulated(side, level, np.random.default_rng())
    for path in map(Path, sys.argv[1:]):
        real = fabio.open(path).data[np.newaxis]
        layout = tiled_geometry(real.shape[1:], 0.172, 300, 12_000)
        measure(path.name, layout, None, real, np.where(real < 0, MASKED, real))
