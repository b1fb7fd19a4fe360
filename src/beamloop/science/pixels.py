"""Stored pixels: whole photon counts, compressed without further loss.

A blob starts with its format's number, and has its number of pixels at byte 4. Most are in the format of
`coding.tiles`, which comes close to the entropy of photon noise. That of `coding.symbols` is the older one. It is
still written for small frames, and where an estimate finds that it may be smaller, as for nearly empty ones.

A blob holds the frame with the mask that it was reduced under, and beside that the counts that this mask hides
(`coding.hidden`). So every reader applies the mask unless it asks for those counts, and a wrong mask erases nothing.
"""

import struct
from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from itertools import chain, islice
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import zstandard

from beamloop.errors import Corrupt
from beamloop.model.records import RowFlag, Table
from beamloop.science.coding import hidden, symbols, tiles
from beamloop.science.coding.counts import MASKED as MASKED
from beamloop.science.coding.counts import Band, Hidden, count_photons, new_band, new_hidden
from beamloop.science.coding.hidden import lay_out
from beamloop.science.coding.rans import SIDE
from beamloop.science.coding.sealing import CHECKSUM_BYTES, sealed
from beamloop.science.coding.symbols import Unpacked, depth_for, pack_band, symbol_bytes
from beamloop.science.coding.tables import plain_bits, sampling_error_bits
from beamloop.science.coding.tiles import Encoder, begin, encode_band, finish
from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.photons import (
    Array,
    Conversion,
    Drift,
    Raw,
    Unmasked,
    for_frame,
    frame_of,
    unmasked_frame,
)
from beamloop.science.reduction.quantised_calibration import Rough

_START = struct.Struct("<BxxxI")  # Of either format: its number, and the pixels.
_PACK_BYTES = 8 << 20  # Coded in one call, since each call ends in a wait for the GIL.
_BAND_PIXELS = 1 << 16  # They stay in the cache from calibration to coding.
_LEAST_PIXELS_FOR_TILES = 1 << 18  # With fewer, they save a few hundredths at most, and take twice the time.
# Format 1 is tried too if format 2 takes this many times the least that it could. So it is for frames that are nearly
# empty, or whose list is a large share of the blob: their light may lie in patches, which that estimate does not see.
_TOLERANCE, _NEARLY_EMPTY_BITS, _LARGE_LIST = 1.013, 0.1, 0.04


class _Workspace(NamedTuple):
    band: Band
    band_rows: int
    encoder: Encoder
    hidden: Hidden
    data: Array  # Room for the worst frame, after `_PACK_BYTES` of others. Unused pages cost nothing.


