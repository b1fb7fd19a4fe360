"""Late agents, a second store, a backup and the loss of the whole hutch all leave one history."""

import asyncio
from contextlib import closing

import pytest
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.control import agent_node, lease
from beamloop.control.epoch_map import PREFIX, EpochMap, map_writes
from beamloop.control.log import control_log
from beamloop.control.log.contents import APPLIED_KEY
from beamloop.control.log.control_log import ControlLog, Entry
from beamloop.control.steering import Steering
from beamloop.control.store import open_store
from beamloop.errors import Unreachable
from beamloop.model.epochs import Watermark
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.sim.store import run_store
from tests.control.bench import Bench
from tests.control.stores import patiently
from tests.control.test_control_log import chain

HUTCH = "store0", "agent0", "agent1", "edge0", "edge1", "edge2"
CENTRE = "archive0", "archive1"


async def stored_map(store):
    (known := EpochMap()).apply(await patiently(lambda: store.scan(PREFIX)), None)
    return known


async def alarms_of(bench, name):
    with closing(Caller(bench.world.host("asker"), f"{name}:1")) as caller:
        return (await caller.call(HealthRequest(), Health, timeout_s=1)).alarms


def start_afresh(bench, *names):
    for name in names:
        bench.world.wipe(name)
        bench.world.start(name)


def test_an_agent_that_hears_late_of_its_lease_logs_nothing(monkeypatch):
    bench, acquire, stalled = Bench(), lease.acquire, []

    async def slowly(host, *arguments):
        taken = await acquire(host, *arguments)
        if not stalled:
            stalled.append(taken.term)
            bench.world.resume(first)
            await asyncio.sleep(1.2)
            taken._renewed_at = host.now()  # As if the store's answer had been on its way.
        return taken

    async def story():
        nonlocal first
        first = await bench.active_agent()
        monkeypatch.setattr(lease, "acquire", slowly)
        other = {"agent0": "agent1", "agent1": "agent0"}[first]
        bench.world.kill(other)
        bench.world.start(other)
        await asyncio.sleep(0.3)
        bench.world.pause(first)
        await asyncio.sleep(4)
        await bench.change(set={"jet_um": 5.0})
        with closing(ControlLog(bench.world.host("reader"), bench.cluster.nodes("edge"))) as reader:
            testimony, _ = await reader.gather()
        assert stalled and stalled[0] not in {term for _, term, _ in testimony._entries}

    first = ""
    bench.run(story)


def test_a_control_log_that_holds_a_late_agents_entry_keeps_its_successors_term():
    entries = (1, 1, 1), (1, 1, 2), (2, 4, 4), (3, 3, 3), (3, 3, 4), (3, 3, 5)
    assert chain(*entries) == [(1, 1), (1, 2), (3, 3), (3, 4), (3, 5)]


def test_a_late_entry_does_not_replace_the_one_that_an_opening_has_applied():
    bench = Bench()

    async def story():
        await asyncio.sleep(2)
        reader = ControlLog(bench.world.host("asker"), bench.cluster.nodes("edge"))
        for name in "agent0", "agent1", "store0":
            bench.world.kill(name)
        last = (await reader.gather())[0].last
        number = last.sequence + 1
        uncommitted = replace(last, sequence=number, writes={control_log.SEQUENCE_KEY: b"%d" % number})
        await reader.save(uncommitted)
        for name in "agent0", "agent1", "store0":
            bench.world.start(name)
        await asyncio.sleep(5)
        await reader.save(replace(uncommitted, term=last.term + 1, first=number))
        testimony, _ = await reader.gather()
        assert testimony.after(last.sequence)[0] == uncommitted and not testimony.set_apart

    bench.run(story)


def test_a_late_entry_does_not_replace_one_whose_agent_ended_just_after_applying_it(monkeypatch):
    bench, save, applied = Bench(), ControlLog.save, asyncio.Event()

    async def save_all_but_the_note(self, entry):
        if APPLIED_KEY in entry.writes:
            applied.set()
            await asyncio.Event().wait()
        return await save(self, entry)

    async def story():
        await asyncio.sleep(2)
        reader = ControlLog(bench.world.host("asker"), bench.cluster.nodes("edge"))
        for name in "agent0", "agent1", "store0":
            bench.world.kill(name)
        last = (await reader.gather())[0].last
        number = last.sequence + 1
        uncommitted = replace(last, sequence=number, writes={control_log.SEQUENCE_KEY: b"%d" % number})
        await reader.save(uncommitted)
        with monkeypatch.context() as patch:
            patch.setattr(ControlLog, "save", save_all_but_the_note)
            bench.world.start("store0"), bench.world.start("agent0")
            await applied.wait()
            bench.world.kill("agent0")
        bench.world.start("agent1")
        await asyncio.sleep(5)
        await reader.save(replace(uncommitted, term=last.term + 1, first=number))
        testimony, _ = await reader.gather()
        assert testimony.after(last.sequence)[0] == uncommitted and not testimony.set_apart

    bench.run(story)


