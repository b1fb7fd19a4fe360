"""`beamloop calibrate`: where the darks lie, and JUNGFRAU's gain mode."""

import io
import tracemalloc

import h5py
import numpy as np
import pytest

from beamloop.cli.main import main
from beamloop.errors import InputError
from beamloop.science.calibration import read_calibration
from beamloop.science.reduction.darks import unlike_darks
from tests.adapters.masters import GEOMETRY, SHAPE, frames, prepared

GAINS = 41.0, -1.4, -0.11, 101.0, -1.5, -0.12
SWISSFEL = "clen = 0.1\nphoton_energy = 9000\ndata = /data/JF01/data\n" + GEOMETRY
# Each kind of dark frame as its word, and its `daq_rec`.
NORMAL, HIGH, FORCED = [(3000, 0)], [(3500, 1)], [(0x4000 + 14000, 0x1000), (0xC000 + 15000, 0x3000)]


@pytest.fixture
def calibrate(tmp_path, monkeypatch, capsys):
    """Returns the calibration, or the words of the refusal."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "a.geom").write_text(SWISSFEL)

    def run(*arguments):
        with pytest.raises(SystemExit) as ended:
            main(["calibrate", "--photon-ev", "9000", *arguments])
        return capsys.readouterr().err if ended.value.code else read_calibration("calibration.npz")

    return run


def write_maps(name, values):
    np.save(name, np.multiply.outer(values, np.ones(SHAPE)))
    return name


def write_darks(kinds):
    words, settings = np.repeat(kinds, 10, axis=0).T
    with h5py.File("darks.h5", "w") as file:
        file["data/JF01/data"] = np.multiply.outer(words, np.ones(SHAPE)).astype("u2")
        file["data/JF01/daq_rec"] = settings[:, None]
    return "darks.h5", "--geom", "a.geom"


def test_a_geometry_says_where_the_darks_lie(calibrate):
    darks = write_darks(NORMAL)
    assert "--geom" in calibrate(darks[0], "--adu-per-photon", "30")
    assert (calibrate(*darks, "--adu-per-photon", "30").pedestal == 3000).all()


@pytest.mark.parametrize(
    ("n_maps", "mode", "expected"),
    [(6, "normal", GAINS[:3]), (6, "high", GAINS[3:]), (4, "high", (GAINS[3], *GAINS[1:3]))],
)
def test_a_gain_file_for_both_modes_takes_the_mode_from_the_user(calibrate, n_maps, mode, expected):
    files = (
        "--gain",
        write_maps("g.npy", GAINS[:n_maps]),
        "--pedestal",
        write_maps("p.npy", [3000, 1, 2, 3500]),
    )
    assert "--gain-mode" in calibrate(*files)
    calibration = calibrate(*files, "--gain-mode", mode)
    assert calibration.gain[:, 0, 0] == pytest.approx(expected)
    assert calibration.pedestal[:, 0, 0].tolist() == [3500 if mode == "high" else 3000, 1, 2]


@pytest.mark.parametrize(("kind", "gain", "other"), [(NORMAL, 41, "high"), (HIGH, 101, "normal")])
def test_darks_that_record_their_mode_choose_the_maps(calibrate, kind, gain, other):
    files = *write_darks(kind + FORCED), "--gain", write_maps("g.npy", GAINS)
    assert calibrate(*files).gain[0, 0, 0] == gain
    assert "record that they were taken in" in calibrate(*files, "--gain-mode", other)


def test_darks_of_both_modes_are_not_averaged_together(calibrate):
    files = *write_darks(NORMAL + HIGH + FORCED), "--gain", write_maps("g.npy", GAINS)
    assert "both gain modes" in calibrate(*files)
    assert calibrate(*files, "--gain-mode", "high").pedestal[:, 0, 0].tolist() == [3500, 14000, 15000]


def test_high_gain_darks_are_not_given_normal_gains(calibrate):
    assert "41 ADU/keV" in calibrate(*write_darks(HIGH + FORCED), "--gain", write_maps("g.npy", GAINS[:3]))


def test_a_replay_refuses_a_calibration_for_the_other_mode(calibrate, tmp_path):
    calibrate(*write_darks(NORMAL + FORCED), "--gain", write_maps("g.npy", GAINS))
    for setting in 0, 1:
        with h5py.File(tmp_path / f"{setting}.h5", "w") as file:
            file["data/JF01/data"], file["data/JF01/daq_rec"] = frames(1), [[setting]]
    options = {"geometry": SWISSFEL, "calibration": tmp_path / "calibration.npz"}
    assert len(prepared(tmp_path / "0.h5", **options)[1][0]) == 1
    with pytest.raises(InputError, match="high gain mode"):
        prepared(tmp_path / "1.h5", **options)


def test_a_name_that_the_terminal_cannot_show_is_escaped(calibrate, monkeypatch):
    monkeypatch.setattr("sys.stdout", terminal := io.TextIOWrapper(io.BytesIO(), "ascii", write_through=True))
    with pytest.raises(SystemExit, match="0"):
        main(
            [
                "calibrate",
                *write_darks(NORMAL),
                "--photon-ev",
                "9000",
                "--adu-per-photon",
                "30",
                "-o",
                "Zoë.npz",
            ]
        )
    assert b"Wrote Zo\\xeb.npz" in terminal.buffer.getvalue()


def test_gains_and_pedestals_that_are_swapped_are_refused(calibrate):
    gains, pedestals = write_maps("g.npy", GAINS[:3]), write_maps("p.npy", [3000.0, 14000, 15000])
    assert "swapped" in calibrate("--pedestal", gains, "--gain", pedestals)


def test_comparing_the_darks_takes_little_memory_however_large_they_are():
    frame = np.full((2048, 2048), 3000, "u2")
    tracemalloc.start()
    try:
        assert unlike_darks((frame for _ in range(200)), 3) == set()
        assert tracemalloc.get_traced_memory()[1] < 30e6
    finally:
        tracemalloc.stop()
