"""What a cluster has published, for tools that go on to read its records. One that has stopped is woken for them."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import NamedTuple

from beamloop.config.cluster import Cluster, Node
from beamloop.control import epoch_map
from beamloop.control.agent.witness import SEQUENCE_KEY
from beamloop.control.store import Store, open_store
from beamloop.deploy.experiments import check_one_experiment, chosen_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.members import present_members
from beamloop.deploy.waking import keepers_of, lies_here, moved, reading_address, survey, woken
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.ledger.published import RESULTS_PREFIX, decode_result
from beamloop.model.results import Result
from beamloop.net.access import host_in
from beamloop.net.host import Host

_STORE_PATIENCE_S = 30.0
_STORED_PATIENCE_S = 10.0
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
async def open_cluster(
    cluster_file: Path, name: str, experiment: str | None = None
) -> AsyncIterator[Snapshot]:
    """Of the experiment that the file names, or of an earlier one. Nodes of any other are never read."""
    cluster = chosen_cluster(cluster_file, experiment)
    check_one_experiment(cluster)
    cluster = (await present_members(cluster)).applied_to(cluster)
    running, refusals = await survey(cluster, keepers_of(cluster))
    if any(node.role != "archive" for node in running):
        yield await _snapshot(host_in(cluster, name), cluster)
        return
    stopped = [node for node in keepers_of(cluster) if node not in running]
    as_served = moved(cluster, {node.name: reading_address(node) for node in stopped})
    while (changed := (await present_members(as_served)).applied_to(cluster)) != cluster:
        cluster, stopped = changed, [node for node in keepers_of(changed) if node not in running]
        as_served = moved(cluster, {node.name: reading_address(node) for node in stopped})
    served, _ = await survey(as_served, as_served.nodes("store"))
    if not served and all(lies_here(cluster, node) for node in stopped):
        cluster = moved(cluster, dict(zip((node.name for node in stopped), free_addresses(), strict=False)))
        async with woken(cluster, [node.name for node in stopped]):
            yield await _stored_snapshot(host_in(cluster, name), cluster)
        return
    if not served:
        found = f"Another experiment is running: {refusals[0].difference}" if refusals else "No node answers."
        raise InputError(
            f"{found} The data folder {cluster.experiment_folder} does not hold every node's records. Run "
            f"`beamloop experiment serve {cluster.experiment}` on each machine that has some, and try again."
        )
    yield await _stored_snapshot(host_in(as_served, name), as_served)


async def _snapshot(host: Host, cluster: Cluster) -> Snapshot:
    began_s = host.now()
    with closing(open_store(host, cluster)) as store:
        while True:
            snapshot = _decoded(host, cluster, await _scan(host, store))
            published = all(epoch.number in snapshot.results for epoch in snapshot.map.epochs)
            if published or host.now() > began_s + _LEDGER_PATIENCE_S:
                return snapshot
            await asyncio.sleep(0.2)


async def _stored_snapshot(host: Host, cluster: Cluster) -> Snapshot:
    """Each store node answers from its own disk. Any majority has one that holds the last commit."""

    async def scan(node: Node) -> dict[str, bytes] | Unreachable:
        # No agent runs, so none will open a sealed store.
        with closing(Store(host, [node.address], restoring=True)) as store:
            try:
                return await _scan(host, store, _STORED_PATIENCE_S)
            except Unreachable as error:
                return error

    def progress(entries: dict[str, bytes]) -> tuple[int, int]:
        results = _decoded(host, cluster, entries).results.values()
        return int(entries.get(SEQUENCE_KEY, 0)), max((result.version for result in results), default=0)

    answers = await asyncio.gather(*map(scan, cluster.nodes("store")))
    scans = [answer for answer in answers if isinstance(answer, dict)]
    if 2 * len(scans) <= len(answers):
        raise next(answer for answer in answers if isinstance(answer, Unreachable))
    return _decoded(host, cluster, max(scans, key=progress))


async def _scan(host: Host, store: Store, patience_s: float = _STORE_PATIENCE_S) -> dict[str, bytes]:
    began_s = host.now()
    while True:
        try:
            return await store.read(keys=[SEQUENCE_KEY], prefixes=[epoch_map.PREFIX, RESULTS_PREFIX])
        except (Unreachable, Refused) as error:
            if host.now() > began_s + patience_s:
                raise Unreachable(f"The control store does not answer: {error} Start it.") from None
        await asyncio.sleep(0.2)


def _decoded(host: Host, cluster: Cluster, entries: dict[str, bytes]) -> Snapshot:
    epochs = epoch_map.EpochMap()
    epochs.apply({key: value for key, value in entries.items() if key.startswith(epoch_map.PREFIX)}, None)
    results = (decode_result(value) for key, value in entries.items() if key.startswith(RESULTS_PREFIX))
    return Snapshot(host, cluster, epochs, {result.epoch: result for result in results})
