"""Joins the pieces of a spot whose middle is flagged as saturated. Its rim has several tops, which are one peak."""

import math

from beamloop.model.records import Table
from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import bits
from beamloop.science.reduction.peaks.measure import Shape
from beamloop.science.reduction.photons import Conversion, Raw, raw_lanes, to_photons

_LEAST_PHOTONS = 1000.0  # Of a piece. Fainter peaks on both sides of flagged pixels are two spots.
_WIDEST_PIXELS = 16.0
_RIM_PIXELS = 2.0  # A piece lies this near to the flagged pixels.
_RIM_ROUNDED = (
    3  # From the pixel nearest to the piece, to the farthest that `_share_a_patch` asks about first.
)


@step()
def join_saturated(frame: Raw, conversion: Conversion, shape: tuple[int, int], found: Table) -> None:
    """One piece moves to the middle of all, and the others become `NOTHING`."""
    for one in range(len(found)):
        peak, pieces = found[one], 1
        if peak["intensity"] < _LEAST_PHOTONS or peak["shape"] == Shape.NOTHING.value:
            continue
        if not _is_beside_flags(frame, conversion, shape, peak["fs"], peak["ss"]):
            continue
        for _ in range(2):  # From the middle, it also reaches the pieces that lay beside it.
            for other in range(len(found)):
                piece = found[other]
                across, down = piece["fs"] - peak["fs"], piece["ss"] - peak["ss"]
                if abs(down) > _WIDEST_PIXELS or other == one or across**2 + down**2 > _WIDEST_PIXELS**2:
                    continue
                if piece["intensity"] < _LEAST_PHOTONS or piece["shape"] == Shape.NOTHING.value:
                    continue
                if _share_a_patch(frame, conversion, shape, peak["fs"], peak["ss"], across, down):
                    pieces += 1
                    peak["fs"], peak["ss"] = peak["fs"] + across / pieces, peak["ss"] + down / pieces
                    peak["intensity"] += piece["intensity"]
                    peak["shape"], piece["shape"] = Shape.SPOT.value, Shape.NOTHING.value
            if pieces == 1:
                break


@step()
def _is_beside_flags(
    frame: Raw, conversion: Conversion, shape: tuple[int, int], fs: float, ss: float
) -> bool:
    """If not, this peak shares a patch with no other, and need not be compared with them all."""
    row, left = round(ss + 0.0), max(min(round(fs + 0.0), shape[1] - 1) - _RIM_ROUNDED, 0)
    for near in range(row - _RIM_ROUNDED, row + _RIM_ROUNDED + 1):
        if _too_high(frame, conversion, min(max(near, 0), shape[0] - 1) * shape[1] + left):
            return True
    return False


@step()
def _share_a_patch(
    frame: Raw,
    conversion: Conversion,
    shape: tuple[int, int],
    fs: float,
    ss: float,
    across: float,
    down: float,
) -> bool:
    """Whether flagged pixels reach from the peak at `fs` and `ss` to the other, and are no gap between modules."""
    rim = min(_RIM_PIXELS / max(math.sqrt(across**2 + down**2), 1.0), 0.5)
    for share in rim, 0.5, 1 - rim:
        if not _is_too_high(frame, conversion, shape, fs + share * across, ss + share * down):
            return False
    x, y = fs + across / 2, ss + down / 2
    for dx, dy in (_WIDEST_PIXELS, 0.0), (0.0, _WIDEST_PIXELS):
        if _is_too_high(frame, conversion, shape, x + dx, y + dy) and _is_too_high(
            frame, conversion, shape, x - dx, y - dy
        ):
            return False
    return True


@step()
def _is_too_high(frame: Raw, conversion: Conversion, shape: tuple[int, int], fs: float, ss: float) -> bool:
    pixel = min(max(round(ss), 0), shape[0] - 1) * shape[1] + min(max(round(fs), 0), shape[1] - 1)
    return bool(_too_high(frame, conversion, pixel) & 1)


@step(forceinline=True)
def _too_high(frame: Raw, conversion: Conversion, pixel: int) -> int:
    """A bit for each of 16 pixels that is flagged as saturated."""
    raw = raw_lanes(frame, pixel)
    photons = to_photons(raw, conversion, pixel)
    return int(bits(raw > conversion.highest) & ~bits(photons == photons))
