"""A node's folders of the experiments that do not run, for their repair and hand-over."""

import fcntl
import os
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from beamloop.config.cluster import DEFAULT_EXPERIMENT, EXPERIMENTS_FOLDER, Cluster, Node
from beamloop.config.file import read_cluster
from beamloop.config.members import MemberList
from beamloop.control.earlier.links import experiments_nearby, experiments_under, link_below
from beamloop.errors import BeamloopError, InputError, Refused
from beamloop.net.access import experiments_here, folder_of, host_in, members_here
from beamloop.net.disk import FolderDisk
from beamloop.net.host import Opened
from beamloop.net.members import EarlierList
from beamloop.net.members_file import FILE, decode_members, encode_members, members_in
from beamloop.net.stamps import DELETED_PREFIX, STAMP_SUFFIX, experiments_of, files_in, stamp_among
from beamloop.storage.offline import listed_in, segment_names


def folders_of_earlier(cluster: Cluster, name: str) -> dict[str, Path]:
    """Where this node's folder would lie in each other experiment of this machine."""
    data = cluster.path(cluster.data)
    folders = {it: data / EXPERIMENTS_FOLDER / it for it in sorted(files_in(data / EXPERIMENTS_FOLDER))}
    folders[DEFAULT_EXPERIMENT] = data
    return {it: folder / name for it, folder in folders.items() if it != cluster.experiment}


def has_batches(folder: Path) -> bool:
    with suppress(OSError):
        return bool(segment_names(folder))
    return False


def handed_over_folders(cluster: Cluster, name: str) -> tuple[str, ...]:
    """Patterns for the folders that a node's hand-over covers. It sees nothing else on the node's disk."""
    return str(Path(cluster.data, name)), str(Path(cluster.data, EXPERIMENTS_FOLDER, "*", name))


