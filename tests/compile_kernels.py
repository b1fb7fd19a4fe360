"""Compiles the kernels that most tests need, so that no test's time limit is spent on waiting for the compiler."""

import os
import time
from concurrent.futures import ProcessPoolExecutor, as_completed

from beamloop.config.detector import DetectorConfig
from beamloop.ledger import node as ledger_node
from beamloop.ledger.judging import verdict_state
from beamloop.net import compiled
from beamloop.science import pixels
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from beamloop.science.indexing import Indexer
from beamloop.science.integration import Integrator
from beamloop.science.reducer import Reducer
from beamloop.sim.demo import demo_scenario
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth

CELL = Cell(40, 55, 70, 90, 90, 90)
GEOMETRY = tiled_geometry((128, 128), 0.2, 100.0, 9000.0)

# The longest come first.
WARM_UPS = {
    "the reducer": lambda: Reducer(GEOMETRY).warm_up(),
    "the verdicts": verdict_state.warm_up,
    "the indexer": lambda: Indexer(CELL).warm_up(),
    "the simulator": lambda: Camera(Truth(demo_scenario(2))).warm_up(),
    "the ledger": lambda: ledger_node._warm_up(DetectorConfig("detector.geom", 100.0)),
    "the integrator": lambda: Integrator(GEOMETRY, CELL).warm_up(),
    "the stored pixels": pixels.load_kernels,
    "the network": compiled.load,
}


def warm_up(name):
    WARM_UPS[name]()
    return name


if __name__ == "__main__":
    print("Compiling the kernels. The first time, this takes a few minutes.", flush=True)
    began_s = time.monotonic()
    with ProcessPoolExecutor(min(len(WARM_UPS), len(os.sched_getaffinity(0)))) as pool:
        for done in as_completed([pool.submit(warm_up, name) for name in WARM_UPS]):
            print(f"{time.monotonic() - began_s:4.0f} s  {done.result()}", flush=True)
