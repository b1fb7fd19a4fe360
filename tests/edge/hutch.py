"""Four edge machines with a lane each, and an archive, in virtual time. Each machine's link is narrow both ways.

Frames go to the lanes in runs of 32, at random, so a short stretch of them falls on only two or three.
"""

import asyncio
import math
from collections import Counter, defaultdict, deque
from functools import partial
from unittest.mock import patch

import numpy as np

from beamloop.archive import node as archive
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.edge import node as edge
from beamloop.edge.lane import Lane
from beamloop.model.records import PEAK, ROW, Kind, Records, RowFlag
from beamloop.sim.seeded.standins import GEOMETRY, GeometryReducer, reducer_for_lane
from beamloop.sim.virtual import World
from beamloop.sim.virtual.network import VirtualConnection
from tests.edge.overload import noting_rows
from tests.storage.site import info_for

MACHINES, RATE_HZ, SLICE_FRAMES, RUN_FRAMES, BLOCK_FRAMES = 4, 2500, 125, 32, 8
CALM, SURGE = 0.02, 0.6  # The share of hits.
TO_VIEWER_S = 0.15  # Allowed for counting and publishing.
STEP_S, QUEUE_S, SMALL_BYTES = 0.004, 0.015, 1500


def machine_of(host):
    return int(host[-1]) if host.startswith(("edge", "lane")) else None


class Links:
    """Connections share each link evenly, as with TCP. A small packet waits only for the switch's queue."""

    def __init__(self, world, bytes_per_s):
        self.bytes_per_s = dict.fromkeys(range(MACHINES), bytes_per_s) | {None: math.inf}
        self._world, self._queues, self._launch = world, defaultdict(deque), VirtualConnection._launch
        self._users = Counter()

    def launch(self, connection, data):
        up, down = ends = self._ends(connection)
        small = len(data or b"") < SMALL_BYTES and connection not in self._queues
        if up[1] == down[1] or (small and not any(self._users[end] for end in ends)):
            self._launch(connection, data)
        else:
            self._queues[connection].append([self._world.now() + QUEUE_S * small, len(data or b""), data])

    async def run(self):
        while True:
            await asyncio.sleep(STEP_S)
            large = (
                it
                for it, queue in self._queues.items()
                if queue[-1][1] > SMALL_BYTES or queue[0][1] > SMALL_BYTES
            )
            self._users = Counter(end for it in large for end in self._ends(it) if end[1] is not None)
            for connection, queue in list(self._queues.items()):
                shares = (
                    self.bytes_per_s[end[1]] / max(self._users[end], 1) for end in self._ends(connection)
                )
                left = STEP_S * min(shares)
                while queue and left > 0 and queue[0][0] <= self._world.now():
                    queue[0][1], left = queue[0][1] - left, left - queue[0][1]
                    if left >= 0:
                        self._launch(connection, queue.popleft()[2])
                if not queue:
                    del self._queues[connection]

    @staticmethod
    def _ends(connection):
        return ("up", machine_of(connection.host)), ("down", machine_of(connection.peer.host))


