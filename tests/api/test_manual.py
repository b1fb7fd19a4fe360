"""The manual's examples work. What is done with a block depends on its language.

`console` and `python` blocks run against a simulated beamline. A `toml` block must be a valid part of a cluster
file or of a drill. `sh` blocks need other machines, hardware or minutes, so their `beamloop` commands are only parsed.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from textwrap import dedent
from threading import Thread

import h5py
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from typer.core import TyperCommand

import beamloop
from beamloop.cli.main import main
from beamloop.config.file import read_cluster
from beamloop.config.tags import TagsConfig
from beamloop.deploy.layout import free_addresses
from beamloop.sim.demo import demo_scenario
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.sensor import Sensor
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from tests.api.support import demo_process, free_address, read_until
from tests.api.test_user_metrics_system import ROOT, TABLES, running

PAGES = {
    page.stem: page.read_text()
    for page in sorted((ROOT / "docs").rglob("*.md"))
    if page.parent.name != "generated"
}
DEMO = demo_scenario(cores=1)
# Few hits, so that merging them and indexing them again is quick, and a beam centre for the advice to correct.
SCENARIO = replace(
    DEMO,
    detector=replace(DEMO.detector, rate_hz=400),
    sample=replace(DEMO.sample, centre_error_px=(4, -3)),
    tags=TagsConfig(("off", "on"), "frame"),
    nodes=replace(DEMO.nodes, archive=2),
)


def blocks(page, *languages):
    found = re.findall(r"^ *```(\w*)\n(.*?)^ *```", PAGES[page], re.DOTALL | re.MULTILINE)
    assert {language for language, _ in found} <= {"", "console", "python", "sh", "toml"}
    return [(language, dedent(text)) for language, text in found if language in languages]


def pages_with(*languages):
    return [page for page in PAGES if blocks(page, *languages)]


def merged(old, new):
    if isinstance(old, dict):
        return old | {key: merged(old.get(key), value) for key, value in new.items()}
    return old + new if isinstance(old, list) and isinstance(old[0], dict) else new


def site_with(folder, tables, addresses):
    """The scenario's cluster file, with these tables."""
    nodes = scenario_nodes(SCENARIO, addresses, standbys=False)
    file = write_site(folder, Secrets(SCENARIO), nodes, next(addresses))
    cluster, added = map(tomllib.loads, (file.read_text(), tables.replace("127.0.0.1:7490", next(addresses))))
    file.write_bytes(msgspec.toml.encode(merged(cluster, added)))
    return file


def write_inputs():
    """Write the files that examples take for given, and return the variables."""
    truth = Truth.scripted(parse_scenario("sample = { hit_prob = 0.9, index_ok = [1, 1] }"))
    frames = Camera(truth).render(truth.frames(0, 4))
    darks = np.random.default_rng(0).normal(1000, 4, (20, *frames.shape[1:])).astype(np.uint16)
    for name, pixels in (("run.h5", frames), ("darks.h5", darks)):
        with h5py.File(name, "w") as file:
            file["/entry_1/data_1/data"] = pixels
    shutil.copy("sample.cell", "protein.cell")
    geometry = Sensor(SCENARIO).geometry
    for name in ("detector.geom", "refined.geom"):
        Path(name).write_text(geometry.text())
    Path("masks").mkdir()
    np.save("masks/monday.npy", np.eye(*geometry.shape, dtype=bool))
    subprocess.run(["beamloop", "export", "--epoch=0", "--no-pixels", "--out=peaks"], check=True)
    shutil.copy("peaks/epoch_0000.stream", "run.stream")
    peaks = max(beamloop.Reducer(geometry, None).find_peaks(frames), key=len)
    return {"frames": frames, "q": geometry.q(peaks["fs"], peaks["ss"])}