def test_a_control_log_that_two_stores_have_written_follows_the_later_one():
    entries = (1, 1, 1), (1, 1, 2), (1, 1, 3), (1, 1, 4), (10_001, 2, 2)
    assert chain(*entries) == [(1, 1), (10_001, 2)]


def test_a_noted_watermark_counts_only_if_no_boundary_below_it_is_missing():
    testimony, mark = control_log.ControlLogContents(), Watermark(1, 900, 900, 0.0, 7)
    testimony.add(Entry(1, 1, 1, {}))
    testimony.add(Entry(1, 2, 0, map_writes([], mark)))
    assert testimony.watermark is None
    testimony.add(Entry(1, 1, 2, {}))
    assert testimony.watermark == mark


@pytest.mark.parametrize("edges_restart", [False, True])
def test_a_store_on_another_machine_fences_off_the_old_one_and_its_agent(edges_restart):
    bench = Bench(agents=1)
    nodes = Node("store1", "store", "store1:1"), Node("agent1", "agent", "agent1:1")
    moved = replace(bench.cluster, node=(*nodes, *bench.cluster.nodes("edge")))

    async def story():
        await bench.change(set={"jet_um": 1.0})
        bench.world.start("store1", lambda host: run_store(host, moved, nodes[0]))
        bench.world.start("agent1", lambda host: agent_node.run(host, moved, nodes[1]))
        client = bench.world.host("other client")
        store, steering = open_store(client, moved), Steering(client, moved)
        await asyncio.sleep(1)
        if edges_restart:
            for name in "agent1", "edge0", "edge1", "edge2":
                bench.world.power_loss(name)
            for name in "edge0", "edge1", "edge2":
                bench.world.start(name)
        await asyncio.sleep(3)
        assert (await bench.send(set={"jet_um": 9.0})).status == "unknown"
        assert "another control store" in str(await alarms_of(bench, "agent0"))
        if edges_restart:
            bench.world.start("agent1")
            await asyncio.sleep(2)
        shown = await stored_map(store)
        assert shown.epochs == bench.map.epochs and shown.watermark.frame >= bench.map.watermark.frame
        command = bench.command(epoch=shown.current.number, set={"jet_um": 2.0})
        assert (await steering.submit(command)).status == "accepted"
        await asyncio.sleep(2)
        shown = await stored_map(store)
        bench.world.kill("agent0")
        start_afresh(bench, "store1", "agent1")
        assert (await stored_map(store)).epochs == shown.epochs

    bench.run(story)


@pytest.mark.parametrize("link_is_up", [False, True])
def test_a_hutch_that_is_put_back_from_a_backup_uses_no_run_again(link_is_up):
    bench = Bench(archives=2)
    world = bench.world

    def restart(names, backup=None):
        for name in names:
            world.kill(name)
            backup and world.rollback(name, backup[name])
        for name in names:
            world.start(name)

    async def next_run(position):
        bench.instrument.restart()
        await asyncio.sleep(5)
        epoch = (await stored_map(bench.store)).current
        assert (await bench.send(epoch=epoch.number, set={"jet_um": position})).status == "accepted"
        await asyncio.sleep(3)
        return epoch.run

    async def story():
        backup = {name: world.disks[name].snapshot() for name in HUTCH}
        restart(HUTCH)
        second = await next_run(1.0)
        restart(HUTCH)
        third = await next_run(2.0)
        for name in CENTRE * (not link_is_up):
            world.kill(name)
        bench.instrument.series = lambda: type(bench.instrument).series(bench.instrument)[3:]
        restart(HUTCH, backup)
        restart(["instrument"])
        await asyncio.sleep(10)
        assert 1 < second < third < await next_run(3.0)
        restart(CENTRE)
        await asyncio.sleep(20)
        assert ("another past" in str(await alarms_of(bench, "agent0"))) != link_is_up
        shown = await stored_map(bench.store)
        start_afresh(bench, "store0", "agent0", "agent1")
        assert (await stored_map(bench.store)).epochs == shown.epochs

    bench.map.apply = lambda *_: []
    bench.world.run(asyncio.wait_for(begun(bench, story), 600))


async def begun(bench, story):
    """For a story in which a follower of the map would have to be started again."""
    bench.start()
    await asyncio.sleep(5)
    bench.map.epochs.append((await stored_map(bench.store)).current)
    await story()


