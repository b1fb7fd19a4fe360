"""Lanes and edge nodes in virtual time, where the lanes' processors, the nodes' or the disks limit the rate."""

import asyncio
import math
from functools import partial
from unittest.mock import AsyncMock, patch

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.edge.sending import outbox
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.send_order import SendOrder
from beamloop.model.records import PEAK, ROW, Kind, Records, RowFlag
from beamloop.sim.seeded.standins import GEOMETRY, GeometryReducer, reducer_for_lane
from beamloop.sim.virtual import World
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from beamloop.storage.writer import Writer
from tests.storage.site import Site, info_for

RATE_HZ, SLICE_FRAMES, TRAIN_FRAMES = 4000, 200, 400
HIT_BYTES, HIT_COST = 3000, 4  # A hit takes a processor as long as this many blanks.
BOTTLENECKS = ("lanes", "nodes", "disks")
TO_VIEWER_S = 0.1  # Allowed for counting and publishing.


def noting_rows(rows_saved_s, clock):
    """A patch that notes, by frame, when a row that went ahead first had two copies."""
    save = Writer.save

    async def noted(writer, pieces, **how):
        batch = await save(writer, pieces, **how)
        for piece in pieces if pieces[0].kind == Kind.ROWS else ():
            np.minimum.at(rows_saved_s, piece.rows["frame"], clock())
        return batch

    return patch.object(Writer, "save", noted)


