"""A drill's jet with a width and a drift, and the checks of its tunes."""

import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.sim.beamline.motors import Script
from beamloop.sim.checks.record import Record
from beamloop.sim.checks.steering import check_steering
from beamloop.sim.checks.tunes import check_tunes
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import RING_SHARES, Truth
from beamloop.sim.record import SAVED, TRUTH
from beamloop.sim.scenario import parse_scenario

TUNE = '[[tune]]\nat_s = 1\nknob = "jet_um"\nrange = [5, 20]\nhold = true\n'


def truth_of(**sample):
    return Truth(
        parse_scenario("duration_s = 100\n[sample]\n" + "".join(f"{k} = {v}\n" for k, v in sample.items()))
    )


@pytest.mark.parametrize("widths", [0, 0.5, 1.7, 9])
def test_hits_and_ring_fall_alike_beside_the_jet(widths):
    share = 0.03 + 0.97 * np.exp(-(widths**2) / 2)
    frames = truth_of(jet_width_um=4, jet_at_um=4 * widths).frames(0, 1000)
    assert (frames["hit_prob"].mean() / 0.1, RING_SHARES[frames["ring"]].mean()) == pytest.approx(
        (share, share), rel=0.01
    )
    photons = []
    for width in 4, 0:
        truth = truth_of(jet_width_um=width, jet_at_um=4 * widths, hit_prob=0, background_photons=0)
        photons.append(Camera(truth, 0).render(truth.frames(0, 100)).mean())
    assert photons[0] / photons[1] == pytest.approx(share, rel=0.03)


def test_the_optimum_walks_and_jumps_as_asked_in_whatever_pieces_it_is_read():
    def away(frames):
        return np.sqrt(-2 * np.log(((frames["overlap"] - 0.03) / 0.97).clip(1e-9, 1)))

    walk = {"jet_width_um": 40, "jet_at_um": 40, "jet_walk_um": 0.5}
    frames, late = truth_of(**walk).frames(0, 100_000), truth_of(**walk).frames(70_000, 70_100)
    assert np.diff(40 * away(frames[::1000])).std() == pytest.approx(0.5, rel=0.2)
    assert (late == frames[70_000:70_100]).all()
    jumped = away(truth_of(jet_width_um=4, jet_jump_gap_s=10).frames(0, 100_000))
    assert 1 <= jumped[jumped > 0.01][0] <= 2


def test_each_move_of_a_tune_is_a_further_setting():
    script, sample = Script(scenario := parse_scenario(TUNE)), scenario.sample
    assert [script(f"try-tune-0-0-{n}", {}, {}, sample).setting for n in (1, 2, 2)] == [1, 2, 2]


def test_a_range_beyond_the_limits_is_refused():
    with pytest.raises(InputError, match="within its limits"):
        parse_scenario(TUNE.replace("20", "2000"))


def failures(moves, ended=None, commands=(), more="", tune="tune-0-0", plant=lambda _: None):
    """What the checks say of a tune that made these moves. `plant` may first change its record."""
    lines = [(1, "asked"), (1.1, "running"), *[(ended, "ended")] * bool(ended)]
    actuations = [
        {"t": t, "command": f"try-{tune}-{n}", "set": {"jet_um": to}} for n, (t, to) in enumerate(moves)
    ]
    tunes = [
        {"t": t, "tune": 0, "id": "tune-0-0", "state": state, "ending": "failed", "words": ""}
        for t, state in lines
    ]
    decisions = [
        {
            "number": n + 1,
            "command": {"id": move["command"], "epoch": 2 * n, "set": dict(move["set"])},
            "reply": {"status": "accepted", "order": n + 1},
        }
        for n, move in enumerate(actuations)
    ]
    tables = np.zeros(0, TRUTH), np.zeros(0, SAVED)
    record = Record(*tables, [], list(commands), actuations, [], [], tunes=tunes, tune_commands=decisions)
    plant(record)
    checks = [*check_tunes(parse_scenario(TUNE + more), record), *check_steering(record)]
    return " ".join(check.detail for check in checks if check.status == "failed")


def test_the_checks_see_each_kind_of_breach():
    assert not failures([(2, 6), (3, 20), (4, 0)])
    assert "set {'jet_um': 21}" in failures([(2, 21), (3, 6)])
    assert "set {'jet_um': 0}" in failures([(2, 0), (3, 6)])
    assert "41 moves" in failures([(2 + n, 6) for n in range(41)])
    assert "was not accepted" in failures([(2, 6)], tune="tune-unasked")
    assert "it ended at 5.0 s" in failures([(2, 6)], ended=5)
    hand = '[[setting]]\nat_s = 4\nby = "hand"\nknob = "dilution"\nvalue = 2\n'
    assert not failures([(2, 6)], ended=5, more=hand)
    assert "after the end" in failures([(2, 6), (6, 7)], more=hand)
    command = {"sent_t": 4, "reply_t": 4.1, "request": {"id": "c"}, "reply": {"status": "rejected"}}
    assert "after the end" in failures([(4.2, 6), (6, 7)], commands=[command])


def applied_against_issue_order(record):
    """The cluster's own order agrees with that of the moves."""
    record.actuations[1]["t"], record.tune_commands[1]["reply"]["order"] = 5, 4


PLANTED = {
    "1 moved jet_um, but was not accepted": lambda it: it.tune_commands.pop(1),
    "2 moved jet_um, but was not accepted": lambda it: it.tune_commands[2].update(
        reply={"status": "rejected"}
    ),
    "0 moved jet_um, but was not accepted": lambda it: it.tunes[1].update(state="refused"),
    "1 moved jet_um 2 times": lambda it: it.actuations.append(it.actuations[1]),
    "1 was accepted, and nothing moved": lambda it: it.actuations.pop(1),
    "the instrument was told {'jet_um': 9}": lambda it: it.actuations[1].update(set={"jet_um": 9}),
    "1 moved after try-tune-0-0-2": lambda it: it.actuations[1].update(t=5),
    "2 was placed before the command that it follows": applied_against_issue_order,
    "2 commands have order 1": lambda it: it.tune_commands[1]["reply"].update(order=1),
    "2 commands were accepted against epoch 0": lambda it: it.tune_commands[1]["command"].update(epoch=0),
    "epoch 2, though epoch 3 had been shown": lambda it: it.results.append(
        {"t": 1.5, "result": {"epoch": 3}}
    ),
    "1 was accepted during transition 2": lambda it: it.final.append({"epoch": 2, "kind": "transition"}),
}


@pytest.mark.parametrize("words", PLANTED)
def test_a_tunes_moves_are_checked_like_any_command(words):
    assert words in failures([(2, 6), (3, 7), (4, 8)], plant=PLANTED[words])