def test_the_open_epoch_keeps_its_frames_when_the_hutch_is_recovered_from_the_archive():
    bench = Bench(archives=2)

    async def story():
        number = (await bench.change(set={"jet_um": 1.0})).number
        await asyncio.sleep(8)
        shown = bench.map.watermark.frame
        await asyncio.sleep(2)
        for name in (*HUTCH, "client"):
            bench.world.wipe(name)
        bench.instrument.turn("jet_um", 0.0)
        for name in HUTCH:
            bench.world.start(name)
        await asyncio.sleep(15)
        store = open_store(bench.world.host("reader"), bench.cluster)
        assert (await stored_map(store)).epochs[number].end_frame >= shown

    bench.run(story)


def test_an_empty_store_is_opened_though_one_edge_node_is_slow(monkeypatch):
    bench, follow = Bench(), control_log.follow

    async def slowly(host, node, *arguments):
        await asyncio.sleep(0.6 * (node.name == "edge2"))
        async for delivery in follow(host, node, *arguments):
            yield delivery

    async def story():
        monkeypatch.setattr(control_log, "follow", slowly)
        start_afresh(bench, "store0")
        async with asyncio.timeout(10):
            assert (await stored_map(bench.store)).epochs == bench.map.epochs

    bench.run(story)


def test_a_current_store_opens_without_one_edge_node_though_another_stopped_before_it():
    bench = Bench()

    async def story():
        for name in "edge2", "edge1", "store0":
            bench.world.kill(name)
            await asyncio.sleep(2)
        for name in "edge1", "store0":
            bench.world.start(name)
        async with asyncio.timeout(5):
            await stored_map(bench.store)

    bench.run(story)


@pytest.mark.parametrize("committed", [False, True])
def test_one_entry_that_another_past_has_displaced_is_set_apart(committed):
    testimony = control_log.ControlLogContents()
    testimony.add(Entry(1, 1, 1, {}, opened=1))
    testimony.add(Entry(1, 1, 2, {"revision": b""}, opened=1))
    testimony.add(Entry(10_001, 2, 2, {}, opened=2))
    if committed:
        testimony.add(Entry(1, 2, 0, map_writes([], Watermark(1, 900, 900, 0.0, 7)), opened=1))
    assert testimony.set_apart == committed


def test_the_version_of_one_displaced_entry_is_not_used_again(monkeypatch):
    monkeypatch.setattr("beamloop.control.log.contents.highest_version_in", len)
    testimony = control_log.ControlLogContents()
    testimony.add(Entry(1, 1, 1, {"revision": b""}, opened=1))
    testimony.add(Entry(10_001, 1, 1, {}, opened=2))
    assert testimony.highest_version_apart == 1


@pytest.mark.parametrize("link_is_up", [False, True])
@pytest.mark.parametrize("later_moves", [1, 6])
def test_the_disks_that_a_backup_had_replaced_are_not_mixed_with_its_past(later_moves, link_is_up):
    bench = Bench(archives=2)
    world = bench.world

    async def put_back(disks):
        for name in (*HUTCH, "instrument"):
            world.kill(name)
        for name in HUTCH:
            world.rollback(name, disks[name])
        for name in (*HUTCH, "instrument"):
            world.start(name)
        await asyncio.sleep(15)

    async def move(*positions):
        for position in positions:
            epoch = (await stored_map(bench.store)).current
            assert (await bench.send(epoch=epoch.number, set={"jet_um": position})).status == "accepted"
            await asyncio.sleep(3)

    async def story():
        backup = {name: world.disks[name].snapshot() for name in HUTCH}
        await move(1.0, 2.0, 3.0)
        originals = {name: world.disks[name].snapshot() for name in HUTCH}
        for name in CENTRE:
            world.kill(name)
        await put_back(backup)
        await move(*(-1.0 - n for n in range(later_moves)))
        for name in CENTRE:
            world.start(name)
        await asyncio.sleep(20)
        for name in CENTRE * (not link_is_up):
            world.kill(name)
        await put_back(originals)
        if link_is_up:
            assert "of a past that was set apart" in str(await alarms_of(bench, "agent0"))
            with pytest.raises(Unreachable):
                await bench.store.scan(PREFIX)
            return
        for name in CENTRE:
            world.start(name)
        await asyncio.sleep(20)
        assert "another past" in str(await alarms_of(bench, "agent0"))
        shown = (await stored_map(bench.store)).epochs[:-1]
        start_afresh(bench, "store0", "agent0", "agent1")
        assert (await stored_map(bench.store)).epochs[: len(shown)] == shown

    bench.map.apply = lambda *_: []
    bench.world.run(asyncio.wait_for(begun(bench, story), 600))
