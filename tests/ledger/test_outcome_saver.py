"""Outcomes of many short runs come back mixed, as they do when the centre returns to a backlog."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np

from beamloop.ledger.indexing.outcome_saver import SAVES_AT_ONCE, OutcomeSaver
from beamloop.model.records import CRYSTAL, OUTCOME, Kind, Records
from beamloop.sim.virtual import World

SAVE_S, RUNS = 0.2, 100


def one_outcome(run):
    return Records(Kind.OUTCOMES, run, np.zeros(1, OUTCOME), np.zeros(0, CRYSTAL))


def play(story):
    """Returns the run and the size of each save."""
    saves = []

    async def save(records):
        await asyncio.sleep(SAVE_S)
        saves.append((records.run, len(records.rows)))

    async def whole():
        saver = OutcomeSaver(save)
        for run in [*range(RUNS)] * 10:
            saver.add(one_outcome(run), 0.0, lambda: None)
        tasks = [asyncio.create_task(saver.run()) for _ in range(SAVES_AT_ONCE)]
        await story(saver)
        for task in tasks:
            task.cancel()

    World().run(whole())
    return saves


def test_one_save_takes_all_that_is_due_of_a_run():
    assert Counter(play(lambda _: asyncio.sleep(100))) == Counter((run, 10) for run in range(RUNS))


def test_the_newest_run_and_a_backlog_do_not_wait_for_each_other():
    waits_s = []

    async def story(saver):
        now = asyncio.get_running_loop().time

        def note_wait(added_at):
            waits_s.append(now() - added_at)

        for _ in range(1500):
            saver.add(one_outcome(RUNS), 0.0, partial(note_wait, now()))
            await asyncio.sleep(0.01)

    assert {run for run, _ in play(story)} == set(range(RUNS + 1))
    assert len(waits_s) > 1400 and max(waits_s) < 3 * SAVE_S


def test_an_outcome_that_may_wait_less_is_saved_sooner_and_takes_the_held_ones_along():
    saved = []

    async def story(saver):
        await asyncio.sleep(100)
        for may_wait_s in (5.0, 0.1):
            saver.add(one_outcome(RUNS), may_wait_s, partial(saved.append, may_wait_s))
        await asyncio.sleep(0.1 + 2 * SAVE_S)

    assert play(story)[-1] == (RUNS, 2) and saved == [5.0, 0.1]
