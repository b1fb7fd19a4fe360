"""A wrong beam centre is corrected on real processes, with the real reducer and indexer."""

import json

import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.science.cell import read_cell
from beamloop.science.formats.crystfel_stream import read_stream
from beamloop.science.geometry import read_geometry
from beamloop.sim.physics.sensor import Sensor
from beamloop.sim.scenario import Detector, Nodes, Sample, Scenario
from tests.api.beamlines import run, running_beamline

pytestmark = pytest.mark.system

SCENARIO = Scenario(
    duration_s=3600,
    detector=Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=100, resend_window_s=60),
    nodes=Nodes(edge=2, remote=1, archive=0),
    sample=Sample(hit_prob=0.5, centre_error_px=(6.4, -4.8)),
)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_beamline(SCENARIO, folder := tmp_path_factory.mktemp("site")) as url:
        yield folder, url


def test_indexing_again_gives_the_frames_that_the_true_geometry_gives(site):
    folder, url = site
    true = Sensor(SCENARIO).geometry
    (folder / "true.geom").write_text(true.text())
    with beamloop.connect(url) as client:
        wrong = next(it for it in client.watch(120) if it.kind == "steady" and it.remote.hits_refined > 300)
        export = "export", "cluster.toml", "--epoch", str(wrong.epoch), "--no-pixels", "--out", "out"
        run(folder, *export)
        assert "Done" in run(folder, "reindex", "--geometry=true.geom", "--wait=200", f"--url={url}")
        right = client.epoch(wrong.epoch)
        after = next(it for it in client.follow(timeout_s=120) if it.remote.hits_refined > 100)
    assert (right.indexing.version, after.geometry) == (1, right.geometry)
    assert after.verdict.indexing_versions == (0, 1) and "yield" in after.verdict.change
    assert 0.6 < after.remote.index_rate.value / right.remote.index_rate.value < 1.6
    assert json.loads(run(folder, "audit", "cluster.toml", "--json"))["agrees"]
    run(folder, *export)
    stem = folder / f"out/epoch_{wrong.epoch:04d}"
    assert json.loads(stem.with_suffix(".json").read_text())["indexing"]["version"] == 1
    assert read_geometry(stem.with_suffix(".geom")).panels[0].corner == true.panels[0].corner
    indexer = beamloop.Indexer(read_cell(folder / "sample.cell"))
    with read_stream(stem.with_suffix(".stream")) as stream:
        found = [
            (bool(it.crystals), bool(indexer.index(true.q(it.peaks["fs"], it.peaks["ss"])))) for it in stream
        ]
    exported, possible = (sum(column) for column in zip(*found, strict=True))
    assert exported == right.remote.indexed
    assert found.count((True, True)) >= 0.98 * possible > 0.5 * len(found)
    assert wrong.remote.indexed / wrong.remote.hits_refined < 0.5 * exported / len(found)


def test_a_cell_is_corrected_from_the_page(site, page):
    folder, url = site
    (folder / "better.cell").write_text((folder / "sample.cell").read_text().replace("79.1", "79.2"))
    page.goto(url)
    expect(page.locator("#basis")).to_contain_text("79.1 79.1")
    page.click("#correcting summary")
    page.set_input_files("#reindex-cell", folder / "better.cell")
    page.click("#reindex button")
    expect(page.locator("#reply")).to_contain_text("Accepted")
    expect(page.locator("#basis")).to_contain_text("79.2 79.2")
    expect(page.locator("#epochs")).to_contain_text("version")
    page.click("#reindex button")
    expect(page.locator("#reply")).to_contain_text("nothing was changed")
