"""A JUNGFRAU 4M's eight streams through `beamloop gateway` and a whole cluster, with every frame checked.

    python -m benchmarks.edge.jungfrau_gateway [--rate 2000] [--seconds 15] [--hits 0.02] [--edges 4] [--keep FOLDER]

As in slsReceiver, each module has a process that never waits, and drops what exceeds a queue of 1,000 frames. So a rate
is held if all frames are saved whole, and soon after the last was sent. Each must be on two edge nodes, and each hit
must have exactly the photons that were simulated. The data go to TMPDIR, or to FOLDER for `beamloop export`.
"""

import argparse
import asyncio
import multiprocessing
import sys
import tempfile
import time
from contextlib import closing, nullcontext
from pathlib import Path

import numpy as np
import zmq

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.model.records import Kind, RowFlag
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.science.calibration import Jungfrau
from beamloop.science.cell import Cell
from beamloop.science.geometry import Geometry, Panel
from beamloop.science.pixels import MASKED, decompress
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from beamloop.storage.offline import read_folder
from benchmarks.edge.dectris_gateway import counted, cpu_by_role
from benchmarks.ledger.ledger_rig import cpu_s
from tests.adapters.sls import END, Detector

DETECTOR = Detector(across=2, down=4, rows=512)
WARM_UP_HZ, WARM_UP_S = 20, 10
N_BLANKS = N_HITS = 32
CORNERS = [
    (548 * row, 1032 * column) for column in range(2) for row in range(4)
]  # With gaps between modules.
FACE = 2156, 2056
SCENARIO = parse_scenario(f"""
    detector = {{ shape = {list(FACE)}, pixel_mm = 0.075, modules = [1, 1] }}
    instrument.distance_mm = 120
    sample = {{ hit_prob = 0.5, index_ok = [1, 1], all_reflections = true, d_min_a = 1.8 }}
    duration_s = 1000
""")


def simulate(folder):
    """Writes the detector's files. Returns the photons and words of `N_BLANKS` blanks and then `N_HITS` crystals."""
    camera, random = Camera(Truth(SCENARIO), 1 << 28), np.random.default_rng()
    shots, photon_ev = camera.truth.frames(0, 500), camera.sensor.photon_ev
    shots = np.concatenate([shots[shots["crystals"] == 0][:N_BLANKS], shots[shots["crystals"] == 1][:N_HITS]])
    faces = (camera.photons(shots[at : at + 1])[0].clip(0, 8000).astype(np.int16) for at in range(len(shots)))
    photons = [np.concatenate([it[y : y + 512, x : x + 1024] for y, x in CORNERS]) for it in faces]
    pedestal = np.array([2500, 14000, 15000])[:, None, None] + random.normal(0, 150, (3, *DETECTOR.shape))
    gain = np.array([40, -1.5, -0.11])[:, None, None] * random.normal(1, 0.02, pedestal.shape)
    calibration = Jungfrau(pedestal, gain, photon_ev)
    calibration.save(folder / "a.npz")

    def digitised(counts):
        stage = (counts > 20).astype(np.uint8) + (counts > 600)
        adu = (
            stage.choose(calibration.pedestal) + stage.choose(calibration.gain) * (photon_ev / 1000) * counts
        )
        adu += 10 * random.standard_normal(counts.shape, np.float32) * (stage == 0)
        return np.rint(adu).astype(np.uint16) | np.array([0, 0x4000, 0xC000], np.uint16)[stage]

    axes = (1.0, 0.0, 0.0), (0.0, 1.0, 0.0)
    panels = tuple(
        Panel(
            f"m{n}",
            range(512 * n, 512 * n + 512),
            range(1024),
            (x - FACE[1] / 2, y - FACE[0] / 2),
            *axes,
            1e6 / 75,
        )
        for n, (y, x) in enumerate(CORNERS)
    )
    (folder / "a.geom").write_text(Geometry(panels, SCENARIO.instrument.distance_mm, photon_ev).text())
    (folder / "a.cell").write_text(
        Cell.from_space_group(SCENARIO.sample.cell, SCENARIO.sample.space_group).text()
    )
    return photons, list(map(digitised, photons))


def be_module(port, address, words, orders):
    """Each order is an acquisition: its first number, when it begins, its rate, and its frames' places in `words`."""
    parts = [zmq.Frame(it[512 * port :][:512], copy=False) for it in words]
    with zmq.Context() as context, context.socket(zmq.XPUB) as socket:
        socket.bind(f"tcp://{address}")
        orders.send(socket.recv())
        while True:
            first, began, rate_hz, places = orders.recv()
            for index, place in enumerate(places.tolist()):
                time.sleep(max(began + index / rate_hz - time.monotonic(), 0))
                socket.send(DETECTOR.header(port, first + index, index, index / rate_hz), zmq.SNDMORE)
                socket.send(parts[place], copy=False)
            socket.send(END)
            orders.send(None)


