"""Tells the circles of one crystal from the rings of a powder.

With the beam along an axis, as on a fixed target, a crystal has all its spots on concentric circles. Their radii cannot
tell it from salt. But a lattice vector that lies across the beam fits its spots, and none fits a powder's.
"""

import math

import numpy as np

from beamloop.science.compile.jit import step
from beamloop.science.compile.simd import WIDTH, bits, load, magnitude, rounded
from beamloop.science.reduction.photons import Array

MOST_PEAKS = 3 * WIDTH

_SHORTEST_A, _USUAL_A = 25.0, 250.0  # A longer vector is one of more trials, so it needs more evidence.
_MOST_ORDERS = 150  # From the beam to the farthest peak, for a longer one. It bounds the time.
_LEAST_ROW_PIXELS = 2  # Rows of spots that lie closer cannot be seen.
_FITS, _ERROR = 0.17, 0.05  # In turns.
_STRAYS = 0.1


@step()
def has_rows(q: Array, pixel_q: float, enough_evidence: float, long_edges: bool, room: Array) -> bool:
    """Whether `q . v` is whole for nearly all peaks, for some `v` across the beam. `room` is (2, MOST_PEAKS)."""
    # Two peaks far apart in direction span the rest, and each pair of whole numbers for them is a trial.
    ax = ay = bx = by = 0.0
    for i in range(len(q)):
        if q[i, 0] ** 2 + q[i, 1] ** 2 > ax * ax + ay * ay:
            ax, ay = q[i, 0], q[i, 1]
    for i in range(len(q)):
        if abs(ax * q[i, 1] - ay * q[i, 0]) > abs(ax * by - ay * bx):
            bx, by = q[i, 0], q[i, 1]
    area, count = ax * by - ay * bx, min(len(q), MOST_PEAKS)
    if abs(area) <= 0.2 * (ax * ax + ay * ay):
        return False
    for i in range(MOST_PEAKS):
        x, y = (
            (q[i, 0], q[i, 1]) if i < count else (np.float32(0), np.float32(0))
        )  # Padding fits every trial.
        room[0, i], room[1, i] = (x * by - y * bx) / area, (y * ax - x * ay) / area
    firsts, seconds = load(room, 0), load(room, MOST_PEAKS)
    longest_a = min(
        max(_USUAL_A, long_edges * _MOST_ORDERS / math.hypot(ax, ay)), 1 / (_LEAST_ROW_PIXELS * pixel_q)
    )
    reach = int(longest_a * math.hypot(bx, by))
    for h in range(int(longest_a * math.hypot(ax, ay)) + 1):
        for k in range(-reach, reach + 1):
            turns = firsts * h + seconds * k
            misses = bits(magnitude(turns - rounded(turns)) > _FITS)
            misses &= misses - 1
            misses &= misses - 1
            if not misses & misses - 1:  # Three at most.
                length_a = math.hypot(h * by - k * ay, k * ax - h * bx) / abs(area)
                needed = enough_evidence + 4 * math.log(max(length_a / _USUAL_A, 1.0))
                if _SHORTEST_A < length_a < longest_a and _evidence(room, count, h, k) > needed:
                    return True
    return False


@step()
def _evidence(room: Array, count: int, h: int, k: int) -> float:
    """The log likelihood ratio against chance, after a step of least squares."""
    aa = ab = bb = a_miss = b_miss = 1e-9
    for i in range(count):
        a, b = room[0, i], room[1, i]
        miss = a * h + b * k - np.rint(a * h + b * k)
        if abs(miss) < 1.3 * _FITS:
            aa, ab, bb, a_miss, b_miss = (
                aa + a * a,
                ab + a * b,
                bb + b * b,
                a_miss + a * miss,
                b_miss + b * miss,
            )
    determinant = aa * bb - ab * ab
    first, second = (
        h - (bb * a_miss - ab * b_miss) / determinant,
        k - (aa * b_miss - ab * a_miss) / determinant,
    )
    evidence, on_a_row = 0.0, math.log((1 - _STRAYS) / (_ERROR * math.sqrt(2 * math.pi)))
    for i in range(count):
        turns = room[0, i] * first + room[1, i] * second
        evidence += max(on_a_row - ((turns - np.rint(turns)) / _ERROR) ** 2 / 2, math.log(_STRAYS))
    return evidence
