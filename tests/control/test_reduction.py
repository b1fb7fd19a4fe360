"""Live changes of mask and thresholds, on real edge nodes with the real reducer."""

import asyncio

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.reduction import Reduction
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.edge.settings.detector_files import DetectorFiles
from beamloop.model.records import FRAME_INFO, Kind
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.science import reducer
from beamloop.science.calibration import Calibration
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import follow
from tests.control.bench import RATE_HZ, Bench
from tests.science.frames import hit_peaks

GEOMETRY = """photon_energy = 9000
clen = 0.1
res = 2500
adu_per_photon = 1
p/min_fs = 0
p/max_fs = 127
p/min_ss = 0
p/max_ss = 127
p/corner_x = -64
p/corner_y = -64
p/fs = +1.0x
p/ss = +1.0y
"""
LATER = 10**9  # A frame that is captured after every change.


class Hutch(Bench):
    """Each edge node has a folder of its own, as on separate machines."""

    def __init__(self, folder, **instrument):
        super().__init__(**instrument)
        self.folder, self.frames, self.edits = folder, LATER, {}
        for node in self.cluster.nodes("edge"):
            (folder / node.name).mkdir()
            (folder / node.name / "g").write_text(GEOMETRY)

    async def edge(self, host, cluster, node):
        detector = replace(cluster.detector, **self.edits)
        await edge.run(host, replace(cluster, detector=detector, folder=str(self.folder / node.name)), node)

    async def restart(self, name):
        self.world.kill(name)
        self.world.start(name)
        await asyncio.sleep(1)

    def write_mask(self, bad_rows, names=("edge0", "edge1", "edge2")):
        mask = np.zeros((128, 128), bool)
        mask[:bad_rows] = True
        for name in names:
            np.save(self.folder / name / "mask.npy", mask)

    async def reduced_by(self, number, photons=200):
        """Whether a frame with four spots in each quarter of its rows gets the epoch's version, and its hit's peaks."""
        nodes, host = self.cluster.nodes("edge"), self.world.host("client")
        pixels, info = np.zeros((1, 128, 128), np.uint16), np.zeros(1, FRAME_INFO)
        for row in range(16, 128, 32):
            for column in range(12, 128, 32):
                pixels[0, row : row + 2, column : column + 2] = photons
        self.frames += 1
        info["frame"] = self.frames
        lane = Lane(host, [nodes[number]], 0, 5.0)
        sending = host.spawn(lane.run())
        lane.offer(1, info, pixels)
        async for delivery in follow(host, nodes[number], BatchSet(), [Kind.FRAMES]):
            for _, records in delivery.batches:
                if records.rows["frame"][0] == self.frames:
                    sending.cancel()
                    row = records.rows[0]
                    return row["reduction"] == self.map.current.reduction, hit_peaks(row)
        return None

    def seconds_between(self, old_number, new):
        return (new.first_frame - self.map.epochs[old_number].end_frame) / RATE_HZ

    async def alarms(self, name):
        caller = Caller(self.world.host("client"), self.cluster.named(name).address)
        return " ".join((await caller.call(HealthRequest(), Health, timeout_s=1)).alarms)


