"""How often the cell is found from 100 hits, and in how much time on up to 8 cores.

    python -m benchmarks.science.cell_search [--real FOLDER] [--trials 10] [--only NAME ...]
        [--centre-px N] [--distance SHARE]

Each trial draws a new cell and new hits. Of the made-up hits, 30% have no lattice, a fifth of the others have two
crystals, and a fifth of every crystal's peaks are spurious. Real hits are added from the folder that `--real` names.
"""

import argparse
import secrets
import time
from functools import partial

import numpy as np

from beamloop.science.cell import Cell
from beamloop.science.cell_search import find_cells
from benchmarks.science import real_peaks
from tests.science import patterns

HITS, DISTANCE_MM, PIXEL_MM = 100, 100.0, 0.11
THAUMATIN = Cell(
    58.5, 58.5, 152.35, lattice_type="tetragonal", unique_axis="c"
)  # By DIALS, on the same frames.


def hit(random, cell):
    count, resolution_a = int(np.exp(random.normal(np.log(40), 0.5))) + 8, random.uniform(2.0, 3.5)
    if random.random() < 0.3:
        return patterns.scattered(random, count)
    crystals = [
        patterns.crystal(random, cell, count, round(resolution_a * 2) / 2, cell_error=0.003)[0]
        for _ in range(1 + (random.random() < 0.2))
    ]
    return np.concatenate([*crystals, patterns.scattered(random, len(crystals[0]) // 4)])


def made_up(random, *lattices):
    cells = [patterns.random_cell(random, bravais or random.choice(patterns.BRAVAIS)) for bravais in lattices]
    return cells, [hit(random, cells[-(random.random() < 0.3)]) for _ in range(HITS)]


def real(random, folder, name):
    cell, frames = real_peaks.read(folder, name)
    return [cell], [frames[i][0] for i in random.permutation(len(frames))[:HITS]]


def no_lattice(random):
    kinds = random.choice(patterns.LATTICE_FREE, random.integers(1, 4))
    return [], [random.choice(kinds)(random, int(np.exp(random.uniform(2.5, 5.3)))) for _ in range(HITS)]


def workloads(random, folder):
    if folder:
        yield from ((name, partial(real, random, folder, name)) for name in real_peaks.DISTANCES_MM)
        yield "thaumatin", lambda: ([THAUMATIN], [pattern.q() for pattern in patterns.thaumatin(folder)])
    yield from ((bravais, partial(made_up, random, bravais)) for bravais in patterns.BRAVAIS)
    yield "two-forms", partial(made_up, random, None, None)
    yield "no-lattice", partial(no_lattice, random)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    real_peaks.add_option(parser)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--only", nargs="*", default=[""], help="beginnings of workload names")
    parser.add_argument("--centre-px", type=float, default=0, help="how far off the beam centre is")
    parser.add_argument("--distance", type=float, default=0, help="the relative error of the distance")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    options = parser.parse_args()
    print(f"seed {options.seed}")
    random, error_mm = (
        np.random.default_rng(options.seed),
        options.centre_px * PIXEL_MM * np.array([0.6, 0.8, 0]),
    )
    error_mm[2] = options.distance * DISTANCE_MM
    find_cells([patterns.on_detector(q, DISTANCE_MM) for q in made_up(random, "tP")[1]], PIXEL_MM)
    for name, draw in workloads(random, options.real):
        right, times_s = 0, []
        for _ in range(options.trials * name.startswith(tuple(options.only))):
            cells, frames = draw()
            told = [patterns.on_detector(q, DISTANCE_MM, error_mm) for q in frames]
            began = time.perf_counter()
            found = find_cells(told, PIXEL_MM)
            times_s.append(time.perf_counter() - began)
            matched = all(any(patterns.is_same_lattice(it.cell, true) for it in found) for true in cells)
            right += (is_right := matched and len(found) == len(cells))
            if not is_right:
                print(
                    "  wanted",
                    *map(described, cells),
                    "found",
                    *(described(it.cell, it.indexed) for it in found),
                )
        if times_s:
            print(
                f"{name:12} right {right} of {len(times_s)}, {np.median(times_s):.1f} s, at most {max(times_s):.1f} s"
            )


def described(cell, indexed=""):
    return (
        f"[{cell.lattice_type} {cell.centering} {' '.join(f'{it:.1f}' for it in cell.parameters)}]{indexed}"
    )


if __name__ == "__main__":
    main()
