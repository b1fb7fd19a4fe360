import numpy as np
import pytest

from beamloop.sim.beamline.dispatch import Dispatch
from beamloop.sim.beamline.motors import Motors, Script
from beamloop.sim.physics.truth import MOVING, Truth
from beamloop.sim.scenario import parse_scenario

SCENARIO = parse_scenario("""
    setting = [
      { id = "far", knob = "distance_mm", value = 200, move_s = 2, lag_s = 0.5, truth = { hit_prob = 0.9 } },
      { id = "stuck", knob = "jet_um", value = 10, stalls_at = 4, move_s = 0 },
    ]
""")


@pytest.fixture
def truth():
    return Truth(SCENARIO)


@pytest.fixture
def motors(truth):
    return Motors(truth, Script(SCENARIO))


def test_a_move_takes_time_and_the_sample_follows_after_its_lag(truth, motors):
    motors.move("far/rival", {"distance_mm": 200.0}, now_s=1.0, horizon_s=1.2)
    before, during, after = (motors.read(t) for t in (0.9, 2.0, 3.0))
    assert [reading.values["distance_mm"] for reading in (before, during, after)] == [100, 150, 200]
    assert [reading.moving for reading in (before, during, after)] == [False, True, False]
    assert before.stamp != during.stamp == after.stamp and after.lag_s == 0.5
    frames = truth.frames(0, 4000)[[999, 1000, 3499, 3500]]
    assert frames["setting"].tolist() == [0, MOVING, MOVING, 1]
    assert frames["hit_prob"] == pytest.approx([0.1, 0.1, 0.1, 0.9])


def test_no_move_or_stop_changes_frames_that_lanes_may_have_made(truth, motors):
    motors.move("stuck", {"jet_um": 10.0}, now_s=1.0, horizon_s=1.2)
    assert truth.phases[-1].start_s == 1.2 and motors.read(2.0).values["jet_um"] == 4
    motors.move("unlisted", {"distance_mm": 130.0}, now_s=2.0, horizon_s=2.05)
    motors.stop(horizon_s=2.1)
    assert [phase.start_s for phase in truth.phases] == [0, 1.2, 2.1]
    assert motors.read(9.0).values["distance_mm"] == truth.phases[-1].distance_mm == pytest.approx(110)


def test_lanes_together_send_each_frame_once_but_for_the_traffic_faults():
    scenario = parse_scenario("""
        duration_s = 20
        traffic = { drop_prob = 0.1, duplicate_prob = 0.2, late_prob = 0.3, late_max_s = 2, torn_prob = 0.05 }
        event = [{ kind = "lane_dark", lane = 1, at_s = 10, for_s = 20 }]
    """)
    sent, delays = [], []
    for lane in range(2):
        dispatch = Dispatch(Truth(scenario), lane)
        for now_s in np.arange(0, 23, 0.05):
            dispatch.plan(now_s, now_s + 0.2)
            sent.append(dispatch.take(now_s, series_named=1))
            delays.append(now_s - sent[-1]["t"])
        assert dispatch.finished
    sent, delays = np.concatenate(sent), np.concatenate(delays)
    copies = np.bincount(sent["tick"], minlength=20000)[:10000]
    assert np.bincount(copies) / 10000 == pytest.approx([0.1, 0.72, 0.18], abs=0.015)
    assert not ((sent["lane"] == 1) & (sent["t"] >= 10)).any()
    assert delays.min() >= 0 and 1.9 < delays.max() <= 2.05
    assert sent["torn"].mean() == pytest.approx(0.05 / 1.2, abs=0.007)


def test_frames_wait_for_their_run_but_not_beyond_the_resend_window():
    dispatch = Dispatch(Truth(parse_scenario("detector.resend_window_s = 1\ntraffic.routing = 'modulo'")), 0)
    dispatch.plan(0, 3)
    assert not len(dispatch.take(1.5, series_named=0))
    assert dispatch.take(2.0, series_named=1)["frame"].tolist() == list(range(1002, 2001, 2))


def test_several_lanes_for_each_edge_node_share_the_frames():
    scenario = parse_scenario("nodes = { edge = 2, lanes_per_edge = 3 }")
    ticks = [Dispatch(Truth(scenario), lane).plan(0.0, 2.0) for lane in range(scenario.nodes.lanes)]
    assert len(ticks) == 6 and all(map(len, ticks))
    assert sorted(np.concatenate(ticks)) == list(range(2000))
