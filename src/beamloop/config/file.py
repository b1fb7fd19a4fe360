"""Reading and writing the cluster file."""

import tomllib
from pathlib import Path

import msgspec

from beamloop.config.cluster import Cluster, Role
from beamloop.errors import InputError

_NEEDED: dict[Role, int] = {"edge": 2, "store": 1, "agent": 1, "ledger": 1, "api": 1}


def read_cluster(path: Path) -> Cluster:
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
        raise InputError(f"{path}: {error}. docs/operating.md lists the keys.") from None
    for role, least in _NEEDED.items():
        if (count := len(cluster.nodes(role))) < least:
            raise InputError(
                f'{path} has {count} nodes with role = "{role}", and a cluster needs at least {least}.'
            )
    return cluster


def write_cluster(cluster: Cluster, path: Path) -> None:
    """Relative paths in `cluster` will be read as relative to the file."""
    path.write_bytes(msgspec.toml.encode(cluster))
