"""Which frames are taken to have no jet, as the solvent ring fades, falls or was never there."""

import numpy as np
import pytest

from beamloop.model.records import ROW, RowFlag
from beamloop.science.reducer import Reducer
from beamloop.science.reduction.solvent import SolventRing
from tests.science.frames import detector, numbered, water


def flagged(overlap, hit_rate=0.25, air=0.3, flux=1.0, flag=RowFlag.NO_SOLVENT, ring=None, order=None):
    """For each frame, whether it gets this flag. `overlap` is that of the jet with the beam.

    With `order`, the frames come at 200 Hz and are reduced one by one in that order.
    """
    random, rows = np.random.default_rng(1), np.zeros(len(overlap), ROW)
    rows["monitor"], rows["n_found"] = 1, 30 * (random.random(len(rows)) < hit_rate * overlap)
    rows["solvent"] = 2 * overlap * flux + random.uniform(0, 0.02, len(rows))
    rows["background"] = (air + 0.7 * overlap) * flux
    ring = ring or SolventRing(256 * 256)
    if order is None:
        ring.flag_absent(1, rows, 12)
    else:
        rows["frame"], rows["time_s"] = np.arange(len(rows)), np.arange(len(rows)) / 200
        for frame in order(rows):
            ring.flag_absent(1, rows[frame : frame + 1], 12)
    return rows["flags"] & flag.value != 0


def drifting(frames, left=0.001):
    """In the beam for 2,000 frames, then on its way for so many, and then at rest for 20,000."""
    return np.r_[np.ones(2000), left ** np.linspace(0, 1, frames) ** 2, np.full(20_000, left)]


