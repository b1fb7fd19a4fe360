"""What a cluster has published, for tools that go on to read its records. One that has stopped is woken for them."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import NamedTuple

from beamloop.config.cluster import Cluster, Node
from beamloop.control import epoch_map
from beamloop.control.store import open_store
from beamloop.deploy.machine import nodes_on
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError, InputError, Refused, Unreachable
from beamloop.ledger.published import RESULTS_PREFIX, decode_result
from beamloop.model.results import Result
from beamloop.net.access import folder_of, host_in
from beamloop.net.host import Host

_STORE_PATIENCE_S = 30.0
_LEDGER_PATIENCE_S = 5.0  # An epoch that has just opened gets its first result a moment later.


class Snapshot(NamedTuple):
    """The map and the results are of one instant."""

    host: Host
    cluster: Cluster
    map: epoch_map.EpochMap
    results: dict[int, Result]

    @property
    def holders(self) -> list[Node]:
        return self.cluster.nodes("edge") + self.cluster.nodes("archive")


@asynccontextmanager
async def open_cluster(cluster_file: Path, name: str) -> AsyncIterator[Snapshot]:
    supervisor = Supervisor(cluster_file)
    cluster = supervisor.cluster
    keepers = [node for node in cluster.node if node.role in ("store", "edge", "archive")]
    if any(await asyncio.gather(*map(supervisor.health, keepers))):
        yield await _snapshot(host_in(cluster, name), cluster, woken=False)
        return
    here = nodes_on(cluster, None)
    if not all(node in here and folder_of(cluster, node.name).is_dir() for node in keepers):
        raise InputError(
            f"No node of {cluster_file} answers, and their data is not all on this machine. "
            "Start the cluster with `beamloop up`, and try again."
        )
    async with supervisor:
        for node in keepers:
            supervisor.start(node.name, supervisor.command(node) + ["--log-only"] * (node.role == "edge"))
        while not all(await asyncio.gather(*map(supervisor.health, keepers))):
            for crashed, last_words in supervisor.crashes:
                raise BeamloopError(f"{crashed} could not start: {last_words}")
            await asyncio.sleep(0.1)
        yield await _snapshot(host_in(cluster, name), cluster, woken=True)


async def _snapshot(host: Host, cluster: Cluster, woken: bool) -> Snapshot:
    began_s = host.now()
    # No agent runs in a woken cluster, so none will vouch for its store.
    with closing(open_store(host, cluster, restoring=woken)) as store:
        while True:
            try:
                snapshot = _decoded(host, cluster, await store.scan(epoch_map.PREFIX, RESULTS_PREFIX))
                published = all(epoch.number in snapshot.results for epoch in snapshot.map.epochs)
                if published or woken or host.now() > began_s + _LEDGER_PATIENCE_S:
                    return snapshot
            except (Unreachable, Refused) as error:
                if host.now() > began_s + _STORE_PATIENCE_S:
                    raise Unreachable(f"The control store does not answer: {error} Start it.") from None
            await asyncio.sleep(0.2)


def _decoded(host: Host, cluster: Cluster, entries: dict[str, bytes]) -> Snapshot:
    epochs = epoch_map.EpochMap()
    epochs.apply({key: value for key, value in entries.items() if key.startswith(epoch_map.PREFIX)}, None)
    results = (decode_result(value) for key, value in entries.items() if key.startswith(RESULTS_PREFIX))
    return Snapshot(host, cluster, epochs, {result.epoch: result for result in results})
