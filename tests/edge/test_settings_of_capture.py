"""A frame is reduced with the settings under which it was captured, whatever has happened since."""

import asyncio
import math
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.control.reduction import KEY, Reduction
from beamloop.control.store import open_store
from beamloop.edge.lane import Lane
from beamloop.edge.settings import file_check, in_force
from beamloop.model.records import RowFlag
from beamloop.science import reducer
from tests.control.test_reduction import LATER, Hutch, slow_down_loading
from tests.edge.test_reducing_lanes import EDGES, Detector, spotted
from tests.science.frames import hit_peaks, numbered


@pytest.fixture
def it(tmp_path, monkeypatch):
    return Detector(tmp_path, monkeypatch)


@pytest.mark.parametrize("threads", [0, 1])
def test_frames_that_come_late_keep_the_threshold_of_their_epoch(it, threads):
    async def story():
        await it.start(threads=threads)
        new = await it.hutch.change(set={"min_peaks": 20})
        old = it.hutch.map.epochs[0]
        last, first = old.end_frame - 1, new.first_frame
        for frames in [last - 1], [first + 1], [last, first]:
            (info := numbered(len(frames)))["frame"] = frames
            it.lane.offer(old.run, info, np.concatenate([spotted()] * len(frames)))
        await it.lane.flush()
        rows = it.rows()
        for frame, epoch in (last - 1, old), (last, old), (first, new), (first + 1, new):
            row = rows[frame - LATER]
            assert (row["reduction"], bool(row["flags"] & RowFlag.HIT)) == (epoch.reduction, epoch is old)

    it.hutch.run(story)
    assert len(it.raw) == (2 if threads else 4)


async def late_rows(it, epochs):
    """Offers the last frame of each epoch, in one block. Returns for each: its epoch's version, a hit, its peaks."""
    (info := numbered(len(epochs)))["frame"] = frames = [epoch.end_frame - 1 for epoch in epochs]
    it.lane.offer(epochs[0].run, info, np.concatenate([spotted()] * len(frames)))
    await it.lane.flush()
    rows = [it.rows()[frame - LATER] for frame in frames]
    return [
        (row["reduction"] == epoch.reduction, bool(row["flags"] & RowFlag.HIT), hit_peaks(row))
        for row, epoch in zip(rows, epochs, strict=True)
    ]


def closed_steady(hutch):
    return [it for it in hutch.map.epochs if it.kind == "steady" and it.end_frame]


@pytest.mark.parametrize("threads", [0, 1])
@pytest.mark.parametrize("restarted", [False, True])
def test_frames_keep_their_settings_through_many_changes_and_a_restart_of_every_node(it, threads, restarted):
    async def story():
        await asyncio.sleep(0.5)
        for bad_rows, change in (
            (32, {"mask": "mask.npy"}),
            (0, {"min_peaks": 8}),
            (64, {"mask": "mask.npy"}),
        ):
            if bad_rows:
                it.hutch.write_mask(bad_rows)  # The second overwrites the first.
            await it.hutch.change(set=change)
            await asyncio.sleep(0.5)
        await it.hutch.change(set={"min_peaks": 20})
        for name in EDGES * restarted:
            await it.hutch.restart(name)
        await it.start(threads=threads)
        peaks = [(True, True, 16), (True, True, 12), (True, True, 12), (True, True, 8)]
        assert await late_rows(it, closed_steady(it.hutch)) == peaks

    it.hutch.run(story)


@pytest.mark.parametrize("agents", [[], ["agent0", "agent1"]], ids=["noticed", "unnoticed"])
def test_frames_from_before_an_edit_of_the_cluster_file_keep_their_threshold(it, agents):
    async def story():
        await it.start(threads=0)
        await asyncio.sleep(0.5)
        await it.hutch.change(set={"jet_um": 1.0})
        it.hutch.edits = {"min_peaks": 20}
        for name in agents:
            it.hutch.world.kill(name)
        for name in EDGES:
            await it.hutch.restart(name)
        assert await late_rows(it, closed_steady(it.hutch)[:1]) == [(True, True, 16)]
        assert await it.reduced() == (True, 16 if agents else 0)

    it.hutch.run(story)


