"""An edit of the edge nodes' files is a command, and nothing but a command changes the settings in force."""

import asyncio
from contextlib import closing

import pytest
from msgspec.structs import replace

from beamloop.control.reduction import NO_NEWS, Reducers, Reduction
from beamloop.edge.lane import Lane
from beamloop.edge.settings import in_force
from beamloop.errors import Unreachable
from beamloop.net.checked_file import decode_file, encode_line
from tests.control.bench import read_decisions
from tests.control.test_reduction import Hutch, slow_down_loading
from tests.edge.test_reducing_lanes import EDGES, Detector

CONTROL = ("store0", "agent0", "agent1")


@pytest.fixture
def it(tmp_path, monkeypatch):
    return Detector(tmp_path, monkeypatch)


def kept_by(hutch, name):
    return decode_file(hutch.world.disks[name].snapshot()[in_force.FILE], Reduction())


def start_with(hutch, name, kept):
    """Restart a node with these settings in its folder."""

    async def program(host):
        host.disk.replace(in_force.FILE, encode_line(kept))
        await hutch.edge(host, hutch.cluster, hutch.cluster.named(name))

    hutch.world.kill(name)
    hutch.world.start(name, program)


async def connect(it, names, threads):
    it.lane = Lane(
        host := it.hutch.world.host("lane"), [*map(it.hutch.cluster.named, names)], threads=threads
    )
    host.spawn(it.lane.run())
    await it.lane.ready()


def test_nodes_and_agents_that_come_and_go_never_switch_between_two_sets_of_files(tmp_path):
    hutch = Hutch(tmp_path, edges=5)

    async def story():
        first = hutch.map.current
        hutch.edits = {"min_peaks": 20}
        await asyncio.gather(*map(hutch.restart, ["edge0", "edge1"]))
        for name in (others := ["edge2", "edge3", "edge4"]):
            hutch.world.pause(name)
        await asyncio.sleep(5)
        assert hutch.map.current.reduction == first.reduction
        for name in others:
            hutch.world.resume(name)
        await hutch.restart("edge2")
        await hutch.until(
            lambda: hutch.map.current.kind == "steady" and hutch.map.current.setup.min_peaks == 20
        )
        for name in "edge0", "edge1", await hutch.active_agent():
            hutch.world.kill(name)
            await asyncio.sleep(3)
        for name in "edge0", "edge1":
            hutch.world.start(name)
        await asyncio.sleep(8)
        assert [await hutch.reduced_by(number) for number in range(5)] == [(True, 0)] * 5
        [edit] = await read_decisions(hutch.store)
        assert (edit.targets, edit.state) == ({"reload": 1}, "settled")
        assert "are not used" in await hutch.alarms("edge4")

    hutch.run(story)


def test_neither_a_restart_nor_an_edit_undoes_a_steered_change(tmp_path):
    hutch = Hutch(tmp_path)

    async def story():
        steered = await hutch.change(set={"min_peaks": 20})
        await asyncio.gather(*map(hutch.restart, CONTROL + EDGES))
        await asyncio.sleep(8)
        assert (hutch.map.current.setup, len(await read_decisions(hutch.store))) == (steered.setup, 1)
        for false_peaks in 0.5, 0.25:
            hutch.edits, number = {"min_peaks": 6, "false_peaks": false_peaks}, hutch.map.current.number
            await asyncio.gather(*map(hutch.restart, EDGES))
            new = await hutch.settled(number)
            assert (new.setting, new.setup) == (
                steered.setting,
                replace(steered.setup, false_peaks=false_peaks),
            )

    hutch.run(story)


