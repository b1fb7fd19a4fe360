"""Follows a pedestal that has drifted unevenly within a module, so that the search for peaks can take it off.

Left in, such a drift passes for light with the noise of light, and hides weak spots. A pixel's own past shows it: on a
faint background, the lowest value to which the pixel keeps returning is that of no photon. A small sample of the pixels
is watched all the time. Only when it shows such a drift are all pixels measured, on a few dozen frames.

A pixel is always compared with another of its module at the same distance from the beam. Both have the same light and
the same drift of the whole module, so what sets them apart is an uneven drift.

The result only helps the search, and only in frames that do not contradict it. Stored pixels never depend on it. Each
measurement starts afresh, so errors cannot add up (journal/pedestal-tracking.md).

A drift in bright light, or in the storage cells of bursts, is watched for too. It only raises the alarm.
"""

import math
import threading
from collections import deque
from typing import Any

import numpy as np

from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.peaks.background import MOST_DRIFT, sample_conversion
from beamloop.science.reduction.peaks.plan import Plan, code_starts
from beamloop.science.reduction.photons import (
    Array,
    Conversion,
    Converter,
    Raw,
    as_raw,
    dtype_of,
    for_frame,
    frame_of,
)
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
_PATIENCE_LOOKS = 100  # A storage cell that stays away for the time of so many looks is no longer waited for.
# In bright light, only values up to this many photons give a phase, since an error of the gain shifts brighter ones.
_FEW_PHOTONS = 3.5
_LEAST_PHASES, _SHARP = 24, 0.5  # A run shows its phase with so many values, whose mean vector is this long.
_BRIGHT_DRIFT, _PHASE_ERRORS = 0.25, 4.5
_LEAST_ALIKE, _BLURRED = 0.7, 0.4  # For the ratio of two runs' mean vectors, and for the longer one.
_OFTEN = 0.25  # Light that gives one count this often also leaves pixels empty.


class LowestLevels:
    """For each of some pixels, the mean of its lowest values so far, and how many those are.

    `phases` has, if asked for, the number of each pixel's faint values and the sums of their cosines and sines.
    """

    def __init__(self, size: int, *, with_phases: bool = False) -> None:
        self.phases = np.zeros((size * with_phases, 3), np.float32)
        self.photons = np.full(size, 2 * MOST_DRIFT, np.float32)  # Any value that counts is lower.
        self.returns = np.zeros(size, np.uint8)
        self.n_frames = 0

    def add(self, image: Array, conversion: Conversion, photon_ev: float, pixels: Array = _ALL) -> None:
        """Take in these `pixels` of a frame, by their flat numbers."""
        _add(
            as_raw(image[np.newaxis]), conversion, photon_ev, pixels, self.photons, self.returns, self.phases
        )
        self.n_frames += 1


@kernel(_nrt=False)
def _add(
    frames: Raw,
    conversion: Conversion,
    photon_ev: float,
    pixels: Array,
    lowest: Array,
    returns: Array,
    phases: Array,
) -> None:
    frame, factor = frame_of(frames, 0), for_frame(conversion, photon_ev, 0.0, conversion.drift).factor
    for place in range(len(lowest)):
        pixel = pixels[place] if len(pixels) else place
        if len(frame.words):
            raw = np.float32(frame.words[pixel])
        else:
            raw = np.float32(frame.wide[pixel]) if len(frame.wide) else frame.real[pixel]
        pedestal = conversion.pedestal[0, pixel] if len(conversion.pedestal) else np.float32(0)
        photons = (raw - pedestal) * conversion.scale[0, pixel]
        # Flags, later gain stages and masked pixels say nothing, nor do values that no drift explains.
        if conversion.lowest <= raw <= conversion.highest and abs(photons) < MOST_DRIFT:
            if photons < lowest[place] - _SAME_PHOTONS:
                lowest[place], returns[place] = photons, 0
            if abs(photons - lowest[place]) <= _SAME_PHOTONS:
                returns[place] += 1
                lowest[place] += (photons - lowest[place]) / np.float32(returns[place])
            if len(phases) and photons * factor < _FEW_PHOTONS:
                phases[place, 0] += 1
                phases[place, 1] += math.cos(2 * math.pi * photons * factor)
                phases[place, 2] += math.sin(2 * math.pi * photons * factor)


