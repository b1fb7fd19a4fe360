"""The cluster file: one description of both sites, shared by every node."""

import re
from collections import Counter
from pathlib import Path, PurePosixPath
from typing import Annotated, Any, Literal

from msgspec import Meta
from msgspec.structs import replace

from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, StoreConfig
from beamloop.config.metrics import MetricConfig, MetricName
from beamloop.config.section import Positive, Section
from beamloop.config.tags import TagsConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.errors import InputError
from beamloop.model.addresses import split_address
from beamloop.model.tags import Tagging
from beamloop.model.value_names import MAX_VALUES, PULSE_ID, ValueType, require_name

Role = Literal["edge", "store", "agent", "ledger", "api", "broker", "worker", "archive", "metric"]
REMOTE_ROLES: frozenset[Role] = frozenset({"broker", "worker", "archive"})
DEFAULT_DATA = "data"
DEFAULT_EXPERIMENT = "default"
EXPERIMENTS_FOLDER = "experiments"
_FOLDER_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")


class Node(Section, frozen=True):
    """One process of the cluster. Write a `[[node]]` table for each."""

    name: str
    """The node's name, which also names its data folder."""
    role: Role
    """The job that the process does."""
    address: str = ""
    """Where it listens, as `host:port` with IPv4. It takes the next port too. A worker needs no address."""
    machine: str | None = None
    """The machine on which `beamloop up` starts it. By default, that is the host in its address."""
    rack: str | None = None
    """A name for nodes that can fail together. The second copy of a frame goes to another rack. Only you know your
    racks, so there is no default: name them if machines share power or a switch (journal/two-copy-log.md)."""
    slots: Annotated[int, Meta(ge=1)] = 1
    """For a worker: how many hits it indexes at once."""
    threads: Annotated[int, Meta(ge=0)] = 0
    """For an edge node: the most blocks of frames that it, or each of its lanes, reduces at once. 0 means one for each
    core."""
    disk_gib: Positive | None = None
    """For an edge or archive node: the most that it may store of each experiment. By default, it may fill the disk."""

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
    """One TOML file describes every machine. Nodes read it when they start, and a misspelt key is an error."""

    detector: DetectorConfig
    """The frames, and how they are reduced."""
    instrument: InstrumentConfig
    """The frame counter and the knobs."""
    indexing: IndexingConfig
    """The unit cell and the indexer."""
    node: tuple[Node, ...]
    """The processes of the cluster."""
    store: StoreConfig = StoreConfig()
    """The database of commands, epochs and results."""
    verdicts: VerdictConfig = VerdictConfig()
    """How small a change counts as no change."""
    tags: TagsConfig = TagsConfig()
    """Kinds of frame that are counted apart."""
    values: dict[str, ValueType] = {}
    """The names and types of up to 32 values that each shot has, such as `delay_ps = "float"`. Both types have 64 bits,
    and `pulse_id` must be an `int`."""
    metadata: dict[str, Any] = {}
    """Anything that an export's manifest should record. NXmx files take `instrument`, `source` and `proposal` from it.
    """
    metrics: dict[MetricName, MetricConfig] = {}
    """Functions of your own, by name."""
    credentials: str | None = None
    """The folder of secrets with which nodes authenticate each other and encrypt the link. There is no default, because
    `beamloop init` must make it first. Without it, nodes listen only on loopback, and admit only their own user and
    root. Where the kernel cannot tell users apart, `beamloop up` makes `DATA/.credentials` (journal/api-safety.md)."""
    data: str = DEFAULT_DATA
    """The data folder. Each node keeps its files in `DATA/NAME`, and the logs are in `DATA/.logs`."""
    experiment: str = DEFAULT_EXPERIMENT
    """The name of the current beam time. With any name but the default, the nodes' folders lie below
    `DATA/experiments/NAME`."""
    earlier_experiments: tuple[str, ...] = ()
    """The names of earlier experiments, which cannot be used again. `beamloop experiment new` writes this key."""
    folder: str = "."
    """The folder from which relative paths start. By default, it is the one that holds the cluster file."""
    token_generation: Annotated[int, Meta(ge=0)] = 0
    """Raise this number to replace the API's tokens, for example after one has leaked."""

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

    @property
    def tagging(self) -> Tagging:
        """A JUNGFRAU's gateway, which needs both these settings, may miss the frame with which a pattern begins."""
        may_miss = bool(self.detector.calibration) and self.detector.stream_delay_s is not None
        return replace(self.tags.tagging, may_lack=may_miss and self.tags.by == "frame")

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
