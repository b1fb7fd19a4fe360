"""Has a sample of each steady epoch's hits analysed in the background, and keeps the advice for the results.

The beam may jump at any time. So every few seconds, the advice on an open epoch is checked on its newest hits. If it
no longer holds, the hits until then are set aside, and the analysis starts again with those that follow.

Only the ledger that publishes does so. Nothing waits for it, and it needs neither the link nor the compute centre.
"""

import asyncio
import dataclasses
import logging
import math
from collections.abc import Awaitable, Callable, Iterator
from itertools import islice
from typing import NamedTuple, NoReturn

import numpy as np
import xxhash
from msgspec import UNSET
from msgspec.structs import replace

from beamloop.advice.question import Answer, Question, hits_to_check
from beamloop.advice.reach import MOST_REACHED, Earlier, sparing_a_sound_start, with_reach
from beamloop.advice.wording import with_words
from beamloop.control.epoch_map import basis_of
from beamloop.errors import BeamloopError
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.indexing.dispatch import HitSource
from beamloop.model.clock_time import unix_time_of
from beamloop.model.entries import FINDINGS_SHIFT, Mark
from beamloop.model.results import Advice
from beamloop.net.host import Host
from beamloop.science.screening.screening import Finding

log = logging.getLogger(__name__)

FULL_SAMPLE, FIRST_SAMPLE = 200, 25
LOOK_EVERY_S = 0.5
AFTER_S = 2.0  # An epoch's first seconds are left to its verdict.
AGAIN_AFTER_S = 300.0  # A check misses small shifts of the beam, and a rare second form.
# A check takes the newest hits since the last one. It waits for some seconds, and for as many hits as it needs.
CHECK_EVERY_S = 3.0
CHECK_SAMPLE = 30  # If it needs fewer than this and more have come, it takes this many.
CHECK_CPU_SHARE = 0.02  # Where hits are slow to index, checks are spaced out to take this much of a core.
START_HITS, START_S = 40, 60.0  # So many hits stand for the start of an epoch, if they come within this time.
RETRY_AFTER_S = 10.0
RECENT_EPOCHS = 16
MOST_REMEMBERED = 2048  # Epochs whose own advice is kept. Older ones are judged by their indexing rates.
MOST_LOOKED_BACK = 2 * MOST_REACHED  # Steady epochs.
MOST_PAGES = 300
# The analyses get this share of one core over a shift, and may run ahead of that by so much.
# Checks go on when that is spent. An analysis that a failed check asks for may run twice as far ahead.
CPU_SHARE, BURST_CPU_S = 0.05, 120.0

_CRYSTAL = Mark.HIT.value | Mark.USABLE.value
_NO_PROTEIN = (Finding.ICE | Finding.SALT).value << FINDINGS_SHIFT
_OUTLINE = np.dtype([("basis", "<u8"), ("refined", "<u4"), ("indexed", "<u4")])

Analyse = Callable[[Question], Awaitable[Answer]]


@dataclasses.dataclass
class _Watch:
    """What has been seen of a recent epoch under one indexing version."""

    since: float
    included: int = 0
    grew_at: float = 0.0
    first_frame: int = 0  # Hits before this one are set aside, since something changed after them.
    hits_set_aside: int = 0
    before_change: Advice | None = None  # What held until the first such change.
    standing: Advice | None = None
    asked_hits: int = 0  # The hits that were not set aside at the last analysis.
    asked_at: float = -math.inf
    not_before: float = 0.0
    seen_hits: int = 0  # All the epoch's hits at the last analysis or check.
    seen_frame: int = -1  # The newest hit in its sample.
    check_at: float = 0.0


class _Search(NamedTuple):
    """The last search for cells. It costs several times as much as the rest, so later epochs use what it found."""

    basis: str
    hits: int
    at: float
    cells: tuple[str, ...]


