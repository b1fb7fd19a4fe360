"""Data sets' folders, NXmx masters and the stream's intensities, from simulated hits and without a cluster."""

import asyncio
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from types import SimpleNamespace

import h5py
import msgspec
import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from beamloop.adapters.export.cxi import frames_in
from beamloop.adapters.export.data_set_files import withdraw_data_set, write_data_sets
from beamloop.adapters.export.epoch_files import write_files
from beamloop.adapters.export.folder import whole_file
from beamloop.adapters.export.helpers import Team
from beamloop.adapters.export.nxmx import Sensor, parse_sensor
from beamloop.adapters.export.pixel_flags import DEAD, SATURATED
from beamloop.adapters.export.render import Subject
from beamloop.adapters.export.run import _sensor_of, _write_newest_data_sets
from beamloop.adapters.export.scripts import crystfel_script, dials_script
from beamloop.adapters.export.source import Hits
from beamloop.adapters.export.time_series import Grouping, merge_groups
from beamloop.adapters.files import open_frames
from beamloop.adapters.snapshot import Snapshot
from beamloop.cli.main import main
from beamloop.config.file import read_cluster
from beamloop.control.epoch_map import EpochMap, map_writes
from beamloop.model.epochs import Epoch
from beamloop.model.exclusions import Exclusion
from beamloop.model.records import FRAME_INFO
from beamloop.model.tags import Tagging
from beamloop.net.real import RealHost
from beamloop.science.cell import Cell
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.science.geometry import read_geometry
from beamloop.science.indexing import Indexer
from beamloop.science.integration import Integrator
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site

SCENARIO = parse_scenario("""
    detector = { shape = [512, 512], pixel_mm = 0.25, modules = [2, 2] }
    sample = { hit_prob = 0.9, index_ok = [1, 1], all_reflections = true, d_min_a = 2.5 }
""")
CELL = Cell.from_space_group(SCENARIO.sample.cell, "P43212")
# Alignment, another distance, and then another sample and another delay. Each epoch has four hits.
SETTINGS = {}, {"jet_um": 3.0}, {"distance_mm": 333.0}, {"sample": "../b"}, {"delay_ms": 5.0}
EPOCHS = [
    Epoch(
        n,
        "steady",
        1,
        4 * n,
        4 * n + 4,
        {"sample": "a"} | it,
        cell=CELL.text(),
        tagging=Tagging(("off", "on"), "frame", (0, 1)),
    )
    for n, it in enumerate(SETTINGS)
]


@pytest.fixture(scope="module")
def exported(tmp_path_factory):
    site, folder = tmp_path_factory.mktemp("site"), tmp_path_factory.mktemp("export")
    addresses = (f"127.0.0.1:{port}" for port in count(20000, 2))
    nodes = scenario_nodes(SCENARIO, addresses)
    cluster = read_cluster(write_site(site, Secrets(SCENARIO, 1 << 24), nodes, next(addresses)))
    camera = Camera(Truth(SCENARIO), 1)
    geometry, truth = camera.sensor.geometry, camera.truth.frames(0, 30)
    images = camera.photons(truth[truth["crystals"] == 1][:4]).astype(np.float32)
    info, reducer, spots = np.zeros(1, FRAME_INFO), Reducer(geometry), []
    info["photon_ev"] = np.nan
    for image in images:
        peaks = reducer.reduce(1, image[None], info).details
        clear = peaks[(abs(peaks["fs"] - 128) < 100) & (abs(peaks["ss"] - 128) < 100)]
        spots.append(tuple(round(float(clear[clear["intensity"].argmax()][axis])) for axis in ("ss", "fs")))
        image[spots[-1]] = image[3, 3] = image[300] = np.nan
    images[:, spots[0][0], spots[0][1] + 2] = np.nan  # A dead pixel in the first hit's brightest peak.
    records = [reducer.reduce(1, image[None], info) for image in images]
    crystals = [Indexer(CELL).records(geometry.q(it.details["fs"], it.details["ss"])) for it in records]
    rows, peaks = (np.concatenate([getattr(it, name) for it in records]) for name in ("rows", "details"))
    pixels = np.frombuffer(b"".join(it.bulk for it in records), np.uint8)

    async def groups():
        yield Hits(rows, peaks, pixels, np.array([len(it) for it in crystals]), np.concatenate(crystals))

    for epoch in EPOCHS:
        rows["frame"] = range(epoch.first_frame, epoch.end_frame)
        subject = Subject(
            cluster, epoch, None, geometry.text(), True, True, most_peaks=len(peaks), flags=True
        )
        with ThreadPoolExecutor(1) as pool:
            asyncio.run(write_files(subject, groups(), folder, Team(pool, 1), id, id))
        (folder / f"{subject.stem}.cell").write_text(CELL.text())
    (folder / ".progress").mkdir()
    data_sets = write_data_sets(folder, EPOCHS, cluster.instrument, Sensor())
    return SimpleNamespace(**locals())


