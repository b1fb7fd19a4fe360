"""Assesses epochs beside the leading ledger's commits, and keeps each one's last finished assessment for them.

A commit never waits for an assessment. It carries the last one, with its own counts. That assessment was made from
counts that this ledger had folded earlier, and counts only grow, so the commit holds all that its verdict rests on.
An epoch is called final only with an assessment of all its frames.
"""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from enum import IntEnum
from functools import partial
from typing import NamedTuple, NoReturn

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import Changes, EpochJoin
from beamloop.ledger.judging.assessment import Shown
from beamloop.ledger.judging.best_setting import in_steps
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.judging.pickling import keep_newest
from beamloop.model.results import Interval, Result, Site, TagResult, Verdict
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.shift.best import finish
from beamloop.verdicts.stretch_means import FACTORS

KEPT_EPOCHS = (
    512  # When full, the one that was assessed longest ago goes. It is assessed again if it is asked for.
)
NEWEST_A_ROUND = 2  # The current steady epoch, and a transition after it.
OLDER_SHARE = 0.25  # Of the time, while those are always due.
# The least time from one assessment of an epoch to its next, unless it is retired. Sooner than a slice, little is new.
UNDECIDED_EVERY_S, CALLED_EVERY_S, REFERENCE_EVERY_S, OLDER_EVERY_S = 0.06, 0.12, 0.2, 1.0
LOOK_EVERY_S = 0.025
LATE_AFTER_S = 0.3  # A running epoch's hit rate lags its counts by no more than this.


class Extent(IntEnum):
    """How much of an epoch an assessment takes in."""

    PART = 0
    WHOLE = 1  # All that is counted of a closed epoch.
    FINAL = 2  # The judge has also retired it, and has weighed the epoch that it is compared with.


class Finished(NamedTuple):
    shown: Shown
    tags: Mapping[Site, list[TagResult]]  # By the indexer whose figures they are.
    indexing_version: int
    extent: Extent = Extent.PART
    best_epoch: int | None = None


class _Counted(NamedTuple):
    """How far the counts of an epoch had come."""

    end_frame: int
    hit_rate: float  # Of the frames with beam and jet.

    @classmethod
    def of(cls, epoch_entries: EpochEntries) -> "_Counted":
        totals = epoch_entries.totals
        return cls(epoch_entries.full_until, totals["usable_hits"] / max(totals["usable"], 1))


