"""What a detector's own header says about its geometry."""

import math

import msgspec


class DetectorHeader(msgspec.Struct, frozen=True, omit_defaults=True):
    """None stands for a value that the header does not give. Pairs are (along a row, down a column)."""

    distance_mm: float | None = None  # From the sample to the sensor, along the beam.
    beam_centre_px: tuple[float, float] | None = None  # From the outer corner of the frame's first pixel.
    pixel_mm: tuple[float, float] | None = None
    photon_ev: float | None = None  # Only what somebody last told the detector.

    def plausible(self) -> "DetectorHeader | None":
        """Without the values that are unset or impossible, or None if that leaves nothing.

        A detector that was never told its distance or beam centre reports zeros.
        """
        distance, centre, pixel = self.distance_mm, self.beam_centre_px, self.pixel_mm
        kept = DetectorHeader(
            float(distance) if distance and 1 <= distance < 1e5 else None,
            _pair(centre) if centre and any(centre) and math.hypot(*centre) < 1e6 else None,
            _pair(pixel) if pixel and all(1e-3 <= side <= 10 for side in pixel) else None,
            float(self.photon_ev) if self.photon_ev and 100 <= self.photon_ev <= 1e7 else None,
        )
        return None if kept == DetectorHeader() else kept


def _pair(values: tuple[float, float]) -> tuple[float, float]:
    return float(values[0]), float(values[1])
