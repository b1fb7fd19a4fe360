"""How soon the shipped alert rules fire and clear in a real Prometheus, and whether a healthy run raises any.

python -m benchmarks.viewing.alerts [--healthy SECONDS] [--shots FOLDER] [--edges N]

It needs `prometheus` on the PATH and about four cores. The cluster is the demo's, at 500 frames a second.
With `--shots`, it also saves a picture of the page in each situation, which needs `chromium`.
"""

import argparse
import asyncio
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from urllib.parse import quote
from urllib.request import urlopen

from msgspec.structs import replace
from playwright.async_api import async_playwright

import beamloop
from beamloop.deploy.layout import free_addresses
from beamloop.sim import demo
from beamloop.sim.scenario import Event, Nodes
from beamloop.sim.site import Secrets, scenario_nodes, write_site
from beamloop.sim.stage import staged

PATIENCE_S = 60
JET_OFF_FOR_S = 20
SMALL_DISK_GIB = 0.4  # With the link down, it lasts well under the 15 minutes that raise the alarm.


class Night:
    def __init__(self, stage, url, prometheus, page, shots):
        self.stage, self.rig, self.url, self.prometheus = stage, stage.rig, url, prometheus
        self.page, self.shots = page, shots

    def query(self, expression):
        with urlopen(f"http://{self.prometheus}/api/v1/query?query={quote(expression)}") as answer:
            return json.load(answer)["data"]["result"]

    def firing(self):
        with urlopen(f"http://{self.prometheus}/api/v1/alerts") as answer:
            alerts = json.load(answer)["data"]["alerts"]
        return {
            it["labels"]["alertname"].removeprefix("Beamloop") for it in alerts if it["state"] == "firing"
        }

    async def ask(self, action):
        def call():
            with beamloop.connect(self.url) as client:
                client.current()
                return action(client)

        return await asyncio.to_thread(call)

    async def watch(self, seconds, until=lambda _: False):
        """The seconds that it took, and every alert that fired meanwhile."""
        began, seen = time.monotonic(), set()
        while time.monotonic() < began + seconds:
            seen |= (firing := await asyncio.to_thread(self.firing))
            if until(firing):
                break
            await asyncio.sleep(0.1)
        return time.monotonic() - began, seen

    async def shoot(self, name):
        if self.page:
            await asyncio.sleep(3)
            await self.page.screenshot(path=self.shots / f"{name}.png")

    async def fault(self, name, alert, cause, cure):
        await self.ask(lambda client: client.acknowledge(client.conditions()))
        await self.watch(PATIENCE_S, lambda firing: alert not in firing)
        await cause()
        fired_s, _ = await self.watch(PATIENCE_S, lambda firing: alert in firing)
        await self.shoot(name)
        await cure()
        cleared_s, seen = await self.watch(PATIENCE_S, lambda firing: alert not in firing)
        quiet_s, later = await self.watch(PATIENCE_S, lambda firing: not firing)
        await asyncio.sleep(5)
        await self.shoot(f"after {name}")
        aftermath = (await self.ask(lambda client: client.conditions())).aftermath
        print(
            f"{name:16} {alert:13} fired in {fired_s:4.1f} s, cleared in {cleared_s:4.1f} s, all quiet in "
            f"{cleared_s + quiet_s:4.1f} s. Others: {sorted((seen | later) - {alert})}.",
            aftermath.detail if aftermath else "",
            flush=True,
        )

    async def at(self, beam_s):
        await asyncio.sleep(beam_s - self.stage.instrument.now_s())

    async def steer(self, **knobs):
        reply = await self.ask(lambda client: client.steer(knobs))
        if reply.status != "accepted":
            sys.exit(f"The move was not accepted: {reply}")

    async def start(self, name):
        self.rig.start(name)

    async def send(self, name, number):
        self.rig.signal(name, number)

    async def link(self, is_up):
        self.rig.set_link(down=not is_up)

    async def run(self, healthy_s, edges):
        await self.shoot("healthy")
        _, seen = await self.watch(healthy_s + 14 - self.stage.instrument.now_s())
        print(f"In {healthy_s:.0f} healthy seconds, these fired: {sorted(seen)}", flush=True)
        jet_s = healthy_s + 15
        await self.fault("dead jet", "JetOff", lambda: self.at(jet_s), lambda: self.at(jet_s + JET_OFF_FOR_S))
        await self.fault(
            "wrong threshold",
            "Threshold",
            lambda: self.steer(min_peaks=500),
            lambda: self.steer(min_peaks=12),
        )
        for name, alert in (("edge1", "NotSaving" if edges == 2 else "EdgeDown"), ("archive0", "NodeDown")):
            await self.fault(
                f"dead {name}",
                alert,
                lambda name=name: self.rig.stop(name, kill=True),
                lambda name=name: self.start(name),
            )
        await self.fault(
            "paused ledger",
            "ResultsLate",
            lambda: self.send("ledger0", signal.SIGSTOP),
            lambda: self.send("ledger0", signal.SIGCONT),
        )
        epochs = await self.ask(lambda client: client.epochs())
        print(f"The results list {sum(it.edge.missing for it in epochs):,} frames as missing.", flush=True)

    async def fill_the_disks(self):
        await self.fault("filling disk", "DiskFilling", lambda: self.link(False), lambda: self.link(True))


