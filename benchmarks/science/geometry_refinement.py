"""How well a wrong beam centre and distance are measured, and how often a right geometry is corrected.

    python -m benchmarks.science.geometry_refinement [--real FOLDER] [--trials 20] [--hits 200] [--only NAME] [--seed N]

Each trial draws its hits and its error afresh. Real peaks are added from the folder that `--real` names.
Their errors are measured from the authors' geometry, which is not perfect either.
"""

import argparse
import secrets
import time

import numpy as np

from beamloop.science.cell import Cell
from beamloop.science.geometry_refinement import estimate_geometry
from beamloop.science.indexing import Indexer
from benchmarks.science import real_peaks
from tests.science import patterns

MADE_UP = {  # The cell, the distance and the pixel.
    "coarse-pixels": (Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212"), 100.0, 0.4),
    "large-C2": (Cell.from_space_group((150, 80, 120, 90, 110, 90), "C2"), 150.0, 0.075),
    "triclinic": (Cell(38, 47, 62, 81, 74, 69), 90.0, 0.172),
}
# The most pixels of centre error, and the most relative error of the distance.
ERRORS = {"right": (0, 0), "centre": (15, 0), "distance": (0, 0.06), "both": (15, 0.04)}


def workloads(random, hits, folder):
    """A name, the cell, the distance, the pixel, and a function that draws the vectors of some hits."""
    for name, distance_mm in real_peaks.DISTANCES_MM.items() if folder else ():
        cell, frames = real_peaks.read(folder, name)

        def real(frames=frames):
            return [frames[i][0] for i in random.permutation(len(frames))[:hits]]

        yield name, cell, distance_mm, 0.11, real
    for name, (cell, distance_mm, pixel_mm) in MADE_UP.items():

        def made_up(cell=cell):
            sizes = np.exp(random.normal(np.log(35), 0.5, hits)).astype(int) + 8
            return [
                patterns.crystal(random, cell, n, 2.5, cell_error=0.003)[0]
                if random.random() < 0.6
                else patterns.scattered(random, n)
                for n in sizes
            ]

        yield name, cell, distance_mm, pixel_mm, made_up


def trial(random, indexer, frames, distance_mm, pixel_mm, most):
    """Pixels and relative distance still wrong, the share indexed again, whether anything was offered, and seconds."""
    angle = random.uniform(0, 2 * np.pi)
    error_mm = np.array([np.cos(angle), np.sin(angle), 0]) * most[0] * pixel_mm * np.sqrt(random.random())
    error_mm[2] = distance_mm * random.uniform(-most[1], most[1])
    told = [patterns.on_detector(q, distance_mm, error_mm) for q in frames]
    began = time.process_time()
    found = estimate_geometry(told, indexer, pixel_mm)
    took_s = time.process_time() - began
    correction_mm, indexed = (found.correction_mm, found.indexed_after) if found else (np.zeros(3), 0)
    left_mm = correction_mm - error_mm
    share = indexed / sum(bool(indexer.index(q)) for q in frames)
    return (
        np.hypot(*left_mm[:2]) / pixel_mm,
        abs(left_mm[2]) / distance_mm,
        share,
        correction_mm.any(),
        took_s,
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    real_peaks.add_option(parser)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--hits", type=int, default=200)
    parser.add_argument("--only", default="")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    options = parser.parse_args()
    print(f"seed {options.seed}. Errors after the correction are the median and the worst.")
    random = np.random.default_rng(options.seed)
    for name, cell, distance_mm, pixel_mm, draw in workloads(random, options.hits, options.real):
        (indexer := Indexer(cell)).warm_up()
        for kind, most in ERRORS.items() if name.startswith(options.only) else ():
            trials = [
                trial(random, indexer, draw(), distance_mm, pixel_mm, most) for _ in range(options.trials)
            ]
            pixels, distance, share, offered, took_s = np.array(trials).T
            print(
                f"{name:14}{kind:9} offered {offered.sum():3.0f} of {options.trials}, "
                f"centre {np.median(pixels):.2f} {pixels.max():.2f} px, "
                f"distance {np.median(distance):.2%} {distance.max():.2%}, "
                f"indexed {share.mean():.1%} (least {share.min():.1%}), {np.median(took_s):.1f} {took_s.max():.1f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
