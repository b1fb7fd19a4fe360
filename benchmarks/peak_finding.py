"""Three-gain calibration and peak finding on one core, side by side with OM's peakfinder8.

    python -m benchmarks.peak_finding [--om PYTHON] [--real FOLDER] [--only CASE]

PYTHON is the interpreter of an environment with `ondamonitor==23.8.3` and `numpy<2`. FOLDER holds the thaumatin
`frames`, `geom` and `cell`. Every run draws new frames, far more than the cache holds. OM's normal mode is run over
a grid of thresholds, and given the one with the best recall that finds at most one false peak a frame.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import beamloop
from beamloop.model.records import PEAK
from tests.science import frames as make

SIDE, FRAMES, SPOTS = 2048, 12, 100
OM_GRID = [(False, threshold, snr) for threshold in (2.5, 3.5) for snr in (3, 3.5, 4, 5, 6)]


def ice_rings(geometry):
    radius = geometry.radius_mm()
    return sum(12 * np.exp(-0.5 * ((radius - at) / 0.08) ** 2) for at in (35.1, 37.5, 40.3))


def polarised(geometry):
    ss, fs = np.indices(geometry.shape) - SIDE / 2
    return 1 - 0.3 * fs**2 / (fs**2 + ss**2 + (SIDE / 2) ** 2)


# Mean background, the spots' median photons, and their width in pixels.
CASES = {
    "typical": (make.water, 100, 0.9),
    "weak": (make.water, 30, 0.9),
    "weak and sharp": (make.water, 30, 0.55),
    "weak and broad": (make.water, 60, 1.6),
    "ice rings": (lambda geometry: make.water(geometry) + ice_rings(geometry), 50, 0.9),
    "bright, polarised": (lambda geometry: 6 * make.water(geometry) * polarised(geometry), 100, 0.9),
    "nearly empty": (lambda geometry: 0.05 * make.water(geometry), 15, 0.9),
}


def time_ours(reducer, frames):
    reducer.find_peaks(frames[:1])
    seconds, peaks = [], []
    for _ in range(3):
        began = time.perf_counter()
        peaks = [reducer.find_peaks(frame[None])[0] for frame in frames]
        seconds.append((time.perf_counter() - began) / len(frames))
    return seconds, peaks


def run_om(python, settings, geometry, frames, good, **constants):
    with tempfile.TemporaryDirectory() as folder:
        radius = geometry.radius_mm() * np.float32(geometry.panels[0].pixels_per_m / 1000)
        np.savez(Path(folder, "case.npz"), frames=frames, good=good, radius=radius, **constants)
        script = Path(__file__).parent / "peers" / "om_peakfinder8.py"
        subprocess.run([python, script, folder, json.dumps(settings)], check=True)
        answers = json.loads(Path(folder, "om.json").read_text())
    return [
        (
            np.mean(answer["seconds"]),
            [np.array([(*p, 0) for p in zip(*xy, strict=True)], PEAK) for xy in answer["peaks"]],
        )
        for answer in answers
    ]


def score(peaks, truth):
    """Recall, false peaks a frame, and the median error in pixels."""
    distances, false = zip(*map(make.match, peaks, truth), strict=True)
    distances = np.concatenate(distances)
    return np.mean(distances <= 2), np.mean(false), np.median(distances[distances <= 2])


def show(name, seconds, scores):
    times = "/".join(f"{1000 * value:.2f}" for value in np.atleast_1d(seconds))
    print(
        f"  {name:28} {times:>16} ms  recall {scores[0]:.3f}  false {scores[1]:6.2f}  error {scores[2]:.2f} px"
    )


def synthetic(name, rng, om):
    background, photons, width = CASES[name]
    geometry = make.detector(SIDE)
    calibration, mean = make.jungfrau(rng, geometry.shape), background(geometry)
    bad = rng.random(geometry.shape) < 0.003
    truth = [make.scattered(rng, geometry.shape, SPOTS) for _ in range(FRAMES)]
    lit = (make.add_spots(mean, at, rng.lognormal(np.log(photons), 0.7, SPOTS), width) for at in truth)
    frames = np.array([make.jungfrau_words(rng, rng.poisson(one), calibration) for one in lit])
    print(name)
    seconds, peaks = time_ours(beamloop.Reducer(geometry, calibration, bad), frames)
    show("beamloop", seconds, score(peaks, truth))
    if om:
        constants = {"pedestal": calibration.pedestal, "scale": calibration.photons_per_adu()}
        grid = run_om(om, OM_GRID, geometry, frames, ~bad, **constants)
        scores = [score(found, truth) for _, found in grid]
        best = max(range(len(grid)), key=lambda i: (-max(scores[i][1], 1), scores[i][0]))
        _, threshold, snr = OM_GRID[best]
        show(f"OM, threshold {threshold}, SNR {snr}", grid[best][0], scores[best])
        ((fast_s, found),) = run_om(om, [(True, threshold, snr)], geometry, frames, ~bad, **constants)
        show("OM, fast mode", fast_s, score(found, truth))
        print(f"  {fast_s / max(seconds):.1f} to {fast_s / min(seconds):.1f} times OM's fast mode")


def real(folder, om):
    """With no truth to go by, peaks are judged by whether they lie on the lattice that beamloop's indexer finds."""
    import fabio

    geometry = beamloop.read_geometry(folder / "geom" / "thaumatin_pilatus6m.geom")
    frames = np.array([fabio.open(str(path)).data for path in sorted(folder.glob("frames/thau*"))])
    indexer = beamloop.Indexer(beamloop.read_cell(folder / "cell" / "thaumatin.cell"))
    seconds, ours = time_ours(beamloop.Reducer(geometry), frames)
    finds = {"beamloop": (np.median(seconds), ours)}
    if om:
        settings = [(False, 3.5, 4), (False, 3.5, 5), (False, 3.5, 6), (True, 3.5, 5)]
        answers = run_om(om, settings, geometry, frames, frames.min(0) >= 0)
        finds |= {
            f"OM{' fast' * fast}, SNR {snr}": one
            for (fast, _, snr), one in zip(settings, answers, strict=True)
        }
    print("thaumatin: peaks found (and those on the lattice) in two hits and a blank")
    for name, (mean_s, peaks) in finds.items():
        counts = []
        for found in peaks:
            q = geometry.q(found["fs"], found["ss"])
            counts.append(f"{len(q):5} ({sum(len(crystal.peaks) for crystal in indexer.index(q)[:1]):4})")
        print(f"  {name:28} {1000 * mean_s:16.2f} ms  {' '.join(counts)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--om")
    parser.add_argument("--real", type=Path)
    parser.add_argument("--only", choices=[*CASES, "real"])
    options = parser.parse_args()
    for name in CASES:
        if options.only in (None, name):
            synthetic(name, np.random.default_rng(), options.om)
    if options.real:
        real(options.real, options.om)


if __name__ == "__main__":
    main()
