"""Sums each spot's photons within an ellipse, less the mean of the pixels around it.

The ellipses follow the frame's own strong spots. A pixel that two ellipses share goes to the nearer centre, and no
pixel of any spot counts as background.
"""

import math

import numpy as np
import numpy.typing as npt

from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.pixels import MASKED

Floats = npt.NDArray[np.float64]
Singles = npt.NDArray[np.float32]
Counts = npt.NDArray[np.int32]

MEASURED, SPOILT, OVERLAPPED, STRAY = range(4)

# The ellipse is xx * dx^2 + xy * dx * dy + yy * dy^2 <= 1, and `reach` is its longer half-axis, in pixels.
SPOT = np.dtype(
    [(name, "f8") for name in ("fs", "ss", "xx", "xy", "yy", "reach", "intensity", "sigma", "background")]
    + [("panel", "i8"), ("state", "i8")]
)

SIGMAS = 3.3  # The ellipse's half-axes, in standard deviations of a spot about its predicted place.
_LEAST_REACH, MOST_REACH = 1.6, 12.0
_BORDER = 3  # Pixels of background beyond the ellipse.
_BOX = 2 * (int(MOST_REACH) + 1 + _BORDER) + 1
# These three are squared distances, in units of the ellipse.
_CORE = 0.6  # A masked pixel within it spoils the spot. One outside holds under 1% of it.
_GAP = 1.3  # Background begins here.
_TOO_CLOSE = 1.2  # Of two centres. Each spot then has 3% of its photons on the other's side.
_LEAST_BACKGROUND = 12  # Pixels.
_MOST_BACKGROUND = 1 << 24  # Photons in a pixel. The squares of more could overflow.
_MOST_FOR_SIZE = 96  # Peaks.


