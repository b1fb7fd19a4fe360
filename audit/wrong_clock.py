"""Runs `beamloop` with a wall clock that is far off, and jumps either way every few seconds."""

import random
import runpy
import sys
import time

JUMPS_S = (0.013, 0.4, 30, 3600, 86_400, 20 * 365 * 86_400)
STEADY_S = 3


def wrong_time(true_time=time.time):
    rng = random.Random(f"{sys.argv} {time.monotonic() // STEADY_S}")
    return true_time() + rng.choice(JUMPS_S) * rng.uniform(-1, 1)


if __name__ == "__main__":
    time.time, time.time_ns = wrong_time, lambda: int(wrong_time() * 1e9)
    runpy.run_module("beamloop", run_name="__main__")
