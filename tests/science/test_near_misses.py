"""Thresholds and masks decide what counts. What the default settings would keep is kept as a near miss."""

import numpy as np
import pytest

from beamloop.config.detector import Thresholds
from beamloop.model.records import RowFlag, are_near_misses
from beamloop.science.geometry import parse_geometry
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.near_misses import ALLOWED_S, ALLOWED_SHARE, Allowance, fewest_peaks_shown
from beamloop.science.reduction.peaks.finder import PeakFinder
from beamloop.science.screening.screening import Finding, Screener
from tests.science import test_pedestal_tracker as drifting
from tests.science.frames import add_spots, are_hits, detector, numbered, scattered, water

GEOMETRY = detector()
ROWS, COLUMNS = np.indices(GEOMETRY.shape)
BAD_REGION = "bad_top/min_x = -200\nbad_top/max_x = 200\nbad_top/min_y = -200\nbad_top/max_y = 60\n"
WRONG = {
    "min_peaks": lambda: Reducer(GEOMETRY, thresholds=Thresholds(150)),
    "false_peaks": lambda: Reducer(GEOMETRY, thresholds=Thresholds(false_peaks=1e-9)),
    "loose search, high min_peaks": lambda: Reducer(GEOMETRY, thresholds=Thresholds(80, 20.0, True)),
    "large mask": lambda: Reducer(GEOMETRY, mask=ROWS < 200),
    "small mask": lambda: Reducer(GEOMETRY, mask=COLUMNS < 50),
    "mask and min_peaks": lambda: Reducer(GEOMETRY, None, ROWS < 200, Thresholds(150)),
    "bad region": lambda: Reducer(parse_geometry(GEOMETRY.text() + BAD_REGION)),
}


def patterns(spot_counts, photons=200.0, seed=0):
    rng, mean = np.random.default_rng(seed), water(GEOMETRY)
    means = [add_spots(mean, scattered(rng, mean.shape, count), photons) for count in spot_counts]
    return rng.poisson(means).astype(np.uint16)


def reduced(reducer, frames):
    return reducer.reduce(1, frames, numbered(len(frames), 1))


def each_peak_list(records):
    return np.split(records.details, np.cumsum(records.rows["n_peaks"])[:-1])


@pytest.mark.parametrize("wrong", WRONG)
def test_a_wrong_setting_keeps_just_the_frames_that_the_defaults_keep(wrong):
    frames = np.concatenate([patterns([0, 5, 11, 12, 14, 20, 40] * 3), patterns([14, 16, 20] * 4, 45.0)])
    right, records = reduced(Reducer(GEOMETRY), frames), reduced(WRONG[wrong](), frames)
    rows, due = records.rows, are_hits(right.rows)
    missed = due & ~are_hits(rows)
    assert missed.any() and are_near_misses(rows).tolist() == missed.tolist()
    assert (rows["pixel_bytes"] > 0).tolist() == (due | are_hits(rows)).tolist()
    assert (rows["flags"][missed] & RowFlag.DEFAULT_HIT.value).all()
    for place in np.flatnonzero(missed):
        assert each_peak_list(records)[place].tolist() == each_peak_list(right)[place].tolist()


def test_hits_and_near_misses_of_one_batch_each_get_their_own_peaks_and_pixels():
    frames = patterns([20, 40, 0, 15, 50, 25])
    pieces = Reducer(GEOMETRY, thresholds=Thresholds(30)).reduce_each(1, list(frames), numbered(6, 1))
    assert [len(piece.details) for piece in pieces] == [20, 40, 0, 15, 50, 25]
    assert [bool(are_hits(piece.rows)[0]) for piece in pieces] == [False, True, False, False, True, False]
    for place in 0, 1, 3, 4, 5:
        assert np.array_equal(decompress(pieces[place].bulk, GEOMETRY.shape), frames[place])


def test_screening_never_sends_a_near_miss_to_be_rechecked_as_ice_or_salt():
    """A lattice would make it a hit. This holds for the ledgers of earlier releases too, which screen alike."""
    rng, angles = np.random.default_rng(0), np.linspace(0, 2 * np.pi, 24, endpoint=False)
    ring = 128 + 90 * np.stack([np.cos(angles), np.sin(angles)], 1)
    frames = rng.poisson([add_spots(water(GEOMETRY), ring, 200.0)]).astype(np.uint16)
    records = reduced(WRONG["min_peaks"](), frames)
    q = GEOMETRY.q(records.details["fs"], records.details["ss"])
    assert len(q) == 24
    assert Screener(GEOMETRY).screen(records.rows, q, None, 150).tolist() == [Finding.NOT_A_CRYSTAL]


def test_in_doubt_a_frame_with_a_few_peaks_is_kept_and_noise_is_not():
    frames = patterns([3, 8, 12] + [0] * 40)
    assert not are_near_misses(reduced(Reducer(GEOMETRY), frames).rows).any()
    rows = reduced(Reducer(GEOMETRY).keeping(in_doubt=True, has_room=True), frames).rows
    assert rows["n_peaks"].tolist() == [3, 8, 12] + [0] * 40
    assert (np.flatnonzero(are_near_misses(rows)).tolist(), np.count_nonzero(rows["pixel_bytes"])) == (
        [0, 1],
        3,
    )
    assert not (rows["flags"] & RowFlag.DEFAULT_HIT.value).any()


