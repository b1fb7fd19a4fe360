"""How long a ledger is busy when a whole shift gets a new indexing version.

python -m journal.experiments.reindex_stall
"""

import time

import numpy as np
from msgspec.structs import replace

from beamloop.config.detector import DetectorConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.judging.judge import Judge
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import Indexing
from beamloop.model.records import BatchId
from beamloop.science.geometry import tiled_geometry
from benchmarks.ledger.ledger_rig import CELL, Truth

# The work of this step goes with the number of slices, so a low frame rate will do.
RATE_HZ, EPOCHS, STEADY_S, TRANSITION_S = 100, 1400, 60, 1


def main():
    reader = FrameClassifier(
        tiled_geometry((256, 256), 0.4, 100.0, 9537.0), CELL, DetectorConfig("", RATE_HZ)
    )
    tally, truth, first = EpochJoin(Grid.at(RATE_HZ), reader), Truth(1, 0.3, RATE_HZ), 0
    judge = Judge(tally, VerdictConfig(), at_hutch=True)
    for number in range(EPOCHS):
        kind, seconds = ("transition", TRANSITION_S) if number % 2 else ("steady", STEADY_S)
        frames = np.arange(first, first := first + seconds * RATE_HZ)
        tally.apply_map([Epoch(number, kind, 1, int(frames[0]), first, {"jet_um": float(number)})], None)
        tally.take(BatchId(1, number), truth.frames(frames))
        tally.take(BatchId(2, number), truth.outcomes(frames[truth.draw(frames) < 1]))
        judge.note(tally.fold())
        tally.entries_by_epoch[number].squeeze()
        tally.pages.begin_saving()
        tally.pages.end_saving(saved=True)
        tally.pages.evict()
    epochs = [
        replace(epoch_entries.epoch, indexing=Indexing(1), superseded=((Indexing(), ""),))
        for epoch_entries in tally.entries_by_epoch
    ]
    steps = {
        "taking in the map": lambda: tally.apply_map(epochs, None),
        "the next fold": lambda: judge.note(tally.fold()),
        "copying for the next checkpoint": lambda: [
            (it.saved(), judge.saved(it.epoch.number)) for it in tally.entries_by_epoch
        ],
    }
    for name, step in steps.items():
        began = time.process_time()
        step()
        print(f"{name}: {1000 * (time.process_time() - began):.0f} ms of CPU time")


if __name__ == "__main__":
    main()
