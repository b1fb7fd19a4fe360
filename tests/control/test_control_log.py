"""A store that is lost or rolled back cannot undo a command or move a boundary."""

import asyncio
import itertools
import sqlite3
from contextlib import closing

import pytest

from beamloop.control.epoch_map import EpochMap
from beamloop.control.lease import Deposed, acquire
from beamloop.control.log import control_log
from beamloop.control.log.control_log import Entry
from beamloop.control.store.protocol import RESULTS_HEAD_KEY
from beamloop.control.store.sqlite import SqliteFile
from beamloop.errors import Corrupt, InputError, Unreachable
from tests.control.bench import Bench
from tests.control.stores import patiently


def chain(*entries, after=0):
    testimony = control_log.ControlLogContents()
    for term, first, sequence in reversed(entries):
        testimony.add(Entry(term, first, sequence, {}))
    return [(entry.term, entry.sequence) for entry in testimony.after(after)]


def test_an_entry_that_was_never_committed_gives_way_to_the_next_term():
    assert chain((1, 1, 1), (1, 1, 2), (2, 2, 2), (3, 2, 2), (3, 2, 3)) == [(1, 1), (3, 2), (3, 3)]


def test_a_term_from_a_lost_store_undoes_nothing():
    assert chain((1, 1, 1), (1, 1, 2), (1, 1, 3), (9, 2, 2)) == [(1, 1), (1, 2), (1, 3)]


def test_a_lost_entry_matters_only_if_the_store_lacks_it_too():
    assert chain((1, 1, 1), (1, 1, 3), after=2) == [(1, 3)]
    with pytest.raises(Corrupt, match="1 changes to the epoch map are in neither"):
        chain((1, 1, 1), (1, 1, 3), after=1)


@pytest.mark.parametrize("agents_too", [False, True])
@pytest.mark.parametrize("fault", ["wipe", "rollback"])
def test_the_store_is_rebuilt_with_every_epoch_and_decision(fault, agents_too):
    bench = Bench()
    world = bench.world

    async def story():
        old = world.disks["store0"].snapshot() if fault == "rollback" else {}
        commands = []
        for position in range(50):
            commands.append(bench.command(set={"jet_um": position + 1.0}))
            await bench.steering.submit(commands[-1])
            await bench.settled(commands[-1].epoch)
        names = ["store0", "edge1"] + ["agent0", "agent1"] * agents_too
        for name in names:
            world.kill(name)
        epochs, began = list(bench.map.epochs), world.now()
        world.rollback("store0", old)
        for name in names:
            world.start(name)
        stored = EpochMap()
        stored.apply(await patiently(lambda: bench.store.scan("map/")), None)
        assert stored.epochs == epochs
        await bench.until(lambda: bench.times(bench.map.current)[1] > began + 0.1)
        assert world.now() - began < 1.5
        for order, command in enumerate(commands, 1):
            assert (await bench.steering.submit(command)).order == order
        assert (await bench.change(set={"jet_um": 0.0})).number == len(epochs) + 1
        assert len(bench.instrument.actuations) == 51

    bench.run(story)


def test_a_control_log_that_the_archive_gave_back_rebuilds_the_store():
    bench = Bench(archives=2)

    async def story():
        command = bench.command(set={"jet_um": 1.0})
        await bench.steering.submit(command)
        await bench.settled(command.epoch)
        await asyncio.sleep(2)
        epochs = list(bench.map.epochs)
        for names in (["edge0", "edge1", "edge2"], ["store0", "agent0", "agent1"]):
            for name in names:
                bench.world.wipe(name)
                bench.world.start(name)
            await asyncio.sleep(10)
        stored = EpochMap()
        stored.apply(await patiently(lambda: bench.store.scan("map/")), None)
        assert stored.epochs == epochs
        assert (await bench.steering.submit(command)).order == 1
        assert len(bench.instrument.actuations) == 1

    bench.run(story)


@pytest.mark.parametrize("edges_too", [False, True])
def test_a_change_by_hand_while_the_store_and_every_agent_are_lost_takes_back_no_frame(edges_too):
    bench = Bench()

    async def story():
        await asyncio.sleep(3)
        for name in ("agent0", "agent1", "store0"):
            bench.world.wipe(name)
        await asyncio.sleep(0.2)
        published = bench.map.watermark.frame
        for name in ("edge0", "edge1", "edge2") * edges_too:
            bench.world.power_loss(name)
            bench.world.start(name)
        bench.instrument.turn("jet_um", 5.0)
        for name in ("agent0", "store0"):
            bench.world.start(name)
        await bench.settled(0)
        assert bench.map.epochs[0].end_frame >= published > 29_000

    bench.run(story)


@pytest.mark.parametrize("fault", ["pause", "power_loss", "kill"])
def test_the_watermark_does_not_wait_for_one_edge_node(fault):
    bench = Bench(recorded=True)

    async def story():
        await asyncio.sleep(0.5)
        getattr(bench.world, fault)("edge0")
        for _ in range(200):
            await asyncio.sleep(0.01)
            assert bench.world.now() - bench.times(bench.map.current)[1] < 0.04

    bench.run(story)


@pytest.mark.parametrize("edge", ["edge0", "edge1", "edge2"])
def test_a_new_epoch_hardly_waits_for_an_edge_node_that_has_just_fallen_silent(edge):
    bench = Bench()

    async def story():
        await bench.send(set={"jet_um": 5.0})
        await asyncio.sleep(0.28)
        bench.world.pause(edge)
        await bench.settled(0)
        assert bench.world.now() - bench.instrument.motions[0].ended < 0.15

    bench.run(story)


