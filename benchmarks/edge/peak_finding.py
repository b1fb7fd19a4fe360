"""Three-gain calibration and peak finding on one core, side by side with OM's peakfinder8.

    python -m benchmarks.edge.peak_finding [--om PYTHON] [--real FOLDER] [--only CASE] [--rounds N]

PYTHON is the interpreter of an environment with `ondamonitor==23.8.3` and `numpy<2`. FOLDER holds the thaumatin
`frames`, `geom` and `cell`. Every run draws new frames, far more than the cache holds. OM's normal mode is run over
a grid of thresholds on frames of their own, and given the one with the best recall that finds at most one false peak a
frame. Then the finders take turns on new frames. Times are CPU times, and their range is over the rounds.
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
    "switching gain": (lambda geometry: 10 * make.water(geometry), 150, 0.9),
    "nearly empty": (lambda geometry: 0.05 * make.water(geometry), 15, 0.9),
}


def time_ours(reducer, frames):
    reducer.find_peaks(frames[:1])
    began = time.thread_time()
    peaks = [reducer.find_peaks(frame[None])[0] for frame in frames]
    return (time.thread_time() - began) / len(frames), peaks


def run_om(python, settings, geometry, frames, good, **constants):
    with tempfile.TemporaryDirectory() as folder:
        radius = geometry.radius_mm() * np.float32(geometry.panels[0].pixels_per_m / 1000)
        np.savez(Path(folder, "case.npz"), frames=frames, good=good, radius=radius, **constants)
        script = Path(__file__).parents[1] / "peers" / "om_peakfinder8.py"
        subprocess.run([python, script, folder, json.dumps(settings)], check=True)
        answers = json.loads(Path(folder, "om.json").read_text())
    return [
        (
            np.mean(answer["seconds"]),
            [np.array([(*p, 0) for p in zip(*xy, strict=True)], PEAK) for xy in answer["peaks"]],
        )
        for answer in answers
    ]


class Tally:
    def __init__(self):
        self.distances, self.false, self.seconds = [], [], []

    def add(self, seconds, peaks, truth):
        self.seconds.append(seconds)
        for distances, false in map(make.match, peaks, truth):
            self.distances += list(distances)
            self.false.append(false)
        return self

    def recall(self):
        return np.mean(np.array(self.distances) <= 2)

    def __str__(self):
        error = np.median([distance for distance in self.distances if distance <= 2])
        return (
            f"{1000 * min(self.seconds):5.2f} to {1000 * max(self.seconds):5.2f} ms  recall {self.recall():.3f}  "
            f"error {error:.2f} px  false {sum(self.false):3} in {len(self.false)} frames"
        )


def synthetic(name, rng, om, rounds):
    background, photons, width = CASES[name]
    geometry = make.detector(SIDE)
    calibration, mean = make.jungfrau(rng, geometry.shape), background(geometry)
    bad = rng.random(geometry.shape) < 0.003
    reducer = beamloop.Reducer(geometry, calibration, bad)
    constants = {"pedestal": calibration.pedestal, "scale": calibration.photons_per_adu()}

    def draw():
        truth = [make.scattered(rng, geometry.shape, SPOTS) for _ in range(FRAMES)]
        lit = (make.add_spots(mean, at, rng.lognormal(np.log(photons), 0.7, SPOTS), width) for at in truth)
        return np.array([make.jungfrau_words(rng, rng.poisson(one), calibration) for one in lit]), truth

    settings = {}
    if om:
        frames, truth = draw()
        grid = [Tally().add(*run, truth) for run in run_om(om, OM_GRID, geometry, frames, ~bad, **constants)]
        best = max(range(len(grid)), key=lambda i: (-max(np.mean(grid[i].false), 1), grid[i].recall()))
        _, threshold, snr = OM_GRID[best]
        settings = {
            f"OM, threshold {threshold}, SNR {snr}": OM_GRID[best],
            "OM, fast": (True, threshold, snr),
        }
    tallies = {finder: Tally() for finder in ("beamloop", *settings)}
    for _ in range(rounds):
        frames, truth = draw()
        runs = [time_ours(reducer, frames)]
        if om:
            runs += run_om(om, list(settings.values()), geometry, frames, ~bad, **constants)
        for tally, run in zip(tallies.values(), runs, strict=True):
            tally.add(*run, truth)
    print(name, *(f"  {finder:28} {tally}" for finder, tally in tallies.items()), sep="\n")
    if om:
        ratios = np.divide(tallies["OM, fast"].seconds, tallies["beamloop"].seconds)
        print(
            f"  {ratios.min():.1f} to {ratios.max():.1f} times OM's fast mode, median {np.median(ratios):.1f}"
        )


def real(folder, om):
    """With no truth to go by, peaks are judged by whether they lie on the lattice that beamloop's indexer finds."""
    import fabio

    geometry = beamloop.read_geometry(folder / "geom" / "thaumatin_pilatus6m.geom")
    frames = np.array([fabio.open(str(path)).data for path in sorted(folder.glob("frames/thau*"))])
    indexer = beamloop.Indexer(beamloop.read_cell(folder / "cell" / "thaumatin.cell"))
    finds = {"beamloop": time_ours(beamloop.Reducer(geometry), frames)}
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
    parser.add_argument("--rounds", type=int, default=10, help=f"Each has {FRAMES} new frames.")
    options = parser.parse_args()
    for name in CASES:
        if options.only in (None, name):
            synthetic(name, np.random.default_rng(), options.om, options.rounds)
    if options.real:
        real(options.real, options.om)


if __name__ == "__main__":
    main()
