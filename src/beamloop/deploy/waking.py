"""Starts the store, edge and archive nodes of a stopped experiment, so that it can be read.

They never take the ports of the cluster file, because the next experiment may be running there or be about to.
"""

import asyncio
import tempfile
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path

from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node, machine_of
from beamloop.config.file import write_cluster
from beamloop.deploy.layout import READING_PORT_OFFSET
from beamloop.deploy.machine import is_here
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.addresses import split_address
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.net.experiment import OtherExperiment
from beamloop.net.health import Health, HealthRequest


def keepers_of(cluster: Cluster) -> list[Node]:
    return [node for node in cluster.node if node.role in ("store", "edge", "archive")]


def lies_here(cluster: Cluster, node: Node) -> bool:
    with suppress(OSError):  # Its disk is dead.
        return folder_of(cluster, node.name).is_dir() and runs_here(node)
    return False


def can_wake(cluster: Cluster, node: Node) -> bool:
    """A store node is woken even if its disk was replaced. It is empty then, and the control log has the epochs."""
    return lies_here(cluster, node) or (node.role == "store" and runs_here(node))


def stores_gone(cluster: Cluster, today: Cluster) -> set[str]:
    """The store nodes of an earlier experiment whose machines have left the cluster, so that nobody can serve them."""
    hosts = {split_address(node.address)[0] for node in today.node if node.address}
    return {
        node.name
        for node in cluster.nodes("store")
        if not runs_here(node) and split_address(node.address)[0] not in hosts
    }


def runs_here(node: Node) -> bool:
    """`machine` may be only a label for `up --machine`, but a node always runs where its address is."""
    return any(map(is_here, (machine_of(node), split_address(node.address)[0])))


def reading_address(node: Node) -> str:
    """Where `beamloop experiment serve` starts it."""
    host, port = split_address(node.address)
    return f"{host}:{port + READING_PORT_OFFSET}"


def moved(cluster: Cluster, addresses: Mapping[str, str]) -> Cluster:
    """`addresses` has the new ones by name. Nodes that keep no records lose theirs, which another may now need."""
    nodes = (replace(node, address=addresses.get(node.name, node.address)) for node in keepers_of(cluster))
    others = (node for node in cluster.node if node not in keepers_of(cluster))
    unused = (replace(node, address=f"{node.name}.invalid:1") for node in others)
    return replace(cluster, node=(*nodes, *unused))


async def survey(cluster: Cluster, nodes: Sequence[Node]) -> tuple[list[Node], list[OtherExperiment]]:
    """The nodes that answer, and why others were refused."""
    host, refusals = host_in(cluster, "survey"), []
    host.membership.badge = replace(host.membership.badge, looking=True)

    async def answers(node: Node) -> bool:
        with closing(Caller(host, node.health_address)) as caller:
            try:
                await caller.call(HealthRequest(), Health, timeout_s=2.0)
            except OtherExperiment as error:
                refusals.append(error)
                return False
            except Unreachable:
                return False
        return True

    answered = await asyncio.gather(*map(answers, nodes))
    return [node for node, answer in zip(nodes, answered, strict=True) if answer], refusals


@asynccontextmanager
async def woken(cluster: Cluster, names: Sequence[str]) -> AsyncIterator[None]:
    """Runs these nodes, and is entered once all of them answer. Their data folder may be full or read-only."""
    with tempfile.TemporaryDirectory(prefix="beamloop-") as folder:
        write_cluster(cluster, cluster_file := Path(folder, "cluster.toml"))
        async with Supervisor(cluster_file, Path(folder)) as supervisor:
            nodes = [cluster.named(name) for name in names]
            for node in nodes:
                supervisor.start(node.name, [*supervisor.command(node), "--log-only"])
            while not all(await asyncio.gather(*map(supervisor.health, nodes))):
                for crashed, last_words in supervisor.crashes:
                    raise BeamloopError(f"{crashed} could not start: {last_words}")
                await asyncio.sleep(0.1)
            yield
