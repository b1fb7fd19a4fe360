"""A mask hides pixels from every reader of a stored frame, and erases none."""

import struct
from dataclasses import replace

import h5py
import numpy as np
import pytest
import xxhash
import zstandard

from beamloop.errors import Corrupt
from beamloop.model.records import FRAME_INFO, RowFlag
from beamloop.science.calibration import Calibration
from beamloop.science.geometry import parse_geometry, read_geometry, tiled_geometry
from beamloop.science.pixels import MASKED, decompress, hidden_counts, unpack
from beamloop.science.reducer import Reducer
from tests.science.test_pixel_formats import only_in, stored

SHAPE = (128, 160)
GEOMETRY = tiled_geometry(SHAPE, 0.1, 100, 8000, (2, 1))


def photons():
    counts = np.random.default_rng(0).poisson(3, SHAPE)
    counts[20:23, 30:33], counts[100, 7], counts[101, 7] = 900, 20_000, 60_000
    return counts


def blob_of(reducer, frame):
    info = np.zeros(1, FRAME_INFO)
    info["photon_ev"] = np.nan
    return reducer.reduce(1, [frame.astype(np.uint16)], info, keep_pixels=True).bulk


def with_lines(lines):
    """The lines are put before the panels, so that those for all panels apply to them."""
    return f"{lines}\n{GEOMETRY.text()}"


def geometries(folder):
    top, bottom = (panel.name for panel in GEOMETRY.panels)
    with h5py.File(folder / "mask.h5", "w") as file:
        file["mask"] = (np.indices(SHAPE)[1] < 40).astype(np.uint16)
    (folder / "a.geom").write_text(with_lines("mask_file = mask.h5\nmask = /mask\nmask_bad = 0x1"))
    region = f"bad_a/panel = {top}\nbad_a/min_fs = 0\nbad_a/max_fs = 50\nbad_a/min_ss = 0\nbad_a/max_ss = 40"
    shorter = replace(GEOMETRY.panels[0], columns=range(100))
    return {
        "a mask file": read_geometry(folder / "a.geom"),
        "a bad region": parse_geometry(f"{GEOMETRY.text()}\n{region}"),
        "masked edges": parse_geometry(with_lines("mask_edge_pixels = 8")),
        "an ignored panel": parse_geometry(f"{GEOMETRY.text()}\n{bottom}/no_index = 1"),
        "a panel that is too small": replace(GEOMETRY, panels=(shorter, GEOMETRY.panels[1])),
        "a limit": parse_geometry(with_lines("flag_morethan = 500")),
        "a flag value": parse_geometry(with_lines("flag_equal = 900")),
        "one panel's limit": parse_geometry(f"{GEOMETRY.text()}\n{top}/flag_morethan = 500"),
    }


def test_whatever_the_user_hides_is_masked_when_read_and_can_be_had_back(tmp_path):
    counts, frame = photons(), photons()
    frame[5, 5], counts[5, 5] = 65535, MASKED  # The detector's own flag is no count.
    reducers = {name: Reducer(geometry) for name, geometry in geometries(tmp_path).items()}
    reducers["a mask"] = Reducer(GEOMETRY, mask=np.indices(SHAPE)[1] < 80)
    reducers["a saturation map"] = Reducer(GEOMETRY, saturation=np.full(SHAPE, 500, np.float32))
    for name, reducer in reducers.items():
        blob = blob_of(reducer, frame)
        masked = decompress(blob, SHAPE)
        is_hidden = (masked == MASKED) & (counts != MASKED)
        assert is_hidden.sum() >= 9 and (masked[reducer.bad_pixels] == MASKED).all(), name
        assert np.array_equal(masked[~is_hidden], counts[~is_hidden]), name
        assert np.array_equal(decompress(blob, SHAPE, with_hidden=True), counts), name


def test_a_mask_over_pixels_without_counts_adds_no_byte():
    frame, mask = photons(), np.indices(SHAPE)[0] % 64 < 4
    frame[mask] = 65535
    assert blob_of(Reducer(GEOMETRY, mask=mask), frame) == blob_of(Reducer(GEOMETRY), frame)


def frames_and_mask():
    rng = np.random.default_rng(1)
    frames, mask = rng.poisson(2, (3, *SHAPE)).astype(np.float32), rng.random(SHAPE) < 0.3
    frames[0, 9] = np.resize([-1, -16_383, 16_383, 16_384, -70_000, 2**30, np.nan], SHAPE[1])
    frames[1][mask], mask[9] = np.nan, True
    frames[1, 9] = np.nan  # So this frame has no hidden count, and its neighbours have.
    return frames, mask


