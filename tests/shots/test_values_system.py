"""From a sender and a timing tool to tables, maps and files, on real processes, while an edge node is killed."""

import json

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.sim.scenario import Sample, Scenario
from tests.shots.rig import Rig

pytestmark = pytest.mark.system

SIDE = 24
FRAMES = np.arange(SIDE**2)
DECLARED = {"pulse_id": "int", "x_um": "float", "y_um": "float", "delay_ps": "float", "code": "int"}
WITH_FRAMES = {
    "pulse_id": 2**60 + 3 * FRAMES,
    "x_um": 125.0 * (FRAMES % SIDE),
    "y_um": 125.0 * (FRAMES // SIDE),
}
DELAY_PS = np.where(FRAMES % 7, FRAMES / 16, np.nan)  # The timing tool misses some shots.
IN_PATCH = (FRAMES % SIDE >= 4) & (FRAMES % SIDE < 12) & (FRAMES // SIDE >= 8) & (FRAMES // SIDE < 18)


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    """Only a patch of the chip has crystals. Half of the delays come before their frames, and half after."""
    scenario = Scenario(sample=Sample(index_ok=(0.7, 0.7)))
    with Rig(tmp_path_factory.mktemp("chip"), scenario, DECLARED, "chip", edge=3) as rig:
        frames, half = rig.truth.frames(0, len(FRAMES)), len(FRAMES) // 2
        frames["crystals"], frames["indexable"] = IN_PATCH, FRAMES % 3 > 0
        early, late = (
            {"pulse_id": WITH_FRAMES["pulse_id"][it], "delay_ps": DELAY_PS[it]}
            for it in (slice(half, None), slice(half))
        )
        rig.client.add_values(early)
        rig.send(frames[:half], {name: it[:half] for name, it in WITH_FRAMES.items()}, block=5)
        rig.kill("edge0")
        again = slice(half - 40, None)  # As a sender does that has lost track of its acknowledgements.
        rig.send(frames[again], {name: it[again] for name, it in WITH_FRAMES.items()}, block=7)
        rig.client.add_values(late)
        rig.start("edge0")
        rig.call(rig.supervisor.wait_ready())
        rig.result = rig.settled()
        yield rig


def test_a_table_has_every_frame_once_with_its_own_values_and_agrees_with_the_result(rig):
    table = rig.client.frames()
    assert np.array_equal(table["frame"], FRAMES) and np.array_equal(table["hit"], IN_PATCH)
    assert all(np.array_equal(table[name], it) for name, it in WITH_FRAMES.items())
    assert np.array_equal(table["delay_ps"], DELAY_PS, equal_nan=True) and table["code"].mask.all()
    assert (table["hit"].sum(), table["indexed"].sum()) == (rig.result.edge.hits, rig.result.remote.indexed)
    assert rig.client.frames(range(5), first_frame=10, end_frame=13)["x_um"].tolist() == [1250, 1375, 1500]
    assert len(rig.client.frames(0, first_frame=10**6)["x_um"]) == 0


def test_a_map_shows_the_patch_and_says_what_it_lacks(rig):
    chip = rig.client.map("x_um", "y_um")
    assert chip.hit_rate == IN_PATCH.tolist() and chip.yield_ == rig.client.frames()["indexed"].tolist()
    delays = rig.client.map("delay_ps", x_bins="0:18:2")
    assert delays.frames == [
        np.count_nonzero(it) for it in (DELAY_PS < 9, (DELAY_PS >= 9) & (DELAY_PS <= 18))
    ]
    assert (delays.without_values, delays.outside) == (np.isnan(DELAY_PS).sum(), (DELAY_PS > 18).sum())
    assert json.loads(rig.run("map", "x_um", "y_um", "--json", "--url", rig.url))["hits"] == chip.hits
    assert "576 of 576 frames are read" in rig.run("map", "x_um", "y_um", "--url", rig.url)


@pytest.mark.parametrize(
    ("values", "words"),
    [
        ({"frame": [1], "delay_ps": [0.5]}, "give the `run`"),
        ({"pulse_id": [1], "dealy_ps": [0.5]}, "not declared"),
        ({"pulse_id": [1], "code": [0.5]}, "must be whole"),
        ({"pulse_id": [1, 2], "code": [1]}, "must have 2 numbers"),
        ({"pulse_id": [1], "code": ["a"]}, "not a list of values"),
        ({"code": [1]}, "must be `frame` or `pulse_id`"),
    ],
)
def test_later_values_that_do_not_fit_are_refused_with_the_cause(rig, values, words):
    with pytest.raises(InputError, match=words):
        rig.client.add_values(values)


def test_files_hold_the_values_and_take_in_a_correction_and_a_replay_keeps_them(rig):
    out, hits = rig.folder / "export", FRAMES[IN_PATCH]
    rig.run("export", "--format", "nxmx")
    rig.client.add_values({"frame": hits[:2], "code": (np.int64(2**40), None)}, run=rig.series.run)
    rig.client.add_values({"pulse_id": WITH_FRAMES["pulse_id"][hits[1:2]], "delay_ps": [-1.5]})
    rig.run("export")
    expected = {name: it[hits] for name, it in (WITH_FRAMES | {"delay_ps": DELAY_PS}).items()}
    expected["delay_ps"][1] = -1.5
    with h5py.File(out / "epoch_0000.cxi") as cxi, h5py.File(out / "epoch_0000.nxs") as master:
        for group in cxi["entry_1/beamloop/values"], master["entry/values"]:
            assert all(np.array_equal(group[name], it, equal_nan=True) for name, it in expected.items())
            assert group["code"][:2].tolist() == [2**40, group["code"].attrs["_FillValue"]]
    with read_stream(out / "epoch_0000.stream") as stream:
        chunks = [chunk.fields for chunk in stream]
    assert [int(it["header/str/pulse_id"]) for it in chunks] == expected["pulse_id"].tolist()
    delays = [float(it.get("header/float/delay_ps", "nan")) for it in chunks]
    assert np.array_equal(delays, expected["delay_ps"], equal_nan=True)
    assert [key for it in chunks for key in it if key.endswith("/code")] == ["header/str/code"]

    options = (
        "--geom",
        out / "epoch_0000.geom",
        "--cell",
        "sample.cell",
        "--value",
        "peaks=/entry_1/result_1/nPeaks",
    )
    rig.run("replay", out / "epoch_0000.cxi", *options, "--out", "again")
    rig.run("export", "again/cluster.toml", "--out", "again/export")
    with (
        h5py.File(out / "epoch_0000.cxi") as first,
        h5py.File(rig.folder / "again/export/epoch_0000.cxi") as second,
    ):
        group = second["entry_1/beamloop/values"]
        assert all(np.array_equal(group[name], it, equal_nan=True) for name, it in expected.items())
        assert np.array_equal(group["peaks"], first["entry_1/result_1/nPeaks"])
        assert (second["entry_1/beamloop/monitor"][()] == 1).all()
