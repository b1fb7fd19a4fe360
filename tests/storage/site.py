"""Edge nodes, archive nodes and lanes in virtual time, with a reducer whose output can be predicted."""

import asyncio
from collections import Counter, defaultdict
from functools import partial

import numpy as np

from beamloop.archive import node as archive
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.errors import InputError
from beamloop.model.records import FRAME_INFO, PEAK, ROW, Kind, Records, RowFlag
from beamloop.sim.virtual import World
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches

SHAPE = (2, 2)


def info_for(first, count):
    info = np.zeros(count, FRAME_INFO)
    info["frame"] = np.arange(first, first + count)
    return info


def pixels_of(frame, size_bytes=200):
    return int(frame).to_bytes(8, "little") * (size_bytes // 8)


class EveryThirdHits:
    def __init__(self, hit_bytes=200, shape=SHAPE):
        self.hit_bytes, self.shape = hit_bytes, shape

    def reduce(self, run, frames, info):
        if frames.shape[1:] != self.shape:
            raise InputError(f"The frames are {frames.shape[1:]}, but the geometry has {self.shape}.")
        rows = np.zeros(len(info), ROW)
        rows["frame"] = info["frame"]
        hit = rows["frame"] % 3 == 0
        rows["flags"], rows["n_peaks"], rows["pixel_bytes"] = (
            hit * RowFlag.HIT.value,
            hit * 2,
            hit * self.hit_bytes,
        )
        peaks = np.zeros(2 * hit.sum(), PEAK)
        peaks["intensity"] = rows["frame"][hit].repeat(2)
        bulk = b"".join(pixels_of(frame, self.hit_bytes) for frame in rows["frame"][hit])
        return Records(Kind.FRAMES, run, rows, peaks, bulk)


def records_for(first, count, run=1):
    return EveryThirdHits().reduce(run, np.zeros((count, *SHAPE)), info_for(first, count))


def cluster_of(nodes):
    return Cluster(DetectorConfig("", 1000), InstrumentConfig(""), IndexingConfig(""), tuple(nodes))


class Site:
    def __init__(
        self, seed=0, edges=3, racks=None, disk_gib=None, hit_bytes=200, archives=0, threads=1, shape=SHAPE
    ):
        self.world = World(seed)
        self.edges = [
            Node(
                f"edge{n}", "edge", f"edge{n}:1", rack=racks and racks[n], threads=threads, disk_gib=disk_gib
            )
            for n in range(edges)
        ]
        self.archives = [Node(f"archive{n}", "archive", f"archive{n}:1") for n in range(archives)]
        self.world.link.remote = {node.name for node in self.archives} | {"broker"}
        self.cluster = cluster_of(self.edges + self.archives)
        self.hit_bytes, self.shape = hit_bytes, shape
        self.lanes = []
        self.offered_at, self.saved_at, self.lost = {}, {}, {}

    async def start(self, lanes=None, window_s=5.0, lane_hosts=None):
        for node in self.edges:
            reducer = EveryThirdHits(self.hit_bytes, self.shape)
            self.world.start(node.name, partial(edge.run, cluster=self.cluster, node=node, reducer=reducer))
        for node in self.archives:
            self.world.start(node.name, partial(archive.run, cluster=self.cluster, node=node))
        for number in range(len(self.edges) if lanes is None else lanes):
            host = self.world.host(lane_hosts[number] if lane_hosts else "detector")
            lane = Lane(host, self.edges, number, window_s, on_saved=self._saved, on_lost=self._lost)
            self.lanes.append(lane)
            host.spawn(lane.run())
        await asyncio.sleep(1)

    async def beam(self, seconds, blocks_per_s=50, frames=4):
        pixels = np.zeros((frames, *self.shape), np.uint16)
        for _ in range(round(seconds * blocks_per_s)):
            first = len(self.offered_at)
            self.offered_at.update(dict.fromkeys(range(first, first + frames), self.world.now()))
            lane = self.lanes[first // frames % len(self.lanes)]
            lane.offer(1, info_for(first, frames), pixels)
            await asyncio.sleep(1 / blocks_per_s)

    async def flush(self):
        for lane in self.lanes:
            await lane.flush()

    def slowest_s(self):
        return max(at - self.offered_at[frame] for frame, at in self.saved_at.items())

    def batches_on(self, name):
        for file, data in self.world.disks[name].snapshot().items():
            if file.endswith(SEGMENT_SUFFIX):
                yield from (batch for _, batch in intact_batches(data))

    def holders(self, nodes=None, whole=True):
        """The nodes on whose disks each frame lies intact."""
        holders = defaultdict(set)
        for node in nodes or self.edges:
            for batch in self.batches_on(node.name):
                if batch.header.kind == Kind.FRAMES and (batch.header.whole or not whole):
                    records = batch.records()
                    frames = records.rows["frame"].tolist()
                    if batch.header.whole:
                        assert records.bulk == b"".join(
                            pixels_of(n, self.hit_bytes) for n in frames if n % 3 == 0
                        )
                    for frame in frames:
                        holders[frame].add(node.name)
        return holders

    def fewest_copies(self, nodes=None, whole=True):
        holders = self.holders(nodes, whole)
        return min(len(holders[frame]) for frame in self.saved_at)

    def times_stored(self):
        batches = (batch for node in self.edges for batch in self.batches_on(node.name))
        return Counter(frame for batch in batches for frame in batch.records().rows["frame"].tolist())

    def _saved(self, run, info):
        for frame in info["frame"].tolist():
            assert frame not in self.saved_at and frame not in self.lost
            self.saved_at[frame] = self.world.now()

    def _lost(self, run, info, reason):
        for frame in info["frame"].tolist():
            assert frame not in self.saved_at and frame not in self.lost
            self.lost[frame] = reason
