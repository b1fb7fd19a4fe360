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
    tally = EpochJoin(Grid.at(RATE_HZ), READER)
    tally.apply_map([Epoch(n, "steady", 1, n * RATE_HZ, (n + 1) * RATE_HZ, {}) for n in range(epochs)], None)
    return tally, Judge(tally, VerdictConfig())


def summary(epochs):
    tally, judge = charted(epochs)
    frames = np.arange((epochs - 2) * RATE_HZ, epochs * RATE_HZ)
    tally.take(BatchId(1, 0), frame_records(frames))
    tally.take(BatchId(2, 0), outcome_records(frames[is_hit(frames)]))
    judge.note(tally.fold())
    book = tally.books[-1]
    return lambda: summary_of(book, book.page(PLOTS_PAGE), tally, judge, InstrumentConfig("counter:1"), 10**6)


def reference_across_unread_epochs(epochs):
    tally, judge = charted(epochs)
    judge.note(tally.fold())
    return lambda: judge.review.reference_of(epochs - 1)


def expiry_behind_an_unread_epoch(epochs):
    tally, _ = charted(epochs)
    tally.unread = {0}
    return lambda: tally.expire(Place(2, 0))


@pytest.mark.parametrize("task", [summary, reference_across_unread_epochs, expiry_behind_an_unread_epoch])
def test_ten_times_the_epochs_take_no_more_calls(task):
    few, many = task(30), task(300)
    for work in few, many, few, many:
        work()
    assert calls_of(many) <= calls_of(few) + 100
