"""The live view on real processes, at a frame rate at which one frame in a thousand would take 20 s."""

import base64
import io

import numpy as np
import pytest
from PIL import Image
from playwright.sync_api import expect

import beamloop
from beamloop.science.reduction.frame_sample import is_sampled, sample_limit
from beamloop.sim.scenario import Detector, Event, Nodes, Sample, Scenario
from tests.api.beamlines import running_beamline
from tests.api.support import wait_until

pytestmark = pytest.mark.system

RATE_HZ = 50
SCENARIO = Scenario(
    duration_s=3600,
    detector=Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=RATE_HZ, resend_window_s=60),
    nodes=Nodes(edge=2, remote=1, archive=0),
    sample=Sample(hit_prob=0.3, solvent_ring_photons=2.0),
    event=(Event(10, 6, "jet_off"), Event(16, 6, "beam_off")),
)


def test_a_missed_jet_a_closed_shutter_and_a_wrong_threshold_are_told_apart(tmp_path, page):
    with running_beamline(SCENARIO, tmp_path) as url, beamloop.connect(url) as client:
        page.goto(url)
        page.locator("#live-view").scroll_into_view_if_needed()
        words = page.locator("#live-words")
        for expected in ("No jet", "No beam", "Hits are coming"):
            expect(words).to_contain_text(expected)
        found = client.live().recent.at_least
        assert found[12] > 0 and len(found) < 1000
        page.fill("#live-min-peaks", "0")
        expect(page.locator("#live-found")).to_have_text("Give a whole number from 1 to 4096.")
        page.fill("#live-min-peaks", "1000")
        expect(page.locator("#live-found")).to_contain_text("would be hits (0.00%)")

        assert client.steer(min_peaks=1000).status == "accepted"
        result = next(it for it in client.watch(120) if it.kind == "steady" and it.epoch)
        expect(words).to_contain_text("min_peaks is 1000, which 0 reach")
        # The page refreshes only the panels near the screen.
        page.locator("#hit-caption").scroll_into_view_if_needed()
        expect(page.locator("#hit-caption")).to_contain_text("The threshold may be too high")
        page.locator("#live-view").scroll_into_view_if_needed()
        expect(page.locator("#live-mean-caption")).to_contain_text(f"· epoch {result.epoch} ·")
        view = wait_until(lambda: (it := client.live()).mean and len(it.mean.frames) > 5 and it, 60)
        page.fill("#live-min-peaks", "12")
        expect(page.locator("#live-previews tr")).to_have_count(7)
        # Every crystal is now a near miss, which has pixels too. Only the sample may stand for the blanks.
        tried = int(page.inner_text("#live-previews tr:nth-child(2) td:last-child").split()[2])
        so_far = np.arange(result.first_frame, client.live().recent.frame + 1)
        assert tried <= is_sampled(result.run, so_far, sample_limit(RATE_HZ)).sum()
        png = base64.b64decode(page.get_attribute("#live-newest image", "href").split(",")[1])
        assert Image.open(io.BytesIO(png)).size == (512, 512)
        page.locator("#live-view").screenshot(path=tmp_path / "live-view.png")

        page.route("**/v1/live", lambda route: route.abort())
        expect(words).to_contain_text("No live view")
        expect(page.locator("#live-newest")).to_have_class("behind")

    mean = view.mean
    assert mean.epoch == view.newest.epoch == result.epoch and mean.frames[0] >= result.first_frame
    assert np.median(np.diff(mean.frames)) < 2 * RATE_HZ
    assert 1 / mean.q[np.argmax(mean.profile)] == pytest.approx(3.2, abs=0.15)
    assert max(mean.profile) == pytest.approx(2 + SCENARIO.sample.background_photons, rel=0.15)
    assert view.recent.at_least[12] / view.recent.at_least[0] == pytest.approx(0.3, abs=0.15)
    assert min(view.recent.history.ring) < 0.2 and max(view.recent.history.ring) > 1.5