class Overload:
    """Three lanes of unequal shares. The bottleneck manages `speed(t)` times what the detector gives.

    These nodes reduce in no time. So that the lanes can be the bottleneck, they then count as having large blocks and
    nodes on their own machine, unless `MAY_GO_RAW`.
    """

    MAY_GO_RAW, DECLARED_HZ = False, RATE_HZ

    def __init__(self, bottleneck, speed, seconds, seed=0, rich_factor=1.0, block_frames=16, **lane_options):
        self.world, self._bottleneck, self._speed = World(seed), bottleneck, speed
        self._began, self._lane_options = math.inf, lane_options
        self._block_frames = block_frames
        chance, self.frames = np.random.default_rng(seed), np.arange(round(seconds * RATE_HZ))
        rich = self.frames % TRAIN_FRAMES < TRAIN_FRAMES // 4
        self.hit = chance.random(len(self.frames)) < np.where(rich, 0.1 * rich_factor, 0.1)
        self._lane_of = chance.choice(3, len(self.frames) // self._block_frames, p=[0.4, 0.33, 0.27])
        self.saved_s, self.rows_saved_s = np.full((2, len(self.frames)), math.inf)
        self.lost, self.reduced, self.reduced_in_lane = np.zeros((3, len(self.frames)), bool)
        self.nodes = [Node(f"edge{n}", "edge", f"edge{n}:1", threads=1) for n in range(3)]
        self.lanes = []
        with (
            patch.object(outbox, "SMALL_BLOCK_BYTES", 0),
            noting_rows(self.rows_saved_s, lambda: self.world.now() - self._began),
        ):
            self.world.run(self._story())

    @property
    def counted_s(self):
        """When each frame was acknowledged, or its row had two copies if that was sooner."""
        return np.minimum(self.saved_s, self.rows_saved_s)

    def saved_share(self, first_s, end_s):
        """Acknowledged in this time, over captured in it."""
        return ((first_s <= self.saved_s) & (self.saved_s < end_s)).sum() / (end_s - first_s) / RATE_HZ

    def ages_s(self):
        """Every 10 ms, of the newest slice's length of frames of which most have reached a viewer."""
        runs = np.lib.stride_tricks.sliding_window_view(self.counted_s, SLICE_FRAMES)[::8]
        seen_s = np.sort(runs, axis=1)[:, SLICE_FRAMES // 2] + TO_VIEWER_S
        middle_s = (8 * np.arange(len(runs)) + SLICE_FRAMES // 2) / RATE_HZ
        times = np.arange(1, len(self.frames) / RATE_HZ, 0.01)
        return np.array([t - middle_s[seen_s <= t].max(initial=0) for t in times])

    def delays_s(self, first_s):
        return (self.saved_s - self.frames / RATE_HZ)[round(first_s * RATE_HZ) :]

    def stored(self):
        stored = np.zeros(len(self.frames), bool)
        for node in self.nodes:
            for name, data in self.world.disks[node.name].snapshot().items():
                for _, batch in intact_batches(data) if name.endswith(SEGMENT_SUFFIX) else ():
                    if batch.header.kind == Kind.FRAMES:
                        stored[batch.records().rows["frame"]] = True
        return stored

    def _cost_s(self, share):
        """Of this share of the work that a second of beam gives one of the three."""
        return float(share) / max(self._speed(self.world.now() - self._began), 0.02)

    def _processor_s(self, hit):
        return self._cost_s(
            3 * (1 + (HIT_COST - 1) * hit).sum() / (1 + (HIT_COST - 1) * self.hit.mean()) / RATE_HZ
        )

    def _reducer(self, reducer, disk=None):
        def reduce(run, _, info):
            hit, rows = self.hit[info["frame"]], np.zeros(len(info), ROW)
            self.reduced[info["frame"]], self.reduced_in_lane[info["frame"]] = True, disk is not None
            rows["frame"], rows["flags"], rows["pixel_bytes"] = (
                info["frame"],
                hit * RowFlag.HIT.value,
                hit * HIT_BYTES,
            )
            if disk and self._bottleneck == "lanes":
                disk.busy_s += self._processor_s(hit)
            return Records(Kind.FRAMES, run, rows, np.zeros(0, PEAK), bytes(HIT_BYTES * hit.sum()))

        reducer.reduce = reduce
        return reducer

    def _slow_disk(self, disk):
        append, sync, unsynced = disk.append, disk.sync, []

        def counted(name, *parts):
            unsynced.append(sum(memoryview(part).nbytes for part in parts) * (self._began < math.inf))
            append(name, *parts)

        def timed(name):
            # Each disk takes its own third and as much for a partner.
            bytes_s = 2 / 3 * RATE_HZ * (self.hit.mean() * HIT_BYTES + ROW.itemsize + 12)
            disk.busy_s += self._cost_s(sum(unsynced) / bytes_s)
            unsynced.clear()
            sync(name)

        disk.append, disk.sync = counted, timed

    def _slow_intake(self, address, work):
        """One thread reduces what all connections bring."""
        listener, turn = self.world.listeners[address], asyncio.Lock()

        async def handler(connection):
            receive = connection.receive

            async def slowly():
                packet = await receive()
                if records := getattr(packet.message, "records", None):
                    async with turn:
                        await work(records.rows["frame"])
                return packet

            connection.receive = slowly
            await listener.handler(connection)

        self.world.listeners[address] = listener._replace(handler=handler)

    def _prepare(self, node):
        if self._bottleneck == "disks":
            self._slow_disk(self.world.disks[node.name])
        if self._bottleneck == "nodes":
            self._slow_intake(
                node.second_address, lambda frames: asyncio.sleep(self._processor_s(self.hit[frames]))
            )

    def _pixels(self):
        return np.zeros((self._block_frames, 16, 16), np.uint16)

    def _at_first_frame(self):
        """For subclasses."""

    async def _story(self):
        world = self.world
        cluster = Cluster(
            DetectorConfig("", self.DECLARED_HZ), InstrumentConfig(""), IndexingConfig(""), tuple(self.nodes)
        )
        for node in self.nodes:
            reducer = self._reducer(GeometryReducer(world.random, GEOMETRY))
            world.start(node.name, partial(edge.run, cluster=cluster, node=node, reducer=reducer))
        await asyncio.sleep(1)
        for number, node in enumerate(self.nodes):
            self._prepare(node)
            host = world.host(f"lane{number}")
            if self._bottleneck == "lanes" and not self.MAY_GO_RAW:
                host.is_local = AsyncMock(return_value=True)
            lane = Lane(
                host,
                self.nodes,
                number,
                on_saved=lambda _, info: self.saved_s.put(info["frame"], world.now() - self._began),
                on_lost=lambda _, info, reason: self.lost.put(info["frame"], True),
                build=lambda it, disk=host.disk: self._reducer(reducer_for_lane(world.random, it), disk),
                **{"threads": int(self._bottleneck != "nodes")} | self._lane_options,
            )
            self.lanes.append(lane)
            host.spawn(lane.run())
        await asyncio.sleep(1)
        self._at_first_frame()
        self._began, pixels = world.now(), self._pixels()
        for block, number in enumerate(self._lane_of):
            await asyncio.sleep(self._began + (block + 1) * self._block_frames / RATE_HZ - world.now())
            self.lanes[number].offer(1, info_for(block * self._block_frames, self._block_frames), pixels)
        for lane in self.lanes:
            await lane.flush()


def kept_of_rich_trains(times, hit_cost, hit_prob=0.1, seconds=60):
    """The hit rate of the frames that a lane keeps, over the true one. A train's first quarter is four times richer."""
    chance = np.where(np.arange(1000 * seconds) % 100 < 25, 4 * hit_prob, hit_prob)
    cost = 1 + (hit_cost - 1) * chance
    backlog, kept, allowance = SendOrder(5.0, 1000), np.zeros(len(chance), bool), 0.0
    for frame in range(len(chance)):
        now = frame / 1000
        backlog.add(Block(frame, 1, info_for(frame, 1), None, 0, now))
        while now - backlog.oldest.offered_at > 5.0:
            backlog.discard(backlog.oldest.ticket)
            backlog.lost(now)
        if (allowance := allowance + cost.mean() / times) > 0:
            kept[ticket := backlog.take(now).ticket] = True
            allowance -= cost[ticket]
            backlog.done(now)
    steady = slice(20_000, -5000)
    return chance[steady][kept[steady]].mean() / chance.mean()


def with_slow_syncs(sync_s, seed=0):
    """The site, after 6 s of raw frames in which every disk had ample bandwidth and took this long to sync."""
    site = Site(seed)

    async def story():
        await site.start()
        for node in site.edges:
            site.world.disks[node.name].sync_s = sync_s
        await site.beam(6, blocks_per_s=400, frames=1)
        await site.flush()

    site.world.run(story())
    return site