class Compressor:
    """Holds buffers, so each thread needs its own. A blob depends on its frame alone, not on the processor."""

    def __init__(self, module_map: Array, rough: Rough) -> None:
        self._shape = shape = module_map.shape
        self._module_map, self._rough = module_map.ravel(), rough
        band_rows = max(_BAND_PIXELS // (SIDE * max(shape[1], SIDE)), 1) * SIDE
        self._work = _Workspace(
            new_band(band_rows * shape[1]),
            band_rows,
            tiles.new_encoder(shape),
            new_hidden(module_map.size),
            np.empty(
                _PACK_BYTES + tiles.most_bytes(shape) + hidden.MOST_BYTES_A_PIXEL * module_map.size, np.uint8
            ),
        )
        self._for_symbols = zstandard.ZstdCompressor(compression_params=symbols.ZSTD)
        self._for_lists = zstandard.ZstdCompressor(1)

    def using(self, rough: Rough) -> "Compressor":
        """One for other constants, which shares this one's buffers."""
        if rough is self._rough:
            return self
        compressor = copy(self)
        compressor._rough = rough
        return compressor

    def compress_each(
        self,
        frames: Raw,
        conversion: Conversion,
        rows: Table,
        drifts: Array,
        numbers: Array,
        unmasked: Unmasked,
    ) -> list[bytes]:
        """The blobs of the frames at these places, whose rows get their `pixel_bytes`.

        Each row's `offset`, and its modules' `drifts` if it is flagged so, are taken from its pixels before they are
        rounded. `unmasked` gives the counts of the pixels that `conversion` hides.
        """
        in_tiles = self._module_map.size >= _LEAST_PIXELS_FOR_TILES
        blobs, doubted = self._blobs((frames, conversion, unmasked, rows, drifts), numbers, in_tiles)
        if doubted:  # Their hidden pixels are the same in either format, and are not coded again.
            source = frames, conversion, unmasked._replace(differs=False), rows, drifts
            for place, other in zip(doubted, self._blobs(source, numbers[doubted], False)[0], strict=True):
                under_mask = hidden.part_from(tiles.zstd_frames(memoryview(blobs[place]))[1])
                blobs[place] = min(blobs[place], symbols.with_hidden(other, under_mask), key=len)
        if blobs:
            rows["pixel_bytes"][numbers] = list(map(len, blobs))
        return blobs

    def _blobs(
        self, source: tuple[Raw, Conversion, Unmasked, Table, Array], numbers: Array, in_tiles: bool
    ) -> tuple[list[bytes], list[int]]:
        """In one format, with the places of those for which format 1 should be tried.

        Several frames are coded, and then compressed, in one call each: every call costs a wait for the GIL.
        """
        blobs, doubted, work = list[bytes](), list[int](), self._work
        data, layout = work.data.data, np.empty((len(numbers), 8), np.int64)
        nearly_empty = _NEARLY_EMPTY_BITS * self._module_map.size / 8
        while len(blobs) < len(numbers):
            left = numbers[len(blobs) :]
            count = _code_frames(
                *source, self._rough, self._module_map, self._shape, left, in_tiles, work, layout
            )
            parts = layout[:count].tolist()
            views = [data[middle:stop] for _, middle, stop, *_ in parts]
            hidden_views = [data[stop:end] for _, _, stop, end, *_ in parts if end > stop]
            bodies: Iterator[bytes]
            if in_tiles:
                bodies = chain(
                    _compressed(self._for_lists, views), _compressed(self._for_symbols, hidden_views)
                )
            else:
                bodies = _compressed(self._for_symbols, views + hidden_views)
            unsealed = list[tuple[bytes, int, int]]()
            for body, (start, middle, stop, end, least_bytes, *sizes) in zip(
                list(islice(bodies, count)), parts, strict=True
            ):
                under_mask = hidden.part_from(next(bodies)) if end > stop else b""
                if in_tiles:
                    head = tiles.head(self._shape, tiles.STATES, sizes, body, under_mask)
                    size = len(head) - len(under_mask) + middle - start + CHECKSUM_BYTES
                    if not max(nearly_empty, len(body) / _LARGE_LIST) < size <= _TOLERANCE * least_bytes:
                        doubted.append(len(blobs) + len(unsealed))
                    unsealed.append((head, start, middle))
                else:
                    head = symbols.HEADER.pack(symbols.VERSION, sizes[0], self._module_map.size, sizes[1])
                    blobs.append(symbols.with_hidden(head + body, under_mask))
            if unsealed:
                blobs += sealed(unsealed, work.data)
        return blobs, doubted


def _compressed(zstd: zstandard.ZstdCompressor, views: Any) -> Iterator[bytes]:
    """One Zstandard frame for each of the views, all made in one call."""
    frames: Any = zstd.multi_compress_to_buffer(views) if len(views) > 1 else list(map(zstd.compress, views))
    return (bytes(frames[place]) for place in range(len(views)))


def decompress(
    blob: bytes | memoryview, shape: tuple[int, int], *, with_hidden: bool = False
) -> npt.NDArray[np.int32]:
    """Photon counts, with `MASKED` for pixels that have none. Raises `Corrupt` for anything but a whole blob.

    `with_hidden` gives the counts of the pixels that the user's masks or the geometry's limits hide, too.
    """
    with _format_of(blob, shape) as version:
        if version == tiles.VERSION:
            counts = tiles.decode(memoryview(blob))[0].ravel()
        else:
            frame = symbols.unpack(memoryview(blob))
            counts = frame.small.astype(np.int32)
            counts[frame.masked] = MASKED
            counts[frame.places] = frame.counts
    if with_hidden:
        masked = np.flatnonzero(counts == MASKED)
        counts[masked] = hidden_counts(blob, shape, len(masked))
    return counts.reshape(shape)


def hidden_counts(blob: bytes | memoryview, shape: tuple[int, int], n_masked: int) -> npt.NDArray[np.int32]:
    """What each of the blob's masked pixels counted, in their order. `MASKED` is for one that gave no count.

    Releases up to 0.6.0 stored no count for any of them.
    """
    with _format_of(blob, shape) as version:
        zstd_frames = tiles.zstd_frames if version == tiles.VERSION else symbols.zstd_frames
        return hidden.decode(zstd_frames(memoryview(blob))[1], n_masked)


def unpack(blob: bytes | memoryview, shape: tuple[int, int]) -> Unpacked:
    """Like `decompress`, with most counts in a byte."""
    with _format_of(blob, shape) as version:
        if version == symbols.VERSION:
            return symbols.unpack(memoryview(blob))
        counts, small = map(np.ravel, tiles.decode(memoryview(blob), in_bytes=True))
    rare = symbols.places_from(tiles.NOT_SMALL, small)
    found = counts[len(counts) - len(rare) :]
    counted = np.flatnonzero(~(masked := found == MASKED))
    return Unpacked(small, rare[masked], rare[counted], found[counted])


def load_kernels() -> None:
    """Those of `decompress`, so that its first frame does not wait."""
    decompress(symbols.HEADER.pack(symbols.VERSION, 4, 1, 0) + zstandard.compress(bytes(16)), (1, 1))
    tiles.load_kernel()


def pixels_in(blob: bytes | memoryview) -> int:
    return int(_START.unpack_from(blob)[1])


@contextmanager
def _format_of(blob: bytes | memoryview, shape: tuple[int, int]) -> Iterator[int]:
    """Checks the blob's start, and turns the errors of reading the rest into `Corrupt`."""
    try:
        version, n_pixels = _START.unpack_from(blob)
        if version not in (symbols.VERSION, tiles.VERSION):
            raise Corrupt(f"These pixels are in format {version}, which this release cannot read.")
        if n_pixels != shape[0] * shape[1]:
            raise Corrupt(
                f"A stored frame has {n_pixels} pixels, not {shape[0]} x {shape[1]}. Check the geometry."
            )
        yield version
    except (struct.error, zstandard.ZstdError) as error:
        raise Corrupt(f"A stored frame is damaged: {error}") from None


@kernel(_nrt=False)
def _code_frames(
    frames: Raw,
    conversion: Conversion,
    unmasked: Unmasked,
    rows: Table,
    drifts: Array,
    rough: Rough,
    module_map: Array,
    shape: tuple[int, int],
    numbers: Array,
    in_tiles: bool,
    work: _Workspace,
    layout: Array,
) -> int:
    """Returns how many frames fitted into `work.data`. Each gets a row of `layout`.

    That has where its bytes start, where those for Zstandard start and stop, where its hidden pixels stop, the fewest
    bytes that format 1 could take, and the numbers for its header.
    """
    (band, band_rows, encoder, under_mask, data), (n_rows, n_columns), start = work, shape, 0
    for place in range(len(numbers)):
        if start > _PACK_BYTES:
            return place
        row, frame, parts = rows[numbers[place]], frame_of(frames, numbers[place]), layout[place]
        on_the_ring = row["background"] + row["solvent"]
        depth = depth_for(row["background"], on_the_ring)
        n_drifts = drifts.shape[1] if row["flags"] & RowFlag.MODULE_DRIFT.value else 0
        drift = Drift(row["offset"], drifts[numbers[place], :n_drifts], module_map)
        own = for_frame(conversion, row["photon_ev"], -np.inf, drift)
        own_unmasked = unmasked_frame(unmasked, numbers[place], row["photon_ev"], drift)
        under_mask.used.fill(0)
        at, n_escapes, least_bits = start + (0 if in_tiles else symbol_bytes(len(module_map), depth)), 0, 0.0
        begin(encoder)
        for top in range(0, n_rows, band_rows):
            height = min(band_rows, n_rows - top)
            first, stop = top * n_columns, (top + height) * n_columns
            count_photons(frame, own, rough, on_the_ring, first, stop, band, own_unmasked, under_mask)
            if in_tiles:
                at = encode_band(encoder, band, height, n_columns, data, at, frame, stop, 64 // depth)
                least_bits += plain_bits(encoder.levels, stop - first)
            else:
                size, n_escapes = pack_band(
                    band, first, stop, depth, data[start:], at - start, encoder.escapes, n_escapes
                )
                at = start + size
        if in_tiles:
            parts[1], parts[2] = finish(encoder, data, at, parts[5:])
            least_bits -= 2 * sampling_error_bits(least_bits, len(module_map))
        else:
            for byte in range(4 * n_escapes):
                data[at + byte] = encoder.escapes[byte >> 2] >> 8 * (byte & 3)
            parts[1], parts[2], parts[5], parts[6] = start, at + 4 * n_escapes, depth, n_escapes
        parts[3] = lay_out(under_mask, data, parts[2])
        parts[0], parts[4], start = start, least_bits / 8, parts[3]
    return len(numbers)
