"""A JUNGFRAU's streams through `beamloop gateway` and a whole cluster, with every frame checked.

    python -m benchmarks.edge.jungfrau_gateway [--rate 2200] [--seconds 60] [--hits 0.02] [--modules 8] [--interfaces 2]

The detector never waits. So a rate is held if all frames are saved whole, and soon after the last was sent. Each must
be on two edge nodes, and each hit must have exactly the photons that were simulated. `--gateway` has further options
for the gateway. The data go to TMPDIR, or to `--keep FOLDER` for `beamloop export`.

With `--machines N`, so many gateways take the frames in turn. `--kill port,lane_process,gateway` kills one such process
of the first gateway after another.
"""

import argparse
import asyncio
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress
from pathlib import Path

import numpy as np
import xxhash

from beamloop.adapters.gateway.serving import alongside
from beamloop.api.client.client import connect
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import Unreachable
from beamloop.model.records import Kind, RowFlag, reduction_version
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.science.pixels import MASKED, decompress
from beamloop.science.reducer import reducer_for
from beamloop.storage.offline import read_folder
from benchmarks.edge.dectris_gateway import counted, crashes_of
from benchmarks.edge.gateway_costs import children_of, print_costs, seconds_so_far
from benchmarks.edge.jungfrau_mock import N_BLANKS, be_port, detector_of, simulate

WARM_UP_HZ, WARM_UP_S = 20, 10


class Gateways:
    """Their processes, and their counts. One that was killed counts from 0 again."""

    def __init__(self, supervisor, path, addresses, options):
        cluster, self._supervisor = supervisor.cluster, supervisor
        self._callers = [Caller(host_in(cluster, "benchmark"), it) for it in cluster.instrument.counters]
        for place, own in enumerate(addresses):
            words = [
                "gateway",
                ",".join(own),
                str(path),
                "--jungfrau",
                str(len(own)),
                *options.gateway.split(),
            ]
            words += ["--standby", str(place)] * bool(place)
            supervisor.start(f"gateway-{place}", [sys.executable, "-m", "beamloop", *words])

    def close(self):
        for caller in self._callers:
            caller.close()

    async def total(self, *names):
        total = 0
        for caller in self._callers:
            with suppress(Unreachable):
                gauges = (await caller.call(HealthRequest(), Health, timeout_s=10)).gauges
                total += sum(gauges[f"frames_{name}_total"] for name in names)
        return total

    async def note_progress(self, marks, began):
        """Notes the frames that are saved by the end of each second."""
        while True:
            marks.append(await self.total("saved"))
            await asyncio.sleep(began + len(marks) - time.monotonic())

    async def kill_in_turn(self, kinds, seconds):
        for kind in kinds:
            await asyncio.sleep(seconds / (len(kinds) + 1))
            pid = self._supervisor.processes["gateway-0"].pid
            alike = (
                it for it in children_of(pid) if f"sls.{kind}" in Path(f"/proc/{it}/cmdline").read_text()
            )
            os.kill(pid if kind == "gateway" else next(alike), signal.SIGKILL)


async def measure(path, addresses, modules, places, options):
    def answers():
        return [orders.recv() for orders in modules.values()]

    async def acquire(n_before, rate_hz, places):
        """Returns when the last frame was saved, and what each port of the mock says of its own delays."""
        for orders in modules.values():
            orders.send((1 + n_before, began, rate_hz, places))
        delays, settled = await asyncio.to_thread(answers), -1
        settled_at = time.monotonic()
        while settled < n_before + len(places) and time.monotonic() < settled_at + 60 - 58 * bool(n_before):
            if (total := await gateways.total("saved", "lost")) > settled:
                settled, settled_at = total, time.monotonic()
            await asyncio.sleep(0.02)
        return settled_at, delays

    async with Supervisor(path) as supervisor:
        cluster, kinds = supervisor.cluster, options.kill.replace(",", " ").split()
        supervisor.start_all()
        await supervisor.wait_ready(with_results=False)
        with closing(gateways := Gateways(supervisor, path, addresses, options)):
            await asyncio.to_thread(answers)
            began = time.monotonic() + 0.05
            await acquire(0, WARM_UP_HZ, np.arange(WARM_UP_HZ * WARM_UP_S) % (N_BLANKS + 1))
            pids, marks = [it.pid for it in modules], []
            before, began = seconds_so_far(supervisor, pids), time.monotonic() + 0.05
            async with alongside(
                gateways.note_progress(marks, began), gateways.kill_in_turn(kinds, options.seconds)
            ):
                ended, delays = await acquire(WARM_UP_HZ * WARM_UP_S, options.rate, places)
            used, elapsed_s = seconds_so_far(supervisor, pids) - before, time.monotonic() - began
        async with asyncio.timeout(120):
            while not (counts := await asyncio.to_thread(counted, cluster)):
                await asyncio.sleep(0.5)
        with connect(f"http://{cluster.nodes('api')[0].address}") as client:
            results = client.epochs()
        steady = sum(result.edge.coverage.captured for result in results if result.kind == "steady")
        if len(supervisor.crashes) > kinds.count("gateway"):
            raise SystemExit(f"processes crashed: {crashes_of(supervisor)}")
    print("With the warm-up, the results count {} of {} frames and {} hits, with {} indexed.".format(*counts))
    print(f"{steady} of those frames lie in steady epochs.")
    if counts[1] != WARM_UP_HZ * WARM_UP_S + len(places) or len({it.run for it in results}) != 2:
        print(
            "THE RESULTS HAVE THE WRONG RUNS OR CAPTURED FRAMES:",
            [(it.run, it.edge.coverage) for it in results],
        )
    print(*{warning[:60] for result in results for warning in result.warnings}, sep="\n")
    print("Saved in each second:", *np.diff(marks).astype(int))
    behind_s, n_dropped = np.max(delays, axis=0)
    print(f"The mock's ports were at most {behind_s:.2f} s behind, and dropped up to {n_dropped:.0f} frames.")
    print_costs(used, np.diff(marks).clip(0).sum(), elapsed_s)
    return ended - began


