"""What a replay takes from a file besides its frames."""

import struct
from dataclasses import replace

import h5py
import numpy as np
import pytest

from beamloop.adapters.files import open_frames
from beamloop.adapters.replay.values import declared_for, parse_places, with_values
from beamloop.errors import InputError
from beamloop.model.values import MISSING_INT
from beamloop.science.geometry import parse_geometry, tiled_geometry
from tests.adapters.sls import Detector

GEOMETRY = parse_geometry(tiled_geometry((16, 16), 0.4, 100.0, 9000).text(data="/data/JF/data"))


@pytest.fixture
def file(tmp_path):
    """As SwissFEL writes it. Its second frame did not arrive whole."""
    with h5py.File(tmp_path / "run.h5", "w") as written:
        group = written.create_group("data/JF")
        group["data"], group["is_good_frame"] = np.zeros((3, 16, 16), np.int32), [[1], [0], [1]]
        group["pulse_id"] = np.array([[2**40], [2**40 + 1], [2**40 + 2]], np.uint64)
        written.update({"i0": [0.0, 1.0, 2.0], "short": [1.0], "words": [b"a", b"b", b"c"]})
    return open_frames(tmp_path / "run.h5", GEOMETRY)


def test_each_frame_that_is_sent_gets_its_own_pulse_id_monitor_and_values(file):
    found = with_values(file, parse_places(["monitor=/i0", "energy_uj=/i0"]), GEOMETRY)
    assert found.values["pulse_id"].tolist() == [2**40, 2**40 + 2]
    assert found.monitor.tolist() == found.values["energy_uj"].tolist() == [0, 2]
    assert declared_for([found]) == {"pulse_id": "int", "energy_uj": "float"}


@pytest.mark.parametrize(
    ("option", "words"),
    [
        ("x", "names no dataset"),
        ("x=/none", "no dataset /none"),
        ("x=/data", "no dataset /data"),
        ("x=/short", "a number for each frame"),
        ("x=/words", "must be numbers"),
        ("pulse_id=/i0", "as integers"),
    ],
)
def test_a_dataset_that_does_not_fit_is_refused(file, option, words):
    with pytest.raises(InputError, match=words):
        with_values(file, parse_places([option]), GEOMETRY)


def test_only_hdf5_files_have_datasets(file):
    with pytest.raises(InputError, match="is none"):
        with_values(replace(file, is_hdf5=False), {"x": "/i0"}, GEOMETRY)


@pytest.mark.parametrize(("bunch", "values"), [(0, {}), (2**40, {"pulse_id": [2**40, MISSING_INT]})])
def test_a_jungfraus_bunch_id_is_its_pulse_id(tmp_path, bunch, values):
    frames = np.zeros((2, *(detector := Detector()).shape), np.uint16)
    master = detector.write(tmp_path, "run", frames)
    with (tmp_path / "run_d0_f0_0.raw").open("r+b") as raw:
        raw.seek(16)
        raw.write(bunch.to_bytes(8, "little"))
    opened = open_frames(master, None)
    assert {name: it.tolist() for name, it in with_values(opened, {}, None).values.items()} == values


@pytest.mark.parametrize(("groups", "data"), [(["tag-9", "tag-10"], "/%/data"), (["shot"], "/shot/data")])
def test_a_scalar_beside_each_frame_is_its_value(tmp_path, groups, data):
    geometry = parse_geometry(tiled_geometry((16, 16), 0.4, 100.0, 9000).text(data=data))
    with h5py.File(tmp_path / "run.h5", "w") as written:
        for number, group in enumerate(groups):
            written.update({f"{group}/data": np.ones((16, 16), np.int32), f"{group}/delay": number + 0.5})
    places = {"delay_ps": data.replace("data", "delay")}
    found = with_values(open_frames(tmp_path / "run.h5", geometry), places, geometry)
    assert found.values["delay_ps"].tolist() == [0.5, 1.5][: len(groups)]


def with_bunch_ids(folder, layout, by_port):
    """A JUNGFRAU's file of one frame."""
    master = (detector := Detector()).write(folder, "run", np.zeros((1, *detector.shape), np.uint16))
    for port, bunch in enumerate(by_port):
        with (folder / f"run_d{port}_f0_0.raw").open("r+b") as raw:
            raw.seek(16)
            raw.write(struct.pack(layout, bunch))
    return open_frames(master, None)


@pytest.mark.parametrize(
    ("layout", "bunch"), [("<d", 20_000_000_001), ("<d", 3), ("<q", 2**62), ("<q", 4_760_000_000_000_000_001)]
)
def test_a_bunch_id_may_be_a_double(tmp_path, layout, bunch):
    assert with_bunch_ids(tmp_path, layout, [bunch] * 4).values["pulse_id"].tolist() == [bunch]


@pytest.mark.parametrize("late", [[], [0], [2, 3]])
def test_a_port_with_another_bunch_id_is_masked(tmp_path, late):
    file = with_bunch_ids(tmp_path, "<q", [7000 + (port in late) for port in range(4)])
    assert file.values["pulse_id"].tolist() == [7000]
    assert np.flatnonzero(next(file.frames()).reshape(4, -1).any(axis=1)).tolist() == late
    assert sum("pulse id differs" in note for note in file.notes) == len(late)
