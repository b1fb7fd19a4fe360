"""`[detector]`: what the frames are, and how they are reduced."""

from beamloop.config.section import Section


class DetectorConfig(Section, frozen=True):
    geometry: str  # A CrystFEL .geom file.
    rate_hz: float  # Mean frame rate. Time slices and windows are cut by frame number at this rate.
    distance_mm: float | None = None  # These two replace the geometry's values, or supply those that it lacks.
    photon_ev: float | None = None
    calibration: str | None = None  # An .npz with `pedestal` and `gain`. None: pixels are photon counts.
    mask: str | None = None  # An .npy that is true for bad pixels.
    min_peaks: int = 12
    resend_window_s: float = 5.0