def test_an_earlier_data_set_gets_the_space_group_of_its_samples_newest_cell_file(exported, tmp_path):
    folder, lower = (
        shutil.copytree(exported.folder, tmp_path / "out"),
        CELL.text().replace("P 43 21 2", "P 4"),
    )
    (folder / "epoch_0004.cell").write_text(lower)
    epochs = [*EPOCHS[:4], replace(EPOCHS[4], cell=lower)]
    first, *_ = write_data_sets(folder, epochs, exported.cluster.instrument, None)
    assert "symmetry=4" in (first / "crystfel.sh").read_text().splitlines()


@pytest.mark.parametrize("group", ["P4(3)2(1)2", "C 1 2 1", "4"])
def test_a_stored_space_group_that_cannot_be_used_stops_no_data_set(exported, tmp_path, group):
    folder, wrong = (
        shutil.copytree(exported.folder, tmp_path / "out"),
        CELL.text().replace("P 43 21 2", group),
    )
    epochs = [*EPOCHS[:4], replace(EPOCHS[4], cell=wrong)]
    written = write_data_sets(folder, epochs, exported.cluster.instrument, None)
    assert len(written) == len(exported.data_sets)
    assert "symmetry=''" in (written[0] / "crystfel.sh").read_text().splitlines()


def test_a_data_set_is_named_by_its_delay_unless_an_earlier_release_has_named_it(exported, tmp_path):
    folder = shutil.copytree(exported.folder, tmp_path / "out")
    epochs = [*EPOCHS[:4], replace(EPOCHS[4], setting={"sample": "a", "pump_delay_ps": 0.25})]
    assert write_data_sets(folder, epochs, exported.cluster.instrument, None)[-1].name == "0004_a"
    shutil.rmtree(folder / "data_sets")
    *_, last = write_data_sets(folder, epochs, exported.cluster.instrument, None)
    assert last.name == "0004_a_pump_delay_ps_0.25"


def test_stepped_delays_are_merged_against_the_darks_of_them_all(exported, tmp_path):
    folder = shutil.copytree(exported.folder, tmp_path / "out")
    for number in range(3):
        with h5py.File(folder / f"epoch_{number:04d}.cxi", "r+") as file:
            file["entry_1/beamloop"].attrs["delay_ms"] = 1.0
    chosen = [folder / "data_sets" / name for name in ("0000_a", "0004_a")]
    groups = merge_groups(chosen, Grouping("delay_ms", dark="off"), "", id).groups
    assert [(it.name, it.tags) for it in groups] == [
        ("dark", ["off"]),
        ("delay_ms_1", ["on"]),
        ("delay_ms_5", ["on"]),
    ]
    assert groups[0].quality.crystals == sum(it.quality.crystals for it in groups[1:]) > 0


