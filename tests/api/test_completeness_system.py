"""Have we enough? On real processes, with the real reducer and indexer, through each interface."""

import json

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

import beamloop
from beamloop.config.tags import TagsConfig
from beamloop.errors import BeamloopError
from beamloop.sim.physics.sensor import Sensor
from beamloop.sim.scenario import Detector, Nodes, Sample, Scenario
from tests.api.beamlines import run, running_beamline
from tests.science.direct_count import direct_count, true_crystals

pytestmark = pytest.mark.system

SCENARIO = Scenario(
    duration_s=3600,
    detector=Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=100, resend_window_s=60),
    nodes=Nodes(edge=2, remote=1, archive=0),
    sample=Sample(hit_prob=0.3),
    tags=TagsConfig(("off", "on"), "frame", ("off", "off", "on")),
)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    with running_beamline(SCENARIO, folder) as url, beamloop.connect(url) as client:
        next(it for it in client.watch(120) if it.kind == "steady" and it.remote.indexed > 150)
        yield folder, url


def test_the_prediction_is_within_three_points_of_the_truth(site):
    with beamloop.connect(site[1]) as client:
        answer = client.completeness(wait_s=200, space_group="P43212")
        with pytest.raises(BeamloopError, match="no tag 'laser'"):
            client.completeness(tag="laser")
        with pytest.raises(BeamloopError, match="share"):
            client.completeness(completeness=95)
        assert "does not fit" in client.completeness(space_group="P63", wait_s=200).headline
    predicted, bad = answer.predicted, Sensor(SCENARIO).geometry.bad_pixels()
    sizes, complete, _ = np.array(
        direct_count(true_crystals(SCENARIO, predicted.crystals), SCENARIO, predicted, bad)
    ).T
    assert predicted.overall.completeness == pytest.approx(np.average(complete, weights=sizes), abs=0.03)
    assert predicted.crystals >= 150 and answer.beam_time_needed_s is not None


def test_the_terminal_gives_each_tag(site):
    folder, url = site
    lines = run(folder, "enough", "--json", "--wait=200", f"--url={url}").splitlines()
    crystals = {it["aim"]["tag"]: it["predicted"]["crystals"] for it in map(json.loads, lines)}
    assert [*crystals] == ["", "off", "on"]
    with beamloop.connect(url) as client:  # Asked last, since all of them grow meanwhile.
        assert 0 < crystals["on"] < 0.45 * client.completeness(wait_s=200).predicted.crystals
    text = run(folder, "enough", "--tag=on", "--wait=200", f"--url={url}")
    assert "tag on" in text and "Predicted completeness" in text and "Nothing is integrated" in text


def test_the_page_predicts_for_a_tag_and_a_space_group(site, page):
    page.goto(site[1])
    page.locator("#enough").scroll_into_view_if_needed()
    page.select_option("#enough-tag", "on")
    page.fill("#enough-aim [name=space_group]", "P4")
    page.click("#enough-aim button")
    expect(page.locator("#enough-notes")).to_contain_text("indexed in 2 ways", timeout=200_000)
    expect(page.locator("#enough-answer")).to_contain_text("Predicted")
    expect(page.locator("#enough-shells tr")).to_have_count(12)


def test_a_tag_without_frames_is_not_reported_on_and_not_waited_for(tmp_path):
    scenario = replace(SCENARIO, tags=TagsConfig(("off", "on"), "sender"))
    with running_beamline(scenario, tmp_path) as url, beamloop.connect(url) as client:
        next(it for it in client.watch(120) if it.kind == "steady" and it.remote.indexed > 50)
        assert client.completeness(wait_s=0).tags == ("off", "on")
        assert client.completeness(tag="untagged", wait_s=0).state == "no_crystals"
