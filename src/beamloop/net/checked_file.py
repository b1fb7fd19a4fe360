"""The format of a node's small files. Each line is a checksum, a space and a JSON object.

The checksum never depends on the format's version, which is the object's field `format` (1 if it is absent). So a line
of another release is never taken for a damaged one, and forgotten.
"""

from typing import TypeVar

import msgspec
import xxhash

from beamloop.errors import InputError

FORMAT_VERSION = 1  # Raise it when earlier releases must not read what this one writes.
_SEED = 1  # Of the checksum, in every format.

T = TypeVar("T")


class _Versioned(msgspec.Struct):
    format: int = 1


def encode_line(content: msgspec.Struct | dict[str, object]) -> bytes:
    """The line for `content`, without a line break."""
    text = msgspec.json.encode(msgspec.to_builtins(content) | {"format": FORMAT_VERSION})
    return b"%s %s" % (_checksum(text), text)


def decode_lines(data: bytes, kind: type[T]) -> list[T]:
    """The content of each undamaged line. Raises `InputError` for a line of a later format."""
    lines = (line.partition(b" ") for line in data.split(b"\n"))
    texts = [text for checksum, _, text in lines if checksum == _checksum(text)]
    for text in texts:
        if (version := msgspec.json.decode(text, type=_Versioned).format) > FORMAT_VERSION:
            raise InputError(
                f"A node's folder has a file of format {version}, and this release reads formats up to "
                f"{FORMAT_VERSION}. Install the release that wrote it."
            )
    return [msgspec.json.decode(text, type=kind) for text in texts]


def decode_file(data: bytes, if_damaged: T) -> T:
    """The content of a file of one line, as the type of `if_damaged`. Raises as `decode_lines` does."""
    return next(iter(decode_lines(data, type(if_damaged))), if_damaged)


def _checksum(text: bytes) -> bytes:
    return xxhash.xxh3_64_hexdigest(text, seed=_SEED).encode()
