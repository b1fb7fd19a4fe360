"""The tracker against the benchmark's jets, and the readings that it is given."""

import math

import numpy as np
import pytest

from beamloop.ledger.counting.recent_rings import RecentRings
from beamloop.model.records import ROW
from beamloop.model.results import Interval
from beamloop.model.trials import Stay, TuneCurve
from beamloop.verdicts.tune.peak import Count, Reading
from beamloop.verdicts.tune.ranges import Ranges
from beamloop.verdicts.tune.readings import crystals_of, index_rate
from beamloop.verdicts.tune.scan import Visit, best_of
from beamloop.verdicts.tune.tracker import SEARCH_MOVES, Tracker
from benchmarks.verdicts.tune import CASES, FAR, ONCE, WALKS, looks_of, play


@pytest.mark.parametrize(
    "world",
    [
        {},
        {"ring": False},
        {"ring_offset": 4},
        {"upset": -0.69},
        {"width": 15},
        {"knobs": 2, "start": 6, "reach": 24},
    ],
)
def test_it_ends_near_the_crystals_peak(world):
    assert np.mean([play(ONCE._replace(**world), seed).last_share for seed in (4, 7, 9)]) > 0.95


def test_a_drifting_jet_is_not_taken_for_a_peak():
    assert all(math.isnan(play(ONCE._replace(floor=1, wander=0.1), seed).last_share) for seed in (4, 7, 9))


@pytest.mark.parametrize("world", [ONCE._replace(off_s=(0, 8)), FAR._replace(off_s=(10, 20), seconds=70)])
def test_a_jet_that_starts_during_a_search_does_not_leave_it_on_a_flank(world):
    assert all(play(world, seed).last_share > 0.8 for seed in (4, 7, 9))


@pytest.mark.parametrize("seed", [79, 96, 99, 9168])
def test_a_hold_does_not_take_the_return_of_the_jet_for_a_peak(seed):
    outcome = play(FAR._replace(off_s=(10, 20), seconds=70), seed)
    assert outcome.share > 0.5 and outcome.last_share > 0.8


def test_a_jet_that_stops_for_a_moment_is_not_taken_for_a_peak():
    assert all(math.isnan(play(ONCE._replace(floor=1, off_s=(3, 5)), seed).last_share) for seed in (4, 7, 9))


def test_a_hold_follows_a_walk():
    assert np.mean([play(WALKS._replace(seconds=200), seed).share for seed in (4, 7, 9)]) > 0.85


@pytest.mark.parametrize("name", ["walks, jumps every 60 s", "jet off for 10 s"])
def test_the_limits_of_a_hold_are_right_nine_times_in_ten(name):
    looks = [it for seed in (4, 7, 9) for it in looks_of(CASES["limits"][name], seed)]
    stated = [it.is_right for it in looks if it.is_confirmed]
    assert len(stated) > len(looks) / 3
    assert np.mean(stated) >= 0.9


def test_unconfirmed_limits_are_the_ends_of_the_range_however_many_digits_those_have():
    curves = {"x": TuneCurve(Interval(2.0, 1.0, 3.0), 4.0, ((0.1, 0.2, 0.3),) * 5)}
    best = Ranges({"x": (-40 / 3, 100 / 3)}).unconfirmed(curves)["x"].best
    assert (best.low, best.high) == (-40 / 3, 100 / 3)


def test_hits_that_do_not_index_count_for_little_and_frames_without_jet_count():
    def rate(**counts):
        stay = Stay(
            1000,
            1000,
            0,
            **{"usable": 1000, "hits": 400, "sampled": 200, "answered": 200} | counts,
            resolution_a=None,
        )
        events, exposure = crystals_of(stay, index_rate(stay, 0.5))
        return events / exposure

    assert (rate(indexed=100), rate(indexed=10)) == pytest.approx((0.2, 0.02), abs=0.004)
    assert rate(indexed=100, no_jet=1000, no_jet_hits=40) == pytest.approx(0.11)


def test_a_scan_is_not_misled_by_one_lucky_position():
    visits = [Visit(x, hits / 1000, hits) for x, hits in enumerate([2, 10, 30, 52, 50, 49, 29, 11, 2])]
    assert best_of(visits, [3, 4, 5]) == 4


def test_the_ring_is_of_the_frames_asked_for_with_beam_and_counts_each_once():
    rings, rows = RecentRings(10), np.zeros(4, ROW)
    rows["frame"], rows["solvent"], rows["monitor"] = [0, 1, 2, 3], [1, 3, 0, 50], [np.nan, np.nan, 0, np.nan]
    for some in rows, rows[:1]:
        rings.note(1, some)
    assert (rings.of(1, 0, 3).height, rings.of(1, 0, 3).monitor) == (2, 1)
    assert rings.of(2, 0, 3) is rings.of(1, 80, 83) is None


@pytest.mark.xfail(strict=True, reason="The limits stand until readings show the jump.")
def test_the_limits_of_a_hold_are_right_nine_times_in_ten_just_after_a_jump():
    looks = [it for seed in (4, 7, 9) for it in looks_of(WALKS._replace(jump_gap_s=30, seconds=200), seed)]
    assert np.mean([it.is_right for it in looks if it.is_confirmed and it.since_jump_s < 2]) >= 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N661: the later search decides.")
def test_one_search_that_misses_a_peak_does_not_overrule_one_that_found_it():
    tracker, place = Tracker(np.array([0.5]), (False,), np.random.default_rng(0), hold=False), 0.5
    missed = 0
    while not tracker.has_ended:
        is_off = tracker.home is not None and tracker.phase == "searching" and missed <= SEARCH_MOVES
        missed += is_off
        crystals = 2 + 100 * math.exp(-(((place - 0.6) / 0.06) ** 2) / 2) * (not is_off)
        tracker.take(Reading((place,), 0.4, math.inf, Count(crystals, 4000)), 0.4)
        place = place if (next_place := tracker.next_place(0.2)) is None else next_place[0]
    assert tracker.home is not None and tracker.home == pytest.approx([0.6], abs=0.02)


def test_a_tune_finds_a_faint_peak_without_a_ring():
    assert all(play(ONCE._replace(rate_hz=500, ring=False), seed).last_share > 0.8 for seed in (37, 84, 108))


@pytest.mark.parametrize(("left", "reached"), [(0.46, 0.5), (0.5, 0.46)])
def test_a_hold_does_not_chase_a_dropout_that_begins_during_a_move(left, reached):
    tracker, place = Tracker(np.array([0.45]), (False,), np.random.default_rng(0), hold=True), 0.45

    def read(place, jet=1):
        crystals = jet * (4 + 400 * math.exp(-(((place - 0.5) / 0.06) ** 2) / 2))
        tracker.take(Reading((place,), 0.4, math.inf, Count(crystals, 4000)), 0.4)

    for _ in range(150):
        read(place)
        place = place if (next_place := tracker.next_place(0.2)) is None else next_place[0]
    assert tracker.is_confirmed
    read(left)
    read(reached, jet=0)
    assert tracker.next_place(0.2) is None