async def night(folder, healthy_s, shots, edges, disk_gib):
    scenario = replace(
        demo.demo_scenario(cores=1),
        nodes=Nodes(edge=edges, remote=1, archive=2, edge_disk_gib=disk_gib),
        event=() if disk_gib else (Event(healthy_s + 15, JET_OFF_FOR_S, "jet_off"),),
    )
    addresses = free_addresses()
    nodes = scenario_nodes(scenario, addresses, standbys=False)
    cluster_file = write_site(
        folder, Secrets(scenario, demo.POOL_BYTES, demo.LANE_TICK_S), nodes, next(addresses)
    )
    files, address = folder / "deploy", next(addresses)
    subprocess.run(
        [sys.executable, "-m", "beamloop", "deploy", cluster_file, "--out", files],
        check=True,
        capture_output=True,
    )
    async with AsyncExitStack() as running:
        stage = await running.enter_async_context(
            staged(cluster_file, addresses, lambda _: None, demo.respond)
        )
        options = [f"--config.file={files / 'prometheus.yml'}", f"--storage.tsdb.path={folder / 'tsdb'}"]
        prometheus = running.enter_context(
            subprocess.Popen(["prometheus", *options, f"--web.listen-address={address}", "--log.level=error"])
        )
        running.callback(prometheus.terminate)
        url, page = f"http://{stage.rig.cluster.nodes('api')[0].address}", None
        if shots:
            playwright = await running.enter_async_context(async_playwright())
            browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
            page = await browser.new_page(viewport={"width": 1920, "height": 1080})
            await page.goto(url)
        shift = Night(stage, url, address, page, shots)
        while True:
            with suppress(OSError):
                if await asyncio.to_thread(shift.query, "up == 1"):
                    break
            await asyncio.sleep(0.5)
        stage.instrument.begin()
        running.push_async_callback(stage.stop_lanes)
        await asyncio.sleep(3)
        await shift.steer(jet_um=demo.BEAM_UM)
        await shift.at(10)
        await (shift.fill_the_disks() if disk_gib else shift.run(healthy_s, edges))
        for panel in json.loads((files / "grafana-dashboard.json").read_text())["panels"][1:]:
            if empty := [it["expr"] for it in panel["targets"] if not shift.query(it["expr"])]:
                sys.exit(f"These curves of the Grafana dashboard have no data: {empty}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--healthy", type=float, default=600)
    parser.add_argument("--shots", type=Path)
    parser.add_argument("--edges", type=int, default=3)
    options = parser.parse_args()
    for disk_gib in (None, SMALL_DISK_GIB):
        with tempfile.TemporaryDirectory() as folder:
            asyncio.run(night(Path(folder), options.healthy, options.shots, options.edges, disk_gib))


if __name__ == "__main__":
    main()
