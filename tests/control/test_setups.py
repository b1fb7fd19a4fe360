"""An epoch keeps its geometry, cell, mask, calibration and thresholds. With real reducers, in virtual time."""

import asyncio
import io
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.export.transitions import geometry_known
from beamloop.config.instrument import KnobConfig
from beamloop.control import epoch_map
from beamloop.control.reduction import Reducers
from beamloop.edge.settings.in_force import InForce
from beamloop.ledger.counting.frame_classifier import reader_for
from beamloop.model.records import Author, Kind
from beamloop.science.calibration import Calibration
from beamloop.science.cell import Cell
from beamloop.storage import files
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow
from tests.control import bench
from tests.control.test_reduction import GEOMETRY, Hutch

EDGES = ("edge0", "edge1", "edge2")
SHIFTED = GEOMETRY.replace("corner_x = -64", "corner_x = -69")
LYSOZYME, THAUMATIN = Cell(79, 79, 38).text(), Cell(58, 58, 150).text()


def write(hutch, name, text):
    for edge in EDGES:
        (hutch.folder / edge / name).write_text(text)


def corners(hutch, known=None):
    """Of each steady epoch, as a ledger without any file reads it."""
    known, reader = known or hutch.map, reader_for(hutch.cluster)
    reader.geometries = known.geometries
    return [reader.geometry_of(it).panels[0].corner[0] for it in known.epochs if it.kind == "steady"]


def test_a_geometry_is_changed_live_and_named_by_its_content(tmp_path):
    hutch = Hutch(tmp_path)
    write(hutch, "shifted.geom", SHIFTED)
    write(hutch, "copy.geom", f"; The same, with a comment.\r\n{GEOMETRY}")

    async def story():
        first = hutch.map.current
        shifted = await hutch.change(set={"geometry": "shifted.geom"})
        assert (shifted.setting["geometry"], shifted.warnings) == ("shifted.geom", ())
        assert await hutch.reduced_by(2) == (True, 16)
        await hutch.change(set={"jet_um": 1.0})
        back = await hutch.change(set={"geometry": "copy.geom"})
        assert corners(hutch) == [-64, -69, -69, -64]
        assert first.setup == back.setup != shifted.setup and len(hutch.map.geometries) == 2

    hutch.run(story)


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (None, "Cannot read the geometry"),
        ("a = 79 A", "new.geom"),
        (GEOMETRY.replace("max_fs = 127", "max_fs = 255"), "the detector's have 128 x 128"),
        (GEOMETRY.replace("clen = 0.1\n", ""), "gives no camera length"),
    ],
    ids=["absent", "no geometry", "another detector", "incomplete"],
)
def test_a_geometry_that_cannot_serve_changes_nothing(tmp_path, text, complaint):
    hutch = Hutch(tmp_path)
    if text:
        write(hutch, "new.geom", text)

    async def story():
        assert "must be a geometry" in (await hutch.send(set={"geometry": "none"})).reason
        epoch = await hutch.change(id="bad", set={"geometry": "new.geom"})
        assert complaint in epoch.warnings[0] and "geometry" not in epoch.setting
        assert (await hutch.decision("bad")).state == "failed"
        assert corners(hutch) == [-64, -64] and await hutch.reduced_by(0) == (True, 16)

    hutch.run(story)


def test_an_edited_geometry_takes_effect_only_where_an_epoch_begins(tmp_path):
    hutch = Hutch(tmp_path)

    async def story():
        write(hutch, "g", SHIFTED)
        await hutch.change(set={"jet_um": 1.0})
        await hutch.restart("edge0")
        assert corners(hutch) == [-64, -64]
        await hutch.restart("edge1")
        assert corners(hutch) == [-64, -64, -69] and await hutch.reduced_by(2) == (True, 16)
        write(hutch, "g", GEOMETRY)
        epoch = await hutch.change(set={"min_peaks": 14.0})
        assert corners(hutch) == [-64, -64, -69, -69] and epoch.setup.min_peaks == 14
        epoch = await hutch.change(set={"mask": "none"})
        assert corners(hutch) == [-64, -64, -69, -69, -64]
        assert "geometry file had been edited" in epoch.warnings[0]

    hutch.run(story)


