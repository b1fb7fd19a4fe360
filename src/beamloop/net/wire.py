"""How packets are written on a connection.

A packet is a fixed header, a MessagePack body `[type name, fields]`, and a raw payload for arrays and pixels.
Only subclasses of `Message` can be decoded, and each is validated against its annotations.
"""

import struct
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import msgspec
import xxhash

from beamloop.errors import Corrupt
from beamloop.net import compiled
from beamloop.net.seal import Seal, Span
from beamloop.net.steps import Steps, in_steps

VERSION = (
    6  # Raise both only if a message changes its meaning. New messages, and fields with defaults, need not.
)
SELF_CHECKED = 7  # The same, but the checksum leaves out the payload. See `SelfChecking`.
MAX_BODY_BYTES = 16 << 20
MAX_PAYLOAD_BYTES = 256 << 20
MAX_UNSENT_BYTES = 512 << 20

# Magic, version, call number, body length, payload length, then XXH3 of all those, the body and the payload.
_FIELDS = struct.Struct("<2sHIII")
FIELD_BYTES = _FIELDS.size
HEADER_BYTES = FIELD_BYTES + 8
_MAGIC = b"BL"
# For the compiled reader: the first four bytes of each kind of packet as a number, and the limits.
_STARTS = tuple(int.from_bytes(_MAGIC, "little") | version << 16 for version in (VERSION, SELF_CHECKED))
HEADER_LIMITS = *_STARTS, MAX_BODY_BYTES, MAX_PAYLOAD_BYTES
HASH_IN_PLACE_BYTES = 2 << 20  # That takes less time than waking a thread, and being woken by it.

Buffer: TypeAlias = Any
"""Anything contiguous that `memoryview` accepts, structured numpy arrays included."""

_TYPES: dict[str, type["Message"]] = {}
_ENVELOPE = msgspec.msgpack.Decoder(tuple[str, msgspec.Raw])


class Message(msgspec.Struct, frozen=True):
    """The class name is the name on the wire, so it is unique across the package."""

    def __init_subclass__(cls) -> None:
        known = _TYPES.setdefault(cls.__name__, cls)
        if known is not cls:
            raise TypeError(f"{known.__module__} and {cls.__module__} both define message {cls.__name__}")


class WithPixels(Message, frozen=True):
    """The packet's MAC leaves out its pixels."""

    def pixel_spans(self, parts: list[memoryview]) -> list[Span]:
        """Where they lie in the payload that is about to be sent, in order."""
        raise NotImplementedError


class SelfChecking(Message, frozen=True):
    """Its payload carries checksums from where it was made. So the sender takes none, and the receiver checks those."""

    def check(self, payload: memoryview) -> None:
        """Raises `Corrupt` unless every byte is right."""
        raise NotImplementedError


class UnknownMessage(Message, frozen=True):
    """Stands in for an intact request or reply that only another build or role understands."""

    name: str


class Packet(NamedTuple):
    message: Message
    payload: memoryview = memoryview(b"")
    call: int = 0  # Pairs a reply with its request. 0 outside calls.


def as_bytes(part: Buffer) -> memoryview:
    view = memoryview(part)
    return view.cast("B") if view.nbytes else memoryview(b"")


def split(pieces: list[memoryview], size_bytes: int) -> tuple[list[memoryview], list[memoryview]]:
    """The first so many bytes, and the others."""
    for number, piece in enumerate(pieces):
        if size_bytes < len(piece):
            return [*pieces[:number], piece[:size_bytes]], [piece[size_bytes:], *pieces[number + 1 :]]
        size_bytes -= len(piece)
    return pieces, []


def encode(
    message: Message, payload: tuple[Buffer, ...], call: int, seal: Seal | None = None
) -> list[memoryview]:
    """The pieces to write, in order. The payload is not copied."""
    body = msgspec.msgpack.encode((type(message).__name__, message))
    parts = list(map(as_bytes, payload))
    payload_bytes = sum(map(len, parts))
    spans = []
    if seal and seal.has_tls:
        spans = [(0, payload_bytes)]
    elif seal and isinstance(message, WithPixels):
        spans = message.pixel_spans(parts)
    body_bytes = len(body) + (seal.size_bytes(spans) if seal else 0)
    if body_bytes > MAX_BODY_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise ValueError(
            f"{type(message).__name__} is too large to send: {len(body)} + {payload_bytes} bytes"
        )
    version = SELF_CHECKED if isinstance(message, SelfChecking) else VERSION
    fields = _FIELDS.pack(_MAGIC, version, call, body_bytes, payload_bytes)
    if seal:
        body = seal.closed(fields, body, parts, spans)
    # The payload starts on a multiple of 8 bytes, so that arrays in it are aligned.
    body += bytes(-len(body) % 8)
    checksum = checksum_of([fields + body, *(parts if version == VERSION else ())]).to_bytes(8, "big")
    return [memoryview(fields + checksum + body), *filter(len, parts)]


