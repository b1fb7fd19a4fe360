"""A move between two series leaves a steady epoch without frames, and every verdict sees through it."""

import numpy as np

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.indexing.scheduler import Scheduler
from beamloop.ledger.judging.judge import Judge
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import BatchId
from tests.ledger.hutch import RATE_HZ, READER, frame_records, is_hit, outcome_records

SIZE = 10 * RATE_HZ
FRAMES = {0: np.arange(SIZE), 2: np.arange(SIZE, 2 * SIZE)}


def judged():
    """Two epochs whose hits are all shed, with an empty one between them."""
    join = EpochJoin(Grid.at(RATE_HZ), READER)
    bounds = (0, SIZE), (SIZE, SIZE), (SIZE, None)
    join.apply_map(
        [Epoch(n, "steady", 1, *ends, {}) for n, ends in enumerate(bounds)],
        Watermark(1, 2 * SIZE, 2 * SIZE, 0.0, 0),
    )
    return join, Judge(join, VerdictConfig(), at_hutch=True)


def count(join, judge):
    for number, frames in FRAMES.items():
        join.take(BatchId(1, number), frame_records(frames))
    judge.note(join.fold())


def test_new_outcomes_of_the_reference_have_the_verdict_worked_out_again():
    join, judge = judged()
    count(join, judge)
    join.take(BatchId(2, 0), outcome_records(FRAMES[0][is_hit(FRAMES[0])]))
    assert judge.note(join.fold()).keys() == {0, 1, 2}
    assert judge.show(join.entries_by_epoch[2]).verdict.against == 0


def test_the_reference_is_sampled_at_the_hutch_and_at_the_centre():
    (join, judge), sampled = judged(), set()
    count(join, judge)
    assert Scheduler(judge.review).urgent_epochs() == [0, 2]
    while chosen := judge.hutch.choose(100):
        sampled.add(chosen[0])
    assert sampled == {0, 2}


def test_a_ledger_that_starts_reads_the_reference_with_the_current_epoch():
    join, judge = judged()
    join.fold()
    judge.withhold()
    assert (judge.first_recent, judge.withheld) == (0, set())