def test_a_data_set_lists_each_hit_once_with_its_tag_geometry_and_orientations(exported):
    assert [it.name for it in exported.data_sets] == ["0000_a", "0003__b", "0004_a"]
    folder = exported.data_sets[0]
    lines = {it.name: it.read_text().splitlines() for it in folder.glob("*.*")}
    hits = [f"../../epoch_000{epoch}.cxi //{event}" for epoch in range(3) for event in range(4)]
    assert (lines["hits.lst"], lines["geometry_1.lst"], lines["geometry_2.lst"]) == (hits, hits[:8], hits[8:])
    assert read_geometry(folder / "geometry_2.geom").distance_mm == 333 and "geometry_3.geom" not in lines
    assert lines["split.lst"] == [f"{hit} {tag}" for hit, tag in zip(hits, ["off", "on"] * 6, strict=True)]
    assert json.loads((folder / "data_set.json").read_text())["hits"] == {"off": 6, "on": 6}
    words = lines["orientations.sol"][0].split(" ")
    assert words[:2] + words[11:] == [*hits[0].split(), "0", "0", "tPc"]
    basis = np.linalg.inv(np.array(words[2:11], float).reshape(3, 3) / 10).T
    assert basis == pytest.approx(exported.crystals[0]["basis"][0], abs=1e-3)
    with (
        h5py.File(folder / "masters/tag_on/epoch_0001_master.h5") as on,
        h5py.File(exported.folder / "epoch_0001.nxs") as both,
    ):
        assert np.array_equal(on["entry/data/data"], both["entry/data/data"][1::2])


def test_a_master_has_the_counts_and_geometry_and_tells_saturated_pixels_from_dead_ones(exported):
    with h5py.File(exported.folder / "epoch_0000.nxs") as file:
        frames, mask = file["entry/data/data"][()], file["entry/instrument/detector/pixel_mask"][()]
    for frame, records, spot in zip(frames, exported.records, exported.spots, strict=True):
        expected = decompress(records.bulk, frame.shape)
        assert expected[spot] == expected[3, 3] == DEAD
        expected[spot] = SATURATED
        assert np.array_equal(frame, expected) and not mask[spot]
    assert mask[3, 3] and mask[300].all() and mask.astype(bool).mean() < 0.1
    fs, ss = np.random.default_rng(0).integers(0, 512, (2, 200))
    master = open_frames(exported.folder / "epoch_0000.nxs", None)
    read_back = master.own_geometry().supplied(exported.geometry.distance_mm, exported.geometry.photon_ev)
    assert read_back.q(fs, ss) == pytest.approx(exported.geometry.q(fs, ss), abs=1e-6)


def test_the_stream_has_the_integrators_intensities(exported):
    path, records = exported.folder / "epoch_0000.stream", exported.records[0]
    lines = path.read_text().split("Reflections measured after indexing\n")[1].split("End of")[0].splitlines()
    written = np.array([line.split()[:9] for line in lines[1:]], float)
    counts = decompress(records.bulk, exported.geometry.shape)
    found = Integrator(exported.geometry, CELL).integrate(counts, records.details, exported.crystals[0])
    own = found.take(np.array([0])).reflections
    assert len(written) > 50 and np.array_equal(written[:, :3], own["hkl"])
    expected = np.c_[own["intensity"], own["sigma"], own["background"], own["fs"] + 0.5, own["ss"] + 0.5]
    assert written[:, [3, 4, 6, 7, 8]] == pytest.approx(expected, abs=0.06)
    with read_stream(path) as stream:
        assert [len(chunk.crystals) for chunk in stream] == [len(it) for it in exported.crystals]


@pytest.mark.parametrize("script", [dials_script, lambda cell: crystfel_script(cell, ["geometry_1"], True)])
def test_a_script_without_a_space_group_asks_for_it(script, tmp_path):
    (path := tmp_path / "run.sh").write_text(script(Cell(60, 60, 90, 90, 90, 120, "hexagonal", "P", "c")))
    subprocess.run(["sh", "-n", path], check=True)
    done = subprocess.run(["sh", path], capture_output=True, text=True, check=False)
    assert done.returncode and "Give it as the first argument" in done.stderr


@pytest.mark.parametrize(
    ("group", "name"), [("P31", "3_H"), ("P3112", "312_H"), ("P3121", "321_H"), ("P63", "6")]
)
def test_crystfel_is_given_the_point_group_by_its_own_name(group, name):
    assert f"symmetry={name}\n" in crystfel_script(
        Cell.from_space_group((60, 60, 90, 90, 90, 120), group), [], False
    )


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("--format=cbf", "no format"),
        ("--format=nxmx --no-pixels", "need the pixels"),
        ("--format=nxmx --sensor=Si:450", "is no sensor"),
        ("--sensor=Si:0.45", "Add --format nxmx"),
    ],
)
def test_wrong_options_are_refused_at_once(options, words, capsys):
    with pytest.raises(SystemExit):
        main(["export", *options.split()])
    assert words in capsys.readouterr().err


