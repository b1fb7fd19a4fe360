"""Are the data good? On real processes, with the real reducer, indexer and integrator, through each interface.

The tests share one beamline, and run in their order: the second stops its detector.
"""

import asyncio
import json
import os
import signal
import threading
import time
from types import SimpleNamespace

import gemmi
import numpy as np
import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.config.tags import TagsConfig
from beamloop.deploy.layout import free_addresses
from beamloop.errors import BeamloopError
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import Detector, Nodes, Sample, Scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import staged
from tests.api.beamlines import run
from tests.api.support import wait_until
from tests.ledger.corrections import shifted

pytestmark = pytest.mark.system

SCENARIO = Scenario(
    duration_s=3600,
    detector=Detector(shape=(512, 512), pixel_mm=0.25, rate_hz=30, resend_window_s=60),
    nodes=Nodes(edge=2, remote=2, archive=2, hutch_indexing=False),
    sample=Sample(hit_prob=0.6, all_reflections=True, d_min_a=2.5),
    tags=TagsConfig(("off", "on"), "frame", ("off", "off", "on")),
)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder, addresses, done = tmp_path_factory.mktemp("site"), free_addresses(), threading.Event()
    nodes, it = scenario_nodes(SCENARIO, addresses), SimpleNamespace(folder=folder, stage=None)
    it.url = next(f"http://{node.address}" for node in nodes if node.role == "api")

    async def serve():
        cluster_file = write_site(folder, Secrets(SCENARIO, 1 << 24), nodes, next(addresses))
        async with staged(cluster_file, addresses, lambda _: None) as stage:
            loop = asyncio.get_running_loop()
            it.do = lambda work: asyncio.run_coroutine_threadsafe(work, loop).result()
            stage.instrument.begin()
            it.stage = stage
            await asyncio.to_thread(done.wait)
            await stage.stop_lanes()

    (thread := threading.Thread(target=asyncio.run, args=(serve(),))).start()
    try:
        wait_until(lambda: it.stage or not thread.is_alive(), 300)
        with beamloop.connect(it.url) as it.client:
            next(r for r in it.client.watch(120) if r.kind == "steady" and r.remote.indexed > 50)
            yield it
    finally:
        done.set()
        thread.join()


def until(site, condition, within_s=200):
    deadline, answer = time.monotonic() + within_s, None
    while time.monotonic() < deadline:
        try:
            if condition(answer := site.client.quality(wait_s=0)):
                return answer
        except BeamloopError as error:  # No ledger leads.
            answer = error
        time.sleep(0.3)
    pytest.fail(f"It stayed at {answer}")


def kill(site, *names):
    """The supervisor starts them again."""
    for name in names:
        os.kill(site.stage.rig.processes[name].pid, signal.SIGKILL)


def at_rest(site):
    def is_at_rest(answer):
        result = site.client.current()
        done = result.remote.hits_refined == result.edge.hits and result.remote.indexed == answer.indexed
        return done and answer.state == "current"

    while (answer := until(site, is_at_rest)) and (time.sleep(2) or not is_at_rest(answer)):
        pass
    return answer


def test_the_figures_cover_what_was_indexed_and_the_mtz_holds_the_true_intensities(site):
    indexed = until(site, lambda it: it.indexed > 250).indexed
    answer = json.loads(
        run(site.folder, "quality", "--json", "--wait=200", "--mtz=a.mtz", f"--url={site.url}")
    )
    assert answer["indexed"] >= answer["integrated"] >= indexed and answer["broken"] == 0
    assert answer["crystals"] >= 0.95 * indexed and answer["shells"][0]["cc_half"] > 0.8
    assert {"d_min_a", "r_split", "i_over_sigma", "completeness", "multiplicity"} < answer["shells"][0].keys()
    mtz = gemmi.read_mtz_file(str(site.folder / "a.mtz"))
    d_a, counts, means = mtz.make_d_array(), *(mtz.column_with_label(it).array for it in ("N", "IMEAN"))
    strong = (d_a > 4.3) & (d_a < 4.8) & (counts > 2)  # Thin, since the truth does not fall with resolution.
    truth = Camera(Truth(SCENARIO), 1).intensities(mtz.make_miller_array()[strong].astype(np.int64))
    assert strong.sum() > 200 and np.corrcoef(means[strong], truth)[0, 1] > 0.95
    assert "tag on" in (text := run(site.folder, "quality", "--tag=on", f"--url={site.url}"))
    assert "Rsplit" in text and "off and on show no difference" in text
    with pytest.raises(BeamloopError, match="no tag 'laser'"):
        site.client.quality(tag="laser")
    assert "does not fit" in site.client.quality(space_group="P63").headline


