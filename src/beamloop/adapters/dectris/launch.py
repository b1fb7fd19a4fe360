"""Starts a gateway on this machine: as one process, or with workers if there are cores for them."""

import asyncio
import math
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from beamloop.adapters.dectris.messages import parsing
from beamloop.adapters.dectris.simplon import clock_at
from beamloop.adapters.dectris.stream import pull_from
from beamloop.adapters.gateway import serving
from beamloop.adapters.gateway.clock import ReadClock
from beamloop.adapters.gateway.group import Group, LocalGroup
from beamloop.adapters.gateway.messages import Fetch
from beamloop.adapters.gateway.receiver import Report, Shares
from beamloop.adapters.gateway.workers import Worker, work
from beamloop.config.cluster import Cluster
from beamloop.config.file import read_cluster
from beamloop.deploy.logs import starts_of
from beamloop.deploy.process import SUPERVISOR_VARIABLE, keep_freed_memory, postpone_forced_exit, run_process
from beamloop.errors import InputError
from beamloop.net.access import host_in

_HZ_A_RECEIVER = 500
_MOST_FOR_RATE, _MOST_RECEIVERS = 16, 64
_CORES_A_WORKER = 2  # At the least. One process serves that many by itself.


class Setup(msgspec.Struct, frozen=True):
    """What all processes of a gateway have in common."""

    detector: str
    simplon: str
    cluster_file: str
    name: str
    shares: Shares
    channel: str | None


class _Task(msgspec.Struct, frozen=True):
    setup: Setup
    gateway: str
    worker: int
    first_lane: int
    receivers: int


def default_receivers(cluster: Cluster) -> int:
    """The number of sockets that a gateway opens unless it is told.

    It depends on the cluster file alone, since each gateway numbers its lanes after those of the others.
    """
    for_rate = min(math.ceil(cluster.detector.rate_hz / _HZ_A_RECEIVER), _MOST_FOR_RATE)
    return min(max(len(cluster.nodes("edge")), for_rate), _MOST_RECEIVERS)


def run_gateway(cluster: Cluster, setup: Setup, place: int | None, lanes: range, cores: int) -> None:
    host, n_workers = host_in(cluster, setup.name), min(len(lanes), cores // _CORES_A_WORKER)

    async def alone(read_clock: ReadClock) -> None:
        with _sockets(setup, len(lanes)) as (sources, hang_up):
            await serving.run(
                host,
                cluster,
                sources,
                read_clock,
                place=place,
                first_lane=lanes.start,
                buffer_bytes=setup.shares.buffer_bytes * len(lanes),
                threads=setup.shares.threads,
                hang_up=hang_up,
                on_stop=postpone_forced_exit,
            )

    async def with_workers(read_clock: ReadClock) -> None:
        with socket.socket() as reserved:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
            address, workers = f"127.0.0.1:{reserved.getsockname()[1]}", []
            for number in range(n_workers):
                own = lanes[len(lanes) * number // n_workers : len(lanes) * (number + 1) // n_workers]
                task = _Task(setup, address, number, own.start, len(own))
                workers.append(Worker(host, partial(_run_worker, task)))
            await serving.run_with_workers(
                host,
                cluster,
                workers,
                address,
                read_clock,
                place=place,
                lanes=lanes,
                on_stop=postpone_forced_exit,
            )

    async def program() -> None:
        async with clock_at(setup.simplon) as read_clock:
            await (with_workers if n_workers > 1 else alone)(read_clock)

    keep_freed_memory()
    run_process(host.name, program, host.folder, starts_of(cluster, host.name))


@contextmanager
def _sockets(setup: Setup, count: int) -> Iterator[tuple[list[Fetch], Callable[[], None]]]:
    def hang_up() -> None:
        for puller in pullers:
            puller.hang_up()

    with pull_from(setup.detector, count) as pullers:
        yield [parsing(puller.fetch, setup.channel) for puller in pullers], hang_up


async def _run_worker(task: _Task) -> int:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", __name__, msgspec.json.encode(task)),
        stdin=subprocess.DEVNULL,
        env={"OPENBLAS_NUM_THREADS": "1"} | os.environ | {SUPERVISOR_VARIABLE: str(os.getpid())},
    )
    try:
        return await process.wait()
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def _be_worker(task: _Task) -> None:
    setup, cluster = task.setup, read_cluster(Path(task.setup.cluster_file))
    host = host_in(cluster, setup.name)

    @contextmanager
    def open_group(report: Report) -> Iterator[Group]:
        with _sockets(setup, task.receivers) as (sources, hang_up):
            yield LocalGroup(host, cluster, task.first_lane, sources, report, setup.shares, hang_up)

    async def program() -> None:
        # A terminal and systemd signal every process, but only the gateway knows when its workers may stop.
        for number in signal.SIGTERM, signal.SIGINT:
            asyncio.get_running_loop().add_signal_handler(number, lambda: None)
        await work(host, task.gateway, task.worker, open_group)

    keep_freed_memory()
    run_process(f"{host.name}.{task.worker}", program)


if __name__ == "__main__":
    try:
        _be_worker(msgspec.json.decode(sys.argv[1], type=_Task))
    except InputError as error:
        sys.exit(f"beamloop: {error}")
