"""A stand-in for the software of docs/how-to/any-source.md. The hit rate is 10%, or 60% once the jet is beyond 5."""

import itertools
import time
from types import SimpleNamespace

import numpy as np

SHAPE, RATE_HZ = (128, 128), 200


class Motor:
    def __init__(self, value):
        self.value = value

    def position(self):
        return self.value

    def move_and_wait(self, target):
        time.sleep(0.1)
        self.value = np.float32(target)

    def halt(self):
        pass

    ratio, set_ratio = position, move_and_wait


def stream():
    """It keeps one buffer, and is 50 ms late."""
    random, image, began = np.random.default_rng(0), np.zeros(SHAPE, np.uint16), time.time()
    for index in itertools.count():
        time.sleep(max((taken_at := began + index / RATE_HZ) + 0.05 - time.time(), 0))
        image[:] = random.poisson(0.2, SHAPE)
        if random.random() < (0.6 if jet.value > 5 else 0.1):
            for y, x in random.integers(4, 122, (30, 2)):
                image[y : y + 2, x : x + 2] += 30
        yield SimpleNamespace(
            number=index + 1, pulse_id=10**13 + 4 * index, image=image, unix_time=taken_at, intensity=1.0
        )


detector, jet, pump = SimpleNamespace(stream=stream), Motor(0.0), Motor(1.0)