def test_the_final_figures_are_those_of_an_undisturbed_merge_whatever_was_killed(site):
    rig = site.stage.rig
    for names in ("worker0",), ("ledger0",), ("broker0",), ("ledger1",), ("broker1", "worker1"):
        kill(site, *names)
        indexed = until(site, lambda it: True).indexed
        until(site, lambda it, indexed=indexed: it.integrated > indexed + 30)
    for name in "worker0", "worker1", "broker0", "broker1":  # Their children.
        for pid in rig.family(name)[1:]:
            os.kill(pid, signal.SIGKILL)
    until(site, lambda it: it.integrated > indexed + 200)
    kill(site, "worker0", "ledger0", "ledger1")
    indexed = until(site, lambda it: it.age_s is not None).indexed
    until(site, lambda it: it.integrated > indexed + 30)
    site.do(site.stage.stop_lanes())
    disturbed, mtz = at_rest(site), site.client.mtz()
    assert (disturbed.integrated, disturbed.broken) == (disturbed.indexed, 0)

    kill(site, "broker0", "broker1", "ledger0", "ledger1")  # So all is integrated again, at rest.
    until(site, lambda it: it.figures is None)
    assert at_rest(site).figures == disturbed.figures and site.client.mtz() == mtz


def test_enough_goes_by_the_merge(site):
    aim = {"completeness": 0.5, "multiplicity": 1, "wait_s": 200}
    answer = site.client.completeness(resolution_a=4.0, **aim)
    assert answer.merged.figures.is_enough and answer.headline.startswith("Enough. ")
    assert "crystals are merged" in answer.headline and "only a prediction" not in " ".join(answer.notes)


def test_the_page_shows_the_merge(site, page):
    page.goto(site.url)
    page.locator("#quality-answer").scroll_into_view_if_needed()
    expect(page.locator("#quality-answer")).to_contain_text("crystals are merged", timeout=100_000)
    expect(page.locator("#quality-answer")).to_contain_text("Yes, to ")
    expect(page.locator("#quality-shells tr")).to_have_count(12)
    expect(page.locator("#quality-notes")).to_contain_text("are integrated")


def test_a_stretch_that_is_left_out_leaves_the_merge_until_it_is_taken_back(site):
    until(site, lambda it: it.integrated > 100)
    site.do(site.stage.stop_lanes())
    whole = at_rest(site)
    number = site.client.leave_out([0], "nozzle clogged", (1, 4)).number
    less = until(site, lambda it: it.state == "current" and it.indexed < whole.indexed)
    assert less.integrated == less.indexed and less.crystals < whole.crystals
    site.client.take_back(number)
    assert at_rest(site).shells == whole.shells


def test_all_is_integrated_again_with_a_corrected_geometry(site):
    before, geometry = at_rest(site), Camera(Truth(SCENARIO), 1).sensor.geometry
    answers = []
    for version, text in enumerate([shifted(0.4, geometry), geometry.text()], 1):
        assert site.client.reindex(geometry=text).status == "accepted"
        wait_until(lambda version=version: site.client.epoch(0).indexing.version == version, 200)
        answers.append(until(site, lambda it: it.state == "current"))
    assert answers[0].figures != before.figures and answers[0].integrated == answers[0].indexed
    assert answers[1].figures == before.figures
