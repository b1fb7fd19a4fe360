"""Hits a second through lanes, edge nodes and the archive, on real processes, with TLS to the archive.

    python -m benchmarks.storage.pixel_path --data /dev/shm --cores 8 --hits-per-s 600
    python -m benchmarks.storage.pixel_path --data /dev/shm --cores 8 --beforehand --archives 0

Without --hits-per-s, lanes send as fast as they are acknowledged. With it they never wait, and are uneven: the first
carries half as much again as the last. With --beforehand, lanes send records that were made before the clock started.
With --cores, each edge node and its lanes get so many, and the archive gets the rest. The archive checks the pixels
that it is given and keeps only their tables, unless --keep is given. Without an archive the edge is told that all is
archived, so that it trims. With --kill-s, the first edge node is killed so long after the warm-up, and its lanes go on.
--edges and --archives count machines, and --logs and --archive-logs the nodes on each.
A lane keeps the frames that it has not got to for 5 s, and saves them once the beam has ended. So in an overload, the
waits are also given without those.

The warm-up counts only for the checks. It should last until the edge trims: before that, all its memory is fresh.
Afterwards each offered frame must be acknowledged, and each acknowledged one must lie on two edge machines and two of
the archive, with the right hit flag. Every stored byte must pass its checksum. `whole_machine` adds the ledger.
"""

import argparse
import ast
import asyncio
import itertools
import multiprocessing
import os
import pkgutil
import random
import sys
import tempfile
import time
from collections import defaultdict, deque
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.config.file import read_cluster
from beamloop.deploy.joining import as_member, found_if_alone
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.process import keep_freed_memory, run_process, tune_for
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.edge.loans import Loan
from beamloop.edge.settings.setup_transfer import build
from beamloop.model.records import FRAME_INFO, Kind, Records, RowFlag
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.net.disk import FolderDisk
from beamloop.net.trust.credentials import make_credentials
from beamloop.science.reducer import Reducer
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth, frame_info
from beamloop.sim.scenario import Scenario
from beamloop.sim.site import Secrets, write_site
from beamloop.storage import segment
from beamloop.storage.batch import Batch, Header
from beamloop.storage.batchset import BatchSet
from beamloop.storage.copies import ask_holdings, held_twice
from beamloop.storage.protocol import AskHoldings
from beamloop.storage.upkeep.scrub import Scrub
from benchmarks.storage.pixel_trace import Trace, core_times_s, process_times_s, waits_line
from benchmarks.system.pipeline import scenario

POOL_FRAMES, BLOCK_FRAMES = 40, 4
LANE_FRAMES = 1 << 32  # Each lane has so many frame numbers.
DRAIN_S = 60.0


def script_for(options):
    return msgspec.convert(scenario(options, 1000, options.hits, 10), Scenario)


def cores_of(options, machine):
    """Those of an edge machine, or with None those that are left."""
    cores, taken = options.all_cores, options.cores * options.edges
    return (cores[taken:] if machine is None else cores[machine * options.cores :][: options.cores]) or cores


def prepare(options, machine):
    """Take the machine's cores, and apply --set."""
    os.sched_setaffinity(0, cores_of(options, machine))
    for setting in options.set:
        path, value = setting.split("=")
        owner, name = path.rsplit(".", 1)
        getattr(owner := pkgutil.resolve_name(f"beamloop.{owner}"), name)
        setattr(owner, name, ast.literal_eval(value))


class TablesOnlyDisk(FolderDisk):
    """It leaves holes where the pixels of a segment would be."""

    def commit(self, name, parts):
        yield partial(self._write_tables, name, parts)

    def _write_tables(self, name, parts):
        """Each of the parts is a whole batch."""
        (self.folder / name).parent.mkdir(exist_ok=True)
        with (self.folder / name).open("ab", buffering=0) as file:
            end = file.tell()
            for part in parts:
                file.write(part[: Header.unpack(part).table_end])
                file.truncate(end := end + len(part))


def run_node(cluster_file, name, options):
    cluster = read_cluster(Path(cluster_file))
    node = cluster.named(name)
    prepare(options, cluster.nodes("edge").index(node) % options.edges if node.role == "edge" else None)
    found_if_alone(replace(cluster, node=tuple(replace(it, machine=None) for it in cluster.node)), node)
    host = host_in(cluster, name, remote=node.role == "archive")
    if node.role == "archive" and not options.keep:
        host.disk, Scrub.run = TablesOnlyDisk(host.folder), lambda _: asyncio.Event().wait()
    if node.role == "edge":
        Trace(Path(cluster_file).parent, BLOCK_FRAMES).follow_node()
    tune_for(node.role)
    run = pkgutil.resolve_name(f"beamloop.{node.role}.node:run")
    run_process(name, lambda: as_member(run, host, cluster, node), host.folder)


