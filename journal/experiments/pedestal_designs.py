"""Two ways to follow each pixel's pedestal, on real frames whose pedestal is right (journal/pedestal-tracking.md).

    python -m journal.experiments.pedestal_designs FRAMES.npy ADU_A_PHOTON

The file holds a few lit frames of (n, rows, columns), without their pedestal. A long series is made from them by
shifting a random one around within tiles of 16 x 16 pixels. Any drift that is then found is false.
"""

import sys

import numpy as np

from beamloop.model.records import FRAME_INFO
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reducer import Reducer

TILE, N_FRAMES, PHOTON_EV = 16, 600, 10000.0


def series(frames, rng):
    n_frames, rows, columns = frames.shape
    tiles = frames.reshape(n_frames, rows // TILE, TILE, columns // TILE, TILE)
    for _ in range(N_FRAMES):
        shifted = np.roll(tiles[rng.integers(n_frames)], rng.integers(TILE, size=2), (1, 3))
        yield shifted.reshape(rows, columns)


def follow_the_fraction(frames):
    """The rival: each pixel's drift moves a tenth of the way to the nearest whole number of photons."""
    drift = np.zeros(frames.shape[1:], np.float32)
    for frame in series(frames, np.random.default_rng(0)):
        rest = frame - drift
        drift += np.where(rest < 4.5, 0.1 * (rest - np.rint(rest)), 0)
    changed = np.mean(np.rint(frames - drift) != np.rint(frames))
    return (
        f"false drift {drift.mean():+.2f} +- {drift.std():.2f} photons, over half a photon in "
        f"{np.mean(abs(drift) > 0.5):.1%} of the pixels; {changed:.1%} of the stored pixels change"
    )


def lowest_level(frames):
    """The reducer's own tracker."""
    flat, info = np.ones(frames.shape[1:]), np.zeros(1, FRAME_INFO)
    geometry = tiled_geometry(flat.shape, 0.1, 100, PHOTON_EV, (1, 1))
    reducer = Reducer(geometry, Calibration(0 * flat, 1000 / PHOTON_EV * flat, PHOTON_EV), rate_hz=10)
    info["monitor"], info["photon_ev"], corrected = np.nan, np.nan, 0
    for number, frame in enumerate(series(frames, np.random.default_rng(0))):
        info["frame"] = number
        reducer.reduce(1, [frame], info)
        corrected += any(alarm.startswith("pedestal") for alarm in reducer.alarms())
    return f"the search is corrected in {corrected} of {N_FRAMES} frames; no stored pixel changes"


def main():
    frames = np.load(sys.argv[1]).astype(np.float32) / float(sys.argv[2])
    frames = frames[:, : frames.shape[1] // TILE * TILE, : frames.shape[2] // TILE * TILE].copy()
    print(f"{frames.mean():.2f} photons a pixel")
    for design in follow_the_fraction, lowest_level:
        print(f"{design.__name__}: {design(frames)}")


if __name__ == "__main__":
    main()
