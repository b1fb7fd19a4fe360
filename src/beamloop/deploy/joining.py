"""A node learns its experiment, and stamps its folder, before it takes up its role.

A node with an empty disk asks the others. The first edge node draws a new identity only once every edge node and most
store nodes have said that they know none. It does without an edge node that its own file alone lists, since its machine
may have missed a `retire`. It may lose its disk at any moment and draw another, so no node but an edge
node takes its word alone. An edge node that was added after the cluster file was written can confirm it too. Only an
archive node asks the compute centre, so an archive that was left behind cannot draw the next team into its experiment.
"""

import asyncio
import fcntl
import logging
import os
import secrets
import time
from contextlib import closing, suppress
from typing import NoReturn

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Node, machine_of
from beamloop.control.log import watermarks
from beamloop.control.members.client import ask_health
from beamloop.deploy.roles import Run
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.net.access import folder_of, hutch_experiments_here
from beamloop.net.calls import Caller
from beamloop.net.disk import FolderDisk
from beamloop.net.hanging_disks import is_hanging
from beamloop.net.health import JOINING_GAUGE, Health, HealthRequest
from beamloop.net.host import Connection, Host
from beamloop.net.members_file import keep_members_saved
from beamloop.net.stamps import (
    DRAWN_SUFFIX,
    FOUNDED_SUFFIX,
    SPARE_SUFFIX,
    STAMP_SUFFIX,
    new_identity,
    prevailing,
    restarted_since,
    stamp_among,
)

log = logging.getLogger(__name__)

ASK_EVERY_S = 0.1
WAIT_FOR_ALL_S = 0.2
COMPARE_FILES_AFTER_S = 3.0
STAMP_EVERY_S = 0.25
_ROLES_WITH_DATA = ("edge", "archive", "store", "ledger")


async def as_member(role: Run, host: Host, cluster: Cluster, node: Node, **keywords: object) -> None:
    """Join the experiment, then run `role`. A worker keeps nothing, and takes the experiment from its broker."""
    if node.role == "worker":
        return await role(host, cluster, node, **keywords)
    await _Joining(host, host.membership.members.known.applied_to(cluster), node).run()
    if node.role == "edge":
        with suppress(OSError):
            await host.offload(_note_start, host)
    saving = asyncio.create_task(keep_members_saved(host))
    stamping = asyncio.create_task(_keep_stamped(host))
    running = asyncio.current_task()
    saving.add_done_callback(lambda _: saving.cancelled() or (running and running.cancel()))
    try:
        await role(host, cluster, node, **keywords)
    finally:
        stamping.cancel()
        if not saving.cancel():
            saving.result()  # Raises why it has ended.


def _note_start(host: Host) -> None:
    name, files = host.membership.experiment + FOUNDED_SUFFIX, host.disk.sizes()
    if (
        name in files
        and watermarks.FILE not in files
        and restarted_since(starts := host.disk.read(name)) is None
    ):
        host.disk.replace(name, starts, b"%d\n" % host.unix_time())


async def _keep_stamped(host: Host) -> NoReturn:
    """Somebody may empty the folder. With new data and no stamp, it would pass for one from before 0.3."""
    experiment = host.membership.experiment
    stamps = {experiment + STAMP_SUFFIX: b"", experiment + SPARE_SUFFIX: b"\n"}
    while True:
        await asyncio.sleep(STAMP_EVERY_S)
        for name, content in stamps.items():
            with suppress(OSError):
                try:
                    await host.offload(host.disk.read, name)
                except FileNotFoundError:
                    await host.offload(host.disk.replace, name, content)


