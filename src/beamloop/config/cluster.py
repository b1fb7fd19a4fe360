"""The cluster file: one description of both sites, shared by every node."""

from pathlib import Path
from typing import Literal

from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, StoreConfig
from beamloop.config.section import Section
from beamloop.errors import InputError

Role = Literal["edge", "store", "agent", "ledger", "api", "broker", "worker", "archive"]
REMOTE_ROLES: frozenset[Role] = frozenset({"broker", "worker", "archive"})


class Node(Section, frozen=True):
    name: str
    role: Role
    # host:port. The next port is reserved too: an edge node takes frames there, and etcd meets its peers.
    address: str = ""
    rack: str | None = None
    slots: int = 1  # Worker: hits indexed at once.
    threads: int = 2  # Edge: frames reduced at once.
    disk_gib: float | None = None  # Edge and archive: the most that it may store.

    @property
    def second_address(self) -> str:
        host, _, port = self.address.rpartition(":")
        return f"{host}:{int(port) + 1}"


class Cluster(Section, frozen=True):
    detector: DetectorConfig
    instrument: InstrumentConfig
    indexing: IndexingConfig
    node: tuple[Node, ...]
    store: StoreConfig = StoreConfig()
    data: str = "data"  # Each node keeps its files in a folder of its name below this one.
    folder: str = "."  # What relative paths start from: where the cluster file lies.

    def nodes(self, role: Role) -> list[Node]:
        return [node for node in self.node if node.role == role]

    def named(self, name: str) -> Node:
        for node in self.node:
            if node.name == name:
                return node
        raise InputError(
            f"No node is called {name!r}. The cluster has: {', '.join(n.name for n in self.node)}."
        )

    def path(self, relative: str) -> Path:
        return Path(self.folder, relative)
