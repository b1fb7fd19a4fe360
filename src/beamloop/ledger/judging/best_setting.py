"""Which epochs compete for the best setting, and when that is worked out again. `verdicts.best` has the rule."""

from collections.abc import Iterable, Mapping, Sequence

from beamloop.config.instrument import same_position
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.epochs import Epoch
from beamloop.model.trials import has_won, passing_epochs, trial_behind
from beamloop.verdicts.comparability import cell_name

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

    def among(self, numbers: Iterable[int]) -> int | None:
        passed_over = never_best([book.epoch for book in self._tally.books], self._tolerances)
        return self._ranking.best([n for n in numbers if n not in passed_over])

    def so_far(self, book: EpochEntries) -> int | None:
        """Only for the newest steady epoch of a sample. While that is open, it is worked out once a window."""
        number, books = book.epoch.number, self._tally.books
        if book.epoch.kind != "steady" or self._tally.unread or number != newest_steady_like(books, book):
            return None
        moment = number, book.slice_count // book.grid.window_slices, self._review.last_verdict(number).yield_
        if book.epoch.end_frame is not None or self._known[0] != moment:
            rivals = of_same_sample(books[: number + 1], book)
            self._known = moment, self.among(each.epoch.number for each in rivals)
        return self._known[1]
