"""The `store` role."""

from contextlib import closing

from beamloop.config.cluster import Cluster, Node
from beamloop.control.store.server import StoreServer
from beamloop.control.store.single import File, SingleDatabase
from beamloop.control.store.sqlite import SqliteFile
from beamloop.errors import InputError
from beamloop.net.access import folder_of
from beamloop.net.calls import Router
from beamloop.net.health import answer_health
from beamloop.net.host import Host


async def run(
    host: Host, cluster: Cluster, node: Node, *, file: File | None = None, for_reading: bool = False
) -> None:
    logged = bool(cluster.nodes("agent") and cluster.nodes("edge"))
    if cluster.store.kind == "etcd":
        from beamloop.control.store.etcd.node import serve  # Its HTTP client takes a while to import.

        await serve(host, cluster, node, logged=logged, for_reading=for_reading)
        return
    if len(cluster.nodes("store")) > 1:
        raise InputError('SQLite takes one store node. Remove the others, or set [store] kind = "etcd".')
    with closing(SqliteFile(folder_of(cluster, node.name) / "control.sqlite")) as sqlite:
        database, router = SingleDatabase(host, file or sqlite), Router()
        answer_health(router, database.health)
        StoreServer(database, router, host.random, logged=logged)
        async with host.listen(node.address, router):
            await database.run()