def test_all_of_it_is_archived_and_outlasts_its_files_the_store_and_the_edge_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "PIECE_BYTES", 50_000)
    hutch, flat = Hutch(tmp_path, archives=2), np.ones((1, 128, 128))
    hutch.write_mask(32)
    write(hutch, "shifted.geom", SHIFTED)
    for name in EDGES:
        Calibration(3 * flat, 2 * flat, 9000).save(tmp_path / name / "gains.npz")

    async def story():
        world, host = hutch.world, hutch.world.host("client")
        await hutch.change(set={"geometry": "shifted.geom", "mask": "mask.npy", "calibration": "gains.npz"})
        last = await hutch.change(set={"false_peaks": 0.5})
        for name in EDGES:
            shutil.rmtree(tmp_path / name)
        for name in ("store0", "agent0", "agent1"):
            world.wipe(name)
            world.start(name)
        await asyncio.sleep(10)
        known = epoch_map.EpochMap()
        known.apply(await hutch.store.scan(epoch_map.PREFIX), None)
        setup = known.epochs[last.number].setup
        assert corners(hutch, known)[:3] == [-64, -69, -69] and setup.false_peaks == 0.5
        for name in EDGES:
            world.kill(name)
        for archive in hutch.cluster.nodes("archive"):
            log = LogClient(host, [archive])
            mask, calibration = [
                np.load(io.BytesIO(await files.fetch_file(log, name, known.files[name])))
                for name in (setup.files["mask.npy"], setup.files["calibration.npz"])
            ]
            assert mask[:32].all() and not mask[32:].any()
            assert (calibration["pedestal"] == 3).all() and (calibration["gain"] == 2).all()
        pieces = 0
        async for delivery in follow(host, archive, BatchSet(), [Kind.CONTROL_LOG]):
            pieces += sum(records.run == Author.EDGE for _, records in delivery.batches)
            if delivery.caught_up:
                break
        assert pieces == sum(map(len, known.files.values())) == 4  # No file was stored a second time.

    hutch.run(story)


def test_no_epoch_opens_under_a_mask_that_could_not_be_stored(tmp_path):
    hutch = Hutch(tmp_path)
    hutch.write_mask(32)

    async def story():
        before = hutch.map.current
        for name in EDGES:
            hutch.world.disks[name].capacity_bytes = sum(hutch.world.disks[name].sizes().values()) + 12_000
        await hutch.send(set={"mask": "mask.npy"})
        await asyncio.sleep(3)
        assert not any(epoch.setup.files for epoch in hutch.map.epochs)
        assert hutch.map.current.reduction == before.reduction
        for name in EDGES:
            hutch.world.disks[name].capacity_bytes = 1 << 40
        assert (await hutch.settled(before.number)).setup.files["mask.npy"] in hutch.map.files

    hutch.run(story)


def test_epochs_of_an_earlier_release_keep_the_geometry_that_is_found_at_the_upgrade(tmp_path, monkeypatch):
    hutch = Hutch(tmp_path)
    write(hutch, "shifted.geom", SHIFTED)

    async def store_nothing(*_):
        return None

    monkeypatch.setattr(Reducers, "store", store_nothing)

    async def story():
        assert hutch.map.current.setup is None
        monkeypatch.undo()
        assert (await hutch.settled(hutch.map.current.number)).warnings == ()
        await hutch.change(set={"geometry": "shifted.geom"})
        assert corners(hutch) == [-64, -64, -69]

    hutch.run(story)


@pytest.mark.parametrize("how", ["command", "hand", "command to a new agent"])
def test_a_sample_remembers_its_cell(tmp_path, how):
    hutch = bench.Bench(agents=1)
    hutch.cluster = replace(hutch.cluster, folder=str(tmp_path))
    (tmp_path / "c").write_text(LYSOZYME)

    async def mount(sample):
        if how == "hand":
            hutch.instrument.turn("sample", sample)
            return await hutch.settled(hutch.map.current.number)
        if how != "command":
            hutch.world.kill("agent0")
            hutch.world.start("agent0")
            await asyncio.sleep(1)
        return await hutch.change(set={"sample": sample})

    async def story():
        await hutch.change(set={"sample": "thaumatin"}, cell=THAUMATIN)
        assert [(await mount(it)).cell for it in ("lysozyme", "thaumatin")] == [LYSOZYME, THAUMATIN]
        await hutch.change(set={"sample": "thaumatin"}, cell=(corrected := Cell(57, 57, 150).text()))
        assert [(await mount(it)).cell for it in ("lysozyme", "thaumatin")] == [LYSOZYME, corrected]

    hutch.run(story)


