"""Runs every check, and gathers the figures."""

import gc
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.sim.checks.check import Check
from beamloop.sim.checks.counting import check_counting
from beamloop.sim.checks.coverage import check_coverage
from beamloop.sim.checks.expectations import Timing, check_expectations
from beamloop.sim.checks.first_screen import check_first_screen
from beamloop.sim.checks.freshness import capture_to_viewer_s, check_freshness
from beamloop.sim.checks.page import render_page
from beamloop.sim.checks.record import Record
from beamloop.sim.checks.saving import check_saving
from beamloop.sim.checks.steering import check_steering
from beamloop.sim.checks.tunes import check_tunes, tuned_share
from beamloop.sim.scenario import Scenario


class Report(msgspec.Struct, frozen=True):
    name: str
    passed: bool
    checks: list[Check]
    verdicts: list[Timing]
    figures: dict[str, float]  # In JSON, a wait that never ended is null.
    so_far: list[Timing] = []  # Of the quick statements that have a deadline.

    def lines(self) -> list[str]:
        checks = [
            f"{check.status:>7}  {check.name}" + f": {check.detail}" * bool(check.detail)
            for check in self.checks
        ]
        return checks + [f"{value:>12.6g}  {name}" for name, value in self.figures.items()]


def judge(scenario: Scenario, record: Record, more: Iterable[Check] = ()) -> Report:
    timings: list[Timing] = []
    so_far: list[Timing] = []
    checks = [
        *check_saving(scenario, record),
        *check_counting(scenario, record),
        *check_coverage(record),
        *check_freshness(scenario, record),
        *check_first_screen(record, loss_told=scenario.checks.loss_told),
        *check_steering(record),
        *check_tunes(scenario, record),
        *check_expectations(scenario, record, timings, so_far),
        *more,
    ]
    passed = all(check.status != "failed" for check in checks)
    return Report(scenario.name, passed, checks, timings, _figures(scenario, record), so_far)


def check_drill(scenario: Scenario, folder: Path, more: Iterable[Check] = ()) -> Report:
    """Judge the record in `folder`, and write report.json and report.html beside it."""
    gc.disable()  # Each collection would walk all the results that were read so far, and free nothing.
    try:
        record = Record.read(folder)
        gc.freeze()
    finally:
        gc.enable()
    report = judge(scenario, record, more)
    (folder / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    (folder / "report.html").write_text(
        render_page(report.name, report.checks, report.figures, record), "utf-8"
    )
    return report


def _figures(scenario: Scenario, record: Record) -> dict[str, float]:
    truth, saved = record.truth, record.stored["copies"] >= 2
    waits = truth["acked_t"] - record.times
    viewed = [capture_to_viewer_s(record, viewer) for viewer in record.by_viewer]
    return {
        "frames_captured": len(truth),
        "frames_saved": int(saved.sum()),
        "hits_saved": int((record.stored["hit"][saved] > 0).sum()),
        "saved_frames_per_s": float(saved.sum() / scenario.duration_s),
        **tuned_share(scenario, record),
        **_percentiles("capture_to_acknowledgement", waits[~np.isnan(waits)]),
        **_percentiles("capture_to_viewer", np.concatenate([np.empty(0), *viewed])),
    }


def _percentiles(name: str, seconds: npt.NDArray[np.float64]) -> dict[str, float]:
    ranks = {"p50": 50, "p99": 99, "max": 100} if len(seconds) else {}
    return {
        f"{name}_{label}_s": float(np.percentile(seconds, rank, method="higher"))
        for label, rank in ranks.items()
    }
