"""What a cluster has published, for tools that go on to read its records. One that has stopped is woken for them."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from functools import reduce
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from beamloop.adapters.logged_results import LoggedResults
from beamloop.config.cluster import Cluster, Node
from beamloop.config.file import read_cluster
from beamloop.config.members import MemberList
from beamloop.control import epoch_map
from beamloop.control.kept_settings import with_kept_settings
from beamloop.control.log.contents import COMPARED_KEY, HIGHEST_USED_RUN_KEY, OPENED_KEY, SEQUENCE_KEY
from beamloop.control.log.control_log import ControlLog
from beamloop.control.members.client import ANSWER_WITHIN_S
from beamloop.control.members.protocol import AskMembers, MembersTold
from beamloop.control.store import Store, open_store
from beamloop.deploy.experiments import check_one_experiment, chosen_cluster, has_kept_file, with_facts_of
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.members import present_members
from beamloop.deploy.waking import (
    can_wake,
    keepers_of,
    lies_here,
    moved,
    reading_address,
    runs_here,
    stores_gone,
    survey,
    woken,
)
from beamloop.errors import BeamloopError, Corrupt, InputError, Refused, Unreachable
from beamloop.ledger.publishing.published import RESULTS_PREFIX, decode_result
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.results import Result
from beamloop.net.access import host_in
from beamloop.net.calls import Caller
from beamloop.net.host import Host

_STORE_PATIENCE_S = 30.0
_STORED_PATIENCE_S = 10.0
_CATCH_UP_S = 5.0  # The watermark trails the frames, and the results trail the watermark.


class Snapshot(NamedTuple):
    """The map and the results are of one instant."""

    host: Host
    cluster: Cluster
    map: epoch_map.EpochMap
    results: dict[int, Result]
    # Of a running cluster: the watermark when the tool began, which the results have had time to reach.
    due: Watermark | None = None
    silent: frozenset[str] = frozenset()  # The edge nodes that may know of later epochs, and did not answer.
    # The hutch is stopped, or started without the archive. Only the archive can tell that from a backup.
    may_be_backup: bool = False
    was_restarted: bool = False  # The whole hutch was, at some time.
    logged: LoggedResults | None = None  # Later snapshots go on with it.
    # Of a stopped cluster: the keys and values that the control log has, and no store node.
    witnessed: tuple[tuple[str, bytes], ...] = ()
    is_running: bool = False  # Only `open_cluster` tells.

    @property
    def may_have_other_pasts(self) -> bool:
        return self.was_restarted or (self.may_be_backup and bool(self.cluster.nodes("archive")))

    @property
    def holders(self) -> list[Node]:
        return self.cluster.nodes("edge") + self.cluster.nodes("archive")


@asynccontextmanager
async def open_cluster(
    cluster_file: Path, name: str, experiment: str | None = None
) -> AsyncIterator[Snapshot]:
    """A snapshot of the experiment that the file names, or of an earlier one. Nodes of any other are never read."""
    cluster, today = chosen_cluster(cluster_file, experiment), read_cluster(cluster_file)
    check_one_experiment(cluster)
    cluster = (await present_members(cluster)).applied_to(cluster)
    running, refusals = await survey(cluster, keepers_of(cluster))
    if any(node.role != "archive" for node in running):
        host = host_in(cluster, name)
        yield (await _snapshot(host, await _with_own_settings(host, cluster, today)))._replace(
            is_running=True
        )
        return
    stopped = [node for node in keepers_of(cluster) if node not in running]
    as_served = moved(cluster, {node.name: reading_address(node) for node in stopped})
    while (changed := (await present_members(as_served)).applied_to(cluster)) != cluster:
        cluster, stopped = changed, [node for node in keepers_of(changed) if node not in running]
        as_served = moved(cluster, {node.name: reading_address(node) for node in stopped})
    gone = stores_gone(cluster, today)

    async def stored(reached: Cluster) -> Snapshot:
        host = host_in(reached, name)
        return await _stored_snapshot(host, await _with_own_settings(host, reached, today))

    stores = [node for node in as_served.nodes("store") if node.name not in gone]
    served, _ = await survey(as_served, stores or as_served.nodes("edge"))
    # A node of this machine whose folder is gone stays silent, as it would in a running cluster.
    all_here = all(runs_here(node) or node.name in gone for node in stopped)
    if not served and all_here and any(lies_here(cluster, node) for node in stopped if node.role == "edge"):
        names = [node.name for node in stopped if can_wake(cluster, node)]
        cluster = moved(cluster, dict(zip((node.name for node in stopped), free_addresses(), strict=False)))
        async with woken(cluster, names):
            yield await stored(cluster)
        return
    if not served:
        found = f"Another experiment is running: {refusals[0].difference}" if refusals else "No node answers."
        raise InputError(
            f"{found} The data folder {cluster.experiment_folder} does not hold every node's records. Run "
            f"`beamloop experiment serve {cluster.experiment}` on each machine that has some, and try again."
        )
    yield await stored(as_served)


async def _with_own_settings(host: Host, cluster: Cluster, today: Cluster) -> Cluster:
    """Where this machine has not kept those of an earlier or a resumed experiment, the nodes are asked."""
    is_earlier = cluster.experiment != today.experiment
    if has_kept_file(cluster) or not (is_earlier or cluster.experiment in today.earlier_experiments):
        return cluster
    then = await with_kept_settings(host, cluster)
    return then if is_earlier else with_facts_of(then, cluster)


async def caught_up(snapshot: Snapshot, met: Callable[[Snapshot], bool]) -> Snapshot:
    """A later snapshot of a running cluster, once it has `met` a condition, or has had its time to."""
    host, cluster, due = snapshot.host, snapshot.cluster, snapshot.due
    deadline_s = host.now() + _CATCH_UP_S + cluster.instrument.readback_lag_s
    with closing(open_store(host, cluster)) as store:
        while due and not met(snapshot) and host.now() < deadline_s:
            await asyncio.sleep(0.2)
            snapshot = (await _read(host, cluster, store, snapshot.logged))._replace(due=due)
    return snapshot


async def newest(snapshot: Snapshot) -> Snapshot:
    """A snapshot of this moment. That of a stopped cluster cannot have changed."""
    return await read_again(snapshot) if snapshot.due else snapshot


async def read_again(snapshot: Snapshot) -> Snapshot:
    """For a running cluster. It has the nodes that this process knows by now."""
    cluster = snapshot.host.membership.members.known.applied_to(snapshot.cluster)
    with closing(open_store(snapshot.host, cluster)) as store:
        return await _read(snapshot.host, cluster, store, snapshot.logged)


async def forgotten_archives(snapshot: Snapshot) -> list[str]:
    """The archive nodes in service that others know of, and the hutch does not, because it is a backup.

    The centre's word is not enough to dial them.
    """
    host, cluster = snapshot.host, snapshot.cluster
    asked = cluster.nodes("archive") if snapshot.may_be_backup else []

    async def known_to(node: Node) -> MemberList:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            return (await caller.call(AskMembers(), MembersTold, timeout_s=ANSWER_WITHIN_S)).known
        return MemberList()

    theirs = reduce(
        MemberList.joined, await asyncio.gather(*map(known_to, asked)), host.membership.members.known
    )
    return sorted({it.name for it in theirs.read(asked)} - {it.name for it in asked})


def unreached(
    epoch: Epoch, known: epoch_map.EpochMap, result: Result | None, due: Watermark | None
) -> range | None:
    """The epoch's frames below `due` that its result says nothing of. None if it has all that is due, a result too."""
    end_frame = known.final_end(epoch)
    if due and epoch.run >= due.run:
        if (epoch.run, epoch.first_frame) > (due.run, due.frame):
            return None
        end_frame = min(end_frame, due.frame)
    frames = range(epoch.first_frame + (result.edge.coverage.captured if result else 0), end_frame)
    return frames if frames or not result else None


