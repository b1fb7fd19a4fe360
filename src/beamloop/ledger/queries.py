"""Questions for the active ledger, whose address is in `published.Head`. A standby refuses them."""

from typing import Literal

from beamloop.model.results import FrameList, FrameStory, Verdict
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
    """`failed` lists the hits that hung or killed their indexer."""

    epoch: int
    which: Literal["missing", "shed", "failed"]
    from_frame: int = 0


class FrameListAnswer(Message, frozen=True):
    frames: FrameList
