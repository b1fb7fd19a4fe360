"""What viewers see of the scientist's own metrics. These are no part of a result, and of no verdict."""

from typing import Literal

from beamloop.model.results import Snapshot

Population = Literal["hits", "blanks", "frames"]
Cause = Literal["raised", "not a number", "hung", "crashed", "out of memory", "no pixels"]


class Mean(Snapshot, frozen=True):
    """The mean of a metric over one epoch's frames, or those with one tag. No count falls while its `version` stays."""

    mean: float | None
    """The mean over the frames on which the function gives a number. It is null until it has given one."""
    spread: float | None
    """The standard deviation of single frames. It is not the error of the mean."""
    frames: int
    """How many frames of the chosen kind there are, including those on which the function fails."""
    values: int
    """How many calls gave a number."""
    failed: int
    """How many calls gave none."""
    failed_share: float
    """The share of `frames` on which the function gives no number, estimated from the sample."""
    coverage: str
    """These counts in words."""


class EpochMean(Mean, frozen=True):
    """The mean of a metric over one epoch. It also has the fields of a `Mean`."""

    epoch: int
    """The epoch's number."""
    seconds: float
    """How far into the epoch the metric has got."""
    complete: bool
    """Whether that is all of a closed epoch."""
    estimated: bool
    """Whether some seconds were not read, so that `frames` and `missing` are estimates."""
    missing: int
    """Frames, or pixels that the function needs, that had not arrived when their second was read. Late ones are added.
    """
    failures: dict[Cause, int]
    """The failed calls, by cause. `no pixels` means that the edge nodes had already deleted them."""
    last_failure: str
    """The newest error message, with its frame."""
    tags: dict[str, Mean]
    """The mean for each tag."""


class UserMetric(Snapshot, frozen=True):
    """One metric of your own, from `client.user_metrics()`."""

    name: str
    """Its name in the cluster file."""
    function: str
    """As in the cluster file."""
    over: Population
    """As in the cluster file."""
    unit: str
    """As in the cluster file."""
    version: str = ""
    """A hash of the function's file and of `over`. All of `epochs` rest on this version."""
    trouble: str = ""
    """Why no values are being added, such as an error on import."""
    epochs: dict[int, EpochMean] = {}
    """The mean for each epoch."""


class UserMetrics(Snapshot, frozen=True):
    metrics: list[UserMetric]
    cursor: str = ""  # Give it as `since` to get only the epochs that have changed.
    whole: bool = True  # False: only those are listed, and the ones from earlier answers still hold.
