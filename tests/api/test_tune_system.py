"""Tunes on the demo's real processes, from the terminal, Python, Bluesky and a real browser."""

import json
import signal
import subprocess
import sys
import threading

import pytest
from bluesky import RunEngine
from bluesky.utils import FailedStatus, RunEngineInterrupted
from playwright.sync_api import expect

import beamloop
from beamloop.adapters.export.tables import write_report
from beamloop.adapters.scans import Verdicts, tune
from beamloop.cli.tune import parse_ranges
from beamloop.errors import InputError
from beamloop.model.trials import Trial
from beamloop.sim.demo import BEAM_UM, JET_WIDTH_UM
from tests.api.support import wait_until

AT_THE_JET = pytest.approx(BEAM_UM, abs=JET_WIDTH_UM / 2)


@pytest.fixture
def client(demo_url):
    with beamloop.connect(demo_url) as client:
        if earlier := running(client):
            client.end_tune(earlier)
        wait_until(lambda: not running(client) and client.current().kind == "steady")
        client.wait_for_move(client.steer(jet_um=-3))
        wait_until(lambda: (it := client.current()).kind == "steady" and it.setting["jet_um"] == -3)
        yield client


def running(client):
    return (it := client.get("trials/newest", Trial | None)) and it.state == "running" and it


def command(url, *words):
    return subprocess.Popen(
        [sys.executable, "-m", "beamloop", *words, "--url", url], stdout=subprocess.PIPE, text=True
    )


@pytest.mark.parametrize(
    "word", ["x", "x=5", "x=5..", "=1..2", "x=2..1", "x=1..1", "x=1...2", "x=nan..2", "x=1..inf"]
)
def test_a_bad_range_gets_a_sentence(word):
    with pytest.raises(InputError, match="is not KNOB=LOW"):
        parse_ranges([word])


def test_ranges_may_be_negative_or_fractions():
    assert parse_ranges(["x=-2.5..-1", "y=.5..1e1"]) == {"x": (-2.5, -1), "y": (0.5, 10)}


@pytest.mark.system
def test_the_terminal_finds_the_jet_and_the_tune_is_one_line(client, demo_url, tmp_path):
    def rows():
        write_report(client.epochs(), 1000, tmp_path / "report.html")
        return (tmp_path / "report.html").read_text().split("<tr>")

    wait_until(lambda: client.current().edge.coverage.captured)
    before, process = rows(), command(demo_url, "tune", "jet_um=-40..40", "--json")
    ended = json.loads(process.communicate(timeout=150)[0])
    assert (process.returncode, ended["ending"], ended["setting"]["jet_um"]) == (0, "found", AT_THE_JET)
    assert ended["tuning"]["uses_ring"]
    listed = command(demo_url, "epochs").communicate(timeout=60)[0]
    assert f"to {ended['epoch']} are one tune" in listed
    assert len(rows()) == len(before) + 1 and "Set by a tune" in rows()[-1]


@pytest.mark.system
def test_the_stays_of_a_tune_export_as_one_data_set(client, demo_url, tmp_path):
    files = tmp_path.parent.glob("demo[0-9]*/*/cluster.toml")
    (cluster,) = (it for it in files if demo_url.removeprefix("http://") in it.read_text())
    began = client.tune(jet_um=(0, 20), wait=False)
    wait_until(lambda: client.tune_state(began).moves >= 4)
    numbers = range(began.request.epoch + 1, client.end_tune(began).epoch)
    wait_until(lambda: all(client.epoch(it).state == "final" for it in numbers))
    stays = {it.epoch: it.edge.hits for it in map(client.epoch, numbers) if it.kind == "steady"}
    options = [f"--epoch={it}" for it in numbers]
    subprocess.run(
        [sys.executable, "-m", "beamloop", "export", cluster, "-o", tmp_path, *options], check=True
    )
    (folder,) = (tmp_path / "data_sets").iterdir()
    hits = [
        f"../../epoch_{epoch:04}.cxi //{event}" for epoch, count in stays.items() for event in range(count)
    ]
    assert (folder / "hits.lst").read_text().splitlines() == hits
    assert sum(count > 0 for count in stays.values()) >= 2


@pytest.mark.system
def test_ctrl_c_ends_a_hold_and_a_killed_terminal_does_not(client, demo_url):
    process = command(demo_url, "tune", "jet_um=-40..40", "--hold", "--json")
    wait_until(lambda: running(client))
    process.send_signal(signal.SIGINT)
    assert (json.loads(process.communicate(timeout=60)[0])["ending"], process.returncode) == (
        "cancelled",
        130,
    )
    process = command(demo_url, "tune", "jet_um=-40..40", "--hold")
    hold = wait_until(lambda: running(client))
    process.kill()
    process.communicate()
    wait_until(lambda: client.tune_state(hold).seconds > hold.seconds + 6)
    assert client.end_tune(hold).ending == "cancelled"


@pytest.mark.system
def test_the_plan_finds_the_jet_and_an_abort_or_a_stop_ends_it(client, demo_url):
    engine, verdicts = RunEngine(context_managers=[], call_returns_result=True), Verdicts(client)
    with beamloop.connect(demo_url) as other:
        threading.Thread(target=lambda: wait_until(lambda: running(other)) and engine.abort()).start()
        with pytest.raises(RunEngineInterrupted):
            engine(tune(verdicts, {"jet_um": (-50, -30)}))
        assert other.get("trials/newest", Trial).ending == "cancelled"
        threading.Thread(target=lambda: wait_until(lambda: running(other)) and other.steer(stop=True)).start()
        with pytest.raises(FailedStatus, match="sent Stop"):
            engine(tune(verdicts, {"jet_um": (-50, -30)}))
    assert engine(tune(verdicts, {"jet_um": (-20, 40)})).plan_result == {"jet_um": AT_THE_JET}
    assert verdicts.knobs["jet_um"].position == AT_THE_JET
    engine(tune(verdicts, {"jet_um": (-20, 40)}, hold=True))
    assert running(client).tuning.phase == "holding"


@pytest.mark.system
def test_the_page_begins_a_hold_draws_it_and_ends_it(client, demo_url, page, tmp_path):
    page.goto(demo_url)
    expect(page.locator("#knobs")).to_contain_text("-3")
    page.click("#tuning summary")
    for low, high in ("40", "-40"), ("-40", "40"):
        page.get_by_label("Lowest jet_um").fill(low)
        page.get_by_label("Highest jet_um").fill(high)
        page.click("#tune-and-hold")
        if low == "40":
            expect(page.locator("#reply")).to_contain_text("the lower one first")
    expect(page.locator("#title")).to_have_text("Holding jet_um")
    page.reload()
    expect(page.locator("#title")).to_have_text("Holding jet_um")
    page.locator("#tuned").scroll_into_view_if_needed()
    expect(page.locator("#tune-charts")).to_contain_text("best from")
    page.fill("[name=dilution]", "2")
    page.click("#move")
    expect(page.locator("#reply")).to_contain_text("A tune is running")
    page.get_by_role("button", name="End the tune here").click()
    expect(page.locator("#title")).to_have_text("Tuning jet_um has ended")
    page.locator("#tuned").scroll_into_view_if_needed()
    curve, moves = (page.locator("#tune-charts .chart").nth(place) for place in (0, 1))
    expect(moves.locator(".point")).to_have_count(client.get("trials/newest", Trial).moves)
    expect(curve.locator(".js-fill")).to_have_count(1)
    page.screenshot(path=tmp_path / "tune.png", full_page=True)
    page.click("#dismiss-trial")
    expect(page.locator("#tuned")).to_be_hidden()
