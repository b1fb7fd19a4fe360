"""What a simulated frame costs on one core, beside the cost of reducing it. Every hit must be found.

python -m benchmarks.system.simulator
"""

import itertools
import random
import sys
import tempfile
import time
from pathlib import Path

from beamloop.config.file import read_cluster
from beamloop.model.records import RowFlag
from beamloop.science.reducer import reducer_for
from beamloop.sim.beamline.lane import BLOCK_BYTES
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth, frame_info
from beamloop.sim.scenario import Detector, Sample, Scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site

BLOCKS = 400


def costs_us(side, hit_prob):
    detector = Detector(
        shape=(side, side),
        pixel_mm=102.4 / side,
        gain_stages=3,
        pedestal_adu=(2500.0, 100.0),
        read_noise_adu=15.0,
        gain_spread=0.03,
        masked_frac=0.003,
    )
    scenario = Scenario(seed=random.randrange(1 << 30), detector=detector, sample=Sample(hit_prob=hit_prob))
    addresses = (f"127.0.0.1:{port}" for port in itertools.count(2, 2))
    with tempfile.TemporaryDirectory() as folder:
        nodes = scenario_nodes(scenario, addresses)
        reducer = reducer_for(
            read_cluster(write_site(Path(folder), Secrets(scenario), nodes, next(addresses)))
        )
    camera, size = Camera(Truth(scenario)), max(BLOCK_BYTES // (2 * side * side), 1)
    camera.warm_up()
    frames, rendering, reducing, right = camera.truth.frames(0, BLOCKS * size), 0.0, 0.0, 0
    for block in frames.reshape(BLOCKS, size):
        began = time.thread_time()
        words = camera.render(block)
        rendered = time.thread_time()
        rows = reducer.reduce(1, words, frame_info(block)).rows
        rendering, reducing = rendering + rendered - began, reducing + time.thread_time() - rendered
        right += ((rows["flags"] & RowFlag.HIT.value > 0) == (block["crystals"] > 0)).sum()
    if right < 0.995 * len(frames):
        sys.exit(f"Only {right} of {len(frames)} frames were judged rightly, with seed {scenario.seed}.")
    return rendering / len(frames) * 1e6, reducing / len(frames) * 1e6


def main():
    print("| Frame | Hits | Render, microseconds | Reduce, microseconds |\n|---|---|---|---|")
    for side, hit_prob in itertools.product((256, 2048), (0.02, 0.6)):
        render, reduce = (
            ", ".join(f"{cost:.0f}" for cost in costs)
            for costs in zip(*(costs_us(side, hit_prob) for _ in range(3)), strict=True)
        )
        print(f"| {side} x {side} | {hit_prob:.0%} | {render} | {reduce} |", flush=True)


if __name__ == "__main__":
    main()