@pytest.mark.parametrize("apart_s", [0, 15])
def test_a_backlog_from_the_outage_of_an_edit_keeps_the_threshold_of_the_epoch_that_gets_it(it, apart_s):
    async def story():
        world, hutch = it.hutch.world, it.hutch
        await it.start(threads=0, window_s=60)
        await asyncio.sleep(0.5)
        for name in EDGES:
            world.kill(name)
        hutch.edits = {"min_peaks": 20}
        await asyncio.sleep(3)
        old = hutch.map.current
        (info := numbered(1))["frame"] = frame = hutch.map.watermark.frame + 10_000
        it.lane.offer(old.run, info, spotted())
        for name in EDGES:
            world.start(name)
            await asyncio.sleep(apart_s * (name == EDGES[0]))
        await it.lane.flush()
        await hutch.settled(old.number)
        assert frame < hutch.map.epochs[old.number].end_frame
        row = it.rows()[frame - LATER]
        assert (row["reduction"], hit_peaks(row)) == (old.reduction, 16)

    it.hutch.run(story)


@pytest.mark.parametrize("change", [{"min_peaks": 20}, {"mask": "mask.npy"}])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_frames_from_before_a_restart_keep_their_settings_though_the_store_is_away(it, change, fault):
    async def story():
        await asyncio.sleep(0.5)
        it.hutch.write_mask(112)
        await it.hutch.change(set=change)
        await asyncio.sleep(0.5)
        getattr(it.hutch.world, fault)("store0")
        for name in EDGES:
            await it.hutch.restart(name)
        await it.start(threads=0)
        assert await late_rows(it, closed_steady(it.hutch)) == [(True, True, 16)]

    it.hutch.run(story)


def test_a_frame_whose_settings_cannot_be_had_is_saved_with_its_pixels(it, monkeypatch):
    async def story():
        await asyncio.sleep(0.5)
        new = await it.hutch.change(set={"min_peaks": 20})
        await asyncio.sleep(0.5)
        monkeypatch.setattr("beamloop.edge.settings.earlier_reducers.build", lambda _: 1 / 0)
        for name in EDGES:
            await it.hutch.restart(name)
        await it.start(threads=0)
        old = closed_steady(it.hutch)[0]
        assert await late_rows(it, [old]) == [(False, False, 0)]
        assert it.rows()[old.end_frame - 1 - LATER]["pixel_bytes"]
        for frame, keeps_pixels in (old.end_frame - 2, True), (new.first_frame, False):
            (info := numbered(1))["frame"] = frame
            it.lane.offer(new.run, info, spotted(0))
            await it.lane.flush()
            assert bool(it.rows()[frame - LATER]["pixel_bytes"]) == keeps_pixels

    it.hutch.run(story)


@pytest.mark.parametrize("late_s", [0, 20])
def test_a_hit_from_before_an_edit_that_no_agent_has_placed_stays_a_hit(it, late_s):
    async def story():
        world = it.hutch.world
        await it.start(threads=0, window_s=60)
        await asyncio.sleep(0.5)
        for name in "agent0", "agent1", *EDGES:
            world.kill(name)
        it.offer(spotted())
        world.pause("lane")
        it.hutch.edits = {"min_peaks": 20}
        for name in EDGES:
            world.start(name)
        await asyncio.sleep(late_s)
        world.resume("lane")
        await it.lane.flush()
        assert hit_peaks(it.rows()[0]) and it.rows()[0]["pixel_bytes"]

    it.hutch.run(story)


