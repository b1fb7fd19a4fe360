"""An entry's value as etcd holds it: with a mark and a checksum behind it, since etcd checks nothing that it reads.

Format 1 had neither. Such a value stays as it is until it is next written. A flipped bit cannot spoil both the mark
and the checksum, so a damaged value is never taken for one of those.

In an etcd that others can write to, a second mark and a signature come before them.
"""

import hmac
from collections.abc import Callable, Sequence

import xxhash

from beamloop.errors import Corrupt

Sign = Callable[[bytes], bytes]  # `Membership.signature`.

_MARK, _SIGNED_MARK = b"\0checks\0", b"\0signed\0"
_SUM_BYTES, _SIGNATURE_BYTES = 8, 32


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


def with_signature(sign: Sign, key: bytes, value: bytes) -> bytes:
    return value + _SIGNED_MARK + sign(b"etcd entry %d %b%b" % (len(key), key, value))


def is_signed(stored: bytes) -> bool:
    """Whether a stored value, or its end, has a signature. It may be a wrong one."""
    return stored[: -_SIGNATURE_BYTES - len(_MARK) - _SUM_BYTES].endswith(_SIGNED_MARK)


def believed(
    sign: Sign, key: bytes, stored: bytes, *, needs_signature: bool, earlier: Sequence[Sign] = ()
) -> bytes:
    """Like `checked`. It also raises `Corrupt` for a signature that is wrong, or needed and missing."""
    content = checked(key, stored)
    if not (needs_signature or is_signed(stored)):
        return content
    value = content[: -len(_SIGNED_MARK) - _SIGNATURE_BYTES]
    if not any(hmac.compare_digest(with_signature(it, key, value), content) for it in (sign, *earlier)):
        raise Corrupt(
            f"etcd's entry {key.decode(errors='replace')} was not written with this hutch's secret."
        )
    return value