def test_a_stretch_that_is_left_out_is_in_no_list_or_master_until_it_is_taken_back(exported):
    def files(*exclusions):
        folder = write_data_sets(exported.folder, EPOCHS, exported.cluster.instrument, Sensor(), exclusions)[
            0
        ]
        return {
            str(it.relative_to(folder)): it.stat().st_size if it.suffix == ".h5" else it.read_bytes()
            for it in folder.rglob("*.*")
        }

    whole, frames = files(), {0: (1, 3), 2: (8, 12)}
    less = files(Exclusion(1, frames, "nozzle clogged", "ben"))
    assert less["hits.lst"].splitlines() == [whole["hits.lst"].splitlines()[n] for n in (0, 3, 4, 5, 6, 7)]
    assert b"nozzle clogged" in less["data_set.json"]
    assert not [name for name in less if "epoch_0002" in name or "geometry_2" in name]
    assert files(Exclusion(1, frames, "nozzle clogged", "ben", taken_back=True)) == whole


def test_a_data_set_that_a_new_cell_joins_to_another_keeps_only_the_users_own_files(exported):
    def write(epochs):
        return write_data_sets(exported.folder, epochs, exported.cluster.instrument, Sensor())

    other = Cell.from_space_group((70, 70, 40, 90, 90, 90), "P4").text()
    apart = write([replace(EPOCHS[0], cell=other), *EPOCHS[1:]])[1]
    (apart / "merged.mtz").touch()
    assert apart.name == "0001_a" and apart not in write(EPOCHS)
    assert [it.name for it in apart.rglob("*")] == ["merged.mtz"]
    (apart / "merged.mtz").unlink()
    assert write(EPOCHS) == sorted(apart.parent.iterdir())


@pytest.mark.parametrize("noted", [True, False], ids=["noted", "written by 0.5.0"])
def test_the_users_files_stay_however_like_ours_they_are_named(exported, tmp_path, noted):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    folder = export / "data_sets/0000_a"
    if not noted:
        shutil.rmtree(export / ".progress/data_sets")
    copy = shutil.copytree(folder, folder.with_name("0000_a_mine"))
    names = "geometry_1_refined.geom", "geometry_1_best.lst", "geometry_3.geom", "masters/tag_on/mask.h5"
    own, copied = {folder / name for name in names}, {*copy.rglob("*")}
    for path in own:
        path.touch()
    write_data_sets(export, EPOCHS, exported.cluster.instrument, Sensor())
    assert own < {*folder.rglob("*.*")}
    withdraw_data_set(export, 0, EPOCHS)
    assert ({*folder.rglob("*.*")}, {*copy.rglob("*")}) == (own, copied)


def test_an_edited_file_and_one_whose_name_is_now_needed_are_kept(exported, tmp_path):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    folder = write_data_sets(export, EPOCHS[:1], exported.cluster.instrument, None)[0]
    for name in "crystfel.sh", "geometry_2.geom":
        (folder / name).write_text(name)
    withdraw_data_set(export, 0, EPOCHS)
    write_data_sets(export, EPOCHS, exported.cluster.instrument, None)
    assert (folder / "geometry_2.geom").read_text() == "geometry_2.geom"
    assert (folder / "crystfel_yours_1.sh").read_text() == "crystfel.sh"
    assert "geometry_3.geom" in (folder / "crystfel.sh").read_text()


def test_without_its_notes_an_export_keeps_edits_and_sets_nothing_else_aside(exported, tmp_path):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    folder, edited = export / "data_sets/0000_a", {"crystfel.sh", "geometry_1.geom"}
    for name in edited:
        (folder / name).write_text(name)
    shutil.rmtree(export / ".progress/data_sets")
    write_data_sets(export, EPOCHS, exported.cluster.instrument, Sensor())
    assert {it.read_text() for it in folder.glob("*_yours_*")} == edited


