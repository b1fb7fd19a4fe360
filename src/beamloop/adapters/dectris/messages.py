"""Stream V2 messages. Whatever the bytes, the outcome is a message or an `InputError`.

An image's pixels are not decoded. Its type and shape come from its own tags, since they change between series and
`start` may not name them.
"""

import math
from collections.abc import Mapping
from typing import Annotated, Any, NamedTuple, cast

import cbor2
import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.edge.protocol import CompressedFrame, PixelType
from beamloop.errors import InputError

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

Pixels = CompressedFrame | npt.NDArray[Any]
Positive = Annotated[int, msgspec.Meta(gt=0)]
Seconds = tuple[Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)], Positive]  # Ticks, and ticks a second.


class _Message(msgspec.Struct, tag_field="type"):
    series_id: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
    series_unique_id: Annotated[str, msgspec.Meta(max_length=200)]

    @property
    def key(self) -> str:
        return f"{self.series_unique_id}/{self.series_id}"


class Start(_Message, tag="start"):
    incident_energy: Annotated[float, msgspec.Meta(gt=0, lt=1e9)] = math.nan
    pixel_mask_enabled: bool = True


class End(_Message, tag="end"):
    pass


class _Image(_Message, tag="image"):
    image_id: Annotated[int, msgspec.Meta(ge=0, lt=1 << 40)]
    start_time: Seconds
    data: Any = None


class Image(NamedTuple):
    key: str
    number: int
    time_s: float  # When its exposure began, from the start of the series.
    pixels: Pixels | InputError  # The frame was captured, even if it cannot be read.


def parse_message(raw: bytes, channel: str | None = None) -> Start | Image | End:
    """`channel` None: the first that the image has."""
    try:
        fields = cbor2.loads(raw)
        if not isinstance(fields, Mapping):
            raise cbor2.CBORDecodeError("it is not a map")
        message = msgspec.convert(dict(fields), cast(Any, Start | _Image | End))
    except (cbor2.CBORDecodeError, msgspec.ValidationError) as error:
        raise InputError(
            f"A message is not Stream V2 ({error}). Set the detector's stream format to cbor, and use its port 31001."
        ) from None
    if isinstance(message, Start | End):
        return message
    pixels: Pixels | InputError
    try:
        pixels = _pixels(message.data, channel)
    except (ValueError, TypeError) as error:
        pixels = InputError(
            f"Image {message.image_id} cannot be read: {error}. Check the detector's settings."
        )
    return Image(message.key, message.image_id, message.start_time[0] / message.start_time[1], pixels)


def _pixels(channels: object, channel: str | None) -> Pixels:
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
    encoding, _, chunk = typed.value.value
    if encoding not in ("bslz4", "lz4") or not isinstance(chunk, bytes):
        raise ValueError("its compression is neither bslz4 nor lz4")
    return CompressedFrame(encoding, shape, dtype, chunk)