def test_the_store_stays_closed_while_both_copies_may_be_missing():
    bench = Bench()

    async def story():
        for name in ("edge0", "edge1", "store0"):
            bench.world.kill(name)
        bench.world.start("store0")
        for _ in range(30):
            with pytest.raises(Unreachable, match="stays closed"):
                await asyncio.sleep(1)
                await bench.store.get("map/watermark")
        bench.world.start("edge0")
        await asyncio.sleep(2)
        await bench.change(set={"jet_um": 1.0})

    bench.run(story)


def test_a_rollback_does_not_revive_an_old_lease_or_repeat_a_term():
    bench = Bench()
    world = bench.world

    async def story():
        first = await acquire(world.host("first"), bench.store, "job")
        old = world.disks["store0"].snapshot()
        second = await acquire(world.host("second"), bench.store, "job")
        world.rollback("store0", old)
        world.start("store0")
        with pytest.raises(Deposed):
            await patiently(lambda: first.commit({}))
        assert (await acquire(world.host("third"), bench.store, "job")).term > second.term

    bench.run(story)


@pytest.mark.parametrize("damaged", [b"SQLite format 3", b"precious", b"CREATE TABLE"])
def test_a_damaged_sqlite_file_is_set_aside_and_never_believed(tmp_path, damaged):
    path = tmp_path / "control.sqlite"
    file = SqliteFile(path)
    file.load()
    file.write({"key": b"precious"})
    assert file.load() == {"key": b"precious"}
    file.close()
    path.write_bytes(path.read_bytes().replace(damaged, b"X" + damaged[1:]))
    assert file.load() == {}
    assert (tmp_path / "control.sqlite.damaged").exists()
    file.close()


@pytest.mark.parametrize("place", [18, 61, 63, "schema"])
def test_no_flipped_bit_keeps_sqlite_from_starting(tmp_path, place):
    path = tmp_path / "control.sqlite"
    file = SqliteFile(path)
    file.load()
    file.write({"key": b"precious"})
    file.close()
    data = bytearray(path.read_bytes())
    data[data.index(b"TABLE") if isinstance(place, str) else place] ^= 0x80
    path.write_bytes(data)
    assert file.load() in ({}, {"key": b"precious"})
    file.write({"key": b"new"})
    assert file.load() == {"key": b"new"}
    file.close()


def test_a_term_is_not_repeated_when_the_store_is_lost_again_before_any_agent_has_worked(monkeypatch):
    bench = Bench()
    world = bench.world

    async def story():
        monkeypatch.setattr("beamloop.control.agent_node.lead", lambda *_, **__: asyncio.Future())
        terms = []
        for name in ("first", "second"):
            for node in ("store0", "agent0", "agent1"):
                world.wipe(node)
                world.start(node)
            terms.append((await acquire(world.host(name), bench.store, "job")).term)
        assert terms[1] > terms[0]

    bench.run(story)


def test_results_that_may_be_old_are_hidden_when_the_store_opens():
    bench = Bench()

    async def story():
        await bench.store.commit({}, {RESULTS_HEAD_KEY: b"old", "results/epoch/0": b"old"})
        bench.world.kill("store0")
        bench.world.start("store0")
        assert list(await patiently(lambda: bench.store.scan("results/"))) == ["results/epoch/0"]

    bench.run(story)


@pytest.mark.parametrize("fault", ["wipe", "rollback"])
@pytest.mark.parametrize(("emptied", "down"), list(itertools.permutations(["edge0", "edge1", "edge2"], 2)))
def test_a_lost_store_does_not_take_an_emptied_edge_nodes_word_while_another_is_down(fault, emptied, down):
    bench = Bench()
    world = bench.world

    async def story():
        old = world.disks["store0"].snapshot() if fault == "rollback" else {}
        await bench.change(set={"jet_um": 1.0})
        await asyncio.sleep(0.5)
        for name in ("agent0", "agent1", emptied):
            world.wipe(name)
        world.power_loss(down)
        world.rollback("store0", old)
        for name in ("agent0", "store0", emptied):
            world.start(name)
        await asyncio.sleep(5)
        with pytest.raises(Unreachable, match="stays closed"):
            await bench.store.get("map/watermark")
        world.start(down)
        assert (await patiently(lambda: bench.decision("c1"))).state == "settled"

    bench.run(story)


def test_a_store_that_has_lost_nothing_opens_without_one_edge_node():
    bench = Bench()

    async def story():
        await bench.change(set={"jet_um": 1.0})
        for name in ("edge1", "store0", "agent0", "agent1"):
            bench.world.power_loss(name)
        began = bench.world.now()
        for name in ("store0", "agent0"):
            bench.world.start(name)
        await bench.until(lambda: bench.times(bench.map.current)[1] > began + 0.1, within_s=2)

    bench.run(story)


@pytest.mark.parametrize("after_s", [1.0, 3.013, 110.0])
def test_a_power_cut_everywhere_that_costs_the_store_takes_back_no_frame(after_s):
    bench = Bench(recorded=True)  # Otherwise the watermark would wait for the lane's next save.
    world = bench.world

    async def story():
        await asyncio.sleep(after_s)
        published = bench.map.watermark.frame
        for node in bench.cluster.node:
            world.power_loss(node.name)
        world.wipe("store0")
        bench.instrument.turn("jet_um", 5.0)
        for node in bench.cluster.node:
            world.start(node.name)
        await bench.settled(0)
        assert bench.map.epochs[0].end_frame >= published > 9000 * after_s

    bench.run(story)


def test_an_sqlite_file_of_a_later_format_is_refused_and_kept(tmp_path):
    path = tmp_path / "control.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 2")
    before = path.read_bytes()
    with closing(SqliteFile(path)) as file, pytest.raises(InputError, match="later format 2"):
        file.load()
    assert path.read_bytes() == before
