"""Near misses: frames that are no hits, but keep their peaks and pixels because the settings may be wrong.

A frame that the settings in force reject is a near miss in any of these cases:

- The default thresholds take it for a hit, without the user's masks and the geometry's bad regions.
- It was counted at the knob's photon energy, and is a hit at the lowest energy that fits its background.
- It has a few peaks, and no agent has been heard lately, so the settings may have changed.

Near misses give way to hits. One that is not kept is still flagged in its row, so that results can count it.
journal/near-misses.md has the reasons and the costs.
"""

import math
import threading
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from beamloop.config.detector import Thresholds
from beamloop.model.records import PEAK, ROW, RowFlag, Table
from beamloop.science.energies import FINE_COUNTS_A_PHOTON, have_fine_counts, pixel_energies
from beamloop.science.geometry import Geometry
from beamloop.science.reduction.hot_pixels import HotPixels
from beamloop.science.reduction.lower_energy import lowest_energies
from beamloop.science.reduction.peaks.finder import PeakFinder, within_limit
from beamloop.science.reduction.peaks.measure import Shape
from beamloop.science.reduction.photons import Array, Raw

DEFAULTS = Thresholds()
FEW_PEAKS = 3  # At the default `false_peaks`, noise gives that many in one frame in 50,000.
# Under one setting, near misses may take up all the frames of so long a time, and this share of the others.
ALLOWED_S, ALLOWED_SHARE = 900.0, 0.02

_LONGEST_GAP_S = 10.0  # A longer step of the frame number is a pause or a leap of the counter.
_MISSED_SHARE = 1e-4  # Of the weakest hits, at most so many may show too few peaks for a second search.
_SMALLEST_PATTERN = 1 / 32  # As a share of the detector's area.
_RADII = 256


class Searched(NamedTuple):
    """A batch of frames, after the search with the settings in force."""

    raw: Raw
    dtype: np.dtype[Any]
    rows: Table
    stored_ev: Array  # The energies that the rows will be stored with: negative where they are the knob's.
    found: Table
    hot: Array  # Which of `found` seem to be stuck pixels.
    lights: Table

    @property
    def slot(self) -> int:
        """If that decides the constants, it is the same for the whole batch."""
        return int(self.rows["slot"][0])


class Allowance:
    """Bounds the near misses of one setting. A lane sees only some frames, so their numbers tell it the time."""

    def __init__(self, rate_hz: float | None) -> None:
        """Without `rate_hz` there is no bound."""
        self._rate_hz, self._lock = rate_hz or math.inf, threading.Lock()
        self._newest = -1, 0  # A run, and a frame of it.
        self._elapsed_s, self._seen, self._granted = 0.0, 0, 0

    def grant(self, run: int, frames: Array, wanted: int) -> int:
        """Note these frames, and return how many of the `wanted` near misses among them may be kept."""
        newest = run, int(frames[-1])
        with self._lock:
            step = max(newest[1] - self._newest[1], 0) if run == self._newest[0] else len(frames)
            self._elapsed_s += min(step / self._rate_hz, _LONGEST_GAP_S)
            self._newest, self._seen = max(self._newest, newest), self._seen + len(frames)
            share = ALLOWED_SHARE + ALLOWED_S / max(self._elapsed_s, ALLOWED_S)
            granted = min(wanted, max(int(share * self._seen) - self._granted, 0))
            self._granted += granted
        return granted


