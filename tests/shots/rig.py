"""A cluster of real processes, and a sender that gives simulated frames their own values, as a beamline's would."""

import asyncio
import subprocess
import sys
import threading
from contextlib import AsyncExitStack, suppress

import numpy as np
from msgspec.structs import replace

from beamloop.adapters.replay.run import new_series
from beamloop.api.client.client import connect
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.instrument import InstrumentConfig
from beamloop.config.tags import TagsConfig
from beamloop.control.instrument import serve_counter
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.edge.loans import Loan
from beamloop.errors import BeamloopError
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth, frame_info
from beamloop.sim.site import Secrets, write_site
from tests.api.support import wait_until


class Rig:
    """The scenario's tags stay the simulator's secret. They stand for what really differs between shots."""

    def __init__(self, folder, scenario, values, delivery="jet", tags=None, **counts):
        self.folder, self.truth, addresses = folder, Truth(scenario), free_addresses()
        self.camera, self.lost = Camera(self.truth, 16 << 20), []
        self.cluster_file = write_site(
            folder, Secrets(scenario), local_nodes(counts, addresses), next(addresses)
        )
        written = read_cluster(self.cluster_file)
        self.cluster = replace(
            written,
            detector=replace(written.detector, resend_window_s=60.0),
            instrument=InstrumentConfig(written.instrument.counter, counter_lag_s=0.0, delivery=delivery),
            indexing=replace(written.indexing, at_hutch=False),
            tags=tags or TagsConfig(),
            values=values,
        )
        write_cluster(self.cluster, self.cluster_file)
        self.url = f"http://{self.cluster.nodes('api')[0].address}"
        self.client, self.series = connect(self.url), new_series()
        self._loop, self._stack = asyncio.new_event_loop(), AsyncExitStack()
        self._thread = threading.Thread(target=self._loop.run_forever)

    def __enter__(self):
        self._thread.start()
        self._stack.enter_context(self.client)
        started, self._ended = threading.Event(), asyncio.Event()
        self._running = asyncio.run_coroutine_threadsafe(self._run(started), self._loop)
        self._running.add_done_callback(lambda _: started.set())
        started.wait()
        if self._running.done():
            self.__exit__()
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._ended.set)
        try:
            self._running.result()
        finally:
            self.call(self._loop.shutdown_default_executor())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    def send(self, frames, values, block=64, tags=None):
        """`frames` are rows of the truth, and `values` columns beside them. Returns once all are acknowledged."""
        self.call(self._send(frames, values, block, tags))
        assert not self.lost

    @staticmethod
    def command(*arguments):
        return [sys.executable, "-m", "beamloop", *map(str, arguments)]

    def run(self, *arguments):
        """What this `beamloop` command prints."""
        done = subprocess.run(
            self.command(*arguments), cwd=self.folder, capture_output=True, text=True, check=False
        )
        assert not done.returncode, done.stderr
        return done.stdout

    def kill(self, name):
        self.call(self.supervisor.stop(name, kill=True))

    def start(self, name):
        self._loop.call_soon_threadsafe(self.supervisor.start, name)

    def settled(self):
        """The result, once it counts all that was sent, and every hit is refined."""

        def result():
            with suppress(BeamloopError):
                it = self.client.epoch(0)
                is_whole = it.edge.coverage.included == self.series.captured
                return is_whole and it.remote.hits_refined == it.edge.hits and it

        return wait_until(result, 120)

    def call(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _run(self, started):
        def assign(_, run):
            self.series = replace(self.series, run=run)

        serve_counter(router := Router(), lambda: [self.series], assign)
        host = host_in(self.cluster, "sender")
        async with self._stack as stack:
            await stack.enter_async_context(host.listen(self.cluster.instrument.counter, router))
            self.supervisor = await stack.enter_async_context(Supervisor(self.cluster_file))
            self.supervisor.start_all()
            await asyncio.to_thread(self.camera.warm_up)
            await self.supervisor.wait_ready()
            while self.series.run is None:
                await asyncio.sleep(0.05)
            lane = Lane(host, self.cluster.nodes("edge"), 0, 60.0, on_lost=lambda *it: self.lost.append(it))
            self.lane = await stack.enter_async_context(lane)
            await lane.ready()
            started.set()
            await self._ended.wait()

    async def _send(self, frames, values, block, tags):
        for first in range(0, len(frames), block):
            some = frames[own := slice(first, first + block)]
            pixels = await asyncio.to_thread(self.camera.render, some)
            self.series = replace(self.series, captured=max(self.series.captured, int(some["frame"][-1]) + 1))
            its = {name: np.asanyarray(column)[own] for name, column in values.items()}
            its_tags = None if tags is None else tags[own]
            self.lane.offer(self.series.run, frame_info(some), Loan(pixels), values=its, tags=its_tags)
            await self.lane.flush(16)
        await self.lane.flush()