def found_if_alone(cluster: Cluster, node: Node) -> None:
    """Where the whole hutch is this machine, the nodes' folders answer for them, whether they run or not."""
    machines = {machine_of(it) for it in cluster.node if it.role not in REMOTE_ROLES}
    if node.role in REMOTE_ROLES or len(machines) > 1:
        return
    if any(is_hanging(folder_of(cluster, it.name)) for it in cluster.node):  # It may hold the experiment.
        return
    with suppress(OSError):  # The node names a folder that it cannot use when it claims it.
        disk = FolderDisk(folder_of(cluster, node.name))
        lock = os.open(cluster.experiment_folder, os.O_RDONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
            founders = [FolderDisk(folder_of(cluster, it.name)) for it in cluster.nodes("edge")[:1]]
            if not hutch_experiments_here(cluster):
                identity = new_identity(cluster.experiment_path, secrets.token_bytes(6))
                for founder in founders:
                    founder.replace(drawn := identity + DRAWN_SUFFIX, b"%d\n" % time.time())
                    # NFS gives an exclusive lock only on a file that is open for writing.
                    fcntl.flock(os.open(founder.folder / drawn, os.O_RDWR), fcntl.LOCK_EX)
                    founder.replace(identity + FOUNDED_SUFFIX)
                disk.replace(identity + STAMP_SUFFIX)
            elif [node] == cluster.nodes("edge")[:1]:
                _note_ended_drawer(disk, prevailing(hutch_experiments_here(cluster)))
        finally:
            os.close(lock)


def _note_ended_drawer(disk: FolderDisk, identity: str) -> None:
    """Nobody holds the lock of a copy, so a backup from before this node's first start does not pass for new."""
    drawn_at = b"0\n"  # Not known, if there is no such file or it cannot be locked.
    with suppress(OSError), (disk.folder / (identity + DRAWN_SUFFIX)).open("rb") as drawn:
        try:
            fcntl.flock(drawn, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return  # The process that drew the identity is still running.
        drawn_at = drawn.read()
    if not disk.read(identity + FOUNDED_SUFFIX):
        disk.replace(identity + FOUNDED_SUFFIX, drawn_at)


class _Joining:
    """Until it has joined, a node answers only for its health, and says there what it waits for."""

    def __init__(self, host: Host, cluster: Cluster, node: Node) -> None:
        self._host, self._cluster, self._node = host, cluster, node
        self._peers = {
            peer.health_address: peer
            for peer in cluster.node
            if peer.address and peer != node and (node.role == "archive" or peer.role not in REMOTE_ROLES)
        }
        self._heard: dict[str, str] = {}  # The experiment of each peer that answers. Empty if it knows none.
        self._listed: dict[str, tuple[str, ...]] = {}  # The edge nodes in the file of each other edge node.
        self._tried: set[str] = set()
        self._disk_trouble = ""
        self._founding = False
        self._began = host.now()

    async def run(self) -> None:
        host, membership = self._host, self._host.membership
        if membership.experiment and await self._stamp(membership.experiment):
            return
        membership.on_introduced = self._note
        async with host.listen(self._node.health_address, self._answer), asyncio.TaskGroup() as tasks:
            asking = [tasks.create_task(self._keep_asking(address)) for address in self._peers]
            asking.append(tasks.create_task(self._keep_asking_added_edges()))
            experiment = membership.experiment or await self._decide()
            for task in asking:
                task.cancel()
            while not await self._stamp(experiment):
                await asyncio.sleep(ASK_EVERY_S)
            membership.enter(experiment)
        log.info("joined the experiment %s", experiment)

    async def _decide(self) -> str:
        while True:
            if len(self._tried) == len(self._peers) or self._host.now() > self._began + WAIT_FOR_ALL_S:
                if (experiment := prevailing(self._heard)) and self._will_last(experiment):
                    return experiment
                if self._may_found():
                    self._founding = True
                    return new_identity(self._host.membership.badge.data, self._host.random.randbytes(6))
            await asyncio.sleep(ASK_EVERY_S / 10)

    def _will_last(self, experiment: str) -> bool:
        edges = self._cluster.nodes("edge")
        knowing = [self._peers[address] for address, it in self._heard.items() if it == experiment]
        return self._node.role == "edge" or len(edges) < 2 or knowing != edges[:1]

    def _may_found(self) -> bool:
        edges, stores = self._cluster.nodes("edge"), self._cluster.nodes("store")
        answering = [self._node, *(self._peers[address] for address in self._heard)]
        needed = [
            it for it in edges if not self._listed or any(it.name in its for its in self._listed.values())
        ]
        return (
            self._node == edges[0]
            and not any(self._heard.values())
            and all(edge in answering for edge in needed)
            and 2 * sum(store in answering for store in stores) > len(stores)
        )

    def _note(self, address: str, experiment: str) -> None:
        if address in self._peers:  # Those that dial this node come from other ports.
            self._heard[address] = experiment

    async def _keep_asking(self, address: str) -> NoReturn:
        """The handshake tells the peer's experiment."""
        while True:
            try:
                (await self._host.connect(address)).close()
            except Unreachable:
                self._heard.pop(address, None)
            self._tried.add(address)
            if self._host.now() > self._began + COMPARE_FILES_AFTER_S and self._heard.get(address) == "":
                await self._ask_for_edges(address)
            await asyncio.sleep(ASK_EVERY_S * max(1, len(self._peers) / 20))

    async def _keep_asking_added_edges(self) -> NoReturn:
        """They may be all that is left to confirm the first edge node's word, and an empty disk does not name them."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(COMPARE_FILES_AFTER_S)
                for edge in await self._edges_known_to_the_first():
                    if edge.name != self._node.name and edge.health_address not in self._peers:
                        self._peers[edge.health_address] = edge
                        tasks.create_task(self._keep_asking(edge.health_address))

    async def _edges_known_to_the_first(self) -> list[Node]:
        """The host does not learn this list, since it may yet join another experiment than that node's."""
        edges = self._cluster.nodes("edge")
        if not edges or not self._heard.get(address := edges[0].health_address):
            return []
        health = await ask_health(self._host, address)
        return health.members.read(edges) if health and health.members else []

    async def _ask_for_edges(self, address: str) -> None:
        if self._peers[address].role == "edge" and [self._node] == self._cluster.nodes("edge")[:1]:
            with closing(Caller(self._host, address)) as caller, suppress(BeamloopError):
                health = await caller.call(HealthRequest(), Health, timeout_s=COMPARE_FILES_AFTER_S)
                if health.listed_edges:
                    self._listed[address] = health.listed_edges

    async def _stamp(self, experiment: str) -> bool:
        """Whether the node may go on. One that stores nothing need not wait for a failing disk."""
        host = self._host
        try:
            if self._founding:
                await host.offload(host.disk.replace, experiment + FOUNDED_SUFFIX)
            if not stamp_among(await host.offload(host.disk.sizes), self._node.name):
                await host.offload(host.disk.replace, experiment + STAMP_SUFFIX)
        except OSError as error:
            self._disk_trouble = f"disk: The folder cannot be stamped with its experiment: {error}"
            return self._node.role not in _ROLES_WITH_DATA
        return True

    async def _answer(self, connection: Connection) -> None:
        with closing(connection):
            while isinstance((packet := await connection.receive()).message, HealthRequest):
                gauges = {JOINING_GAUGE: self._host.now() - self._began}
                edges = tuple(node.name for node in self._cluster.nodes("edge"))
                health = Health(ready=False, gauges=gauges, listed_edges=edges).raising(*self._alarms())
                connection.send(health, call=packet.call)

    def _alarms(self) -> tuple[Alarm, ...]:
        silent = [
            peer.name
            for address, peer in self._peers.items()
            if peer.role in ("edge", "store") and address not in self._heard
        ]
        waiting = (
            f"experiment: This node's folder is empty, and it waits to learn its experiment from {', '.join(silent)}."
            if silent
            else "experiment: This node's folder is empty, and the other nodes have not agreed on an experiment."
        )
        own = Alarm(Code.DISK_FAULT, self._disk_trouble) or Alarm(Code.OTHER_EXPERIMENT, waiting)
        return own, *self._host.membership.alarms(self._host.now())