def with_spots(count):
    """Of its 16 spots, the frame has so many."""
    pixels = spotted()
    for spot in range(count, 16):
        row, column = 16 + 32 * (spot // 4), 12 + 32 * (spot % 4)
        pixels[0, row : row + 2, column : column + 2] = 0
    return pixels


async def edit_without_agents(it, **edits):
    for name in "agent0", "agent1", *EDGES:
        it.hutch.world.kill(name)
    it.hutch.edits = edits
    for name in EDGES:
        it.hutch.world.start(name)
    await asyncio.sleep(30)


@pytest.mark.parametrize("lane", ["raw", "reducing", "new"])
@pytest.mark.parametrize(("before", "after"), [(6, 14), (14, 6)])
def test_the_settings_in_force_apply_until_an_agent_commits_an_edit_and_blanks_keep_no_pixels(
    it, lane, before, after
):
    it.hutch.edits = {"min_peaks": before}

    async def offered():
        it.lane.offer(1, numbered(4, LATER + it.offered), np.concatenate([*map(with_spots, (16, 10, 0, 12))]))
        it.offered += 4
        await it.lane.flush()
        return np.array([it.rows()[frame] for frame in range(it.offered - 4, it.offered)])

    async def story():
        if lane != "new":
            await it.start(threads=int(lane == "reducing"))
        await asyncio.sleep(0.5)
        await edit_without_agents(it, min_peaks=after)
        if lane == "new":
            await it.start()
        rows = await offered()
        assert hit_peaks(rows).tolist() == ([16, 0, 0, 0] if before == 14 else [16, 10, 0, 12])
        assert (rows["pixel_bytes"] > 0).tolist() == [True, True, False, True]  # No agent is heard.
        assert set(rows["reduction"].tolist()) == {it.hutch.map.current.reduction}
        assert bool(it.raw) == (lane == "raw")
        it.hutch.world.start("agent0")
        await asyncio.sleep(5)
        it.raw.clear()
        rows = await offered()
        assert hit_peaks(rows).tolist() == ([16, 0, 0, 0] if after == 14 else [16, 10, 0, 12])
        assert (rows["pixel_bytes"] > 0).tolist() == [True, after == 6, False, True]
        assert set(rows["reduction"].tolist()) == {it.hutch.map.current.reduction}
        assert bool(it.raw) == (lane == "raw")

    it.hutch.run(story)


@pytest.mark.parametrize("new_lane", [False, True])
def test_a_lane_gives_the_old_threshold_to_a_frame_from_before_an_edit_that_it_is_offered_late(it, new_lane):
    async def story():
        if not new_lane:
            await it.start()
        await asyncio.sleep(0.5)
        for name in EDGES:
            it.hutch.world.kill(name)
        it.hutch.edits = {"min_peaks": 20}
        for name in EDGES:
            it.hutch.world.start(name)
        await asyncio.sleep(5)
        if new_lane:
            await it.start()
        assert await late_rows(it, closed_steady(it.hutch)) == [(True, True, 16)]
        assert await it.reduced() == (True, 0)

    it.hutch.run(story)


def test_while_an_edit_is_unplaced_and_the_old_settings_cannot_be_had_blanks_keep_their_pixels(
    it, monkeypatch
):
    async def story():
        await it.start(threads=0)
        await asyncio.sleep(0.5)
        monkeypatch.setattr("beamloop.edge.settings.earlier_reducers.build", lambda _: 1 / 0)
        await edit_without_agents(it, min_peaks=20)
        assert await it.reduced() == (False, 0)
        assert it.rows()[0]["pixel_bytes"]

    it.hutch.run(story)


def test_frames_of_another_detector_are_taken_before_an_agent_has_placed_its_geometry(it):
    async def story():
        await it.start()
        await asyncio.sleep(0.5)
        for name in EDGES:
            (path := it.hutch.folder / name / "g").write_text(
                path.read_text().replace("ss = 127", "ss = 255")
            )
        await edit_without_agents(it)
        it.offer(spotted())
        it.offer(np.concatenate([spotted()] * 2, axis=1))
        await it.lane.flush()
        assert [hit_peaks(it.rows()[frame]) for frame in (0, 1)] == [16, 32]

    it.hutch.run(story)


def test_records_outlast_an_outage_from_which_the_nodes_return_with_other_settings(it, monkeypatch):
    async def story():
        await it.start(window_s=1.0)
        monkeypatch.setattr(
            "beamloop.edge.sending.lane_reducer.fetch_setup", lambda *_: asyncio.Event().wait()
        )
        for name in EDGES:
            it.hutch.world.kill(name)
            it.hutch.world.disks[name].sync_s = 0.01
        it.hutch.edits = {"min_peaks": 6}
        for step in range(400):
            if step == 300:
                for name in EDGES:
                    it.hutch.world.start(name)
            it.offer(spotted())
            await asyncio.sleep(0.02)
        await it.lane.flush()

    it.hutch.run(story)
    assert not [frame for frame in it.lost if frame < 300]


@pytest.mark.parametrize(("threads", "wiped"), [(0, False), (1, True)])
def test_nodes_that_start_without_the_store_do_not_undo_what_was_steered(it, threads, wiped):
    it.hutch.edits = {"min_peaks": 20}

    async def story():
        world = it.hutch.world
        await it.start(threads=threads)
        await it.hutch.change(set={"min_peaks": 6})
        await asyncio.sleep(0.5)
        for name in "store0", "agent0", "agent1", *EDGES:
            (world.wipe if wiped else world.kill)(name)
        for name in EDGES:
            world.start(name)
        await asyncio.sleep(3)
        assert await it.reduced() == (True, 16)

    it.hutch.run(story)


@pytest.mark.parametrize("damage", ["calibration", "mask", "huge mask", "crash", "error"])
def test_a_steered_file_that_cannot_be_read_fails_the_command_and_ends_no_node(tmp_path, monkeypatch, damage):
    hutch, folders = Hutch(tmp_path), [tmp_path / name for name in EDGES]
    hutch.write_mask(8)
    knob, name = ("calibration", "c.npz") if damage == "calibration" else ("mask", "mask.npy")
    for folder in folders:
        ones = np.ones((1, 128, 128), "f4")
        np.savez_compressed(folder / "c.npz", pedestal=0 * ones, gain=ones, photon_energy_ev=9000.0)
        data = bytearray((folder / name).read_bytes())
        if damage == "huge mask":
            data = data.replace(b"(128, 128), }" + b" " * 12, b"(128000000, 128000000), }")
        elif damage in ("calibration", "mask"):
            at, bit = (62, 2) if damage == "calibration" else (8, 64)
            data[at] ^= bit
        (folder / name).write_bytes(data)

    async def story():
        if damage == "crash":
            (python := tmp_path / "python").write_text("#!/bin/sh\nkill -KILL $$\n")
            python.chmod(0o755)
            monkeypatch.setattr(file_check.sys, "executable", str(python))
        elif damage == "error":
            monkeypatch.setattr(reducer, "read_mask", lambda *_: 1 / 0)
        epoch = await hutch.change(id="bad", set={knob: name})
        assert (await hutch.decision("bad")).state == "failed" and name in epoch.warnings[0]
        assert await hutch.reduced_by(0) == (True, 16)

    hutch.run(story)


def test_files_can_be_tried_although_a_knob_has_no_upper_limit(tmp_path):
    cluster = Hutch(tmp_path).cluster
    instrument = replace(cluster.instrument, knobs={"jet_um": KnobConfig((0, math.inf))})
    file_check.try_reading(replace(cluster, instrument=instrument, folder=str(tmp_path / "edge0")))


@pytest.mark.parametrize("armed_again", [False, True])
def test_an_agent_that_returns_places_an_edit_beyond_the_frames_of_its_absence(it, armed_again):
    async def story():
        hutch = it.hutch
        await it.start(threads=0)
        await asyncio.sleep(0.5)
        await edit_without_agents(it, min_peaks=20)
        run, frame = hutch.map.watermark.run, hutch.map.watermark.frame + 1000
        if armed_again:
            hutch.instrument.restart()
        hutch.world.start("agent0")
        await asyncio.sleep(5)
        (info := numbered(1))["frame"] = frame
        it.lane.offer(run, info, spotted())
        await it.lane.flush()
        assert hit_peaks(it.rows()[frame - LATER]) == 16

    it.hutch.run(story)


@pytest.mark.parametrize(
    "absence",
    [
        "paused",
        "paused, and nobody tells it",
        "restarted, and nobody tells it",
        "cut off from control",
        "cut off from control, from the first frame",
    ],
)
def test_a_node_that_has_missed_a_change_stores_no_hit_as_a_blank(it, monkeypatch, absence):
    world, control = it.hutch.world, ["store0", "agent0", "agent1"]
    it.hutch.edits = {"min_peaks": 20}

    async def story():
        await asyncio.sleep(1)
        it.lane = Lane(host := world.host("lane"), [it.hutch.cluster.named("edge2")], threads=0)
        host.spawn(it.lane.run())
        assert await it.reduced() == (True, 0)
        if "cut off" in absence:
            world.partition(control, ["edge2"])
        else:
            (world.pause if "paused" in absence else world.kill)("edge2")
        await it.hutch.change(set={"min_peaks": 6})
        for name in control * ("nobody" in absence):
            world.kill(name)
        slow_down_loading(monkeypatch, 3.0)
        await asyncio.sleep(0.06 * (absence == "cut off from control"))
        it.offer(spotted())
        if "cut off" not in absence:
            (world.resume if "paused" in absence else world.start)("edge2")
        for _ in range(20):
            it.offer(spotted())
            await asyncio.sleep(0.2)
        await it.lane.flush()
        assert [hit_peaks(it.rows()[frame]) for frame in range(1, 22)] == [16] * 21

    it.hutch.run(story)


def test_a_node_that_starts_before_all_others_asks_again_what_it_has_missed(it):
    world = it.hutch.world
    it.hutch.edits = {"min_peaks": 20}

    async def story():
        await asyncio.sleep(1)
        world.kill("edge2")
        await it.hutch.change(set={"min_peaks": 6})
        for name in "store0", "agent0", "agent1", "edge0", "edge1":
            world.kill(name)
        world.start("edge2")
        await asyncio.sleep(20)
        world.start("edge0")
        await asyncio.sleep(2)
        it.lane = Lane(host := world.host("lane"), [it.hutch.cluster.named("edge2")], threads=0)
        host.spawn(it.lane.run())
        assert (await it.reduced())[1] == 16

    it.hutch.run(story)


@pytest.mark.parametrize("lane", ["running", "new", "new, and hears only that node"])
@pytest.mark.parametrize("change", ["edited", "steered"])
def test_no_lane_goes_back_for_a_node_that_has_missed_a_change_and_starts_without_the_store(it, change, lane):
    hutch, world = it.hutch, it.hutch.world
    hutch.edits = {"min_peaks": 20}

    async def story():
        await it.start()
        await asyncio.sleep(1)
        world.kill("edge0")
        if change == "steered":
            await hutch.change(set={"min_peaks": 6})
        else:
            hutch.edits = {"min_peaks": 6}
            await asyncio.gather(hutch.restart("edge1"), hutch.restart("edge2"))
            await asyncio.sleep(2)
            hutch.edits = {"min_peaks": 20}
        for name in "store0", "agent0", "agent1":
            world.kill(name)
        world.start("edge0")
        if lane != "running":
            nodes = hutch.cluster.nodes("edge")[: 1 if "only" in lane else None]
            it.lane = Lane(host := world.host("another lane"), nodes)
            host.spawn(it.lane.run())
        for _ in range(50):
            it.offer(spotted())
            await asyncio.sleep(0.1)
        await it.lane.flush()
        assert [hit_peaks(it.rows()[frame]) for frame in range(50)] == [16] * 50

    hutch.run(story)


@pytest.mark.parametrize("last", [20, 24])
@pytest.mark.parametrize("absent", ["edge0", "lane"])
def test_frames_keep_their_settings_though_a_node_or_lane_has_missed_two_changes(it, absent, last):
    hutch, world = it.hutch, it.hutch.world
    hutch.edits = {"min_peaks": 20}

    async def story():
        await it.start(threads=int(absent == "lane"))
        await asyncio.sleep(1)
        others = [name for name in world.hosts if name != absent]
        world.partition([absent], others) if absent == "lane" else world.pause(absent)
        await asyncio.sleep(5)
        for min_peaks in 6, last:
            await hutch.change(set={"min_peaks": min_peaks})
            await asyncio.sleep(1)
        world.heal() if absent == "lane" else world.resume(absent)
        await asyncio.sleep(10)
        assert await late_rows(it, closed_steady(hutch)[1:]) == [(True, True, 16)]

    hutch.run(story)


@pytest.mark.parametrize("nodes", [EDGES, EDGES[::-1], EDGES[2:]], ids=["first", "last", "only the last"])
@pytest.mark.parametrize(("before", "after"), [(6, 20), (20, 6)])
def test_a_lane_loses_no_hit_of_either_epoch_while_edited_nodes_restart_one_by_one(it, nodes, before, after):
    it.hutch.edits = {"min_peaks": before}

    async def story():
        it.lane = Lane(host := it.hutch.world.host("lane"), [*map(it.hutch.cluster.named, nodes)])
        host.spawn(it.lane.run())
        await it.lane.ready()
        it.hutch.edits = {"min_peaks": after}
        for name, min_peaks in zip(EDGES, (before, after, after), strict=True):
            await it.hutch.restart(name)
            await asyncio.sleep(10)
            assert await it.reduced() == (True, 16 * (min_peaks < 16))

    it.hutch.run(story)


def test_the_first_frame_of_an_edits_epoch_gets_its_threshold(it):
    it.hutch.edits = {"min_peaks": 20}

    async def story():
        await it.start()
        it.hutch.edits, old = {"min_peaks": 6}, it.hutch.map.current
        await it.hutch.restart("edge0")
        await asyncio.sleep(10)
        it.hutch.world.kill("edge1")
        it.hutch.world.start("edge1")
        await it.hutch.until(lambda: it.hutch.map.current.number > old.number)
        assert (await it.reduced())[1] == 16

    it.hutch.run(story)


@pytest.mark.parametrize("changes", [{}, {"order": 9}])
def test_what_a_node_has_heard_from_others_gives_way_to_the_agent(it, monkeypatch, changes):
    """The store's answer is late, or with `changes` it is from another past."""
    hutch = it.hutch

    async def story():
        await it.start(threads=0)
        await asyncio.sleep(1)
        stored = await open_store(hutch.world.host("reader"), hutch.cluster).get(KEY)
        stale = msgspec.json.encode(replace(msgspec.json.decode(stored, type=Reduction), **changes))

        async def late(_):
            await asyncio.sleep(0.9 * in_force.ASK_WITHIN_S)
            return stale

        monkeypatch.setattr(in_force, "open_store", lambda *_: Mock(get=late))
        hutch.edits = {"min_peaks": 20}
        await asyncio.gather(*map(hutch.restart, EDGES))
        await asyncio.sleep(10)
        assert await it.reduced() == (True, 0)

    hutch.run(story)


@pytest.mark.parametrize("threads", [0, 1])
def test_an_edit_that_the_agent_cannot_commit_is_not_placed(it, threads):
    hutch = it.hutch

    async def story():
        await it.start(threads=threads)
        await asyncio.sleep(1)
        old = hutch.map.current
        hutch.world.kill("store0")
        await asyncio.sleep(1)
        hutch.edits = {"min_peaks": 20}
        await asyncio.gather(*map(hutch.restart, EDGES))
        await asyncio.sleep(10)
        assert (await it.reduced())[1] == 16
        hutch.world.start("store0")
        await hutch.settled(old.number)
        await asyncio.sleep(2)
        assert await it.reduced() == (True, 0)

    hutch.run(story)


def test_no_edit_begins_while_the_store_hangs(it):
    hutch = it.hutch
    hutch.edits = {"min_peaks": 20}

    async def story():
        await it.start()
        await asyncio.sleep(1)
        old = hutch.map.current
        hutch.world.pause("store0")
        hutch.edits = {"min_peaks": 6}
        await asyncio.gather(*map(hutch.restart, EDGES))
        await asyncio.sleep(10)
        resumed_at = hutch.world.now()
        hutch.world.resume("store0")
        assert hutch.times(await hutch.settled(old.number))[0] > resumed_at - 0.5

    hutch.run(story)


def test_a_node_that_has_missed_the_second_of_two_edits_without_a_frame_between_them_finds_it(it):
    hutch = it.hutch

    async def story():
        await asyncio.sleep(1)
        hutch.instrument.end()
        await asyncio.sleep(2)
        for min_peaks, names in (20, EDGES), (6, EDGES[1:]):
            hutch.edits = {"min_peaks": min_peaks}
            hutch.world.kill("edge0")
            await asyncio.gather(*map(hutch.restart, EDGES[1:]))
            if "edge0" in names:
                hutch.world.start("edge0")
            await asyncio.sleep(3)
        for name in "store0", "agent0", "agent1":
            hutch.world.kill(name)
        hutch.edits = {"min_peaks": 20}
        hutch.world.start("edge0")
        await asyncio.sleep(5)
        await it.start()
        assert (await it.reduced())[1] == 16

    hutch.run(story)
