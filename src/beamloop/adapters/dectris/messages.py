"""Stream V2 messages. Whatever the bytes, the outcome is a message or an `InputError`.

An image's pixels are not decoded. Its type and shape come from its own tags, since they change between series and
`start` may not name them.
"""

import math
import re
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Annotated, Any, cast

import cbor2
import msgspec
import numpy as np

from beamloop.adapters.gateway.messages import End, Fetch, Image, Parsed, Pixels, Start
from beamloop.edge.protocol import CompressedFrame, PixelType
from beamloop.errors import InputError
from beamloop.model.header import DetectorHeader
from beamloop.net.wire import Buffer

_ROW_MAJOR_ARRAY, _COMPRESSED = 40, 56500
_PIXEL_TYPES: dict[int, PixelType] = {
    64: "uint8",
    69: "uint16",
    70: "uint32",
    71: "uint64",
    72: "int8",
    77: "int16",
    78: "int32",
    85: "float32",
}

# In CBOR: the tag of a compressed array, its encoding and element size, then the head of a string of 4-byte length.
_CHUNK = re.compile(rb"\xd9\xdc\xb4\x83(?:\x65bslz4|\x63lz4)[\x00-\x08](\x5a(....))", re.DOTALL)
_CHUNK_WITHIN_BYTES = 4096
_CUT_OUT = 0x626C  # A tag of our own, for the number of a chunk that was cut out.

Positive = Annotated[int, msgspec.Meta(gt=0)]
Seconds = tuple[Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)], Positive]  # Ticks, and ticks a second.


class _Message(msgspec.Struct, tag_field="type"):
    series_id: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
    series_unique_id: Annotated[str, msgspec.Meta(max_length=200)]

    @property
    def key(self) -> str:
        return f"{self.series_unique_id}/{self.series_id}"


class _Start(_Message, tag="start"):
    pixel_mask_enabled: bool = True
    number_of_images: float = math.inf
    saturation_value: float = math.inf  # The highest count that is no overload.
    # These only check the epoch's geometry, so no value of theirs makes the message unreadable.
    incident_energy: Any = None
    detector_translation: Any = None
    beam_center_x: Any = None
    beam_center_y: Any = None
    pixel_size_x: Any = None
    pixel_size_y: Any = None

    @property
    def header(self) -> DetectorHeader | None:
        """The stream gives lengths in metres, and the distance as a translation whose sign varies."""
        match self.detector_translation:
            case [_, _, along_beam]:
                distance_mm = abs(1000 * _number(along_beam))
            case _:
                distance_mm = math.nan
        centre_px = _number(self.beam_center_x), _number(self.beam_center_y)
        pixel_mm = 1000 * _number(self.pixel_size_x), 1000 * _number(self.pixel_size_y)
        return DetectorHeader(distance_mm, centre_px, pixel_mm, _number(self.incident_energy)).plausible()


class _End(_Message, tag="end"):
    pass


class _Image(_Message, tag="image"):
    image_id: Annotated[int, msgspec.Meta(ge=0, lt=1 << 40)]
    start_time: Seconds
    data: Any = None
    series_date: Any = None


def parsing(fetch: Callable[[], Awaitable[Sequence[Buffer]]], channel: str | None = None) -> Fetch:
    """A source for the gateway, from one that gives the stream's bytes."""

    def parsed(raw: Buffer) -> Parsed:
        try:
            return parse_message(raw, channel)
        except InputError as error:
            return error

    async def fetch_parsed() -> list[Parsed]:
        return [parsed(raw) for raw in await fetch()]

    return fetch_parsed