def test_a_new_sample_may_have_no_cell_and_the_others_keep_theirs(tmp_path):
    hutch = Hutch(tmp_path, more_knobs={"sample": KnobConfig(lag_s=0.0)})

    async def story():
        await hutch.change(set={"sample": "thaumatin"}, cell=THAUMATIN)
        assert not (await hutch.change(set={"sample": "new"}, cell="none")).has_cell
        assert (await hutch.change(set={"sample": "thaumatin"})).cell == THAUMATIN
        assert not (await hutch.change(set={"sample": "new"})).has_cell

    hutch.run(story)


def test_a_transition_has_a_geometry_only_if_the_detector_stood_still(tmp_path, monkeypatch):
    monkeypatch.setitem(bench.START, "distance_mm", 100.0)
    hutch = Hutch(tmp_path, more_knobs={"distance_mm": KnobConfig((50.0, 300.0))})
    write(hutch, "shifted.geom", SHIFTED)

    def known_before(epoch):
        transition = hutch.map.epochs[epoch.number - 1]
        assert transition.kind == "transition"
        return geometry_known(transition, hutch.map, hutch.cluster.instrument)

    async def story():
        assert known_before(await hutch.change(set={"dilution": 2.0}))
        assert known_before(await hutch.change(set={"min_peaks": 14.0}))
        assert not known_before(await hutch.change(set={"distance_mm": 120.0}))
        assert not known_before(await hutch.change(set={"geometry": "shifted.geom"}))
        number = hutch.map.current.number
        hutch.instrument.turn("distance_mm", 130.0)
        await asyncio.sleep(hutch.instrument.move_s)
        hutch.instrument.turn("distance_mm", 120.0)
        back = await hutch.settled(number)
        assert back.setting["distance_mm"] == 120 and not known_before(back)
        assert known_before(await hutch.change(set={"jet_um": 2.0}))

    hutch.run(story)


def test_a_run_that_begins_during_start_up_has_the_edited_geometry_in_every_steady_epoch(
    tmp_path, monkeypatch
):
    hutch = Hutch(tmp_path)

    ask_around = InForce.ask_around

    async def slowly(self):
        await asyncio.sleep(2)
        return await ask_around(self)

    async def story():
        monkeypatch.setattr(InForce, "ask_around", slowly)
        for name in ("agent0", "agent1", *EDGES):
            hutch.world.kill(name)
        write(hutch, "g", SHIFTED)
        hutch.instrument.restart()
        for name in ("agent0", "agent1", *EDGES):
            hutch.world.start(name)
            last_ready_at = hutch.world.now() + 2
            await asyncio.sleep(0.2)
        await asyncio.sleep(8)
        names = {
            epoch.setup.geometry for epoch in hutch.map.epochs if (epoch.run, epoch.kind) == (2, "steady")
        }
        assert corners(hutch)[-1] == -69 and names == {hutch.map.current.setup.geometry}
        earlier = [epoch for epoch in hutch.map.epochs[:-1] if epoch.run == 2]
        assert not any(geometry_known(epoch, hutch.map, hutch.cluster.instrument) for epoch in earlier)
        assert hutch.times(hutch.map.current)[0] < last_ready_at + 0.15

    hutch.run(story)


@pytest.mark.parametrize("deleted", [False, True])
def test_a_threshold_keeps_the_mask_in_force_whatever_has_become_of_its_file(tmp_path, deleted):
    hutch = Hutch(tmp_path)
    paths = [tmp_path / node.name / "m.npy" for node in hutch.cluster.nodes("edge")]

    async def story():
        for path in paths:
            np.save(path, np.eye(128, dtype=bool))
        masked = (await hutch.change(set={"mask": "m.npy"})).setup
        for path in paths:
            path.unlink() if deleted else np.save(path, np.eye(128, k=5, dtype=bool))
        setup = (await hutch.change(set={"min_peaks": 14.0})).setup
        await asyncio.sleep(10)
        assert (setup.min_peaks, setup.files) == (14, masked.files) and hutch.map.current.setup == setup

    hutch.run(story)
