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
    """You can also change the geometry, the calibration, the mask and the three thresholds with `beamloop steer`."""

    geometry: str
    """The path of a CrystFEL `.geom` file."""
    rate_hz: Positive
    """The mean frame rate. beamloop uses it to divide frame numbers into seconds."""
    distance_mm: float | None = None
    """The detector distance. It replaces the geometry's, or supplies one that the geometry lacks."""
    photon_ev: Positive | None = None
    """The photon energy. It replaces the geometry's, or supplies one that the geometry lacks."""
    calibration: str | None = None
    """The path of an `.npz` file from `beamloop calibrate`. Without one, pixel values must be photon counts."""
    mask: str | None = None
    """The path of an `.npy` array that is true for bad pixels. It adds to the geometry's bad regions and masks."""
    dead_rows: str | None = None
    """Further rows to mask, as ranges such as "0-511,1024-1535". The JUNGFRAU gateway sets this when a module dies or
    returns, so use `mask` to hide a module for good."""
    min_peaks: int = 12
    """A frame with at least this many peaks is a hit. The range is 1 to 4096."""
    false_peaks: float = 0.05
    """How many peaks photon noise may give in a frame, on average. The peak finder's threshold follows from this. It
    may be at most a quarter of `min_peaks`."""
    lone_pixels: bool = False
    """Whether one bright pixel counts as a peak. Set it if the pixels are larger than the spots."""
    resend_window_s: Positive = 5.0
    """How long a lane keeps the raw pixels of a frame that is not saved yet. It keeps the frame's record for 60 s."""
    stream_delay_s: Positive | None = None
    """The longest time from the start of an exposure until its frame reaches the gateway. The JUNGFRAU gateway needs
    it, as does a source that does not date its frames. Set it for a DECTRIS stream only if its dates are absent or
    wrong, because the gateway then ignores all dates and can overlook a backlog (journal/detector-clock.md)."""
    polarisation: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0
    """For merging and export: the share of the beam whose electric field lies along the geometry's x axis. 1 is
    horizontal, 0 is vertical, and 0.5 is unpolarised."""

    @property
    def thresholds(self) -> Thresholds:
        return Thresholds(self.min_peaks, self.false_peaks, self.lone_pixels)
