"""Questions for the active ledger, whose address is in `ledger.publishing.published.Head`. A standby refuses them."""

from typing import Literal

from beamloop.model.glimpse import Glimpse
from beamloop.model.insights import LatestHit, Plots, Summary
from beamloop.model.live import LiveView
from beamloop.model.results import FrameList, FrameStory, Site, Snapshot, Verdict
from beamloop.model.trials import Stay
from beamloop.net.wire import Message

MAX_RANGES = 10_000  # In one page of a list of frames.

Which = Literal["missing", "shed", "failed", "lost", "without-pixels", "near-misses"]


class FrameQuery(Message, frozen=True):
    run: int
    frame: int


class FrameAnswer(Message, frozen=True):
    story: FrameStory


class CompareQuery(Message, frozen=True):
    """Is `epoch` better than `against`?"""

    epoch: int
    against: int


class CompareAnswer(Message, frozen=True):
    verdict: Verdict


class FrameListQuery(Message, frozen=True):
    """`failed`: hits that hung or killed their indexer. `lost`: counted frames that no edge node holds.
    `without-pixels`: hits whose pixels are lost. `near-misses`: those that were kept.
    """

    epoch: int
    which: Which
    from_frame: int = 0


class FrameListAnswer(Message, frozen=True):
    frames: FrameList


class PlotsQuery(Message, frozen=True):
    epoch: int


class PlotsAnswer(Message, frozen=True):
    plots: Plots


class SummaryQuery(Message, frozen=True):
    epoch: int
    target_indexed: int = 10_000


class SummaryAnswer(Message, frozen=True):
    summary: Summary


class StayQuery(Message, frozen=True):
    """The slices `[first_slice, end_slice)` of a steady epoch."""

    epoch: int
    first_slice: int
    end_slice: int
    indexer: Site


class StayAnswer(Message, frozen=True):
    stay: Stay


class GlimpseQuery(Message, frozen=True):
    """A standby answers this one too."""


class GlimpseAnswer(Message, frozen=True):
    glimpse: Glimpse


class StoredFrame(Snapshot, frozen=True):
    """A frame whose pixels are on the edge nodes."""

    frame: int
    batch: tuple[int, int]  # With `row`, for `LogClient.fetch`.
    row: int
    is_hit: bool
    age_s: float


class Scene(Snapshot, frozen=True):
    """The frames of one epoch that the live view is to draw, and what gives them meaning."""

    epoch: int
    run: int
    steady: bool
    geometry: str  # Its text.
    distance_mm: float | None  # None: as in the geometry.
    false_peaks: float
    lone_pixels: bool
    newest: StoredFrame
    sampled: list[StoredFrame]  # For the mean: the newest of those that are kept whatever they hold.

    def frames(self) -> list[StoredFrame]:
        """Each once, in order."""
        return [*(it for it in self.sampled if it.frame != self.newest.frame), self.newest]


class LiveQuery(Message, frozen=True):
    """A standby answers this one too."""


class LiveAnswer(Message, frozen=True):
    view: LiveView  # Without what needs pixels.
    scene: Scene | None = None


class LatestHitQuery(Message, frozen=True):
    epoch: int


class LatestHitAnswer(Message, frozen=True):
    hit: LatestHit | None


class OldResultsQuery(Message, frozen=True):
    """For the results and windows that have left the control store."""

    epochs: list[int]


class OldResultsAnswer(Message, frozen=True):
    epochs: int  # It is about so many of the first that were asked for.
    entries: dict[str, bytes]  # As the store held them.


class ChangedQuery(Message, frozen=True):
    """For the old epochs in a range whose results have versions above `since`."""

    first: int
    end: int
    since: int


class BegunAtQuery(Message, frozen=True):
    """For the old steady epochs that had last begun at these clock times."""

    moments_unix_s: list[float]


class TrialEpochsQuery(Message, frozen=True):
    """For the old epochs that trials have opened, next to these on either side."""

    epochs: list[int]


class EpochNumbers(Message, frozen=True):
    numbers: list[int]
