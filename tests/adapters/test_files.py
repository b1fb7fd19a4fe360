"""Frame files in, and exported files out."""

import csv
import json
import subprocess
import sys

import h5py
import hdf5plugin
import msgspec
import numpy as np
import pytest

from beamloop.adapters.export.tables import write_csv, write_report
from beamloop.adapters.files import open_frames
from beamloop.adapters.files.cbf import open_cbf
from beamloop.adapters.replay.setup import Request, prepare
from beamloop.adapters.winners import Winners, crystals_of
from beamloop.cli.main import main
from beamloop.errors import InputError
from beamloop.model.records import CRYSTAL, OUTCOME, PEAK, ROW, BatchId, Kind, Records
from beamloop.model.results import Coverage, EdgeResult, Interval, RemoteResult, Result, Verdict
from beamloop.science.calibration import read_calibration
from beamloop.science.cell import Cell
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.science.geometry import parse_geometry, read_geometry
from tests.science.frames import add_spots
from tests.science.test_geometry import TWO_PANELS

CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212").text()
FRAMES = np.arange(3 * 4 * 6, dtype=np.uint16).reshape(3, 4, 6)


def beamloop(*arguments):
    command = [sys.executable, "-m", "beamloop", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def write_master(folder, legacy):
    def put(group, name, value, **attributes):
        group[name] = value
        group[name].attrs.update(attributes)

    with h5py.File(folder / "a_master.h5", "w") as file:
        put(file, "/entry/instrument/beam/incident_wavelength", 0.1, units="nm")
        detector = file.create_group("/entry/instrument/detector")
        detector["saturation_value"] = 70
        mask = np.zeros((4, 6), np.uint32)
        mask[0, :2] = 1 << 31, 2
        detector["pixel_mask" if legacy else "threshold_1_channel/pixel_mask"] = mask
        along = {"transformation_type": "translation", "depends_on": "."}
        put(detector, "transformations/z", 120.0, units="mm", vector=[0, 0, 1], **along)
        module = detector.create_group("module")
        module["data_origin"], module["data_size"] = [0, 0], [6, 4]
        along |= {"depends_on": "../transformations/z", "units": "m"}
        put(module, "module_offset", 0.0, vector=[1, 0, 0], offset=[3e-4, 1e-4, 0], **along)
        for name, vector in (("fast", [-1, 0, 0]), ("slow", [0, -1, 0])):
            put(
                module,
                f"{name}_pixel_direction",
                1e-4,
                vector=vector,
                **along | {"depends_on": "module_offset"},
            )
        if not legacy:
            file["/entry/data/data"] = np.stack([FRAMES, 0 * FRAMES], axis=1)
        for number, part in enumerate([FRAMES[:2], FRAMES[2:]] if legacy else [], 1):
            with h5py.File(folder / f"a_data_{number}.h5", "w") as data:
                data.create_dataset("data", data=part, **hdf5plugin.Bitshuffle())
            file[f"/entry/data/data_{number:06d}"] = h5py.ExternalLink(f"a_data_{number}.h5", "data")
    return folder / "a_master.h5"


@pytest.mark.parametrize("legacy", [True, False])
def test_nxmx_gives_frames_masks_and_geometry_in_both_layouts(tmp_path, legacy):
    file = open_frames(write_master(tmp_path, legacy), None)
    expected = FRAMES.copy()
    expected[:, 0, 1] = expected[-1, -1, -1] = 65535
    assert (np.array(list(file.frames())) == expected).all()
    assert (file.distance_mm[2], file.photon_ev[2]) == pytest.approx((120, 12398.42))
    assert file.own_geometry().xy_mm([2.5, 0], [0.5, 3]) == pytest.approx(np.array([[0, 0], [0.25, -0.25]]))


def test_an_absent_data_file_is_named(tmp_path):
    master = write_master(tmp_path, legacy=True)
    (tmp_path / "a_data_2.h5").unlink()
    with pytest.raises(InputError, match=r"a_data_2\.h5, which is absent"):
        open_frames(master, None)


def test_modules_are_stacked_and_headers_and_masks_come_from_the_data_file(tmp_path):
    panel = "{0}/dim1 = {1}\n{0}/corner_x = 0\n{0}/corner_y = {1}0\n"
    geometry = parse_geometry(
        "clen = /z\nphoton_energy = /e keV\ndata = /d\nmask = /m\nmask_bad = 0x2\nres = 5000\nfs = x\nss = y\n"
        "dim0 = %\ndim2 = ss\ndim3 = fs\nmin_fs = 0\nmax_fs = 5\nmin_ss = 0\nmax_ss = 1\n"
        + panel.format("a", 0)
        + panel.format("b", 1)
    )
    with h5py.File(tmp_path / "a.cxi", "w") as file:
        file["d"], file["z"], file["e"] = FRAMES.reshape(3, 2, 2, 6).astype("f8"), 90.0, [9.0, 9.1, 9.2]
        file["m"] = np.where(FRAMES == 45, 2, 1).reshape(3, 2, 2, 6)
    file = open_frames(tmp_path / "a.cxi", geometry)
    assert np.array_equal(list(file.frames()), np.where(FRAMES == 45, np.nan, FRAMES), equal_nan=True)
    assert (list(file.distance_mm), list(file.photon_ev)) == ([90] * 3, [9000, 9100, 9200])


@pytest.mark.parametrize("name", ["a.cbf", "a.cbf.bz2", "a.h5", "a.txt"])
def test_a_file_of_rubbish_is_refused_by_name(tmp_path, name):
    (tmp_path / name).write_bytes(b"rubbish")
    with pytest.raises(InputError, match=name):
        open_frames(tmp_path / name, None)


def test_a_cbf_header_gives_the_geometry_that_was_written_for_it(shared, tmp_path):
    data = shared / "data"
    prepare(Request([data / "frames" / "thau_3_2_0001.cbf.bz2"], data / "cell" / "thaumatin.cell"), tmp_path)
    ours, theirs = map(
        read_geometry, (tmp_path / "detector.geom", data / "geom" / "thaumatin_pilatus6m.geom")
    )
    assert ours.q([0, 2400], [7, 2500]) == pytest.approx(theirs.q([0, 2400], [7, 2500]), abs=1e-6)


def test_a_cbf_header_is_not_taken_for_the_reading_of_a_stage(shared, tmp_path):
    data = shared / "data"
    text = (data / "geom" / "thaumatin_pilatus6m.geom").read_text()
    for lines, distance_mm in ("/stage", 351), ("/stage\ncoffset = 0.573", np.nan):
        geometry = parse_geometry(text.replace("0.351 m", lines))
        distance = open_cbf(data / "frames" / "thau_3_2_0001.cbf.bz2", geometry).distance
        assert distance.values == pytest.approx([distance_mm], nan_ok=True)
    assert "no /stage" in distance.doubt


def test_calibrate_stacks_jungfrau_modules(tmp_path):
    arguments = ["calibrate", "--photon-ev", "9000", "-o", str(tmp_path / "c.npz")]
    for module in range(2):
        np.repeat([41.0 + module, -1.4, -0.11], 512 * 1024).tofile(tmp_path / f"g{module}.bin")
        with h5py.File(tmp_path / f"p{module}.h5", "w") as file:
            for stage, word in enumerate((3000, 0x4000 + 14000, 0xC000 + 15000)):
                file[f"gain{stage}"] = np.full((512, 1024), word + module, np.float32)
        arguments += [
            "--gain",
            str(tmp_path / f"g{module}.bin"),
            "--pedestal",
            str(tmp_path / f"p{module}.h5"),
        ]
    with pytest.raises(SystemExit, match="0"):
        main(arguments)
    calibration = read_calibration(tmp_path / "c.npz")
    assert calibration.pedestal[:, 511:513, 0].tolist() == [[3000, 3001], [14000, 14001], [15000, 15001]]
    assert calibration.gain[0, 511:513, 0].tolist() == [41, 42]


@pytest.mark.parametrize("order", [1, -1])
def test_the_same_records_win_in_any_order(order):
    rows, outcomes, crystals = np.zeros(3, ROW), np.zeros(3, OUTCOME), np.zeros(3, CRYSTAL)
    rows["flags"], rows["checksum"] = [0, 1, 1], [1, 9, 5]
    outcomes["status"], outcomes["n_crystals"], outcomes["checksum"] = [2, 1, 1], [0, 1, 1], [1, 5, 9]
    crystals["n_indexed"] = [0, 20, 30]
    winners = Winners()
    for i in range(3)[::order]:
        winners.add(
            BatchId(7, i), Records(Kind.FRAMES, 1, rows[i : i + 1], np.empty(0, PEAK)), np.ones(1, bool)
        )
        own = crystals[i : i + outcomes["n_crystals"][i]]
        winners.add(BatchId(8, i), Records(Kind.OUTCOMES, 1, outcomes[i : i + 1], own), np.ones(1, bool))
    (winner,), table = winners.tables()
    assert (winner["sequence"], crystals_of(winner, table)["n_indexed"].tolist()) == (2, [20])


def test_a_replay_does_not_divide_counts_by_a_placeholder(tmp_path):
    (geometry := tmp_path / "a.geom").write_text(TWO_PANELS.replace("adu_per_photon = 1", "adu_per_eV = 1.0"))
    (tmp_path / "a.cell").write_text(CELL)

    def prepared(dtype):
        with h5py.File(tmp_path / "in.cxi", "w") as file:
            file["/entry_1/data_1/data"] = np.ones((1, 2048, 64), dtype)
        return prepare(Request([tmp_path / "in.cxi"], tmp_path / "a.cell", geometry), tmp_path)

    with pytest.raises(InputError, match="placeholder"):
        prepared("u2")
    assert "calibration.npz" in prepared("f4")[0].read_text()


def test_names_stay_text_in_the_table_and_the_report(tmp_path):
    whole, rate = Coverage(100, 100, 1.0), Interval(0.2, 0.1, 0.3)
    edge, remote = (
        EdgeResult(whole, 0, 0, False, 20, rate),
        RemoteResult(whole, 20, 0, 0, 9, rate, rate, None),
    )
    setting = {"sample": "=cmd()<script>", "jet_um": -5.0}
    result = Result(1, 0, "steady", "final", setting, 1, 0, 100, edge, remote, Verdict(), ("<b>",))
    results = [result, msgspec.structs.replace(result, epoch=1, setting={})]
    write_csv(results, 10.0, tmp_path / "a.csv")
    write_report(results, 10.0, tmp_path / "a.html")
    first, second = csv.DictReader((tmp_path / "a.csv").read_text().splitlines())
    assert (first["sample"], first["jet_um"], first["yield"], second["sample"]) == (
        "'=cmd()<script>",
        "-5.0",
        "0.2",
        "",
    )
    page = (tmp_path / "a.html").read_text()
    assert "&lt;script&gt;" in page and "<script>" not in page and "<b>" not in page


@pytest.mark.system
def test_thaumatin_through_the_cluster_gives_two_indexed_hits_and_a_blank(shared):
    data = shared / "data"
    options = "--geom", data / "geom" / "thaumatin_pilatus6m.geom", "--cell", data / "cell" / "thaumatin.cell"
    *frames, result = map(
        json.loads, beamloop("replay", *sorted(data.glob("frames/*")), *options, "--json").splitlines()
    )
    assert [frame["hit"] for frame in frames] == [True, True, False]
    for frame, dials in zip(frames, ([58.6, 58.6, 152.4], [58.4, 58.4, 152.3]), strict=False):
        assert frame["crystals"][0]["cell"] == pytest.approx([*dials, 90, 90, 90], rel=0.015)
    assert (result["state"], result["edge"]["hits"], result["remote"]["indexed"]) == ("final", 2, 2)


@pytest.mark.system
def test_a_replayed_cxi_is_exported_with_its_pixels_masks_and_half_pixel_conventions(tmp_path):
    rng = np.random.default_rng(0)
    spots = [(10, 20), *zip(rng.integers(10, 54, 14), range(100, 2000, 140), strict=True)]
    frames = np.rint([np.zeros((2048, 64)), add_spots(np.zeros((2048, 64)), spots, 900)])
    with h5py.File(tmp_path / "in.cxi", "w") as file:
        file["/entry_1/data_1/data"] = 25 * frames.astype(np.float32)
    (tmp_path / "a.geom").write_text(TWO_PANELS.replace("adu_per_photon = 1", "adu_per_photon = 25"))
    (tmp_path / "a.cell").write_text(CELL)
    beamloop(
        "replay",
        tmp_path / "in.cxi",
        "--geom",
        tmp_path / "a.geom",
        "--cell",
        tmp_path / "a.cell",
        "--out",
        tmp_path / "run",
    )
    beamloop("export", tmp_path / "run" / "cluster.toml", "--out", tmp_path)
    assert json.loads(beamloop("audit", tmp_path / "run" / "cluster.toml", "--json"))["agrees"]

    geometry = read_geometry(tmp_path / "epoch_0000.geom")
    assert geometry.bad_pixels()[1030:1032, 4:8].all() and geometry.panels[0].adu_per_photon == 1
    with h5py.File(tmp_path / "epoch_0000.cxi") as file:
        assert (file[geometry.dataset][()] == frames[1:]).all()
        assert (file["/entry_1/data_1/mask"][0] == geometry.bad_pixels()).all()
        peaks = file["/entry_1/result_1"]
        assert peaks["nPeaks"][()].tolist() == [15]
        assert (peaks["peakXPosRaw"][0, 0], peaks["peakYPosRaw"][0, 0]) == pytest.approx((10, 20), abs=0.005)
    assert "  10.50   20.50 " in (tmp_path / "epoch_0000.stream").read_text()
    with read_stream(tmp_path / "epoch_0000.stream") as stream:
        assert [(chunk.event, chunk.fields["header/int/frame"]) for chunk in stream] == [("//0", "1")]
    (row,) = csv.DictReader((tmp_path / "epochs.csv").read_text().splitlines())
    assert (row["captured"], row["hits"], row["state"]) == ("2", "1", "final")


@pytest.mark.system
def test_a_replay_with_a_wrong_mask_says_so_in_one_line(shared, tmp_path):
    np.save(tmp_path / "mask.npy", np.zeros((2, 2), bool))
    frame, cell = shared / "data/frames/thau_3_2_0019.cbf.bz2", shared / "data/cell/thaumatin.cell"
    command = [
        sys.executable,
        "-m",
        "beamloop",
        "replay",
        frame,
        "--cell",
        cell,
        "--mask",
        tmp_path / "mask.npy",
    ]
    (line,) = subprocess.run(command, capture_output=True, text=True, check=False).stderr.splitlines()
    assert "mask" in line
    assert "could not start" not in line
