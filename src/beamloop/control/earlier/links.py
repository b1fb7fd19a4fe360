"""Experiments that lie under an earlier `data` of the cluster file.

Repair and hand-over see only what lies below today's `data`, so a node links each such experiment there. The link is
named after the experiment's identity, which is the same on every machine and is no other experiment's name.
"""

import logging
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from beamloop.config.cluster import DEFAULT_EXPERIMENT, EXPERIMENTS_FOLDER, Cluster
from beamloop.config.file import read_cluster, sync_path
from beamloop.errors import InputError
from beamloop.net.stamps import DELETED_PREFIX, experiments_of, files_in, prevailing

log = logging.getLogger(__name__)

_USES_FILE = "data.uses"  # Each line has a cluster file or an edge node's address, a tab, and its `data`.


def note_data(cluster_file: Path, cluster: Cluster) -> list[Path]:
    """Note this cluster's `data`, and return those that it had before on this machine, the newest first.

    The note lies with the credentials, since a service may write nowhere else outside `data`. Clusters may share
    those. One is the same as another if it has its file, or an edge node's address.
    """
    path, used = cluster.path(cluster.credentials or ".") / _USES_FILE, list[tuple[str, str]]()
    keys = {str(cluster_file.resolve()), *(node.address for node in cluster.nodes("edge"))}
    try:
        with suppress(FileNotFoundError):
            lines = (line.partition("\t") for line in path.read_text("utf-8", "replace").splitlines())
            used = [(key, data) for key, _, data in lines if key in keys and data]
        if dict(used) != dict.fromkeys(keys, cluster.data):
            with path.open("a", encoding="utf-8") as file:  # The line before may have been cut short.
                file.write("\n" + "".join(f"{key}\t{cluster.data}\n" for key in sorted(keys)))
            sync_path(path)
    except OSError as error:
        log.warning(
            "Cannot write %s: %s. If `data` changes, link the old folder yourself.", path, error.strerror
        )
    return [
        cluster.path(it) for it in dict.fromkeys(data for _, data in reversed(used)) if it != cluster.data
    ]


def experiments_under(data_folders: Iterable[Path]) -> Iterator[Path]:
    """The folders that may each hold an experiment's node folders."""
    for data in data_folders:
        yield data
        yield from (data / EXPERIMENTS_FOLDER / it for it in sorted(files_in(data / EXPERIMENTS_FOLDER)))


def link_below(data: Path, experiments: Iterable[Path]) -> None:
    """Link each of these experiments, unless `data` has it already or it was deleted there."""
    below = data / EXPERIMENTS_FOLDER
    hidden = below / DEFAULT_EXPERIMENT  # That name means `data` itself.
    for folder in experiments:
        if (identity := _identity_of(folder)) and not (
            identity in map(_identity_of, {*experiments_under([data])} - {hidden})
            or DELETED_PREFIX + identity in files_in(below)
        ):
            try:
                below.mkdir(parents=True, exist_ok=True)
                with suppress(FileExistsError):  # Another node of this machine was faster.
                    (below / identity[-64:].lstrip("_-")).symlink_to(folder.resolve())
            except OSError as error:
                log.warning("Cannot link %s in %s, so it is not repaired: %s.", folder, below, error.strerror)


def experiments_nearby(cluster: Cluster, address: str | None, kept_file: str) -> Iterator[Path]:
    """Those near the cluster file or its `data` that ran where they lie, with a node at this address.

    Release 0.5.0 noted no change of `data`. A backup does not lie where it ran.
    """
    beside = (Path(cluster.folder, it) for it in files_in(Path(cluster.folder)))
    for data in {*beside, *_with_one_other_part(cluster.path(cluster.data), len(Path(cluster.data).parts))}:
        for folder in experiments_under([data]):
            with suppress(InputError):
                kept = read_cluster(folder / kept_file)
                if cluster.path(kept.data).resolve() == data.resolve() and any(
                    node.address == address for node in kept.node
                ):
                    yield folder


def _with_one_other_part(path: Path, among_last: int) -> Iterator[Path]:
    """Such as /data/p1234/beamloop for /data/p1235/beamloop."""
    for parent in path.parents[: max(among_last, 1)]:
        rest = path.parts[len(parent.parts) + 1 :]
        yield from (parent.joinpath(name, *rest) for name in files_in(parent))


def _identity_of(folder: Path) -> str:
    """Going by its nodes' folders. An export bears a stamp too, but has a table of epochs."""
    nodes = (folder / it for it in files_in(folder) if "epochs.csv" not in files_in(folder / it))
    with suppress(InputError):
        return prevailing(experiments_of(nodes, ""))
    return ""
