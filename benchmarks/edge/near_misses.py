"""What near misses cost the reducer, for a blank and for a crystal, under each kind of setting.

    python -m benchmarks.edge.near_misses [--rounds N]

Frames are those of a JUNGFRAU of 2048 x 2048, on one core. The settings take turns, and times are CPU times: the median
over the rounds. A crystal has 25 spots.
"""

import argparse
import time

import numpy as np

from beamloop.config.detector import Thresholds
from beamloop.science.reducer import Reducer
from tests.science import frames as make

SIDE, BLANKS, CRYSTALS = 2048, 24, 4


def reducers(geometry, calibration, rng):
    rows, columns = np.indices(geometry.shape)
    beamstop = (np.hypot(rows - SIDE / 2, columns - SIDE / 2) < 60) | (rng.random(geometry.shape) < 0.002)
    default, strict = Reducer(geometry, calibration), Reducer(geometry, calibration, None, Thresholds(150))
    most_hidden = Reducer(geometry, calibration, rows < 0.75 * SIDE)
    return {
        "default": default,
        "default, in doubt": default.keeping(in_doubt=True, has_room=True),
        "beamstop and bad pixels masked": Reducer(geometry, calibration, beamstop),
        "min_peaks = 150": strict,
        "min_peaks = 150, no room": strict.keeping(in_doubt=False, has_room=False),
        "false_peaks = 0.001": Reducer(geometry, calibration, None, Thresholds(false_peaks=0.001)),
        "three quarters masked": most_hidden,
        "three quarters masked, no room": most_hidden.keeping(in_doubt=False, has_room=False),
    }


def milliseconds_a_frame(reducer, frames):
    began = time.thread_time()
    for number, frame in enumerate(frames, 1):
        reducer.reduce(1, frame[np.newaxis], make.numbered(1, number))
    return 1000 * (time.thread_time() - began) / len(frames)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=15)
    rounds, rng, geometry = parser.parse_args().rounds, np.random.default_rng(0), make.detector(SIDE)
    calibration, water = make.jungfrau(rng, geometry.shape), make.water(geometry)
    means = [water] * BLANKS + [
        make.add_spots(water, make.scattered(rng, water.shape, 25), 200) for _ in range(CRYSTALS)
    ]
    frames = [make.jungfrau_words(rng, rng.poisson(mean), calibration) for mean in means]
    cases = reducers(geometry, calibration, rng)
    times = [
        [
            [milliseconds_a_frame(each, part) for part in (frames[:BLANKS], frames[BLANKS:])]
            for each in cases.values()
        ]
        for _ in range(rounds)
    ]
    print(f"{'ms':32} {'blank':>7} {'crystal':>8}")
    for name, (blank_ms, crystal_ms) in zip(cases, np.median(times, axis=0), strict=True):
        print(f"{name:32} {blank_ms:7.3f} {crystal_ms:8.2f}")


if __name__ == "__main__":
    main()