class Hutch:
    """A surge from `surge_s` to `calm_s` that is `times` what the links carry."""

    def __init__(self, times, surge_s, calm_s, end_s, seed=0, hit_bytes=30_000, prepare=lambda hutch: None):
        self.world, self._hit_bytes, self._began = World(seed), hit_bytes, math.inf
        self.taken_s, chance = np.arange(round(end_s * RATE_HZ)) / RATE_HZ, np.random.default_rng(seed)
        self.surging = (surge_s <= self.taken_s) & (self.taken_s < calm_s)
        self.hit = chance.random(len(self.taken_s)) < np.where(self.surging, SURGE, CALM)
        self.lane_of = chance.integers(MACHINES, size=len(self.taken_s) // RUN_FRAMES + 1)
        self.saved_s, self.rows_saved_s = np.full((2, len(self.taken_s)), math.inf)
        self.links = Links(self.world, RATE_HZ * SURGE * hit_bytes / MACHINES / times)
        prepare(self)
        with (
            patch.object(VirtualConnection, "_launch", lambda *both: self.links.launch(*both)),
            noting_rows(self.rows_saved_s, lambda: self.world.now() - self._began),
        ):
            self.world.run(self._story())

    @property
    def counted_s(self):
        """When each frame was acknowledged, or its row had two copies if that was sooner."""
        return np.minimum(self.saved_s, self.rows_saved_s)

    def ages_s(self):
        """Every 10 ms from 1 s on, of the newest slice's length of frames of which most have reached a viewer."""
        runs = np.lib.stride_tricks.sliding_window_view(self.counted_s, SLICE_FRAMES)[::4]
        seen_s = np.sort(runs, axis=1)[:, SLICE_FRAMES // 2] + TO_VIEWER_S
        middle_s = self.taken_s[4 * np.arange(len(runs)) + SLICE_FRAMES // 2]
        return np.array(
            [t - middle_s[seen_s <= t].max(initial=0) for t in np.arange(1, self.taken_s[-1], 0.01)]
        )

    def prompt_share(self, first_s):
        return ((self.saved_s - self.taken_s)[self.taken_s >= first_s] < 1).mean()

    def hits_saved_per_s(self, first_s, end_s):
        return (self.hit & (first_s <= self.saved_s) & (self.saved_s < end_s)).sum() / (end_s - first_s)

    def _stand_in(self, reducer):
        def reduce(run, _, info):
            rows, hit = np.zeros(len(info), ROW), self.hit[info["frame"]]
            rows["frame"], rows["flags"] = info["frame"], hit * RowFlag.HIT.value
            rows["pixel_bytes"] = hit * self._hit_bytes
            return Records(Kind.FRAMES, run, rows, np.zeros(0, PEAK), bytes(self._hit_bytes * hit.sum()))

        reducer.reduce = reduce
        return reducer

    def _lane(self, edges, number):
        async def is_local(address):
            return address == edges[number].second_address

        (host := self.world.host(f"lane{number}")).is_local = is_local
        lane = Lane(
            host,
            edges,
            number,
            1.0,
            on_saved=lambda _, info: self.saved_s.put(info["frame"], self.world.now() - self._began),
            on_lost=lambda *_: None,
            build=lambda setup: self._stand_in(reducer_for_lane(self.world.random, setup)),
        )
        host.spawn(lane.run())
        return lane

    async def _story(self):
        world = self.world
        edges = [Node(f"edge{n}", "edge", f"edge{n}:1", threads=1) for n in range(MACHINES)]
        archives = [Node(f"archive{n}", "archive", f"archive{n}:1") for n in range(2)]
        cluster = Cluster(
            DetectorConfig("", RATE_HZ), InstrumentConfig(""), IndexingConfig(""), (*edges, *archives)
        )
        world.host("switch").spawn(self.links.run())
        for node in edges:
            reducer = self._stand_in(GeometryReducer(world.random, GEOMETRY))
            world.start(node.name, partial(edge.run, cluster=cluster, node=node, reducer=reducer))
        for node in archives:
            world.start(node.name, partial(archive.run, cluster=cluster, node=node))
        await asyncio.sleep(1)
        lanes = [self._lane(edges, number) for number in range(MACHINES)]
        await asyncio.sleep(1)
        self._began, pixels = world.now(), np.zeros((BLOCK_FRAMES, 16, 16), np.uint16)
        for first in range(0, len(self.taken_s) - BLOCK_FRAMES + 1, BLOCK_FRAMES):
            await asyncio.sleep(self._began + (first + BLOCK_FRAMES) / RATE_HZ - world.now())
            lanes[self.lane_of[first // RUN_FRAMES]].offer(1, info_for(first, BLOCK_FRAMES), pixels)
        await asyncio.sleep(1)