class NearMisses:
    """Finds the near misses of one reducer. Any number of threads may share it."""

    def __init__(
        self,
        geometry: Geometry,
        thresholds: Thresholds,
        finder: PeakFinder,
        hidden: Array,
        unmasked_finder: Callable[[], PeakFinder],
        rate_hz: float | None,
    ) -> None:
        """`hidden` marks the pixels that masks keep from `finder`, and that `unmasked_finder` searches."""
        self._thresholds, self._finder, self._allowance = thresholds, finder, Allowance(rate_hz)
        is_masked, is_less_sensitive = bool(hidden.any()), thresholds.false_peaks < DEFAULTS.false_peaks
        # Whether the settings can reject a frame that the defaults take for a hit.
        self.is_strict = is_masked or is_less_sensitive or thresholds.min_peaks > DEFAULTS.min_peaks
        finds_the_same = not (is_masked or thresholds.lone_pixels) and (
            thresholds.false_peaks == DEFAULTS.false_peaks
        )
        self._is_masked, self._rate_hz = is_masked, rate_hz
        self._second_search: tuple[PeakFinder, HotPixels] | None = None
        if self.is_strict and not finds_the_same:
            second_finder = (unmasked_finder() if is_masked else finder).allowing(DEFAULTS.false_peaks)
            self._second_search = second_finder, HotPixels(geometry.shape)
        # A frame in which the first search finds fewer peaks than this cannot be a hit by default.
        self._least_found = DEFAULTS.min_peaks
        if is_less_sensitive:
            self._least_found = 0
        elif is_masked:
            self._least_found = fewest_peaks_shown(geometry, hidden)

    def track_pedestal(self, images: Any, rows: Table) -> None:
        """Let the second search allow for a drift as the first does. Masked pixels need a tracker of their own."""
        if self._second_search is None:
            return
        if self._is_masked:
            self._second_search[0].pedestal_tracker.learn(images, rows, self._rate_hz)
        else:
            self._second_search[0].pedestal_tracker = self._finder.pedestal_tracker

    def add(
        self, run: int, batch: Searched, details: Table, kept: Array, *, in_doubt: bool, has_room: bool
    ) -> tuple[Table, Array]:
        """Flag the near misses in the batch's rows. Returns `details` and `kept` with those that are to be kept.

        `details` are the peaks of the hits, and `kept` the places of the frames whose pixels are stored.
        """
        rows, parts, follows_knob = batch.rows, list[Table](), bool((batch.stored_ev < 0).any())
        if not follows_knob and len(batch.found) < min(
            self._least_found, FEW_PEAKS if in_doubt else math.inf
        ):
            # Most calls end here, and must cost next to nothing.
            self._allowance.grant(run, rows["frame"], 0)
            return details, kept
        is_blank = rows["flags"] & RowFlag.HIT.value == 0

        def take(peaks: Table) -> None:
            places = np.unique(peaks["frame"])
            # These two bits mean something else in a hit, and may be set without meaning in a blank.
            rows["flags"][places] &= ~np.uint16(RowFlag.DEFAULT_HIT | RowFlag.FINE_COUNTS)
            rows["flags"][places] |= RowFlag.NEAR_MISS.value
            is_blank[places] = False
            parts.append(peaks)

        if self.is_strict and len(places := self._candidates(batch, is_blank, has_room=has_room)):
            found, hot = self._by_default(batch, places)
            take(_of_hits(found, DEFAULTS.min_peaks))
            rows["flags"][_peak_counts(found[~hot], len(rows)) >= DEFAULTS.min_peaks] |= (
                RowFlag.DEFAULT_HIT.value
            )
        if follows_knob:
            take(found := self._at_lower_energy(batch, is_blank))
            rows["flags"][found["frame"]] |= RowFlag.FINE_COUNTS.value
        if in_doubt:
            has_few = is_blank & (rows["n_found"] >= int(FEW_PEAKS + 5 * self._thresholds.false_peaks))
            if has_few.any():
                take(batch.found[has_few[batch.found["frame"]] & _are_peaks(batch.found)])
        peaks = np.concatenate(parts) if parts else batch.found[:0]
        wanted = np.setdiff1d(peaks["frame"], kept) if has_room and len(peaks) else kept[:0]
        granted = self._allowance.grant(run, rows["frame"], len(wanted))
        if not len(peaks):
            return details, kept
        kept = np.union1d(kept, wanted[:granted]).astype(np.int64)
        return _with_peaks(rows, details, peaks[np.isin(peaks["frame"], kept)]), kept

    def _candidates(self, batch: Searched, is_blank: Array, *, has_room: bool) -> Array:
        """The places of the blanks that the defaults may keep. Without room, hits must not wait for a search of all."""
        if self._second_search and not has_room:
            return np.flatnonzero(is_blank & (batch.rows["n_found"] >= max(self._least_found, FEW_PEAKS)))
        n_peaks = _peak_counts(batch.found[_are_peaks(batch.found)], len(is_blank))
        return np.flatnonzero(is_blank & (n_peaks >= self._least_found))

    def _by_default(self, batch: Searched, places: Array) -> tuple[Table, Array]:
        """The peaks that the default settings find in the frames at `places`, and which seem to be stuck pixels.

        Those too make a frame worth keeping, since a crystal may stay in the beam.
        """
        if self._second_search is None:
            listed = np.isin(batch.found["frame"], places) & _are_peaks(batch.found)
            return batch.found[listed], batch.hot[listed]
        finder, hot_pixels = self._second_search[0].of_slot(batch.slot), self._second_search[1]
        raw, rows = _part_of(batch, places, batch.rows["photon_ev"])
        found, *_ = finder.find(raw, batch.dtype, rows)
        hot = hot_pixels.recognise(found, raw, finder.conversion(batch.dtype), DEFAULTS.min_peaks)
        found["frame"] = places[found["frame"]]
        return found[_are_peaks(found)], hot[_are_peaks(found)]

    def _at_lower_energy(self, batch: Searched, is_blank: Array) -> Table:
        """The peaks of the blanks that are hits if the knob `photon_ev` was turned down unannounced."""
        rows, thresholds = batch.rows, self._thresholds
        lowest_ev = lowest_energies(rows["photon_ev"], rows["background"], batch.lights["variance"])
        if not len(places := np.flatnonzero(is_blank & (batch.stored_ev < 0) & (lowest_ev > 0))):
            return batch.found[:0]
        raw, lowered = _part_of(batch, places, lowest_ev)
        found, *_ = self._finder.of_slot(batch.slot).find(raw, batch.dtype, lowered)
        found["frame"] = places[found["frame"]]
        found["intensity"] *= (lowest_ev / rows["photon_ev"])[found["frame"]]  # In the photons of the row.
        return _of_hits(
            found[_are_peaks(found) | thresholds.lone_pixels], min(thresholds.min_peaks, DEFAULTS.min_peaks)
        )


