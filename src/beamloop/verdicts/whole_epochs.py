"""Says so when the figures of two whole epochs would suggest another change than their verdict gives.

A verdict compares the end of the earlier epoch with the start of the later one, because the jet drifts. The figures
that stand beside it are means over each whole epoch. Both are right, but they are not of the same frames.
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from beamloop.model.results import Interval, Verdict

METRIC_NAMES = {
    "yield": "yield",
    "resolution": "resolution",
    "hit_rate": "hit rate",
    "index_rate": "indexing rate",
}
# The ratio of two figures is pointed out if it differs from the verdict's factor by more than this share.
NOTABLE_SHARE = {"yield": 0.1, "resolution": 0.03, "hit_rate": 0.1, "index_rate": 0.1}
# A ratio that lies outside the factor's limits is pointed out too, unless it is as close to the factor as this.
NEGLIGIBLE_SHARE = 0.02

Figures = Mapping[str, Interval | None]


def with_whole_epochs(verdict: Verdict, own: Figures, other: Figures) -> Verdict:
    """Adds a sentence to the verdict's detail if it is needed. `other` are the figures that it is judged against."""
    ratios = {metric: _ratio(own[metric], other[metric]) for metric in METRIC_NAMES}
    differing = [
        f"{METRIC_NAMES[metric]} {_ratio_text(ratio)}"
        for metric, ratio in ratios.items()
        if ratio is not None and _differs(verdict, metric, ratio)
    ]
    if not differing:
        return verdict
    sentences = (
        f"The means over the two whole epochs compare differently: {', '.join(differing)}. "
        "The verdict rests on other frames: the end of the earlier epoch and the start of the later."
    )
    return replace(verdict, detail=f"{verdict.detail} {sentences}".lstrip())


def _ratio(own: Interval | None, other: Interval | None) -> float | None:
    if own is None or other is None or own.value == other.value == 0:
        return None
    return own.value / other.value if other.value else math.inf


def _ratio_text(ratio: float) -> str:
    return "up from 0" if math.isinf(ratio) else f"x{ratio:.2f}"


def _differs(verdict: Verdict, metric: str, ratio: float) -> bool:
    if _stated_direction(verdict, metric) * (ratio - 1) < 0:
        return True
    if (change := verdict.change.get(metric)) is None:
        return False
    allowed = NOTABLE_SHARE[metric] if change.low <= ratio <= change.high else NEGLIGIBLE_SHARE
    return not change.value / (1 + allowed) <= ratio <= change.value * (1 + allowed)


def _stated_direction(verdict: Verdict, metric: str) -> int:
    """1 if the call or the quick statement says that the value rose, -1 if that it fell, and otherwise 0."""
    if metric == "resolution":  # A lower value is better, and there is no quick statement.
        return {"better": -1, "worse": 1}.get(verdict.resolution, 0)
    called = {"better": 1, "worse": -1}.get(verdict[metric], 0)
    return called or {"higher": 1, "lower": -1}.get(verdict.so_far[metric].call, 0)
