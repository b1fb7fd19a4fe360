"""Reading and writing the cluster file."""

import os
import shutil
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node, Role
from beamloop.errors import InputError

_NEEDED: dict[Role, int] = {"edge": 2, "store": 1, "agent": 1, "ledger": 1, "api": 1}


def read_cluster(path: Path) -> Cluster:
    """Read a cluster file. Raises `InputError` if it cannot be read, is not valid, or lacks a needed node."""
    try:
        cluster = parse_cluster(path.read_text(encoding="utf-8-sig"), path)
    except OSError as error:
        raise InputError(
            f"Cannot read {path}: {error.strerror}. `beamloop init` writes a cluster file."
        ) from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text ({error}). Save it as UTF-8.") from None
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


def parse_cluster(text: str, path: Path) -> Cluster:
    """The cluster that this text would describe at `path`. Raises `InputError` if it is not valid."""
    try:
        table = tomllib.loads(text)
        folder = path.resolve().parent / str(table.get("folder", ""))
        return msgspec.convert(table | {"folder": str(folder)}, Cluster)
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {error}. `beamloop reference cluster-file` lists the keys.") from None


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


def write_nodes(nodes: Sequence[Node], path: Path, **keys: Any) -> None:
    """Make the file list these nodes, and have these top-level keys. Its other text and its comments stay.

    The file is replaced only once the new text has been read back, and says what was meant.
    """
    import tomlkit  # Only a few commands edit the file, and every process reads it.

    before = read_cluster(path)
    listed, wanted = ({node.name: node for node in it} for it in (before.node, nodes))
    if listed == wanted and not keys:
        return
    try:
        document: Any = tomlkit.parse(path.read_text(encoding="utf-8-sig").removesuffix("\n") + "\n")
        document.update(keys)
        tables = document["node"]
        for place, old in reversed(list(enumerate(before.node))):
            if wanted.get(old.name) != old:
                _change_table(tables, place, wanted.get(old.name))
        for node in nodes:
            if node.name not in listed:
                tables.append(msgspec.to_builtins(node))
        text = tomlkit.dumps(document)
        after = parse_cluster(text, path)
        meant = replace(before, node=after.node, **keys)
        if msgspec.json.encode(after) != msgspec.json.encode(meant) or set(after.node) != set(nodes):
            raise InputError(
                f"Cannot edit {path} safely. Write each node as a [[node]] table, and try again."
            )
        replace_file(path, text.encode())
    except OSError as error:
        raise InputError(f"Cannot write {path}: {error.strerror}.") from None


def _change_table(tables: Any, place: int, node: Node | None) -> None:
    """Replace or remove it. tomlkit counts the comments after its last key to it, but they are about what follows."""
    comments = [it for _, it in takewhile(lambda it: it[0] is None, reversed(tables[place].value.body))][::-1]
    if node:
        tables[place] = msgspec.to_builtins(node)
    else:
        del tables[place]
        place -= 1
    if not any(it.as_string().lstrip().startswith("#") for it in comments):
        return
    if place < 0:
        tables[0].trivia.indent = "".join(it.as_string() for it in comments) + tables[0].trivia.indent
    else:
        for comment in comments:
            tables[place].add(comment)
