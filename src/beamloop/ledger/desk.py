"""Answers `ledger.queries`, while this ledger is the one that publishes."""

import asyncio
from collections.abc import Callable

from beamloop.errors import InputError, Refused
from beamloop.ledger import answers
from beamloop.ledger.book import Book
from beamloop.ledger.queries import (
    MAX_RANGES,
    CompareAnswer,
    CompareQuery,
    FrameAnswer,
    FrameListAnswer,
    FrameListQuery,
    FrameQuery,
)
from beamloop.ledger.tally import Tally
from beamloop.model.records import BatchId, Table
from beamloop.model.results import FrameList, FrameStory
from beamloop.net.calls import Router
from beamloop.refine.review import Review
from beamloop.storage.client import LogClient

MAX_PAGES_A_LIST = 120
HOLDINGS_TIMEOUT_S = 0.3
PAGE_TIMEOUT_S = 3.0


class Desk:
    def __init__(self, tally: Tally, review: Review, log: LogClient, active: Callable[[], bool]) -> None:
        self._tally = tally
        self._review = review
        self._log = log
        self._active = active

    def register(self, router: Router) -> None:
        router.call(FrameQuery, self._frame)
        router.call(CompareQuery, self._compare)
        router.call(FrameListQuery, self._list)

    async def _frame(self, query: FrameQuery, _: memoryview) -> FrameAnswer:
        self._require_active()
        if (book := self._tally.locate(query.run, query.frame)) is None:
            return FrameAnswer(FrameStory(query.run, query.frame, "unknown"))
        number, place = divmod(query.frame - book.epoch.first_frame, book.grid.window_frames)
        holdings = await self._log.holdings(HOLDINGS_TIMEOUT_S)
        entry = (await self._page(book, number))[place]
        batch = BatchId(int(entry["stream"]), int(entry["sequence"]))
        nodes = tuple(name for name, held in holdings.items() if held and batch in held.batches)
        pending = self._review.is_pending(book.epoch.number, query.frame)
        return FrameAnswer(answers.story(book, query.frame, entry, pending=pending, nodes=nodes))

    async def _compare(self, query: CompareQuery, _: memoryview) -> CompareAnswer:
        books = self._book(query.epoch), self._book(query.against)
        for book in books:
            if book.epoch.kind != "steady":
                raise InputError(
                    f"Epoch {book.epoch.number} is a transition, which has no one setting. Compare steady epochs."
                )
        return CompareAnswer(self._review.verdict(query.epoch, query.against))

    async def _list(self, query: FrameListQuery, _: memoryview) -> FrameListAnswer:
        book = self._book(query.epoch)
        ranges: list[tuple[int, int]] = []
        next_frame = None
        for read, number in enumerate(answers.pages_with(book, query.which, query.from_frame)):
            if read == MAX_PAGES_A_LIST or len(ranges) >= MAX_RANGES:
                next_frame = book.epoch.first_frame + number * book.grid.window_frames
                break
            frames = answers.frames_in(book, number, await self._page(book, number), query.which)
            if query.which == "shed":
                frames = frames[
                    [not self._review.is_pending(query.epoch, frame) for frame in frames.tolist()]
                ]
            answers.extend_ranges(ranges, frames[frames >= query.from_frame])
        return FrameListAnswer(FrameList(query.epoch, book.epoch.run, ranges, next_frame))

    def _require_active(self) -> None:
        if not self._active():
            raise Refused("This ledger is a standby, or is catching up. Try again in a moment.")

    def _book(self, epoch: int) -> Book:
        self._require_active()
        if not 0 <= epoch < len(books := self._tally.books):
            raise InputError(f"There is no epoch {epoch}. The epochs so far are 0 to {len(books) - 1}.")
        return books[epoch]

    async def _page(self, book: Book, number: int) -> Table:
        await asyncio.sleep(0)
        for _ in range(round(PAGE_TIMEOUT_S / 0.002)):
            if (page := book.page(number)) is not None:
                return page
            await asyncio.sleep(0.002)
        raise Refused("The ledger's disk is slow. Try again in a moment.")