@pytest.mark.parametrize("version", [1, 2])
def test_any_count_comes_back_from_under_a_mask(version):
    frames, mask = frames_and_mask()
    blobs = only_in(version, frames, mask=mask)
    assert [blob[3] for blob in blobs] == [1, 0, 1]
    for blob, frame in zip(blobs, np.nan_to_num(frames, nan=MASKED), strict=True):
        assert np.array_equal(decompress(blob, SHAPE, with_hidden=True), frame)
        assert np.array_equal(decompress(blob, SHAPE), np.where(mask, MASKED, frame))
        assert np.array_equal(unpack(blob, SHAPE).masked, np.flatnonzero(mask))


@pytest.mark.parametrize("version", [1, 2])
def test_a_release_that_knows_no_hidden_pixels_reads_the_masked_frame(version):
    """Such a release does not look at byte 3, and gives Zstandard the hidden pixels along with its own frame."""
    frames, mask = frames_and_mask()
    blob, plain = only_in(version, frames[:1], mask=mask)[0], np.where(mask, np.nan, frames[:1])
    as_read = blob[:3] + b"\0" + blob[4:]
    if version == 2:
        assert blob[-8:] == struct.pack("<Q", xxhash.xxh3_64_intdigest(blob[:-8]))
        as_read = as_read[:-8] + struct.pack("<Q", xxhash.xxh3_64_intdigest(as_read[:-8]))
    assert np.array_equal(decompress(as_read, SHAPE), decompress(only_in(version, plain)[0], SHAPE))


def test_a_large_frame_that_is_smaller_in_format_1_keeps_its_hidden_pixels():
    frame, mask = np.zeros((512, 512), np.uint16), np.indices((512, 512))[0] < 9
    frame[3, 40:50] = 77
    (blob,) = stored([frame], mask=mask)
    assert blob[0] == 1 and np.array_equal(decompress(blob, frame.shape, with_hidden=True), frame)


def test_the_hidden_pixels_are_laid_out_as_documented():
    frame, mask = np.zeros((1, 8, 8), np.float32), np.arange(64).reshape(8, 8) < 5
    frame[0, 0, :5] = 3, -200, np.nan, 0x123456, -0x10000
    (blob,) = only_in(1, frame, mask=mask)
    content = zstandard.decompress(blob[-4 - int.from_bytes(blob[-4:], "little") : -4])
    assert content.hex(" ") == "f6 ef 0e 80 ff 0f 10 ff 0f 00 ff 0f 56 00 34 00 12 ff 00 ff"


def test_hidden_pixels_that_do_not_fit_their_frame_are_refused():
    frames, mask = frames_and_mask()
    blob = only_in(1, frames, mask=mask)[0]
    for n_masked in mask.sum() + 2, mask.sum() - 2, mask.sum() + 10_000:
        with pytest.raises(Corrupt, match="contradict its mask"):
            hidden_counts(blob, SHAPE, n_masked)
    for damaged in blob[:-1], blob[:-4] + bytes(4):
        with pytest.raises(Corrupt, match="stored frame"):
            decompress(damaged, SHAPE, with_hidden=True)


def test_a_hidden_pixel_is_corrected_for_its_frames_energy_and_its_own_modules_drift():
    rng, shape = np.random.default_rng(2), (140, 110)
    panels = tiled_geometry(shape, 0.1, 100, 8000, (2, 3)).panel_map
    counts, drifts = rng.poisson(2, shape), rng.uniform(1, 3, (1, 6)).astype(np.float32)
    words = np.rint(1000 + 50 * (counts + np.where(panels < 0, 0, drifts[0, panels]) + 0.7)).astype(np.uint16)
    calibration = Calibration(np.full(shape, 1000.0), np.full(shape, 5.0), 8000)
    fields = {"photon_ev": 10_000, "offset": 0.7, "flags": RowFlag.MODULE_DRIFT}
    (blob,) = stored([words], calibration, (rng.random(shape) < 0.2) | (panels < 0), (2, 3), drifts, **fields)
    assert np.array_equal(decompress(blob, shape, with_hidden=True), counts)


@pytest.mark.parametrize("share", [0.001, 0.01, 0.031, 0.1])
def test_scattered_pixels_come_back_from_under_a_mask_beside_the_detectors_own_flags(share):
    """Stretches with no flag and few masked pixels take a shorter way."""
    rng, shape = np.random.default_rng(3), (333, 301)
    counts, mask = rng.poisson(2, shape), rng.random(shape) < share
    counts[mask] = rng.choice([0, 7, 16_383, 16_384, 60_000], mask.sum())
    frame = counts.astype(np.uint16)
    for flagged in np.s_[::50, 17], mask & (rng.random(shape) < 0.1):
        frame[flagged], counts[flagged] = 65535, MASKED
    for blob in only_in(2, [frame, frame], mask=mask):
        assert np.array_equal(decompress(blob, shape, with_hidden=True), counts)
