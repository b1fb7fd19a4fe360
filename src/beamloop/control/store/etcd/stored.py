"""Answers reads from what one stopped etcd member holds, without the other members.

A member's disk names its peers' ports, which the next experiment may be using. So a copy is started as a cluster of
its own, and read once. The member's folder is not changed. It may be behind the others, so a reader compares them.
"""

import asyncio
import logging
import shutil
import tempfile
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from beamloop.config.cluster import Cluster, Node
from beamloop.control.store.etcd.etcd_http import EtcdHttp, Range
from beamloop.control.store.etcd.process import EtcdProcess
from beamloop.control.store.etcd.values import checked
from beamloop.control.store.protocol import StoreEntries, StoreRead
from beamloop.control.store.table import Table
from beamloop.errors import Corrupt, Refused, Unreachable
from beamloop.net.access import folder_of
from beamloop.net.calls import Answer, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host

log = logging.getLogger(__name__)

READ_WITHIN_S = 60.0


async def serve_stored(host: Host, cluster: Cluster, node: Node) -> None:
    table, router = Table(), Router()
    try:
        table.apply(await _entries(host, cluster, node))
    except (OSError, Corrupt) as error:
        log.warning("etcd's files cannot be read: %r", error)

    async def read(request: StoreRead, _: memoryview) -> Answer:
        if not table.entries:
            raise Refused(f"{node.name} has no etcd files that can be read.")
        return StoreEntries(), [msgspec.msgpack.encode(table.select(request.keys, request.prefixes))]

    router.call(StoreRead, read)
    answer_health(router, Health)
    async with host.listen(node.address, router):
        await asyncio.Future()


async def _entries(host: Host, cluster: Cluster, node: Node) -> dict[str, bytes]:
    folder, prefix = folder_of(cluster, node.name), cluster.store.prefix.encode()
    with (
        tempfile.TemporaryDirectory(prefix="beamloop-etcd-") as copy,
        closing(EtcdProcess(cluster, node, Path(copy))) as process,
    ):
        await host.offload(shutil.copytree, folder / "etcd/data", Path(copy, "etcd/data"))
        process.start({node.name: process.peer_url(node)}, "--force-new-cluster")
        gateway, whole = EtcdHttp(["http://localhost"], process.socket), {"key": prefix + b"/"}
        try:
            async with asyncio.timeout(READ_WITHIN_S):
                while process.running:
                    with suppress(Refused, Unreachable):
                        found = await gateway.call("kv/range", whole | {"range_end": prefix + b"0"}, Range)
                        return {
                            pair.key.removeprefix(whole["key"]).decode(errors="replace"): checked(
                                pair.key, pair.value
                            )
                            for pair in found.kvs
                        }
                    await asyncio.sleep(0.1)
        finally:
            await gateway.close()
    raise OSError("etcd ended")
