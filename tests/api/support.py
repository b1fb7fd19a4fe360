"""A real store and real API nodes on one background loop, with a scripted ledger and agent beside them."""

import asyncio
import os
import subprocess
import sys
import threading
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from beamloop.api import node as api_node
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control import store_node
from beamloop.control.steering import CommandDecided, SubmitCommand, command_key
from beamloop.control.store import open_store
from beamloop.deploy.layout import free_addresses
from beamloop.errors import Refused, Unreachable
from beamloop.ledger.publishing import published
from beamloop.ledger.queries import messages
from beamloop.model.commands import Decision, Reply
from beamloop.model.glimpse import Glimpse
from beamloop.model.results import Coverage, EdgeResult, Interval, RemoteResult, Result, Verdict
from beamloop.net.calls import Caller, Router
from beamloop.net.health import Health, HealthRequest, answer_health
from beamloop.net.real import RealHost
from beamloop.net.trust.credentials import make_credentials
from beamloop.verdicts.headline import headline


def make_result(version=1, epoch=0, age_s=0.05, **changes):
    coverage = Coverage(100 * version, 100 * version + 50, None)
    rate = Interval(0.2, 0.15, 0.25)
    edge = EdgeResult(coverage, 0, age_s, False, 20 * version, rate)
    remote = RemoteResult(coverage, 10, 2, 0, 5, rate, rate, Interval(2.1, 2.0, 2.2))
    result = Result(version, epoch, "steady", "open", {"jet_um": 0.0}, 1, 0, None, edge, remote, Verdict())
    return msgspec.structs.replace(result, **changes)


def make_verdict(against, hit_rate="undecided", yield_="undecided", resolution="undecided"):
    words = headline(hit_rate, yield_, resolution)
    return Verdict(against, hit_rate, "undecided", yield_, resolution, words)


def writes_for(result, ledger="ledger:1"):
    return {
        published.HEAD_KEY: msgspec.msgpack.encode(published.Head(result.version, result, ledger)),
        published.result_key(result.epoch): msgspec.msgpack.encode(result),
    }


def make_cluster(nodes, folder="."):
    counter = next((node.address for node in nodes if node.role == "agent"), "127.0.0.1:2")
    instrument = InstrumentConfig(counter, counter, knobs={"jet_um": KnobConfig((-200.0, 200.0))})
    return Cluster(
        DetectorConfig("detector.geom", 100.0),
        instrument,
        IndexingConfig("a.cell"),
        tuple(nodes),
        folder=str(folder),
    )


def free_address():
    return next(free_addresses())


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.02)
    return value


@contextmanager
def reserved_cores(count):
    """Yields that many of this thread's cores. Meanwhile the thread, and what it starts, keep to the others, if any."""
    available = os.sched_getaffinity(0)
    reserved = set(sorted(available)[-count:])
    os.sched_setaffinity(0, available - reserved or available)
    try:
        yield reserved
    finally:
        os.sched_setaffinity(0, available)


_DEMO_FOR_TWO_CORES = """
import functools, runpy
from beamloop.sim import demo
demo.demo_scenario = functools.partial(demo.demo_scenario, 2)
runpy.run_module("beamloop", run_name="__main__")
"""


@contextmanager
def demo_process(folder, port, *options, roomy=False):
    """The demo of a machine with two cores, which it fills. A `roomy` one may also use the test's other cores.

    That is for tests of what needs every frame, since a slow host would otherwise make the demo drop some.
    """
    available = os.sched_getaffinity(0)
    program = ["-c", _DEMO_FOR_TWO_CORES] if roomy else ["-m", "beamloop"]
    with (
        reserved_cores(2) as own,
        subprocess.Popen(
            [sys.executable, *program, "demo", "--port", str(port), *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=os.environ | {"TMPDIR": str(folder)},
            preexec_fn=lambda: os.sched_setaffinity(0, available if roomy else own),
        ) as demo,
    ):
        try:
            yield demo
        finally:
            demo.terminate()


def children_of(process):
    lists = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(pid) for listed in lists for pid in listed.read_text().split()]


def read_until(process, words):
    printed = ""
    while words not in printed:
        line = process.stdout.readline()
        assert line, printed
        printed += line