def run_page(page, given):
    """Returns the names that the page has defined."""
    url = os.environ["BEAMLOOP_URL"]
    with beamloop.connect() as client:
        names = dict(given)
        for language, text in blocks(page, "console", "python"):
            text = text.replace("http://127.0.0.1:8750", url)
            if language == "python":
                names |= {"beamloop": beamloop, "Path": Path, "client": client}
                exec(text, names)
            else:
                for command in re.findall(r"^\$ (.*)", text, re.MULTILINE):
                    subprocess.run(command, shell=True, check=True, timeout=200)
    return names


def prepare_shell(patch, folder):
    patch.chdir(folder)
    patch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    # Advice, predictions and merges run at idle priority, and would starve beside other tests.
    Path("sitecustomize.py").write_text("import os\nos.nice = os.sched_setscheduler = lambda *_: 0\n")
    patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)


@pytest.mark.system
def test_the_tutorial_runs_on_the_demo(tmp_path, monkeypatch):
    prepare_shell(monkeypatch, tmp_path)
    address, practice = free_address(), tmp_path / "practice"
    with demo_process(tmp_path, address.split(":")[1], "--no-tour", "--out", practice) as demo:
        read_until(demo, "yield")
        Thread(target=demo.stdout.read, daemon=True).start()
        monkeypatch.chdir(practice)
        monkeypatch.setenv("BEAMLOOP_URL", f"http://{address}")
        run_page("tutorial", {})
    assert "Set jet_um to 12." in (practice / "home/report.html").read_text()


@pytest.fixture(scope="module")
def shift(tmp_path_factory):
    """A beamline whose geometry the page on advice has corrected. Its folder is the working directory."""
    addresses = free_addresses()
    file = site_with(tmp_path_factory.mktemp("shift"), TABLES, addresses)
    shutil.copy(ROOT / "examples/my_metrics.py", file.parent)
    with pytest.MonkeyPatch.context() as patch:
        prepare_shell(patch, file.parent)
        with running(file, addresses) as url:
            patch.setenv("BEAMLOOP_URL", url)
            with beamloop.connect() as client:
                next(result for result in client.follow() if not result.edge.stale)
            run_page("advice", {})
            yield url, write_inputs()


def call_plugin(names):
    with names["my_indexer"](beamloop.read_cell("protein.cell"), []) as index:
        assert index(names["q"])


# The last two run in test_new_beamline.py and adapters/test_source.py.
ELSEWHERE = ("tutorial", "advice", "sender", "any-source")
# Moves bring more hits.
LAST = ("api", "bluesky", "tags", "steering")
LIVE = [*(page for page in pages_with("console", "python") if page not in ELSEWHERE + LAST), *LAST]


@pytest.mark.system
@pytest.mark.parametrize("page", LIVE)
def test_examples_run(page, shift, monkeypatch):
    url, given = shift
    monkeypatch.setenv("BEAMLOOP_URL", url)
    refined = Path("refined.geom")
    # A correction that changes nothing is rejected, so each page gets another.
    refined.write_text(re.sub(r"(?<=corner_x = )\S+", lambda x: str(float(x[0]) + 0.01), refined.read_text()))
    names = run_page(page, given)
    if page == "indexing":
        call_plugin(names)


@pytest.mark.parametrize("page", pages_with("toml"))
def test_settings_are_valid(page, tmp_path):
    for _, text in blocks(page, "toml"):
        if page == "drill-file":
            assert parse_scenario(text)
        else:
            assert read_cluster(site_with(tmp_path, text, free_addresses()))


@pytest.mark.parametrize("page", pages_with("sh"))
def test_commands_that_cannot_run_here_are_understood(page, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    Path("thaumatin.cell").touch()
    monkeypatch.setattr(TyperCommand, "invoke", lambda *_: None)
    for _, text in blocks(page, "sh"):
        for command in re.findall(r"^beamloop (.*)", text.replace("\\\n", ""), re.MULTILINE):
            with pytest.raises(SystemExit, match=r"^0$"):
                main(shlex.split(command, comments=True))
