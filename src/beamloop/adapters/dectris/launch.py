"""Starts a gateway on this machine: as one process, or with workers if there are cores for them."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec

from beamloop.adapters.dectris.messages import parsing
from beamloop.adapters.dectris.simplon import clock_at
from beamloop.adapters.dectris.stream import pull_from
from beamloop.adapters.gateway import serving
from beamloop.adapters.gateway.clock import ReadClock
from beamloop.adapters.gateway.group import Group, LocalGroup
from beamloop.adapters.gateway.launching import be_child, lanes_of_workers, private_address, run_child
from beamloop.adapters.gateway.messages import Fetch
from beamloop.adapters.gateway.receiver import Report, Shares
from beamloop.adapters.gateway.workers import Worker, work
from beamloop.config.cluster import Cluster
from beamloop.config.file import read_cluster
from beamloop.deploy.logs import starts_of
from beamloop.deploy.process import keep_freed_memory, postpone_forced_exit, run_process
from beamloop.net.access import host_in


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


def run_gateway(cluster: Cluster, setup: Setup, place: int | None, lanes: range, cores: int) -> None:
    host, own_lanes = host_in(cluster, setup.name), lanes_of_workers(lanes, cores)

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
        with private_address() as address:
            tasks = (
                _Task(setup, address, number, own.start, len(own)) for number, own in enumerate(own_lanes)
            )
            workers = [Worker(host, partial(run_child, __name__, task)) for task in tasks]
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
            await (with_workers if len(own_lanes) > 1 else alone)(read_clock)

    keep_freed_memory()
    run_process(host.name, program, host.folder, starts_of(cluster, host.name))


@contextmanager
def _sockets(setup: Setup, count: int) -> Iterator[tuple[list[Fetch], Callable[[], None]]]:
    def hang_up() -> None:
        for puller in pullers:
            puller.hang_up()

    with pull_from(setup.detector, count) as pullers:
        yield [parsing(puller.fetch, setup.channel) for puller in pullers], hang_up


async def _be_worker(task: _Task) -> None:
    setup, cluster = task.setup, read_cluster(Path(task.setup.cluster_file))
    host = host_in(cluster, setup.name)

    @contextmanager
    def open_group(report: Report) -> Iterator[Group]:
        with _sockets(setup, task.receivers) as (sources, hang_up):
            yield LocalGroup(host, cluster, task.first_lane, sources, report, setup.shares, hang_up)

    await work(host, task.gateway, task.worker, open_group)


if __name__ == "__main__":
    be_child(_Task, lambda task: f"{task.setup.name}.{task.worker}", _be_worker)
