"""A node of the last team's experiment that runs during this one, and the check that nothing mixes.

It has the same cluster file but for `data`, and records of run 1 from frame 0. It either was left running somewhere,
or comes up for a while at the address of one of this experiment's nodes.
"""

import asyncio
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Node, Role
from beamloop.deploy.joining import as_member
from beamloop.deploy.roles import Run, program_of, reader_of
from beamloop.model.records import FRAME_INFO, BatchId, Kind
from beamloop.net.experiment import Membership
from beamloop.net.host import Host
from beamloop.net.stamps import STAMP_SUFFIX, stamp_among
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.faults import Faults
from beamloop.sim.seeded.standins import OnePixelReducer, pixels_for
from beamloop.sim.virtual import World
from beamloop.storage.batch import Batch
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches, segment_name
from beamloop.storage.streams import new_stream

NAME = "stranger"
_EXPERIMENT = "last-night-0123456789ab"
_ROLES: tuple[Role, ...] = ("archive", "archive", "edge", "edge", "agent", "broker")
_FRAMES = 400


async def run_stamped(
    world: World, role: Run, host: Host, cluster: Cluster, node: Node, **keywords: object
) -> None:
    """As `beamloop node` does on a machine of its own."""
    stamp = stamp_among(world.disks[host.name].files, host.name)
    members = host.membership.members
    host.membership = Membership(cluster.experiment_path, stamp)
    host.membership.members = members
    await as_member(role, host, cluster, node, **keywords)


class Stranger:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world, self._cluster = world, cluster
        self._batch = BatchId(new_stream(world.random, Kind.FRAMES, 0), 0)

    async def visit(self, faults: Faults, within_s: float) -> None:
        world, random = self._world, self._world.random
        role = random.choice(_ROLES)
        if random.random() < 0.5 or not self._cluster.nodes(role):
            return
        await asyncio.sleep(random.uniform(0, within_s))
        ours = random.choice(self._cluster.nodes(role))
        theirs = ours if random.random() < 0.5 else replace(ours, address=f"{NAME}:1")
        nodes = tuple(theirs if node == ours else node for node in self._cluster.node)
        indexing = replace(self._cluster.indexing, at_hutch=False)
        cluster = replace(self._cluster, data="last-night", node=nodes, indexing=indexing)
        run = reader_of(cluster, role) if role == "edge" else program_of(role)
        self._fill_disk()
        if role in REMOTE_ROLES:
            world.link.remote.add(NAME)
        if theirs != ours:
            world.start(NAME, partial(run_stamped, world, run, cluster=cluster, node=theirs))
            return
        async with faults.stopped(ours):
            world.start(NAME, partial(run_stamped, world, run, cluster=cluster, node=theirs))
            await asyncio.sleep(random.choice((0.3, 1.0, 4.0)))
            world.kill(NAME)

    def breaches(self, shown: Sequence[Json]) -> Iterator[str]:
        """`shown` are the results that viewers held."""
        stamps = {
            node.name: stamp_among(self._world.disks[node.name].files, node.name)
            for node in self._cluster.node
        }
        named = {*filter(None, stamps.values()), *(result["experiment"] for result in shown)}
        if len(named) != 1 or named & {"", _EXPERIMENT}:
            yield f"folders and results name the experiments {sorted(named)}"
        for name, stamp in stamps.items():
            if self._batch in (held := batches_on(self._world, name)):
                yield f"{name} holds the stranger's frames"
            if held and not stamp:
                yield f"{name} holds records, but has no stamp"
        if taken := batches_on(self._world, NAME) - {self._batch}:
            yield f"the stranger holds {len(taken)} batches of this experiment"

    def _fill_disk(self) -> None:
        info = np.zeros(_FRAMES, FRAME_INFO)
        info["frame"] = np.arange(_FRAMES)
        records = OnePixelReducer(self._world.random).reduce(1, pixels_for([True] * _FRAMES), info)
        segment = b"".join(Batch.of(self._batch, [records]).parts())
        self._world.disks[NAME].restore({_EXPERIMENT + STAMP_SUFFIX: b"", segment_name(0, 1): segment})


def batches_on(world: World, name: str) -> set[BatchId]:
    files = world.disks[name].snapshot()
    segments = (data for file, data in files.items() if file.endswith(SEGMENT_SUFFIX))
    return {batch.header.id for data in segments for _, batch in intact_batches(data)}