class Assessor:
    """For one tenure. Until `run` has begun, it assesses an epoch as soon as that is asked for."""

    def __init__(
        self,
        judge: Judge,
        join: EpochJoin,
        published: Callable[[int], Result | None],
        now: Callable[[], float],
    ) -> None:
        self._judge, self._entries_by_epoch, self._published = judge, join.entries_by_epoch, published
        self._finished = OrderedDict[int, Finished]()
        self._now = now
        self._due: dict[int, None] = {}  # In the order in which they have become so.
        self._assessed_at = OrderedDict[int, float]()
        self._rests_on = OrderedDict[int, _Counted]()  # As they were when its last assessment began.
        self._has_due = asyncio.Event()
        self._in_hand: int | None = None
        self._is_overtaken = False  # The slices of the one in hand have changed since its attempt succeeded.
        self._is_running = False

    def note(self, changes: Changes) -> None:
        """These epochs' assessments may have changed."""
        for number, slices in changes.items():
            if slices and (found := self._finished.get(number)) and found.extent:
                self._finished[number] = found._replace(extent=Extent.PART)
        self._is_overtaken |= self._in_hand is not None and bool(changes.get(self._in_hand))
        self._ask(number for number in changes if number in self._finished or number == self._in_hand)

    def is_due(self, number: int) -> bool:
        return number in self._due or number == self._in_hand

    def last(self, epoch_entries: EpochEntries) -> Finished | None:
        """With today's counts. None if there is none yet under the epoch's indexing version, but one will come."""
        number = epoch_entries.epoch.number
        if not self._is_running and (made := self._judge.calculations.at_once(partial(self._assess, number))):
            self._keep(number, made._replace(best_epoch=finish(self._judge.best.so_far(epoch_entries))))
        found = self._finished.get(number)
        if found is None or found.indexing_version != self._judge.review.version_of(number):
            self._ask([number] * (found is not None or number != self._in_hand))
            return None
        return found._replace(shown=self._judge.with_counts(found.shown, epoch_entries))

    def hit_rate(self, epoch_entries: EpochEntries, assessed: Interval | None) -> Interval | None:
        """A result is as fresh as its counts. So while a running epoch's assessment is late, its rate follows them."""
        epoch, now = epoch_entries.epoch, _Counted.of(epoch_entries)
        then = self._rests_on.get(epoch.number, _Counted(epoch.first_frame, 0.0))
        is_late = now.end_frame - then.end_frame > LATE_AFTER_S * epoch_entries.rate_hz
        if not (is_late and self._is_running and epoch.end_frame is None and epoch_entries.totals["usable"]):
            return assessed
        if not (assessed and assessed.value):
            return Interval(now.hit_rate, 0.0, 1.0)
        factor = now.hit_rate / (then.hit_rate or assessed.value)
        low, high = assessed.low * min(factor, 1), assessed.high * max(factor, 1)
        return Interval(min(assessed.value * factor, 1.0), low, min(high, 1.0))

    async def run(self, on_finished: Callable[[int, bool], None]) -> NoReturn:
        """`on_finished` is told of each epoch whose assessment has changed, and whether people wait for that change."""
        self._is_running, older_at = True, self._now()
        while True:
            self._has_due.clear()
            current = self._judge.review.current or 0
            newest = sorted(number for number in self._due if number >= current and self._is_ripe(number))[
                -NEWEST_A_ROUND:
            ]
            for number in newest:
                await self._take_turn(number, on_finished)
            ripe = (number for number in self._due if number not in newest and self._is_ripe(number))
            if (not newest or self._now() >= older_at) and (older := next(ripe, None)) is not None:
                began = self._now()
                await self._take_turn(older, on_finished)
                older_at = began + (self._now() - began) / OLDER_SHARE
            elif not newest:
                with suppress(TimeoutError):
                    async with asyncio.timeout(LOOK_EVERY_S if self._due else None):
                        await self._has_due.wait()
            await asyncio.sleep(0)

    async def _take_turn(self, number: int, on_finished: Callable[[int, bool], None]) -> None:
        del self._due[number]
        self._in_hand = number
        keep_newest(self._assessed_at, number, self._now(), KEPT_EPOCHS)
        await self._renew(number, on_finished)
        self._in_hand = None

    def _is_ripe(self, number: int) -> bool:
        review, found = self._judge.review, self._finished.get(number)
        if found is None or number in self._judge.retired:
            return True
        if number >= (current := review.current or 0):
            every_s = UNDECIDED_EVERY_S if found.shown.verdict.yield_ == "undecided" else CALLED_EVERY_S
        else:
            every_s = REFERENCE_EVERY_S if number == review.reference_of(current) else OLDER_EVERY_S
        return self._now() >= self._assessed_at.get(number, -math.inf) + every_s

    def _ask(self, numbers: Iterable[int]) -> None:
        self._due |= dict.fromkeys(numbers)
        if self._due:
            self._has_due.set()

    async def _renew(self, number: int, on_finished: Callable[[int, bool], None]) -> None:
        """A running epoch does not wait while earlier ones are weighed. Each of those has its own turn."""
        review, counted = self._judge.review, _Counted.of(self._entries_by_epoch[number])
        renews = review.with_reference(number) if number in self._judge.retired else (number,)
        if (new := await self._judge.calculations.finish(partial(self._assess, number), renews)) is None:
            return
        keep_newest(self._rests_on, number, counted, KEPT_EPOCHS)
        self._is_overtaken, old = False, self._finished.get(number)
        if old and old.indexing_version == new.indexing_version:  # The verdict does not wait for the search.
            self._keep(number, new._replace(extent=min(new.extent, old.extent), best_epoch=old.best_epoch))
            if _calls(new.shown.verdict) != _calls(old.shown.verdict):
                on_finished(number, True)
        best_epoch = await in_steps(self._judge.best.so_far(self._entries_by_epoch[number]), 0.0)
        new = new._replace(extent=Extent.PART if self._is_overtaken else new.extent, best_epoch=best_epoch)
        self._keep(number, new)
        if new != old:
            self._ask(later for later in review.judged_against_any([number]) if later in self._finished)
            on_finished(number, False)

    def _keep(self, number: int, finished: Finished) -> None:
        keep_newest(self._finished, number, finished, KEPT_EPOCHS)

    def _assess(self, number: int) -> Finished | None:
        """One attempt. None if the judge has yet to take the epoch in, and will then report it as changed."""
        judge, epoch_entries = self._judge, self._entries_by_epoch[number]
        if not judge.knows(number):
            return None
        judge.prepare(epoch_entries)
        shown, tags = judge.show(epoch_entries), dict[Site, list[TagResult]]()
        if judge.review.is_superseded(epoch_entries):
            shown = shown._replace(verdict=Verdict())  # Its evidence is still that of an earlier version.
        if epoch_entries.epoch.tagging.names:
            old = self._published(number)
            for site in dict.fromkeys([shown.verdict.indexer, *([old.indexer] if old else [])]):
                tags[site] = judge.tags(epoch_entries, site, shown.verdict, old)
        extent = Extent.FINAL if judge.is_final(number) else Extent(judge.review.is_whole(number))
        return Finished(shown, tags, judge.review.version_of(number), extent)


def _calls(verdict: Verdict) -> list[object]:
    return [*(verdict[metric] for metric in STANDARDS), *(verdict.so_far[metric].call for metric in FACTORS)]
