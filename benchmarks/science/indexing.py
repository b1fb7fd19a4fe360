"""The indexer on one core: time for a frame, and how many answers are right.

    python -m benchmarks.science.indexing [--peer "indexamajig --xgandalf-fast-execution"]
        [--real FOLDER] [--frames 100]

A peer is any indexer plug-in with its options. It gets the same frames, in the same run. Made-up frames are drawn
afresh each time. Real ones are added from the folder that `--real` names.
"""

import argparse
import secrets
import shlex
import time
from contextlib import contextmanager

import numpy as np

from beamloop.refine.plugin import load_plugin
from beamloop.science.cell import Cell
from beamloop.science.indexing import Indexer
from benchmarks.science import real_peaks
from tests.science import patterns

LARGE_CENTRED = {
    "I23": (106.1, 106.1, 106.1, 90, 90, 90),
    "F432": (182, 182, 182, 90, 90, 90),
    "I222": (93, 98, 102, 90, 90, 90),
    "C2": (150, 80, 120, 90, 110, 90),
    "H32": (110, 110, 240, 90, 90, 120),
    "C2221": (90, 160, 200, 90, 90, 90),  # Nearly hexagonal: a crystal's axes can be labelled in three ways.
}


@contextmanager
def builtin(cell, options):
    indexer = Indexer(cell)
    indexer.warm_up()
    yield lambda q: [crystal.basis for crystal in indexer.index(q)]


def workloads(random, n, folder):
    """A name, the cell to give the indexer, and for each frame its vectors and true bases."""
    for name in real_peaks.DISTANCES_MM if folder else ():
        yield name, *real_peaks.read(folder, name)
    cells = {name: Cell.from_space_group(edges, name) for name, edges in LARGE_CENTRED.items()}
    for name, cell in cells.items():
        drawn = (
            patterns.weak_pattern(random, cell, resolution_a=random.choice([2.4, 3.0])) for _ in range(n)
        )
        yield f"weak-{name}", cell, [(q, basis[None]) for q, basis in drawn]
    lysozyme = Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212")
    for name, cell in ("lysozyme", lysozyme), ("I23", cells["I23"]), ("C2", cells["C2"]):
        sizes = np.exp(random.uniform(np.log(10), np.log(200), 4 * n)).astype(int)
        lists = [kind(random, size) for kind, size in zip(patterns.LATTICE_FREE * n, sizes, strict=True)]
        yield f"no-lattice-{name}", cell, [(q, np.zeros((0, 3, 3))) for q in lists]


def measure(plugin, options, cell, frames):
    with plugin(cell, options) as find_bases:
        find_bases(frames[0][0])
        answers, times_ms = [], []
        for q, _ in frames:
            began = time.perf_counter()
            answers.append([np.asarray(basis, float) for basis in find_bases(q)])
            times_ms.append(1e3 * (time.perf_counter() - began))
    right = sum(
        any(patterns.is_correct(basis, truth) for basis in bases)
        for bases, (_, truth) in zip(answers, frames, strict=True)
    )
    known = sum(truth.any() for _, truth in frames)
    return (
        f"{np.mean(times_ms):8.2f} ms (p99 {np.quantile(times_ms, 0.99):7.1f})  "
        f"right {right:3} of {known:3}, indexed {sum(map(bool, answers)):3} of {len(frames)}"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    real_peaks.add_option(parser)
    parser.add_argument("--peer", action="append", default=[])
    parser.add_argument("--frames", type=int, default=100)
    parser.add_argument("--only", nargs="*", default=[""], help="beginnings of workload names")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    arguments = parser.parse_args()
    print(f"seed {arguments.seed}")
    for name, cell, frames in workloads(
        np.random.default_rng(arguments.seed), arguments.frames, arguments.real
    ):
        for indexer in ("builtin", *arguments.peer) if name.startswith(tuple(arguments.only)) else ():
            first, *options = shlex.split(indexer)
            plugin = builtin if first == "builtin" else load_plugin(first)
            print(f"{name:20} {measure(plugin, options, cell, frames)}  {indexer}", flush=True)


if __name__ == "__main__":
    main()
