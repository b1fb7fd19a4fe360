"""Has a sample of each steady epoch's hits analysed in the background, and keeps the advice for the results.

Only the ledger that publishes does so. Nothing waits for it, and it needs neither the link nor the compute centre.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

import numpy as np

from beamloop.advice.question import Answer, Question
from beamloop.advice.reach import Earlier, with_reach
from beamloop.advice.wording import with_words
from beamloop.control.epoch_map import basis_of
from beamloop.errors import BeamloopError
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.indexing.dispatch import HitSource
from beamloop.model.entries import FINDINGS_SHIFT, Mark
from beamloop.model.results import Advice
from beamloop.net.host import Host
from beamloop.science.screening.screening import Finding

log = logging.getLogger(__name__)

FULL_SAMPLE, FIRST_SAMPLE = 200, 25
LOOK_EVERY_S = 0.5
AFTER_S = 2.0  # An epoch's first seconds are left to its verdict.
AGAIN_AFTER_S = 300.0  # The beam may wander during a long epoch, and another form may appear.
RETRY_AFTER_S = 10.0
RECENT_EPOCHS = 16
MOST_PAGES = 300
# The analyses get this share of one core over a shift, and may run ahead of that by so much.
CPU_SHARE, BURST_CPU_S = 0.05, 120.0

_CRYSTAL = Mark.HIT.value | Mark.USABLE.value
_NO_PROTEIN = (Finding.ICE | Finding.SALT).value << FINDINGS_SHIFT

Analyse = Callable[[Question], Awaitable[Answer]]


@dataclass
class _Watch:
    """What has been seen of a recent epoch under one indexing version."""

    since: float
    included: int = 0
    grew_at: float = 0.0
    asked_hits: int = 0  # The epoch's hits at the last analysis.
    asked_at: float = -math.inf
    not_before: float = 0.0


class _Search(NamedTuple):
    """The last search for cells. It costs several times as much as the rest, so later epochs use what it found."""

    basis: str
    hits: int
    at: float
    cells: tuple[str, ...]


class Advisor:
    """Chooses the next epoch and its sample, within a budget of CPU time."""

    def __init__(self, host: Host, tally: EpochJoin, backlog: HitSource, analyse: Analyse) -> None:
        self._host = host
        self._tally = tally
        self._backlog = backlog
        self._analyse = analyse
        self._watches: dict[tuple[int, int], _Watch] = {}
        self._measured: dict[int, Advice] = {}  # By epoch.
        self._search: _Search | None = None
        self._paid_at = -math.inf  # When the budget will have made up for the CPU time used so far.

    async def run(self, active: Callable[[], bool], give: Callable[[Advice], None]) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            now = self._host.now()
            if not active() or not (due := self._due(now)) or self._paid_at > now + BURST_CPU_S / CPU_SHARE:
                continue
            book, watch = due
            try:
                hits = book.totals["hits"]
                advice = self._measured[book.epoch.number] = await self._advice(book, hits)
                # What an earlier epoch has shown changes the reach of the newest offer too.
                for number in sorted({advice.epoch, max(self._measured)}):
                    give(with_reach(self._measured[number], self._before(number)))
                watch.asked_hits, watch.asked_at = hits, now
            except BeamloopError as error:
                log.warning("no advice on epoch %d for now: %s", book.epoch.number, error)
                watch.not_before = self._host.now() + RETRY_AFTER_S

    def _before(self, number: int) -> Iterator[Earlier]:
        for book in reversed(self._tally.books[:number]):
            if (epoch := book.epoch).kind == "steady":
                own, basis, totals = self._measured.get(epoch.number), basis_of(epoch), book.totals
                own = own if own and own.basis == basis else None
                yield Earlier(epoch.number, basis, own, totals["refined"], totals["indexed"])

    def _due(self, now: float) -> tuple[EpochEntries, _Watch] | None:
        """The newest epoch that has enough new hits."""
        watches, self._watches, due = self._watches, {}, None
        for book in self._tally.books[-RECENT_EPOCHS:]:
            if book.epoch.kind != "steady" or book.sparse or self._tally.is_unread(book.epoch.number):
                continue
            key = book.epoch.number, book.epoch.indexing.version
            watch = self._watches[key] = watches.get(key) or _Watch(now)
            if book.included != watch.included:
                watch.included, watch.grew_at = book.included, now
            if _is_due(watch, book.totals["hits"], now):
                due = book, watch
        return due

    async def _advice(self, book: EpochEntries, of_hits: int) -> Advice:
        epoch, reader = book.epoch, self._tally.reader
        if not (frames := await _newest_crystals(book)):
            return with_words(Advice(epoch.number, basis_of(epoch), 0, of_hits), has_cell=epoch.has_cell)
        hits = await self._backlog.vectors(epoch.number, frames)
        if len(hits.frames) < len(frames):  # The others have been asked for from the edge nodes by now.
            await asyncio.sleep(LOOK_EVERY_S)
            hits = await self._backlog.vectors(epoch.number, frames)
        if 2 * len(hits.frames) <= len(frames) or hits.indexing != epoch.indexing:
            raise BeamloopError("its peaks are not at hand, or it is being indexed again")
        blank, now, last = (
            Advice(epoch.number, basis_of(epoch), len(hits.frames), of_hits),
            self._host.now(),
            self._search,
        )
        holds = (
            last
            and last.basis == blank.basis
            and blank.hits < 2 * last.hits
            and now < last.at + AGAIN_AFTER_S
        )
        geometry = reader.geometry_of(epoch).supplied(distance_of(epoch))
        vectors = [hit.q for hit in hits.each()]
        answer = await self._analyse(
            Question(blank, vectors, geometry, hits.cell, last.cells if last and holds else None)
        )
        self._paid_at = max(self._paid_at, now) + answer.cpu_s / CPU_SHARE
        if answer.searched is not None:
            self._search = _Search(blank.basis, blank.hits, now, answer.searched)
        return answer.advice


def _is_due(watch: _Watch, hits: int, now: float) -> bool:
    if hits <= watch.asked_hits or now < max(watch.since + AFTER_S, watch.not_before):
        return False
    if watch.asked_hits >= FULL_SAMPLE:
        return now > watch.asked_at + AGAIN_AFTER_S
    has_stopped = now > watch.grew_at + AFTER_S
    return has_stopped or hits >= min(max(FIRST_SAMPLE, 3 * watch.asked_hits), FULL_SAMPLE)


async def _newest_crystals(book: EpochEntries) -> list[int]:
    """The frames of the newest hits that show neither ice nor salt."""
    frames: list[int] = []
    windows = np.unique(np.flatnonzero(book.slices["usable_hits"]) // book.grid.window_slices)
    for number in windows[::-1][:MOST_PAGES].tolist():
        marks = (await book.loaded_page(number))["marks"]
        places = np.flatnonzero(marks & (_CRYSTAL | _NO_PROTEIN) == _CRYSTAL)[::-1]
        frames += (book.first_frame_of_window(number) + places[: FULL_SAMPLE - len(frames)]).tolist()
        if len(frames) == FULL_SAMPLE:
            break
    return frames
