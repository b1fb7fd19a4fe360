"""Every value stays with its own frame while edge nodes and ledgers fail at random. In virtual time."""

import asyncio
import dataclasses
from contextlib import closing, suppress
from random import Random

import msgspec
import numpy as np
import pytest

from beamloop.api.client.shots_client import _table_of
from beamloop.errors import Unreachable
from beamloop.model.records import PEAK, ROW, Kind, Records
from beamloop.model.shot_documents import LaterValues, ValuesCall
from beamloop.model.values import pack_values
from beamloop.shots import frames, maps, service
from beamloop.shots.joining import RunValues
from tests.ledger import hutch as hutch_module
from tests.ledger.hutch import READER, Hutch, is_hit, is_indexable
from tests.ledger.test_audit import audit

DECLARED = {"pulse_id": "int", "well": "int", "delay_ps": "float", "laser_uj": "float"}
MAP = ("well",), 0, 1


@pytest.fixture
def hutch(monkeypatch, request):
    plain = hutch_module.frame_records

    def frame_records(numbers, **more):
        numbers = np.asarray(numbers)
        values = pack_values(numbers, {"pulse_id": 2**40 + 5 * numbers, "well": numbers % 16})
        return dataclasses.replace(plain(numbers, **more), values=values)

    monkeypatch.setattr(hutch_module, "frame_records", frame_records)
    monkeypatch.setattr(service, "reader_for", lambda _: READER)
    monkeypatch.setattr(READER, "geometries", READER.geometries)
    for module in frames, maps, service:
        monkeypatch.setattr(module, "STRETCH_FRAMES", 700)
    hutch = Hutch(request.param)
    hutch.cluster = msgspec.structs.replace(hutch.cluster, values=DECLARED)
    hutch.unsent = lambda numbers: numbers % 97 == 0
    return hutch


async def give(shots, later):
    saver = shots.later_values
    return await saver.save(later, await saver.take_turn(ValuesCall(later.by, later.keys, later.run)))


async def time_shots(hutch, shots, timed):
    """A timing tool that is sometimes ahead of the frames and sometimes behind, and sends again after a failure."""
    chance = Random(1)
    while hutch.beam_on or len(timed) < hutch.captured:
        await asyncio.sleep(chance.uniform(0, 0.6))
        new = range(len(timed), max(hutch.captured + chance.randrange(-300, 300), len(timed) + 1))
        with suppress(Unreachable):
            await give(
                shots,
                LaterValues("pulse_id", [2**40 + 5 * it for it in new], {"delay_ps": [it / 8 for it in new]}),
            )
            await give(shots, LaterValues("frame", [*new], {"laser_uj": [*new]}, run=1))
            await give(shots, LaterValues("frame", [*new], {"laser_uj": [-1] * len(new)}, run=2))
            timed += new


async def epochs_now(hutch, shots):
    await shots.read_epochs()
    return [shots.so_far(it, hutch.seen.results.get(it)) for it in range(min(len(shots.epoch_map.epochs), 2))]


async def keep_mapping(hutch, shots):
    while True:
        await asyncio.sleep(0.4)
        with suppress(Unreachable):
            await shots.map(MAP, await epochs_now(hutch, shots), ["16"])


async def harm(hutch, chance):
    """One node at a time, since two copies survive no more."""
    for name in chance.sample(["edge0", "edge1", "edge2", "ledger0", "ledger1"], 4):
        hutch.world.power_loss(name)
        if name.startswith("ledger") or chance.random() < 0.5:
            hutch.world.wipe(name)
        await asyncio.sleep(chance.uniform(0, 0.5))
        hutch.world.start(name)
        await asyncio.sleep(2.5)


