"""A result's tags in words, for the terminal and the reports."""

from beamloop.api.wording.wording import METRIC_NAMES, Metric, percent
from beamloop.model.results import Contrast, Interval, TagResult, Verdict


def tag_intervals(tag: TagResult) -> dict[str, Interval | None]:
    """By each metric's name in a verdict."""
    return dict(zip(METRIC_NAMES, (tag.yield_, tag.resolution_a, tag.hit_rate, tag.index_rate), strict=True))


def tag_metrics(tag: TagResult, calls: Verdict | Contrast) -> list[Metric]:
    """With the calls and ratios of its verdict, or of its contrast."""
    ratios = calls.change if isinstance(calls, Verdict) else calls.ratio
    return [
        Metric(METRIC_NAMES[key], interval, calls[key], ratios.get(key))
        for key, interval in tag_intervals(tag).items()
    ]


def tag_counts_text(tag: TagResult) -> str:
    frames = f"{tag.included:,}" + ("" if tag.captured is None else f" of {tag.captured:,}") + " frames"
    if tag.least_coverage is not None:
        frames += f" ({'at least ' * (tag.captured is None and tag.least_coverage < 1)}{percent(tag.least_coverage)})"
    return f"{frames}, {tag.hits:,} hits, {tag.indexed:,} indexed"
