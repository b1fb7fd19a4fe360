"""The seeded simulation must catch a ledger that takes its geometry from the file, and not from the epoch."""

import logging

from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.sim.seeded import run
from beamloop.sim.seeded.faults import Focus


def test_a_ledger_that_follows_the_file_is_caught(monkeypatch, caplog):
    caplog.set_level(logging.CRITICAL)
    monkeypatch.setattr(FrameClassifier, "geometry_text", lambda *_: "")
    reports = (run.run_seed(seed, Focus(("kill",), ("worker",)))[0] for seed in range(10))
    assert any(
        (check.name, check.status) == ("An epoch keeps its geometry", "failed")
        for report in reports
        for check in report.checks
    )