class Beamline:
    """Set `shown` to change what the ledger publishes. Each accepted command opens a transition, then an epoch."""

    def __init__(self, folder, apis=1, secure=False):
        roles = {"store0": "store", "agent0": "agent", "ledger0": "ledger"} | {
            f"api{n}": "api" for n in range(apis)
        }
        self.cluster = make_cluster(
            [Node(*named, address) for named, address in zip(roles.items(), free_addresses(), strict=False)],
            folder,
        )
        self.credentials = make_credentials(folder / "credentials") if secure else None
        self.cluster = msgspec.structs.replace(self.cluster, credentials="credentials" if secure else None)
        self.urls = [f"http{'s' * secure}://{node.address}" for node in self.cluster.nodes("api")]
        self._folder = folder
        self.shown = {"epoch": 0}
        self.publishing = True
        self.received = []
        self.replies = {}
        self.replies_to_lose = 0
        self.version = 0
        self.first_published = 0  # The epochs before it are in the store already.
        self._tasks = {}
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def __enter__(self):
        self._thread.start()
        for node in self.cluster.node:
            self.start(node.name)
        return self

    def __exit__(self, *_):
        for name in reversed(list(self._tasks)):
            self.stop(name)
        self._call(self._end_requests())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def ready(self):
        async def answering(node):
            with closing(
                Caller(RealHost("test", credentials=self.credentials), node.second_address)
            ) as caller:
                while True:
                    with suppress(Unreachable):
                        if (await caller.call(HealthRequest(), Health, timeout_s=5)).ready:
                            return
                    await asyncio.sleep(0.02)

        for node in self.cluster.nodes("api"):
            self._call(answering(node))
        return self

    def start(self, name):
        node = self.cluster.named(name)
        run = {"store": store_node.run, "api": api_node.run, "agent": self._agent, "ledger": self._ledger}[
            node.role
        ]

        async def begin():
            host = RealHost(name, self._folder / name, self.credentials)
            self._tasks[name] = asyncio.create_task(run(host, self.cluster, node))

        self._call(begin())

    def stop(self, name):
        async def end(task):
            task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                task.result()

        self._call(end(self._tasks.pop(name)))

    async def _end_requests(self):
        """They die with a real API's process. Left in a closed loop, they would raise within some later test."""
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _call(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(30)

    async def _ledger(self, host, cluster, node):
        async def compare(query, _):
            return messages.CompareAnswer(make_verdict(query.against, yield_="worse"))

        async def glimpse(*_):
            return messages.GlimpseAnswer(Glimpse(1000, 0.42, 0.31, 100, 0.1))

        router = Router()
        router.call(messages.CompareQuery, compare)
        router.call(messages.GlimpseQuery, glimpse)
        answer_health(router, lambda: Health(gauges={"rows_total": 7}, alarms=("disk: nearly full",)))
        written = self.first_published - 1
        with closing(open_store(host, cluster)) as store:
            async with host.listen(node.address, router):
                while True:
                    await asyncio.sleep(0.03)
                    if not self.publishing:
                        continue
                    self.version += 1
                    result = make_result(self.version, **self.shown)
                    writes = {}
                    for skipped in range(written + 1, result.epoch):
                        kind = "transition" if skipped % 2 else "steady"
                        writes |= writes_for(make_result(self.version, skipped, kind=kind, state="final"))
                    try:
                        await store.commit({}, writes | writes_for(result, node.address))
                        written = result.epoch
                    except Unreachable:
                        pass

    async def _agent(self, host, cluster, node):
        async def commit(command, reply):
            state = "settled" if reply.status == "accepted" else "rejected"
            decision = msgspec.json.encode(Decision(len(self.replies), command, "", reply, state))
            with closing(open_store(host, cluster)) as store, suppress(Unreachable):
                await store.commit({}, {command_key(command.id): decision})

        commits = {}

        async def decide(request, _):
            command = request.command
            # The API asks again by itself if the store is slow. That is not the client's doing.
            if command.id not in commits or commits[command.id].done():
                self.received.append(request)
            if command.id not in self.replies:
                reply = self.replies[command.id] = self._decide(command)
                commits[command.id] = asyncio.create_task(commit(command, reply))
            if command.id in commits:
                await asyncio.shield(commits[command.id])
            if self.replies_to_lose:
                self.replies_to_lose -= 1
                raise Refused("The reply was lost.")
            return CommandDecided(self.replies[command.id])

        router = Router()
        router.call(SubmitCommand, decide)
        answer_health(router, Health)
        async with host.listen(node.address, router):
            await asyncio.Event().wait()

    def _decide(self, command):
        epoch = self.shown["epoch"]
        if command.epoch != epoch:
            return Reply("rejected", command.id, reason=f"Epoch {command.epoch} is outdated.", epoch=epoch)
        verdict = make_verdict(epoch, hit_rate="better", yield_="better")
        self.shown = {"epoch": epoch + 2, "setting": command.set or {"jet_um": 1.0}, "verdict": verdict}
        return Reply("accepted", command.id, order=epoch // 2 + 1)
