"""Checks pass a true record, and catch each kind of false one."""

import numpy as np
import pytest

from beamloop.sim.checks import Record
from beamloop.sim.checks.coverage import check_coverage
from beamloop.sim.checks.outcomes import check_outcomes
from beamloop.sim.checks.samples import check_samples
from beamloop.sim.record import SAVED, TRUTH, Copy, Moved, SampledHit, Tried, read_samples, write_samples
from beamloop.sim.scenario import parse_scenario

BASIS = np.diag([79.0, 79.0, 38.0])
TRUE = Copy(np.full((32, 32), 3), np.array([[5.0, 5.0, 100.0], [20.0, 9.0, 100.0]]))
ONE_PIXEL = np.eye(1, 32 * 32, dtype=int).reshape(32, 32)


def failed(checks):
    return [check.name for check in checks if check.status == "failed"]


@pytest.mark.parametrize(
    ("copy", "basis", "wrong"),
    [
        (TRUE, BASIS[[1, 0, 2]] * [[1], [1], [-1]], None),
        (TRUE._replace(pixels=TRUE.pixels + 2 * ONE_PIXEL), BASIS, "pixels"),
        (TRUE._replace(peaks=TRUE.peaks[:, [1, 0, 2]]), BASIS, "peaks"),
        (TRUE, BASIS * [[1], [1], [2]], "lattices"),
        (TRUE, BASIS @ [[1, 0.1, 0], [-0.1, 1, 0], [0, 0, 1]], "lattices"),
    ],
)
def test_one_wrong_copy_or_lattice_fails_its_own_check(tmp_path, copy, basis, wrong):
    hit = SampledHit(1, 7, TRUE, BASIS[None], basis[None], {"edge0": TRUE, "edge1": copy}, True, True)
    write_samples(tmp_path / "samples.npz", [hit])
    checks = list(check_samples(parse_scenario(""), list(read_samples(tmp_path / "samples.npz"))))
    assert failed(checks) == ([f"Sampled {wrong} agree with the truth"] if wrong else [])


def test_without_samples_nothing_passes():
    assert {check.status for check in check_samples(parse_scenario(""), [])} == {"not run"}


@pytest.mark.parametrize(
    ("kind", "name", "reply", "passes"),
    [
        ("race", "rival", {"status": "rejected"}, True),
        ("race", "rival", {"status": "accepted", "order": 2}, False),
        ("retry", "S1", {"status": "accepted", "order": 1}, True),
        ("retry", "S1", {"status": "accepted", "order": 2}, False),
        ("retry", "S1", {"status": "rejected"}, False),
        ("outdated", "late", {"status": "rejected"}, True),
        ("outdated", "late", {"status": "accepted", "order": 2}, False),
        ("outdated", "late", {"status": "unknown"}, False),
    ],
)
def test_an_extra_command_must_get_its_outcome(kind, name, reply, passes):
    scenario = parse_scenario(
        f"setting = [{{ knob = 'jet_um', value = 1 }}]\ncommand = [{{ kind = '{kind}', of = 'S1' }}]"
    )
    tries = [
        Tried("a", 1, 1.1, {"id": "S1", "epoch": 0}, {"status": "accepted", "order": 1}, setting=1),
        Tried("b", 2, 2.1, {"id": name, "epoch": 0}, reply, command=0),
    ]
    assert (not failed(check_outcomes(scenario, tries, [Moved(1, 2, 1, "S1", {})]))) == passes
    assert "Every setting was carried out" in failed(check_outcomes(scenario, tries, []))


def held(t, epoch, version, **fields):
    tier = {"coverage": {"included": 0, "captured": 0, "fraction": None}, "hits": 0}
    tier |= dict.fromkeys(("hits_refined", "hits_pending", "hits_shed"), 0)
    result = {"epoch": epoch, "version": version, "state": "open", "edge": tier, "remote": tier}
    return {"viewer": "a", "t": t, "result": result | fields}


@pytest.mark.parametrize("ends_seen", [False, True])
@pytest.mark.parametrize(("kind", "next_run"), [("transition", 2), ("transition", 1), ("steady", 2)])
def test_only_the_last_transition_before_an_unseen_end_may_close_without_a_fraction(
    kind, next_run, ends_seen
):
    lines = [held(1, 0, 5, kind=kind, run=1, state="closed"), held(2, 1, 6, kind="steady", run=next_run)]
    final = [line["result"] for line in lines]
    record = Record(np.zeros(0, TRUTH), np.zeros(0, SAVED), lines, [], [], [], final, ends_seen=ends_seen)
    allowed = (kind, next_run, ends_seen) == ("transition", 2, False)
    assert failed(check_coverage(record)) == (
        [] if allowed else ["Promise 3: every result's coverage adds up"]
    )


def test_a_viewer_that_returns_to_an_earlier_epoch_has_stepped_backwards():
    lines = [held(1, 0, 5), held(2, 1, 7), held(3, 0, 6)]
    for count, wrong in ((2, []), (3, ["Promise 3: no viewer steps backwards"])):
        record = Record(np.zeros(0, TRUTH), np.zeros(0, SAVED), lines[:count], [], [], [], [])
        assert failed(check_coverage(record)) == wrong


@pytest.mark.parametrize(
    ("cell_withheld", "counted_as", "passes"),
    [(True, "shed", True), (True, "pending", False), (True, "refined", False), (False, "shed", False)],
)
def test_only_a_cluster_that_was_given_no_cell_may_end_with_shed_hits(cell_withheld, counted_as, passes):
    tier = {"coverage": {"included": 0, "captured": 0, "fraction": 1.0}, "hits": 3, "yield": None}
    tier |= dict.fromkeys(("hits_refined", "hits_pending", "hits_shed"), 0) | {f"hits_{counted_as}": 3}
    lines = [held(1, 0, 5, state="final", edge=tier, remote=tier, indexing={"has_cell": False})]
    record = Record(
        np.zeros(0, TRUTH), np.zeros(0, SAVED), lines, [], [], [], [], cell_withheld=cell_withheld
    )
    assert (not failed(check_coverage(record))) == passes
