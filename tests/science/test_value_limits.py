"""What a geometry says about pixel values reaches the stored pixels, or is refused."""

import h5py
import numpy as np
import pytest

from beamloop.adapters.files import open_frames
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.errors import InputError
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import read_geometry
from beamloop.science.pixels import MASKED, decompress
from beamloop.science.reducer import Reducer, reducer_for
from tests.science.frames import detector, jungfrau, numbered

PLAIN = detector(32, modules=(2, 1))
FRAME = np.tile(np.arange(32, dtype=np.uint16), (32, 1))
SATURATION = np.tile(np.arange(32.0)[:, None], (1, 32))


@pytest.fixture
def geometry_with(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["/data/data"], file["/limit"], file["/other"] = FRAME[None], SATURATION, SATURATION + 1

    def read(before="", after="", **file_wide):
        (tmp_path / "a.geom").write_text(f"{before}\n{PLAIN.text(**file_wide)}\n{after}")
        return read_geometry(tmp_path / "a.geom")

    return read


def masked(geometry, dtype="u2"):
    records = Reducer(geometry).reduce(0, [FRAME.astype(dtype)], numbered(1))  # Frame 0 of run 0 is audited.
    return decompress(records.bulk, FRAME.shape) == MASKED


@pytest.mark.parametrize("dtype", ["u1", "u2", "i4", "f4"])
def test_pixels_over_their_own_saturation_are_masked(geometry_with, dtype):
    geometry = geometry_with("saturation_map = /limit\nsaturation_map_file = a.h5")
    assert (masked(geometry, dtype) == (FRAME > SATURATION)).all()


def test_another_saturation_map_is_another_reduction(geometry_with):
    lines = [f"saturation_map = {name}\nsaturation_map_file = a.h5" for name in ("/limit", "/other")]
    assert len({Reducer(geometry_with(text)).digest for text in ("", *lines)}) == 3


def test_a_saturation_map_that_cannot_be_applied_is_refused(geometry_with):
    with pytest.raises(InputError, match="saturation_map /absent"):
        Reducer(geometry_with("saturation_map = /absent\nsaturation_map_file = a.h5"))
    geometry = geometry_with("saturation_map = /limit\nsaturation_map_file = a.h5")
    with pytest.raises(InputError, match="gain bits"):
        Reducer(geometry, jungfrau(np.random.default_rng(0), FRAME.shape))


def test_a_saturation_map_in_the_data_file_is_applied_as_that_is_read(geometry_with, tmp_path):
    (frame,) = open_frames(tmp_path / "a.h5", geometry_with("saturation_map = /limit")).frames()
    assert ((frame == 65535) == (FRAME > SATURATION)).all()


def test_each_panel_keeps_its_own_flags(geometry_with):
    found = masked(
        geometry_with("flag_equal = 9", "p0/max_adu = 29\np1/flag_lessthan = 1\np1/flag_equal = 5")
    )
    assert (found[:16] == np.isin(FRAME[0], [9, 30, 31])).all()
    assert (found[16:] == np.isin(FRAME[0], [0, 5, 9])).all()


@pytest.mark.parametrize("axes", [("%", "1", "ss", "fs"), ("0", "%", "ss", "fs"), ("ss", "fs", "%")])
def test_files_with_frames_in_another_order_are_refused(geometry_with, tmp_path, axes):
    geometry = geometry_with(**{f"dim{number}": axis for number, axis in enumerate(axes)})
    with pytest.raises(InputError, match=r"says `dim\d = [1%]`"):
        open_frames(tmp_path / "a.h5", geometry)


@pytest.mark.parametrize(
    ("line", "named", "remedy"),
    [
        ("mask = /bits", "mask = /bits", {"mask": "mask.npy"}),
        ("saturation_map = /limit", "saturation_map = /limit", None),
        ("adu_per_eV = 1", "adu_per_eV", {"calibration": "calibration.npz"}),
    ],
)
def test_a_live_cluster_refuses_lines_that_only_a_data_file_could_satisfy(tmp_path, line, named, remedy):
    def start(**keys):
        detector = DetectorConfig(str(tmp_path / "a.geom"), 100, **{k: str(tmp_path / keys[k]) for k in keys})
        return reducer_for(Cluster(detector, InstrumentConfig("counter:1"), IndexingConfig(""), ()))

    plain = "\n".join(it for it in PLAIN.text().splitlines() if "adu_per" not in it)
    (tmp_path / "a.geom").write_text(f"{line}\n{plain}")
    np.save(tmp_path / "mask.npy", np.zeros(FRAME.shape, bool))
    Calibration(0 * FRAME, 1 + 0 * FRAME, 9500).save(tmp_path / "calibration.npz")
    with pytest.raises(InputError, match=named):
        start()
    if remedy:
        assert start(**remedy).alarms() == []


@pytest.mark.parametrize("scale", [0.8, 1.2])
def test_a_live_cluster_applies_a_scale_near_one(tmp_path, scale):
    plain = "\n".join(it for it in detector().text().splitlines() if "adu_per" not in it)
    (path := tmp_path / "a.geom").write_text(f"adu_per_photon = {scale}\n{plain}")
    reducer = reducer_for(
        Cluster(DetectorConfig(str(path), 100), InstrumentConfig("counter:1"), IndexingConfig(""), ())
    )
    frame = np.zeros((1, 256, 256), np.uint16)
    frame[0, 50:52, 50:52] = 100 * scale
    assert reducer.find_peaks(frame)[0]["intensity"] == pytest.approx([400], rel=0.01)
    stored = decompress(reducer.reduce_keeping_pixels(1, frame, numbered(1)).bulk, frame.shape[1:])
    assert np.array_equal(stored, 100 * (frame[0] > 0))


def test_a_counters_gaps_stay_masked_under_a_scale_near_one(tmp_path):
    plain = "\n".join(it for it in detector().text().splitlines() if "adu_per" not in it)
    frame, stored = np.zeros((1, 256, 256), np.int32), []
    frame[0, 100:108] = -1
    for scale in 1, 0.99:
        (path := tmp_path / "a.geom").write_text(f"adu_per_photon = {scale}\n{plain}")
        cluster = Cluster(
            DetectorConfig(str(path), 100), InstrumentConfig("counter:1"), IndexingConfig(""), ()
        )
        stored.append(reducer_for(cluster).reduce_keeping_pixels(1, frame, numbered(1)).bulk)
    assert stored[0] == stored[1]
