"""The experiments that one cluster file has run: starting the next, listing, choosing and deleting them.

Each function sees only this machine's part of an experiment.
"""

import datetime
import fcntl
import logging
import os
import re
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import DEFAULT_EXPERIMENT, EXPERIMENTS_FOLDER, Cluster
from beamloop.config.file import read_cluster, write_cluster, write_nodes
from beamloop.config.members import MemberList
from beamloop.control.kept_settings import KEPT_FILE
from beamloop.control.site_knobs import keep_for_site, of_site
from beamloop.deploy.members import nodes_in_service
from beamloop.errors import InputError
from beamloop.net.access import experiments_here, members_here
from beamloop.net.members_file import encode_members
from beamloop.net.stamps import DELETED_PREFIX, files_in, prevailing

log = logging.getLogger(__name__)


class Experiment(msgspec.Struct, frozen=True):
    """One line of `beamloop experiment list`."""

    name: str
    identity: str  # Empty until it has first run.
    current: bool  # The cluster file names it.
    running: bool
    last_written: datetime.datetime | None
    size_bytes: int
    folder: str


def chosen_cluster(cluster_file: Path, name: str | None) -> Cluster:
    """An earlier experiment has the nodes and settings that it last ran with, and today's credentials and archive."""
    current = read_cluster(cluster_file)
    chosen = (
        with_own_facts(current) if name in (None, current.experiment) else _as_it_ran(current, name or "")
    )
    return members_here(chosen).applied_to(chosen)


def with_own_facts(cluster: Cluster) -> Cluster:
    """A resumed experiment keeps its metadata and polarisation, since the file's are a later team's by then."""
    if cluster.experiment not in cluster.earlier_experiments:
        return cluster
    return with_facts_of(_as_it_ran(cluster, cluster.experiment), cluster)


def with_facts_of(then: Cluster, cluster: Cluster) -> Cluster:
    detector = replace(cluster.detector, polarisation=then.detector.polarisation)
    return replace(cluster, metadata=then.metadata, detector=detector)


def has_kept_file(cluster: Cluster) -> bool:
    with suppress(InputError):
        return bool(read_cluster(cluster.experiment_folder / KEPT_FILE))
    return False


def keep_cluster_file(cluster: Cluster) -> None:
    with suppress(OSError):  # `start_next` tries again, and other machines keep it too.
        write_cluster(with_own_facts(cluster), cluster.experiment_folder / KEPT_FILE)


def lack_of_nodes(cluster: Cluster, known: MemberList) -> str:
    """Why it must not start, if so. On later nodes, an earlier experiment would call all its frames lost."""
    ran_with = _as_it_ran(cluster, cluster.experiment)
    listed = {node.name for node in known.with_all(cluster).node}
    keepers = (node for node in nodes_in_service(ran_with, known) if node.role in ("edge", "archive"))
    if lacking := [node.name for node in keepers if node.name not in listed]:
        return (
            f"The experiment {cluster.experiment} keeps its records on {', '.join(lacking)}, which the cluster file "
            f"lacks. Copy their lines from {cluster.experiment_folder / KEPT_FILE}. To do without a node, retire it."
        )
    return ""


def check_one_experiment(cluster: Cluster) -> None:
    here = experiments_here(cluster)
    examples = {experiment: folder for folder, experiment in here.items()}
    if len(examples) > 1:
        owners = ", but ".join(f"{folder} belongs to {it}" for it, folder in examples.items())
        raise InputError(f"These folders are of different experiments: {owners}. Move the wrong one away.")


def start_next(cluster_file: Path, name: str) -> Cluster:
    """Makes the file name the new experiment and the nodes now in service, and leaves the rest of its text as it is."""
    current = read_cluster(cluster_file)
    following = replace(current, experiment=name)
    if experiments_here(_as_it_ran(current, name)):
        raise InputError(
            f"The experiment {name} has data in {following.experiment_folder}. Choose a new name."
        )
    if name in current.earlier_experiments:
        raise InputError(
            f"There has been an experiment {name}, whose data other machines may hold. Choose a new name."
        )
    with ExitStack() as locks:
        if not _lock_folders(current, locks):
            raise InputError(
                f"The experiment {current.experiment} is running here. Stop `beamloop up` first."
            )
        if not (current.experiment_folder / KEPT_FILE).exists():
            keep_cluster_file(current)
        # The file does not list an experiment that was left to resume another.
        left = [it for it in _with_kept_files(current) if it not in current.earlier_experiments]
        left = [it for it in left if it != current.experiment]
        names = dict.fromkeys([*current.earlier_experiments, *left, current.experiment])
        earlier = [it for it in names if it != name]
        nodes = nodes_in_service(current, members_here(current, patient=True))
        write_nodes(nodes, cluster_file, experiment=name, earlier_experiments=earlier)
    return read_cluster(cluster_file)


def _with_kept_files(current: Cluster) -> list[str]:
    found = []
    for name in DEFAULT_EXPERIMENT, *sorted(files_in(current.path(current.data) / EXPERIMENTS_FOLDER)):
        with suppress(InputError):  # Not a name that an experiment can have.
            found += [name] * has_kept_file(replace(current, experiment=name))
    return found


