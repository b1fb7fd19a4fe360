"""HDF5 reads what was never written as a fill value. None of that may pass for a blank frame."""

import json

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from tests.adapters.masters import FLAG, SHAPE, flagged_at, frames, master, pixels, prepared, put
from tests.adapters.test_files import beamloop


@pytest.fixture
def path(tmp_path):
    return tmp_path / "run.nxs"


def write_data(path, number, data, **options):
    with h5py.File(path.with_name(f"run_{number}.h5"), "w") as file:
        dataset = file.create_dataset("data", **{"shape": data.shape, "dtype": data.dtype} | options)
        dataset[: len(data)] = data


def write_master(path, form, n_files=3, per_file=2, dtype="u2"):
    with master(path) as detector:
        group, layout = detector.file["entry/data"], h5py.VirtualLayout((n_files * per_file, *SHAPE), dtype)
        detector["detectorSpecific/nimages"], detector["detectorSpecific/ntrigger"] = per_file, n_files
        for number in range(n_files):
            source = f"run_{number}.h5", "data"
            if form in ("links", "virtual over links"):
                group[f"data_{number + 1:06}"] = h5py.ExternalLink(*source)
                source = ".", f"/entry/data/data_{number + 1:06}"
            whole = h5py.VirtualSource(*source, (per_file, *SHAPE))
            if form == "interleaved":
                layout[number::n_files] = whole[:per_file]
            else:
                layout[number * per_file : (number + 1) * per_file] = whole
        if form != "links":
            group.create_virtual_dataset("data", layout)


def replayed(path, **options):
    (file,) = prepared(path, **options)[1]
    return dict(zip(file.events.tolist(), (int(frame[0, 0]) for frame in file.frames()), strict=True))


FORMS = "links", "virtual", "virtual over links"


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("skip_absent", [False, True])
def test_a_master_without_its_data_files_names_the_first(path, form, skip_absent):
    write_master(path, form)
    with pytest.raises(InputError, match=r"run_0\.h5 \(the first of 3 such files\), which is absent"):
        prepared(path, skip_absent=skip_absent)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(("present", "expected"), [([0], {0: 1, 1: 2}), ([0, 2], {0: 1, 1: 2, 4: 1, 5: 2})])
def test_absent_files_are_left_out_only_on_request_and_frames_keep_their_places(
    path, form, present, expected
):
    write_master(path, form)
    for number in present:
        write_data(path, number, frames(2))
    with pytest.raises(InputError, match=r"run_1\.h5.*--skip-absent"):
        prepared(path)
    assert replayed(path, skip_absent=True) == expected


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"shape": (2, *SHAPE), "chunks": (1, *SHAPE)},
        {"shape": (2, *SHAPE), "chunks": (2, *SHAPE)},
        {"shape": (2, *SHAPE)},
    ],
)
def test_a_run_that_stopped_within_a_file_gives_the_frames_that_were_taken(path, form, options):
    write_master(path, form)
    write_data(path, 0, frames(2))
    write_data(path, 1, 3 * frames(1), **options)
    assert replayed(path) == {0: 1, 1: 2, 2: 3}
    assert "holds only 3 of the frames" in prepared(path)[1][0].notes[0]


def test_a_frame_that_one_of_several_writers_dropped_is_left_out(path):
    write_master(path, "interleaved", n_files=2)
    write_data(path, 0, frames(1), shape=(2, *SHAPE), chunks=(1, *SHAPE))
    write_data(path, 1, 10 * frames(2))
    assert replayed(path) == {0: 1, 1: 10, 3: 20}


def test_a_dataset_that_was_never_filled_holds_no_frames(path):
    with master(path) as detector:
        detector.file.create_dataset("entry/data/data", (4, *SHAPE), "u2")
    with pytest.raises(InputError, match="no frame that was ever written"):
        prepared(path)


def test_a_module_that_is_missing_from_a_frame_is_flagged(path):
    write_data(path, 0, frames(3, (4, 12)))
    write_data(path, 1, frames(2, (4, 12)))
    with master(path) as detector:
        layout = h5py.VirtualLayout((3, *SHAPE), "u2")
        layout[:, :4] = h5py.VirtualSource("run_0.h5", "data", (3, 4, 12))
        layout[[0, 2], 4:] = h5py.VirtualSource("run_1.h5", "data", (2, 4, 12))
        detector.file.create_virtual_dataset("entry/data/data", layout)
    assert pixels(path)[:, [0, -1], 0].tolist() == [[1, 1], [2, FLAG], [3, 2]]


def test_a_virtual_dataset_without_an_end_follows_its_source(path):
    write_data(path, 0, frames(3), maxshape=(None, *SHAPE))
    with master(path) as detector:
        layout = h5py.VirtualLayout((1, *SHAPE), "u2", (None, *SHAPE))
        source = h5py.VirtualSource("run_0.h5", "data", (1, *SHAPE), maxshape=(None, *SHAPE))
        layout[: h5py.h5s.UNLIMITED] = source[: h5py.h5s.UNLIMITED]
        detector.file.create_virtual_dataset("entry/data/data", layout)
    assert replayed(path) == {0: 1, 1: 2, 2: 3}


def test_values_for_each_planned_frame_stay_with_their_frames(path):
    write_master(path, "virtual")
    write_data(path, 1, frames(2))
    with h5py.File(path, "a") as file:
        put(file["entry/instrument/beam"], "incident_wavelength", [0, 0, 1.0, 2.0, 0, 0], units="A")
    assert prepared(path, skip_absent=True)[1][0].photon_ev == pytest.approx([12398.42, 6199.21])


@pytest.mark.parametrize("declared", ["i4", "i8"])
def test_frames_declared_wider_than_they_are_keep_their_type_and_flags(path, declared):
    write_master(path, "virtual over links", n_files=1, dtype=declared)
    data = frames(2)
    data[:, 0, 1] = FLAG
    write_data(path, 0, data)
    assert [(frame.dtype, flagged_at(frame)) for frame in pixels(path)] == [(np.uint16, [[0, 1]])] * 2


@pytest.mark.system
def test_a_replay_counts_and_lists_only_the_frames_that_exist(path):
    write_master(path, "virtual over links")
    write_data(path, 1, frames(2))
    prepared(path, skip_absent=True)
    said = beamloop("replay", path, "--cell", path.with_name("a.cell"), "--json", "--skip-absent")
    *reports, result = map(json.loads, said.splitlines())
    assert ([report["event"] for report in reports], result["edge"]["coverage"]["captured"]) == ([2, 3], 2)
