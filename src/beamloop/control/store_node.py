"""The `store` role."""

from contextlib import closing

from beamloop.config.cluster import Cluster, Node
from beamloop.control.store.server import Database, StoreServer
from beamloop.control.store.single import File, SingleDatabase
from beamloop.control.store.sqlite import SqliteFile
from beamloop.errors import InputError
from beamloop.net.access import folder_of
from beamloop.net.calls import Router
from beamloop.net.health import answer_health
from beamloop.net.host import Host


async def run(host: Host, cluster: Cluster, node: Node, *, file: File | None = None) -> None:
    if len(cluster.nodes("store")) > 1:
        raise InputError('SQLite takes one store node. Remove the others, or set [store] kind = "etcd".')
    folder = folder_of(cluster, node.name)
    with closing(SqliteFile(folder / "control.sqlite")) as sqlite:
        await _serve(host, node, SingleDatabase(host, file or sqlite))


async def _serve(host: Host, node: Node, database: Database) -> None:
    router = Router()
    answer_health(router, database.health)
    StoreServer(database, router)
    async with host.listen(node.address, router):
        await database.run()
