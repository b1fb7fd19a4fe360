"""The one rule for the best setting: the highest yield that is certain, among the settings that no other beats."""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.results import Interval, Verdict
from beamloop.verdicts.comparison import MOST_JUMPS
from beamloop.verdicts.evidence import Evidence

LEAST_LEAD = 0.01  # On the log scale. No smaller difference is ever called.
MOST_CANDIDATES = (
    16  # Beyond these, a beaten candidate gives way to the one that beat it, which bounds the work.
)


class Merit(NamedTuple):
    yield_: Interval
    # The least and the most that a comparison starts from: the logs of the levels at the epoch's two ends.
    log_yields: tuple[float, float]
    log_resolutions: tuple[float, float] | None


def merit_of(evidence: Evidence) -> Merit | None:
    """None if no yield is certain."""

    def span(metric: str) -> tuple[float, float] | None:
        ends = (evidence.start, evidence.end)
        logs = [each.estimates[metric].log_value for each in ends if metric in each.estimates]
        # A comparison corrects for frames that went missing, by less than this.
        slack = max(-3 * math.log1p(-each.delivery.blocked) for each in ends)
        return (min(logs) - slack, max(logs) + slack) if logs else None

    yield_, log_yields = evidence.interval("yield"), span("yield")
    return Merit(yield_, log_yields, span("resolution")) if yield_ and yield_.low and log_yields else None


def best_of(
    merits: Mapping[int, Merit],
    compare: Callable[[int, int], Verdict],
    lead: Callable[[int, int], float],
    config: VerdictConfig,
) -> int | None:
    """`merits` is in the order of the epochs.

    `compare(a, b)` judges epoch a against epoch b, and `lead(a, b)` is above 0 if the moves between them favour a.
    """
    numbers = list(merits)

    def victor_over(number: int) -> int | None:
        place, own = numbers.index(number), merits[number]
        near = set(numbers[max(place - MOST_JUMPS, 0) : place + MOST_JUMPS + 1])
        rivals = [
            n
            for n in numbers
            if n != number and (_may_beat(merits[n], own, config) or (n in near and lead(n, number) > 0))
        ]
        rivals.sort(key=lambda n: -merits[n].yield_.value)
        return next((n for n in rivals if _beats(compare(n, number), config)), None)

    tried: list[int] = []
    victor = None
    for number in sorted(numbers, key=lambda n: -merits[n].yield_.low)[:MOST_CANDIDATES]:
        if (victor := victor_over(number)) is None:
            return number
        tried.append(number)
    while victor is not None and victor not in tried:
        tried.append(victor)
        victor = victor_over(victor)
    return tried[-1] if tried else None


def _beats(verdict: Verdict, config: VerdictConfig) -> bool:
    """By a higher yield, or by being sharper with about the same yield."""
    yields, resolutions = verdict.change.get("yield"), verdict.change.get("resolution")
    if verdict.yield_ == "better":
        return True
    if verdict.resolution != "better" or verdict.yield_ == "worse" or not (yields and resolutions):
        return False
    return yields.value >= 1 - config.rate_margin and yields.low >= 0.5


def _may_beat(rival: Merit, own: Merit, config: VerdictConfig) -> bool:
    """False only if a comparison straight across the gap could not end in the rival's favour."""
    lead = rival.log_yields[1] - own.log_yields[0]
    if lead > LEAST_LEAD:
        return True
    if not (rival.log_resolutions and own.log_resolutions):
        return False
    return lead > -2 * config.rate_margin and rival.log_resolutions[0] < own.log_resolutions[1] - LEAST_LEAD
