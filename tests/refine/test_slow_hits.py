"""A hit that is merely slow gets its true answer, and one that hangs still ends."""

import asyncio

import numpy as np
import pytest

from beamloop.model.records import Reason
from beamloop.refine.protocol import Priority
from beamloop.refine.time_limit import TimeLimit
from tests.refine.test_brokers_and_workers import Site


def answer_all(site, frames, priority=Priority.BACKFILL):
    async def story():
        site.submit(frames, priority)
        await site.answered(frames)

    site.run(story)


@pytest.mark.parametrize("workers", [1, 4])
def test_a_slow_hit_among_quick_ones_is_indexed_at_its_last_try(workers):
    site = Site(workers=workers)
    site.cost_s = lambda worker, frame: 50 if frame == 100 else 0.01
    answer_all(site, range(400))
    site.assert_true_answers(range(400))


def test_hits_that_all_outlast_the_configured_limit_are_tried_once():
    site = Site(workers=2, slots=8, cost_s=30)
    answer_all(site, range(64), Priority.SAMPLE)
    site.assert_true_answers(range(64))
    assert set(site.tries.values()) == {1}


def test_the_tail_of_an_indexer_that_takes_seconds_is_not_cut_off():
    site = Site(workers=1, slots=100)
    site.cost_s = lambda worker, frame: 140 if frame == 500 else 5
    answer_all(site, range(1000))
    site.assert_true_answers(range(1000))
    assert site.tries[500] == 1


def test_once_a_slow_hit_has_ended_the_next_is_not_stopped():
    site = Site(workers=1, slots=4)
    site.cost_s = lambda worker, frame: 30 if frame % 500 == 100 else 0.01

    async def story():
        for first in (0, 500):
            site.submit(frames := range(first, first + 500))
            await site.answered(frames)

    site.run(story)
    site.assert_true_answers(range(1000))
    assert (site.tries[100], site.tries[600]) == (3, 1)


def test_a_hit_that_hangs_a_quick_indexer_fails_in_about_a_minute():
    site = Site(workers=3)
    site.cost_s = lambda worker, frame: np.inf if frame == 100 else 0.01

    async def story():
        site.submit(range(200))
        await asyncio.sleep(65)

    site.run(story)
    assert site.outcomes[100]["reason"] == Reason.HUNG


@pytest.mark.parametrize(("paused", "limit_s"), [(True, 2.0), (False, 40 * 300.005)])
def test_a_pause_of_the_worker_is_not_taken_for_the_cost_of_a_hit(paused, limit_s):
    limit = TimeLimit(2.0)
    limit.awake(0.0)
    limit.completed(0.0, 0.01)
    for now in [] if paused else np.arange(0.1, 600, 0.1):
        limit.awake(now)
    limit.completed(0.02, 600.02)
    assert limit.of_try(last=False) == pytest.approx(limit_s)