def test_without_room_near_misses_are_counted_and_only_hits_are_kept():
    reducer = Reducer(GEOMETRY, thresholds=Thresholds(30)).keeping(in_doubt=False, has_room=False)
    rows = reduced(reducer, patterns([20, 40, 0])).rows
    assert are_near_misses(rows).tolist() == [True, False, False]
    assert (rows["n_peaks"].tolist(), (rows["pixel_bytes"] > 0).tolist()) == (
        [0, 40, 0],
        [False, True, False],
    )


@pytest.mark.parametrize(
    ("settings", "has_room", "searches"),
    [("min_peaks", True, 20), ("small mask", True, 20), ("large mask", True, 40), ("large mask", False, 20)],
)
def test_blanks_are_searched_twice_only_if_they_may_hide_a_crystal_and_there_is_time(
    settings, has_room, searches, monkeypatch
):
    searched, find = [], PeakFinder.find
    monkeypatch.setattr(
        PeakFinder, "find", lambda *arguments: searched.extend(arguments[3]) or find(*arguments)
    )
    reduced(WRONG[settings]().keeping(in_doubt=False, has_room=has_room), patterns([0] * 20))
    assert len(searched) == searches


def test_a_small_mask_on_the_centre_can_hide_a_whole_pattern():
    centre = np.hypot(ROWS - 128, COLUMNS - 128) < 40
    assert fewest_peaks_shown(GEOMETRY, centre) == 0
    assert fewest_peaks_shown(GEOMETRY, np.roll(centre, 128, (0, 1))) >= 5


@pytest.mark.parametrize("wrong", ["large mask", "min_peaks"])
def test_spots_that_seem_stuck_keep_their_frame_but_make_no_default_hit(wrong):
    frames = patterns([0] * 60)
    for row, column in scattered(np.random.default_rng(1), (192, 256), 20).astype(int)[:, ::-1]:
        frames[:, row : row + 2, column : column + 2] = 500
    reducer = WRONG[wrong]()
    reduced(reducer, frames[:20])
    rows = reduced(reducer, frames[20:]).rows
    assert are_near_misses(rows).all() and rows["pixel_bytes"].all()
    assert not (rows["flags"] & RowFlag.DEFAULT_HIT.value).any()


def test_crystals_under_too_high_a_threshold_are_not_taken_for_stuck_pixels():
    reducer, frames = WRONG["min_peaks"](), patterns([30, 30])
    for _ in range(20):
        rows = reduced(reducer, frames).rows
    assert (rows["n_peaks"].tolist(), reducer.alarms()) == ([30, 30], [])


@pytest.mark.parametrize("lanes", [1, 16])
def test_ten_minutes_of_crystals_are_kept_and_a_shift_of_noise_is_not(lanes):
    rate_hz, hours = 160, 12
    allowance, granted = Allowance(rate_hz), []
    for second in range(hours * 3600):
        frames = np.arange(second * rate_hz, (second + 1) * rate_hz, lanes)
        granted.append(allowance.grant(1, frames, len(frames)) / len(frames))
    assert min(granted[:600]) == 1
    assert sum(granted) == pytest.approx(ALLOWED_S + ALLOWED_SHARE * hours * 3600, rel=0.01)
    assert np.mean(granted) < 0.05
    assert np.mean(granted[-600:]) == pytest.approx(ALLOWED_SHARE, rel=0.1)


def test_a_new_run_or_a_leap_of_the_counter_neither_renews_nor_ends_the_allowance():
    allowance = Allowance(10)
    assert [allowance.grant(1, np.arange(first, first + 10), 10) for first in (0, 10**9)] == [10, 10]
    granted = [allowance.grant(run, np.arange(10), 10) for run in range(2, 2000)]
    assert sum(granted[-100:]) <= 25


def test_the_reducer_keeps_hits_once_near_misses_have_used_up_their_allowance():
    reducer, frames = Reducer(GEOMETRY, thresholds=Thresholds(30), rate_hz=1000), patterns([20, 40])
    rows = np.concatenate([reducer.reduce(1, frames, numbered(2, 10_000 * at)).rows for at in range(400)])
    assert are_near_misses(rows[::2]).all() and rows["pixel_bytes"][1::2].all()
    assert rows["pixel_bytes"][:120].all() and np.count_nonzero(rows["pixel_bytes"][-200::2]) < 10


def test_weak_crystals_under_a_mask_are_kept_though_the_pedestal_there_has_drifted():
    source = drifting.Detector()
    source.reducer = Reducer(
        drifting.MODULES, drifting.CALIBRATION, drifting.ROWS < 80, rate_hz=drifting.RATE_HZ
    )
    source.run(drifting.FAINT, drift := 0.9 * drifting.PART)
    for _ in range(8):
        pattern = add_spots(drifting.FAINT, scattered(source.rng, (48, 128), 24), 12)
        assert source.take(source.words(source.rng.poisson(pattern), drift)).rows["n_peaks"] >= 12
