"""Pulse ids that come round, in runs that are too short to show it. In virtual time, with real edge nodes."""

import asyncio
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.model.shot_documents import Moment, ValuesCall
from beamloop.model.values import pack_values
from beamloop.shots.due_ids import due_from, mark
from beamloop.shots.joining import RunValues
from beamloop.shots.pulse_ids import RunIds, _add, entries_in
from tests.ledger.hutch import RATE_HZ, frame_records
from tests.shots.test_corrections import api_processes, delays, hutch_with, table_of
from tests.shots.test_faults import give

__all__ = ["hutch_with"]

FIDUCIALS, SHOTS_HZ = 131_040, 120  # At LCLS, where a shot takes three ids.


async def run_a_tool(hutch, apis, ids_of, run, n_pulses, pauses_at=None):
    """The beam stops after 900 frames. Returns how many ids the tool was told of."""
    began_s, given, unclear = hutch.world.now() - hutch.captured / RATE_HZ, 0, 0
    while given < n_pulses:
        hutch.beam_on = hutch.captured < 900
        await asyncio.sleep(0.25)
        if pauses_at and given > pauses_at:
            await asyncio.sleep(15)
            apis, pauses_at = apis[-1:], None
        pulses = np.arange(given, given := int((hutch.world.now() - began_s) * RATE_HZ))
        unclear += (await give(apis[0], delays("pulse_id", ids_of(pulses), pulses * 1.0, run))).unclear
    return unclear


@pytest.mark.parametrize(("first_id", "run"), [(0, 1), (1500, None), (4500, 1)])
def test_a_tool_that_outlasts_a_short_run_by_a_round_changes_nothing_and_is_told(hutch_with, first_id, run):
    hutch = hutch_with(ids_of := lambda numbers: (first_id + numbers) % 5000)

    async def story():
        with api_processes(hutch, 0) as apis:
            unclear = await run_a_tool(hutch, apis, ids_of, run, 12_000)
            table = await table_of(hutch, apis[0])
            assert (table["delay_ps"] == table["frame"]).all() and unclear == 2 * len(table["frame"])
            assert not (await give(apis[0], delays("frame", table["frame"][:9], -1.0))).unclear
            assert ((await table_of(hutch, apis[0]))["delay_ps"][:9] == -1).all()

    hutch.run(story)


@pytest.mark.parametrize(("n_apis", "declared_hz"), [(1, RATE_HZ), (2, RATE_HZ), (1, 20 * RATE_HZ)])
def test_such_a_tool_may_pause_or_change_its_api_process(hutch_with, n_apis, declared_hz):
    hutch = hutch_with(ids_of := lambda numbers: numbers % 6000)

    async def story():
        cluster = hutch.cluster
        hutch.cluster = replace(cluster, detector=replace(cluster.detector, rate_hz=declared_hz))
        with api_processes(hutch, *[0] * n_apis) as apis:
            hutch.cluster = cluster
            assert await run_a_tool(hutch, apis, ids_of, 1, 14_000, pauses_at=3000)
            table = await table_of(hutch, apis[0])
            assert (table["delay_ps"] == table["frame"]).all()

    hutch.run(story)


def test_a_run_is_corrected_by_id_if_its_tool_stopped_with_it(hutch_with):
    hutch = hutch_with(ids_of := lambda numbers: numbers)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await run_a_tool(hutch, [shots], ids_of, None, 1300)
            for first in range(2000, 40_000, 4000):  # A table for the next run.
                await asyncio.sleep(0.5)
                await give(shots, delays("pulse_id", range(first, first + 4000), 0.0, None))
            assert not (await give(shots, delays("pulse_id", range(9), -1.0, None))).unclear
            assert ((await table_of(hutch, shots))["delay_ps"][:9] == -1).all()

    hutch.run(story)


@pytest.mark.parametrize("begin_again", [True, False])
def test_old_ids_without_a_run_name_one_run_or_none(hutch_with, begin_again):
    hutch = hutch_with(lambda numbers: numbers)

    async def story():
        await hutch.finish()
        runs = [
            Run(2, 100, lambda shots: shots),
            Run(3, 100 if begin_again else 200, lambda shots: shots),
            Run(4, 100, lambda shots: shots),
        ]
        for run in runs[:2]:
            await hutch.log.save(run.records())
        with api_processes(hutch, 0) as (shots,):
            later = delays("pulse_id", runs[0].ids[:50], 1.0, None)
            turn = await shots.later_values.take_turn(ValuesCall(later.by, later.keys))
            assert (await shots.later_values.save(later, turn)).unclear == 50 * begin_again
        sheet = pack_values(later.keys, {"delay_ps": 1.0}, "pulse_id", 1, turn.run, turn.moment)
        named = [np.count_nonzero(it.delays_given([sheet]) == 1) for it in runs]
        assert named == [0 if begin_again else 50, 0, 0]

    hutch.run(story)