def spot_variances(counts: Counts, areas: Table, peaks: Table) -> Floats:
    """(2, 2), in pixels squared: radial and tangential, at the beam and for each unit of `outward`.

    `peaks` holds the predicted PLACEs of strong spots, so the errors of prediction are part of the answer.
    """
    peaks = peaks[np.argsort(peaks["outward"], kind="stable")][:: len(peaks) // _MOST_FOR_SIZE + 1].copy()
    radius, variances = 3.0, np.zeros((2, 2))
    for _ in range(5):
        moments = _moments(counts, areas, peaks, radius)
        moments = moments[moments[:, 0] >= 0]
        if len(moments) < 2:
            break
        inner, outer = (np.sort(part, axis=0)[len(part) // 2] for part in np.array_split(moments, 2))
        slope = np.maximum(outer[1:] - inner[1:], 0) / max(outer[0] - inner[0], outer[0] / 2, 1e-9)
        variances = np.stack([np.maximum((inner + outer)[1:] - slope * (inner + outer)[0], 0) / 2, slope])
        wanted = min(1.2 * SIGMAS * math.sqrt(max(outer[1], outer[2], 0)), MOST_REACH)
        if wanted < radius + 0.5:
            break
        radius = wanted
    return variances


@kernel()
def _moments(counts: Counts, areas: Table, peaks: Table, radius: float) -> Floats:
    """Each one's `outward`, or -1 if it cannot be measured, and its radial and tangential second moments."""
    moments, half = np.full((len(peaks), 3), -1.0), int(radius) + 2
    for i in range(len(peaks)):
        peak = peaks[i]
        if peak.panel < 0:
            continue
        area, column, row = areas[peak.panel], int(peak.fs + 0.5), int(peak.ss + 0.5)
        if not (area[0] + half <= column < area[1] - half and area[2] + half <= row < area[3] - half):
            continue
        around, n_around, total, n = 0.0, 0.0, 0.0, 0.0
        radial, n_radial, across, n_across = 0.0, 0.0, 0.0, 0.0
        for y in range(row - half, row + half + 1):
            for x in range(column - half, column + half + 1):
                dx, dy, value = x - peak.fs, y - peak.ss, counts[y, x]
                square, along = dx * dx + dy * dy, (dx * peak.radial[0] + dy * peak.radial[1]) ** 2
                if square <= radius * radius:
                    total, n = total + value, n + 1
                    radial, n_radial = radial + value * along, n_radial + along
                    across, n_across = across + value * (square - along), n_across + square - along
                elif value != MASKED:
                    around, n_around = around + value, n_around + 1
        level = around / max(n_around, 1)
        signal = total - n * level
        if signal > 0:  # A masked pixel makes it negative.
            moments[i, 0] = peak.outward
            moments[i, 1] = (radial - n_radial * level) / signal
            moments[i, 2] = (across - n_across * level) / signal
    return moments


@kernel()
def shape_spots(places: Table, variances: Floats, state: int, spots: Table) -> None:
    """Fills in a SPOT for each PLACE."""
    for i in range(len(places)):
        place, spot = places[i], spots[i]
        radial = SIGMAS * math.sqrt(variances[0, 0] + variances[1, 0] * place.outward)
        across = SIGMAS * math.sqrt(variances[0, 1] + variances[1, 1] * place.outward)
        radial, across = (
            min(max(radial, _LEAST_REACH), MOST_REACH),
            min(max(across, _LEAST_REACH), MOST_REACH),
        )
        x, y, a, b = place.radial[0], place.radial[1], 1 / radial**2, 1 / across**2
        spot.xx, spot.xy, spot.yy = a * x * x + b * y * y, 2 * (a - b) * x * y, a * y * y + b * x * x
        spot.fs, spot.ss, spot.panel, spot.state = place.fs, place.ss, place.panel, state
        spot.reach = max(radial, across)


@kernel()
def measure(counts: Counts, areas: Table, spots: Table, order: Table) -> None:
    """Gives each SPOT that is not a STRAY its state, and if that is MEASURED its values. `order` sorts them by `ss`.

    A spot's box of pixels is copied into one row, so that all loops over it are long and become vector code.
    """
    values, is_background = np.empty(_BOX**2, np.int32), np.empty(_BOX**2, np.int32)
    # Each pixel's distance from the spot, and from the nearest other one.
    own, others = np.empty(_BOX**2, np.float32), np.empty(_BOX**2, np.float32)
    fs, ss, longest, first = np.empty(len(order)), np.empty(len(order)), 0.0, 0
    for i in range(len(order)):
        fs[i], ss[i] = spots[order[i]].fs, spots[order[i]].ss
        longest = max(longest, spots[order[i]].reach)
    # One size of box for the whole frame would waste time on the small spots.
    grids = np.empty((int(longest + 0.5) + _BORDER + 1, 2, _BOX**2), np.float32)
    for half in range(len(grids)):
        for place in range((2 * half + 1) ** 2):
            grids[half, 0, place], grids[half, 1, place] = place % (2 * half + 1), place // (2 * half + 1)
    for i in range(len(order)):
        spot = spots[order[i]]
        if spot.state == STRAY:
            continue
        half = int(spot.reach + 0.5) + _BORDER
        left, top, size = int(spot.fs + 0.5) - half, int(spot.ss + 0.5) - half, 2 * half + 1
        _copy_box(counts, areas[spot.panel], left, top, size, values)
        for place in range(size * size):
            own[place] = others[place] = np.inf
        _lower(own, spot, left, top, grids[half, 0], grids[half, 1], size * size)
        while ss[first] < ss[i] - 2.2 * longest - _BORDER - 1:
            first += 1
        apart = half + 0.5 + math.sqrt(_GAP) * longest
        for j in range(first, len(order)):
            if ss[j] > ss[i] + apart:
                break
            if (
                max(abs(fs[j] - fs[i]), ss[i] - ss[j]) > apart
                or j == i
                or spots[order[j]].panel != spot.panel
            ):
                continue
            other, dx, dy = spots[order[j]], fs[j] - fs[i], ss[j] - ss[i]
            if (spot.xx * dx + spot.xy * dy) * dx + spot.yy * dy * dy >= _TOO_CLOSE:
                _lower(others, other, left, top, grids[half, 0], grids[half, 1], size * size)
            elif other.state != STRAY:  # A stray peak so near is this very reflection.
                spot.state = OVERLAPPED
        if spot.state == MEASURED:
            _sum_spot(spot, values, own, others, is_background, size * size)


@step()
def _copy_box(counts: Counts, area: Table, left: int, top: int, size: int, values: Counts) -> None:
    """What lies beyond the panel is `MASKED`."""
    for place in range(size * size):
        values[place] = MASKED
    first, end = max(left, area[0]), min(left + size, area[1])
    for row in range(max(top, area[2]), min(top + size, area[3])):
        source, target = counts[row, first:end], values[(row - top) * size + first - left :]
        for column in range(end - first):
            target[column] = source[column]


@step()
def _lower(
    distances: Singles, spot: Table, left: int, top: int, xs: Singles, ys: Singles, count: int
) -> None:
    """Lowers each pixel's squared distance to that from this spot, in units of its ellipse."""
    x, y = np.float32(spot["fs"] - left), np.float32(spot["ss"] - top)
    xx, xy, yy = np.float32(spot["xx"]), np.float32(spot["xy"]), np.float32(spot["yy"])
    for place in range(count):
        dx, dy = xs[place] - x, ys[place] - y
        distance = (xx * dx + xy * dy) * dx + yy * dy * dy
        distances[place] = distance if distance < distances[place] else distances[place]


@step()
def _sum_spot(
    spot: Table, values: Counts, own: Singles, others: Singles, is_background: Counts, count: int
) -> None:
    total, n, n_around, n_lost = 0, 0, 0, 0
    core, gap = np.float32(_CORE), np.float32(_GAP)
    for place in range(count):
        is_valid, distance, other = values[place] != MASKED, own[place], others[place]
        is_own = is_valid & (distance <= np.float32(1)) & (distance <= other)
        total += values[place] if is_own else 0
        n += is_own
        n_lost += (not is_valid) & (distance < core)
        is_background[place] = is_valid & (distance > gap) & (other > gap)
        n_around += is_background[place]
    if n_lost or n_around < _LEAST_BACKGROUND:
        spot["state"] = SPOILT if n_lost else OVERLAPPED
        return
    level, variance, n_around = _background(values, is_background, count)
    spot["intensity"], spot["background"] = total - n * level, level
    spot["sigma"] = math.sqrt(max(total - n * level, 0) + n * variance * (1 + n / n_around))


@step()
def _background(values: Counts, is_background: Counts, count: int) -> tuple[float, float, int]:
    """The mean, the variance and the number of the values, without those far above the rest.

    A median, or a tighter cut, would lie below the mean of a few photons a pixel. The variance is the measured one
    where that exceeds Poisson's, as on an integrating detector.
    """
    cut, level, variance, used = _MOST_BACKGROUND, 0.0, np.inf, 0
    for _ in range(4):
        total, squares, highest, used = 0, 0, 0, 0
        for place in range(count):
            is_used = (is_background[place] != 0) & (abs(values[place]) <= cut)
            value = values[place] if is_used else 0
            total += value
            squares += value * value
            highest = max(highest, value)
            used += is_used
        if used < 3:
            break
        # Judged by the others alone, or one hot pixel would hide behind the spread that it causes.
        rest = (total - highest) / (used - 1)
        spread = max((squares - highest**2) / (used - 1) - rest**2, rest, 0.0)
        level, cut = total / used, int(abs(rest) + 5 * math.sqrt(spread) + 3)
        variance = max((squares - total * level) / (used - 1), level, 1 / used)
        if highest <= cut:
            break
    return level, variance, max(used, 1)
