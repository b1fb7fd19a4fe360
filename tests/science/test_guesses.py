"""What a reducer guesses from earlier frames must neither bias a rate nor cost a frame its pixels."""

import numpy as np
import pytest

from beamloop.model.records import PEAK, ROW, RowFlag
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.history import Artefacts
from beamloop.science.screening.screening import Finding, Screener
from tests.science.frames import add_spots, detector, numbered, scattered, water

SMALL, GEOMETRY = detector(128), detector()


@pytest.fixture
def rng():
    return np.random.default_rng(11)


def reduced(geometry, frames, reducer=None):
    """The rows, and whether each counts as a hit."""
    reducer, rows, counted = reducer or Reducer(geometry), [], []
    for first in range(0, len(frames), 8):
        block = np.array(frames[first : first + 8], np.uint16)
        records = reducer.reduce(1, block, numbered(len(block), first))
        rows.append(records.rows)
        counted.append(counted_hits(geometry, records.rows, records.details))
    return np.concatenate(rows), np.concatenate(counted)


def counted_hits(geometry, rows, peaks):
    findings = Screener(geometry).screen(rows, geometry.q(peaks["fs"], peaks["ss"]), None, 12)
    return (rows["n_peaks"] > 0) & (findings & Finding.NOT_A_CRYSTAL.value == 0)


def left_out(rows):
    return rows["flags"] & RowFlag.NO_SOLVENT.value != 0


def crowded(rng, mean):
    """A hundred strong spots, in a band around the beam."""
    radius, azimuth = rng.uniform(30, 60, 100), rng.uniform(0, 2 * np.pi, 100)
    at = 63.5 + radius[:, None] * np.column_stack([np.cos(azimuth), np.sin(azimuth)])
    return rng.poisson(add_spots(mean, at, 500))


@pytest.mark.parametrize("hits_first", [0, 100])
def test_the_spots_of_hits_make_no_solvent_ring_that_the_blanks_then_lack(rng, hits_first):
    empty, hits = np.full(SMALL.shape, 0.05), np.r_[np.ones(hits_first, bool), rng.random(300) < 0.4]
    rows, counted = reduced(SMALL, [crowded(rng, empty) if hit else rng.poisson(empty) for hit in hits])
    assert (counted == hits).all() and not left_out(rows).any()


def test_whether_a_frame_is_left_out_does_not_depend_on_whether_it_is_a_hit(rng):
    wet, dry = water(SMALL), water(SMALL, ring=0)
    frames, outcomes = list(rng.poisson([wet] * 10 + [dry] * 4 + [wet] * 2)), []
    for count in range(9, len(frames)):
        last = (rng.poisson(dry), rng.poisson(wet), crowded(rng, dry), crowded(rng, wet))
        (outcome,) = {left_out(reduced(SMALL, [*frames[:count], one])[0])[-1] for one in last}
        outcomes.append(outcome)
    assert outcomes == [False] * 3 + [True] * 3 + [False]


@pytest.mark.parametrize("period", [3, 10])
def test_crystals_that_come_in_drops_after_a_jet_keep_their_share(rng, period):
    wet, dry, hits = water(SMALL), water(SMALL, ring=0), np.arange(60 * period) % period == 0
    frames = [*rng.poisson([wet] * 16), *(crowded(rng, wet) if hit else rng.poisson(dry) for hit in hits)]
    rows, counted = (part[16:] for part in reduced(SMALL, frames))
    assert left_out(rows).mean() < 0.2
    assert counted[~left_out(rows)].mean() == pytest.approx(1 / period, rel=0.03)


def test_a_jet_that_stops_is_noticed_though_every_frame_was_a_hit(rng):
    wet = water(GEOMETRY)
    hits = [rng.poisson(add_spots(wet, scattered(rng, wet.shape, 20), 200)) for _ in range(80)]
    rows, _ = reduced(GEOMETRY, [*hits, *rng.poisson([water(GEOMETRY, ring=0)] * 8)])
    assert np.flatnonzero(left_out(rows)).tolist() == list(range(82, 88))


@pytest.mark.parametrize(("n_spots", "photons", "width"), [(30, 35, 0.9), (20, 40, 0.55), (16, 45, 0.7)])
def test_a_faint_or_sharp_crystal_that_stays_in_the_beam_stays_a_hit(rng, n_spots, photons, width):
    mean = add_spots(water(SMALL), scattered(rng, SMALL.shape, n_spots), photons, width)
    reducer = Reducer(SMALL)
    rows, counted = reduced(SMALL, rng.poisson(mean, (1200, *SMALL.shape)), reducer)
    assert counted[-400:].mean() > 0.97 and not reducer.alarms()
    assert (rows["pixel_bytes"][counted] > 0).all()


def test_a_frame_that_only_hot_pixels_make_a_hit_is_not_counted_but_keeps_its_peaks_and_pixels(rng):
    frames = rng.poisson(water(GEOMETRY), (16, *GEOMETRY.shape))
    for column, row in scattered(rng, GEOMETRY.shape, 20).astype(int):
        frames[:, row : row + 2, column : column + 2] = 300
    records = Reducer(GEOMETRY).reduce(1, frames, numbered(16))
    assert not counted_hits(GEOMETRY, records.rows, records.details).any()
    assert (records.rows["n_peaks"] >= 20).all()
    last = records.bulk[-int(records.rows["pixel_bytes"][-1]) :]
    assert (decompress(last, GEOMETRY.shape) == frames[-1]).all()


def counted_patterns(geometry, patterns):
    artefacts, counted = Artefacts(geometry), []
    for first in range(0, len(patterns), 8):
        block = patterns[first : first + 8]
        rows, peaks = np.zeros(len(block), ROW), np.zeros(sum(map(len, block)), PEAK)
        rows["n_peaks"], (peaks["fs"], peaks["ss"]) = list(map(len, block)), np.concatenate(block).T
        artefacts.flag_recurring(rows, peaks, 12)
        counted += counted_hits(geometry, rows, peaks).tolist()
    return np.array(counted)


def salt(rng, side, rings_a, count):
    radius = side / 1.024 * np.tan(2 * np.arcsin(12398.42 / 9500 / 2 / rng.choice(rings_a, count)))
    azimuth = rng.uniform(0, 2 * np.pi, count)
    at = side / 2 - 0.5 + radius[:, None] * np.column_stack([np.cos(azimuth), np.sin(azimuth)])
    return at + rng.normal(0, 0.1, at.shape)


TEN_RINGS_A = [7.6, 6.4, 5.5, 4.9, 4.6, 4.1, 3.55, 3.26, 3.05, 2.82]


def test_salt_on_ten_rings_is_recognised_within_a_few_frames_and_weak_crystals_among_it_are_kept(rng):
    patterns = []
    for _ in range(200):
        patterns += salt(rng, 2048, TEN_RINGS_A, 12), np.clip(rng.normal(1024, 480, (12, 2)), 0, 2047)
    counted = counted_patterns(detector(2048), patterns).reshape(-1, 2)
    assert counted[:, 0].sum() <= 10 and counted[:, 1].all()


def test_crystals_that_take_turns_in_the_beam_do_not_vouch_for_their_own_radii(rng):
    crystals = [np.clip(rng.normal(1024, 480, (16, 2)), 0, 2047) for _ in range(3)]
    patterns = [rng.permutation(crystals[i % 3])[:12] + rng.normal(0, 0.2, (12, 2)) for i in range(600)]
    assert counted_patterns(detector(2048), patterns).all()
