"""`[detector]`: what the frames are, and how they are reduced."""

from typing import Annotated

import msgspec

from beamloop.config.section import Positive, Section
from beamloop.errors import InputError

RECORDS_KEPT_S = 60.0  # A lane keeps unsaved records for so long, or for the resend window if that is longer.


class Thresholds(Section, frozen=True):
    min_peaks: int = 12  # A frame with this many peaks is a hit.
    false_peaks: float = 0.05  # How many peaks photon noise may give in a frame, on average.
    lone_pixels: bool = False  # Whether one bright pixel is a peak: for pixels larger than the spots.

    def __post_init__(self) -> None:
        if not 1 <= self.min_peaks <= 4096:
            raise InputError(f"min_peaks is {self.min_peaks}. Give a number from 1 to 4096.")
        if not 1e-9 <= self.false_peaks <= self.min_peaks / 4:
            raise InputError(
                f"false_peaks is {self.false_peaks}. Give a number above 0 and at most a quarter of "
                "min_peaks, or noise alone will make hits."
            )


class DetectorConfig(Section, frozen=True):
    geometry: str  # A CrystFEL .geom file.
    rate_hz: Positive  # Mean frame rate. Time slices and windows are cut by frame number at this rate.
    # These two replace the geometry's values, or supply those that it lacks.
    distance_mm: float | None = None
    photon_ev: Positive | None = None
    calibration: str | None = None  # An .npz with `pedestal` and `gain`. None: pixels are photon counts.
    mask: str | None = None  # An .npy that is true for bad pixels.
    # More pixels to mask, as ranges such as "0-511,1024-1535". A gateway steers it when a module dies or returns.
    dead_rows: str | None = None
    min_peaks: int = 12
    false_peaks: float = 0.05
    lone_pixels: bool = False
    resend_window_s: Positive = 5.0
    # For a DECTRIS stream that cannot be dated: the longest from the start of an exposure to a waiting gateway.
    # With it, such a stream gives fresh results. It is off because it makes the gateway ignore all dates, so that a
    # backlog can go unseen. Set it only if the dates are absent or wrong. See journal/detector-clock.md.
    stream_delay_s: Positive | None = None
    # The share of the beam whose electric field lies along the geometry's x: 1 horizontal, 0 vertical, 0.5 unpolarised.
    polarisation: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0

    @property
    def thresholds(self) -> Thresholds:
        return Thresholds(self.min_peaks, self.false_peaks, self.lone_pixels)
