"""Questions for the active ledger, whose address is in `ledger.publishing.published.Head`. A standby refuses them."""

from typing import Literal

from beamloop.model.glimpse import Glimpse
from beamloop.model.insights import LatestHit, Plots, Summary
from beamloop.model.results import FrameList, FrameStory, Site, Verdict
from beamloop.model.trials import Stay
from beamloop.net.wire import Message

MAX_RANGES = 10_000  # In one page of a list of frames.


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
    `without-pixels`: hits whose pixels are lost.
    """

    epoch: int
    which: Literal["missing", "shed", "failed", "lost", "without-pixels"]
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


class LatestHitQuery(Message, frozen=True):
    epoch: int


class LatestHitAnswer(Message, frozen=True):
    hit: LatestHit | None