def fewest_peaks_shown(geometry: Geometry, hidden: Array) -> int:
    """How many peaks a hit by the default thresholds is sure to show outside these hidden pixels.

    A pattern fills some disc around the beam, so the disc with the largest hidden share decides. A peak next to a
    hidden pixel is taken to be hidden too.
    """
    near = hidden.copy()
    for view in near, near.T:
        before = view.copy(order="K")
        view[1:] |= before[:-1]
        view[:-1] |= before[1:]
    radius = geometry.radius_mm()
    on_panel = radius > 0
    rings = (radius[on_panel] * ((_RADII - 1) / radius[on_panel].max())).astype(np.intp)
    in_disc, hidden_in_disc = (np.bincount(rings, weights).cumsum() for weights in (None, near[on_panel]))
    large = in_disc >= _SMALLEST_PATTERN * in_disc[-1]
    share, n_peaks = float((hidden_in_disc[large] / in_disc[large]).max()), DEFAULTS.min_peaks
    chances = [math.comb(n_peaks, n) * (1 - share) ** n * share ** (n_peaks - n) for n in range(n_peaks + 1)]
    return int(np.searchsorted(np.cumsum(chances), _MISSED_SHARE))


def in_units_of_pixels(rows: Table, drifts: Array) -> tuple[Table, Array]:
    """Copies of the rows and of their modules' drifts, in the photons that their pixels are to be stored in."""
    scale = np.where(have_fine_counts(rows), np.float32(FINE_COUNTS_A_PHOTON), np.float32(1))
    scaled = rows.copy()
    scaled["photon_ev"] = pixel_energies(rows)
    for name in "background", "solvent", "offset":
        scaled[name] *= scale
    return scaled, drifts * scale[:, np.newaxis]


def _part_of(batch: Searched, places: Array, photon_ev: Array) -> tuple[Raw, Table]:
    """The frames at `places`, and fresh rows for another search of them. `photon_ev` is for the whole batch."""
    rows = np.zeros(len(places), ROW)
    rows["photon_ev"] = photon_ev[places]
    return batch.raw._replace(offsets=batch.raw.offsets[places]), rows


def _are_peaks(found: Table) -> Array:
    return np.asarray(found["shape"] != Shape.LONE.value)


def _peak_counts(found: Table, n_frames: int = 1) -> Array:
    return np.bincount(found["frame"], minlength=n_frames)


def _of_hits(found: Table, min_peaks: int) -> Table:
    """The peaks of the frames that have enough, as far as a row can list them."""
    found = found[within_limit(found)]
    return np.asarray(found[_peak_counts(found)[found["frame"]] >= min_peaks])


def _with_peaks(rows: Table, details: Table, peaks: Table) -> Table:
    """The hits' `details` and the near misses' `peaks`, in the order of the rows, which get their `n_peaks`."""
    owners = np.concatenate([np.arange(len(rows)).repeat(rows["n_peaks"]), peaks["frame"]])
    rows["n_peaks"] = np.bincount(owners, minlength=len(rows))
    joined = np.concatenate([details, peaks[["fs", "ss", "intensity"]].astype(PEAK)])
    return np.asarray(joined[np.argsort(owners, kind="stable")])
