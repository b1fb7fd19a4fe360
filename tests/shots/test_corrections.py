"""Each shot has the value that was last confirmed for it, or none. In virtual time, with real edge nodes.

Two API processes, whose clocks disagree, take calls that are repeated and held up. Pulse ids come round, and may be
shared by a burst. Tables of any range, maps and the export's reader must agree.
"""

import asyncio
import dataclasses
from contextlib import ExitStack, closing, contextmanager
from random import Random

import msgspec
import numpy as np
import pytest

from beamloop.adapters.export import source
from beamloop.adapters.parts import Part
from beamloop.adapters.snapshot import Snapshot
from beamloop.api.client.shots_client import _table_of
from beamloop.errors import Unreachable
from beamloop.model.records import PEAK, ROW, Kind, Records
from beamloop.model.shot_documents import LaterValues, ValuesCall
from beamloop.model.values import pack_values
from beamloop.shots import frames, maps, service
from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import READER, Hutch
from tests.shots.test_faults import epochs_now, give

DECLARED = {"pulse_id": "int", "delay_ps": "float"}


@pytest.fixture
def hutch_with(monkeypatch):
    def made(ids_of, seed=0, stretch_frames=300):
        plain = hutch_module.frame_records

        def frame_records(numbers, **more):
            values = pack_values(numbers, {"pulse_id": ids_of(np.asarray(numbers))})
            return dataclasses.replace(plain(numbers, **more), values=values)

        monkeypatch.setattr(hutch_module, "frame_records", frame_records)
        monkeypatch.setattr(READER, "geometries", READER.geometries)
        for module in service, source:
            monkeypatch.setattr(module, "reader_for", lambda _: READER)
        for module in frames, maps, service:
            monkeypatch.setattr(module, "STRETCH_FRAMES", stretch_frames)
        hutch = Hutch(seed)
        hutch.cluster = msgspec.structs.replace(hutch.cluster, values=DECLARED)
        return hutch

    return made


@contextmanager
def api_processes(hutch, *clock_errors_s):
    with ExitStack() as stack:
        hosts = [hutch.world.host(f"api{number}") for number in range(len(clock_errors_s))]
        for host, error_s in zip(hosts, clock_errors_s, strict=True):
            host.unix_time = lambda error_s=error_s: 1.8e9 + hutch.world.now() + error_s
        yield [stack.enter_context(closing(service.Shots(it, hutch.cluster, hutch.store))) for it in hosts]


def delays(by, keys, numbers, run=1):
    return LaterValues(
        by, np.asarray(keys).tolist(), {"delay_ps": np.broadcast_to(numbers, len(keys)).tolist()}, run
    )


async def table_of(hutch, shots, numbers=range(1 << 62)):
    epochs = await epochs_now(hutch, shots)
    return _table_of([it async for it in shots.table(epochs, numbers, hutch.seen.results)])


async def exported(hutch, shots, epoch, first_frame, end_frame):
    snapshot = Snapshot(hutch.host, hutch.cluster, shots.epoch_map, hutch.seen.results)
    with closing(source.Source(snapshot)) as reader:
        part = Part(epoch, 0, False, first_frame, end_frame)
        found = await reader.find(part, await reader.locate(part))
    return found.valued, found.values["delay_ps"]