async def _snapshot(host: Host, cluster: Cluster) -> Snapshot:
    def published(it: Snapshot) -> bool:
        return all(
            unreached(epoch, it.map, it.results.get(epoch.number), it.due) is None for epoch in it.map.epochs
        )

    with closing(open_store(host, cluster)) as store:
        first = await _read(host, cluster, store, None)
    return await caught_up(first._replace(due=first.map.watermark), published)


async def _stored_snapshot(host: Host, cluster: Cluster) -> Snapshot:
    """Each store node answers from its own disk. The control log has the epochs that all of them lack."""

    async def scan(node: Node) -> dict[str, bytes]:
        # No agent runs, so none will open a sealed store.
        with closing(Store(host, [node.address], restoring=True)) as store, suppress(Unreachable):
            return await _scan(host, store, _STORED_PATIENCE_S)
        return {}

    def progress(entries: dict[str, bytes]) -> tuple[int, int]:
        results = _decoded(host, cluster, entries).results.values()
        return int(entries.get(SEQUENCE_KEY, 0)), max((result.version for result in results), default=0)

    entries = max(await asyncio.gather(*map(scan, cluster.nodes("store"))), key=progress, default={})
    snapshot = _decoded(host, cluster, entries)
    # The store's disk may be an old one. Without the control log, frames beyond its watermark lie in no epoch.
    with closing(ControlLog(host, cluster.nodes("edge"))) as control_log, suppress(Unreachable, Corrupt):
        testimony, silent = await control_log.gather(_STORED_PATIENCE_S)
        sequence, opened = (int(entries.get(key, 0)) for key in (SEQUENCE_KEY, OPENED_KEY))
        testimony.require_own_past(sequence, opened)
        lacking = testimony.after(sequence)
        # Even a sound store may lack the change and the watermark that were on their way when the agent ended.
        if len(lacking) > 1 or not (mark := snapshot.map.watermark) or mark.beat < testimony.committed_beat:
            # A silent node may have the only copy of a boundary below the watermark that the others keep.
            lacking, mark = testimony.noted_after(sequence) if silent else (lacking, testimony.watermark)
            for writes in *(entry.writes for entry in lacking), epoch_map.map_writes([], mark):
                snapshot.map.apply(of_the_map(writes), None)
        snapshot = snapshot._replace(
            silent=frozenset(silent), witnessed=tuple(it for entry in lacking for it in entry.writes.items())
        )
    return await _with_old_results(snapshot._replace(may_be_backup=True), None)