class RealEarlierFolders:
    """See `EarlierFolders`."""

    def __init__(
        self,
        running: Cluster,
        node: str,
        as_it_ran: Callable[[str], Cluster],
        kept_file: str,
        earlier_data: Sequence[Path] = (),
    ) -> None:
        """`as_it_ran` gives an experiment's cluster, from the file in its folder that `kept_file` names.

        The experiments under `earlier_data` are linked at once, before a peer can take them for lost here.
        """
        self._running, self._node, self._as_it_ran, self._kept_file = running, node, as_it_ran, kept_file
        self._writing = threading.RLock()
        self._data = running.path(running.data)
        # A link of this name is hidden by the experiment that lies in `data` itself.
        self._earlier_data = *earlier_data, self._data / EXPERIMENTS_FOLDER / DEFAULT_EXPERIMENT
        self._require_running_in_place()
        self._link()

    def _require_running_in_place(self) -> None:
        """Repair may have given this node its part of the running experiment while `data` was another."""
        own = folder_of(self._running, self._node)
        for experiment in experiments_under(self._earlier_data):
            if (
                has_batches(part := experiment / self._node)
                and self._ran_here(part)
                and not self._is_copy(own, part)
            ):
                raise InputError(
                    f"{self._node} has its records of the experiment in {own.parent} under a later `data`. "
                    f"Move all that is in {part} into {own}. For a new experiment, choose another `data`."
                )

    def _ran_here(self, part: Path) -> bool:
        """Whether this folder lies under its experiment's identity, and that ran where the running one does."""
        with suppress(InputError):
            return (
                stamp_among(files_in(part), part).endswith(part.parent.name)
                and read_cluster(part.parent / self._kept_file).experiment_path
                == self._running.experiment_path
            )
        return False

    def _link(self) -> list[Path]:
        """Returns the experiments under every earlier `data`, which a link that the user made may lead to as well."""
        linked = (it for it in experiments_under([self._data]) if it != self._data and it.is_symlink())
        link_below(self._data, found := list(experiments_under([*self._earlier_data, *linked])))
        return found

    def out_of_reach(self) -> list[str]:
        found = *self._link(), *experiments_nearby(self._running, self._address(), self._kept_file)
        own = folder_of(self._running, self._node), *folders_of_earlier(self._running, self._node).values()
        holding = {(it / self._node).resolve() for it in found if has_batches(it / self._node)}
        apart = holding - {it.resolve() for it in own}
        return sorted(str(it) for it in apart if not any(self._is_copy(folder, it) for folder in own))

    def _is_copy(self, folder: Path, original: Path) -> bool:
        """Whether `folder` has every batch of `original`. An edge node trims only what the archive holds twice."""
        with suppress(BeamloopError, OSError):
            if stamp_among(files_in(folder), folder) == stamp_among(files_in(original), original):
                (batches, whole), (needed, needed_whole) = listed_in(folder), listed_in(original)
                may_trim = (node := self._own_node()) is not None and node.role == "edge"
                return needed <= batches and (may_trim or needed_whole <= whole)
        return False

    def _own_node(self) -> Node | None:
        nodes = members_here(self._running).with_all(self._running).node
        return next((it for it in nodes if it.name == self._node), None)

    def _address(self) -> str | None:
        return node.address if (node := self._own_node()) else None

    def names(self) -> list[str]:
        folders = self._folders()
        used = experiments_of(folders.values(), "")
        return [name for name, folder in folders.items() if folder in used]

    def under_other_names(self) -> list[str]:
        return [name for name, (_, folder) in self._namesakes().items() if experiments_of([folder], "")]

    def _namesakes(self) -> dict[str, tuple[Node, Path]]:
        """By experiment: the node that ran at this one's address under another name, and its folder here."""
        address, found = self._address(), {}
        for name in folders_of_earlier(self._running, self._node):
            with suppress(InputError):
                cluster = self._cluster(name)
                for node in (*cluster.nodes("edge"), *cluster.nodes("archive")):
                    if node.address == address and node.name != self._node:
                        found[name] = node, folder_of(cluster, node.name)
        return found

    @cached_property
    def _former_names(self) -> dict[str, str]:
        """No folder may have two keepers, or it would pass for two copies. So a name that is in use is left alone."""
        present = {it.name: it.role for it in members_here(self._running).with_all(self._running).node}
        own = folders_of_earlier(self._running, self._node)
        return {
            name: node.name
            for name, (node, _) in self._namesakes().items()
            if node.name not in present
            and node.role == present.get(self._node)
            and not has_batches(own[name])
        }

    def _name_in(self, experiment: str) -> str:
        return self._former_names.get(experiment, self._node)

    def _folders(self) -> dict[str, Path]:
        folders = folders_of_earlier(self._running, self._node)
        return {name: folder.with_name(self._name_in(name)) for name, folder in folders.items()}

    def deleted(self) -> list[str]:
        names = files_in(self._running.path(self._running.data) / EXPERIMENTS_FOLDER)
        return sorted(it.removeprefix(DELETED_PREFIX) for it in names if it.startswith(DELETED_PREFIX))

    def lists_of_deleted(self) -> list[MemberList]:
        found = []
        for path in (self._running.path(self._running.data) / EXPERIMENTS_FOLDER).glob(f"{DELETED_PREFIX}*"):
            with suppress(OSError, InputError):
                found += [decode_members(noted)] if (noted := path.read_bytes()) else []
        return found

    def lists(self) -> list[EarlierList]:
        folders, found = self._folders(), []
        for name, folder in folders.items():
            with suppress(InputError):  # One folder's trouble is its own.
                if experiments_of([folder], ""):
                    identity = (
                        stamp_among(files_in(folder), folder) or self.open(name).host.membership.experiment
                    )
                    found.append(EarlierList(name, identity, members_in([folder])))
        return found

    def claim(self, name: str) -> ExitStack:
        with ExitStack() as claimed:
            folder = self._folders()[name]
            claimed.callback(os.close, descriptor := os.open(folder, os.O_RDONLY))
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return claimed.pop_all()

    def open(self, name: str) -> Opened:
        cluster, text = self._cluster(name), ""
        kept, listed = cluster.experiment_folder / self._kept_file, self._running.node
        with suppress(FileNotFoundError, InputError):  # Today's file stands in.
            text = kept.read_text("utf-8")
            listed = read_cluster(kept).node
        return Opened(host_in(cluster, self._name_in(name)), cluster, text, listed)

    def join(self, name: str, identity: str, cluster_file: str, members: MemberList) -> None:
        with self._writing:
            self._link()  # A new folder would hide one that can be linked.
            cluster = self._cluster(name)
            if Path(identity).name != identity or {*experiments_here(cluster).values()} - {identity}:
                raise Refused(f"{cluster.experiment_folder} belongs to another experiment of that name.")
            if identity in self.deleted() and name not in self.names():
                raise Refused(f"The experiment {name} was deleted there.")
            if (
                identity.endswith(name)
                and (link := cluster.experiment_folder).is_symlink()
                and not link.exists()
            ):
                link.unlink(missing_ok=True)  # A node's link to a disk that is lost.
            if cluster_file and not (cluster.experiment_folder / self._kept_file).exists():
                FolderDisk(cluster.experiment_folder).replace(self._kept_file, cluster_file.encode())
                vars(self).pop("_former_names", None)  # That file may give this node another name.
            FolderDisk(folder_of(cluster, self._name_in(name))).replace(identity + STAMP_SUFFIX)
            self.learn(name, members)

    def learn(self, name: str, members: MemberList) -> None:
        with self._writing:
            if name in self.names():
                cluster = self._cluster(name)
                known = members_here(cluster).merged(members.entries)
                FolderDisk(folder_of(cluster, self._name_in(name))).replace(FILE, encode_members(known))

    def _cluster(self, name: str) -> Cluster:
        if replace(self._running, experiment=name) == self._running:  # That also checks the name.
            raise Refused(f"The experiment {name} is running.")
        return self._as_it_ran(name)