def list_experiments(current: Cluster) -> list[Experiment]:
    """Oldest first."""
    names = {
        DEFAULT_EXPERIMENT,
        current.experiment,
        *files_in(current.path(current.data) / EXPERIMENTS_FOLDER),
    }
    found = []
    for name in sorted(names):
        with suppress(InputError):  # Not a name that an experiment can have.
            replace(current, experiment=name)
            cluster = current if name == current.experiment else _as_it_ran(current, name)
            if cluster is current or _parts(cluster):
                found.append(_described(cluster, cluster is current))
    return sorted(found, key=lambda it: (it.current, it.last_written.timestamp() if it.last_written else 0))


def deletable(current: Cluster, name: str) -> Experiment:
    listed = {it.name: it for it in list_experiments(current)}
    if name not in listed:
        raise InputError(f"This machine has no experiment {name}. It has: {', '.join(listed)}.")
    if listed[name].current:
        raise InputError(
            f"The cluster file names {name}. Start the next with `beamloop experiment new` first."
        )
    return listed[name]


def delete(current: Cluster, name: str) -> list[Path]:
    """Returns the parts that stay because they are links, behind which anything may lie."""
    deletable(current, name)
    cluster = _as_it_ran(current, name)
    check_one_experiment(cluster)
    if name != DEFAULT_EXPERIMENT and cluster.experiment_folder.is_symlink():
        return [cluster.experiment_folder]
    links = [part for part in _parts(cluster) if part.is_symlink() and files_in(part)]
    with ExitStack() as locks:
        if not _lock_folders(cluster, locks):
            raise InputError(f"The experiment {name} is running here, or is being read. Stop that first.")
        identities, members = {*experiments_here(cluster).values()}, members_here(cluster, patient=True)
        knobs = of_site(current)
        with suppress(OSError):  # A full disk has room for that afterwards.
            keep_for_site(current, knobs)
            _mark_deleted(current, identities, members)
        try:
            # The kept file goes last, since it says which folders are the nodes'.
            for part in sorted(_parts(cluster), key=lambda part: part.name == KEPT_FILE):
                if part in links or (links and part.name == KEPT_FILE):
                    continue
                if part.is_dir() and not part.is_symlink():
                    shutil.rmtree(part)
                part.unlink(missing_ok=True)
            with suppress(OSError):  # It stays if somebody keeps other files in it.
                cluster.experiment_folder.rmdir()
            keep_for_site(current, knobs)
            _mark_deleted(current, identities, members)
        except OSError as error:
            raise InputError(f"Cannot delete {error.filename}: {error.strerror}.") from None
    return links


def _mark_deleted(current: Cluster, identities: set[str], members: MemberList) -> None:
    (folder := current.path(current.data) / EXPERIMENTS_FOLDER).mkdir(exist_ok=True)
    for identity in identities:
        (folder / (DELETED_PREFIX + identity)).write_bytes(encode_members(members))


def _as_it_ran(current: Cluster, name: str) -> Cluster:
    cluster = replace(current, experiment=name)
    if (kept := cluster.experiment_folder / KEPT_FILE).is_file():
        try:
            cluster = read_cluster(kept)
        except InputError as error:
            log.warning("The nodes are taken from today's cluster file. %s", error)
    cluster = replace(
        cluster, experiment=name, data=current.data, folder=current.folder, credentials=current.credentials
    )
    return _with_archive_of(current, cluster)


def _with_archive_of(current: Cluster, cluster: Cluster) -> Cluster:
    """An archive node takes its folders along when it moves, whether the file listed it or it was added."""
    ever = cluster
    with suppress(InputError):  # Whoever needs the list of members says what is wrong with it.
        ever = members_here(cluster).with_all(cluster)
    then = {node.name: node for node in ever.nodes("archive")}
    moved = {node.name: node for node in current.nodes("archive") if then.get(node.name, node) != node}
    with suppress(InputError):  # Its port was another node's then.
        return replace(cluster, node=tuple(({node.name: node for node in cluster.node} | moved).values()))
    return cluster


def _parts(cluster: Cluster) -> list[Path]:
    """What its nodes wrote. Its folder may also hold exports and backups, which bear its stamp too."""
    ever = members_here(cluster, patient=True).with_all(cluster)
    nodes = {node.name for node in ever.node} - {EXPERIMENTS_FOLDER}
    ours = re.compile(rf"\.logs|\.up-.*|gateway\d+|{re.escape(KEPT_FILE)}")
    names = sorted(files_in(cluster.experiment_folder))
    return [cluster.experiment_folder / name for name in names if name in nodes or ours.fullmatch(name)]


def _lock_folders(cluster: Cluster, locks: ExitStack) -> bool:
    """False if a process holds one. No node can start while they are locked."""
    for part in filter(os.path.isdir, _parts(cluster)):
        with suppress(OSError):  # No node runs in a folder that cannot be opened.
            locks.callback(os.close, descriptor := os.open(part, os.O_RDONLY))
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
    return True


def _described(cluster: Cluster, current: bool) -> Experiment:
    size_bytes, newest = 0, 0.0
    walked = (it for part in _parts(cluster) for it in os.walk(part))
    for path in (Path(folder, name) for folder, _, names in walked for name in names):
        with suppress(OSError):
            status = path.stat()
            size_bytes += status.st_size
            newest = max(newest, status.st_mtime * (path.suffix == ".segment"))
    with ExitStack() as locks:
        running = not _lock_folders(cluster, locks)
    return Experiment(
        cluster.experiment,
        prevailing(experiments_here(cluster)),
        current,
        running,
        datetime.datetime.fromtimestamp(round(newest)).astimezone() if newest else None,
        size_bytes,
        str(cluster.experiment_folder),
    )
