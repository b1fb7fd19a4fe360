"""Which epochs compete for the best setting, and when that is worked out again. `verdicts.shift.best` has the rule."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import NoReturn

import numpy as np

from beamloop.config.instrument import same_position
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.judging.hutch_review import HutchReview
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.epochs import Epoch
from beamloop.model.records import Table
from beamloop.model.trials import has_won, passing_epochs, trial_behind
from beamloop.verdicts.shift.best import Search, finish
from beamloop.verdicts.shift.comparability import cell_name

AT_ONCE_EPOCHS = 1500  # With more, a search would hold up results. So they name what the last one found.
STEP_WORK, STEP_PAUSE_S = 2000, 0.02  # A step takes about 10 ms.
LOOK_EVERY_S = 0.25

Setting = Mapping[str, float | str]


def sample_of(epoch_entries: EpochEntries) -> tuple[object, str]:
    return epoch_entries.epoch.setting.get("sample"), cell_name(epoch_entries.epoch.cell)


def _is_steady(epoch_entries: EpochEntries) -> bool:
    return epoch_entries.epoch.kind == "steady"


def _is_of_a_trial(epoch_entries: EpochEntries) -> bool:
    return trial_behind(epoch_entries.epoch.cause) is not None


def _has_won(epoch_entries: EpochEntries) -> bool:
    return has_won(epoch_entries.epoch.cause)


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
        join: EpochJoin,
        review: VerdictState,
        hutch: HutchReview | None,
        tolerances: Mapping[str, float],
    ) -> None:
        self._tolerances = tolerances
        join.columns.codes(sample_of)
        for reading in _is_steady, _is_of_a_trial, _has_won:
            join.columns.of(reading, bool)
        self._join, self._review, self._ranking = join, review, hutch or review
        self._known: tuple[object, int | None] = None, None
        # Of a long shift, by sample: the epoch up to which a search is due, and what the last one found.
        self._wanted: dict[object, EpochEntries] = {}
        self._found: dict[object, int | None] = {}
        # The last epoch that has won a trial, and `never_best` of those up to it. No later one changes that.
        self._passed_over: tuple[Epoch | None, Table] = None, np.zeros(0, np.int64)

    def newest_steady_like(self, epoch_entries: EpochEntries) -> int:
        """The newest steady epoch of the same sample, or -1."""
        return int(self._rivals_of(epoch_entries).max(initial=-1))

    def up_to(self, epoch_entries: EpochEntries) -> int | None:
        """Among this epoch and the earlier ones of its sample. For the newest of a long shift, as last found."""
        return (
            self._found.get(sample_of(epoch_entries))
            if self._is_searched_for(epoch_entries)
            else finish(self._search(epoch_entries))
        )

    async def prepare(self, epoch_entries: EpochEntries) -> None:
        """In a long shift, do in short steps all that the next search up to this epoch can reuse."""
        if epoch_entries.epoch.number >= AT_ONCE_EPOCHS and not (
            self._is_searched_for(epoch_entries) and sample_of(epoch_entries) in self._found
        ):
            await _in_steps(self._search(epoch_entries))

    def _is_searched_for(self, epoch_entries: EpochEntries) -> bool:
        return (
            epoch_entries.epoch.number >= AT_ONCE_EPOCHS
            and epoch_entries.epoch.number >= self.newest_steady_like(epoch_entries)
        )

    def _rivals_of(self, epoch_entries: EpochEntries) -> Table:
        columns = self._join.columns
        samples = columns.codes(sample_of)
        return np.flatnonzero((samples == samples[epoch_entries.epoch.number]) & columns.of(_is_steady, bool))

    async def keep_searching(self) -> NoReturn:
        """Carry out the searches of a long shift in short steps, and have their epochs' results renewed."""
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                for sample in list(self._wanted):
                    await self._search_up_to(self._wanted.pop(sample))
        finally:  # By the next tenure, what was found may be hours old.
            self._found, self._known = {}, (None, None)

    async def _search_up_to(self, epoch_entries: EpochEntries) -> None:
        best = await _in_steps(self._search(epoch_entries))
        if best != self._found.get(sample_of(epoch_entries)):
            self._join.touch(self.newest_steady_like(epoch_entries))
        self._found[sample_of(epoch_entries)] = best

    def _search(self, epoch_entries: EpochEntries) -> Search:
        entries_by_epoch, columns, rivals = (
            self._join.entries_by_epoch,
            self._join.columns,
            self._rivals_of(epoch_entries),
        )
        competes = np.arange(len(entries_by_epoch)) <= epoch_entries.epoch.number
        if len(of_trials := np.flatnonzero(columns.of(_is_of_a_trial, bool))):
            won = int(np.flatnonzero(columns.of(_has_won, bool)).max(initial=-1))
            if (winner := entries_by_epoch[won].epoch if won >= 0 else None) != self._passed_over[0]:
                numbers = never_best([it.epoch for it in entries_by_epoch[: won + 1]], self._tolerances)
                self._passed_over = winner, np.fromiter(numbers, np.int64)
            later = entries_by_epoch[max(won, of_trials[0]) : of_trials[-1] + 1]
            competes[self._passed_over[1]] = False
            competes[list(passing_epochs({it.epoch.number: it.epoch.cause for it in later}))] = False
        return self._ranking.search_best(rivals[competes[rivals]])

    def so_far(self, epoch_entries: EpochEntries) -> int | None:
        """Only for the newest steady epoch of a sample. While that is open, it is worked out once a window."""
        number = epoch_entries.epoch.number
        if (
            epoch_entries.epoch.kind != "steady"
            or self._join.unread
            or number != self.newest_steady_like(epoch_entries)
        ):
            return None
        moment = (
            number,
            epoch_entries.slice_count // epoch_entries.grid.window_slices,
            self._review.last_verdict(number).yield_,
        )
        if epoch_entries.epoch.end_frame is not None or self._known[0] != moment:
            if number >= AT_ONCE_EPOCHS:
                self._wanted[sample_of(epoch_entries)] = epoch_entries
            self._known = moment, self.up_to(epoch_entries)
        return self._known[1] if number < AT_ONCE_EPOCHS else self._found.get(sample_of(epoch_entries))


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
