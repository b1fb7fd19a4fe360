"""The process of one or more of a JUNGFRAU's lanes. They reduce frames where the ports have put them."""

import asyncio
import os
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from beamloop.adapters.gateway.group import Group, LocalGroup
from beamloop.adapters.gateway.launching import be_child
from beamloop.adapters.gateway.receiver import Report, Shares
from beamloop.adapters.gateway.workers import work
from beamloop.adapters.sls.handover import FrameBatch, RingSource, TakeFrames
from beamloop.adapters.sls.ring import Layout, Ring
from beamloop.config.file import read_cluster
from beamloop.errors import Unreachable
from beamloop.net.access import host_in
from beamloop.net.calls import Caller

_PATIENCE_S = 86_400.0  # A batch is sent only once, so a pause must not make a lane give up on it.
_REDIAL_S = 0.05
# Ports go first. Frames that wait for a lane are skipped whole, but slsReceiver drops other ones for each slow port.
_NICENESS = 5


class LaneTask(msgspec.Struct, frozen=True):
    """All that the process is told."""

    cluster_file: str
    name: str  # Of the gateway.
    gateway: str  # These two are addresses.
    coordinator: str
    worker: int
    lanes: tuple[int, int]
    shares: Shares
    layout: Layout
    ring: int  # A file descriptor.


async def _live(task: LaneTask) -> None:
    cluster, ring = read_cluster(Path(task.cluster_file)), Ring(task.layout, task.ring)
    host = host_in(cluster, task.name)

    async def take(request: TakeFrames) -> FrameBatch:
        while True:
            try:
                return await caller.call(request, FrameBatch, timeout_s=_PATIENCE_S)
            except Unreachable:
                await asyncio.sleep(_REDIAL_S)

    @contextmanager
    def open_group(report: Report) -> Iterator[Group]:
        sources = [RingSource(ring, lane, take).fetch for lane in range(*task.lanes)]
        yield LocalGroup(host, cluster, task.lanes[0], sources, report, task.shares, lambda: None)

    with closing(Caller(host, task.coordinator)) as caller:
        await work(host, task.gateway, task.worker, open_group)


if __name__ == "__main__":
    os.nice(_NICENESS)
    be_child(LaneTask, lambda task: f"{task.name}.{task.worker}", _live)
