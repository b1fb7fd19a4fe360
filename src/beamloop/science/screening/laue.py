"""Tells the circles of one crystal from the rings of a powder.

With the beam along an axis, as on a fixed target, a crystal has all its spots on concentric circles. Their radii cannot
tell it from salt. But a lattice vector that lies across the beam fits its spots, and none fits a powder's.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.science.compile.jit import kernel, step
from beamloop.science.compile.simd import (
    WIDTH,
    WORDS,
    above,
    bits,
    filled_words,
    load,
    load_words,
    lowest_bit,
    magnitude,
    places,
    rounded,
    store,
)
from beamloop.science.reduction.photons import Array

_MOST_PEAKS = 3 * WIDTH

_SHORTEST_A, _USUAL_A = 25.0, 250.0  # A longer vector is one of more trials, so it needs more evidence.
_MOST_ORDERS = 150  # From the beam to the farthest peak, for a longer one. It bounds the time.
_LEAST_ROW_PIXELS = 2  # Rows of spots that lie closer cannot be seen.
_FITS, _ERROR = 0.17, 0.05  # In turns.
_STRAYS = 0.1

# A sieve rules out 512 trials at once, with a bit for each. It is more lenient than the exact test that follows it.
_SIEVE_TRIALS = 16 * WORDS
_SECTORS = 16  # Into which it divides a turn.
_TURN = 65536  # It works in 16-bit integers, where overflow leaves the fraction of a turn.
_MAY_FIT = int((_FITS + 0.5 / _SECTORS + 0.002) * _TURN)


class Buffers(NamedTuple):
    """What `has_rows` works in."""

    room: Array  # (2, _MOST_PEAKS): each peak, in terms of the two that span the rest.
    phases: Array
    # For each of the first peaks and each sector, the trials that it misses. Then those that are ruled out.
    sieve: Array
    sieve_words: Array  # The same memory, in halves.


@kernel()
def buffers_for_rows() -> Buffers:
    sieve = np.empty((WIDTH * _SECTORS + 1) * WIDTH, np.uint32)
    return Buffers(
        np.empty((2, _MOST_PEAKS), np.float32), np.empty(WORDS, np.int16), sieve, sieve.view(np.int16)
    )


@step()
def has_rows(q: Array, pixel_q: float, enough_evidence: float, long_edges: bool, buffers: Buffers) -> bool:
    """Whether `q . v` is whole for nearly all peaks, for some `v` across the beam."""
    room = buffers.room
    # Two peaks far apart in direction span the rest, and each pair of whole numbers for them is a trial.
    ax = ay = bx = by = 0.0
    for i in range(len(q)):
        if q[i, 0] ** 2 + q[i, 1] ** 2 > ax * ax + ay * ay:
            ax, ay = q[i, 0], q[i, 1]
    for i in range(len(q)):
        if abs(ax * q[i, 1] - ay * q[i, 0]) > abs(ax * by - ay * bx):
            bx, by = q[i, 0], q[i, 1]
    area, count = ax * by - ay * bx, min(len(q), _MOST_PEAKS)
    if not abs(area) > 0.2 * (ax * ax + ay * ay):
        return False
    for i in range(_MOST_PEAKS):
        x, y = (
            (q[i, 0], q[i, 1]) if i < count else (np.float32(0), np.float32(0))
        )  # Padding fits every trial.
        room[0, i], room[1, i] = (x * by - y * bx) / area, (y * ax - x * ay) / area
    firsts, seconds = load(room, 0), load(room, _MOST_PEAKS)
    longest_a = min(
        max(_USUAL_A, long_edges * _MOST_ORDERS / math.hypot(ax, ay)), 1 / (_LEAST_ROW_PIXELS * pixel_q)
    )
    reach = int(longest_a * math.hypot(bx, by))
    for first_k in range(-reach, reach + 1, _SIEVE_TRIALS):
        blocks = min(reach - first_k, _SIEVE_TRIALS - 1) // WORDS + 1
        _fill_sieve(buffers, first_k, blocks)
        for h in range(int(longest_a * math.hypot(ax, ay)) + 1):
            _rule_out(buffers, h)
            for block in range(blocks):
                left = np.int64(buffers.sieve[WIDTH * _SECTORS * WIDTH + block]) ^ 0xFFFFFFFF
                while left:
                    k, left = first_k + block * WORDS + lowest_bit(left), left & left - 1
                    turns = firsts * h + seconds * k
                    misses = bits(magnitude(turns - rounded(turns)) > _FITS)
                    misses &= misses - 1
                    misses &= misses - 1
                    if not misses & misses - 1 and k <= reach:  # Three at most.
                        length_a = math.hypot(h * by - k * ay, k * ax - h * bx) / abs(area)
                        needed = enough_evidence + 4 * math.log(max(length_a / _USUAL_A, 1.0))
                        if _SHORTEST_A < length_a < longest_a and _evidence(room, count, h, k) > needed:
                            return True
    return False


@step(forceinline=True)
def _fill_sieve(buffers: Buffers, first_k: int, blocks: int) -> None:
    """A peak surely misses a trial k if h has brought it to a sector whose bit for k is set."""
    for peak in range(WIDTH):
        for block in range(blocks):
            for half in range(2):
                ks = places() + (first_k + block * WORDS + half * WIDTH)
                store(buffers.phases, half * WIDTH, rounded(ks * (buffers.room[1, peak] * _TURN)))
            phases = load_words(buffers.phases, 0) - filled_words(-_MAY_FIT - _TURN // _SECTORS // 2)
            for sector in range(_SECTORS):
                buffers.sieve[np.uint64((peak * _SECTORS + sector) * WIDTH + block)] = bits(
                    above(phases, 2 * _MAY_FIT)
                )
                phases = phases - filled_words(-_TURN // _SECTORS)


@step(forceinline=True)
def _rule_out(buffers: Buffers, h: int) -> None:
    """Marks the trials with this h that four peaks or more surely miss."""
    store(buffers.phases, 0, rounded(load(buffers.room, 0) * (h * _TURN)))
    once = twice = thrice = often = filled_words(0)
    for peak in range(WIDTH):
        sector = (buffers.phases[peak] & _TURN - 1) // (_TURN // _SECTORS)
        misses = load_words(buffers.sieve_words, (peak * _SECTORS + sector) * WORDS)
        once, twice, thrice, often = (
            once | misses,
            twice | once & misses,
            thrice | twice & misses,
            often | thrice & misses,
        )
    store(buffers.sieve_words, WIDTH * _SECTORS * WORDS, often)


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
