"""What the ledger benchmarks share: a real store and ledger, and made-up records whose truth is known."""

import asyncio
import math
import os
import shutil
import time
from contextlib import aclosing, contextmanager
from multiprocessing import Process
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.control import store_node
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.ledger.publishing.published import PREFIX, Published
from beamloop.model.records import CRYSTAL, OUTCOME, PEAK, ROW, Kind, Reason, Records, RowFlag, Status
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import session
from beamloop.refine.protocol import OfferSlots, Work, WorkCredit, WorkDone
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry

CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212").text()


def make_cluster(folder, rate_hz, edges, ledgers=1, knobs=None):
    (folder / "detector.geom").write_text(tiled_geometry((256, 256), 0.4, 100.0, 9537.0).text())
    (folder / "protein.cell").write_text(CELL)
    nodes = local_nodes({"edge": edges, "ledger": ledgers}, free_addresses(), threads=1)
    detector = DetectorConfig("detector.geom", rate_hz)
    instrument = InstrumentConfig("127.0.0.1:1", knobs=knobs or {})
    cluster = Cluster(detector, instrument, IndexingConfig("protein.cell"), nodes)
    write_cluster(cluster, folder / "cluster.toml")
    return read_cluster(folder / "cluster.toml")


def serve_store(cluster):
    # Without agents in its cluster, the store does not wait for one to vouch for it.
    alone = replace(cluster, node=tuple(cluster.nodes("store")))
    uvloop.run(store_node.run(host_in(alone, "store0"), alone, alone.node[0]))


@contextmanager
def helpers(cluster, *calls):
    """Run the store, and each (function, *arguments), in a process of its own. Gives the store's process id."""
    processes = [Process(target=call[0], args=call[1:]) for call in ((serve_store, cluster), *calls)]
    for process in processes:
        process.start()
    try:
        yield processes[0].pid
    finally:
        for process in processes:
            process.kill()
            process.join()


class Truth:
    """Everything follows from the seed and the frame number. Seven hits in ten can be indexed."""

    def __init__(self, seed, hit_share, rate_hz):
        self.seed, self.hit_share, self.rate_hz = seed, hit_share, rate_hz
        self.reduction = 0  # Frames enter verdicts only if it is that of their epoch.
        self.peaks = np.zeros(1 << 20, PEAK)
        random = np.random.default_rng(seed)
        self.peaks["fs"], self.peaks["ss"] = random.uniform(2, 253, (2, len(self.peaks)))
        self.peaks["intensity"] = random.lognormal(4, 1, len(self.peaks))

    def draw(self, frames):
        key = (np.asarray(frames).astype(np.uint64) + np.uint64(self.seed << 32)) * np.uint64(
            0x9E3779B97F4A7C15
        )
        key = (key ^ (key >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        return (key >> np.uint64(11)) / 2.0**53 / self.share_at(frames)

    def share_at(self, frames):
        return self.hit_share

    def frames(self, frames):
        rows, draw = np.zeros(len(frames), ROW), self.draw(frames)
        rows["frame"], rows["time_s"] = frames, frames / self.rate_hz
        rows["monitor"], rows["photon_ev"], rows["background"], rows["solvent"] = 1, np.nan, 0.5, 2
        rows["flags"], rows["reduction"] = (draw < 1) * RowFlag.HIT.value, self.reduction
        rows["n_found"] = rows["n_peaks"] = (draw < 1) * (20 + frames % 51)
        rows["checksum"] = (draw < 1) * (frames * 2654435761 % 2**32)
        first = int(frames[0]) * 97 % (len(self.peaks) // 2)
        return Records(Kind.FRAMES, 1, rows, self.peaks[first : first + int(rows["n_peaks"].sum())])

    def outcomes(self, hits):
        rows, draw = np.zeros(len(hits), OUTCOME), self.draw(hits)
        indexed = draw < 0.7
        rows["frame"], rows["n_crystals"] = hits, indexed
        rows["status"] = np.where(indexed, Status.INDEXED, Status.FAILED)
        rows["reason"] = ~indexed * Reason.NO_LATTICE.value
        rows["resolution_a"] = np.where(indexed, 1.8 + draw, np.nan)
        crystals = np.zeros(indexed.sum(), CRYSTAL)
        crystals["basis"] = np.diag([79.1, 79.1, 38.0]) * (0.993 + draw[indexed, None, None] / 50)
        crystals["resolution_a"] = rows["resolution_a"][indexed]
        return Records(Kind.OUTCOMES, 1, rows, crystals)

    def check(self, result):
        draw = self.draw(np.arange(result.first_frame, result.end_frame))
        said = (result.edge.coverage.included, result.edge.hits, result.remote.indexed)
        true = (len(draw), int((draw < 1).sum()), int((draw < 0.7).sum()))
        if said != true:
            raise SystemExit(f"Epoch {result.epoch} has included, hits and indexed {said}, not {true}.")
        if any(warning.startswith("reduction:") for warning in result.warnings):
            raise SystemExit(f"The frames of epoch {result.epoch} were left out of the verdicts.")


class Watcher(Published):
    longest_gap_s = 0.0  # Between two commits.

    async def run(self, store, on_head=lambda head: None):
        async with aclosing(store.watch(PREFIX)) as updates:
            heard_at = math.inf
            async for update in updates:
                self.longest_gap_s = max(self.longest_gap_s, time.monotonic() - heard_at)
                heard_at = time.monotonic()
                for key, value in update.entries.items():
                    self.apply(key, value)
                if self.head:
                    on_head(self.head)

    def is_final(self, epoch):
        return epoch in self.results and self.results[epoch].state == "final"


async def stand_in_broker(cluster, ledger, truth, brokers):
    """It has its share of 1,000 slots, and answers each hit after 50 ms."""

    def answer(frames):
        records = truth.outcomes(np.array(frames))
        connection.send(WorkDone(1, [0.01] * len(frames)), records.rows, records.details)

    async def offer():
        while True:
            connection.send(WorkCredit(1000 // brokers, 0.01, 8000 // brokers, 1 << 26, 0.0))
            await asyncio.sleep(0.1)

    host = host_in(cluster, "broker")
    async with (
        session(host, ledger.address, OfferSlots("broker")) as connection,
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(offer())
        while True:
            if isinstance(work := (await connection.receive()).message, Work):
                asyncio.get_running_loop().call_later(0.05, answer, work.frames)


async def until(condition, within_s=120):
    async with asyncio.timeout(within_s):
        while not condition():
            await asyncio.sleep(0.01)


async def wipe(supervisor, cluster, name):
    await supervisor.stop(name, kill=True)
    await asyncio.to_thread(shutil.rmtree, folder_of(cluster, name))
    supervisor.start(name)


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def memory_mb(pid, field="VmRSS"):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1000
