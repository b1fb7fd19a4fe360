"""Advice on real processes, with the real reducer, indexer and background analysis."""

import json
import math

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import beamloop
from beamloop.config.indexing import IndexingConfig
from beamloop.science.cell import Cell, parse_cell, read_cell
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.sim import site as sim_site
from beamloop.sim.physics.sensor import Sensor
from beamloop.sim.scenario import Detector, Instrument, Limits, Nodes, Sample, Scenario
from tests.api.beamlines import run, running_beamline
from tests.science.patterns import is_same_lattice

pytestmark = pytest.mark.system

PATIENCE_S = 400  # The analysis gets only idle time, and may have to be compiled.
OTHER_FORM = (58.0, 58.0, 130.0, 90.0, 90.0, 90.0)
SCENARIO = Scenario(
    duration_s=3600,
    detector=Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=100, resend_window_s=60),
    nodes=Nodes(edge=2, remote=1, archive=0),
    instrument=Instrument(limits=Limits((80.0, 300.0), (0.5, 64.0), (-50.0, 50.0))),
    sample=Sample(hit_prob=0.5, centre_error_px=(12.0, -9.0)),
)


def advised(client, epoch=None):
    """The first result with advice from a full sample of its own hits."""
    results = client.follow(epoch, PATIENCE_S)
    return next(it for it in results if it.advice and (it.advice.epoch, it.advice.hits) == (it.epoch, 200))


def conditions(result):
    return {warning.partition(":")[0] for warning in result.warnings}


def test_a_wrong_centre_is_named_and_corrected_once(tmp_path):
    with running_beamline(SCENARIO, tmp_path) as url, beamloop.connect(url) as client:
        wrong = advised(client)
        found = wrong.advice.geometry
        assert math.hypot(found.centre_x_px.value - 12, found.centre_y_px.value + 9) < 0.5
        assert found.centre_is_off and not found.distance_is_off
        assert conditions(wrong) == {"geometry"}
        assert "15.0 pixels" in run(tmp_path, "status", f"--url={url}")
        assert "Done" in run(tmp_path, "advice", "--apply", "--wait=200", f"--url={url}")
        again = client.accept(wrong.advice)
        assert again.status == "rejected" and "applied already" in again.reason
        right = advised(client)
        assert right.epoch > wrong.epoch and right.advice.offer is None and not right.warnings
        run(tmp_path, "export", "cluster.toml", "--epoch", str(wrong.epoch), "--no-pixels", "--out", "out")
    true, indexer = Sensor(SCENARIO).geometry, beamloop.Indexer(read_cell(tmp_path / "sample.cell"))
    with read_stream(tmp_path / f"out/epoch_{wrong.epoch:04d}.stream") as stream:
        possible = [it for it in stream if indexer.index(true.q(it.peaks["fs"], it.peaks["ss"]))]
    assert sum(bool(it.crystals) for it in possible) >= 0.98 * len(possible) > 100


def test_a_cluster_without_a_cell_finds_two_forms_and_indexes_its_earlier_epochs(tmp_path, page, monkeypatch):
    sample = Sample(hit_prob=0.5, second_cell=OTHER_FORM, second_cell_frac=0.25)
    scenario = replace(SCENARIO, sample=sample, nodes=Nodes(edge=2, remote=1, archive=2))
    monkeypatch.setattr(sim_site, "IndexingConfig", lambda **_: IndexingConfig())
    with running_beamline(scenario, tmp_path) as url, beamloop.connect(url) as client:
        first = advised(client)
        assert "no cell" in conditions(first) and first.cell is None and not first.remote.stale
        assert is_same_lattice(parse_cell(first.advice.cell.file), read_cell(tmp_path / "sample.cell"))
        assert client.steer(dilution=16).status == "accepted"
        moved = client.wait_for_verdict(timeout_s=PATIENCE_S)
        assert moved.verdict.hit_rate in ("better", "worse") and "without a cell" in moved.verdict.headline
        closed = next(it for it in client.follow(first.epoch, PATIENCE_S) if it.state == "final")
        for result in closed, moved:
            assert (result.remote.yield_, result.hutch, result.remote.hits_refined) == (None, None, 0)
        export = "export", "cluster.toml", "--epoch", str(first.epoch), "--out", "out"
        run(tmp_path, *export)
        with read_stream(stream_file := tmp_path / f"out/epoch_{first.epoch:04d}.stream") as stream:
            assert len(list(stream)) >= closed.edge.hits >= 200
        assert json.loads(run(tmp_path, "audit", "cluster.toml", "--json"))["agrees"]
        assert not any(node["alarms"] for node in client.get("nodes"))

        page.goto(url)
        expect(page.locator("#conditions")).to_contain_text("is on offer", timeout=1000 * PATIENCE_S)
        page.click("#apply-advice")
        expect(page.locator("#reply")).to_contain_text("Accepted")
        results = client.follow(first.epoch, PATIENCE_S)
        done = next(it for it in results if it.state == "final" and it.indexing.version == 1)
        assert done.remote.indexed > 0.4 * done.edge.hits and done.remote.coverage.fraction == 1
        assert done.remote.yield_ and "no cell" not in conditions(done)
        run(tmp_path, *export)
        with read_stream(stream_file) as stream:
            assert sum(bool(it.crystals) for it in stream) == done.remote.indexed

        advised(client, first.epoch)
        run(tmp_path, "advice", str(first.epoch), "--save-cell=other.cell", f"--url={url}")
        assert is_same_lattice(read_cell(tmp_path / "other.cell"), Cell.from_space_group(OTHER_FORM, "P422"))
