"""The mean picture of each place where a peak keeps coming back.

A diffraction spot has tails on all sides, and a stuck cluster has none. One frame cannot show the tails of a faint or
a sharp spot, but the mean of a few dozen frames can.
"""

import math

import numpy as np

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import WIDTH, load, store, where
from beamloop.science.reduction.photons import Array, Conversion, Raw, frame_of, raw_lanes, to_photons

SIGHTING = np.dtype([("peak", "<i4"), ("frame", "<i4"), ("row", "<i4"), ("column", "<i4")])
"""A peak's number in its batch, its frame's, and a pixel within one of its centre."""

_REACH = 5
_SIDE = 2 * _REACH + 1
_SLOTS = 4093  # A prime. Two places that share a slot displace each other, and show no tails.
_SLOT = np.dtype([("pixel", "<i8"), ("count", "<i4"), ("frame", "<u4")])
_MOST_SIGHTINGS = 256  # Beyond this, older ones fade.
_STALE_FRAMES = 2048
_TAIL_SIGMAS, _LEAST_TAIL = 2.5, 0.01  # The second is a share of the brightest pixel.
_FAINT_SPILL = 0.15  # Likewise.


class Profiles:
    """A table of fixed size, which holds the mean photons around each of the latest places."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self._columns = shape[1]
        self._slots = np.zeros(_SLOTS, _SLOT)
        self._means = np.zeros((_SLOTS, _SIDE, WIDTH), np.float32)

    def add(self, sightings: Table, frames: Raw, conversion: Conversion, clock: Array, tailed: Array) -> bool:
        """Marks in `tailed` the peaks whose places show tails, and returns whether there are any."""
        return _add(sightings, frames, conversion, self._columns, clock, self._slots, self._means, tailed)


@kernel(nogil=False, _nrt=False)
def _add(
    sightings: Table,
    frames: Raw,
    conversion: Conversion,
    columns: int,
    clock: Array,
    slots: Table,
    means: Array,
    tailed: Array,
) -> bool:
    any_tailed = False
    for sighting in sightings:
        frame, centre = frame_of(frames, sighting["frame"]), sighting["row"] * columns + sighting["column"]
        slot, mean = slots[centre % _SLOTS], means[centre % _SLOTS]
        if slot["pixel"] != centre or (int(clock[0]) - slot["frame"]) & 0xFFFFFFFF > _STALE_FRAMES:
            slot["pixel"], slot["count"] = centre, 0
        slot["count"], slot["frame"] = min(slot["count"] + 1, _MOST_SIGHTINGS), clock[0]
        for y in range(_SIDE):
            pixel = centre + (y - _REACH) * columns - _REACH
            photons, before = to_photons(raw_lanes(frame, pixel), conversion, pixel), load(mean, y * WIDTH)
            # A pixel that says nothing stays NaN until it does.
            after = where(photons == photons, before + (photons - before) / slot["count"], before)
            store(mean, y * WIDTH, where(before == before, after, photons) if slot["count"] > 1 else photons)
        tailed[sighting["peak"]] = _has_tails(mean, slot["count"])
        any_tailed |= tailed[sighting["peak"]]
    return any_tailed


@step()
def _has_tails(mean: Array, count: int) -> bool:
    """Whether there is light beside the bright core, on at least three of its four sides or as a sharp spot's."""
    level, n_rim = 0.0, 0
    for first, end in ((0, 1), (_SIDE - 1, _SIDE)):
        for photons, n_pixels in (_sum(mean, first, end, 0, _SIDE), _sum(mean, 1, _SIDE - 1, first, end)):
            level, n_rim = level + photons, n_rim + n_pixels
    level, top, top_y, top_x = level / max(n_rim, 1), 0.0, _REACH, _REACH
    for y in range(_REACH - 2, _REACH + 3):
        for x in range(_REACH - 2, _REACH + 3):
            if mean[y, x] - level > top:
                top, top_y, top_x = mean[y, x] - level, y, x
    if _spills_over(mean, top_y, top_x, level, count):
        return True
    up, down, left, right = _SIDE, 0, _SIDE, 0
    for y in range(_REACH - 3, _REACH + 4):
        for x in range(_REACH - 3, _REACH + 4):
            if mean[y, x] - level > top / 2:
                up, down, left, right = min(up, y), max(down, y + 1), min(left, x), max(right, x + 1)
    if up >= down:
        return False
    lit = 0
    for photons, n_pixels in (
        _sum(mean, up - 1, up, left, right),
        _sum(mean, down, down + 1, left, right),
        _sum(mean, up, down, left - 1, left),
        _sum(mean, up, down, right, right + 1),
    ):
        noise = math.sqrt(n_pixels * max(level, 0.1) / count)
        lit += photons - n_pixels * level > max(_TAIL_SIGMAS * noise, _LEAST_TAIL * top)
    return lit >= 3


@step()
def _spills_over(mean: Array, y: int, x: int, level: float, count: int) -> bool:
    """Whether the light beside this pixel is that of a spot smaller than a pixel.

    That lights only the nearer neighbour along each axis, one of them faintly, and the corner by both their shares.
    """
    down = y + 1 if mean[y + 1, x] > mean[y - 1, x] else y - 1
    across = x + 1 if mean[y, x + 1] > mean[y, x - 1] else x - 1
    top, one, other = mean[y, x] - level, mean[down, x] - level, mean[y, across] - level
    least = _TAIL_SIGMAS * math.sqrt(max(level, 0.1) / count)
    if not (one > least and other > least and min(one, other) < _FAINT_SPILL * top):
        return False
    # A stuck pixel that leaks into its neighbours lights all four alike.
    if max(one - 2 * (mean[2 * y - down, x] - level), other - 2 * (mean[y, 2 * x - across] - level)) < least:
        return False
    corner = one * other / top
    return bool(
        abs(mean[down, across] - level - corner)
        < 0.3 * corner + 3 * math.sqrt((max(level, 0.1) + corner) / count)
    )


@step()
def _sum(mean: Array, up: int, down: int, left: int, right: int) -> tuple[float, int]:
    """The photons in a rectangle, and how many of its pixels are known."""
    photons, n_pixels = 0.0, 0
    for y in range(up, down):
        for x in range(left, right):
            if not math.isnan(mean[y, x]):
                photons, n_pixels = photons + mean[y, x], n_pixels + 1
    return photons, n_pixels