def test_without_its_notes_an_export_claims_no_script_that_it_would_not_have_written(exported, tmp_path):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    own = write_data_sets(export, EPOCHS, exported.cluster.instrument, None)[0] / "dials.sh"
    own.write_text("mine")
    shutil.rmtree(export / ".progress/data_sets")
    write_data_sets(export, EPOCHS, exported.cluster.instrument, None)
    assert own.read_text() == "mine"


@pytest.mark.parametrize("by_0_5", [False, True])
def test_a_folder_keeps_its_sensor_without_its_receipts(tmp_path, by_0_5):
    (progress := tmp_path / ".progress").mkdir()
    sensor = parse_sensor("CdTe:0.75")
    if by_0_5:
        (progress / "nxmx.json").write_bytes(msgspec.json.encode(sensor))
    assert _sensor_of(tmp_path, not by_0_5, sensor) == sensor
    shutil.rmtree(progress)
    assert _sensor_of(tmp_path, False, None) == sensor


def test_indexamajig_is_given_the_orientations_by_their_full_path(exported):
    """CrystFEL 0.12 looks for a relative one in the folder above."""
    script = (exported.data_sets[0] / "crystfel.sh").read_text()
    assert script.count('--fromfile-input-file="$PWD/orientations.sol"') == 2


def test_dials_is_told_of_rhombohedral_axes():
    assert "symmetry=R3:R\n" in dials_script(Cell.from_space_group((45, 45, 45, 102, 102, 102), "R 3"))
    assert "symmetry=R3\n" in dials_script(Cell.from_space_group((70, 70, 60, 90, 90, 120), "H 3"))


def test_a_slow_export_writes_the_data_sets_by_the_map_of_its_end(exported, tmp_path, monkeypatch):
    async def scan(*_):
        return map_writes(EPOCHS, None)

    monkeypatch.setattr("beamloop.adapters.snapshot._scan", scan)
    (early := EpochMap()).apply(map_writes(EPOCHS[:1], None), None)
    at_start = Snapshot(RealHost("export"), exported.cluster, early, {}, due=True)
    export = shutil.copytree(exported.folder, tmp_path / "export")
    _sensor_of(export, True, None)  # Another export has asked for masters meanwhile.
    folder = asyncio.run(_write_newest_data_sets(at_start, export))[0]
    assert list(folder.glob("masters/*/*.h5"))
    assert json.loads((folder / "data_set.json").read_text())["epochs"] == [0, 1, 2]


def test_both_scripts_pass_the_polarisation_on(exported, tmp_path):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    folder = write_data_sets(export, EPOCHS, exported.cluster.instrument, Sensor(), polarisation=0.05)[0]
    assert "polarization_fraction=0.05\n" in (folder / "dials.sh").read_text()
    assert "--polarisation=horiz5" in (folder / "crystfel.sh").read_text().split()


def test_a_cell_that_happens_to_have_more_symmetry_is_not_merged_twinned():
    def script(beta, group="P 1 21 1"):
        return crystfel_script(
            Cell.from_space_group((40, 50, 60, 90, beta, 90), group), ["geometry_1"], False
        )

    assert "-y 2_uab --operator=-h,-k,l " in script(90)
    assert "--operator" not in script(100) and "twinned" not in script(100)
    assert "would be twinned" in script(90, "P 1")


def test_a_master_has_the_times_and_offsets_that_nxmx_requires(exported, tmp_path):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    epochs = [replace(it, frame_times=((it.first_frame, 1.8e9),)) for it in EPOCHS]
    (known := EpochMap()).apply(map_writes(epochs, None), None)
    snapshot = Snapshot(RealHost("export"), exported.cluster, known, {}, due=None)
    _sensor_of(export, True, None)
    asyncio.run(_write_newest_data_sets(snapshot, export))
    with h5py.File(export / "epoch_0000.nxs") as file:
        start, end = (file["entry"][it].asstr()[()] for it in ("start_time", "end_time_estimated"))
        assert "2027-01-15T08:00:00" < start < end < "2027-01-15T08:00:01"
        assert "offset" in file["entry/instrument/detector/module_0000/module_offset"].attrs