async def measure(path, addresses, modules, places, rate_hz):
    def answers():
        return [orders.recv() for orders in modules.values()]

    def used():
        cpu = cpu_by_role(supervisor)
        cpu["detector"] = sum(cpu_s(it.pid) for it in modules)
        return cpu

    async def acquire(n_before, rate_hz, places):
        """Returns the seconds until the last frame was saved, and the CPU seconds until then."""
        began, before, settled = time.monotonic() + 0.05, used(), -1
        for orders in modules.values():
            orders.send((1 + n_before, began, rate_hz, places))
        await asyncio.to_thread(answers)
        settled_at = time.monotonic()
        while settled < n_before + len(places) and time.monotonic() < settled_at + 10:
            gauges = (await caller.call(HealthRequest(), Health, timeout_s=10)).gauges
            if (total := gauges["frames_saved_total"] + gauges["frames_lost_total"]) > settled:
                settled, settled_at, after = total, time.monotonic(), used()
            await asyncio.sleep(0.02)
        return settled_at - began, after - before

    async with Supervisor(path) as supervisor:
        cluster = supervisor.cluster
        supervisor.start_all()
        await supervisor.wait_ready(with_results=False)
        gateway = ["gateway", ",".join(addresses), str(path), "--jungfrau", str(len(addresses))]
        supervisor.start("gateway", [sys.executable, "-m", "beamloop", *gateway])
        await asyncio.to_thread(answers)
        with closing(Caller(host_in(cluster, "benchmark"), cluster.instrument.counter)) as caller:
            await acquire(0, WARM_UP_HZ, np.zeros(WARM_UP_HZ * WARM_UP_S, int))
            seconds, cpu = await acquire(WARM_UP_HZ * WARM_UP_S, rate_hz, places)
        async with asyncio.timeout(120):
            while not (counts := await asyncio.to_thread(counted, cluster)):
                await asyncio.sleep(0.5)
        if supervisor.crashes:
            raise SystemExit(f"processes crashed: {supervisor.crashes}")
    print("With the warm-up, the results count {} of {} frames and {} hits, with {} indexed.".format(*counts))
    return seconds, cpu


def check_stored(cluster, photons, places):
    """Returns how many frames are on two edge nodes, and how many of those are whole."""
    copies, partial, checked = np.zeros(len(places), int), np.zeros(len(places), bool), {}

    def batches(node):
        return (it.records for it in read_folder(folder_of(cluster, node.name), [Kind.FRAMES]))

    run, hits = max(it.run for node in cluster.nodes("edge") for it in batches(node)), {}
    for node in cluster.nodes("edge"):
        held = np.zeros(len(places), bool)
        for records in (it for it in batches(node) if it.run == run):
            rows = records.rows
            held[rows["frame"]], partial[rows["frame"]] = True, rows["n_dark_modules"] > 0
            for row, stop in zip(rows, np.cumsum(rows["pixel_bytes"]).tolist(), strict=True):
                place, is_hit = places[row["frame"]], bool(row["flags"] & RowFlag.HIT.value)
                right = is_hit <= (place >= N_BLANKS)
                right &= row["n_dark_modules"] > 0 or hits.setdefault(place, is_hit) == is_hit
                blob = bytes(records.bulk[stop - int(row["pixel_bytes"]) : stop])
                if (blob or is_hit) and blob != checked.get(place):
                    stored, checked[place] = decompress(blob, DETECTOR.shape).reshape(8, -1), blob
                    present = (stored != MASKED).any(axis=1)
                    right &= np.array_equal(stored[present], photons[place].reshape(8, -1)[present])
                if not right:
                    raise SystemExit(f"{node.name} holds a wrong record of frame {row['frame']}")
        copies += held
    print(f"{sum(hits.values())} of {sum(it >= N_BLANKS for it in hits)} different crystals were hits.")
    return (copies >= 2).sum(), ((copies >= 2) & ~partial).sum()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in {"rate": 2000.0, "seconds": 15.0, "hits": 0.02, "edges": 4, "keep": ""}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options, free, fork = parser.parse_args(), free_addresses(), multiprocessing.get_context("fork")
    random, count = np.random.default_rng(), round(options.rate * options.seconds)
    places = random.integers(N_BLANKS, size=count) + N_BLANKS * (random.random(count) < options.hits)
    with nullcontext(options.keep) if options.keep else tempfile.TemporaryDirectory() as name:
        (folder := Path(name).resolve()).mkdir(exist_ok=True)
        photons, words = simulate(folder)
        addresses, modules = [next(free) for _ in range(DETECTOR.n_ports)], {}
        for port, address in enumerate(addresses):
            ours, theirs = fork.Pipe()
            (
                module := fork.Process(target=be_module, args=(port, address, words, theirs), daemon=True)
            ).start()
            modules[module] = ours
        detector = DetectorConfig("a.geom", options.rate, calibration="a.npz", stream_delay_s=0.1)
        instrument = InstrumentConfig(next(free), counter_lag_s=0.25)
        nodes = local_nodes({"edge": options.edges}, free, slots=2, threads=4)
        write_cluster(
            Cluster(detector, instrument, IndexingConfig("a.cell"), nodes), path := folder / "cluster.toml"
        )
        seconds, cpu = asyncio.run(measure(path, addresses, modules, places, options.rate))
        saved, whole = check_stored(read_cluster(path), photons, places)
    costs = ", ".join(f"{role} {1000 * it / saved:.2f}" for role, it in sorted(cpu.items()))
    print(
        f"{saved} of {count} frames are right on two edge nodes, {whole} of them whole. The last was saved "
        f"{seconds - options.seconds:.2f} s after the end: {whole / seconds:.0f} frames/s. CPU ms a frame: {costs}"
    )


if __name__ == "__main__":
    main()
