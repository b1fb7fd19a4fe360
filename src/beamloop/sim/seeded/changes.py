"""An operator who adds and retires edge and archive nodes during the faults, and the checks on that.

No process is given a new cluster file. A node is switched off as soon as it is said to be safe to, and may come back.
"""

import asyncio
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.control.members.client import begin, discover, finish
from beamloop.control.members.protocol import AddNode, RetireNode
from beamloop.errors import Refused, Unreachable
from beamloop.net.host import Host
from beamloop.net.members_file import FILE, decode_members
from beamloop.sim.checks.check import Check, breaches
from beamloop.sim.seeded.faults import DESTROYING, Faults
from beamloop.sim.seeded.strangers import batches_on
from beamloop.sim.virtual import World

CHANGES_FROM = 5_000_000  # From this seed on.
_RETRY_S = 0.3


class Changes:
    """Adds and retires nodes during a run.

    It has chance of its own, and does nothing in earlier seeds.
    """

    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world, self._cluster = world, cluster
        self._random = random = Random(f"changes {world.seed}")
        self._added: list[Node] = []
        self._leaving: list[Node] = []
        self._dead: list[Node] = []
        self._off: set[str] = set()
        self._retired: set[str] = set()
        self._breaches: list[str] = []
        roles: tuple[Role, ...] = ("edge", "archive") if world.seed >= CHANGES_FROM else ()
        for role in roles:
            if not (listed := cluster.nodes(role)):
                continue
            names = [f"{role}{len(listed) + n}" for n in range(random.choice((0, 1, 1, 2)))]
            added = [replace(random.choice(listed), name=it, address=f"{it}:1") for it in names]
            # One node of the file stays, since the lanes and the new machines know no others.
            most = min(len(listed) + len(added) - 2, len(listed) - 1, 2)
            leaving = random.sample(listed, random.choice((most, most, random.randint(0, most))))
            self._added += added
            self._leaving += leaving
            self._dead += leaving[: random.random() < 0.3]
        self.everyone = replace(cluster, node=(*cluster.node, *self._added))

    def keepers(self) -> list[Node]:
        """The edge and archive nodes whose disks count."""
        nodes = (*self.everyone.nodes("edge"), *self.everyone.nodes("archive"))
        return [node for node in nodes if node.name not in self._retired]

    async def until_started(self, host: Host, node: Node) -> None:
        """What `beamloop up` does on the node's machine."""
        if node.name in self._off:
            await asyncio.Future()
        members = host.membership.members
        members.learn(decode_members(self._world.disks[node.name].snapshot().get(FILE, b"")))
        while node in self._added and not members.known.entry(node.name):
            await asyncio.sleep(_RETRY_S)
            await discover(host, self._cluster)

    def reserve(self, faults: Faults) -> None:
        """A node that dies is the one disk that its tier may lose."""
        faults.destroyed.update(node.role for node in self._dead)

    async def run(self, faults: Faults, for_s: float) -> None:
        async with asyncio.TaskGroup() as commands:
            for node in self._added:
                commands.create_task(self._insist(AddNode(node), self._random.uniform(0, for_s)))
            for node in self._leaving:
                commands.create_task(self._retire(node, faults, self._random.uniform(0, for_s)))

    def checks(self) -> Iterator[Check]:
        if self._added or self._leaving:
            done = f"{len(self._added)} added, {len(self._retired)} retired"
            yield breaches("A node is retired only once two others hold its batches", self._breaches, done)

    async def _retire(self, node: Node, faults: Faults, wait_s: float) -> None:
        await asyncio.sleep(wait_s)
        if dead := node in self._dead:
            async with faults.stopped(node):
                self._off.add(node.name)
        await self._insist(RetireNode(node.name, dead, one_rack=True), 0)
        self._retired.add(node.name)
        self._check_copies(node, faults)
        async with faults.stopped(node):
            self._off.add(node.name)
        if self._random.random() < 0.4:
            await asyncio.sleep(self._random.uniform(0, 2))
            async with faults.stopped(node):
                self._off.discard(node.name)
                if self._random.random() < 0.3:
                    self._world.wipe(node.name)

    async def _insist(self, request: AddNode | RetireNode, wait_s: float) -> None:
        """The command is refused until the cluster is fit for it, and is often interrupted and given again."""
        host = self._world.host("administrator")
        await asyncio.sleep(wait_s)
        while True:
            with suppress(Refused, Unreachable, TimeoutError):
                async with asyncio.timeout(self._random.choice((0.01, 0.3, 3.0, 30.0))):
                    begun = await begin(host, self._cluster, request)
                    return await finish(host, self._cluster, begun.entry, lambda _: None)
            await asyncio.sleep(_RETRY_S)

    def _check_copies(self, node: Node, faults: Faults) -> None:
        """A batch that lies nowhere else was never confirmed, and a disk that was destroyed may still be in repair."""
        tier = [it.name for it in self.keepers() if it.role == node.role]
        if any(line["kind"] in DESTROYING and line["target"] in tier for line in faults.log):
            return
        copies = Counter(batch for name in tier for batch in batches_on(self._world, name))
        if short := [batch for batch in batches_on(self._world, node.name) if copies[batch] == 1]:
            self._breaches.append(
                f"{len(short)} batches of {node.name} have one other copy, such as {short[0]}"
            )
