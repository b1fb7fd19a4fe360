"""A block of frames as a message and a payload, and back. Whatever does not add up raises `InputError`."""

import math
import operator
from collections.abc import Sequence
from functools import cache
from itertools import accumulate, pairwise
from typing import Any, NamedTuple, TypeAlias, cast, get_args

import numpy as np
import numpy.typing as npt
from msgspec.structs import asdict, replace

from beamloop.edge.protocol import (
    MAX_BLOCK_BYTES,
    MAX_RUN,
    CompressedFrame,
    Encoding,
    FrameBlock,
    PixelType,
    RecordBlock,
    SealedFrameBlock,
)
from beamloop.errors import InputError
from beamloop.model.records import (
    FRAME_INFO,
    NO_TAG,
    PEAK,
    ROW,
    Kind,
    Records,
    Table,
    reduction_version,
    set_sent_tags,
)
from beamloop.model.values import sheets_in
from beamloop.net.wire import Buffer, as_bytes, checksum_of
from beamloop.science.lost_packets import INCOMPLETE

Pixels: TypeAlias = npt.NDArray[Any] | Sequence[npt.NDArray[Any]] | Sequence[CompressedFrame]
"""Frames as one (n, rows, columns) array, as n arrays of (rows, columns), or as n compressed frames."""


class Packed(NamedTuple):
    message: FrameBlock | RecordBlock
    payload: list[Buffer]

    @property
    def size_bytes(self) -> int:
        return sum(part.nbytes for part in self.payload)


def pack(ticket: int, run: int, info: Table, pixels: Pixels) -> Packed:
    """The payload points into `pixels` if they are contiguous and little-endian."""
    if len(pixels) != len(info) or len(pixels[0].shape) != 2:
        raise InputError(f"There must be {len(info)} frames of rows x columns, one for each row of `info`.")
    frames: Sequence[Any] = [pixels] if isinstance(pixels, np.ndarray) else pixels
    if len({(tuple(frame.shape), frame.dtype, getattr(frame, "encoding", None)) for frame in frames}) > 1:
        raise InputError("The frames of one block must have the same shape and type.")
    first = pixels[0]
    dtype, (rows, columns) = np.dtype(first.dtype), map(operator.index, first.shape)
    encoding, chunk_bytes, saturation = None, [], math.inf
    if isinstance(first, CompressedFrame):
        if first.encoding not in get_args(Encoding):
            raise InputError(f"The encoding must be {' or '.join(get_args(Encoding))}, not {first.encoding}.")
        parts: list[Buffer] = [as_bytes(frame.data) for frame in frames]
        encoding, chunk_bytes = first.encoding, [len(part) for part in parts]
        saturation = min(frame.saturation for frame in frames)
    else:
        wanted = dtype.newbyteorder("<")
        parts = [frame.astype(wanted, order="C", copy=False) for frame in frames]
    block = FrameBlock(
        ticket,
        operator.index(run),
        len(info),
        (rows, columns),
        _type_name(dtype),
        encoding,
        tuple(chunk_bytes),
        saturation=float(saturation) if saturation < math.inf else None,
    )
    _check(block)
    return Packed(block, [*parts, np.ascontiguousarray(info)])


def sealed(packed: Packed) -> Packed:
    """This is the last reading of the pixels that counts. Bytes that change afterwards fail the checksum."""
    checksum = checksum_of(map(as_bytes, packed.payload))
    return Packed(SealedFrameBlock(**asdict(packed.message), checksum=checksum), packed.payload)


def unpack(block: FrameBlock, payload: memoryview) -> tuple[npt.NDArray[Any], Table]:
    """The frames may point into `payload`; their `FRAME_INFO` does not."""
    _check(block)
    pixel_bytes = sum(block.chunk_bytes) if block.encoding else _expanded_bytes(block)
    if len(payload) != (expected := pixel_bytes + block.count * FRAME_INFO.itemsize):
        raise InputError(
            f"{block.count} frames of {block.shape[0]} x {block.shape[1]} {block.dtype} take {expected} bytes, "
            f"but {len(payload)} came. Check the shape and type that the sender declares."
        )
    info = np.frombuffer(bytes(payload[pixel_bytes:]), FRAME_INFO)
    _check_numbers(info)
    if block.encoding is None:
        return np.ndarray((block.count, *block.shape), block.dtype, payload), info
    return _expand(block.encoding, block, payload), info


