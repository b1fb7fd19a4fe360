"""Cuts frame numbers into the periods by which overloaded lanes choose the same frames. No I/O.

The choice must not keep in step with pulse trains or a pattern of tags, or it would always starve the same part of
them. Each length of a period steps evenly through trains of 10 Hz. The lengths take turns, so that a pattern of which
nobody has told the lanes is in step for one turn at most.
"""

from bisect import bisect_right
from itertools import accumulate, pairwise

from beamloop.model.entries import SLICE_S

PERIOD_S = 0.3618  # A tenth of it is more than half a slice, which is what a fresh result needs.
LENGTHS_S = PERIOD_S, 0.3382, 0.3724, 0.3276, 0.3586, 0.3414, 0.3732, 0.3268
PERIODS_A_TURN = 89
OPENING_S, FRESH_STRETCH_S = 0.8 * SLICE_S, 0.56 * SLICE_S
FRESH_DEPTH = FRESH_STRETCH_S / OPENING_S - 1  # A stretch that ends before it does nothing for freshness.
PARTS = 4  # A lane that can do more than the openings keeps a stretch of each part, so that frames wait less.


class Periods:
    """`rate_hz` is the detector's. Its tags repeat after `pattern_frames`, which is 0 if they are not known to."""

    def __init__(self, rate_hz: float, pattern_frames: int = 0) -> None:
        self.rate_hz, self.pattern_frames = rate_hz, pattern_frames
        gaps_s = [_longest_gap_s(length_s, max(pattern_frames, 1) / rate_hz) for length_s in LENGTHS_S]
        self._lengths_s = [
            length_s for length_s, gap_s in zip(LENGTHS_S, gaps_s, strict=True) if gap_s == min(gaps_s)
        ]
        self._turn_starts_s = [0.0, *accumulate(PERIODS_A_TURN * length_s for length_s in self._lengths_s)]

    def place_of(self, frame: int) -> tuple[int, float]:
        """The number of its period, and its depth.

        Depth rises from -1 to 0 in the period's opening. Elsewhere it is how much of the frame's part lies before it.
        """
        cycle, into_cycle_s = divmod(frame / self.rate_hz, self._turn_starts_s[-1])
        length_s = self._lengths_s[turn := bisect_right(self._turn_starts_s, into_cycle_s) - 1]
        period, into_s = divmod(into_cycle_s - self._turn_starts_s[turn], length_s)
        depth = into_s / OPENING_S - 1 if into_s < OPENING_S else into_s * PARTS / length_s % 1
        return int((cycle * len(self._lengths_s) + turn) * PERIODS_A_TURN + period), depth


def _longest_gap_s(length_s: float, pattern_s: float) -> float:
    """Between the places in the pattern at which periods soon begin. Gaps that do not matter count as equal."""
    starts = sorted(length_s * n % pattern_s for n in range(24 + round(pattern_s / length_s)))
    gap_s = max(later - earlier for earlier, later in pairwise([*starts, pattern_s]))
    return max(gap_s, FRESH_STRETCH_S, pattern_s / 8)
