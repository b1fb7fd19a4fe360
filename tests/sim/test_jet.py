"""A jet that drifts, steps by itself, or follows a recorded run."""

import numpy as np
import pytest

from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError
from beamloop.sim.demo import demo_scenario
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario, read_scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site

RATE_HZ = 50


def log_factors(sample, duration_s, more=""):
    text = f"duration_s = {duration_s}\ndetector.rate_hz = {RATE_HZ}\nsample = {{ hit_prob = 0.01, {sample} }}\n{more}"
    return np.log(Truth.scripted(parse_scenario(text)).frames(0, duration_s * RATE_HZ)["hit_prob"] / 0.01)


def correlation(values, lag_s):
    return np.corrcoef(values[: -(lag := int(lag_s * RATE_HZ))], values[lag:])[0, 1]


def test_drift_has_its_spread_and_memory_and_adds_to_the_wander():
    drift = log_factors("slow_sigma = 0.4, slow_tau_s = 1", 800)
    assert drift.std() == pytest.approx(0.4, rel=0.1)
    assert np.exp(drift).mean() == pytest.approx(1, abs=0.06)
    assert correlation(drift, 1) == pytest.approx(np.exp(-1), abs=0.08)
    wander = log_factors("wander_sigma = 0.2", 50)
    both = log_factors("wander_sigma = 0.2, slow_sigma = 0.4, slow_tau_s = 1", 50)
    assert both == pytest.approx(wander + drift[: len(both)], abs=1e-5)


def test_steps_come_at_their_rate_and_each_level_is_drawn_anew():
    factors = log_factors("step_gap_s = 1, step_sigma = 0.5", 600)
    levels = factors[1:][np.diff(factors) != 0]
    assert len(levels) == pytest.approx(600, rel=0.12)
    assert levels.std() == pytest.approx(0.5, rel=0.1)
    assert abs(np.corrcoef(levels[:-1], levels[1:])[0, 1]) < 0.12
    assert log_factors("step_sigma = 0.5", 5) == pytest.approx(0, abs=1e-6)


def test_a_move_leaves_drift_and_steps_alone_however_the_frames_are_asked_for():
    sample = "slow_sigma = 0.4, step_gap_s = 3, step_sigma = 0.5"
    move = 'setting = [{ at_s = 5, knob = "jet_um", value = 1 }]'
    assert (log_factors(sample, 20, move) == log_factors(sample, 20)).all()
    scenario = parse_scenario(f"sample = {{ {sample} }}")
    whole, truth = Truth(scenario).frames(0, 3000), Truth(scenario)
    late, early = truth.frames(1234, 3000), truth.frames(0, 1234)
    assert (np.concatenate([early, late]) == whole).all()


def test_a_trace_beside_the_drill_says_which_frames_can_be_hits(tmp_path):
    flags = np.random.default_rng(0).random(701) < 0.3
    np.savez(tmp_path / "run.npz", hit=flags)
    np.savez(tmp_path / "other.npz", hit=(~flags).astype(int))
    (tmp_path / "drill.toml").write_text("""
        detector = { rate_hz = 1000, first_frame_id = 5000000000 }
        sample = { hit_prob = 0.5, trace = "run.npz" }
        setting = [{ at_s = 10, knob = "jet_um", value = 1, truth = { trace = "other.npz" } }]
    """)
    frames = Truth.scripted(read_scenario(tmp_path / "drill.toml")).frames(0, 20_000)
    allowed = flags[frames["frame"] % 701] == (frames["phase"] == 0)
    assert not frames["crystals"][~allowed].any()
    assert (frames["crystals"][allowed] > 0).mean() == pytest.approx(0.5, abs=0.02)


@pytest.mark.parametrize(
    "write",
    [
        lambda path: None,
        lambda path: path.write_text("0\n1\n"),
        lambda path: np.savez(path, hits=[True]),
        lambda path: np.savez(path, hit=[]),
        lambda path: np.savez(path, hit=[[True]]),
        lambda path: np.savez(path, hit=[12, 40]),
    ],
)
def test_a_file_that_is_no_trace_is_named_before_the_drill_starts(tmp_path, write):
    write(tmp_path / "run.npz")
    with pytest.raises(InputError, match=r"run\.npz"):
        parse_scenario('sample.trace = "run.npz"', folder=tmp_path)


def test_the_jet_of_the_demo_drifts():
    truth = Truth(demo_scenario(2))
    seconds = truth.frames(0, 200_000)["hit_prob"].reshape(20, -1).mean(axis=1)
    assert np.log(seconds).std() > 0.06


def test_every_move_upsets_the_jet_and_a_truth_changes_that_for_its_own_move_alone():
    moves = """setting = [
        { at_s = 9.5, move_s = 0.5, knob = "jet_um", value = 1, truth = { upset = 1, upset_tau_s = 2 } },
        { at_s = 19.5, move_s = 0.5, knob = "jet_um", value = 2 },
    ]"""
    first, own, usual = log_factors("upset = -0.7", 30, moves).reshape(3, -1)
    ages_s = np.arange(10 * RATE_HZ) / RATE_HZ
    assert first == pytest.approx(0, abs=1e-6)
    assert own == pytest.approx(np.exp(-ages_s / 2), abs=1e-5)
    assert usual == pytest.approx(-0.7 * np.exp(-ages_s), abs=1e-5)


@pytest.mark.parametrize(
    ("text", "declared_s"), [("", [1.2] * 3), ("upset_s = 3", [3] * 3), ("upset_s = -1", [0, None, None])]
)
def test_a_drill_declares_its_longest_upset_for_every_knob(tmp_path, text, declared_s):
    """Without a declaration, the detector's distance has none by its kind."""
    scenario, addresses = parse_scenario(f"[instrument]\n{text}"), free_addresses()
    file = write_site(tmp_path, Secrets(scenario), scenario_nodes(scenario, addresses), next(addresses))
    assert [knob.upset_s for knob in read_cluster(file).instrument.knobs.values()] == declared_s