class Correction:
    """The search's tables for a pedestal that has drifted by so many `photons`. Only `is_sure` pixels check it."""

    def __init__(
        self, converter: Converter, plan: Plan, groups: Array, photons: Array, is_sure: Array
    ) -> None:
        self._converter = converter
        self._pedestal = (
            converter.pedestal.copy() if len(converter.pedestal) else np.zeros_like(converter.scale)
        )
        self._pedestal[0] += np.nan_to_num(photons / converter.scale[0])
        # Codes of another type would have to be compiled anew.
        self.rough = rough_constants(self._pedestal[0], converter.scale[0], converter.rough.pedestal.dtype)
        self.plan = plan._replace(code_start=code_starts(self.rough.pedestal, *plan.bins.shape))
        self.drifted_pixels = int(np.count_nonzero(abs(photons) > DRIFT_PHOTONS))
        self._conversions: dict[np.dtype[Any], tuple[Conversion, Conversion]] = {}
        slots = np.flatnonzero((plan.slot_pixel >= 0) & is_sure[plan.slot_pixel])
        pairs = slots[_alike_pairs(plan.slot_pixel[slots], plan, groups)]
        steps = np.subtract(*photons[plan.slot_pixel[pairs]])
        differ = abs(steps) > DRIFT_PHOTONS
        self._pairs, self._steps = pairs[:, differ], steps[differ]
        self._modules = groups[plan.slot_pixel[self._pairs[0]]]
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
        # Without a calibration, no frame shows the drift of a whole module, so all modules count as one.
        self._groups = plan.module_map if len(converter.pedestal) else np.minimum(plan.module_map, 0)
        random, size = np.random.default_rng(0), converter.usable.size
        runs = _RUN * random.choice(size // _RUN, min(size // _RUN, 64 * _MOST_PAIRS), replace=False)
        runs = runs[converter.usable.ravel()[runs + _RUN // 2]]
        pairs = runs[_alike_pairs(runs + _RUN // 2, plan, self._groups)]
        pairs = random.permutation(pairs, axis=1)[:, : min(_MOST_PAIRS, size // _PIXELS_A_PAIR)]
        self._watched = (pairs[..., np.newaxis] + np.arange(_RUN)).ravel()
        self._levels = LowestLevels(len(self._watched), with_phases=True)
        self._measures_all = self._sees_drift = False
        self._turns = deque[int]()  # The storage cells in use. Only the first is being watched.
        self._last_frame, self._n_looks = 0, 0
        self._busy = threading.Lock()

    def warm_up(self, image: Array) -> None:
        """Load the kernel. It learns nothing."""
        LowestLevels(0).add(image, self._converter.conversion(image.dtype), math.nan)

    def alarms(self) -> list[Alarm]:
        if (correction := self.correction) is None:
            return [
                Alarm(
                    Code.PEDESTAL,
                    "pedestal: that of a part of a module has drifted apart from the rest, and cannot be corrected. "
                    "Stored pixels keep the drift, and weak hits may be missed. Take new dark frames.",
                )
            ] * self._sees_drift
        return [
            Alarm(
                Code.PEDESTAL,
                f"pedestal: that of {correction.drifted_pixels:,} pixels has drifted apart from the rest of their "
                "modules. The search for peaks allows for that, but stored pixels keep it. Take new dark frames.",
            )
        ]

    def learn(self, images: Any, rows: Table, rate_hz: float | None) -> None:
        """Look at one of these frames, if it is time to. Hits serve as well as blanks, since spots only add photons.

        With bursts, the frames are all in one slot.
        """
        if not len(self._converter.pedestal) and dtype_of(images).kind != "f":
            return  # Counted photons have no pedestal.
        # The gaps vary, so that the looks do not keep in step with a pattern of pulses.
        gap, frame = (rate_hz or 1000) / LOOKS_A_SECOND + self._n_looks % 3, int(rows["frame"][0])
        waited = abs(frame - self._last_frame)
        if waited < gap or not self._busy.acquire(blocking=False):
            return
        try:
            slot = int(rows["slot"][0])
            if self._converter.cells and not self._has_its_turn(slot, waited > _PATIENCE_LOOKS * gap):
                return
            self._last_frame, self._n_looks = frame, self._n_looks + 1
            place = self._n_looks % len(images)
            image = images[place] if isinstance(images, list) else np.asarray(images)[place]
            self._look(image, self._converter.of_slot(slot), float(rows["photon_ev"][place]))
        finally:
            self._busy.release()

    def _has_its_turn(self, slot: int, is_overdue: bool) -> bool:
        if slot not in self._turns:
            self._turns.append(slot)
        while is_overdue and slot != self._turns[0]:
            self._turns.popleft()
            self._levels = LowestLevels(len(self._watched), with_phases=True)
        return slot == self._turns[0]

    def _look(self, image: Array, converter: Converter, photon_ev: float) -> None:
        plain, correction = converter.conversion(image.dtype), self.correction
        if self._measures_all:
            self._levels.add(image, plain, photon_ev)
        else:
            in_force = correction.conversions(image.dtype)[0] if correction else plain
            self._levels.add(image, in_force, photon_ev, self._watched)
        if self._levels.n_frames < LOOKS_A_MEASUREMENT:
            return
        if self._measures_all:
            drift, is_sure = _drift_of_each_pixel(self._levels, self._plan, self._groups)
            has_drifted = np.mean(abs(drift) > DRIFT_PHOTONS) > _LEAST_DRIFTED_SHARE / 2
            self.correction = (
                Correction(converter, self._plan, self._groups, drift, is_sure) if has_drifted else None
            )
            self._measures_all = False
        else:
            is_uneven = _is_uneven(self._levels)
            # With bursts, each storage cell would need a measurement and a correction of its own.
            self._measures_all = is_uneven and not self._converter.cells
            can_judge = not (self._measures_all or correction)
            self._sees_drift = can_judge and (is_uneven or _is_uneven_in_bright_light(self._levels))
            if not self._sees_drift:
                self._turns.rotate(-1)
        size = image.size if self._measures_all else len(self._watched)
        self._levels = LowestLevels(size, with_phases=not self._measures_all)


def _alike_pairs(pixels: Array, plan: Plan, modules: Array) -> Array:
    """(2, pairs) of places in `pixels`. The two of a pair share their module and their radial bin."""
    order = np.random.default_rng(0).permutation(len(pixels))
    kinds = modules[pixels].astype(np.int64) * len(plan.bin_share) + plan.bins.ravel()[pixels]
    order = order[np.argsort(kinds[order], kind="stable")]
    pairs = order[: len(order) // 2 * 2].reshape(-1, 2).T
    return np.asarray(pairs[:, kinds[pairs[0]] == kinds[pairs[1]]])


def _is_uneven(levels: LowestLevels) -> bool:
    """Whether the two runs of enough of the watched pairs rest at different levels."""
    is_known = (levels.returns > _MOSTLY * levels.n_frames).reshape(2, -1, _RUN).all((0, 2))
    apart = np.subtract(*np.median(levels.photons.reshape(2, -1, _RUN), axis=2))
    # Blurred photons raise the lowest level too, as beside a shadow. Unlike a drift, they also spread the values.
    count, vectors = _phases_of_runs(levels)
    sharpness = abs(vectors)
    is_blurred = (sharpness.min(0) < _LEAST_ALIKE * sharpness.max(0)) | (sharpness.max(0) < _BLURRED)
    is_known &= ~is_blurred | (count < _LEAST_PHASES).any(0)
    return _are_many(is_known & (abs(apart) > DRIFT_PHOTONS))


def _is_uneven_in_bright_light(levels: LowestLevels) -> bool:
    """Likewise for runs that are seldom empty. It takes values that gather sharply at whole photons."""
    count, vectors = _phases_of_runs(levels)
    is_sharp = ((count >= _LEAST_PHASES) & (abs(vectors) > _SHARP)).all(0)
    error = np.sqrt((0.5 / (count * abs(vectors) ** 2).clip(1e-3)).sum(0))
    angle = abs(np.angle(vectors[0] * vectors[1].conj()))
    by_phase = angle > np.maximum(2 * math.pi * _BRIGHT_DRIFT, _PHASE_ERRORS * error)
    # A drift by whole photons leaves the phase as it was.
    lowest, returns = levels.photons.reshape(2, -1, _RUN), levels.returns.reshape(2, -1, _RUN)
    is_empty = (np.ptp(lowest, axis=2) < _SAME_PHOTONS) & (returns.mean(2) > _OFTEN * levels.n_frames)
    by_level = is_empty.all(0) & (abs(np.subtract(*lowest.mean(2))) > _SAME_PHOTONS)
    return _are_many(is_sharp & (by_phase | by_level))


def _phases_of_runs(levels: LowestLevels) -> tuple[Array, Array]:
    """(2, pairs): how many values show each run's phase, and their mean as a complex number."""
    count, cosine, sine = np.moveaxis(levels.phases.reshape(2, -1, _RUN, 3).sum(2), -1, 0)
    return count, (cosine + 1j * sine) / count.clip(1)


def _are_many(pairs: Array) -> bool:
    return bool(np.count_nonzero(pairs) >= max(_LEAST_DRIFTED_PAIRS, _LEAST_DRIFTED_SHARE * len(pairs)))


def _drift_of_each_pixel(levels: LowestLevels, plan: Plan, modules: Array) -> tuple[Array, Array]:
    """In photons, apart from that of its whole module, which each frame shows by itself. And where it is sure."""
    from scipy import ndimage  # It is slow to import, and few detectors need it.

    def smoothed(values: Array) -> Array:
        image = values.reshape(plan.bins.shape)
        return np.asarray(ndimage.uniform_filter(image, _SMOOTHED_PIXELS, np.float32)).ravel()

    is_seen = levels.returns > 0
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