def test_ids_of_an_earlier_run_are_told_of_once_a_tool_has_run_on(hutch_with):
    hutch = hutch_with(lambda numbers: numbers)

    async def story():
        await hutch.finish()
        earlier, newest = Run(2, 100, lambda shots: shots), Run(3, 200, lambda shots: shots)
        for run in earlier, newest:
            await hutch.log.save(run.records())
        with api_processes(hutch, 0) as (shots,):
            await shots.later_values._save(mark(newest.number, newest.ids_up_to(None).head))
            later = delays("pulse_id", earlier.ids[-1] + np.arange(-49, 10), 1.0, None)
            turn = await shots.later_values.take_turn(ValuesCall(later.by, later.keys))
            assert (await shots.later_values.save(later, turn)).unclear == 50

    hutch.run(story)


def test_values_reach_a_run_whose_frames_are_held_up_for_long(hutch_with):
    hutch = hutch_with(ids_of := lambda numbers: numbers)

    async def story():
        with api_processes(hutch, 0) as apis:
            await run_a_tool(hutch, apis, ids_of, None, 3000)
            held = Run(2, 10, ids_of, shots_hz=RATE_HZ)
            later = delays("pulse_id", held.ids[-50:], 1.0, None)
            turn = await apis[0].later_values.take_turn(ValuesCall(later.by, later.keys))
        sheet = pack_values(later.keys, {"delay_ps": 1.0}, "pulse_id", 1, turn.run, turn.moment)
        assert (held.delays_given([sheet])[-50:] == 1).all()

    hutch.run(story)


class Run:
    """A minute of shots, from this second of the day on."""

    def __init__(self, number, from_s, ids_of, shots_hz=SHOTS_HZ):
        self.number, self.frames = number, np.arange(60 * shots_hz)
        self.ids = ids_of(from_s * shots_hz + self.frames)

    def ids_up_to(self, end):
        _add(
            blocks := {},
            entries_in([pack_values(self.frames[:end], {"pulse_id": self.ids[:end]})], self.number),
        )
        return RunIds(self.number, blocks)

    def records(self):
        values = pack_values(self.frames, {"pulse_id": self.ids})
        return dataclasses.replace(frame_records(self.frames, self.number), values=values)

    def delays_given(self, sheets):
        values = RunValues(self.number)
        values.add(records := self.records())
        values.add(dataclasses.replace(records, run=0, values=b"".join(sheets)))
        return values.of(self.frames, {"delay_ps": "float"}, self.ids_up_to(None).naming)["delay_ps"]


def given_ahead(run, end, keys):
    """The sheet of a call without `run`, made when this run had come so far."""
    ids = run.ids_up_to(end)
    moment = Moment(run.number, end - 1, 10 * SHOTS_HZ, False, due_from(ids, ids.head, keys, SHOTS_HZ))
    return pack_values(keys, {"delay_ps": 1.0}, "pulse_id", 1, None, moment)


def test_values_that_come_just_ahead_of_their_frames_reach_no_other_run_with_those_ids():
    before, own, after = (Run(it + 1, it * 364, lambda shots: 3 * shots % FIDUCIALS) for it in range(3))
    sheets = [given_ahead(own, 4000, own.ids[3990:4030])]
    assert np.flatnonzero(own.delays_given(sheets) == 1).tolist() == [*range(3990, 4030)]
    assert np.isnan(before.delays_given(sheets)).all() and np.isnan(after.delays_given(sheets)).all()


@pytest.mark.parametrize(("first_id", "stray"), [(0, []), (2**40, []), (5000, [25])])
@pytest.mark.parametrize(("newest", "end"), [(0, 7190), (1, 10), (1, 100)])
def test_a_call_across_the_end_of_a_run_reaches_both_runs(first_id, stray, newest, end):
    runs = [Run(it + 1, it * 60, lambda shots: first_id + shots) for it in range(2)]
    runs[1].ids[stray] = 0
    sheets = [given_ahead(runs[newest], end, np.r_[runs[0].ids[-20:], runs[1].ids[:20]])]
    assert [np.count_nonzero(it.delays_given(sheets) == 1) for it in runs] == [20, 20]


_STRAY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N4022: it passes for ids that began again."
)


@pytest.mark.parametrize("stray", [-2, pytest.param(-1, marks=_STRAY)])
def test_one_stray_id_at_the_end_of_a_run_bars_no_values(hutch_with, stray):
    hutch = hutch_with(lambda numbers: 2**34 + numbers)

    async def story():
        await hutch.finish()
        runs = [Run(number, 100 * number, lambda shots: 2**34 + shots) for number in (2, 3)]
        runs[1].ids[stray] = 0
        for run in runs:
            await hutch.log.save(run.records())
        with api_processes(hutch, 0) as (shots,):
            later = delays("pulse_id", runs[0].ids[:50], 1.0, None)
            turn = await shots.later_values.take_turn(ValuesCall(later.by, later.keys))
            assert not (await shots.later_values.save(later, turn)).unclear

    hutch.run(story)