def test_an_edit_that_was_stopped_is_tried_again(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        slow_down_loading(monkeypatch, 3.0)
        hutch.edits = {"min_peaks": 20}
        await asyncio.gather(*map(hutch.restart, EDGES))
        outdated = await hutch.send(stop=True)
        assert (await hutch.send(stop=True, epoch=outdated.epoch)).status == "accepted"
        stopped = await hutch.settled(0)
        assert await hutch.reduced_by(0) == (True, 16)
        assert "beamloop steer reload=1" in await hutch.alarms("edge0")
        await hutch.settled(stopped.number)
        assert await hutch.reduced_by(0) == (True, 0)
        assert "reduction" not in await hutch.alarms("edge0")

    hutch.run(story)


def test_a_person_brings_an_edited_file_into_force_without_a_restart(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.write_mask(0)
    hutch.edits = {"mask": "mask.npy"}

    async def story():
        hutch.write_mask(32)
        assert "reload=1" in (await hutch.send(set={"reload": "yes"})).reason
        assert "Use `set`" in (await hutch.send(step={"reload": 1.0})).reason
        assert "reload" not in (await hutch.change(set={"reload": 1.0})).setting
        assert await hutch.reduced_by(0) == (True, 12)

    hutch.run(story)


@pytest.mark.parametrize("threads", [0, 1])
@pytest.mark.parametrize("disk", ["wiped", "rolled back"])
def test_a_node_with_an_old_disk_and_old_files_starts_with_the_settings_in_force_without_the_store(
    it, disk, threads
):
    hutch, world = it.hutch, it.hutch.world
    hutch.edits = {"min_peaks": 20}

    async def story():
        await asyncio.sleep(1)
        old = kept_by(hutch, "edge0")
        hutch.write_mask(32, EDGES[1:])
        hutch.edits = {"min_peaks": 6, "mask": "mask.npy"}
        await asyncio.gather(*map(hutch.restart, EDGES[1:]))
        await hutch.settled(0)
        for name in CONTROL:
            world.kill(name)
        await asyncio.gather(*map(hutch.restart, EDGES[1:]))
        hutch.edits = {"min_peaks": 20}
        if disk == "wiped":
            world.wipe("edge0")
            world.start("edge0")
        else:
            start_with(hutch, "edge0", old)
        await connect(it, ["edge0"], threads)
        assert await it.reduced() == (True, 12)

    hutch.run(story)


@pytest.mark.parametrize("silent_s", [0, 20])
def test_a_node_with_another_mask_keeps_every_frames_pixels_until_it_gets_the_stored_one(
    it, monkeypatch, silent_s
):
    hutch = it.hutch
    hutch.write_mask(32)
    hutch.edits = {"mask": "mask.npy"}

    async def trimmed(*_):
        await asyncio.sleep(silent_s)
        raise Unreachable("No node gave the batch.")

    async def story():
        hutch.write_mask(64, ["edge0"])
        with monkeypatch.context() as outage:
            outage.setattr("beamloop.edge.settings.earlier_reducers.fetch_file", trimmed)
            await hutch.restart("edge0")
            await connect(it, ["edge0"], 0)
            assert await it.reduced() == (False, 0)
            assert it.rows()[0]["pixel_bytes"]
            await asyncio.sleep(silent_s)
            assert "keep their pixels" in await hutch.alarms("edge0")
        await asyncio.sleep(silent_s + 3)
        assert await it.reduced() == (True, 12)

    hutch.run(story)


def test_a_broken_edit_ends_no_epoch_and_applies_once_it_is_mended(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.write_mask(0)
    hutch.edits = {"mask": "mask.npy"}

    async def story():
        for name in CONTROL:
            hutch.world.kill(name)
        hutch.write_mask(32)
        await asyncio.gather(*map(hutch.restart, EDGES))
        for name in EDGES:
            (tmp_path / name / "mask.npy").unlink()
        await asyncio.sleep(3)
        for name in CONTROL:
            hutch.world.start(name)
        await asyncio.sleep(15)
        assert await read_decisions(hutch.store) == []
        assert "There is no file" in await hutch.alarms("edge0")
        hutch.write_mask(32)
        await hutch.settled(hutch.map.current.number)
        assert await hutch.reduced_by(0) == (True, 12)

    hutch.run(story)


def test_a_node_that_missed_an_edit_of_release_0_4_takes_the_stores_word(it):
    """That release gave an edit a new digest and a first frame, but no order."""
    hutch = it.hutch

    async def story():
        await asyncio.sleep(1)
        old = kept_by(hutch, "edge0")
        hutch.edits = {"min_peaks": 20}
        await asyncio.gather(*map(hutch.restart, EDGES))
        await asyncio.sleep(1)
        new = kept_by(hutch, "edge0")
        for name in "agent0", "agent1", *EDGES:
            hutch.world.kill(name)
        hutch.edits = {}
        for name in EDGES:
            start_with(hutch, name, replace(old, order=new.order))
        await it.start()
        assert await it.reduced() == (True, 0)

    hutch.run(story)


@pytest.mark.parametrize("holder", ["node", "lane"])
@pytest.mark.parametrize("ahead", [0, 9])
def test_settings_of_another_past_give_way_to_the_agents(it, holder, ahead):
    hutch, world = it.hutch, it.hutch.world

    async def story():
        await asyncio.sleep(1)
        other = replace(kept_by(hutch, "edge0"), order=1 + ahead)
        epoch = await hutch.change(set={"min_peaks": 20})
        await asyncio.sleep(1)
        right = kept_by(hutch, "edge0")
        for name in CONTROL:
            world.kill(name)
        for name in EDGES:
            start_with(hutch, name, other)
        await it.start()
        assert await it.reduced() == (False, 16)
        for name in EDGES * (holder == "lane"):
            start_with(hutch, name, right)
        for name in CONTROL:
            world.start(name)
        await asyncio.sleep(10)
        assert (await it.reduced(), it.raw, hutch.map.current.setup) == ((True, 0), [], epoch.setup)
        assert [await hutch.reduced_by(number) for number in range(3)] == [(True, 0)] * 3

    hutch.frames += 100
    hutch.run(story)


def test_the_camera_length_that_the_cluster_file_replaces_is_known(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.edits = {"distance_mm": 120.0}

    async def story():
        with closing(Reducers(hutch.world.host("asker"), hutch.cluster.nodes("edge"))) as reducers:
            (digest,) = await reducers.survey(NO_NEWS)
            assert reducers.surveyed(digest).unused_clens_mm == pytest.approx((100.0,) * len(EDGES))

    hutch.run(story)


def test_a_step_starts_from_the_threshold_in_force_and_not_from_the_agents_file(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.edits = {"min_peaks": 20}

    async def story():
        assert (await hutch.change(step={"min_peaks": -2.0})).setup.min_peaks == 18

    hutch.run(story)


def test_the_warning_of_a_reload_is_not_copied_to_the_next_series(tmp_path):
    hutch = Hutch(tmp_path)

    async def story():
        epoch = await hutch.change(set={"reload": 1.0})
        assert "came into force" in " ".join(epoch.warnings)
        hutch.instrument.restart()
        await asyncio.sleep(1)
        assert not (await hutch.settled(epoch.number)).warnings

    hutch.run(story)
