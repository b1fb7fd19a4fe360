"""Follows a pedestal that has drifted unevenly within a module, so that the search for peaks can take it off.

Left in, such a drift passes for light with the noise of light, and hides weak spots. A pixel's own past shows it: on a
faint background, the lowest value to which the pixel keeps returning is that of no photon. A small sample of the pixels
is watched all the time. Only when it shows such a drift are all pixels measured, on a few dozen frames.

A pixel is always compared with another of its module at the same distance from the beam. Both have the same light and
the same drift of the whole module, so what sets them apart is an uneven drift.

The result only helps the search, and only in frames that do not contradict it. Stored pixels never depend on it. Each
measurement starts afresh, so errors cannot add up (journal/pedestal-tracking.md).
"""

import threading
from typing import Any

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.peaks.background import MOST_DRIFT, sample_conversion
from beamloop.science.reduction.peaks.plan import Plan, code_starts
from beamloop.science.reduction.photons import Array, Conversion, Converter, Raw, as_raw, frame_of
from beamloop.science.reduction.quantised_calibration import rough_constants
from beamloop.science.screening.screening import DRIFT_PHOTONS

LOOKS_A_SECOND = 10
LOOKS_A_MEASUREMENT = 24

_SAME_PHOTONS = 0.5  # Values this close have the same number of photons.
_RUN = 4  # The sample has runs of so many neighbours, so that lone warm pixels do not count.
_MOST_PAIRS, _PIXELS_A_PAIR = 1024, 64
_MOSTLY = 0.5  # Photon noise gives a pixel any count but zero in at most 37% of the frames.
_LEAST_DRIFTED_SHARE, _LEAST_DRIFTED_PAIRS = 0.005, 3
# The correction fades out as the share of frames without a photon falls from the first to the second of these, which
# is at 1.2 to 1.9 photons a pixel. An abrupt end would be a new step, and brighter light hides the drift anyway.
_FULL_SHARE, _NO_SHARE = 0.3, 0.15
_SMOOTHED_PIXELS = 15
_LEAST_RETURNS = 3  # Under the spot of a crystal that stays in the beam, the lowest value seldom recurs.
_ALL = np.empty(0, np.int64)
_SURE_ERRORS = 3.0  # A majority of so many standard errors is no chance.


class LowestLevels:
    """For each of some pixels, the mean of its lowest values so far, and how many those are."""

    def __init__(self, size: int) -> None:
        self.photons = np.full(size, 2 * MOST_DRIFT, np.float32)  # Any value that counts is lower.
        self.returns = np.zeros(size, np.uint8)
        self.n_frames = 0

    def add(self, image: Array, conversion: Conversion, pixels: Array = _ALL) -> None:
        """Take in these `pixels` of a frame, by their flat numbers."""
        _add(as_raw(image[np.newaxis]), conversion, pixels, self.photons, self.returns)
        self.n_frames += 1


@kernel(_nrt=False)
def _add(frames: Raw, conversion: Conversion, pixels: Array, lowest: Array, returns: Array) -> None:
    frame = frame_of(frames, 0)
    for place in range(len(lowest)):
        pixel = pixels[place] if len(pixels) else place
        if len(frame.words):
            raw = np.float32(frame.words[pixel])
        else:
            raw = np.float32(frame.wide[pixel]) if len(frame.wide) else frame.real[pixel]
        photons = (raw - conversion.pedestal[0, pixel]) * conversion.scale[0, pixel]
        # Flags, later gain stages and masked pixels say nothing, nor do values that no drift explains.
        if conversion.lowest <= raw <= conversion.highest and abs(photons) < MOST_DRIFT:
            if photons < lowest[place] - _SAME_PHOTONS:
                lowest[place], returns[place] = photons, 0
            if abs(photons - lowest[place]) <= _SAME_PHOTONS:
                returns[place] += 1
                lowest[place] += (photons - lowest[place]) / np.float32(returns[place])


