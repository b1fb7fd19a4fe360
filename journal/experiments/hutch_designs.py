"""Where a ledger should run the built-in indexer: on one of its threads, or in a child process.

    python -m journal.experiments.hutch_designs [--seconds N] [--cold]

An event loop does some ms of Python and numpy work every 25 ms, as a busy ledger does, while hits are indexed for half
of the time. With --cold the kernels are not compiled yet, as on the first start after installing.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from contextlib import asynccontextmanager

import numpy as np
import uvloop

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.ledger.indexing.hutch_indexing import builtin_in_a_child
from beamloop.refine.protocol import Hit
from beamloop.science.cell import Cell

EDGES = (79.1, 79.1, 38.0)
CELL = Cell.from_space_group((*EDGES, 90.0, 90.0, 90.0), "P43212")
FOLD_EVERY_S, FOLD_STEPS = 0.025, 400


class OnAThread:
    def __init__(self) -> None:
        from beamloop.science.indexing import Indexer

        self._indexer = Indexer(CELL)

    async def index(self, hit: Hit) -> list:
        return await asyncio.to_thread(self._indexer.index, hit.q)


@asynccontextmanager
async def on_a_thread(_):
    yield OnAThread()


def made_up_hits(count: int) -> list[Hit]:
    """45 peaks each, and a third of the hits on no lattice."""
    random, hits = np.random.default_rng(0), []
    for frame in range(count):
        hkl = random.integers(-15, 16, (45, 3)) + (frame % 3 == 0) * random.random((45, 3))
        q = hkl / EDGES @ np.linalg.qr(random.normal(size=(3, 3)))[0]
        hits.append(Hit(0, frame, CELL.text(), q.astype(np.float32)))
    return hits


async def keep_indexing(engine, done: list[int]) -> None:
    hits = made_up_hits(600)
    while True:
        for first in range(0, len(hits), 20):
            began = time.monotonic()
            for hit in hits[first : first + 20]:
                await engine.index(hit)
                done[0] += 1
            await asyncio.sleep(min(time.monotonic() - began, 2.0))


async def measure(design: str, seconds: float) -> None:
    cluster = Cluster(DetectorConfig("", 1.0), InstrumentConfig(""), IndexingConfig(""), ())
    table, done, folds_s = np.random.default_rng(1).random(2000), [0], []
    async with (builtin_in_a_child if design == "child" else on_a_thread)(cluster) as engine:
        indexing = None if design == "none" else asyncio.create_task(keep_indexing(engine, done))
        end = time.monotonic() + seconds
        while (due := time.monotonic() + FOLD_EVERY_S * 2 / 3) < end:
            await asyncio.sleep(FOLD_EVERY_S * 2 / 3)
            for _ in range(FOLD_STEPS):
                np.sort(table), sum(range(300))
            folds_s.append(time.monotonic() - due)
        median, p99, worst = 1e3 * np.quantile(folds_s, [0.5, 0.99, 1])
        print(
            f"{design:6} a fold ends {median:.1f} ms after it was due, p99 {p99:.0f}, worst {worst:.0f}; "
            f"{done[0] / seconds:.0f} hits a second",
            flush=True,
        )
        if indexing:
            indexing.cancel()
        os._exit(0)  # A thread that compiles cannot be stopped.


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seconds", type=float, default=15.0)
    parser.add_argument("--cold", action="store_true")
    parser.add_argument("--design", choices=("none", "thread", "child"), help="by default each in turn")
    options = parser.parse_args()
    if options.design:
        uvloop.run(measure(options.design, options.seconds))
    for design in ("none", "thread", "child"):
        with tempfile.TemporaryDirectory() as cache:
            command = [
                sys.executable,
                "-m",
                __spec__.name,
                "--design",
                design,
                "--seconds",
                str(options.seconds),
            ]
            subprocess.run(
                command, env=os.environ | ({"NUMBA_CACHE_DIR": cache} if options.cold else {}), check=True
            )


if __name__ == "__main__":
    main()
