"""Pulse ids that come round, in runs that are too short to show it. In virtual time, with real edge nodes."""

import asyncio
import dataclasses

import numpy as np
import pytest

from beamloop.model.shot_documents import Moment
from beamloop.model.values import pack_values
from beamloop.shots.joining import RunValues
from beamloop.shots.pulse_clock import PulseClock
from beamloop.shots.pulse_ids import RunIds, _add, entries_in
from tests.ledger.hutch import RATE_HZ, frame_records
from tests.shots.test_corrections import api_processes, delays, hutch_with, table_of
from tests.shots.test_faults import give

__all__ = ["hutch_with"]

FIDUCIALS, SHOTS_HZ = 131_040, 120  # At LCLS, where a shot takes three ids.


@pytest.mark.parametrize(("first_id", "run"), [(0, 1), (1500, None), (4500, 1)])
def test_a_tool_that_outlasts_a_short_run_by_a_round_changes_nothing_and_is_told(hutch_with, first_id, run):
    hutch = hutch_with(lambda numbers: (first_id + numbers) % 5000)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            began_s, given, unclear = hutch.world.now() - hutch.captured / RATE_HZ, 0, 0
            while given < 12_000:
                hutch.beam_on = hutch.captured < 900
                await asyncio.sleep(0.25)
                pulses = np.arange(given, given := int((hutch.world.now() - began_s) * RATE_HZ))
                later = delays("pulse_id", (first_id + pulses) % 5000, pulses * 1.0, run)
                unclear += (await give(shots, later)).unclear
            table = await table_of(hutch, shots)
            assert (table["delay_ps"] == table["frame"]).all() and unclear == 2 * len(table["frame"])
            await asyncio.sleep(11)
            assert not (await give(shots, delays("pulse_id", table["pulse_id"][:9], -1.0))).unclear
            assert ((await table_of(hutch, shots))["delay_ps"][:9] == -1).all()

    hutch.run(story)


class Run:
    """A minute of shots, from this second of the day on."""

    def __init__(self, number, from_s, ids_of):
        self.number, self.frames = number, np.arange(60 * SHOTS_HZ)
        self.ids = ids_of(from_s * SHOTS_HZ + self.frames)

    def ids_up_to(self, end):
        _add(
            blocks := {},
            entries_in([pack_values(self.frames[:end], {"pulse_id": self.ids[:end]})], self.number),
        )
        return RunIds(self.number, blocks)

    def delays_given(self, sheets):
        values, records = RunValues(self.number), frame_records(self.frames, self.number)
        values.add(dataclasses.replace(records, values=pack_values(self.frames, {"pulse_id": self.ids})))
        values.add(dataclasses.replace(records, run=0, values=b"".join(sheets)))
        return values.of(self.frames, {"delay_ps": "float"}, self.ids_up_to(None).naming)["delay_ps"]


def given_ahead(run, end, keys):
    """The sheet of a call without `run`, made when this run had come so far."""
    due_from = PulseClock(SHOTS_HZ).due_from(run.ids_up_to(end), keys, 0.0)
    moment = Moment(run.number, end - 1, 10 * SHOTS_HZ, False, due_from)
    return pack_values(keys, {"delay_ps": 1.0}, "pulse_id", 1, None, moment)


def test_values_that_come_just_ahead_of_their_frames_reach_no_other_run_with_those_ids():
    before, own, after = (Run(it + 1, it * 364, lambda shots: 3 * shots % FIDUCIALS) for it in range(3))
    sheets = [given_ahead(own, 4000, own.ids[3990:4030])]
    assert np.flatnonzero(own.delays_given(sheets) == 1).tolist() == [*range(3990, 4030)]
    assert np.isnan(before.delays_given(sheets)).all() and np.isnan(after.delays_given(sheets)).all()


@pytest.mark.parametrize("first_id", [0, 2**40])
@pytest.mark.parametrize(("newest", "end"), [(0, 7190), (1, 10)])
def test_a_call_across_the_end_of_a_run_reaches_both_runs(first_id, newest, end):
    runs = [Run(it + 1, it * 60, lambda shots: first_id + shots) for it in range(2)]
    sheets = [given_ahead(runs[newest], end, np.r_[runs[0].ids[-20:], runs[1].ids[:20]])]
    assert [np.count_nonzero(it.delays_given(sheets) == 1) for it in runs] == [20, 20]
