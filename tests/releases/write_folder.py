"""Runs a small experiment with this release, and packs its folder for test_opening.py.

python -m tests.releases.write_folder tests/releases/VERSION.tar.xz

Do that once for each release, after adding to the experiment whatever the release newly stores. It takes a few minutes,
since only hundreds of epochs make the oldest ones leave memory and the control store.
"""

import asyncio
import itertools
import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import httpx
import numpy as np
import tomli_w

import beamloop
from audit.patterns import CELL, GEOMETRY, SIDE, Patterns, is_weak
from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.supervisor import Supervisor
from beamloop.model.records import FRAME_INFO
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from tests.api.support import wait_until
from tests.releases.test_opening import exported_hits, logbook_of, run, shots_of

RATE_HZ, MOVES, FRAMES_A_BLOCK = 20, 310, 10
NODES = "store0", "edge0", "edge1", "agent0", "ledger0", "api0", "broker0", "worker0", "archive0", "archive1"


class Beamline:
    """A detector that starts once it has a run, and a knob that arrives at once."""

    def __init__(self):
        self.run, self.began, self.ended = None, None, None
        self.position, self.moves = 0.0, 0
        self.lit = set()  # The frames with spots.

    def stay_with_hits(self):
        """Two hits follow a weak frame, which is a near miss under the cluster's `min_peaks`."""
        weak = next(frame for frame in itertools.count(self.captured() + RATE_HZ) if is_weak(1, frame))
        self.lit |= {weak, weak + 1, weak + 2}
        wait_until(lambda: self.captured() > weak + RATE_HZ)

    def captured(self):
        return int(((self.ended or time.monotonic()) - self.began) * RATE_HZ) if self.began else 0

    def series(self):
        return [Series("only", 0, self.captured(), self.run, ended=bool(self.ended))]

    def assign(self, series_id, run):
        self.run, self.began = run, self.began or time.monotonic()

    def read(self):
        return KnobReading({"jet_um": self.position}, False, stamp="", stamps={"jet_um": str(self.moves)})

    def move(self, command_id, targets):
        self.position, self.moves = targets["jet_um"], self.moves + 1

    def stop(self, command_id):
        pass

    async def send(self, cluster):
        """The background has no noise, so that the folder stays small."""
        patterns, sent = Patterns(seed=1, poison=False, weak=True), 0
        radius = np.hypot(*(np.mgrid[:SIDE, :SIDE] - SIDE / 2 + 0.5))
        blank = np.rint(1 + 2 * np.exp(-(((radius - 85) / 20) ** 2))).astype(np.uint16)
        async with beamloop.Lane(host_in(cluster, "lane0"), cluster.nodes("edge")) as lane:
            await lane.ready()
            while not self.ended or sent < self.captured():
                await asyncio.sleep(FRAMES_A_BLOCK / RATE_HZ)
                frames, sent = np.arange(sent, captured := self.captured()), captured
                if len(frames):
                    info = np.zeros(len(frames), FRAME_INFO)
                    info["frame"], info["time_s"] = frames, frames / RATE_HZ
                    info["monitor"], info["photon_ev"] = 1, np.nan
                    pixels = [
                        patterns.pixels(1, it, True) if it in self.lit else blank for it in frames.tolist()
                    ]
                    lane.offer(self.run, info, pixels, values={"pulse_id": 2**40 + frames})
            await lane.flush()


def write_site(folder):
    addresses = free_addresses()
    nodes = [{"name": name, "role": name[:-1], "address": next(addresses)} for name in NODES]
    del nodes[NODES.index("worker0")]["address"]
    knobs, gateway = {"jet_um": {"limits": [-9, 9], "upset_s": 0}}, next(addresses)
    settings = {
        "node": nodes,
        "detector": {"geometry": "detector.geom", "rate_hz": RATE_HZ, "min_peaks": 20},
        "instrument": {"counter": gateway, "motors": gateway, "knobs": knobs}
        | {"readback_lag_s": 0, "counter_lag_s": 0},
        "indexing": {"cell": "sample.cell"},
        "values": {"pulse_id": "int", "delay_ps": "float"},
    }
    (folder / "cluster.toml").write_text(tomli_w.dumps(settings))
    (folder / "detector.geom").write_text(GEOMETRY)
    (folder / "sample.cell").write_text(CELL)


def operate(folder, url, beamline):
    """Returns what this release gives for the experiment."""
    with beamloop.connect(url) as client, httpx.Client(base_url=f"{url}/api/v1/", timeout=60) as http:
        wait_until(lambda: beamline.captured() > 250 and client.current().kind == "steady")
        beamline.stay_with_hits()
        client.note("new nozzle, 75 um")
        client.add_values({"pulse_id": 2**40 + np.arange(100), "delay_ps": np.arange(100) / 8})
        request = {
            "id": "first",
            "epoch": client.current().epoch,
            "set": {"jet_um": 5.0},
            "note": "too faint",
        }
        commands = [[request, http.post("commands", json=request).json()]]
        wait_until(lambda: client.current().setting["jet_um"] == 5 and client.current().kind == "steady")
        beamline.stay_with_hits()
        for move in range(MOVES):
            client.wait_for_move(client.steer(jet_um=move % 2))
            time.sleep(2 / RATE_HZ)
        beamline.stay_with_hits()
        beamline.ended = time.monotonic()
        wait_until(lambda: all(it.state == "final" for it in client.epochs() if it.edge.coverage.captured))
        time.sleep(40)  # The ledger writes a checkpoint, and the archive catches up.
        run(folder, "export", "--near-misses")
        results = [it for it in http.get("epochs").json() if it["edge"]["coverage"]["captured"]]
        expected = {"commands": commands, "results": results, "hits": exported_hits(folder / "export")}
        expected |= {"near_misses": exported_hits(folder / "export/near_misses"), "shots": shots_of(client)}
        expected["logbook"] = logbook_of(client)
    assert len(expected["near_misses"]) == sum(is_weak(1, frame) for frame in beamline.lit) > 0
    assert len(expected["hits"]) + len(expected["near_misses"]) == len(beamline.lit)
    assert all(result["state"] == "final" for result in results)
    return expected


async def run_experiment(folder):
    async with Supervisor(folder / "cluster.toml") as supervisor:
        cluster, beamline, router = supervisor.cluster, Beamline(), Router()
        serve_counter(router, beamline.series, beamline.assign)
        serve_knobs(router, beamline)
        supervisor.start_all()
        async with host_in(cluster, "gateway").listen(cluster.instrument.counter, router):
            await supervisor.wait_ready()
            url = f"http://{cluster.nodes('api')[0].address}"
            _, expected = await asyncio.gather(
                beamline.send(cluster), asyncio.to_thread(operate, folder, url, beamline)
            )
    (folder / "expected.json").write_text(json.dumps(expected))


def main(path):
    with tempfile.TemporaryDirectory() as scratch:
        write_site(folder := Path(scratch))
        asyncio.run(run_experiment(folder))
        for unwanted in "export", "data/.logs":
            shutil.rmtree(folder / unwanted)
        with tarfile.open(path, "w:xz", preset=9) as archive:
            for each in sorted(folder.iterdir()):
                archive.add(each, each.name)


if __name__ == "__main__":
    main(sys.argv[1])
