"""What the metrics did in the stays that lie between two compared epochs, other than by a clear jump at a move."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.jet.levels import Levels
from beamloop.verdicts.ratios import STANDARDS

CLEAR_DEVIATIONS = 3.0  # A smaller jump at a move may be the jet's own trend, which many such jumps add up.

_METRICS = list(STANDARDS)


class Course(NamedTuple):
    """Sums for one metric, on the log scale."""

    within: float = 0.0  # Of the changes from a stay's start to its end.
    variance: float = 0.0  # Of those changes.
    unclear: float = 0.0  # Of the jumps into the stays that were not clear.


class Between(NamedTuple):
    """Sums over some stays. Those of any run of stays are a difference of two running totals, however long it is."""

    stays: int = 0
    seconds: float = 0.0
    courses: tuple[Course, ...] = (Course(),) * len(_METRICS)

    @classmethod
    def of_stay(cls, stay: Evidence, before: Evidence) -> "Between":
        """The sums of one stay, which followed the stay `before`."""
        if not stay.start.estimates:
            return cls()
        courses = []
        for metric in _METRICS:
            jump, variance = _change(before.end, stay.start, metric)
            is_clear = abs(jump) > CLEAR_DEVIATIONS * math.sqrt(variance)
            courses.append(Course(*_change(stay.start, stay.end, metric), 0.0 if is_clear else jump))
        return cls(1, stay.seconds, tuple(courses))

    def of(self, metric: str) -> Course:
        return self.courses[_METRICS.index(metric)]

    def as_row(self) -> list[float]:
        """Its numbers in one list, so that many can be summed as an array."""
        return [self.stays, self.seconds, *(number for course in self.courses for number in course)]

    @classmethod
    def of_row(cls, row: Sequence[float]) -> "Between":
        """The inverse of `as_row`."""
        size = len(Course._fields)
        return cls(
            int(row[0]), row[1], tuple(Course(*row[at : at + size]) for at in range(2, len(row), size))
        )


NOTHING_BETWEEN = Between()


def _change(old: Levels, new: Levels, metric: str) -> tuple[float, float]:
    """The log ratio and its variance, or zeros. Until hits are indexed, yield is taken to follow the hit rate."""
    known = old.estimates.keys() & new.estimates.keys()
    if metric == "yield" and "index_rate" not in known:
        metric = "hit_rate"
    if metric not in known:
        return 0.0, 0.0
    first, second = old.estimates[metric], new.estimates[metric]
    return second.log_value - first.log_value, first.variance + second.variance