class Correction:
    """The search's tables for a pedestal that has drifted by so many `photons`. Only `is_sure` pixels check it."""

    def __init__(self, converter: Converter, plan: Plan, photons: Array, is_sure: Array) -> None:
        self._converter, self._pedestal = converter, converter.pedestal.copy()
        self._pedestal[0] += np.nan_to_num(photons / converter.scale[0])
        # Codes of another type would have to be compiled anew.
        self.rough = rough_constants(self._pedestal[0], converter.scale[0], converter.rough.pedestal.dtype)
        self.plan = plan._replace(code_start=code_starts(self.rough.pedestal, *plan.bins.shape))
        self.drifted_pixels = int(np.count_nonzero(abs(photons) > DRIFT_PHOTONS))
        self._conversions: dict[np.dtype[Any], tuple[Conversion, Conversion]] = {}
        slots = np.flatnonzero((plan.slot_pixel >= 0) & is_sure[plan.slot_pixel])
        pairs = slots[_alike_pairs(plan.slot_pixel[slots], plan)]
        steps = np.subtract(*photons[plan.slot_pixel[pairs]])
        differ = abs(steps) > DRIFT_PHOTONS
        self._pairs, self._steps = pairs[:, differ], steps[differ]
        self._modules = plan.module_map[plan.slot_pixel[self._pairs[0]]]
        self._chance = _SURE_ERRORS * np.sqrt(np.bincount(self._modules))

    def fits(self, samples: Array) -> bool:
        """Whether every module of a frame still has this drift. `samples` are its background's, uncorrected.

        Each pair of pixels that the correction sets apart has a vote: is its difference nearer to that, or to none?
        """
        apart = np.subtract(*samples[self._pairs])
        votes = np.nan_to_num(np.sign(abs(apart) - abs(apart - self._steps)))
        return bool((np.bincount(self._modules, votes) >= -self._chance).all())

    def conversions(self, dtype: np.dtype[Any]) -> tuple[Conversion, Conversion]:
        """That of the frame, and that of the background's sample."""
        if dtype not in self._conversions:
            conversion = self._converter.conversion(dtype)._replace(pedestal=self._pedestal)
            self._conversions[dtype] = conversion, sample_conversion(conversion, self.plan)
        return self._conversions[dtype]