def test_a_change_opens_an_epoch_once_every_live_node_uses_it_and_a_node_that_was_down_follows(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.write_mask(64)

    async def story():
        assert await hutch.reduced_by(0) == (True, 16)
        hutch.world.kill("edge2")
        assert (await hutch.change(set={"mask": "mask.npy"})).setting["mask"] == "mask.npy"
        assert [await hutch.reduced_by(0), await hutch.reduced_by(1)] == [(True, 0), (True, 0)]
        await hutch.change(step={"min_peaks": -6})
        hutch.world.start("edge2")
        await asyncio.sleep(0.5)
        assert [await hutch.reduced_by(2), await hutch.reduced_by(0)] == [(True, 8), (True, 8)]
        await hutch.change(set={"jet_um": 1.0})
        hutch.write_mask(32)
        await hutch.change(set={"mask": "mask.npy"})
        assert await hutch.reduced_by(1) == (True, 12)
        await hutch.change(set={"mask": "none"})
        assert await hutch.reduced_by(1) == (True, 16)
        versions = [epoch.reduction for epoch in hutch.map.epochs if epoch.kind == "steady"]
        assert [versions.index(version) for version in versions] == [0, 1, 2, 2, 4, 5]

    hutch.run(story)


@pytest.mark.parametrize(
    ("odd_one", "complaint"),
    [("absent", "edge1: There is no file"), ("other", "different files"), ("garbage", "edge1: ")],
)
def test_a_file_that_one_node_cannot_match_changes_nothing_anywhere(tmp_path, odd_one, complaint):
    hutch = Hutch(tmp_path)
    hutch.write_mask(64, ["edge0", "edge2"])
    if odd_one == "other":
        hutch.write_mask(10, ["edge1"])
    elif odd_one == "garbage":
        (tmp_path / "edge1/mask.npy").write_text("no mask")

    async def story():
        before = hutch.map.current.reduction
        epoch = await hutch.change(id="bad", set={"mask": "mask.npy"})
        assert epoch.reduction == before and "mask" not in epoch.setting
        assert complaint in epoch.warnings[0]
        assert (await hutch.decision("bad")).state == "failed"
        assert await hutch.reduced_by(0) == (True, 16)
        hutch.write_mask(32)
        assert (await hutch.change(set={"mask": "mask.npy"})).reduction != before
        assert await hutch.reduced_by(0) == (True, 12)

    hutch.run(story)


def test_a_node_whose_file_was_replaced_goes_on_with_the_one_in_force(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.write_mask(32)

    async def story():
        await hutch.change(set={"mask": "mask.npy"})
        hutch.world.kill("edge1")
        hutch.write_mask(10, ["edge1"])
        hutch.world.start("edge1")
        await asyncio.sleep(0.5)
        assert await hutch.reduced_by(1) == (True, 12)
        assert "differ from the epoch's" in await hutch.alarms("edge1")
        hutch.write_mask(32, ["edge1"])
        await asyncio.sleep(3)
        assert await hutch.reduced_by(1) == (True, 12)
        assert "reduction" not in await hutch.alarms("edge1")

    hutch.run(story)


def slow_down_loading(monkeypatch, load_s):
    loaded = DetectorFiles.load
    ready_at = {}

    async def slowly(self, wanted, *kept):
        if wanted.order:
            now = self._host.now()
            await asyncio.sleep(ready_at.setdefault((self, wanted.order), now + load_s) - now)
        return await loaded(self, wanted, *kept)

    monkeypatch.setattr(DetectorFiles, "load", slowly)


@pytest.mark.parametrize("slow", ["loading", "store"])
def test_the_old_epoch_keeps_the_frames_that_are_taken_while_a_change_is_loaded_and_committed(
    tmp_path, monkeypatch, slow
):
    hutch = Hutch(tmp_path, readback_lag_s=0.1)

    async def story():
        await asyncio.sleep(1)
        old = hutch.map.current
        if slow == "loading":
            slow_down_loading(monkeypatch, 3.0)
        else:
            hutch.world.network.extra_delay_s["store0"] = 0.06
        racers = await asyncio.gather(*(hutch.send(set={"min_peaks": 20.0 + n}) for n in range(3)))
        assert sorted(reply.status for reply in racers) == ["accepted", "rejected", "rejected"]
        if slow == "loading":
            await asyncio.sleep(2)
            assert "is outdated" in (await hutch.send(set={"jet_um": 1.0})).reason
            assert (hutch.map.current, await hutch.reduced_by(0)) == (old, (True, 16))
        new = await hutch.settled(old.number)
        assert await hutch.reduced_by(0) == (True, 0)
        assert new.number == old.number + 2 and new.reduction != old.reduction
        assert hutch.seconds_between(old.number, new) < 0.1 + 0.08

    hutch.run(story)


def test_a_change_can_be_stopped_while_it_loads(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        old = hutch.map.current
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(id="change", set={"min_peaks": 20.0})
        await asyncio.sleep(1)
        outdated = await hutch.send(stop=True)
        assert (await hutch.send(stop=True, epoch=outdated.epoch)).status == "accepted"
        new = await hutch.settled(old.number)
        assert (new.setting, new.reduction) == (old.setting, old.reduction)
        assert (await hutch.decision("change")).state == "failed"
        assert await hutch.reduced_by(0) == (True, 16)

    hutch.run(story)


@pytest.mark.parametrize("victim", ["edge", "agent"])
def test_a_node_that_falls_silent_during_a_load_does_not_lengthen_the_transition(
    tmp_path, monkeypatch, victim
):
    hutch = Hutch(tmp_path)

    async def story():
        name = "edge1" if victim == "edge" else await hutch.active_agent()
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(set={"min_peaks": 20.0})
        hutch.world.pause(name)
        new = await hutch.settled(0)
        assert hutch.seconds_between(0, new) < 0.08
        hutch.world.resume(name)
        await asyncio.sleep(4)
        assert [await hutch.reduced_by(number) for number in range(3)] == [(True, 0)] * 3

    hutch.run(story)


@pytest.mark.parametrize("down_at_first", [False, True])
def test_a_node_that_restarts_during_a_load_switches_with_the_others(tmp_path, monkeypatch, down_at_first):
    hutch = Hutch(tmp_path)

    async def story():
        slow_down_loading(monkeypatch, 3.0)
        if down_at_first:
            hutch.world.kill("edge1")
        await hutch.send(set={"min_peaks": 20.0})
        await asyncio.sleep(1)
        await hutch.restart("edge1")
        await hutch.settled(0)
        assert await hutch.reduced_by(1) == (True, 0)

    hutch.run(story)


def test_a_node_that_loaded_early_and_then_restarted_loads_again_before_the_transition(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        hutch.world.kill("edge0")
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(set={"min_peaks": 20.0})
        await asyncio.sleep(2)
        await hutch.restart("edge0")
        await asyncio.sleep(0.5)
        await hutch.restart("edge1")
        new = await hutch.settled(0)
        assert hutch.seconds_between(0, new) < 0.08
        assert [await hutch.reduced_by(number) for number in range(3)] == [(True, 0)] * 3

    hutch.run(story)


@pytest.mark.parametrize("change", [{"min_peaks": 20.0}, {"mask": "absent.npy"}])
def test_the_frames_of_an_outage_during_a_load_stay_in_the_old_epoch(tmp_path, monkeypatch, change):
    hutch = Hutch(tmp_path, readback_lag_s=0.3)

    async def story():
        slow_down_loading(monkeypatch, 1.5)
        await hutch.send(set=change)
        await asyncio.sleep(0.3)
        for name in (names := ["agent0", "agent1"]):
            hutch.world.kill(name)
        await asyncio.sleep(2)
        for name in names:
            hutch.world.start(name)
        new = await hutch.settled(0)
        assert hutch.seconds_between(0, new) < 0.3 + 0.08

    hutch.run(story)


def test_a_stop_does_not_wait_for_a_load(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        slow_down_loading(monkeypatch, 10.0)
        await hutch.send(set={"min_peaks": 20.0})
        hutch.instrument.move_s = 100.0
        hutch.instrument.turn("jet_um", 100.0)
        await asyncio.sleep(0.5)
        await hutch.send(id="halt", stop=True)
        await asyncio.sleep(0.05)
        assert hutch.instrument.actuations == [("halt", {})]
        assert "min_peaks" not in (await hutch.settled(0)).setting
        await hutch.change(set={"min_peaks": 20.0})
        assert await hutch.reduced_by(0) == (True, 0)

    hutch.run(story)


def test_an_old_stop_does_not_end_the_epoch_that_grows_during_a_load(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        stops = [hutch.command(stop=True), hutch.command(stop=True)]
        await hutch.steering.submit(stops[0])
        epoch = await hutch.change(set={"jet_um": 1.0}, decisions=1)
        slow_down_loading(monkeypatch, 3.0)
        await hutch.send(set={"min_peaks": 20.0})
        assert [(await hutch.steering.submit(stop)).status for stop in stops] == ["rejected"] * 2
        await asyncio.sleep(1)
        assert hutch.map.current == epoch

    hutch.run(story)


def test_settings_that_are_edited_during_a_load_do_not_reach_the_growing_epoch(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)

    async def story():
        old = hutch.map.current
        slow_down_loading(monkeypatch, 8.0)
        await hutch.send(set={"lone_pixels": 1.0})
        hutch.edits = {"min_peaks": 20}
        for number in range(3):
            await hutch.restart(f"edge{number}")
            assert (hutch.map.current, await hutch.reduced_by(number)) == (old, (True, 16))
        setup = (await hutch.settled(old.number)).setup
        assert (setup.min_peaks, setup.lone_pixels, await hutch.reduced_by(0)) == (20, True, (True, 0))

    hutch.run(story)


def test_a_commit_that_outlasts_the_time_limit_still_switches_the_nodes_first(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path, move_timeout_s=2.0)

    async def story():
        slow_down_loading(monkeypatch, 1.0)
        await hutch.send(set={"min_peaks": 20.0})
        await asyncio.sleep(0.9)
        hutch.world.pause("store0")
        await asyncio.sleep(2)
        hutch.world.resume("store0")
        assert not (await hutch.settled(0)).warnings
        assert await hutch.reduced_by(0) == (True, 0)

    hutch.run(story)


def test_a_threshold_does_not_wait_for_the_lag_that_an_earlier_move_announced(tmp_path):
    hutch = Hutch(tmp_path)
    read = hutch.instrument.read
    hutch.instrument.read = lambda: replace(read(), lag_s=1.0)

    async def story():
        await asyncio.sleep(2)
        moved = await hutch.change(set={"jet_um": 5.0})
        assert hutch.times(moved)[0] >= hutch.instrument.motions[0].ended + 1.0
        sent_at = hutch.world.now()
        assert hutch.times(await hutch.change(set={"min_peaks": 20}))[0] < sent_at + 0.5

    hutch.run(story)


@pytest.mark.parametrize("edit", ["threshold", "mask file", "steered mask file"])
def test_settings_that_are_edited_between_restarts_never_share_an_epoch_with_the_old(tmp_path, edit):
    hutch = Hutch(tmp_path)
    hutch.write_mask(0)
    hutch.edits = {"mask": "mask.npy"} if edit == "mask file" else {}

    async def story():
        if edit == "steered mask file":
            await hutch.change(set={"mask": "mask.npy"})
        old, n_peaks = hutch.map.current, 0 if edit == "threshold" else 12
        await hutch.restart("edge0")
        assert await hutch.reduced_by(0) == (True, 16)
        hutch.edits |= {"min_peaks": 20} if edit == "threshold" else {}
        hutch.write_mask(32)
        await hutch.restart("edge0")
        assert [await hutch.reduced_by(0), await hutch.reduced_by(2)] == [(True, 16)] * 2
        assert hutch.map.current == old
        await hutch.restart("edge1")
        new = hutch.map.current
        assert (new.number, new.kind, new.setting) == (old.number + 2, "steady", old.setting)
        assert new.warnings[0].startswith("reduction: ")
        assert await hutch.reduced_by(0) == (True, n_peaks)
        assert await hutch.reduced_by(2) == (True, n_peaks)
        await hutch.restart("edge2")
        assert await hutch.reduced_by(2) == (True, n_peaks)
        assert hutch.map.current == new

    hutch.run(story)


def test_nodes_that_start_without_the_store_catch_up_and_open_no_epoch(tmp_path):
    hutch = Hutch(tmp_path)

    async def story():
        epoch = await hutch.change(set={"min_peaks": 20.0})
        hutch.world.partition(["store0"], ["edge0", "edge1", "edge2"])
        await asyncio.gather(*map(hutch.restart, ["edge0", "edge1", "edge2"]))
        assert [await hutch.reduced_by(number) for number in range(3)] == [(True, 0)] * 3
        assert hutch.map.current == epoch

    hutch.run(story)


def test_a_calibration_is_changed_live(tmp_path):
    hutch = Hutch(tmp_path)

    def calibrate(adu_per_photon, rows=128):
        flat = np.ones((1, rows, 128))
        for name in ("edge0", "edge1", "edge2"):
            Calibration(0 * flat, adu_per_photon / 9 * flat, 9000).save(tmp_path / name / "gains.npz")

    async def story():
        calibrate(1, rows=64)
        assert "(64, 128)" in (await hutch.change(set={"calibration": "gains.npz"})).warnings[0]
        assert await hutch.reduced_by(0) == (True, 16)
        calibrate(2000)
        assert not (await hutch.change(set={"calibration": "gains.npz"})).warnings
        assert [await hutch.reduced_by(0), await hutch.reduced_by(1, 60_000)] == [(True, 0), (True, 16)]
        calibrate(2)
        await hutch.change(set={"calibration": "gains.npz"})
        assert [await hutch.reduced_by(number) for number in range(3)] == [(True, 16)] * 3
        assert len({epoch.reduction for epoch in hutch.map.epochs}) == 3

    hutch.run(story)


@pytest.mark.parametrize("after_s", [0.0, 0.004, 0.008, 0.012])
def test_a_successor_finishes_the_change(tmp_path, after_s):
    hutch = Hutch(tmp_path)

    async def story():
        active, before = await hutch.active_agent(), hutch.map.current.number
        await hutch.send(set={"min_peaks": 20.0})
        await asyncio.sleep(after_s)
        hutch.world.kill(active)
        epoch = await hutch.settled(before)
        assert epoch.reduction != hutch.map.epochs[before].reduction
        assert [await hutch.reduced_by(number) for number in range(3)] == [(True, 0)] * 3

    hutch.run(story)


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"mask": "../mask.npy"}, "in or below"),
        ({"calibration": "/calibration.npz"}, "in or below"),
        ({"mask": 3.0}, "name of a file"),
        ({"min_peaks": 0.0}, "from 1 to 4096"),
        ({"min_peaks": 2.5}, "whole number"),
        ({"false_peaks": 9.0}, "a quarter"),
        ({"lone_pixels": 2.0}, "0 or 1"),
        ({"min_peaks": 5.0, "jet_um": 1.0}, "of their own"),
    ],
)
def test_a_value_that_the_cluster_file_would_not_take_is_rejected(change, reason):
    bench = Bench()

    async def story():
        assert reason in (await bench.send(set=change)).reason

    bench.run(story)


@pytest.mark.parametrize("stop_after_s", [0.0, 0.1])
def test_a_stopped_change_says_whether_it_was_made_and_a_knob_turned_meanwhile_is_warned_of(
    tmp_path, stop_after_s
):
    hutch = Hutch(tmp_path)

    async def story():
        before = hutch.map.current.number
        await hutch.send(id="change", set={"min_peaks": 16})
        hutch.instrument.turn("jet_um", 9.0)
        await asyncio.sleep(stop_after_s)
        assert (await hutch.send(epoch=before + 1, stop=True)).status == "accepted"
        epoch = await hutch.settled(before)
        assert (await hutch.decision("change")).state == (
            "settled" if "min_peaks" in epoch.setting else "failed"
        )
        assert [warning[:28] for warning in epoch.warnings] == ["readback: jet_um was changed"]

    hutch.run(story)


def test_a_knob_turned_during_a_change_gets_a_readback_warning(tmp_path):
    hutch = Hutch(tmp_path)

    async def story():
        before = hutch.map.current.number
        await hutch.send(set={"min_peaks": 16})
        hutch.instrument.turn("jet_um", 9.0)
        assert (await hutch.settled(before)).warnings == ("readback: jet_um was changed to 9 by hand.",)

    hutch.run(story)


@pytest.fixture
def colliding(monkeypatch):
    """Digests that differ only above the 16 bits of a row."""
    digest = reducer._digest
    monkeypatch.setattr(reducer, "_digest", lambda *settings: digest(*settings) | 0xFFFF)


def test_a_node_that_missed_changes_stays_out_of_verdicts_even_if_the_digests_collide(tmp_path, colliding):
    """Its first record after a change is made with the old settings. Its partner then tells it of the new."""
    hutch = Hutch(tmp_path)
    hutch.write_mask(32)

    async def story():
        await hutch.change(set={"min_peaks": 5.0})
        hutch.world.partition(["edge2"], ["agent0", "agent1", "store0"])
        for change, stale in ({"mask": "mask.npy"}, 16), ({"min_peaks": 6.0}, 12):
            await hutch.change(set=change)
            assert [await hutch.reduced_by(0), await hutch.reduced_by(2)] == [(True, 12), (False, stale)]
            hutch.world.kill(active := await hutch.active_agent())
            hutch.world.start(active)
            await asyncio.sleep(3)
        await hutch.restart("edge2")
        assert await hutch.reduced_by(2) == (True, 12)
        hutch.world.heal()
        await asyncio.sleep(3)
        assert await hutch.reduced_by(2) == (True, 12)
        assert len({epoch.reduction for epoch in hutch.map.epochs}) == 4

    hutch.run(story)


def test_an_edit_whose_digest_collides_gets_a_version_of_its_own(tmp_path, colliding):
    hutch = Hutch(tmp_path)

    async def story():
        hutch.edits = {"min_peaks": 20}
        await hutch.restart("edge0")
        assert [await hutch.reduced_by(0), await hutch.reduced_by(2)] == [(True, 16)] * 2
        await hutch.restart("edge1")
        assert [await hutch.reduced_by(0), await hutch.reduced_by(2)] == [(True, 0)] * 2
        assert hutch.map.current.reduction != hutch.map.epochs[0].reduction

    hutch.run(story)


def test_settings_that_were_stored_without_versions_keep_theirs():
    stored = msgspec.json.decode(b'{"changes": {}, "order": 3, "digest": 196613}', type=Reduction)
    assert [stored.version_of(digest) for digest in (196613, 5, 7)] == [5, 6, 7]
