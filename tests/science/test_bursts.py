"""A frame of a burst is reduced just as if its storage cell's constants were the only ones."""

import numpy as np
import pytest

from beamloop import InputError, Jungfrau, Reducer
from beamloop.config.detector import Thresholds
from beamloop.edge.settings.setup_transfer import build, describe
from beamloop.model.records import RowFlag
from beamloop.science.calibration import BurstCalibration
from beamloop.science.jungfrau_settings import misfit
from beamloop.science.pixels import MASKED, decompress
from tests.science.frames import (
    PHOTON_EV,
    add_spots,
    are_hits,
    detector,
    jungfrau,
    jungfrau_words,
    numbered,
    scattered,
    water,
)

GEOMETRY, SLOTS = detector(128, (2, 2)), (15, 0, 1, 2)


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def burst_detector(rng, own_gains=False):
    """Each cell's calibration, and that of all."""
    cells = [jungfrau(rng, GEOMETRY.shape) for _ in SLOTS]
    cells = [Jungfrau(cell.pedestal, (cell if own_gains else cells[0]).gain, PHOTON_EV) for cell in cells]
    gains = [cell.gain for cell in cells] if own_gains else cells[0].gain
    return cells, BurstCalibration([cell.pedestal for cell in cells], gains, PHOTON_EV, SLOTS)


def shots(rng, cells, order, n_spots=30):
    """Words and FRAME_INFO for these places in `SLOTS`. Every third frame is a blank."""
    info, words = numbered(len(order)), []
    info["slot"] = np.array(SLOTS)[order]
    for number, place in enumerate(order):
        spots = scattered(rng, GEOMETRY.shape, n_spots * (number % 3 > 0))
        words.append(jungfrau_words(rng, rng.poisson(add_spots(water(GEOMETRY), spots, 400)), cells[place]))
    return np.array(words), info


def pixels_of(records):
    return decompress(bytes(records.bulk), GEOMETRY.shape, with_hidden=True) if len(records.bulk) else None


@pytest.mark.parametrize("own_gains", [False, True])
@pytest.mark.parametrize("as_sent", [np.asarray, list])
def test_each_frame_is_reduced_with_the_constants_of_its_slot(rng, own_gains, as_sent):
    (cells, bursts), order = burst_detector(rng, own_gains), [0, 1, 2, 3, 3, 3, 0, 2, 1]
    (words, info), mask = shots(rng, cells, order), rng.random(GEOMETRY.shape) < 0.01
    reducer = build(describe(Reducer(GEOMETRY, bursts, mask)))
    pieces, peaks = reducer.reduce_each(1, as_sent(words), info), reducer.find_peaks(words, info["slot"])
    for number, place in enumerate(order):
        alone = Reducer(GEOMETRY, cells[place], mask).reduce(1, words[number : number + 1], info[[number]])
        assert are_hits(pieces[number].rows).item() == (number % 3 > 0)
        assert pieces[number].details.tolist() == alone.details.tolist()
        assert np.array_equal(pixels_of(pieces[number]), pixels_of(alone))
        assert len(peaks[number]) == alone.rows["n_found"].item()


def test_a_pixel_that_is_bad_in_one_cell_counts_in_the_others(rng):
    cells, bursts = burst_detector(rng)
    pedestals = bursts.pedestals.copy()
    pedestals[1, :, 40:44, 50:54] = np.nan
    words, info = shots(rng, cells, [1, 0, 1])
    words[[0, 2], 40:44, 50:54] = 16000
    reducer = Reducer(GEOMETRY, BurstCalibration(pedestals, bursts.gain, PHOTON_EV, SLOTS))
    blank, sound, faulty = reducer.reduce_each(1, words, info)
    assert blank.rows["n_found"] == 0
    assert (pixels_of(faulty) == MASKED).sum() == 16 and (pixels_of(sound) != MASKED).all()


@pytest.mark.parametrize("doubts", [False, True])
def test_near_misses_and_doubted_settings_are_searched_with_the_frames_own_constants(rng, doubts):
    cells, bursts = burst_detector(rng)
    words, info = shots(rng, cells, [0, 1, 2, 3, 1, 0])
    strict = Reducer(GEOMETRY, bursts, np.indices(GEOMETRY.shape)[0] < 70, Thresholds(min_peaks=40))
    rows = (strict.doubting([Reducer(GEOMETRY, bursts)]) if doubts else strict).reduce(1, words, info).rows
    flag = RowFlag.HIT if doubts else RowFlag.DEFAULT_HIT
    assert (rows["flags"] & flag.value != 0).tolist() == [False, True, True] * 2
    assert all(28 <= count <= 30 for count in rows["n_peaks"][[1, 2, 4, 5]])


def test_a_train_of_352_frames_is_stored_as_its_photons(rng):
    geometry = detector(64)
    pedestals = rng.normal(3000, 200, (352, 1, *geometry.shape))
    photons = rng.poisson(water(geometry), (352, *geometry.shape))
    info = numbered(352)
    info["slot"] = np.arange(352)
    reducer = Reducer(geometry, BurstCalibration(pedestals, np.full(geometry.shape, 10), PHOTON_EV))
    records = reducer.reduce_keeping_pixels(1, np.rint(pedestals[:, 0] + 95 * photons).astype("u2"), info)
    blobs = np.split(np.frombuffer(records.bulk, "u1"), records.rows["pixel_bytes"].cumsum()[:-1])
    assert np.array_equal([decompress(blob.data, geometry.shape) for blob in blobs], photons)
    assert not are_hits(records.rows).any()


def test_a_frame_is_never_counted_with_the_constants_of_another_cell(rng):
    cells, bursts = burst_detector(rng)
    (words, info), reducer = shots(rng, cells, [0, 1]), Reducer(GEOMETRY, bursts)
    info["slot"][1] = 7
    with pytest.raises(InputError, match="storage cell 7"):
        reducer.reduce(1, words, info)
    with pytest.raises(InputError, match="`slots`"):
        reducer.find_peaks(words)
    assert "storage cell 7" in misfit(7 << 8, bursts)
    assert not any(misfit(cell << 8, bursts) for cell in SLOTS)


def test_other_constants_or_slots_are_another_setting(rng):
    _, bursts = burst_detector(rng)
    variants = [(bursts.pedestals, SLOTS), (bursts.pedestals[::-1], SLOTS), (bursts.pedestals, SLOTS[::-1])]
    calibrations = [
        BurstCalibration(pedestals, bursts.gain, PHOTON_EV, slots) for pedestals, slots in variants
    ]
    assert len({Reducer(GEOMETRY, calibration).digest for calibration in calibrations}) == 3


@pytest.mark.parametrize(
    ("pedestals", "gains", "slots"),
    [
        ((3, 8, 8), (3, 8, 8), None),
        ((4, 3, 8, 8), (2, 3, 8, 8), None),
        ((4, 3, 8, 8), (1, 8, 8), None),
        ((2, 3, 8, 8), (3, 8, 8), [1, 1]),
        ((2, 3, 8, 8), (3, 8, 8), [0, -1]),
        ((2, 3, 8, 8), (3, 8, 8), [0]),
    ],
)
def test_constants_that_do_not_fit_together_are_refused(pedestals, gains, slots):
    with pytest.raises(InputError):
        BurstCalibration(np.ones(pedestals), np.ones(gains), PHOTON_EV, slots)
