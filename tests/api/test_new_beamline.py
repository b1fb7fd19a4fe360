"""A new beamline, set up as the manual says: `init`, `up`, and the sender of docs/how-to/sender.md."""

import json
import os
import re
import signal
import socket
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.deploy.layout import free_addresses
from beamloop.model.addresses import split_address
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from tests.api.support import children_of, read_until, wait_until

DOCS = Path(__file__).parents[2] / "docs"
BEAMLOOP = (sys.executable, "-m", "beamloop")
OUTPUT = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
KNOBS = {"jet_um": KnobConfig((-200, 200)), "nozzle_um": KnobConfig((10, 200), manual=True, start=50)}


@contextmanager
def running(folder, *command, output=OUTPUT):
    with subprocess.Popen(command, cwd=folder, **output) as process:
        try:
            yield process
        finally:
            process.terminate()


def initialised(folder, addresses):
    (folder / "a.geom").write_text(tiled_geometry((64, 64), 0.2, 100.0, 12000.0).text())
    (folder / "a.cell").write_text(Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212").text())
    subprocess.run(
        [*BEAMLOOP, "init", "--geom=a.geom", "--cell=a.cell", "--rate-hz=100"], cwd=folder, check=True
    )
    cluster, counter = read_cluster(folder / "cluster.toml"), next(addresses)
    nodes = tuple(replace(node, address=node.address and next(addresses)) for node in cluster.node)
    return replace(cluster, node=nodes, instrument=InstrumentConfig(counter, counter_lag_s=0.25))


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    cluster = initialised(folder, free_addresses())
    counter = cluster.instrument.counter
    cluster = replace(cluster, instrument=InstrumentConfig(counter, counter, KNOBS))
    write_cluster(cluster, folder / "cluster.toml")
    url = f"http://{cluster.nodes('api')[0].address}"

    def run(*arguments, **variables):
        variables = os.environ | {"BEAMLOOP_URL": url} | variables
        ran = subprocess.run([*BEAMLOOP, *arguments], cwd=folder, env=variables, timeout=120, **OUTPUT)
        assert "Traceback" not in ran.stdout
        return ran.returncode, ran.stdout

    gateway = re.search(r"```python\n(.*?)```", (DOCS / "how-to/sender.md").read_text(), re.DOTALL)[1]
    with running(folder, *BEAMLOOP, "up") as up:
        read_until(up, "Ready")
        unarmed = run("status")
        with running(
            folder, sys.executable, "-c", gateway, output={}
        ):  # A pipe that nobody reads would fill.
            wait_until(lambda: run("status")[0] == 0)
            yield SimpleNamespace(run=run, url=url, unarmed=unarmed)


@pytest.mark.system
def test_status_names_the_detector_until_its_gateway_answers(site):
    code, text = site.unarmed
    assert (code, "No answer from detector" in text, "has been armed" in text) == (1, True, True)
    wait_until(lambda: "No answer from" not in site.run("status")[1])


@pytest.mark.system
def test_the_senders_frames_are_saved_before_and_after_its_motor_moves(site):
    def has_frames_at(jet_um):
        result = json.loads(site.run("status", "--json")[1])
        is_there = result["kind"] == "steady" and result["setting"]["jet_um"] == jet_um
        return is_there and result["edge"]["coverage"]["included"] > 0

    wait_until(lambda: has_frames_at(0))
    assert site.run("steer", "jet_um=5")[0] == 0
    wait_until(lambda: has_frames_at(5))


@pytest.mark.system
def test_a_second_up_and_a_wrong_log_level_are_refused(site):
    code, text = site.run("up")
    assert (code, "running already" in text, "Ready" in text) == (1, True, False)
    assert "There is no log level" in site.run("audit", BEAMLOOP_LOG="loud")[1]


@pytest.mark.system
def test_steer_fails_if_the_edge_cannot_load_the_file(site):
    code, text = site.run("steer", "mask=absent.npy")
    assert (code, "The move failed" in text, "absent.npy" in text) == (1, True, True)
    wait_until(lambda: json.loads(site.run("status", "--json")[1])["kind"] == "steady")


@pytest.mark.system
def test_a_knob_set_by_hand_is_confirmed_on_the_dashboard(site, page):
    page.goto(site.url)
    expect(page.locator("#where")).to_contain_text("nozzle_um 50")
    expect(page.locator("#confirm")).to_be_hidden()
    code, text = site.run("steer", "nozzle_um=75", "--wait", "0.2")
    assert (code, "set nozzle_um by hand" in text) == (0, True)
    expect(page.locator("#conditions")).to_contain_text("Set nozzle_um to 75")
    page.click("#confirm")
    expect(page.locator("#confirm")).to_be_hidden()
    expect(page.locator("#title")).not_to_have_text("Changing")
    expect(page.locator("#where")).to_contain_text("nozzle_um 75")


@pytest.mark.system
def test_up_keeps_a_dectris_gateway_running(tmp_path):
    addresses = free_addresses()
    cluster, stream = initialised(tmp_path, addresses), next(addresses)
    nodes = tuple(replace(node, machine=node.name) for node in cluster.node)
    write_cluster(replace(cluster, node=nodes), tmp_path / "cluster.toml")
    command = (
        *BEAMLOOP,
        "up",
        "--machine",
        "store0",
        "--gateway",
        f"{stream} --receivers 1 --simplon {next(addresses)}",
    )
    with socket.create_server(split_address(stream)) as detector, running(tmp_path, *command) as up:
        read_until(up, "Ready")
        detector.settimeout(120)
        with detector.accept()[0]:
            children = {pid: Path(f"/proc/{pid}/cmdline").read_text() for pid in children_of(up)}
            (gateway,) = (pid for pid, words in children.items() if "\0gateway\0" in words)
            os.kill(gateway, signal.SIGKILL)
            read_until(up, "it ended with status -9")
        detector.accept()[0].close()
