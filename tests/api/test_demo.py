"""`beamloop demo`, as a person runs it."""

import signal
import socket
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import httpx
import numpy as np
import pytest
from bluesky import RunEngine
from bluesky.plan_stubs import mv
from bluesky.plans import scan
from bluesky.utils import FailedStatus
from playwright.sync_api import expect

import beamloop
from beamloop.adapters.scans import Verdicts, find_best
from beamloop.sim.demo import BEAM_UM
from tests.api.support import children_of, demo_process, free_address, read_until


@pytest.mark.system
def test_on_two_cores_it_shows_a_verdict_and_ctrl_c_leaves_nothing_behind(tmp_path):
    address = free_address()
    with demo_process(tmp_path, address.split(":")[1]) as demo:
        read_until(demo, "Better")
        with beamloop.connect(address) as client:
            assert client.epoch(2).setting["jet_um"] == 12
        children = children_of(demo)
        demo.send_signal(signal.SIGINT)
        last_words = demo.communicate(timeout=120)[0]
    assert demo.returncode == 0
    assert "Traceback" not in last_words
    assert len(children) > 8
    assert not [pid for pid in children if Path(f"/proc/{pid}").exists()]
    assert not list(tmp_path.iterdir())


@pytest.mark.system
@pytest.mark.xfail(strict=False, reason="N3043: on two slow cores the demo drops frames.")
def test_on_two_cores_a_trial_and_a_tune_come_to_their_answers(tmp_path):
    address = free_address()
    with (
        demo_process(tmp_path, address.split(":")[1], "--no-tour") as demo,
        beamloop.connect(address) as client,
    ):
        read_until(demo, "yield")
        next(client.follow())
        client.wait_for_move(client.steer(jet_um=2))
        next(it for it in client.follow() if not it.edge.stale)
        assert client.try_setting(jet_um=12).verdict.yield_ == "better"
        assert client.tune(jet_um=(-40, 40)).ending == "found"


@pytest.mark.system
def test_a_port_in_use_is_named(tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as taken,
        demo_process(tmp_path, taken.getsockname()[1]) as demo,
    ):
        printed = demo.communicate(timeout=120)[0]
    assert demo.returncode == 1
    assert "is in use" in printed
    assert "Traceback" not in printed


@pytest.mark.system
def test_a_real_run_engine_finds_the_jet_by_verdicts(demo_url):
    documents = defaultdict(list)
    engine = RunEngine(call_returns_result=True)
    engine.subscribe(lambda name, document: documents[name].append(document))
    with beamloop.connect(demo_url) as client:
        verdicts = Verdicts(client, most_s=120)
        jet = verdicts.knobs["jet_um"]
        assert engine(find_best(verdicts, jet, np.array([-5, BEAM_UM, 30]))).plan_result == BEAM_UM
        assert jet.position == BEAM_UM
        verdicts.against = -1  # The epoch before this scan is too short to be judged against.
        engine(scan([verdicts], jet, 0, BEAM_UM, 2))
        with pytest.raises(FailedStatus, match="limits"):
            engine(mv(jet, 500))
    _, middle, last, *scanned = (event["data"] for event in documents["event"])
    assert (middle["jet_um"], middle["beamloop_yield_verdict"]) == (BEAM_UM, "better")
    assert (last["beamloop_against"], last["beamloop_yield_verdict"]) == (middle["beamloop_epoch"], "worse")
    assert [point["jet_um"] for point in scanned] == [0, BEAM_UM]
    assert documents["stop"][0]["exit_status"] == "success"


@pytest.mark.system
def test_the_dashboard_draws_a_real_cluster_and_goes_back_to_the_best_setting(demo_url, page):
    with beamloop.connect(demo_url) as client:
        client.wait_for_move(client.steer(jet_um=BEAM_UM))
        assert any(result.remote.indexed > 200 for result in client.follow())
        client.wait_for_move(client.steer(jet_um=-20))
    page.goto(demo_url)
    expect(page.locator("#title")).to_have_text("Worse")
    expect(page.locator("#counted-strip i.full").first).to_be_visible()
    page.click("#use-best")
    expect(page.locator("[name=jet_um]")).to_have_value("12")
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text("settled")
    expect(page.locator("#title")).to_have_text("Better")
    page.locator("#detector").scroll_into_view_if_needed()
    for drawn in (
        "#hit image",
        "#hit circle",
        "#hit rect",
        "#powder image",
        "#cell .point",
        "#radial .point",
    ):
        expect(page.locator(drawn).first).to_be_attached()


@pytest.mark.system
def test_no_question_about_any_epoch_ends_a_process(demo_url):
    huge = 2**63 - 1
    with (
        beamloop.connect(demo_url) as client,
        httpx.Client(base_url=f"{demo_url}/api/v1/", timeout=60) as http,
    ):
        client.wait_for_move(client.steer(jet_um=3))
        newest = next(client.follow()).epoch
        endings = [
            "windows",
            "plots",
            "hit",
            f"summary?target_indexed={huge}",
            "summary?target_indexed=0",
            "against/0",
        ]
        endings += [
            f"frames/{which}?from_frame={first}"
            for which in ("missing", "shed", "lost")
            for first in (0, huge)
        ]
        paths = [f"epochs/{epoch}/{ending}" for epoch in (newest, newest - 1, 0, huge) for ending in endings]
        paths += [f"frames/{run}/{frame}" for run in (0, 1, huge) for frame in (0, huge)]
        statuses = {path: http.get(path).status_code for path in paths}
        assert {path: status for path, status in statuses.items() if status >= 500} == {}
        assert client.get("frames/1/10")["state"] == "included"


@pytest.mark.system
def test_a_kept_demo_can_be_audited_and_exported_after_it_has_stopped(tmp_path):
    def run(*arguments):
        command = [sys.executable, "-m", "beamloop", *arguments, tmp_path / "kept/cluster.toml"]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    address = free_address()
    with demo_process(tmp_path, address.split(":")[1], "--no-tour", "--out", tmp_path / "kept") as demo:
        read_until(demo, "Dashboard")
        with beamloop.connect(address) as client:
            assert any(result.remote.indexed > 20 for result in client.watch())
            client.wait_for_move(client.steer(jet_um=BEAM_UM))
            final = next(result for result in client.follow(0) if result.state == "final")
        demo.terminate()
        assert "data is kept" in demo.communicate(timeout=120)[0]
    assert "agree with the stored records" in run("audit")
    assert f"Wrote {final.edge.hits:,} hits" in run("export", "--no-pixels", "--epoch", "0")
    chunks = (tmp_path / "export/epoch_0000.stream").read_text().split("Begin chunk")
    assert sum("Begin crystal" in chunk for chunk in chunks) == final.remote.indexed > 0
