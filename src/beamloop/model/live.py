"""The live view: what the newest frames look like, whether or not they are hits. Nothing here enters a result."""

from typing import Literal

from beamloop.model.results import Snapshot

DARK_PHOTONS = 0.002  # A pixel. That is 8,000 photons on 4 megapixels.

State = Literal["no_frames", "no_beam", "dark", "no_jet", "jet_unknown", "threshold", "no_crystals", "hits"]


class RingHistory(Snapshot, frozen=True):
    """Means over each half second of frames, oldest first, for as long as somebody has been looking."""

    before_s: list[float] = []  # Before the newest frame.
    epoch: list[int] = []
    ring: list[float] = []  # The solvent ring's height over the background, in photons a pixel.
    background: list[float] = []  # Mean photons a pixel.


class RecentFrames(Snapshot, frozen=True):
    """The last few seconds of one epoch, up to its newest counted frame."""

    epoch: int
    moving: bool  # The epoch is a transition.
    run: int
    frame: int
    age_s: float  # At most, since that frame was captured.
    min_peaks: int  # In force.
    # `at_least[n]` frames with beam had n peaks or more, so `min_peaks = n` would store them. Beyond its end, none.
    at_least: list[int]
    history: RingHistory


class Picture(Snapshot, frozen=True):
    """One frame, or the mean of several of one steady epoch. Positions are millimetres across the beam, y upwards."""

    epoch: int
    run: int
    frames: list[int]  # Rising.
    age_s: float  # At most, since the last of them was captured.
    png: bytes  # Dark is bright. Gaps and masked pixels are blue.
    black_photons: float  # What the darkest grey stands for. White is zero.
    extent_mm: tuple[float, float, float, float]  # Left, bottom, right, top.
    # The radial profile: mean photons a pixel, by distance from the beam and by 1/d in 1/angstrom.
    profile: list[float]
    radius_mm: list[float]
    q: list[float] | None  # None in a transition, whose distance is not known.


class ThresholdPreview(Snapshot, frozen=True):
    """What the peak finder gives with these thresholds on the stored pixels of some recent hits and blanks."""

    false_peaks: float
    lone_pixels: bool
    in_force: bool
    peaks_in_hits: list[int]  # One number for each frame that was tried.
    peaks_in_blanks: list[int]


class LiveView(Snapshot, frozen=True):
    state: State
    words: str
    recent: RecentFrames | None = None
    previews: list[ThresholdPreview] = []  # Of the epoch of `recent`.
    # Pictures may be of an earlier epoch than `recent`, and are None while there is none to give.
    newest: Picture | None = None
    mean: Picture | None = None
