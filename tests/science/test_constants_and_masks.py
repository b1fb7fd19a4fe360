"""Masks, darks and calibrations that would spoil every stored frame."""

import h5py
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.model.records import FRAME_INFO
from beamloop.science.calibration import Calibration, read_calibration
from beamloop.science.geometry import parse_geometry, tiled_geometry
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.darks import pedestals_from_darks
from tests.adapters.test_calibrate import calibrate  # noqa: F401
from tests.science.frames import add_spots

SHAPE = 128, 192
GEOMETRY = tiled_geometry(SHAPE, 0.2, 100.0, 9000.0)
SPOTS = [(column, row) for row in range(16, 128, 32) for column in range(12, 192, 32)]


def masked_by(folder, mask):
    with h5py.File(folder / "mask.h5", "w") as file:
        file["mask"] = mask
    lines = {"mask": "/mask", "mask_file": folder / "mask.h5", "mask_good": "0x0", "mask_bad": "0xffff"}
    return Reducer(parse_geometry(GEOMETRY.text(**lines)))


def test_a_geometrys_mask_that_is_inverted_or_transposed_is_refused(tmp_path):
    mask = np.zeros(SHAPE, "u2")
    mask[60:64] = 1
    assert (masked_by(tmp_path, mask).bad_pixels == mask).all()
    with pytest.raises(InputError, match=r"hides 97%.*mask_good"):
        masked_by(tmp_path, 1 - mask)
    with pytest.raises(InputError, match=r"\(192, 128\)"):
        masked_by(tmp_path, mask.T)


def test_a_calibration_without_finite_constants_is_refused():
    with pytest.raises(InputError, match="calibration hides 100%"):
        Reducer(GEOMETRY, Calibration(np.full(SHAPE, np.nan), np.ones(SHAPE), 9000))


def stored(calibrated_at_ev, own_ev, true_ev):
    """The rows and pixels of a crystal, and its true photons."""
    photons = np.rint(add_spots(np.random.default_rng(0).poisson(0.3, SHAPE).astype(float), SPOTS, 900))
    reducer = Reducer(GEOMETRY, Calibration(np.full(SHAPE, 1000), np.full(SHAPE, 4), calibrated_at_ev))
    info = np.zeros(1, FRAME_INFO)
    info["photon_ev"] = own_ev
    records = reducer.reduce(1, [(1000 + photons * 4 * true_ev / 1000).astype("u2")], info)
    return records.rows, decompress(records.bulk, SHAPE), photons


def test_photons_are_counted_at_the_beams_energy_and_not_at_the_calibrations():
    _, pixels, photons = stored(12000, np.nan, 9000)
    assert (pixels == photons).all()


def test_photons_are_counted_at_the_frames_own_energy():
    _, pixels, photons = stored(9000, 12000, 12000)
    assert (pixels == photons).all()


@pytest.mark.parametrize("own_ev", [0, np.inf])
def test_an_energy_that_a_monitor_missed_is_stored_as_unknown(own_ev):
    assert np.isnan(stored(9000, own_ev, 9000)[0]["photon_ev"]).all()


def darks(count, pedestal, noise, dtype="u2"):
    values = np.random.default_rng(pedestal).normal(pedestal, noise, (count, *SHAPE))
    return (values if dtype == "f4" else np.rint(values)).astype(dtype)


def test_lost_packets_are_no_part_of_a_pedestal():
    frames = np.concatenate([darks(30, 3000, 10), darks(12, 14000, 4) | 0x4000, darks(12, 14500, 3) | 0xC000])
    frames[3, 8:12], frames[5], frames[:30, 0, 0] = 0xFFFF, 0, 3000
    pedestals = pedestals_from_darks(frames, 3)
    assert np.nanmean(pedestals[:, 8:12], axis=(1, 2)) == pytest.approx([3000, 14000, 14500], abs=1)
    assert np.argwhere(np.isnan(pedestals[0])).tolist() == [[0, 0]]


@pytest.mark.parametrize(("noise", "dtype"), [(0.8, "u2"), (0.05, "f4")])
def test_a_noisy_pixel_is_masked_however_quiet_the_others_are(noise, dtype):
    frames = darks(50, 500, noise, dtype)
    frames[:, 7, 9] = darks(50, 501, 50 * noise, dtype)[:, 7, 9]
    assert np.argwhere(np.isnan(pedestals_from_darks(frames, 1)[0])).tolist() == [[7, 9]]


def test_frames_with_light_in_them_are_left_out(calibrate):  # noqa: F811
    frames = darks(30, 3000, 10)
    frames[[4, 20]] += 200
    with h5py.File("darks.h5", "w") as file:
        file["data/data"] = frames
    assert np.nanmean(calibrate("darks.h5", "--adu-per-photon", "30").pedestal) == pytest.approx(
        3000, abs=0.2
    )


@pytest.mark.parametrize("room_bytes", [1, 2**30], ids=["a pass for each cell", "one pass"])
def test_each_storage_cell_gets_the_pedestals_of_its_own_darks(calibrate, monkeypatch, room_bytes):  # noqa: F811
    monkeypatch.setattr("beamloop.science.reduction.darks._MOST_SUMS_BYTES", room_bytes)
    cells = np.tile([15, 0, 1, 2], 12)
    frames = darks(48, 3000, 10) + (100 * cells[:, None, None]).astype("u2")
    frames[5] += 200  # The shutter was open.
    with h5py.File("darks.h5", "w") as file:
        file["data/data"], file["data/daq_rec"] = frames, cells[:, None] << 8
    calibrate("darks.h5", "--adu-per-photon", "30")
    made = read_calibration("calibration.npz")
    assert made.slots == (0, 1, 2, 15)
    assert np.nanmean(made.pedestals, (1, 2, 3)) == pytest.approx([3000, 3100, 3200, 4500], abs=1)


def test_scaled_counts_do_not_follow_the_frames_own_energy(tmp_path):
    photons = np.rint(add_spots(np.zeros(SHAPE), SPOTS, 900))
    Calibration(np.zeros(SHAPE), np.full(SHAPE, 10 / 9), 9000, per_photon=True).save(tmp_path / "counts.npz")
    info = np.zeros(1, FRAME_INFO)
    info["photon_ev"] = 12000
    reducer = Reducer(GEOMETRY, read_calibration(tmp_path / "counts.npz"))
    assert (decompress(reducer.reduce(1, [(10 * photons).astype("u2")], info).bulk, SHAPE) == photons).all()


@pytest.mark.parametrize("dtype", ["u2", "f4"])
def test_frames_of_one_block_with_different_energies_give_the_same_peaks(dtype):
    photons = np.random.default_rng(0).poisson(add_spots(np.full(SHAPE, 2.0), SPOTS, 70))
    info = np.zeros(3, FRAME_INFO)
    info["photon_ev"] = 9000, 4000, 18000
    frames = (1000 + photons * 40 * info["photon_ev"][:, None, None] / 1000).astype(dtype)
    reducer = Reducer(GEOMETRY, Calibration(np.full(SHAPE, 1000), np.full(SHAPE, 40), 9000))
    rows = reducer.reduce(1, frames, info).rows
    assert rows["n_peaks"].tolist() == [len(SPOTS)] * 3
    assert rows["signal"] == pytest.approx(rows["signal"][0], rel=0.02)
