"""The ceiling for a DECTRIS gateway: chunks expanded and reduced on every core at once, with no sockets and no cluster.

python -m benchmarks.edge.dectris_frames [--seconds 5] [--side 2048] [--dtype u2] [--hits 0.02] [--processes N]
"""

import argparse
import multiprocessing
import os
import time

import numpy as np

from beamloop.adapters.dectris.messages import parse_message
from beamloop.edge.reduce_block import reduce_block
from beamloop.model.records import RowFlag
from beamloop.science.reducer import Reducer
from benchmarks.edge.dectris_mock import N_BLANKS, MockDetector
from tests.science.frames import numbered

SATURATION = 50_000


def work(detector, reducer, seconds, together, results):
    frames = [parse_message(it).pixels._replace(saturation=SATURATION) for it in detector.messages]
    random, info, count = np.random.default_rng(), numbered(1), 0
    reduce_block(reducer, 1, info, frames[-1:])
    together.wait()
    until, began = time.monotonic() + seconds, time.process_time()
    while time.monotonic() < until:
        place = detector.draw(random)
        (records,) = reduce_block(reducer, 1, info, [frames[place]])
        if bool(records.rows["flags"][0] & RowFlag.HIT.value) != (place >= N_BLANKS):
            count = np.nan
        count += 1
    results.put((count, time.process_time() - began))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seconds": 5.0, "side": 2048, "dtype": "u2", "hits": 0.02}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--processes", type=int, nargs="+", default=[len(os.sched_getaffinity(0))])
    options, fork = parser.parse_args(), multiprocessing.get_context("fork")
    detector = MockDetector(options.side, options.dtype, options.hits)
    reducer = Reducer(detector.geometry)
    reducer.warm_up()
    for count in options.processes:
        task = detector, reducer, options.seconds, fork.Barrier(count), fork.SimpleQueue()
        for _ in range(count):
            fork.Process(target=work, args=task).start()
        frames, cpu_s = np.sum([task[-1].get() for _ in range(count)], 0)
        if np.isnan(frames):
            raise SystemExit("a frame was misjudged")
        print(
            f"{count} processes: {frames / options.seconds:.0f} frames/s, {1000 * cpu_s / frames:.2f} ms each"
        )


if __name__ == "__main__":
    main()