def parse_message(raw: Buffer, channel: str | None = None) -> Start | Image | End:
    """`channel` None: the first that the image has."""
    try:
        fields, chunks = _decoded(memoryview(raw))
        if not isinstance(fields, Mapping):
            raise cbor2.CBORDecodeError("it is not a map")
        message = msgspec.convert(dict(fields), cast(Any, _Start | _Image | _End))
    except (cbor2.CBORDecodeError, msgspec.ValidationError) as error:
        raise InputError(
            f"A message is not Stream V2 ({error}). Set the detector's stream format to cbor, and use its port 31001."
        ) from None
    if isinstance(message, _End):
        return End(message.key)
    if isinstance(message, _Start):
        limits = message.number_of_images, message.saturation_value
        return Start(message.key, message.pixel_mask_enabled, *limits, message.header)
    pixels: Pixels | InputError
    try:
        pixels = _pixels(message.data, channel, chunks)
    except (ValueError, TypeError) as error:
        pixels = InputError(
            f"Image {message.image_id} cannot be read: {error}. Check the detector's settings."
        )
    time_s, date = message.start_time[0] / message.start_time[1], message.series_date
    date_s = date.timestamp() if isinstance(date, datetime) and date.tzinfo else None
    return Image(message.key, message.image_id, time_s, pixels, date_s)


def _number(value: object) -> float:
    return float(value) if isinstance(value, int | float) and abs(value) < 1e9 else math.nan


def _decoded(raw: memoryview) -> tuple[object, list[memoryview]]:
    """The decoder never sees a large chunk: copying it would take longer than all else that the gateway does."""
    rest, parts, chunks = raw, list[Buffer](), list[memoryview]()
    while (head := _CHUNK.search(rest, 0, _CHUNK_WITHIN_BYTES)) and (
        end := head.end() + int.from_bytes(head[2])
    ) <= len(rest):
        parts += rest[: head.start(1)], cbor2.dumps(cbor2.CBORTag(_CUT_OUT, len(chunks)))
        chunks.append(rest[head.end() : end])
        rest = rest[end:]
    if chunks:
        # Bytes that only looked like a chunk's head lie in some string, and then leave a tag unseen.
        seen: list[int] = []

        def note(tag: cbor2.CBORTag, _: bool) -> cbor2.CBORTag:
            seen.append(tag.tag)
            return tag

        with suppress(cbor2.CBORDecodeError):
            fields = cbor2.loads(b"".join([*parts, rest]), tag_hook=note)
            if seen.count(_CUT_OUT) == len(chunks):
                return fields, chunks
    return cbor2.loads(bytes(raw)), []


def _pixels(channels: object, channel: str | None, chunks: list[memoryview]) -> Pixels:
    if not isinstance(channels, Mapping) or not channels:
        raise ValueError("it has no channels")
    if channel is not None and channel not in channels:
        raise ValueError(f"it has no channel {channel!r}, only {', '.join(map(str, channels))}")
    array = channels[channel or next(iter(channels))]
    if getattr(array, "tag", None) != _ROW_MAJOR_ARRAY:
        raise ValueError("its pixels are not a row-major array")
    dimensions, typed = array.value
    shape = msgspec.convert(dimensions, tuple[Positive, Positive])
    if (dtype := _PIXEL_TYPES.get(getattr(typed, "tag", 0))) is None or max(shape) > 1 << 16:
        raise ValueError("its pixels are not little-endian integers in the shape of a frame")
    if getattr(typed.value, "tag", None) != _COMPRESSED:
        return np.frombuffer(typed.value, dtype).reshape(shape)
    encoding, element_bytes, chunk = typed.value.value
    if getattr(chunk, "tag", None) == _CUT_OUT and chunks:
        chunk = chunks[chunk.value]
    if encoding not in ("bslz4", "lz4") or not isinstance(chunk, bytes | memoryview):
        raise ValueError("its compression is neither bslz4 nor lz4")
    if encoding == "bslz4" and element_bytes != np.dtype(dtype).itemsize:
        raise ValueError(f"its pixels are {dtype}, but were compressed as elements of {element_bytes} bytes")
    return CompressedFrame(encoding, shape, dtype, chunk)