class PixelCheck:
    """Decodes the stored pixels on all cores, since one core would take much longer than the run."""

    def __init__(self, detector, photons):
        self._detector, self._photons, self._cores = detector, photons, len(os.sched_getaffinity(0))
        self._threads, self._pending, self._seen = ThreadPoolExecutor(self._cores), deque(), set()

    def add(self, blob, place, complaint):
        """`place` names the photons that were sent. A blob that is the same as an earlier one is not decoded again."""
        if (key := (place, xxhash.xxh3_128_digest(blob))) not in self._seen:
            self._seen.add(key)
            self._pending.append(self._threads.submit(self._check, blob, place, complaint))
        self.wait(2 * self._cores)

    def wait(self, n_left=0):
        while len(self._pending) > n_left:
            self._pending.popleft().result()

    def _check(self, blob, place, complaint):
        stored = decompress(blob, self._detector.shape).reshape(self._detector.n_ports, -1)
        for part, sent in zip(stored, self._photons[place].reshape(stored.shape), strict=True):
            if (part != sent).any() and (part != MASKED).any():
                raise SystemExit(complaint)


def check_stored(cluster, detector, photons, places):
    """Returns how many frames are on two edge nodes, and how many of those are whole."""
    copies, partial = np.zeros(len(places), int), np.zeros(len(places), bool)
    pixels = PixelCheck(detector, photons)

    def batches(node):
        return (it.records for it in read_folder(folder_of(cluster, node.name), [Kind.FRAMES]))

    run, hits = max(it.run for node in cluster.nodes("edge") for it in batches(node)), {}
    version = reduction_version(reducer_for(cluster).digest)  # A frame that lacks a port has another.
    for node in cluster.nodes("edge"):
        held = np.zeros(len(places), bool)
        for records in (it for it in batches(node) if it.run == run):
            rows = records.rows
            held[rows["frame"]], partial[rows["frame"]] = True, rows["reduction"] != version
            for row, stop in zip(rows, np.cumsum(rows["pixel_bytes"]).tolist(), strict=True):
                place, is_hit = places[row["frame"]], bool(row["flags"] & RowFlag.HIT.value)
                right = is_hit <= (place >= N_BLANKS)
                right &= partial[row["frame"]] or hits.setdefault(place, is_hit) == is_hit
                blob = bytes(records.bulk[stop - int(row["pixel_bytes"]) : stop])
                complaint = f"{node.name} holds a wrong record of frame {row['frame']}"
                if not right:
                    raise SystemExit(complaint)
                if blob or is_hit:
                    pixels.add(blob, place, complaint)
        copies += held
    pixels.wait()
    print(f"{sum(hits.values())} of {sum(it >= N_BLANKS for it in hits)} different crystals were hits.")
    return (copies >= 2).sum(), ((copies >= 2) & ~partial).sum()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    defaults = {"rate": 2200.0, "seconds": 60.0, "hits": 0.02, "modules": 8, "interfaces": 2, "edges": 4}
    for name, default in (defaults | {"machines": 1, "kill": "", "gateway": "", "keep": ""}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options, free, fork = parser.parse_args(), free_addresses(), multiprocessing.get_context("fork")
    random, count = np.random.default_rng(), round(options.rate * options.seconds)
    places = random.integers(N_BLANKS, size=count) + N_BLANKS * (random.random(count) < options.hits)
    with nullcontext(options.keep) if options.keep else tempfile.TemporaryDirectory() as name:
        (folder := Path(name).resolve()).mkdir(exist_ok=True)
        mock = detector_of(options.modules, options.interfaces)
        photons, words = simulate(folder, mock)
        addresses, modules = [[next(free) for _ in range(mock.n_ports)] for _ in range(options.machines)], {}
        for machine, port in np.ndindex(options.machines, mock.n_ports):
            (ours, theirs), turns = fork.Pipe(), slice(machine, None, options.machines)
            module = fork.Process(
                target=be_port, args=(mock, port, addresses[machine][port], words, theirs, turns), daemon=True
            )
            module.start()
            modules[module] = ours
        detector = DetectorConfig("a.geom", options.rate, calibration="a.npz", stream_delay_s=0.1)
        instrument = InstrumentConfig(
            next(free), counter_lag_s=0.25, standby_counters=tuple(next(free) for _ in addresses[1:])
        )
        nodes = local_nodes({"edge": options.edges}, free, slots=2, threads=4)
        write_cluster(
            Cluster(detector, instrument, IndexingConfig("a.cell"), nodes), path := folder / "cluster.toml"
        )
        seconds = asyncio.run(measure(path, addresses, modules, places, options))
        saved, whole = check_stored(read_cluster(path), mock, photons, places)
    print(
        f"{saved} of {count} frames are right on two edge nodes, {whole} of them whole. The last was saved "
        f"{seconds - options.seconds:.2f} s after the end: {whole / seconds:.0f} frames/s."
    )


if __name__ == "__main__":
    main()