def test_an_export_that_ends_after_its_cxi_file_leaves_no_stream_of_other_events(
    exported, tmp_path, monkeypatch
):
    @contextmanager
    def without_streams(path):
        with whole_file(path) as unfinished:
            yield unfinished
            if path.suffix == ".stream":
                raise InterruptedError

    monkeypatch.setattr("beamloop.adapters.export.epoch_files.whole_file", without_streams)
    for ending in "cxi", "stream":
        shutil.copy(exported.folder / f"epoch_0000.{ending}", tmp_path / f"epoch_0004.{ending}")
    with ThreadPoolExecutor(1) as pool, pytest.raises(InterruptedError):
        asyncio.run(write_files(exported.subject, exported.groups(), tmp_path, Team(pool, 1), id, id))
    assert frames_in(tmp_path / "epoch_0004.cxi")[0] == 16 and not (tmp_path / "epoch_0004.stream").exists()


@pytest.mark.parametrize("suffix", ["1", "001", "20270109"])
def test_the_users_copy_of_an_epoch_is_in_no_data_set(exported, tmp_path, suffix):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    for ending in "cxi", "stream":
        shutil.copy(export / f"epoch_0000.{ending}", export / f"epoch_0000_{suffix}.{ending}")
    folder = write_data_sets(export, EPOCHS, exported.cluster.instrument, None)[0]
    assert len((folder / "hits.lst").read_text().splitlines()) == 12


@pytest.mark.parametrize("noted", [True, False])
@pytest.mark.parametrize("left_out", [{}, {0: (0, 4)}])
def test_an_edited_master_or_list_is_kept_where_no_script_reads_it(exported, tmp_path, noted, left_out):
    export, mask = (
        shutil.copytree(exported.folder, tmp_path / "export"),
        "entry/instrument/detector/pixel_mask",
    )
    folder = export / "data_sets/0000_a"
    with h5py.File(master := folder / "masters/tag_on/epoch_0000_master.h5", "r+") as file:
        file[mask][100] = 256
    (folder / "hits.lst").write_text("mine")
    if not noted:
        shutil.rmtree(export / ".progress/data_sets")
    write_data_sets(export, EPOCHS, exported.cluster.instrument, Sensor(), [Exclusion(1, left_out, "", "")])
    with h5py.File(master.with_stem("epoch_0000_master_yours_1")) as file:
        assert (file[mask][100] == 256).all()
    assert master.exists() != bool(left_out) and "/*_master.h5" in (folder / "dials.sh").read_text()
    assert (folder / "hits_yours_1.lst").read_text() == "mine"


@pytest.mark.parametrize("noted", [True, False])
@pytest.mark.parametrize("text", ["# mine", "{}"])
def test_facts_that_were_edited_into_something_else_stop_no_export(exported, tmp_path, noted, text):
    export = shutil.copytree(exported.folder, tmp_path / "export")
    (folder := export / "data_sets/0000_a").joinpath("data_set.json").write_text(text)
    if not noted:
        shutil.rmtree(export / ".progress/data_sets")
    withdraw_data_set(export, 0, EPOCHS)
    assert not (folder / "hits.lst").exists() and (folder / "data_set_yours_1.json").read_text() == text


@pytest.mark.parametrize(
    ("given_in", "last_given"), [(UNSET, "P43212"), (len(EPOCHS) - 1, "P43212"), (len(EPOCHS) - 2, "P422")]
)
def test_an_export_takes_the_later_of_a_reindexing_and_a_new_cell_file(
    exported, tmp_path, given_in, last_given
):
    first, other = (Cell.from_space_group(SCENARIO.sample.cell, it).text() for it in ("P4", "P422"))
    epochs = [
        replace(it, superseded=((it.indexing, first),), cell_given_in=given_in) for it in EPOCHS[:-1]
    ] + [replace(EPOCHS[-1], cell=other)]
    export = shutil.copytree(exported.folder, tmp_path / "export")
    folder = write_data_sets(export, epochs, exported.cluster.instrument, Sensor())[0]
    assert f"symmetry={last_given}\n" in (folder / "dials.sh").read_text()
