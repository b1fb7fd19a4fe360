"""Which epochs compete for the best setting, and when that is worked out again. `verdicts.shift.best` has the rule."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from typing import NoReturn

from beamloop.config.instrument import same_position
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.epochs import Epoch
from beamloop.model.trials import has_won, passing_epochs, trial_behind
from beamloop.verdicts.shift.best import Search, finish
from beamloop.verdicts.shift.comparability import cell_name

AT_ONCE_EPOCHS = 1500  # With more, a search would hold up results. So they name what the last one found.
STEP_WORK, STEP_PAUSE_S = 2000, 0.02  # A step takes about 10 ms.
LOOK_EVERY_S = 0.25

Setting = Mapping[str, float | str]


def of_same_sample(books: Sequence[EpochEntries], book: EpochEntries) -> list[EpochEntries]:
    sample = sample_of(book)
    return [each for each in books if sample_of(each) == sample]


def newest_steady_like(books: Sequence[EpochEntries], book: EpochEntries) -> int:
    """Of the same sample."""
    later = (each.epoch for each in reversed(books) if sample_of(each) == sample_of(book))
    return next(epoch.number for epoch in later if epoch.kind == "steady")


def sample_of(book: EpochEntries) -> tuple[object, str]:
    return book.epoch.setting.get("sample"), cell_name(book.epoch.cell)


def never_best(epochs: Sequence[Epoch], tolerances: Mapping[str, float]) -> set[int]:
    """The short stays of trials, and every epoch at a setting that has lost a later trial.

    Two values of a knob are one position if they lie within its tolerance.
    """

    def is_alike(one: Setting, other: Setting) -> bool:
        return one.keys() == other.keys() and all(
            same_position(one[knob], other[knob], tolerances.get(knob, 0.0)) for knob in one
        )

    passed_over = passing_epochs({epoch.number: epoch.cause for epoch in epochs})
    winners: dict[str | None, Setting] = {}
    losers: list[Setting] = []
    for epoch in reversed(epochs if passed_over else ()):
        trial_id, setting = trial_behind(epoch.cause), epoch.setting
        if has_won(epoch.cause):
            winners.setdefault(trial_id, setting)
        elif epoch.kind == "steady" and not is_alike(winners.get(trial_id, setting), setting):
            losers += [setting] * (setting not in losers)
        if epoch.number not in passed_over and any(is_alike(setting, loser) for loser in losers):
            passed_over.add(epoch.number)
    return passed_over


class BestSetting:
    """The best epoch of a sample, by the figures of whichever indexer is shown."""

    def __init__(
        self,
        tally: EpochJoin,
        review: VerdictState,
        hutch: HutchReview | None,
        tolerances: Mapping[str, float],
    ) -> None:
        self._tolerances = tolerances
        self._tally, self._review, self._ranking = tally, review, hutch or review
        self._known: tuple[object, int | None] = None, None
        # Of a long shift, by sample: the epoch up to which a search is due, and what the last one found.
        self._wanted: dict[object, EpochEntries] = {}
        self._found: dict[object, int | None] = {}

    def among(self, numbers: Iterable[int]) -> int | None:
        return finish(self._search_among(numbers))

    def up_to(self, book: EpochEntries) -> int | None:
        """Among this epoch and the earlier ones of its sample. For the newest of a long shift, as last found."""
        books = self._tally.books[: book.epoch.number + 1]
        if len(books) > AT_ONCE_EPOCHS and book.epoch.number >= newest_steady_like(self._tally.books, book):
            return self._found.get(sample_of(book))
        return self.among(each.epoch.number for each in of_same_sample(books, book))

    async def keep_searching(self) -> NoReturn:
        """Carry out the searches of a long shift in short steps, and have their epochs' results renewed."""
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                for sample in list(self._wanted):
                    await self._search_up_to(self._wanted.pop(sample))
        finally:  # By the next tenure, what was found may be hours old.
            self._found, self._known = {}, (None, None)

    async def _search_up_to(self, book: EpochEntries) -> None:
        rivals = of_same_sample(self._tally.books[: book.epoch.number + 1], book)
        await asyncio.sleep(STEP_PAUSE_S)
        best = await _in_steps(self._search_among(each.epoch.number for each in rivals))
        if best != self._found.get(sample_of(book)):
            self._found[sample_of(book)] = best
            self._tally.touch(newest_steady_like(self._tally.books, book))

    def _search_among(self, numbers: Iterable[int]) -> Search:
        passed_over = never_best([book.epoch for book in self._tally.books], self._tolerances)
        yield len(self._tally.books)
        return (yield from self._ranking.search_best([n for n in numbers if n not in passed_over]))

    def so_far(self, book: EpochEntries) -> int | None:
        """Only for the newest steady epoch of a sample. While that is open, it is worked out once a window."""
        number, books = book.epoch.number, self._tally.books
        if book.epoch.kind != "steady" or self._tally.unread or number != newest_steady_like(books, book):
            return None
        moment = number, book.slice_count // book.grid.window_slices, self._review.last_verdict(number).yield_
        if book.epoch.end_frame is not None or self._known[0] != moment:
            if number >= AT_ONCE_EPOCHS:
                self._wanted[sample_of(book)] = book
            self._known = moment, self.up_to(book)
        return self._known[1] if number < AT_ONCE_EPOCHS else self._found.get(sample_of(book))


async def _in_steps(search: Search) -> int | None:
    work = 0
    while True:
        try:
            work += next(search)
        except StopIteration as end:
            best: int | None = end.value
            return best
        if work >= STEP_WORK:
            work = 0
            await asyncio.sleep(STEP_PAUSE_S)