class Beforehand:
    """Stands in for a reducer. It gives each frame of the pool the record that it had, with a new frame number."""

    def __init__(self, reducer, frames, info):
        self._reducer, self._made = reducer, reducer.reduce_each(1, frames, info)

    def __getattr__(self, name):
        return getattr(self._reducer, name)

    def keeping(self, **_):
        return self

    def reduce_each(self, run, frames, info):
        pieces = []
        for frame, time_s in info[["frame", "time_s"]].tolist():
            made = self._made[frame % LANE_FRAMES % POOL_FRAMES]
            rows = made.rows.copy()
            rows["frame"], rows["time_s"] = frame, time_s
            pieces.append(Records(made.kind, run, rows, made.details, made.bulk))
        return pieces

    def reduce(self, run, frames, info):
        pieces = self.reduce_each(run, frames, info)
        rows, details = (
            np.concatenate([getattr(it, table) for it in pieces]) for table in ("rows", "details")
        )
        return Records(Kind.FRAMES, run, rows, details, b"".join(piece.bulk for piece in pieces))


def pool_of(options, number):
    """Frames with the wanted share of hits, their FRAME_INFO, and which are hits."""
    truth, chance = Truth.scripted(script_for(options)), np.random.default_rng([options.seed, number])
    rows, n_hits = truth.frames(0, 5000), round(POOL_FRAMES * options.hits)
    hits, blanks = (
        chance.permutation(np.flatnonzero((rows["crystals"] > 0) == hit)) for hit in (True, False)
    )
    rows = rows[np.sort([*hits[:n_hits], *blanks[: POOL_FRAMES - n_hits]])]
    return Camera(truth).render(rows), frame_info(rows), rows["crystals"] > 0