async def _read(host: Host, cluster: Cluster, store: Store, logged: LoggedResults | None) -> Snapshot:
    return await _with_old_results(_decoded(host, cluster, await _scan(host, store)), logged)


async def _with_old_results(snapshot: Snapshot, logged: LoggedResults | None) -> Snapshot:
    logged, edges = logged or LoggedResults(), snapshot.cluster.nodes("edge")
    results = await logged.added_to(snapshot.results, snapshot.map, snapshot.host, edges)
    return snapshot._replace(results=results, logged=logged)


async def _scan(host: Host, store: Store, patience_s: float = _STORE_PATIENCE_S) -> dict[str, bytes]:
    began_s = host.now()
    while True:
        try:
            return await store.read(
                keys=[SEQUENCE_KEY, OPENED_KEY, HIGHEST_USED_RUN_KEY, COMPARED_KEY],
                prefixes=[epoch_map.PREFIX, RESULTS_PREFIX],
            )
        except (Unreachable, Refused) as error:
            if host.now() > began_s + patience_s:
                raise Unreachable(f"The control store does not answer: {error} Start it.") from None
        await asyncio.sleep(0.2)


def of_the_map(entries: dict[str, bytes]) -> dict[str, bytes]:
    return {key: value for key, value in entries.items() if key.startswith(epoch_map.PREFIX)}


def _decoded(host: Host, cluster: Cluster, entries: dict[str, bytes]) -> Snapshot:
    epochs = epoch_map.EpochMap()
    epochs.apply(of_the_map(entries), None)
    results = (decode_result(value) for key, value in entries.items() if key.startswith(RESULTS_PREFIX))
    if epochs.rate_hz:  # The file may have been edited since.
        cluster = replace(cluster, detector=replace(cluster.detector, rate_hz=epochs.rate_hz))
    unchecked = entries.get(HIGHEST_USED_RUN_KEY, b"0") != entries.get(COMPARED_KEY, b"0")
    by_epoch, was_restarted = {it.epoch: it for it in results}, HIGHEST_USED_RUN_KEY in entries
    return Snapshot(host, cluster, epochs, by_epoch, may_be_backup=unchecked, was_restarted=was_restarted)