class PedestalTracker:
    """Any number of threads may share one. A thread that finds it busy goes on without it."""

    def __init__(self, converter: Converter, plan: Plan) -> None:
        self.correction: Correction | None = None
        self._converter, self._plan = converter, plan
        random, size = np.random.default_rng(0), converter.usable.size
        runs = _RUN * random.choice(size // _RUN, min(size // _RUN, 64 * _MOST_PAIRS), replace=False)
        runs = runs[converter.usable.ravel()[runs + _RUN // 2]]
        pairs = runs[_alike_pairs(runs + _RUN // 2, plan)]
        pairs = random.permutation(pairs, axis=1)[:, : min(_MOST_PAIRS, size // _PIXELS_A_PAIR)]
        self._watched = (pairs[..., np.newaxis] + np.arange(_RUN)).ravel()
        self._levels = LowestLevels(len(self._watched))
        self._measures_all = False
        self._last_frame, self._n_looks = 0, 0
        self._busy = threading.Lock()

    def warm_up(self, image: Array) -> None:
        """Load the kernel. It learns nothing."""
        LowestLevels(0).add(image, self._converter.conversion(image.dtype))

    def alarms(self) -> list[str]:
        if (correction := self.correction) is None:
            return []
        return [
            f"pedestal: that of {correction.drifted_pixels:,} pixels has drifted apart from the rest of their modules. "
            "The search for peaks allows for that, but stored pixels keep it. Take new dark frames."
        ]

    def learn(self, images: Any, first_frame: int, rate_hz: float | None) -> None:
        """Look at one of these frames, if it is time to. Hits serve as well as blanks, since spots only add photons."""
        # With bursts, each storage cell would need a measurement and a correction of its own.
        if not len(self._converter.pedestal) or self._converter.cells:
            return
        # The gaps vary, so that the looks do not keep in step with a pattern of pulses.
        gap = (rate_hz or 1000) / LOOKS_A_SECOND + self._n_looks % 3
        if abs(first_frame - self._last_frame) < gap or not self._busy.acquire(blocking=False):
            return
        try:
            self._last_frame, self._n_looks = first_frame, self._n_looks + 1
            place = self._n_looks % len(images)
            self._look(images[place] if isinstance(images, list) else np.asarray(images)[place])
        finally:
            self._busy.release()

    def _look(self, image: Array) -> None:
        plain, correction = self._converter.conversion(image.dtype), self.correction
        if self._measures_all:
            self._levels.add(image, plain)
        else:
            in_force = correction.conversions(image.dtype)[0] if correction else plain
            self._levels.add(image, in_force, self._watched)
        if self._levels.n_frames < LOOKS_A_MEASUREMENT:
            return
        if self._measures_all:
            drift, is_sure = _drift_of_each_pixel(self._levels, self._plan)
            has_drifted = np.mean(abs(drift) > DRIFT_PHOTONS) > _LEAST_DRIFTED_SHARE / 2
            self.correction = Correction(self._converter, self._plan, drift, is_sure) if has_drifted else None
        self._measures_all = not self._measures_all and _is_uneven(self._levels)
        self._levels = LowestLevels(image.size if self._measures_all else len(self._watched))


def _alike_pairs(pixels: Array, plan: Plan) -> Array:
    """(2, pairs) of places in `pixels`. The two of a pair share their module and their radial bin."""
    order = np.random.default_rng(0).permutation(len(pixels))
    kinds = plan.module_map[pixels].astype(np.int64) * len(plan.bin_share) + plan.bins.ravel()[pixels]
    order = order[np.argsort(kinds[order], kind="stable")]
    pairs = order[: len(order) // 2 * 2].reshape(-1, 2).T
    return np.asarray(pairs[:, kinds[pairs[0]] == kinds[pairs[1]]])


def _is_uneven(levels: LowestLevels) -> bool:
    """Whether the two runs of enough of the watched pairs rest at different levels."""
    is_known = (levels.returns > _MOSTLY * levels.n_frames).reshape(2, -1, _RUN).all((0, 2))
    apart = np.subtract(*np.median(levels.photons.reshape(2, -1, _RUN), axis=2))
    n_apart = np.count_nonzero(is_known & (abs(apart) > DRIFT_PHOTONS))
    return bool(n_apart >= max(_LEAST_DRIFTED_PAIRS, _LEAST_DRIFTED_SHARE * len(apart)))


def _drift_of_each_pixel(levels: LowestLevels, plan: Plan) -> tuple[Array, Array]:
    """In photons, apart from that of its whole module, which each frame shows by itself. And where it is sure."""
    from scipy import ndimage  # It is slow to import, and few detectors need it.

    def smoothed(values: Array) -> Array:
        image = values.reshape(plan.bins.shape)
        return np.asarray(ndimage.uniform_filter(image, _SMOOTHED_PIXELS, np.float32)).ravel()

    modules, is_seen = plan.module_map, levels.returns > 0
    share = smoothed(levels.returns) / (levels.n_frames * smoothed(is_seen).clip(1e-3))
    weight = ((share - _NO_SHARE) / (_FULL_SHARE - _NO_SHARE)).clip(0, 1) * (levels.returns >= _LEAST_RETURNS)
    known = np.flatnonzero(weight == 1)
    known = known[:: 1 + len(known) // 65536]
    usual = _medians(levels.photons[known], modules[known], modules.max() + 1)
    return np.asarray(weight * np.nan_to_num(levels.photons - usual[modules]), np.float32), weight == 1


def _medians(photons: Array, modules: Array, n_modules: int) -> Array:
    """Of each module's values. NaN for one without any."""
    counts = np.bincount(modules, minlength=n_modules)
    ordered = np.append(photons[np.lexsort((photons, modules))], np.float32(np.nan))
    return np.asarray(ordered[np.where(counts > 0, np.cumsum(counts) - (counts + 1) // 2, -1)])
