"""A frame is reduced with the settings under which it was captured, whatever has happened since."""

import asyncio
import math

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.edge import trial_read
from beamloop.model.records import RowFlag
from beamloop.science import reducer
from tests.control.test_reduction import LATER, Hutch
from tests.edge.test_reducing_lanes import EDGES, Detector, spotted
from tests.science.frames import numbered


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
        (row["reduction"] == epoch.reduction, bool(row["flags"] & RowFlag.HIT), row["n_peaks"])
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
        assert await it.reduced() == (not agents, 0)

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
        assert (row["reduction"], row["n_peaks"]) == (old.reduction, 16)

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
        monkeypatch.setattr("beamloop.edge.recall.build", lambda _: 1 / 0)
        for name in EDGES:
            await it.hutch.restart(name)
        await it.start(threads=0)
        assert await late_rows(it, [old := closed_steady(it.hutch)[0]]) == [(False, False, 0)]
        assert it.rows()[old.end_frame - 1 - LATER]["pixel_bytes"]
        (info := numbered(1))["frame"] = new.first_frame
        it.lane.offer(new.run, info, spotted())
        await it.lane.flush()
        assert not it.rows()[new.first_frame - LATER]["pixel_bytes"]

    it.hutch.run(story)


def test_the_backlog_of_an_edit_that_no_agent_has_placed_keeps_its_pixels(it):
    async def story():
        await it.start(threads=0, window_s=60)
        await asyncio.sleep(0.5)
        for name in "agent0", "agent1", *EDGES:
            it.hutch.world.kill(name)
        it.hutch.edits = {"min_peaks": 20}
        it.offer(spotted())
        for name in EDGES:
            it.hutch.world.start(name)
        await it.lane.flush()
        await asyncio.sleep(15)
        it.offer(spotted())
        await it.lane.flush()
        assert [bool(it.rows()[frame]["pixel_bytes"]) for frame in (0, 1)] == [True, False]

    it.hutch.run(story)


@pytest.mark.xfail(strict=True, reason="Only an agent can say which frames were captured before an edit.")
@pytest.mark.parametrize(("late_s", "kept"), [(0, "n_peaks"), (20, "pixel_bytes")])
def test_a_hit_from_before_an_edit_that_no_agent_has_placed_stays_a_hit(it, late_s, kept):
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
        assert it.rows()[0][kept]

    it.hutch.run(story)


def test_records_outlast_an_outage_from_which_the_nodes_return_with_other_settings(it, monkeypatch):
    async def story():
        await it.start(window_s=1.0)
        monkeypatch.setattr("beamloop.edge.lane_reducer.fetch_setup", lambda *_: asyncio.Event().wait())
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
            monkeypatch.setattr(trial_read.sys, "executable", str(python))
        elif damage == "error":
            monkeypatch.setattr(reducer, "read_mask", lambda *_: 1 / 0)
        epoch = await hutch.change(id="bad", set={knob: name})
        assert (await hutch.decision("bad")).state == "failed" and name in epoch.warnings[0]
        assert await hutch.reduced_by(0) == (True, 16)

    hutch.run(story)


def test_files_can_be_tried_although_a_knob_has_no_upper_limit(tmp_path):
    cluster = Hutch(tmp_path).cluster
    instrument = replace(cluster.instrument, knobs={"jet_um": KnobConfig((0, math.inf))})
    trial_read.try_reading(replace(cluster, instrument=instrument, folder=str(tmp_path / "edge0")))
