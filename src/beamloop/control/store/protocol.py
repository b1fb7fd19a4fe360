"""What clients and store nodes say to each other. Entries travel in the payload, which may be large."""

from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

import msgspec

from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message

# Both stores have the same limits, which lie inside etcd's defaults of 128 operations and 1.5 MiB.
MAX_COMMIT_KEYS = 120
MAX_COMMIT_BYTES = 1 << 20

HEARTBEAT_S = 0.15  # A watch that has nothing to report says so this often.

SEAL_KEY = "sealed"
# Viewers are shown nothing without this key. Results are not logged, so it is removed when a seal is.
RESULTS_HEAD_KEY = "results/head"

Writes: TypeAlias = Mapping[str, bytes | None]
"""None stands for an absent key."""

ENTRIES = msgspec.msgpack.Decoder(dict[str, bytes | None])


def size_bytes(writes: Writes) -> int:
    return sum(len(key) + len(value or b"") for key, value in writes.items())


def fits_one_commit(writes: Writes) -> bool:
    """With room for the lease, the watermark and the conditions that go with them."""
    return len(writes) <= MAX_COMMIT_KEYS - 4 and size_bytes(writes) <= MAX_COMMIT_BYTES * 7 // 8


class Update(NamedTuple):
    """One step of a watch. It holds whole commits, so the state after it is one that the store was in."""

    entries: dict[str, bytes | None]  # None: deleted.
    whole: bool  # True: these are all the entries. Forget any others.


class SignEntries(Message, frozen=True):
    """To a store node in front of an existing etcd. `Done` means that all entries are signed, and will stay so."""


class StoreRead(Message, frozen=True):
    least_rank = Trust.CENTRE

    keys: tuple[str, ...] = ()
    prefixes: tuple[str, ...] = ()
    restoring: bool = False  # Also while the store is sealed.


class StoreWatch(Message, frozen=True):
    prefixes: tuple[str, ...]


class StoreEntries(Message, frozen=True):
    pass


class StoreCommit(Message, frozen=True):
    expect: dict[str, bytes | None]
    writes: dict[str, bytes | None]
    restoring: bool = False


class StoreCommitted(Message, frozen=True):
    applied: bool