async def send(cluster_file, number, options, barrier):
    cluster, (frames, info, is_hit) = read_cluster(cluster_file), pool_of(options, number)
    weights = np.linspace(1.5, 1, options.edges * options.lanes_per_edge)
    blocks_per_s = options.hits_per_s * options.edges * weights[number] / weights.sum()
    blocks_per_s /= is_hit.mean() * BLOCK_FRAMES
    saved = []
    Trace(cluster_file.parent, BLOCK_FRAMES).follow_reducers(Reducer, Beforehand)
    lane = Lane(
        host_in(cluster, f"lane{number}"),
        cluster.nodes("edge"),
        number,
        on_saved=lambda _, it: saved.append((it["frame"][0], it["time_s"][0], time.monotonic() - began)),
        on_lost=lambda *_: None,
        build=(lambda it: Beforehand(build(it), frames, info)) if options.beforehand else build,
    )
    async with lane:
        await lane.ready()
        await asyncio.to_thread(barrier.wait)
        began = time.monotonic()
        for count in itertools.count():
            if not blocks_per_s:
                await lane.flush(options.blocks_in_flight)
            due_s = count / blocks_per_s if blocks_per_s else time.monotonic() - began
            if due_s > options.warm_up_s + options.seconds:
                break
            if (early_s := began + due_s - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            at = count * BLOCK_FRAMES % POOL_FRAMES
            block = np.array(info[at:][:BLOCK_FRAMES], FRAME_INFO)
            block["frame"] = number * LANE_FRAMES + count * BLOCK_FRAMES + np.arange(BLOCK_FRAMES)
            block["time_s"] = due_s
            lane.offer(1, block, Loan(frames[at:][:BLOCK_FRAMES]))
        await lane.flush()
    return np.array(saved).reshape(-1, 3), count, is_hit, began


def run_lane(cluster_file, number, options, barrier):
    prepare(options, number % options.edges)
    keep_freed_memory()
    return uvloop.run(send(cluster_file, number, options, barrier))


class ArchiveWatch:
    """How long the archive has lacked two copies of something that the edge holds."""

    def __init__(self, cluster):
        host, self._cluster = host_in(cluster, "benchmark"), cluster
        self._callers = {node: Caller(host, node.address) for node in cluster.node if node.address}
        self._proof = host.membership.archive_proof
        self._lacking, self.lags_s, self.dead = deque(), [0.0], set()

    @property
    def behind(self):
        return bool(self._lacking)

    async def _ask(self, role):
        return [await ask_holdings(self._callers[it], it, 10) for it in self._live(role)]

    def _live(self, role):
        return [node for node in self._cluster.nodes(role) if node.name not in self.dead]

    async def lacks_second_copies(self):
        held = [it.batches for it in await self._ask("edge")]
        return bool(BatchSet.union(held) - held_twice(held))

    async def run(self):
        while True:
            began, edges = time.monotonic(), await self._ask("edge")
            at_edge = BatchSet.union(it.batches for it in edges)
            if self._cluster.nodes("archive"):
                self._lacking.append((began, at_edge))
                twice = held_twice(it.whole for it in await self._ask("archive"))
                while self._lacking and self._lacking[0][1] <= twice:
                    self._lacking.popleft()
                self.lags_s.append(time.monotonic() - (self._lacking[0][0] if self._lacking else began))
            else:
                for node, told in zip(self._live("edge"), edges, strict=False):
                    question = AskHoldings(at_edge, told.clock_s, self._proof(node.name, told.clock_s))
                    await ask_holdings(self._callers[node], node, 10, question)
            await asyncio.sleep(0.1)


async def measure(cluster_file, options):
    spawn, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    n_lanes = options.edges * options.lanes_per_edge
    async with Supervisor(cluster_file) as supervisor:
        cluster = supervisor.cluster
        for node in cluster.nodes("edge") + cluster.nodes("archive"):
            command = [sys.executable, "-m", "benchmarks.storage.pixel_path", *sys.argv[1:]]
            supervisor.start(node.name, [*command, "--node", str(cluster_file), node.name])
        await supervisor.wait_ready()
        watching = asyncio.create_task((watch := ArchiveWatch(cluster)).run())
        with spawn.Manager() as manager, ProcessPoolExecutor(n_lanes, spawn) as pool:
            barrier = manager.Barrier(n_lanes + 1)
            lanes = [
                loop.run_in_executor(pool, run_lane, cluster_file, number, options, barrier)
                for number in range(n_lanes)
            ]
            await asyncio.to_thread(barrier.wait, 300)
            pids = {name: process.pid for name, process in supervisor.processes.items()}
            pids |= {f"lane{number}": pid for number, pid in enumerate(pool._processes)}
            await asyncio.sleep(options.warm_up_s)

            def times_s():
                cores = {core for machine in range(options.edges) for core in cores_of(options, machine)}
                return {name: process_times_s(pid) for name, pid in pids.items()} | {
                    "cores": core_times_s(cores)
                }

            before, watch.lags_s = times_s(), [0.0]
            if options.kill_s:
                watch.dead.add("edge0")
                del pids["edge0"]
                await asyncio.sleep(options.kill_s)
                await supervisor.stop("edge0", kill=True)
            await asyncio.sleep(options.seconds - options.kill_s)
            used = {name: after - before[name] for name, after in times_s().items()}
            lanes = await asyncio.gather(*lanes)
        deadline = time.monotonic() + DRAIN_S
        await asyncio.sleep(0.3)
        while watch.behind and time.monotonic() < deadline and not watching.done():
            await asyncio.sleep(0.1)
        while options.kill_s and await watch.lacks_second_copies() and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
        if watching.done():
            watching.result()
        watching.cancel()
    return lanes, used, max(watch.lags_s)


def rows_on(folder, pixels):
    """The rows of the intact batches of frames in a node's folder. Without `pixels`, only tables are checked."""
    disk, rows = FolderDisk(folder), []
    for path in folder.rglob(f"*{segment.SEGMENT_SUFFIX}"):
        name, batches, at = str(path.relative_to(folder)), [], 0
        if pixels:
            batches = [batch for _, batch in segment.intact_batches(path.read_bytes())]
        while not pixels and (head := disk.read(name, at, 72)):
            batches.append(Batch.parse(disk.read(name, at, (header := Header.unpack(head)).table_end)))
            at += header.size_bytes
        rows += [it.records().rows.copy() for it in batches if it.header.kind == Kind.FRAMES]
    return np.concatenate(rows)


def report(folder, cluster, options, lanes, used, lag_s):
    """Print the figures. Returns whether every check passed."""
    blocks, is_hit = np.concatenate([it[0] for it in lanes]), np.array([it[2] for it in lanes])
    frames = blocks[:, :1].astype(np.int64) + np.arange(BLOCK_FRAMES)
    offered, faults, hit_bytes = BLOCK_FRAMES * sum(it[1] for it in lanes), [], 0

    def hit(frames):
        return is_hit[frames // LANE_FRAMES, frames % LANE_FRAMES % POOL_FRAMES]

    for role in ["edge", "archive"][: 1 + bool(options.archives)]:
        held = defaultdict(lambda: np.zeros(frames.shape, bool))
        for node in cluster.nodes(role):
            rows = rows_on(folder_of(cluster, node.name), role == "edge" or options.keep)
            if node.name != "edge0" or not options.kill_s:  # Repair must have made up for it.
                held[node.machine] |= np.isin(frames, rows["frame"])
            hit_bytes = rows["pixel_bytes"].sum() / hit(rows["frame"]).sum()
            if wrong := ((rows["flags"] & RowFlag.HIT.value > 0) & ~hit(rows["frame"])).sum():
                faults.append(f"{wrong} blanks are hits on {node.name}")
            if ((rows["flags"] & RowFlag.HIT.value == 0) & hit(rows["frame"])).mean() > 0.1:
                faults.append(f"over a tenth of the rows on {node.name} are hits that were missed")
        if lacking := (sum(held.values()) < 2).sum():
            faults.append(f"{lacking} acknowledged frames lack two {role} copies")
    if offered > frames.size:
        faults.append(f"{offered - frames.size} of {offered} frames were not acknowledged")
    timed = (blocks[:, 2] > options.warm_up_s) & (blocks[:, 2] <= options.warm_up_s + options.seconds)
    hits, waits_s = hit(frames[timed]).sum(), (blocks[:, 2] - blocks[:, 1])[blocks[:, 1] > options.warm_up_s]
    rate, by_role = hits / options.seconds / options.edges, {}
    busy, stolen = used.pop("cores") / options.seconds / options.edges
    began = np.concatenate([np.full(len(lane[0]), lane[3]) for lane in lanes])
    print(waits_line(folder, blocks[timed, 0], (began + blocks[:, 1])[timed], (began + blocks[:, 2])[timed]))
    for name, seconds in used.items():
        by_role[role] = by_role.get(role := name.rstrip("0123456789"), 0) + 1000 * seconds / hits
    print(
        f"{rate:.0f} hits/s a machine of {hit_bytes / 1e6:.2f} MB, {2 * rate * hit_bytes / 1e9:.2f} GB/s written;",
        "acknowledged p50 {:.0f}, p99 {:.0f} ms;".format(*1000 * np.percentile(waits_s, [50, 99])),
        f"before the beam ended, p99 {1000 * np.percentile(np.diff(blocks[timed, 1:]), 99):.0f} ms;",
        f"archive {lag_s:.1f} s behind at most;" if options.archives else "no archive;",
        f"{busy:.1f} cores a machine were busy, and the hypervisor took {stolen:.1f};",
        "CPU ms a hit (on the loop, waiting for a core):",
        ", ".join("{} {:.1f} ({:.1f}, {:.1f})".format(role, *ms) for role, ms in by_role.items()) + ";",
        "FAILED: " + "; ".join(faults) if faults else "checks passed",
    )
    return not faults


def placed(node, options):
    """Nodes are dealt out to their machines in turn, as lanes are."""
    number = int(node.name.removeprefix(node.role))
    if node.role == "edge":
        return replace(
            node, machine=f"hutch{number % options.edges}", disk_gib=options.disk_gib / options.logs
        )
    return replace(node, machine=f"centre{number % options.archives}") if node.role == "archive" else node


def main(options):
    with tempfile.TemporaryDirectory(dir=options.data) as name:
        folder, addresses = Path(name), free_addresses()
        counts = {"edge": options.edges * options.logs, "archive": options.archives * options.archive_logs}
        nodes = [placed(it, options) for it in local_nodes(counts, addresses, threads=options.threads)]
        cluster_file = write_site(
            folder, Secrets(script_for(options)), nodes, next(addresses), credentials="keys"
        )
        make_credentials(folder / "keys")
        results = uvloop.run(measure(cluster_file, options))
        return report(folder, read_cluster(cluster_file), options, *results)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"side": 2048, "hits": 0.6, "seconds": 10.0, "hits-per-s": 0.0, "cores": 0, "disk-gib": 6.0}
    defaults |= {"edges": 2, "lanes-per-edge": 2, "archives": 2, "blocks-in-flight": 24}
    defaults |= {"warm-up-s": 6.0, "logs": 1, "archive-logs": 1, "threads": 0, "kill-s": 0.0}
    for option, default in {
        **defaults,
        "seed": random.randrange(10**9),
        "data": tempfile.gettempdir(),
    }.items():
        parser.add_argument(f"--{option}", type=type(default), default=default)
    parser.add_argument("--beforehand", action="store_true")
    parser.add_argument("--keep", action="store_true")
    parser.add_argument("--set", action="append", default=[], help="A constant: storage.log.COMMITTERS=1.")
    parser.add_argument("--node", nargs=2, help=argparse.SUPPRESS)
    parser.set_defaults(workers=1, viewers=0, all_cores=sorted(os.sched_getaffinity(0)))
    given = parser.parse_args()
    sys.exit(run_node(*given.node, given) if given.node else not main(given))