@pytest.mark.parametrize("frames", [0, 1000, 12_000, 1_000_000])
@pytest.mark.parametrize("hit_rate", [0.0, 0.02, 0.25])
def test_a_jet_that_has_drifted_out_is_off_until_it_is_back_though_it_gives_a_stray_hit(frames, hit_rate):
    off = flagged(np.r_[drifting(frames), np.full(100_000, 0.001), np.ones(100)], hit_rate)
    assert off[-115_000:-100].all() and not off[-90:].any() and not off[: 2000 + frames // 4].any()


def test_the_flank_of_a_jet_is_measured_while_it_gives_crystals():
    assert flagged(drifting(0, left=0.03))[-15_000:].mean() < 0.01
    assert not flagged(drifting(12_000, left=0.1)).any()


def test_a_beam_that_fades_slowly_is_no_jet_that_has_gone():
    assert not flagged(np.ones(34_000), hit_rate=0.0, flux=drifting(12_000, left=0.1)).any()


def test_a_thinner_jet_that_has_given_crystals_is_not_off_when_it_runs_out_of_them():
    overlap = drifting(0, left=0.25)
    assert not flagged(overlap, hit_rate=0.5 * (np.arange(len(overlap)) < 6000))[3000:].any()


@pytest.mark.parametrize("frames", [0, 300, 12_000])
@pytest.mark.parametrize("left", [0.1, 0.2])
@pytest.mark.parametrize("hit_rate", [0.0, 0.002, 0.01])
def test_a_lower_ring_that_lasts_is_a_running_jet_however_few_its_crystals(frames, left, hit_rate):
    off = flagged(np.r_[drifting(frames, left), np.zeros(1000)], hit_rate)
    until_a_hit = 3 / (hit_rate * left) if hit_rate else 0
    assert off[:-1000].sum() < 400 + until_a_hit and off[-900:].all()


@pytest.mark.parametrize("hit_rate", [0.02, 0.25])
def test_a_jet_that_stops_stays_off_though_a_window_leaves_a_weak_ring(hit_rate):
    ring = drifting(0, left=0.2)
    assert flagged(ring, hit_rate * (ring == 1))[2002:].all()


def test_a_dilute_sample_that_hits_as_before_is_not_off_though_no_ring_is_left():
    flux = np.r_[np.ones(50_000), np.full(200_000, 0.01)]
    assert not flagged(np.ones(len(flux)), hit_rate=0.001, flux=flux)[70_000:].any()


@pytest.mark.parametrize("hit_rate", [0.0, 0.02, 0.25])
def test_a_slow_detector_needs_few_frames_to_see_that_the_jet_has_drifted_out(hit_rate):
    assert flagged(drifting(3000), hit_rate)[5000:].all()


def test_a_start_with_neither_ring_nor_crystals_gives_no_rate_and_says_that_the_jet_is_unknown():
    overlap = np.r_[np.zeros(5000), np.ones(2000), np.zeros(1000)]
    off, unknown = flagged(overlap), flagged(overlap, flag=RowFlag.JET_UNKNOWN)
    assert off[100:5000].all() and unknown[100:5000].all() and not off[5010:7000].any()
    assert off[7010:].all() and not unknown[5010:].any()


def test_a_stray_hit_at_such_a_start_proves_no_sample():
    assert flagged(np.full(20_000, 1e-9), hit_rate=2e9 * (np.arange(20_000) == 50))[1100:].all()


def test_a_dry_sample_that_has_given_crystals_may_run_out_of_them():
    assert not flagged(np.full(20_000, 1e-9), hit_rate=1e8 * (np.arange(20_000) < 500)).any()


def test_buffer_in_a_much_thinner_jet_is_unknown_and_not_off():
    ring = drifting(0, left=0.2)
    assert flagged(ring, 0.25 * (ring == 1), flag=RowFlag.JET_UNKNOWN)[2002:].all()


def with_a_backlog(late_s):
    """The first 40 ms of each period are reduced at once, and the others so much later."""
    return lambda rows: np.argsort(rows["time_s"] + late_s * (rows["time_s"] % 0.3618 > 0.04))


@pytest.mark.parametrize("late_s", [0.0, 0.35, 1.0, 4.5])
@pytest.mark.parametrize("stops_at", [2000, 2020, 2040, 2060])
def test_frames_are_judged_by_the_jet_of_their_own_time_when_newer_ones_are_reduced_first(late_s, stops_at):
    jet = np.r_[np.ones(stops_at), np.zeros(2000), np.ones(2000)]
    off = flagged(jet, hit_rate=0.9, order=with_a_backlog(late_s))
    assert off[jet == 0].mean() > 0.99 and off[jet == 1].mean() < 0.02


@pytest.mark.parametrize("late_s", [0.0, 1.0])
@pytest.mark.parametrize("frames", [100, 230, 500])
def test_the_first_hits_of_a_jet_that_is_back_prove_no_sample_without_a_ring(late_s, frames):
    jet = np.r_[np.ones(2000), np.arange(8000) // frames % 2]
    hit_rate = np.where(np.arange(len(jet)) < 1000, 0.05, 0.9)
    off = flagged(jet, hit_rate, order=with_a_backlog(late_s))
    assert (~off[jet == 0]).sum() < 15 * 4000 / frames and off[jet == 1].mean() < 0.2


@pytest.mark.parametrize("hit_rate", [0.02, 0.9, 1.0])
def test_hits_whose_spots_give_them_a_ring_prove_a_sample_whose_blanks_have_none(hit_rate):
    rows = np.zeros(6000, ROW)
    hit = (np.random.default_rng(0).random(6000) < hit_rate) & (np.arange(6000) > 1100)
    rows["monitor"], rows["background"], rows["n_found"], rows["signal"] = 1, 1, 30 * hit, 1e6 * hit
    rows["solvent"] = 2 * (hit | (np.arange(6000) < 1000))
    SolventRing(256 * 256).flag_absent(1, rows, 12)
    off = rows["flags"] & RowFlag.NO_SOLVENT.value != 0
    assert off[1002:1100].all() and not off[2500:].any()


def test_hits_that_other_threads_always_overtake_still_prove_a_sample_without_a_ring():
    def hits_are_slower(rows):
        return np.argsort(rows["frame"] + 3.5 * (rows["n_found"] > 0))

    assert not flagged(np.full(5000, 1e-9), hit_rate=1e8, order=hits_are_slower).any()


def restarted(**unit):
    flagged(np.ones(1000), ring=(before := SolventRing(256 * 256)))
    (after := SolventRing(256 * 256, **unit)).inherit(before.height())
    return after


def test_a_restart_behind_a_window_with_a_ring_gives_no_rate_and_hands_on_no_height():
    assert flagged(np.full(5000, 0.2), hit_rate=0.0, ring=(ring := restarted()))[2:].all()
    assert ring.height() is None


def test_an_inherited_height_gives_way_to_a_weaker_beam_a_thinner_jet_and_a_dry_sample():
    assert not flagged(np.ones(5000), hit_rate=0.0, flux=0.1, ring=restarted()).any()
    assert not flagged(np.full(5000, 0.2), ring=(thin := restarted()))[400:].any()
    assert not flagged(np.full(5000, 1e-9), hit_rate=1e8, ring=(dry := restarted()))[400:].any()
    assert thin.height().solvent == pytest.approx(0.4, rel=0.2) and dry.height().highest_solvent == 0


def test_a_height_in_another_unit_is_not_inherited():
    assert not flagged(np.full(5000, 0.2), hit_rate=0.0, ring=restarted(calibrated=True)).any()


@pytest.mark.xfail(strict=True, reason="Its frames are those of a thin jet of buffer.")
def test_a_start_behind_a_window_with_a_ring_shows_that_the_jet_is_off():
    assert flagged(np.full(5000, 0.2), hit_rate=0.0)[1000:].all()


@pytest.mark.parametrize("change", ["a mask hides the ring", "a bright part is masked again"])
def test_a_new_mask_does_not_pass_for_a_jet_that_has_stopped(change):
    random, geometry = np.random.default_rng(0), detector(128)
    mean, mask = water(geometry), geometry.radius_mm() < 49
    if change == "a bright part is masked again":
        mask = np.indices(geometry.shape)[1] >= 110
        mean = mean + 60 * mask
    before, after = Reducer(geometry), Reducer(geometry, mask=mask)
    frames = random.poisson(mean, (90, *geometry.shape)).astype("u2")
    before.reduce(1, frames, numbered(90))
    after.succeed(before)
    after.solvent_ring.inherit(before.solvent_ring.height())
    assert not (after.reduce(1, frames, numbered(90, 90)).rows["flags"] & RowFlag.NO_SOLVENT.value).any()
