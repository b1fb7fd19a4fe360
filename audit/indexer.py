"""A plug-in that indexes like the built-in one, but hangs or dies on the audit's poisoned hits."""

import os
import tempfile
import time
from contextlib import contextmanager

import numpy as np

import beamloop
from audit.patterns import POISON_SPOTS


@contextmanager
def fragile(cell, options):
    with tempfile.NamedTemporaryFile("w", suffix=".cell") as file:
        file.write(cell.text())
        file.flush()
        indexer = beamloop.Indexer(beamloop.read_cell(file.name))
    # The first call on a machine compiles, which must not count against `timeout_s`.
    indexer.index(np.random.default_rng(0).uniform(-0.3, 0.3, (30, 3)))

    def index(q):
        if len(q) > POISON_SPOTS["crashed"] - 10:
            os._exit(1)
        if len(q) > POISON_SPOTS["hung"] - 10:
            time.sleep(3600)
        return [crystal.basis for crystal in indexer.index(q)]

    yield index
