"""For a centre in virtual time: stand-in edge nodes and indexer, and a clock that charges processes their CPU time."""

import asyncio
import gc
import threading
import time
from collections import Counter, defaultdict
from contextlib import contextmanager

import numpy as np

from beamloop.model.records import CRYSTAL, BatchId, Kind, Records
from beamloop.net.calls import Router
from beamloop.sim.virtual.loop import CURRENT
from beamloop.sim.virtual.world import VirtualHost
from beamloop.storage import protocol, tables
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.feed import until_next_delivery_s
from beamloop.storage.streams import new_stream

SAVE_S = 0.002
DELIVER_EVERY_S = 0.02
CHARGE_FROM_S = 0.0005


class EdgeLogs:
    """Each node keeps its own batches and those of the node before it, in memory."""

    def __init__(self, world, nodes, read_s):
        self._read_s = read_s
        self.saved = lambda name, records: None
        self.fetch_calls = self.fetched_hits = 0
        self._nodes = nodes
        self._stored, self._hits = {}, {}
        self._held = [BatchSet() for _ in nodes]
        self._order = [[] for _ in nodes]
        self._streams = [
            {kind: new_stream(world.random, kind, n) for kind in Kind} for n in range(len(nodes))
        ]
        self._written = Counter()

    def save(self, place, records):
        stream = self._streams[place][records.kind]
        name = BatchId(stream, self._written[stream])
        self._written[stream] += 1
        self._stored[name] = b"".join(Batch.of(name, [records]).parts())
        self._hits[name] = np.count_nonzero(records.rows["n_peaks"]) if records.kind == Kind.FRAMES else 0
        for holder in (place, (place + 1) % len(self._nodes)):
            self._held[holder].add(name)
            self._order[holder].append(name)
        self.saved(name, records)
        return name

    async def serve(self, host, place):
        held, order = self._held[place], self._order[place]

        async def save(_, payload):
            await asyncio.sleep(SAVE_S)
            return protocol.BatchSaved(self.save(place, Batch.parse(payload).records()))

        async def fetch(request, _):
            self.fetch_calls += 1
            if found := [name for name in request.batches if name in held]:
                await asyncio.sleep(self._read_s)
            self.fetched_hits += sum(self._hits[name] for name in found)
            return tables.pack_tables([Batch.parse(self._stored[name]) for name in found])

        async def holdings(*_):
            return protocol.Holdings(self._nodes[place].name, held, held, BatchSet(), True)

        async def follow(request, connection):
            sent = 0
            while True:
                names, sent = order[sent:], len(order)
                new = [self._stored[name] for name in names if name not in request.have]
                connection.send(protocol.Followed(self._nodes[place].name, True), *new)
                await connection.drain()
                await asyncio.sleep(
                    until_next_delivery_s(host.unix_time(), max(request.pause_s, DELIVER_EVERY_S))
                )

        router = Router()
        router.call(protocol.SaveBatch, save)
        router.call(tables.FetchTables, fetch)
        router.call(protocol.AskHoldings, holdings)
        router.session(protocol.FollowLog, follow)
        async with host.listen(self._nodes[place].address, router):
            await asyncio.Future()


def batches_of(truth, frames, batch_frames, peaks):
    """The records of these frames, with about `peaks` peaks a hit."""
    rows = truth.frames(frames).rows
    rows["n_found"] = rows["n_peaks"] = (rows["n_peaks"] > 0) * (peaks // 2 + frames % peaks)
    ends = np.cumsum(rows["n_peaks"], dtype=np.int64).tolist()
    for first in range(0, len(rows), batch_frames):
        part = rows[first : first + batch_frames]
        span = slice(ends[first - 1] if first else 0, ends[first + len(part) - 1])
        yield Records(Kind.FRAMES, 1, part, truth.peaks[span])


class SleepingIndexer:
    """Costs are log-normal and fixed by the frame, and a failure takes twice as long. One serves every worker."""

    def __init__(self, truth, mean_cost_s, frames, seed):
        self.busy = self.tries = 0
        self.indexed = truth.draw(np.arange(frames)) < 0.7
        spread = np.random.default_rng(seed).lognormal(-(0.7**2) / 2, 0.7, frames)
        self._cost_s = mean_cost_s / 1.3 * spread * (2 - self.indexed)
        self._crystal = np.array([(np.diag([79.1, 79.1, 38.0]), 2.0, 20)], CRYSTAL)

    async def prepare(self):
        pass

    async def index(self, hit):
        self.busy, self.tries = self.busy + 1, self.tries + 1
        try:
            await asyncio.sleep(float(self._cost_s[hit.frame]))
        finally:
            self.busy -= 1
        return self._crystal[: int(self.indexed[hit.frame])]


class CpuClock:
    """Holds up each charged process for as long as its callbacks really took.

    Threads have cores of their own. Garbage collection is left out, since all processes share one heap here.
    """

    def __init__(self, world, charged, slowdown):
        self.cpu_s, self.longest_s = defaultdict(float), defaultdict(float)
        self.profiler, self.profiled = None, ""
        self._world, self._charged, self._slowdown = world, charged, slowdown
        self._owed_s = defaultdict(float)
        self._uncharged_s = 0.0

    @contextmanager
    def charging(self):
        run, offload = asyncio.Handle._run, VirtualHost.offload

        def timed_run(handle):
            process = handle._context.get(CURRENT)
            hosts = self._world.hosts
            name = next((it for it in self._charged if it in hosts and hosts[it].process is process), None)
            if name is None:
                return run(handle)
            began, self._uncharged_s = time.thread_time(), 0.0
            self.profiler.runcall(run, handle) if name == self.profiled else run(handle)
            return self._charge(name, process, time.thread_time() - began - self._uncharged_s)

        def timed_offload(host, function, *arguments):
            def in_thread():
                began = time.thread_time() - self._uncharged_s
                try:
                    return function(*arguments)
                finally:
                    self._uncharged_s = time.thread_time() - began

            return offload(host, in_thread)

        def collecting(phase, _):
            if threading.current_thread() is threading.main_thread():
                self._uncharged_s += time.thread_time() * (1 if phase == "stop" else -1)

        gc.set_threshold(200_000, 20, 100)
        gc.callbacks.append(collecting)
        asyncio.Handle._run, VirtualHost.offload = timed_run, timed_offload
        try:
            yield
        finally:
            gc.callbacks.remove(collecting)
            asyncio.Handle._run, VirtualHost.offload = run, offload

    def charge_to(self, name, took_s):
        """For work within this callback that another process would do."""
        self.cpu_s[name] += took_s
        self._uncharged_s += took_s

    def _charge(self, name, process, took_s):
        self.cpu_s[name] += took_s
        self.longest_s[name] = max(self.longest_s[name], took_s)
        self._owed_s[name] += took_s * self._slowdown
        if self._owed_s[name] > CHARGE_FROM_S:
            process.paused, loop = True, self._world.loop
            loop.call_later(
                self._owed_s.pop(name), loop.release, process, context=self._world.network.outside
            )
