"""The example of docs/how-to/user-metrics.md on a simulated beamline, through every interface."""

import asyncio
import re
import shutil
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

import msgspec
import pytest
from playwright.sync_api import expect

import beamloop
from beamloop.cli.main import main
from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError
from beamloop.sim.demo import demo_scenario, respond
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import staged

ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "docs/how-to/user-metrics.md").read_text()
TABLES = re.search(r"```toml\n(.*?)```", GUIDE, re.DOTALL)[1]


def site_with(folder, tables, addresses):
    scenario = demo_scenario(cores=1)
    nodes = scenario_nodes(scenario, addresses, standbys=False)
    file = write_site(folder, Secrets(scenario), nodes, next(addresses))
    cluster, added = map(tomllib.loads, (file.read_text(), tables.replace("127.0.0.1:7490", next(addresses))))
    file.write_bytes(msgspec.toml.encode(cluster | added | {"node": cluster["node"] + added.get("node", [])}))
    shutil.copy(ROOT / "examples/my_metrics.py", folder)
    return file


@contextmanager
def running(file, addresses):
    begun, done = Event(), Event()

    async def run():
        async with staged(file, addresses, lambda _: None, respond) as stage:
            stage.instrument.begin()
            begun.set()
            await asyncio.to_thread(done.wait)

    with ThreadPoolExecutor(1) as thread:
        ended = thread.submit(asyncio.run, run())
        ended.add_done_callback(lambda _: begun.set())
        try:
            begun.wait()
            yield f"http://{read_cluster(file).nodes('api')[0].address}"
        finally:
            done.set()
            ended.result()


def printed(capsys, *arguments):
    with pytest.raises(SystemExit, match="0"):
        main(list(arguments))
    return capsys.readouterr().out


def test_the_guide_shows_the_example_file():
    assert (
        re.search(r"```python\n(.*?)```", GUIDE, re.DOTALL)[1]
        in (ROOT / "examples/my_metrics.py").read_text()
    )


def test_metrics_without_their_node_are_refused(tmp_path):
    with pytest.raises(InputError, match='0 nodes with role = "metric"'):
        read_cluster(site_with(tmp_path, TABLES.partition("[[node]]")[0], free_addresses()))


@pytest.mark.system
def test_the_example_is_shown_everywhere_beside_one_that_cannot_be_loaded(tmp_path, page, capsys):
    addresses = free_addresses()
    file = site_with(tmp_path, f'[metrics.typo]\nfunction = "my_metric:f"\n{TABLES}', addresses)
    with running(file, addresses) as url, beamloop.connect(url) as client:
        page.goto(url)
        tiles = page.locator("#user-metrics .metric")
        for name in ("spot", "bright"):
            expect(tiles.filter(has_text=name)).to_contain_text(re.compile(r"from [1-9][\d,]* of"))
        expect(tiles.filter(has_text="typo")).to_contain_text("There is no module 'my_metric'")
        assert client.steer(jet_um=12).status == "accepted"
        while not all(it.epochs[0].complete for it in client.user_metrics(0).values() if it.epochs):
            time.sleep(0.2)
        spot, bright = (client.user_metrics(0)[name].epochs[0] for name in ("spot", "bright"))
        assert 0 < spot.values <= client.epoch(0).edge.hits
        assert spot.mean > 1
        assert bright.mean > 0
        assert spot.failed == bright.failed == 0
        figure = f"{float(f'{spot.mean:.4g}'):g}"
        expect(page.locator("#epochs thead")).to_contain_text("spot (photons)")
        expect(page.locator("#epochs tbody tr").last).to_contain_text(figure)
        assert figure in printed(capsys, "epochs", "--url", url)
        assert "! typo: my_metric:f cannot be loaded" in printed(capsys, "status", "--url", url)
