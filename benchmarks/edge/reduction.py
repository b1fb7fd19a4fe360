"""What one core spends on a frame, from raw words to its record, beside a plain read of the same bytes.

    python -m benchmarks.edge.reduction [--real FOLDER] [--only NAME] [--rounds N] [--seed N]

The simulated frames are those of `storage.pixel_path`. FOLDER holds the thaumatin `frames` and `geom` that
`science.real_peaks` names. Each case's frames far exceed the cache. Its stored pixels are read back and compared with
the true photons. With one seed, two versions that give the same answers print the same digest.
"""

import argparse
import time
from pathlib import Path

import msgspec
import numpy as np
import xxhash

import beamloop
from beamloop.deploy.process import keep_freed_memory
from beamloop.science.calibration import Jungfrau
from beamloop.science.pixels import MASKED, decompress
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import Scenario
from benchmarks.system.pipeline import scenario
from tests.science.frames import detector as square_detector
from tests.science.frames import jungfrau, jungfrau_words, numbered

POOL_BYTES = 256 << 20


def simulated(seed, hit):
    options = argparse.Namespace(side=2048, seed=seed, edges=2, workers=1, viewers=0)
    truth = Truth.scripted(msgspec.convert(scenario(options, 1000, 0.6, 10), Scenario))
    rows, camera = truth.frames(0, 200), Camera(truth)
    rows, sensor = rows[(rows["crystals"] > 0) == hit][:32], camera.sensor
    reducer = beamloop.Reducer(
        sensor.geometry, Jungfrau(sensor.pedestal, sensor.gain, sensor.photon_ev), sensor.mask
    )
    return reducer, list(camera.render(rows)), camera.photons(rows[:1])[0]


def thaumatin(folder, number, as_words=False):
    """With `as_words`, the middle of the frame as a JUNGFRAU would have sent it."""
    import fabio

    geometry = beamloop.read_geometry(folder / "geom" / "thaumatin_pilatus6m.geom")
    frame = counts = fabio.open(str(folder / "frames" / f"thau_3_2_{number:04}.cbf.bz2")).data
    reducer = beamloop.Reducer(geometry)
    if as_words:
        top, left = ((side - 2048) // 2 for side in counts.shape)
        counts, rng = counts[top : top + 2048, left : left + 2048], np.random.default_rng(0)
        calibration = jungfrau(rng, counts.shape)
        frame = jungfrau_words(rng, counts.clip(0), calibration, noise_adu=10)
        reducer = beamloop.Reducer(square_detector(2048), calibration, counts < 0)
    return reducer, [frame.copy() for _ in range(POOL_BYTES // frame.nbytes)], counts


def ms_a_frame(work, frames):
    began_s = time.thread_time()
    for frame in frames:
        work(frame)
    return 1000 * (time.thread_time() - began_s) / len(frames)


def measure(name, reducer, frames, photons, rounds):
    info, digest = numbered(1, 1), xxhash.xxh3_64()
    stored = decompress(reducer.reduce_keeping_pixels(1, frames[:1], info).bulk, photons.shape)
    few = (photons >= 0) & (photons < 20) & (stored != MASKED)
    assert few.mean() > 0.8 and np.array_equal(stored[few], photons[few])
    for frame in frames[:4]:
        records = reducer.reduce(1, [frame], info)
        digest.update(records.rows.tobytes() + records.details.tobytes() + records.bulk)

    def reduce(frame):
        reducer.reduce(1, [frame], info)

    def find(frame):
        reducer.find_peaks(frame[np.newaxis])

    def read(frame):
        frame.ravel().view(np.uint8).max()

    times = np.array([[ms_a_frame(work, frames) for work in (reduce, find, read)] for _ in range(rounds)])
    (whole, finding, reading), worst = np.median(times, axis=0), times[:, 0].max()
    print(
        f"{name:22} {whole:5.2f} ms (worst round {worst:5.2f}), peaks {finding:5.2f}, a read {reading:4.2f}; "
        f"{records.rows['n_found'].item():4} peaks, {len(records.bulk) / 1e6:.2f} MB, {digest.hexdigest()[:8]}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--real", type=Path, metavar="FOLDER")
    parser.add_argument("--only", default="", help="The cases whose names hold this text.")
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    keep_freed_memory()
    cases = {
        "simulated blank": lambda: simulated(options.seed, hit=False),
        "simulated hit": lambda: simulated(options.seed, hit=True),
    }
    if options.real:
        cases |= {
            "real blank": lambda: thaumatin(options.real, 19),
            "real hit": lambda: thaumatin(options.real, 1),
            "real rich hit": lambda: thaumatin(options.real, 7),
            "real rich hit as words": lambda: thaumatin(options.real, 7, as_words=True),
        }
    for name, case in cases.items():
        if options.only in name:
            measure(name, *case(), options.rounds)


if __name__ == "__main__":
    main()
