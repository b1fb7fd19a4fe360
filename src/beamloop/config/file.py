"""Reading and writing the cluster file."""

import os
import re
import shutil
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.errors import InputError

_NEEDED: dict[Role, int] = {"edge": 2, "store": 1, "agent": 1, "ledger": 1, "api": 1}
# From its heading to its last key, so that a comment above the next table stays.
_NODE_TABLE = re.compile(
    r"^[ \t]*\[\[ *node *\]\].*\n(?:(?:[ \t]*(?:#.*)?\r?\n)*[ \t]*[^\[#\s].*\n)*", re.MULTILINE
)


def read_cluster(path: Path) -> Cluster:
    """Read a cluster file. Raises `InputError` if it cannot be read, is not valid, or lacks a needed node."""
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        folder = path.resolve().parent / str(table.get("folder", ""))
        cluster = msgspec.convert(table | {"folder": str(folder)}, Cluster)
    except OSError as error:
        raise InputError(
            f"Cannot read {path}: {error.strerror}. `beamloop init` writes a cluster file."
        ) from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text ({error}). Save it as UTF-8.") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {error}. `beamloop reference cluster-file` lists the keys.") from None
    for role, least in _NEEDED.items():
        if (count := len(cluster.nodes(role))) < least:
            raise InputError(
                f'{path} has {count} nodes with role = "{role}", and a cluster needs at least {least}.'
            )
    if (count := len(cluster.nodes("metric"))) > 1 or (cluster.metrics and not count):
        raise InputError(
            f'{path} has {count} nodes with role = "metric", and [metrics] needs exactly one, at the hutch. '
            "docs/how-to/user-metrics.md has an example."
        )
    return cluster


def write_cluster(cluster: Cluster, path: Path) -> None:
    """Relative paths in `cluster` will be read as relative to the file."""
    replace_file(path, msgspec.toml.encode(cluster))


def replace_file(path: Path, content: bytes) -> None:
    """Neither a full disk nor a loss of power leaves it cut short, or brings the old content back."""
    target = path.resolve()
    draft = target.with_name(f".{target.name}.{os.getpid()}.new")
    try:
        draft.touch(0o600 if target.exists() else 0o666)  # The file may be a secret.
        draft.write_bytes(content)
        if target.exists():
            old = target.stat()
            # A user may keep a group that they are in, and only root may keep another's ownership.
            with suppress(PermissionError):
                os.chown(draft, -1, old.st_gid)
                os.chown(draft, old.st_uid, -1)
            shutil.copymode(target, draft)
        rename_durably(draft, target)
    finally:
        draft.unlink(missing_ok=True)


def rename_durably(draft: Path, target: Path) -> None:
    """Give a finished file its name in the same folder. Afterwards, both content and name outlast a loss of power."""
    sync_path(draft)
    draft.replace(target)
    sync_path(target.parent)


def sync_path(path: Path) -> None:
    """Make a file's content, or a folder's names, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_nodes(nodes: Sequence[Node], path: Path) -> None:
    """Make the file list these nodes. Where each has a `[[node]]` table, the rest of the text stays as it is."""
    listed = {node.name: node for node in read_cluster(path).node}
    if listed == (wanted := {node.name: node for node in nodes}):
        return
    text = path.read_bytes().decode("utf-8-sig") + "\n"

    def table_of(node: Node) -> str:
        return f"[[node]]\n{msgspec.toml.encode(node).decode()}"

    def kept(table: re.Match[str]) -> str:
        if not (node := wanted.get(tomllib.loads(table[0])["node"][0]["name"])):
            return ""
        return table[0] if node == listed[node.name] else table_of(node)

    if _NODE_TABLE.search(text):
        added = (f"{table_of(it)}\n" for it in nodes if it.name not in listed)
        edited = (_NODE_TABLE.sub(kept, text) + "".join(added)).encode()
    else:
        edited = msgspec.toml.encode(tomllib.loads(text) | {"node": nodes})
    try:
        replace_file(path, edited)
    except OSError as error:
        raise InputError(f"Cannot write {path}: {error.strerror}.") from None
