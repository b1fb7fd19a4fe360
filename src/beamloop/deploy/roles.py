"""Which code each role runs. A process imports only its own."""

import shutil
import tempfile
from collections.abc import Callable, Coroutine
from contextlib import closing
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.control.kept_settings import serve_kept_file
from beamloop.net.access import folder_of
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host

Run = Callable[..., Coroutine[Any, Any, None]]
"""`run(host, cluster, node)`, until it is cancelled."""

_MODULE_OF: dict[Role, str] = {
    "edge": "edge.node",
    "store": "control.store_node",
    "agent": "control.agent_node",
    "ledger": "ledger.node",
    "api": "api.node",
    "broker": "refine.broker_node",
    "worker": "refine.worker_node",
    "archive": "archive.node",
    "metric": "user_metrics.node",
}


async def _serve_log(host: Host, cluster: Cluster, node: Node) -> None:
    """An edge or archive node that only answers for what it has stored.

    It repairs nothing, since a peer that is served later is not lost, and the disk may be the next experiment's too.
    """
    from beamloop.control.log.watermarks import WatermarkReplica
    from beamloop.storage.service import Storage

    storage = Storage(host, node, cluster.nodes(node.role))
    if node.role == "edge":
        WatermarkReplica(host, storage.router, marks_folder=False)
    answer_health(storage.router, lambda: Health(members=host.membership.members.known))
    serve_kept_file(storage.router, host, cluster)
    await storage.run(tend=False)


async def _serve_sqlite(host: Host, cluster: Cluster, node: Node) -> None:
    """From a copy, since SQLite writes beside a file that it opens."""
    from beamloop.control.store.sqlite import SqliteFile

    with tempfile.TemporaryDirectory(prefix="beamloop-") as copy:
        for path in folder_of(cluster, node.name).glob("control.sqlite*"):
            shutil.copyfile(path, Path(copy, path.name))
        with closing(SqliteFile(Path(copy, "control.sqlite"))) as file:
            await program_of("store")(host, cluster, node, file=file)


def reader_of(cluster: Cluster, role: Role) -> Run:
    """What a store, edge or archive node of a stopped experiment runs while it is read."""
    if role != "store":
        return _serve_log
    if cluster.store.kind == "sqlite":
        return _serve_sqlite
    if not cluster.store.endpoints:
        from beamloop.control.store.etcd.stored import serve_stored

        return serve_stored
    from beamloop.control import store_node

    return partial(store_node.run, for_reading=True)


def program_of(role: Role) -> Run:
    run: Run = import_module(f"beamloop.{_MODULE_OF[role]}").run
    return run
