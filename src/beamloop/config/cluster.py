"""The cluster file: one description of both sites, shared by every node."""

import re
from collections import Counter
from pathlib import Path, PurePosixPath
from typing import Annotated, Any, Literal

from msgspec import Meta

from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, StoreConfig
from beamloop.config.metrics import MetricConfig, MetricName
from beamloop.config.section import Positive, Section
from beamloop.config.tags import TagsConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.errors import InputError
from beamloop.model.addresses import split_address
from beamloop.model.value_names import MAX_VALUES, PULSE_ID, ValueType, require_name

Role = Literal["edge", "store", "agent", "ledger", "api", "broker", "worker", "archive", "metric"]
REMOTE_ROLES: frozenset[Role] = frozenset({"broker", "worker", "archive"})
DEFAULT_DATA = "data"
DEFAULT_EXPERIMENT = "default"
EXPERIMENTS_FOLDER = "experiments"
_FOLDER_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")


class Node(Section, frozen=True):
    name: str
    role: Role
    # host:port. The next port is reserved too: an edge node takes frames there, and etcd meets its peers.
    address: str = ""
    machine: str | None = None  # Where `beamloop up` starts it. By default, the host in its address.
    # Nodes that fail together. Second copies go to another rack, and so outlast this one. Only the site knows its
    # racks, so there is no default. Name them if machines share power or a switch. See journal/two-copy-log.md.
    rack: str | None = None
    slots: Annotated[int, Meta(ge=1)] = 1  # Worker: hits indexed at once.
    threads: Annotated[int, Meta(ge=0)] = 0  # Edge: blocks reduced at once. 0: one for each core.
    disk_gib: Positive | None = None  # Edge and archive: the most that it may store.

    def __post_init__(self) -> None:
        if self.address:
            split_address(self.second_address)
        elif self.role != "worker":
            raise InputError(f'Node {self.name} needs an address, such as address = "127.0.0.1:7400"')

    @property
    def second_address(self) -> str:
        host, port = split_address(self.address)
        return f"{host}:{port + 1}"

    @property
    def health_address(self) -> str:
        """An API node's first port speaks HTTP."""
        return self.second_address if self.role == "api" else self.address


def machine_of(node: Node) -> str:
    return node.machine or (split_address(node.address)[0] if node.address else "127.0.0.1")


class Cluster(Section, frozen=True):
    detector: DetectorConfig
    instrument: InstrumentConfig
    indexing: IndexingConfig
    node: tuple[Node, ...]
    store: StoreConfig = StoreConfig()
    verdicts: VerdictConfig = VerdictConfig()
    tags: TagsConfig = TagsConfig()
    values: dict[str, ValueType] = {}  # What each shot has of its own, such as a pulse id or a position.
    # For an export's manifest, such as the proposal. NXmx masters take `instrument`, `source` and `proposal`.
    metadata: dict[str, Any] = {}
    metrics: dict[MetricName, MetricConfig] = {}
    # A folder of secrets, with which peers are authenticated and the link is encrypted. It must be made first, by
    # `beamloop init`, so there is no default. Any address but loopback needs it. See journal/api-safety.md.
    credentials: str | None = None
    data: str = DEFAULT_DATA  # Each node keeps its files in a folder of its name below this one.
    experiment: str = DEFAULT_EXPERIMENT  # Any other has those folders below DATA/experiments/NAME.
    earlier_experiments: tuple[
        str, ...
    ] = ()  # Names that `experiment new` has left behind, and will not use again.
    folder: str = "."  # What relative paths start from: where the cluster file lies.
    token_generation: Annotated[int, Meta(ge=0)] = 0  # Raising it replaces the API's tokens, as after a leak.

    def __post_init__(self) -> None:
        if not _FOLDER_NAME.fullmatch(self.experiment):
            raise InputError(
                f"{self.experiment!r} cannot name an experiment's folder. Use up to 64 of A-Z, a-z, 0-9 and _.-"
            )
        for name in self.values:
            require_name(name)
        if len(self.values) > MAX_VALUES or self.values.get(PULSE_ID, "int") != "int":
            raise InputError(f'[values] may name up to {MAX_VALUES} values, and {PULSE_ID} must be an "int"')
        listening = [node for node in self.node if node.address]
        ports = [node.address for node in listening] + [node.second_address for node in listening]
        for name, count in Counter(node.name for node in self.node).items():
            if not _FOLDER_NAME.fullmatch(name) or name == EXPERIMENTS_FOLDER:
                raise InputError(
                    f"{name!r} cannot name a node's folder. Use up to 64 of A-Z, a-z, 0-9 and _.-"
                )
            if count > 1:
                raise InputError(f"{count} nodes are called {name}. Give each a name of its own")
        for address, count in Counter(ports).items():
            if count > 1:
                raise InputError(f"{count} nodes use {address}. Each takes its own port and the next one")

    def nodes(self, role: Role) -> list[Node]:
        return [node for node in self.node if node.role == role]

    def named(self, name: str) -> Node:
        for node in self.node:
            if node.name == name:
                return node
        raise InputError(
            f"No node is called {name!r}. The cluster has: {', '.join(n.name for n in self.node)}."
        )

    @property
    def experiment_path(self) -> str:
        """The experiment's folder as the file spells it, which is the same on every machine."""
        below = () if self.experiment == DEFAULT_EXPERIMENT else (EXPERIMENTS_FOLDER, self.experiment)
        return PurePosixPath(self.data, *below).as_posix()

    @property
    def experiment_folder(self) -> Path:
        return self.path(self.experiment_path)

    def path(self, relative: str) -> Path:
        return Path(self.folder, relative)
