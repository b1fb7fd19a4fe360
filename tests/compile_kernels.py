"""Compiles the kernels that most tests need, so that no test's time limit is spent on waiting for the compiler."""

from concurrent.futures import ProcessPoolExecutor

from beamloop.ledger.judging import verdict_state
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from beamloop.science.indexing import Indexer
from beamloop.science.reducer import Reducer


def reducer():
    Reducer(tiled_geometry((128, 128), 0.2, 100.0, 9000.0)).warm_up()


def indexer():
    Indexer(Cell(40, 55, 70, 90, 90, 90)).warm_up()


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        for compiling in [pool.submit(job) for job in (reducer, indexer, verdict_state.warm_up)]:
            compiling.result()
