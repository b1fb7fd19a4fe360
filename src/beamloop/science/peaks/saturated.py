"""Joins the pieces of a spot whose middle is flagged as saturated. Its rim has several tops, which are one peak."""

from beamloop.model.records import Table
from beamloop.science.jit import step
from beamloop.science.peaks.measure import Shape
from beamloop.science.photons import Conversion, Raw, raw_lanes, to_photons
from beamloop.science.simd import bits

_LEAST_PHOTONS = 1000.0  # Of a piece. Fainter peaks on both sides of flagged pixels are two spots.
_WIDEST_PIXELS = 16.0


@step()
def join_saturated(frame: Raw, conversion: Conversion, n_columns: int, found: Table) -> None:
    """One piece moves to the middle of all, and the others become `NOTHING`."""
    for one in range(len(found)):
        peak, pieces = found[one], 1
        if peak["intensity"] < _LEAST_PHOTONS or peak["shape"] == Shape.NOTHING.value:
            continue
        for _ in range(2):  # From the middle, it also reaches the pieces that lay beside it.
            for other in range(len(found)):
                piece = found[other]
                if (
                    piece["intensity"] < _LEAST_PHOTONS
                    or piece["shape"] == Shape.NOTHING.value
                    or other == one
                ):
                    continue
                across, down = piece["fs"] - peak["fs"], piece["ss"] - peak["ss"]
                if across**2 + down**2 > _WIDEST_PIXELS**2:
                    continue
                pixel = round(peak["ss"] + down / 2) * n_columns + round(peak["fs"] + across / 2)
                raw = raw_lanes(frame, pixel)
                photons = to_photons(raw, conversion, pixel)
                if bits(raw > conversion.highest) & ~bits(photons == photons) & 1:
                    pieces += 1
                    peak["fs"], peak["ss"] = peak["fs"] + across / pieces, peak["ss"] + down / pieces
                    peak["intensity"] += piece["intensity"]
                    peak["shape"], piece["shape"] = Shape.SPOT.value, Shape.NOTHING.value
            if pieces == 1:
                break