def checksum_of(parts: Iterable[Buffer]) -> int:
    """XXH3 of flat bytes, joined."""
    checksum = xxhash.xxh3_64()
    for part in parts:
        # xxhash gives up the GIL above 64 KiB. For a small frame, winning it back takes far longer than the hash.
        step = len(part) if len(part) > 2 << 20 else 64 << 10
        for start in range(0, len(part), step):
            checksum.update(part[start : start + step])
    return checksum.intdigest()


@in_steps
def checksums_of(groups: Sequence[Sequence[Buffer]]) -> Steps[list[int]]:
    """`checksum_of` for each."""
    if compiled.loops and sum(len(part) for parts in groups for part in parts) > HASH_IN_PLACE_BYTES:
        return list((yield from compiled.loops.checksums_of(groups)))
    return list(map(checksum_of, groups))


def bytes_after(header: Buffer) -> int:
    """How many bytes follow this header. Checked against the limits before anything is allocated."""
    magic, version, _, body_bytes, payload_bytes = _FIELDS.unpack_from(header)
    if magic != _MAGIC:
        raise Corrupt("The peer does not speak beamloop's protocol. Check the address.")
    if version not in (VERSION, SELF_CHECKED):
        raise Corrupt(
            f"The peer speaks wire version {version} and this node {VERSION}. Install the same release on both."
        )
    if body_bytes > MAX_BODY_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise Corrupt(f"A packet of {body_bytes} + {payload_bytes} bytes is over the limit.")
    return int(body_bytes + -body_bytes % 8 + payload_bytes)


def decode(header: Buffer, rest: memoryview, seal: Seal | None = None) -> Packet | None:
    """The payload points into `rest`. None for an unknown message outside a call, which is passed over."""
    _, version, _, body_bytes, _ = _FIELDS.unpack_from(header)
    checksum = xxhash.xxh3_64(header[:FIELD_BYTES])
    checksum.update(rest if version == VERSION else rest[: body_bytes + -body_bytes % 8])
    packet = decode_message(header, rest, checksum.intdigest(), seal)
    if packet and isinstance(packet.message, SelfChecking):
        packet.message.check(packet.payload)
    return packet


def decode_message(
    header: Buffer, rest: memoryview, checksum: int, seal: Seal | None = None
) -> Packet | None:
    """As `decode`, with the checksum of what has arrived. The caller must have a `SelfChecking` message `check`ed."""
    _, version, call, body_bytes, _ = _FIELDS.unpack_from(header)
    if checksum.to_bytes(8, "big") != header[FIELD_BYTES:HEADER_BYTES]:
        raise Corrupt("A packet failed its checksum.")
    body, payload = rest[:body_bytes], rest[body_bytes + -body_bytes % 8 :]
    if seal:
        body = seal.opened(bytes(header[:FIELD_BYTES]), body, payload)
    try:
        name, fields = _ENVELOPE.decode(body)
        message = _if_known(name, fields)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Corrupt(f"A message is malformed: {error}") from None
    if message is None:
        return Packet(UnknownMessage(name[:100]), call=call) if call else None
    if version == SELF_CHECKED and not isinstance(message, SelfChecking):
        raise Corrupt(f"The payload of {name} came without a checksum.")
    return Packet(message, payload, call)


def _if_known(name: str, fields: msgspec.Raw) -> Message | None:
    """Unknown fields are left out, except those of a command, which must not be obeyed in part."""
    try:
        return msgspec.msgpack.decode(fields, type=_TYPES[name]) if name in _TYPES else None
    except msgspec.ValidationError as error:
        if str(error).startswith("Object contains unknown field"):
            return None
        raise
