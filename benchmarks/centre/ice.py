"""10 kHz with ice on 80% of the frames: do eight slots index it all, and what does it cost the ledger?

    python -m benchmarks.centre.ice --data /dev/shm

The cluster is that of `shift_rig.py`, with a real broker and real workers. The simulator cannot draw ice at this rate.
So a pool of its frames is reduced beforehand, and their rows and peaks are saved again and again under new numbers,
without pixels. The ledger screens each of them, and the workers index each, as if it were new.
"""

import argparse
import asyncio
import json
import random
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import uvloop

from beamloop.model.records import Kind, Records
from beamloop.science.reducer import Reducer
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth, frame_info
from beamloop.sim.scenario import parse_scenario
from benchmarks.export.export_shift import family_of
from benchmarks.ledger.ledger_rig import cpu_s
from benchmarks.ledger.made_up_agent import patiently
from benchmarks.ledger.shift_rig import ShiftRig, running_shift, write_cluster_file

BATCH_FRAMES, POOL_BATCHES = 100, 50
LEARNING_BATCHES = 5  # The reducer first has to learn that the rings recur.


def reduced_pool(options):
    """The geometry, and batches of reduced frames."""
    ice = f'{{ at_s = 0, kind = "ice", frame_prob = {options.ice}, spots = [36, 0.3] }}'
    scenario = f"seed = {options.seed}\nsample.hit_prob = {options.hits}\nevent = [{ice}]"
    camera = Camera(truth := Truth.scripted(parse_scenario(scenario)), 32 << 20)
    reducer, pool = Reducer(geometry := camera.sensor.geometry.supplied(100.0)), []
    for first in range(0, (LEARNING_BATCHES + POOL_BATCHES) * BATCH_FRAMES, BATCH_FRAMES):
        frames = truth.frames(first, first + BATCH_FRAMES)
        pool.append(reducer.reduce(1, camera.render(frames), frame_info(frames)))
    return geometry, pool[LEARNING_BATCHES:]


class Ice(ShiftRig):
    move_every_s = 30.0
    pool = ()

    async def save(self, first, end):
        """It saves each batch whose last frame lies in this range."""
        batches = map(self._batch, range(first // BATCH_FRAMES, end // BATCH_FRAMES))
        await asyncio.gather(*(patiently(self.log.save, records) for records in batches))

    def _batch(self, number):
        rows = (like := self.pool[number % len(self.pool)]).rows.copy()
        rows["frame"] = number * BATCH_FRAMES + np.arange(BATCH_FRAMES)
        rows["time_s"], rows["pixel_bytes"] = rows["frame"] / self.options.rate, 0
        rows["reduction"] = self.map.current.reduction
        return Records(Kind.FRAMES, 1, rows, like.details)

    def processor_times(self):
        """Of the broker, of all workers, and of the ledgers' children, which index at the hutch and give advice."""
        times = dict.fromkeys(("broker", "worker", "ledger"), 0.0)
        for node in (node for node in self.cluster.node if node.role in times):
            pid = self.pids[node.name]
            times[node.role] += sum(map(cpu_s, family_of(pid))) - (node.role == "ledger") * cpu_s(pid)
        return np.array([*times.values()])

    async def answered(self):
        return (await self.supervisor.health(self.cluster.nodes("broker")[0])).gauges["hits_answered_total"]

    async def measure(self):
        before, answered, began = self.processor_times(), await self.answered(), time.monotonic()
        await self.watch("with ice", lambda took_s: took_s > self.options.seconds)
        took_s = time.monotonic() - began
        broker, workers, children = (self.processor_times() - before) / took_s
        print(
            f"{(await self.answered() - answered) / took_s:,.0f} answers a second. The workers took {workers:.2f} "
            f"cores, the broker {broker:.2f}, and the ledgers' children {children:.2f}"
        )
        healths = [await self.supervisor.health(node) for node in self.cluster.nodes("ledger")]
        allowed_hz = max(healths, key=lambda health: health.active).gauges["hits_allowed_hz"]
        print(f"at the end, the leading ledger had time to send {allowed_hz:,.0f} frames a second")
        for result in json.loads(await self.get("epochs")):
            edge, remote = result["edge"], result["remote"]
            if result["kind"] == "steady":
                print(
                    f"epoch {result['epoch']}, {result['state']}: {edge['coverage']['included']:,} of "
                    f"{edge['coverage']['captured']:,} frames, {edge['hits']:,} hits, {remote['hits_refined']:,} "
                    f"answered, {remote['indexed']:,} indexed"
                )


async def run(file, options, pool):
    async with running_shift(Ice, file, options) as shift:
        shift.pool = pool
        shift.start("broker", "worker")
        await shift.go_on_in_real_time()
        await asyncio.sleep(options.settle)
        await shift.measure()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"rate": 10_000, "hits": 0.07, "ice": 0.8, "seconds": 30.0, "settle": 15.0, "workers": 8}
    for name, default in (defaults | {"store": "sqlite", "seed": random.randrange(10**6)}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    options = parser.parse_args()
    geometry, pool = reduced_pool(options)
    with_peaks = np.mean([records.rows["n_peaks"] > 0 for records in pool])
    print(f"seed {options.seed}: {with_peaks * options.rate:,.0f} frames a second have peaks", flush=True)
    with TemporaryDirectory(dir=options.data) as folder:
        write_cluster_file(file := Path(folder, "cluster.toml"), options.rate, options.store, options.workers)
        Path(folder, "detector.geom").write_text(geometry.text())
        uvloop.run(run(file, options, pool))


if __name__ == "__main__":
    main()
