"""The tables of journal/pedestal-tracking.md on stale corrections and blurred light.

Run it as `python -m journal.experiments.pedestal_regressions tracker` or `... light`.
"""

import sys

import numpy as np
from scipy import ndimage

from beamloop.model.live import DARK_PHOTONS
from beamloop.science.reducer import Reducer
from tests.science.frames import add_spots, numbered, scattered, water
from tests.science.test_light import AIR, PANELS
from tests.science.test_pedestal_tracker import COLUMNS, FAINT, MODULES, PART, SETTLED, Detector


def tracker():
    other = (COLUMNS < 40) & (np.indices(MODULES.shape)[0] >= 64)
    for name, before, after in [
        ("0.9 goes back", 0.9 * PART, 0),
        ("-0.6 goes back", -0.6 * PART, 0),
        ("3.3 goes back", 3.3 * PART, 0),
        ("one of two goes back", 0.9 * PART + 0.9 * other, 0.9 * PART),
    ]:
        detector = Detector()
        detector.run(FAINT, before)
        print(
            name,
            "| spots",
            detector.weak_spots_found(after),
            "untracked",
            Detector().weak_spots_found(after),
            "| false peaks",
            detector.run(FAINT, after, 20).sum(),
            "untracked",
            Detector().run(FAINT, after, 20).sum(),
        )
    detector = Detector()
    for turn in range(10):
        detector.run(FAINT, 0.9 * (PART if turn % 2 else other), 100 << min(turn, 6))
    detector.run(FAINT, drift := 1.5 * (COLUMNS > 100), 2 * SETTLED)
    print("after ten jumps | spots", detector.weak_spots_found(drift))
    detector = Detector()
    for _ in range(2 * SETTLED):
        detector.run(add_spots(FAINT, scattered(detector.rng, MODULES.shape, 30), 200), 0.9 * PART, 1)
    print("only hits | spots", detector.weak_spots_found(0.9 * PART))
    for blur in 0.7, 2:
        for ring in 0.6, 3:
            for step in 0, 0.9:
                detector, peaks = Detector(), []
                for _ in range(2 * SETTLED):
                    photons = detector.rng.poisson(water(MODULES, ring / 20, ring)).astype(float)
                    words = detector.words(ndimage.gaussian_filter(photons, blur), step * PART)
                    peaks.append(detector.take(words).rows["n_found"].item())
                print(
                    f"blur {blur} ring {ring} step {step} | alarm {detector.has_noticed()}",
                    f"| false peaks a frame: first {np.mean(peaks[:40]):.2f} last {np.mean(peaks[-100:]):.2f}",
                )


def light():
    rng, (rows, columns) = (
        np.random.default_rng(int(sys.argv[2]) if sys.argv[2:] else 0),
        np.indices(PANELS.shape),
    )
    lights = {"dark": 0 * AIR}
    for level in 0.02, 0.15:
        lights |= {f"ring {level}": water(PANELS, level / 7, level), f"air {level}": AIR * level / AIR.mean()}
        lights[f"even {level}"] = level + 0 * AIR
    lights["ring 1"] = water(PANELS, 0.1, 1)
    print("Called dark, in %: with no step / a high one / a low one, at blurs of 0, 0.35, 0.7 and 2 pixels")
    for name, mean in lights.items():
        cells = []
        for blur in 0, 0.35, 0.7, 2:
            shares = []
            for sign in 0, 1, -1:
                reducer, dark = Reducer(PANELS), []
                for _ in range(30):
                    top, left, height, width = (
                        rng.integers(-60, 200, 2).tolist() + rng.integers(70, 300, 2).tolist()
                    )
                    part = (
                        (rows >= top) & (rows < top + height) & (columns >= left) & (columns < left + width)
                    )
                    photons = [
                        ndimage.gaussian_filter(rng.poisson(mean).astype("f4"), blur) for _ in range(6)
                    ]
                    frames = rng.normal(np.array(photons) + sign * part * rng.uniform(0.1, 1.5), 0.07)
                    found = reducer.reduce(1, frames.astype("f4"), numbered(6, 0)).rows
                    dark += (found["background"][3:] < DARK_PHOTONS).tolist()
                shares.append(f"{100 * np.mean(dark):3.0f}")
            cells.append(" /".join(shares))
        print(f"{name:10}", " | ".join(cells), flush=True)


if __name__ == "__main__":
    {"tracker": tracker, "light": light}[sys.argv[1]]()
