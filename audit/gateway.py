"""Serves the counter and the motors on a thread and event loop of their own, away from the lanes and clients."""

import asyncio
import contextlib
import sys
import threading
import time

from beamloop.config.file import read_cluster
from beamloop.control.instrument import serve_counter, serve_knobs
from beamloop.net.access import host_in
from beamloop.net.calls import Router

# After each system call the gateway waits this long for a busy thread to give way. Python's default is 5 ms.
SWITCH_S = 0.0005
TICK_S = 0.005


class Gateway:
    def __init__(self, site, counter, motors):
        self._site, self._counter, self._motors = site, counter, motors
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._loop, self._listening = self._runner.get_loop(), contextlib.AsyncExitStack()
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thawed_t = 0.0
        self.restarts, self.delays = [], []

    async def __aenter__(self):
        sys.setswitchinterval(SWITCH_S)
        self._thread.start()
        await self.on_own_loop(self._open())
        return self

    async def __aexit__(self, *error):
        await self.on_own_loop(self._listening.aclose())
        self._loop.call_soon_threadsafe(self._loop.stop)
        await asyncio.to_thread(self._thread.join)

    async def on_own_loop(self, coroutine):
        if asyncio.get_running_loop() is self._loop:
            await coroutine
        else:
            await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self._loop))

    async def reopen(self, after_s):
        """The detector and the motors carry on, and all that the library kept is forgotten."""
        await self.on_own_loop(self._reopen(after_s))

    async def record_delays(self):
        """Notes when a timer was due and when it ran, if over a tick late. Time spent frozen is no delay."""
        await self.on_own_loop(self._tick())

    @contextlib.contextmanager
    def frozen(self):
        """The gateway's loop stands still for the whole block."""
        still, thawed = threading.Event(), threading.Event()

        def stand_still():
            still.set()
            thawed.wait()

        self._loop.call_soon_threadsafe(stand_still)
        try:
            still.wait()
            yield
        finally:
            self._thawed_t = time.monotonic()
            thawed.set()

    def _serve(self):
        with self._runner:
            self._loop.run_forever()

    async def _open(self):
        settings, router = read_cluster(self._site.file), Router()
        serve_counter(router, self._counter.series, self._counter.assign)
        serve_knobs(router, self._motors)
        host = host_in(settings, "gateway")
        await self._listening.enter_async_context(host.listen(settings.instrument.counter, router))

    async def _reopen(self, after_s):
        await self._listening.aclose()
        await asyncio.sleep(after_s)
        self.restarts.append(time.monotonic())
        await self._open()

    async def _tick(self):
        while True:
            due_t = time.monotonic() + TICK_S
            await asyncio.sleep(TICK_S)
            due_t, woken_t = max(due_t, self._thawed_t), time.monotonic()
            if woken_t - due_t > TICK_S:
                self.delays.append([due_t, woken_t])
