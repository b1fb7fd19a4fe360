"""What a ledger does at each move takes no more calls late in a shift than early."""

import cProfile
import pstats

import numpy as np
import pytest

from beamloop.config.instrument import InstrumentConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.page_cache import PLOTS_PAGE
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.queries.summary import summary_of
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.records import BatchId
from tests.ledger.hutch import RATE_HZ, READER, frame_records, is_hit, outcome_records


def calls_of(work):
    with cProfile.Profile() as profile:
        work()
    return pstats.Stats(profile).total_calls


def charted(epochs):
    join = EpochJoin(Grid.at(RATE_HZ), READER)
    join.apply_map([Epoch(n, "steady", 1, n * RATE_HZ, (n + 1) * RATE_HZ, {}) for n in range(epochs)], None)
    return join, Judge(join, VerdictConfig())


def summary(epochs):
    join, judge = charted(epochs)
    frames = np.arange((epochs - 2) * RATE_HZ, epochs * RATE_HZ)
    join.take(BatchId(1, 0), frame_records(frames))
    join.take(BatchId(2, 0), outcome_records(frames[is_hit(frames)]))
    judge.note(join.fold())
    epoch_entries = join.entries_by_epoch[-1]
    return lambda: summary_of(
        epoch_entries, epoch_entries.page(PLOTS_PAGE), join, judge, InstrumentConfig("counter:1"), 10**6
    )


def reference_across_unread_epochs(epochs):
    join, judge = charted(epochs)
    judge.note(join.fold())
    return lambda: judge.review.reference_of(epochs - 1)


def expiry_behind_an_unread_epoch(epochs):
    join, _ = charted(epochs)
    join.unread = {0}
    return lambda: join.expire(Place(2, 0))


@pytest.mark.parametrize("task", [summary, reference_across_unread_epochs, expiry_behind_an_unread_epoch])
def test_ten_times_the_epochs_take_no_more_calls(task):
    few, many = task(30), task(300)
    for work in few, many, few, many:
        work()
    assert calls_of(many) <= calls_of(few) + 100
