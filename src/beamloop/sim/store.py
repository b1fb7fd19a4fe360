"""The store node under virtual time: the real server, with a file on the virtual disk in place of SQLite."""

import msgspec
import xxhash

from beamloop.config.cluster import Cluster, Node
from beamloop.control import store_node
from beamloop.control.store import Writes
from beamloop.control.store.protocol import ENTRIES
from beamloop.net.host import Disk, Host

_NAME = "control"


class VirtualFile:
    """Rewritten whole at every commit, since virtual stores are small."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._entries: dict[str, bytes] = {}

    def load(self) -> dict[str, bytes]:
        """Like SQLite's, a damaged file counts as empty."""
        data = self._disk.read(_NAME) if _NAME in self._disk.sizes() else b""
        stored = ENTRIES.decode(data[8:]) if xxhash.xxh3_64_digest(data[8:]) == data[:8] else {}
        self._entries = {key: value for key, value in stored.items() if value is not None}
        return self._entries

    def write(self, writes: Writes) -> None:
        self._entries = {
            key: value for key, value in {**self._entries, **writes}.items() if value is not None
        }
        body = msgspec.msgpack.encode(self._entries)
        self._disk.replace(_NAME, xxhash.xxh3_64_digest(body), body)


async def run_store(host: Host, cluster: Cluster, node: Node) -> None:
    await store_node.run(host, cluster, node, file=VirtualFile(host.disk))
