"""An entry's value as etcd holds it: with a mark and a checksum behind it, since etcd checks nothing that it reads.

Format 1 had neither. Such a value stays as it is until it is next written. A flipped bit cannot spoil both the mark
and the checksum, so a damaged value is never taken for one of those.
"""

import xxhash

from beamloop.errors import Corrupt

_MARK = b"\0checks\0"
_SUM_BYTES = 8


def with_checksum(key: bytes, value: bytes) -> bytes:
    return value + _MARK + xxhash.xxh3_64_digest(key + b"\0" + value)


def checked(key: bytes, stored: bytes) -> bytes:
    """The value in it. Raises `Corrupt` if it is damaged."""
    value, mark = stored[: -len(_MARK) - _SUM_BYTES], stored[-len(_MARK) - _SUM_BYTES : -_SUM_BYTES]
    if (sound := with_checksum(key, value)) == stored:
        return value
    if mark == _MARK or stored[-_SUM_BYTES:] == sound[-_SUM_BYTES:]:
        raise Corrupt(f"etcd's entry {key.decode(errors='replace')} fails its checksum.")
    return stored