class Advisor:
    """Chooses the next epoch and its sample, within a budget of CPU time."""

    def __init__(self, host: Host, join: EpochJoin, backlog: HitSource, analyse: Analyse) -> None:
        self._host = host
        self._join = join
        self._backlog = backlog
        self._analyse = analyse
        self._watches: dict[tuple[int, int], _Watch] = {}
        self._measured: dict[int, Advice] = {}  # By epoch.
        self._search: _Search | None = None
        self._paid_at = -math.inf  # When the budget will have made up for the CPU time used so far.
        join.columns.paged(_outline, _OUTLINE)  # From now on it is filled as the epochs go by.

    async def run(self, active: Callable[[], bool], give: Callable[[Advice], None]) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            now = self._host.now()
            ahead_cpu_s = (self._paid_at - now) * CPU_SHARE
            may_analyse = ahead_cpu_s <= BURST_CPU_S
            if not active() or ahead_cpu_s > 2 * BURST_CPU_S or not (due := self._due(now, may_analyse)):
                continue
            epoch_entries, watch = due
            try:
                is_due = may_analyse and _needs_analysis(watch, epoch_entries.totals["hits"], now)
                if not is_due and (confirmed := await self._check(epoch_entries, watch)):
                    give(confirmed)
                elif is_due or watch.standing is None:
                    await self._measure(epoch_entries, watch)
                    # What an earlier epoch has shown changes the reach of the newest offer too.
                    for number in sorted({epoch_entries.epoch.number, max(self._measured)}):
                        advice = self._measured[number]
                        self._measured[number] = with_reach(advice, self._before(advice))
                        give(self._measured[number])
                    if len(self._measured) > MOST_REMEMBERED:
                        del self._measured[min(self._measured)]
            except BeamloopError as error:
                log.warning("no advice on epoch %d for now: %s", epoch_entries.epoch.number, error)
                watch.not_before = self._host.now() + RETRY_AFTER_S

    def _before(self, advice: Advice) -> Iterator[Earlier]:
        """The steady epochs before its own that an offer can reach, newest first. None of them is read."""
        rows = self._join.columns.paged(_outline, _OUTLINE).backwards_before(advice.epoch)
        steady, wanted = ((number, row) for number, row in rows if row[0]), _digest(advice.basis)
        for number, (basis, refined, indexed) in islice(steady, MOST_LOOKED_BACK):
            own = self._measured.get(number)
            own = own if own and _digest(own.basis) == basis else None
            yield Earlier(number, advice.basis if basis == wanted else "", own, refined, indexed)

    def _due(self, now: float, may_analyse: bool) -> tuple[EpochEntries, _Watch] | None:
        """The newest epoch that has enough new hits."""
        watches, self._watches, due = self._watches, {}, None
        for epoch_entries in self._join.entries_by_epoch[-RECENT_EPOCHS:]:
            if (
                epoch_entries.epoch.kind != "steady"
                or epoch_entries.sparse
                or self._join.is_unread(epoch_entries.epoch.number)
            ):
                continue
            key = epoch_entries.epoch.number, epoch_entries.epoch.indexing.version
            watch = self._watches[key] = watches.get(key) or _Watch(
                now, standing=self._carried_to(epoch_entries)
            )
            if epoch_entries.included != watch.included:
                watch.included, watch.grew_at = epoch_entries.included, now
            needs_analysis = may_analyse and _needs_analysis(watch, epoch_entries.totals["hits"], now)
            if needs_analysis or _needs_check(watch, epoch_entries, now):
                due = epoch_entries, watch
        return due

    def _carried_to(self, epoch_entries: EpochEntries) -> Advice | None:
        """The advice that a new epoch shows until it has its own."""
        newest = self._measured[max(self._measured)] if self._measured else None
        return newest if newest and newest.basis == basis_of(epoch_entries.epoch) else None

    async def _check(self, epoch_entries: EpochEntries, watch: _Watch) -> Advice | None:
        """The standing advice with a new date, if it holds for the newest hits.

        If it does not, it is dropped, and all hits before those are set aside.
        """
        standing, hits = watch.standing, epoch_entries.totals["hits"]
        if standing is None:
            return None
        needed = hits_to_check(standing)
        frames = await _newest_crystals(epoch_entries, watch.seen_frame + 1, max(needed, CHECK_SAMPLE))
        watch.check_at = self._host.now() + CHECK_EVERY_S
        if len(frames) < needed:  # Some of the new hits showed ice or salt.
            watch.seen_hits = hits - len(frames)
            return None
        watch.seen_hits = hits
        question = await self._question(epoch_entries, frames, hits)
        answer = await self._analyse(dataclasses.replace(question, standing=standing))
        if answer.advice is None:
            if watch.seen_frame >= 0:  # Otherwise it was never seen to hold in this epoch.
                watch.before_change = watch.before_change or standing
            # The change may have come in the middle of these hits, so only the newer half is kept.
            kept = frames[: len(frames) // 2]
            watch.first_frame, watch.hits_set_aside, watch.asked_hits = kept[-1], hits - len(kept), 0
            watch.standing = self._search = None
            return None
        watch.seen_frame = frames[0]
        watch.check_at = self._host.now() + max(CHECK_EVERY_S, answer.cpu_s / CHECK_CPU_SHARE)
        self._measured[standing.epoch] = _dated(self._measured[standing.epoch], epoch_entries, frames[0])
        return self._measured[standing.epoch]

    async def _measure(self, epoch_entries: EpochEntries, watch: _Watch) -> None:
        epoch, hits, now = epoch_entries.epoch, epoch_entries.totals["hits"], self._host.now()
        advice = with_words(Advice(epoch.number, basis_of(epoch), 0, hits), has_cell=epoch.has_cell)
        if frames := await _newest_crystals(epoch_entries, watch.first_frame, FULL_SAMPLE):
            question = await self._question(epoch_entries, frames, hits)
            cells = self._cells_found_lately(question.blank, now)
            answer = await self._analyse(dataclasses.replace(question, found_before=cells))
            self._paid_at = max(self._paid_at, now) + answer.cpu_s / CPU_SHARE
            if answer.searched is not None:
                self._search = _Search(question.blank.basis, question.blank.hits, now, answer.searched)
            advice, watch.seen_frame = _dated(answer.advice or advice, epoch_entries, frames[0]), frames[0]
        start = Earlier(epoch.number, advice.basis, watch.before_change, *_first_outcomes(epoch_entries))
        watch.standing, self._measured[epoch.number] = advice, sparing_a_sound_start(advice, start)
        watch.asked_hits, watch.asked_at = hits - watch.hits_set_aside, now
        watch.seen_hits, watch.check_at = hits, now + CHECK_EVERY_S

    def _cells_found_lately(self, blank: Advice, now: float) -> tuple[str, ...] | None:
        last = self._search
        if (
            last
            and last.basis == blank.basis
            and blank.hits < 2 * last.hits
            and now < last.at + AGAIN_AFTER_S
        ):
            return last.cells
        return None

    async def _question(self, epoch_entries: EpochEntries, frames: list[int], of_hits: int) -> Question:
        epoch = epoch_entries.epoch
        hits = await self._backlog.vectors(epoch.number, frames)
        if len(hits.frames) < len(frames):  # The others have been asked for from the edge nodes by now.
            await asyncio.sleep(LOOK_EVERY_S)
            hits = await self._backlog.vectors(epoch.number, frames)
        if 2 * len(hits.frames) <= len(frames) or hits.indexing != epoch.indexing:
            raise BeamloopError("its peaks are not at hand, or it is being indexed again")
        blank = Advice(epoch.number, basis_of(epoch), len(hits.frames), of_hits)
        geometry = self._join.reader.geometry_of(epoch).supplied(distance_of(epoch))
        return Question(blank, [hit.q for hit in hits.each()], geometry, hits.cell)


def _outline(epoch_entries: EpochEntries) -> tuple[int, int, int]:
    """What decides whether an offer reaches this epoch. All 0 for a transition."""
    if epoch_entries.epoch.kind != "steady":
        return 0, 0, 0
    totals = epoch_entries.totals
    return _digest(basis_of(epoch_entries.epoch)), totals["refined"], totals["indexed"]


def _digest(basis: str) -> int:
    return xxhash.xxh3_64_intdigest(basis.encode()) | 1


def _needs_analysis(watch: _Watch, all_hits: int, now: float) -> bool:
    hits = all_hits - watch.hits_set_aside
    if hits <= watch.asked_hits or now < max(watch.since + AFTER_S, watch.not_before):
        return False
    if watch.asked_hits >= FULL_SAMPLE:
        return now > watch.asked_at + AGAIN_AFTER_S
    has_stopped = now > watch.grew_at + AFTER_S
    return has_stopped or hits >= min(max(FIRST_SAMPLE, 3 * watch.asked_hits), FULL_SAMPLE)


def _needs_check(watch: _Watch, epoch_entries: EpochEntries, now: float) -> bool:
    """Without any cell, given or found, there is nothing to check the hits with."""
    if watch.standing is None or not (epoch_entries.epoch.has_cell or watch.standing.cell):
        return False
    has_new_hits = epoch_entries.totals["hits"] >= watch.seen_hits + hits_to_check(watch.standing)
    return (
        epoch_entries.epoch.end_frame is None
        and has_new_hits
        and now >= max(watch.check_at, watch.not_before, watch.since + AFTER_S)
    )


def _dated(advice: Advice, epoch_entries: EpochEntries, newest_frame: int) -> Advice:
    unix_s = unix_time_of(epoch_entries.epoch.frame_times, newest_frame, epoch_entries.rate_hz)
    return replace(advice, newest_unix_s=UNSET if unix_s is None else unix_s)


def _first_outcomes(epoch_entries: EpochEntries) -> tuple[int, int]:
    """How many of the epoch's first hits have an outcome, and how many of those were indexed."""
    slices = epoch_entries.slices[: round(START_S / epoch_entries.slice_s)]
    first = slices[: int(np.searchsorted(slices["refined"].cumsum(), START_HITS)) + 1]
    return int(first["refined"].sum()), int(first["indexed"].sum())


async def _newest_crystals(epoch_entries: EpochEntries, first_frame: int, most: int) -> list[int]:
    """The frames of the newest hits from `first_frame` on that show neither ice nor salt, newest first."""
    frames: list[int] = []
    first_slice = epoch_entries.slice_of(max(first_frame, epoch_entries.epoch.first_frame))
    with_hits = first_slice + np.flatnonzero(epoch_entries.slices["usable_hits"][first_slice:])
    for number in np.unique(with_hits // epoch_entries.grid.window_slices)[::-1][:MOST_PAGES].tolist():
        marks = (await epoch_entries.loaded_page(number))["marks"]
        found = epoch_entries.first_frame_of_window(number) + np.flatnonzero(
            marks & (_CRYSTAL | _NO_PROTEIN) == _CRYSTAL
        )
        frames += found[found >= first_frame][::-1][: most - len(frames)].tolist()
        if len(frames) == most:
            break
    return frames