@pytest.mark.parametrize("seed", range(6))
def test_every_way_of_reading_gives_each_shot_its_last_confirmed_value_or_none(hutch_with, seed):
    chance = Random(seed)
    burst, round_shots = chance.choice([1, 1, 4]), chance.choice([600, 1100, 10**9]) if seed else 600
    base, start = chance.choice([0, 2**60]), chance.randrange(600)

    def ids_of(numbers):
        return base + 3 * ((numbers // burst + start) % max(round_shots // burst, 1))

    hutch = hutch_with(ids_of, seed, chance.randrange(150, 900))
    hutch.unsent = lambda numbers: numbers % 97 == 0
    confirmed = np.full(20_000, np.nan)

    async def call(apis, first, end):
        """A copy of the request may reach the other process much later."""
        numbers = np.arange(first // burst * burst, end // burst * burst)
        given = chance.randrange(1000) + numbers // burst / 2**16
        later = (
            delays("pulse_id", ids_of(numbers), given)
            if chance.random() < 0.8
            else delays("frame", numbers, given)
        )
        turn = await chance.choice(apis).later_values.take_turn(ValuesCall(later.by, later.keys, later.run))

        async def again(after_s):
            await asyncio.sleep(after_s)
            await chance.choice(apis).later_values.save(later, turn)

        await again(0)
        confirmed[numbers] = given
        return hutch.host.spawn(again(chance.uniform(0, 3)))

    async def story():
        with api_processes(hutch, 0, chance.choice([-500, -3, 3, 500])) as apis:
            done, copies = 0, []
            while hutch.captured < 2600:
                if len(hutch.epochs) == 1 and hutch.captured > 400:
                    hutch.change()
                end = max(hutch.captured + chance.randrange(-30, 30), done + 2 * burst)
                copies.append(await call(apis, max(done - chance.choice([0, 0, 30]), 0), end))
                done = end // burst * burst
                await asyncio.sleep(chance.uniform(0, 0.1))
            await hutch.finish()
            await asyncio.gather(*copies)

            whole = await table_of(hutch, apis[0])
            right, found = confirmed[whole["frame"]], whole["delay_ps"]
            assert ((found == right) | np.isnan(found)).all()
            assert np.mean(found[whole["frame"] < done] == right[whole["frame"] < done]) > 0.93
            by_frame = np.full(len(confirmed), np.nan)
            by_frame[whole["frame"]] = found
            epochs = await epochs_now(hutch, apis[1])
            for epoch in epochs * 3:
                first, end = sorted(chance.sample(range(epoch.first_frame, epoch.end_frame), 2))
                some = await table_of(hutch, apis[1], range(first, end))
                assert np.array_equal(some["delay_ps"], by_frame[some["frame"]], equal_nan=True)
                hits, values = await exported(hutch, apis[1], epoch, first, end)
                assert np.array_equal(hits, some["frame"][some["hit"]])
                assert np.array_equal(values, by_frame[hits], equal_nan=True)
            while (drawn := await apis[1].map((("delay_ps",), 0, 1), epochs, ["0:1000:1000"])).age_s is None:
                pass
            assert drawn.frames == np.bincount(found[~np.isnan(found)].astype(int), minlength=1000).tolist()

    hutch.run(story)


@pytest.mark.parametrize("beam_is_on", [True, False])
def test_older_shots_cannot_be_named_by_ids_that_come_round_and_the_caller_is_told(hutch_with, beam_is_on):
    hutch = hutch_with(lambda numbers: numbers % 500)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await give(shots, delays("frame", range(500), 1.0))
            await hutch.until(lambda: hutch.captured > 1150)
            if not beam_is_on:
                await hutch.finish()
                await asyncio.sleep(5)
            ids = np.arange(400) if beam_is_on else (hutch.captured - np.arange(1, 20)) % 500
            assert (await give(shots, delays("pulse_id", ids, 2.0))).unclear == len(ids)
            found = (await table_of(hutch, shots))["delay_ps"]
        assert (found[:500] == 1).all() and np.isnan(found[500:]).all()

    hutch.run(story)


def test_a_tool_that_outlasts_the_beam_gives_nothing_to_the_shots_of_the_round_before(hutch_with):
    hutch = hutch_with(lambda numbers: numbers % 1000)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await give(shots, delays("frame", range(1000), 1.0))
            await hutch.until(lambda: hutch.captured > 1100)
            await hutch.finish()
            await asyncio.sleep(5)
            assert hutch.captured < 1900
            assert (await give(shots, delays("pulse_id", range(900, 910), 2.0))).unclear == 10
            assert ((await table_of(hutch, shots))["delay_ps"][:1000] == 1).all()

    hutch.run(story)


def test_ids_whose_frames_were_lost_in_one_round_come_round_like_the_others(hutch_with):
    hutch = hutch_with(lambda numbers: numbers % 1500)
    hutch.unsent = lambda numbers: (numbers >= 300) & (numbers < 700)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await hutch.until(lambda: hutch.captured > 250)
            await give(shots, delays("pulse_id", range(200, 400), 1.0))
            await hutch.until(lambda: hutch.captured > 1880)
            assert not (await give(shots, delays("pulse_id", range(280, 320), 2.0))).unclear
            await hutch.finish()
            table = await table_of(hutch, shots)
        assert table["frame"][table["delay_ps"] == 1].tolist() == [*range(200, 300)]
        assert table["frame"][table["delay_ps"] == 2].tolist() == [*range(1780, 1820)]

    hutch.run(story)


def test_frames_with_the_id_zero_make_no_round(hutch_with):
    hutch = hutch_with(lambda numbers: np.where(numbers % 5 == 0, 0, 1000 + numbers))

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await hutch.until(lambda: hutch.captured > 200)
            frame = hutch.captured // 5 * 5 + 202
            assert not (await give(shots, delays("pulse_id", [1000 + frame], 1.0))).unclear
            await hutch.until(lambda: hutch.captured > frame + 100)
            await hutch.finish()
            table = await table_of(hutch, shots)
        assert table["frame"][table["delay_ps"] == 1].tolist() == [frame]

    hutch.run(story)


def test_a_stray_repeat_costs_only_its_own_shots_and_is_counted(hutch_with):
    hutch = hutch_with(lambda numbers: np.where(numbers == 350, 7, 1000 - numbers + (numbers == 5) * -988))

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await hutch.until(lambda: hutch.captured > 500)
            await hutch.finish()
            ids = (await table_of(hutch, shots))["pulse_id"]
            assert (await give(shots, delays("pulse_id", ids, ids * 1.0))).unclear == 1
            found = (await table_of(hutch, shots))["delay_ps"]
        assert np.array_equal(found, np.where(ids == 7, np.nan, ids), equal_nan=True)

    hutch.run(story)


def test_a_call_corrects_what_release_0_7_stored_and_its_later_line_counts(hutch_with):
    hutch = hutch_with(lambda numbers: numbers + 100)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            old = pack_values([100, 101, 102], {"delay_ps": 1.0}, "pulse_id", 1_800_000_000 * 10**9)
            await hutch.log.save(Records(Kind.ROWS, 0, np.empty(0, ROW), np.empty(0, PEAK), values=old))
            await give(
                shots, LaterValues("pulse_id", [101, 102, 101, 102], {"delay_ps": [2.0, 3.0, 4.0, None]})
            )
            assert (await table_of(hutch, shots))["delay_ps"][:3].tolist() == [1, 4, 3]

    hutch.run(story)


def test_a_paused_edge_node_does_not_hold_a_call_up_beyond_the_clients_patience(hutch_with):
    hutch = hutch_with(lambda numbers: numbers)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await give(shots, delays("pulse_id", [0], 1.0))
            hutch.world.partition(["edge0"], ["api0"])
            async with asyncio.timeout(5):
                await give(shots, delays("pulse_id", [0], 2.0))
            pieces = [
                it async for it in shots.table(await epochs_now(hutch, shots), range(9), hutch.seen.results)
            ]
            drawn = await shots.map((("pulse_id",), 0, 0), await epochs_now(hutch, shots), ["4"])
        assert _table_of(pieces)["delay_ps"][0] == 2
        assert pieces[0].silent == drawn.silent == ("edge0",) and "silent nodes edge0" in drawn.coverage

    hutch.run(story)


def test_nothing_is_answered_while_saved_frames_have_no_epoch(hutch_with, monkeypatch):
    hutch, agent_runs, charted = hutch_with(lambda numbers: numbers), True, hutch_module.map_writes
    monkeypatch.setattr(
        hutch_module, "map_writes", lambda *it: charted(*it) if agent_runs else {"other": b""}
    )

    async def story():
        nonlocal agent_runs
        with api_processes(hutch, 0) as (shots,):
            agent_runs = False
            await asyncio.sleep(2)
            with pytest.raises(Unreachable, match="would lack saved frames"):
                await shots.await_epochs()
            agent_runs, saved = True, set(hutch.saved)
            assert await shots.await_epochs()
            assert saved <= {*(await table_of(hutch, shots))["frame"].tolist()}

    hutch.run(story)


def test_an_agent_that_has_only_just_started_does_not_pass_for_one_that_cannot_get_further(
    hutch_with, monkeypatch
):
    hutch, starts_s = hutch_with(lambda numbers: numbers), np.inf

    def map_writes(*_):
        now = hutch.world.now()
        return {"lease/agent": b"%f" % now} if now > starts_s else {"other": b""}

    async def story():
        nonlocal starts_s
        with api_processes(hutch, 0) as (shots,):
            await hutch.until(lambda: hutch.captured > 100)
            monkeypatch.setattr(hutch_module, "map_writes", map_writes)
            await asyncio.sleep(2)
            starts_s = hutch.world.now() + 2.5
            with pytest.raises(Unreachable, match="would lack saved frames"):
                await shots.await_epochs()
            assert not await shots.await_epochs()

    hutch.run(story)


@pytest.mark.parametrize("knobs_answer", [True, False])
def test_the_counted_frames_can_be_read_once_the_counter_has_died(hutch_with, monkeypatch, knobs_answer):
    hutch, last, charted = hutch_with(lambda numbers: numbers), [], hutch_module.map_writes

    def map_writes(epochs, mark):
        if mark and mark.frame > 300:
            last.append(mark)
            if len(last) > 1 and not knobs_answer:
                return {"lease/agent": b"%d" % len(last)}
            mark = msgspec.structs.replace(last[0], beat=mark.beat, lag_s=0.05 * len(last))
        return charted(epochs, mark)

    monkeypatch.setattr(hutch_module, "map_writes", map_writes)

    async def story():
        with api_processes(hutch, 0) as (shots,):
            await hutch.until(lambda: hutch.captured > 400)
            hutch.unsent = lambda numbers: numbers >= 0
            await asyncio.sleep(20)
            assert not await shots.await_epochs()
            assert (await table_of(hutch, shots))["frame"].tolist() == list(range(last[0].frame))

    hutch.run(story)


def test_a_map_of_very_many_epochs_has_the_first_too(hutch_with):
    hutch = hutch_with(lambda numbers: numbers)

    async def story():
        await hutch.until(lambda: set(range(1100)) <= hutch.saved)
        first = hutch.epochs[0]
        epochs = [
            msgspec.structs.replace(first, number=it, first_frame=it, end_frame=it + 1) for it in range(1100)
        ]
        with api_processes(hutch, 0) as (shots,):
            while (drawn := await shots.map((("pulse_id",), 0, 1099), epochs, ["1"])).age_s is None:
                pass
        assert drawn.frames == [1100] and "newest" not in drawn.coverage

    hutch.run(story)
