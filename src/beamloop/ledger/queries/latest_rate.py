"""How the latest value of a rate stands to its mean over an epoch. Forecasts need the latest."""

import math

from beamloop.model.records import Table
from beamloop.model.results import Interval

SPANS_S = (
    10,
    20,
    40,
    80,
    160,
    300,
)  # The latest value is that of the longest one that the shorter agree with.
DEVIATIONS = 3.0
WANDER = 0.15  # Two spans agree if they differ by less than this share, beyond the scatter of counting.


def latest_over_mean(events: Table, trials: Table, slice_s: float, mean: float) -> Interval:
    """The factor, with its limits of counting. It is exactly 1 if the whole epoch agrees with its last seconds.

    `events` and `trials` count the epoch's slices, or those of its last `SPANS_S[-1]` seconds. `mean` is the share of
    events among all the epoch's trials.
    """
    agreed: list[tuple[int, int]] = []
    for span_s in SPANS_S:
        count, size = (int(each[-math.ceil(span_s / slice_s) :].sum()) for each in (events, trials))
        rate = count / max(size, 1)
        if any(abs(k - rate * n) > DEVIATIONS * math.sqrt(rate * n) + WANDER * rate * n for k, n in agreed):
            break
        agreed.append((count, size))
    count, size = agreed[-1]
    if not (expected := mean * size) or math.isclose(count, expected):
        return Interval(1.0, 1.0, 1.0)
    low, high = (max(math.sqrt(count) + sign * DEVIATIONS / 2, 0) ** 2 for sign in (-1, 1))
    return Interval(count / expected, low / expected, high / expected)