def pack_records(ticket: int, digest: int, pieces: Sequence[Records]) -> Packed:
    """The pieces of one block, in order. Their pixels are not copied."""
    rows = b"".join([piece.rows.tobytes() for piece in pieces])
    table = rows + b"".join([piece.details.tobytes() for piece in pieces])
    block = RecordBlock(ticket, operator.index(pieces[0].run), len(rows) // ROW.itemsize, digest)
    return Packed(block, [memoryview(table), *(as_bytes(it.bulk) for it in pieces if len(it.bulk))])


def rows_alone(record: Packed) -> Packed:
    """What `pack_records` gave, without its pixels."""
    return Packed(record.message, record.payload[:1])


def has_pixels(record: Packed) -> bool:
    return len(record.payload) > 1


def join_rows(ticket: int, parts: Sequence[Packed], lane: int, tags: bytes, values: bytes = b"") -> Packed:
    """One block with `rows_only`, from what `rows_alone` gave for blocks of one run and reducer."""
    tables = [(as_bytes(it.payload[0]), it.message.count * ROW.itemsize) for it in parts]
    joined = b"".join([table[:end] for table, end in tables] + [table[end:] for table, end in tables])
    count = sum(it.message.count for it in parts)
    block = replace(
        parts[0].message, ticket=ticket, count=count, lane=lane, tags=tags, values=values, rows_only=True
    )
    return Packed(block, [memoryview(joined)])


def are_made_by(rows: Table, digest: int) -> bool:
    return set((rows["reduction"] | INCOMPLETE).tolist()) == {reduction_version(digest) | INCOMPLETE}


def unpack_records(block: RecordBlock, payload: memoryview) -> Records:
    """The records of a block. They point into `payload` only if it is read-only."""
    _check_run(block.run)
    data, peaks_start = np.frombuffer(payload, np.uint8), block.count * ROW.itemsize
    data = data.copy() if data.flags.writeable else data
    if len(data) < peaks_start:
        raise InputError(f"{len(data)} bytes cannot hold the rows of {block.count} frames.")
    rows = np.frombuffer(bytearray(data.data[:peaks_start]), ROW)
    pixels_start = peaks_start + sum(rows["n_peaks"].tolist()) * PEAK.itemsize
    pixel_bytes = 0 if block.rows_only else sum(rows["pixel_bytes"].tolist())
    if len(data) != (expected := pixels_start + pixel_bytes):
        raise InputError(f"The rows of {block.count} frames describe {expected} bytes, but {len(data)} came.")
    if not block.finished and not are_made_by(rows, block.digest):
        raise InputError("These rows were not made by the reducer that their block names.")
    _check_numbers(rows)
    details = np.frombuffer(data[peaks_start:pixels_start], PEAK)
    if not (np.isfinite(details["fs"]).all() and np.isfinite(details["ss"]).all()):
        raise InputError("The position of a peak is not a number.")
    return Records(
        Kind.ROWS if block.rows_only else Kind.FRAMES, block.run, rows, details, data[pixels_start:].data
    )


def pack_tags(tags: npt.ArrayLike, count: int) -> bytes:
    """A number that no tag can have does not cost the frame, which is then untagged."""
    numbers = np.asarray(tags)
    if numbers.shape != (count,) or numbers.dtype.kind not in "biu":
        raise InputError(f"`tags` must be {count} whole numbers: each frame's place in `names` under [tags].")
    return np.where((numbers >= 0) & (numbers < NO_TAG), numbers.astype(np.uint8), np.uint8(NO_TAG)).tobytes()


def unpack_tags(block: FrameBlock | RecordBlock, rows: Table) -> None:
    """Write them into the finished rows."""
    if len(block.tags) not in (0, len(rows)):
        raise InputError(f"{len(rows)} frames came with {len(block.tags)} tags.")
    if block.tags:
        set_sent_tags(rows, np.frombuffer(block.tags, np.uint8))


def with_values(block: FrameBlock | RecordBlock, records: Records) -> Records:
    """The finished records, with the block's values."""
    sheets_in(block.values)  # Whatever is stored must be readable.
    return Records(records.kind, records.run, records.rows, records.details, records.bulk, block.values)


def _check_numbers(rows: Table) -> None:
    if (lowest := min(rows["frame"].tolist())) < 0:
        raise InputError(f"Frame number {lowest} is negative. Send the detector's own numbers.")


def _check_run(run: int) -> None:
    if not 0 <= run <= MAX_RUN:
        raise InputError(
            f"Run number {run} is not between 0 and {MAX_RUN}. Send the run that the agent assigned."
        )


def _expand(encoding: Encoding, block: FrameBlock, payload: memoryview) -> npt.NDArray[Any]:
    # Importing numba takes a while, and a lane that sends raw frames has no use for it.
    from beamloop.science.formats.bslz4 import expand

    if len(block.chunk_bytes) != block.count:
        raise InputError(f"{block.count} compressed frames came with {len(block.chunk_bytes)} lengths.")
    spans = pairwise(accumulate(block.chunk_bytes, initial=0))
    frames = [
        expand(encoding, payload[start:end], block.shape, block.dtype, block.saturation)
        for start, end in spans
    ]
    return frames[0][np.newaxis] if block.count == 1 else np.stack(frames)


def _expanded_bytes(block: FrameBlock) -> int:
    return block.count * math.prod(block.shape) * np.dtype(block.dtype).itemsize


def _check(block: FrameBlock) -> None:
    _check_run(block.run)
    if 0 in block.shape:
        raise InputError(f"A frame of {block.shape[0]} x {block.shape[1]} has no pixels. Check the sender.")
    if max(_expanded_bytes(block), sum(block.chunk_bytes)) > MAX_BLOCK_BYTES:
        raise InputError(
            f"A block may hold {MAX_BLOCK_BYTES >> 20} MiB of pixels. Send fewer frames at a time."
        )


@cache
def _type_name(dtype: np.dtype[Any]) -> PixelType:
    if dtype.name not in get_args(PixelType):
        raise InputError(
            f"Pixels must be one of {', '.join(get_args(PixelType))}, not {dtype}. Send raw counts."
        )
    return cast(PixelType, dtype.name)
