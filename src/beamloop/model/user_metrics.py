"""What viewers see of the scientist's own metrics. These are no part of a result, and of no verdict."""

from typing import Literal

from beamloop.model.results import Snapshot

Population = Literal["hits", "blanks", "frames"]
Cause = Literal["raised", "not a number", "hung", "crashed", "out of memory", "no pixels"]


class Mean(Snapshot, frozen=True):
    """Of one epoch's frames, or of those with one tag. No count falls while the metric's `version` stays."""

    mean: float | None  # Of the frames on which the function gives a number. None until it has given one.
    spread: float | None  # The standard deviation of single frames. It is not the error of the mean.
    frames: int  # That the mean stands for, and those on which the function fails.
    values: int  # That it was worked out from.
    failed: int  # Calls that gave no number.
    failed_share: float  # Of `frames`, estimated with the same weights as the mean.
    coverage: str  # These counts in words.


class EpochMean(Mean, frozen=True):
    epoch: int
    seconds: float  # So much of the epoch, from its start, has been dealt with.
    complete: bool  # That is all of a closed epoch.
    estimated: bool  # Some seconds were not read, so `frames` and `missing` are estimates.
    missing: int  # Frames that no edge node held when their second was read.
    failures: dict[Cause, int]
    last_failure: str
    tags: dict[str, Mean]


class UserMetric(Snapshot, frozen=True):
    name: str
    function: str
    over: Population
    unit: str
    version: str = ""  # A hash of the function's file and of `over`. All of `epochs` rest on this one.
    trouble: str = ""  # Why no values are being added.
    epochs: dict[int, EpochMean] = {}


class UserMetrics(Snapshot, frozen=True):
    metrics: list[UserMetric]
    cursor: str = ""  # Give it as `since` to get only the epochs that have changed.
    whole: bool = True  # False: only those are listed, and the ones from earlier answers still hold.
