"""A ledger's process in which each step of the event loop is timed, and a way to give it only part of a core."""

import asyncio
import gc
import os
import signal
import time
from collections.abc import Coroutine
from contextlib import suppress
from pathlib import Path

from beamloop.config.file import read_cluster
from beamloop.deploy.process import run_process, tune_for
from beamloop.ledger import node as ledger
from beamloop.net.access import host_in

NOTED_FROM_S = 0.002
TURN_S = 0.02  # In each, the ledger is stopped once.
HUTCH_HIT_S = 0.001


class _TimedSteps(Coroutine):
    """A task's coroutine. A step is what it does between two waits."""

    def __init__(self, coroutine, note):
        self._coroutine, self._note = coroutine, note

    def send(self, value):
        return self._step(self._coroutine.send, value)

    def throw(self, *error):
        return self._step(self._coroutine.throw, *error)

    def close(self):
        self._coroutine.close()

    def __await__(self):
        return self._coroutine.__await__()

    def _step(self, method, *arguments):
        began = time.thread_time()
        try:
            return method(*arguments)
        finally:
            if (took_s := time.thread_time() - began) > NOTED_FROM_S:
                self._note(took_s, self._where())

    def _where(self):
        """The innermost of the product's functions in which the task now waits."""
        name, waiting = self._coroutine.__qualname__, self._coroutine
        while frame := getattr(waiting, "cr_frame", None):
            if "beamloop/ledger" in frame.f_code.co_filename:
                name = waiting.__qualname__
            waiting = waiting.cr_await
        return name


class _HutchIndexer:
    """Made-up peaks have no lattice, so this looks the answer up. Like the real one, it takes hits in turn."""

    def __init__(self, truth):
        self._truth, self._free_at = truth, 0.0

    async def prepare(self):
        """There is nothing to load."""

    async def index(self, hit):
        return (await self.index_all([hit]))[0]

    async def index_all(self, hits):
        self._free_at = max(self._free_at, time.monotonic()) + HUTCH_HIT_S * len(hits)
        await asyncio.sleep(self._free_at - time.monotonic())
        return [self._truth.crystals(hit.frame) for hit in hits]


def serve_ledger(cluster_file, truth, steps_file):
    """Each long step, and each long collection of garbage, becomes a line: when, how long, and what it was."""
    cluster, collecting_since = read_cluster(cluster_file), [0.0]
    node, steps = cluster.nodes("ledger")[0], steps_file.open("a", buffering=1)

    def note(took_s, name):
        steps.write(f"{time.monotonic()} {took_s} {name}\n")

    def on_collection(phase, _):
        if phase == "start":
            collecting_since[0] = time.thread_time()
        elif (took_s := time.thread_time() - collecting_since[0]) > NOTED_FROM_S:
            note(took_s, "garbage")

    async def run():
        asyncio.get_running_loop().set_task_factory(
            lambda loop, coroutine, **more: asyncio.Task(_TimedSteps(coroutine, note), loop=loop, **more)
        )
        gc.callbacks.append(on_collection)
        await ledger.run(host_in(cluster, node.name), cluster, node, engine=_HutchIndexer(truth))

    tune_for("ledger")
    run_process(node.name, run)


def read_steps(steps_file):
    lines = (line.split() for line in steps_file.read_text().splitlines())
    return [(float(at), float(took_s), name) for at, took_s, name in lines]


def family_of(pid):
    """The process and all its descendants."""
    pids = [pid]
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            pids += [each for child in listing.read_text().split() for each in family_of(int(child))]
    return pids


def ration(pid, core, share, until, children_apart):
    """Until this time, the process and its children share one core, and are stopped for all but `share` of it."""

    def rationed():
        return [pid] if children_apart else family_of(pid)

    def send(number):
        for each in pids:
            with suppress(ProcessLookupError):
                os.kill(each, number)

    for each in rationed():
        for thread in Path(f"/proc/{each}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {core})
    began, stopped_s = time.monotonic(), 0.0
    while time.monotonic() < until:
        pids = rationed()
        time.sleep(share * TURN_S)
        # A sleep may end late, so each stop makes up for the ones before it.
        if (
            owed_s := ((stopped_at := time.monotonic()) - began - stopped_s) * (1 / share - 1) - stopped_s
        ) > 0:
            send(signal.SIGSTOP)
            time.sleep(owed_s)
            send(signal.SIGCONT)
            stopped_s += time.monotonic() - stopped_at
