"""Frames a second through lanes and edge nodes alone: TCP, reduction, two synced copies, acknowledgement.

    python -m benchmarks.edge.edge_throughput --side 2048 --rate 4000 --edges 8 --threads 2

Lanes are uneven and never wait. Afterwards every frame must lie on two disks, with the right hit flag.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.model.records import RowFlag
from beamloop.net.access import folder_of, host_in
from beamloop.sim.beamline.lane import frames_a_block
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth, frame_info
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.site import Secrets, write_site
from beamloop.storage.offline import read_folder


def scenario_for(options):
    return parse_scenario(f"""
        seed = {options.seed}
        duration_s = {options.seconds}
        [detector]
        shape = [{options.side}, {options.side}]
        pixel_mm = {0.4 if options.side <= 256 else 153.6 / options.side}
        rate_hz = {options.rate}
        gain_stages = {options.gain_stages}
        adu_per_photon = 300
        pedestal_adu = [1000, 40]
        read_noise_adu = 12.0
        gain_spread = 0.03
        masked_frac = 0.003
        [sample]
        hit_prob = {options.hits}
        background_photons = {0.5 if options.side <= 256 else 0.1}
        solvent_ring_photons = {2.0 if options.side <= 256 else 0.4}
    """)


def blocks_of(truth, number, options):
    """The first lane carries half as much again as the last."""
    frames = truth.frames(0, int(options.rate * options.seconds))
    size = frames_a_block(2 * options.side**2, truth.scenario.detector.rate_hz)
    weights = np.linspace(1.5, 1, options.edges)
    starts = np.arange(0, len(frames), size)
    lanes = np.random.default_rng(options.seed).choice(options.edges, len(starts), p=weights / weights.sum())
    return [frames[start : start + size] for start in starts[lanes == number]]


async def send(cluster_file, number, options, barrier):
    cluster, truth = read_cluster(cluster_file), Truth(scenario_for(options))
    camera = Camera(truth)
    camera.warm_up()
    blocks, delays_s = blocks_of(truth, number, options), []

    def saved(run, info):
        delays_s.extend(time.monotonic() - began - info["time_s"])

    host = host_in(cluster, f"lane{number}")
    async with Lane(host, cluster.nodes("edge"), number, on_saved=saved, on_lost=lambda *_: None) as lane:
        await lane.ready()
        await asyncio.to_thread(barrier.wait)
        await asyncio.sleep(0.5)
        began, cpu_s = time.monotonic(), time.process_time()
        for block in blocks:
            if (early_s := began + block["t"][-1] - time.monotonic()) > 0:
                await asyncio.sleep(early_s + 0.001)
            lane.offer(1, frame_info(block), partial(camera.render_to_send, block))
        await lane.flush()
        return delays_s, time.monotonic() - began, time.process_time() - cpu_s, lane.resent_blocks


def run_lane(*arguments):
    return uvloop.run(send(*arguments))


def cpu_s_of(supervisor):
    fields = [Path(f"/proc/{one.pid}/stat").read_text().split() for one in supervisor.processes.values()]
    return sum(int(one[13]) + int(one[14]) for one in fields) / os.sysconf("SC_CLK_TCK")


async def measure(cluster_file, options):
    spawn, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    async with Supervisor(cluster_file) as supervisor:
        supervisor.start_all(supervisor.cluster.nodes("edge"))
        await supervisor.wait_ready()
        with spawn.Manager() as manager, ProcessPoolExecutor(options.edges, spawn) as pool:
            barrier = manager.Barrier(options.edges + 1)
            lanes = [
                loop.run_in_executor(pool, run_lane, cluster_file, number, options, barrier)
                for number in range(options.edges)
            ]
            await asyncio.to_thread(barrier.wait, 180)
            cpu_s = cpu_s_of(supervisor)
            return await asyncio.gather(*lanes), cpu_s_of(supervisor) - cpu_s


def check(cluster, options):
    """The frames with two copies, and those with a wrong hit flag."""
    truth = Truth(scenario_for(options)).frames(0, int(options.rate * options.seconds))
    copies, wrong = np.zeros(len(truth), int), np.zeros(len(truth), bool)
    for node in cluster.nodes("edge"):
        held = np.zeros(len(truth), bool)
        for stored in read_folder(folder_of(cluster, node.name)):
            rows = stored.records.rows
            places = rows["frame"] - truth["frame"][0]
            held[places] = True
            wrong[places] |= (rows["flags"] & RowFlag.HIT.value > 0) != (truth["crystals"][places] > 0)
        copies += held
    return int((copies >= 2).sum()), int(wrong.sum())


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    defaults = {
        "side": 256,
        "rate": 10000,
        "hits": 0.02,
        "seconds": 10,
        "edges": 4,
        "threads": 2,
        "gain-stages": 3,
    }
    for name, default in {**defaults, "seed": random.getrandbits(31), "data": tempfile.gettempdir()}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        addresses = free_addresses()
        nodes = local_nodes({"edge": options.edges}, addresses, threads=options.threads)
        cluster_file = write_site(Path(folder), Secrets(scenario_for(options)), nodes, next(addresses))
        lanes, edge_cpu_s = asyncio.run(measure(cluster_file, options))
        twice, wrong = check(read_cluster(cluster_file), options)
    delays, seconds, lane_cpu_s, resent = zip(*lanes, strict=True)
    delays_ms, captured = 1000 * np.concatenate(delays), int(options.rate * options.seconds)
    print(f"{options.side} x {options.side}, {options.hits:.0%} hits, seed {options.seed}")
    print(
        f"acknowledged {len(delays_ms)} of {captured}, {twice} on two disks, {wrong} wrong, {sum(resent)} resent"
    )
    print(
        "capture to acknowledgement, ms: median {:.0f}, p99 {:.0f}, most {:.0f}".format(
            *np.percentile(delays_ms, [50, 99, 100])
        )
    )
    print(
        f"CPU a saved frame, ms: edge {1000 * edge_cpu_s / twice:.3f}, lanes {1000 * sum(lane_cpu_s) / twice:.3f}"
    )
    print(f"{len(delays_ms) / max(seconds):.0f} frames/s")
    raise SystemExit(twice < captured or wrong > 0)


if __name__ == "__main__":
    main()
