"""Which epochs compete for the best setting, and when that is worked out again. `verdicts.shift.best` has the rule."""

import asyncio
import zlib
from collections.abc import Generator, Mapping, Sequence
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
from beamloop.net.epoch_store import Numbers
from beamloop.verdicts.shift.best import EVIDENCE_WORK, Search, finish
from beamloop.verdicts.shift.comparability import cell_name

AT_ONCE_EPOCHS = 1500  # With more, a search would hold up results. So they name what the last one found.
STEP_WORK, STEP_PAUSE_S = 500, 0.005  # A step takes about 2.5 ms.
LOOK_EVERY_S = 0.25
LATELY_EPOCHS = 64
TRIAL_EPOCHS = (
    1000  # A setting that has lost before the newest so many epochs of trials may be the best again.
)

Setting = Mapping[str, float | str]


def sample_of(epoch_entries: EpochEntries) -> tuple[object, str]:
    return epoch_entries.epoch.setting.get("sample"), cell_name(epoch_entries.epoch.cell)


def _is_steady(epoch_entries: EpochEntries) -> bool:
    return epoch_entries.epoch.kind == "steady"


def _trial_of(epoch_entries: EpochEntries) -> int:
    """A number for the trial that has opened it, or 0."""
    trial_id = trial_behind(epoch_entries.epoch.cause)
    return 0 if trial_id is None else zlib.crc32(trial_id.encode()) | 1


def _passing(trials: Table) -> Table:
    """`passing_epochs` as a mask, from each epoch's `_trial_of`."""
    opened, edges = np.flatnonzero(trials), np.zeros(len(trials), np.int8)
    goes_on = trials[opened[:-1]] == trials[opened[1:]]
    edges[opened[:-1][goes_on]] += 1
    edges[opened[1:][goes_on]] -= 1
    return np.asarray(edges.cumsum(dtype=np.int8) > 0)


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
        join.columns.of(_trial_of, np.uint32)
        for reading in _is_steady, _has_won:
            join.columns.of(reading, bool)
        self._join, self._review, self._ranking = join, review, hutch or review
        self._known: tuple[object, int | None] = None, None
        # Of a long shift, by sample: the epoch up to which a search is due, and what the last one found.
        self._wanted: dict[object, EpochEntries] = {}
        self._found: dict[object, int | None] = {}
        # The last epoch that has won a trial, and the epochs of trials up to it. No later one changes who has lost.
        self._trials: tuple[int, list[Epoch]] = -1, []
        self._looked_at, self._lost = Numbers(), Numbers()

    def newest_steady_like(self, epoch_entries: EpochEntries) -> int:
        """The newest steady epoch of the same sample, or -1."""
        lately = self._rivals_of(epoch_entries, max(len(self._join.entries_by_epoch) - LATELY_EPOCHS, 0))
        return int((lately if len(lately) else self._rivals_of(epoch_entries)).max(initial=-1))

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
            await in_steps(self._search(epoch_entries))

    def _is_searched_for(self, epoch_entries: EpochEntries) -> bool:
        return (
            epoch_entries.epoch.number >= AT_ONCE_EPOCHS
            and epoch_entries.epoch.number >= self.newest_steady_like(epoch_entries)
        )

    def _rivals_of(self, epoch_entries: EpochEntries, first: int = 0) -> Table:
        samples, steady = self._join.columns.codes(sample_of), self._join.columns.of(_is_steady, bool)
        return first + np.flatnonzero(
            (samples[first:] == samples[epoch_entries.epoch.number]) & steady[first:]
        )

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
        best = await in_steps(self._search(epoch_entries))
        if best != self._found.get(sample_of(epoch_entries)):
            self._join.touch(self.newest_steady_like(epoch_entries))
        self._found[sample_of(epoch_entries)] = best

    def _search(self, epoch_entries: EpochEntries) -> Search:
        rivals, trials = self._rivals_of(epoch_entries), self._join.columns.of(_trial_of, np.uint32)
        rivals = rivals[rivals <= epoch_entries.epoch.number]
        if trials.any():
            # The loser of a trial is left out. So until its winner can compete, a setting worse than both would lead.
            newest = int(rivals.max(initial=0))
            if self._join.columns.of(_has_won, bool)[newest] and not self._ranking.has_yield(newest):
                return None
            rivals = yield from self._without_losers(
                rivals[~_passing(trials)[rivals]], np.flatnonzero(trials)
            )
        return (yield from self._ranking.search_best(rivals))

    def _without_losers(self, rivals: Table, of_trials: Table) -> Generator[int, None, Table]:
        """Only the rivals that would compete are looked at, each of them once for each trial that is won."""
        if (won := int(np.flatnonzero(self._join.columns.of(_has_won, bool)).max(initial=-1))) < 0:
            return rivals
        if won != self._trials[0]:
            trials = won, (yield from self._epochs(of_trials[of_trials <= won][-TRIAL_EPOCHS:]))
            self._trials, self._looked_at, self._lost = trials, Numbers(), Numbers()
        (_, known), looked_at, lost, end = (
            self._trials,
            self._looked_at,
            self._lost,
            rivals.max(initial=0) + 1,
        )
        rivals = self._ranking.contenders(rivals[~lost.mask(end)[rivals]])
        if len(new := rivals[(rivals <= won) & ~looked_at.mask(end)[rivals]]):
            epochs = {epoch.number: epoch for epoch in (*known, *(yield from self._epochs(new)))}
            lost |= never_best([epochs[number] for number in sorted(epochs)], self._tolerances)
            looked_at |= set(new.tolist())
        return np.asarray(rivals[~lost.mask(end)[rivals]])

    def _epochs(self, numbers: Table) -> Generator[int, None, list[Epoch]]:
        epochs = []
        for number in numbers.tolist():
            yield 0 if number in self._join.entries_by_epoch.recent else EVIDENCE_WORK
            epochs.append(self._join.entries_by_epoch[number].epoch)
        return epochs

    def so_far(self, epoch_entries: EpochEntries) -> Search:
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
                self._wanted[sample_of(epoch_entries)], self._known = epoch_entries, (moment, None)
            else:
                self._known = moment, (yield from self._search(epoch_entries))
        return self._known[1] if number < AT_ONCE_EPOCHS else self._found.get(sample_of(epoch_entries))


async def in_steps(search: Search, pause_s: float = STEP_PAUSE_S) -> int | None:
    work = 0
    while True:
        try:
            work += next(search)
        except StopIteration as end:
            best: int | None = end.value
            return best
        if work >= STEP_WORK:
            work = 0
            await asyncio.sleep(pause_s)