@pytest.mark.parametrize("hutch", range(2), indirect=True)
def test_tables_and_a_live_map_end_with_the_truth_and_the_ledger_is_not_disturbed(hutch):
    async def story():
        with closing(service.Shots(hutch.host, hutch.cluster, hutch.store)) as shots:
            tool = hutch.host.spawn(time_shots(hutch, shots, []))
            viewer = hutch.host.spawn(keep_mapping(hutch, shots))
            await asyncio.sleep(1)
            hutch.change()
            await harm(hutch, hutch.world.random)
            await hutch.finish()
            await tool
            await asyncio.sleep(2)
            viewer.cancel()
            epochs = await epochs_now(hutch, shots)
            table = _table_of([it async for it in shots.table(epochs, range(1 << 62), hutch.seen.results)])
            wells = await shots.map(MAP, epochs, ["16"])
        assert (await audit(hutch)).agrees
        saved = np.concatenate([hutch._of(it) for it in hutch.epochs[:2]])
        hits = is_hit(saved)
        truth = {
            "frame": saved,
            "hit": hits,
            "indexed": hits & is_indexable(saved),
            "pulse_id": 2**40 + 5 * saved,
        }
        for name, column in (truth | {"well": saved % 16, "delay_ps": saved / 8, "laser_uj": saved}).items():
            assert np.array_equal(table[name], column), name
        for counts, among in (
            (wells.frames, saved),
            (wells.hits, saved[hits]),
            (wells.indexed, saved[truth["indexed"]]),
        ):
            assert counts == np.bincount(among % 16, minlength=16).tolist()
        assert (wells.saved, wells.captured) == (len(saved), hutch.epochs[1].end_frame)

    hutch.run(story)


@pytest.mark.parametrize("hutch", [0], indirect=True)
@pytest.mark.parametrize("cause", ["both copies in the silent rack", "the other copy was wiped"])
def test_a_table_is_refused_while_only_silent_nodes_have_some_of_its_frames(hutch, cause):
    racks = {"edge0": "a", "edge1": "a", "edge2": "b"}
    nodes = tuple(msgspec.structs.replace(it, rack=racks.get(it.name)) for it in hutch.cluster.node)
    hutch.cluster = msgspec.structs.replace(hutch.cluster, node=nodes)
    silent = ["edge0", "edge1"] if "rack" in cause else ["edge0"]

    async def table(shots):
        epochs = await epochs_now(hutch, shots)
        return _table_of([it async for it in shots.table(epochs[:1], range(1 << 62), hutch.seen.results)])

    async def story():
        hutch.world.kill("edge2")
        await asyncio.sleep(3)
        await hutch.finish()
        for name in "edge0", "edge1":
            hutch.world.kill(name)
        if "wiped" in cause:
            hutch.world.wipe("edge1")
        for name in sorted(racks.keys() - silent):
            hutch.world.start(name)
        await hutch.until_answering(racks.keys() - silent)
        with closing(service.Shots(hutch.host, hutch.cluster, hutch.store)) as shots:
            with pytest.raises(Unreachable, match=", ".join(silent)):
                await table(shots)
            hutch.world.start("edge0")
            await hutch.until_answering(["edge0"])
            assert np.array_equal((await table(shots))["frame"], hutch._of(hutch.epochs[0]))

    hutch.run(story)


def values_from(*batches):
    """Each is a run and packed values. The order must not matter."""
    found = []
    for ordered in batches, batches[::-1]:
        values = RunValues(1)
        for run, packed in ordered:
            values.add(Records(Kind.ROWS, run, np.empty(0, ROW), np.empty(0, PEAK), values=packed))
        found.append(
            {name: it.tolist() for name, it in values.of(np.arange(3), {"x": "float"}, None).items()}
        )
    assert str(found[0]["x"]) == str(found[1]["x"])
    return [None if np.isnan(it) else it for it in found[0]["x"]]


def test_a_later_number_corrects_an_earlier_one_and_a_gap_erases_none():
    own, first = (
        pack_values([0, 1, 2], {"x": [1, 2, 3]}),
        pack_values([0, 1], {"x": [4.0, 5.0]}, "frame", 7, 1),
    )
    assert values_from((1, own), (0, first), (0, pack_values([0, 1], {"x": [6.0, None]}, "frame", 8, 1))) == [
        6,
        5,
        3,
    ]


def test_two_frames_under_one_number_and_another_runs_frames_give_no_value():
    twice = [(1, pack_values([0, 1], {"x": [1, 2]})), (1, pack_values([0, 1], {"x": [1, 9]}))]
    assert values_from(*twice, (2, pack_values([2], {"x": [3]}))) == [1, None, None]


def test_the_frames_of_a_burst_all_get_the_value_of_their_pulse_id():
    later = pack_values([50, 60], {"x": [1, 2]}, "pulse_id", 7)
    assert values_from((1, pack_values([0, 1, 2], {"pulse_id": [50, 60, 60]})), (0, later)) == [1, 2, 2]
