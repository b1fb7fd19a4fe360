"""Turns the epochs' entries into results and windows, and chooses what each commit carries. No I/O.

Every commit rewrites the current epoch's result, and then as many changed older ones as fit, newest first. What a
commit may have failed to write is written again. No count is published below its previous value.

A viewer must find every epoch before the current one. So after an outage, the current one advances in steps that one
commit can hold.

A ledger may lack records that its predecessor had. It then holds the published results that rest on them (see
`held_results`). If it cannot even know what was published of the old epochs, it publishes nothing of those.
"""

import math
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import accumulate

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.control.store import MAX_COMMIT_BYTES, Writes
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import Changes
from beamloop.ledger.indexing.indexing_watch import RemoteAge
from beamloop.ledger.judging.assessment import Shown
from beamloop.ledger.judging.assessor import Assessor, Extent, Finished
from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.ledger.ledger_state import UNKNOWN_AGE_S, LedgerState
from beamloop.ledger.publishing import reindexing, tag_results
from beamloop.ledger.publishing.published import (
    HEAD_KEY,
    RESULTS_PREFIX,
    WINDOWS_A_KEY,
    Head,
    decode_result,
    epoch_of,
    result_key,
)
from beamloop.ledger.publishing.published_high_water import (
    PROGRESS_KEY,
    Progress,
    PublishedHighWater,
    coverage,
    result_above,
)
from beamloop.ledger.publishing.result_log import has_the_counts
from beamloop.ledger.publishing.warnings import warnings_of
from beamloop.ledger.recovery.held_results import (
    HeldResults,
    as_published,
    near_misses_while_unread,
    pixels_while_unread,
    warnings_while_unread,
)
from beamloop.ledger.recovery.superseded import Superseded
from beamloop.model.clock_time import unix_time_of
from beamloop.model.results import (
    REMOTE_STALE_AFTER_S,
    STALE_AFTER_S,
    EdgeResult,
    Result,
    TagResult,
    Verdict,
    Window,
)
from beamloop.model.writer_times import WriterClock
from beamloop.net.epoch_store import Numbers
from beamloop.net.host import Host

MAX_EPOCHS_A_COMMIT = 6
OLDER_EPOCHS_FOR_S = 0.025  # Of one commit. The first of them is always worked out.
MAX_PAGES_A_COMMIT = 24
MAX_KEYS_A_COMMIT = 100
MAX_NEW_EPOCHS_A_COMMIT = 90
NEW_BYTES_A_COMMIT = MAX_COMMIT_BYTES // 4
MAX_BYTES_A_COMMIT = MAX_COMMIT_BYTES * 7 // 8  # The rest is for the lease, and for versions that grow.
LONG_EPOCH_WINDOWS = 600
UPHELD_AT_ONCE = 200  # Epochs. A few milliseconds.
# Versions follow on from the high-water mark. A lost store takes the high-water mark with it, but terms then jump by
# thousands.
VERSIONS_A_TERM = 10**6


class Publisher:
    def __init__(
        self,
        ledger_state: LedgerState,
        high_water: PublishedHighWater,
        saver: ResultSaver,
        address: str,
        host: Host,
    ) -> None:
        self._experiment, self._now = host.membership.experiment, host.now
        self._has_jet = ledger_state.instrument.delivery == "jet"
        self._ledger_state = ledger_state
        self._join = ledger_state.join
        self._judge = ledger_state.judge
        self._remote_age = RemoteAge(ledger_state.clock)
        self._high_water = high_water
        self._saver = saver
        self.held = HeldResults(ledger_state, high_water)
        self.assessor = Assessor(self._judge, self._join, high_water.result, self._now)
        self._upheld = Numbers()  # Epochs whose published calls the judge has taken over in this tenure.
        self._unchecked: list[int] = []  # Recent epochs that have not been made due in this tenure, in order.
        self._address, self._random = address, host.random
        self._clock = WriterClock(host.now, 0)
        self._version = self._term = 0
        self._old_before = self._old_version = 0  # As the predecessor left them in the head.
        self._stored_epoch = -1  # The store has a result for every epoch up to this one.
        self._warned: tuple[object, tuple[str, ...]] = None, ()
        self._due: dict[int, set[int]] = {}  # Epochs to look at again, with their pages of windows.

    def begin(self, term: int, head: Head | None) -> None:
        """Start of a tenure: anything may differ from what the store holds.

        Given the `head` of a store that has lost nothing, it leaves the older epochs to `uphold` and `check_older`.
        """
        self._stored_epoch = head.current.epoch if head else -1
        self._version, self._term = max(self._version, (term - 1) * VERSIONS_A_TERM), term
        self._old_before, self._old_version = (head.old_before, head.old_version) if head else (0, 0)
        self._clock = WriterClock(self._now, self._random.getrandbits(63))
        self.held.begin()
        self.assessor = Assessor(self._judge, self._join, self._high_water.result, self._now)
        self._upheld, self._unchecked = Numbers(), sorted(self._join.entries_by_epoch.recent)
        self._check_newest(UPHELD_AT_ONCE if head else len(self._unchecked))

    def check_older(self) -> bool:
        """Go on with what `begin` has left, unless much is due already. Returns whether any epoch is left."""
        if len(self._due) < UPHELD_AT_ONCE:
            self._check_newest(UPHELD_AT_ONCE)
        return bool(self._unchecked)

    def uphold(self, numbers: Iterable[int]) -> None:
        """Have the judge take over these epochs' published calls, if it has not in this tenure."""
        first_known = self._first_known()
        for number in numbers:
            if number >= first_known and number not in self._upheld and not self._join.is_unread(number):
                self._uphold(number)

    def is_due(self, number: int) -> bool:
        """Whether this epoch's result or windows are about to be worked out again, or saved as final."""
        is_unchecked = bool(self._unchecked) and number <= self._unchecked[-1]
        return (
            number in self._due or is_unchecked or self._saver.is_due(number) or self.assessor.is_due(number)
        )

    def _first_known(self) -> int:
        """Of the epochs before this one, more may have been published than this ledger can tell."""
        return self._old_before if self._ledger_state.lacks_saved_results() else 0

    def _check_newest(self, count: int) -> None:
        numbers, self._unchecked = self._unchecked[-count:], self._unchecked[:-count]
        self.uphold(numbers)
        for number in numbers:
            epoch_entries, pages = self._join.entries_by_epoch[number], self._due.setdefault(number, set())
            if epoch_entries.included or not self._join.is_unread(number):
                pages.update(range(self._page_of(max(0, epoch_entries.slice_count - 1)) + 1))

    def note_fold(self, changes: Changes) -> None:
        self.assessor.note(changes)
        self.note(changes)

    def note(self, changes: Changes) -> None:
        self.held.note(changes)
        for number, slices in changes.items():
            if number in self._judge.withheld:
                continue
            pages = self._due.setdefault(number, set())
            pages.update(map(self._page_of, slices))
            # The last window ends with its epoch.
            pages.add(self._page_of(max(0, self._join.entries_by_epoch[number].slice_count - 1)))

    def note_saved(self, results: list[Result]) -> None:
        """One that has waited only to be called final need not be worked out again."""
        for result in results:
            old = None if (number := result.epoch) in self._due else self._high_water.result(number)
            if old and _content(replace(old, state="final")) == _content(result):
                if old.state != "final":
                    self._high_water.raise_result(
                        replace(old, state="final", version=self._high_water.version + 1)
                    )
                self._note_windows(number)
            else:
                self.note({number: []})

    def _note_windows(self, number: int) -> None:
        if self._join.entries_by_epoch[number].epoch.superseded and (
            result := self._high_water.result(number)
        ):
            self._saver.note_windows(result)

    def covers_high_water(self) -> bool:
        """Whether this ledger's map has reached the one behind what was published."""
        entries_by_epoch, newest = (
            self._join.entries_by_epoch,
            self._high_water.result(self._high_water.newest_epoch),
        )
        if newest is None:
            return bool(entries_by_epoch)
        if newest.epoch >= len(entries_by_epoch):
            return False
        epoch_entries = entries_by_epoch[newest.epoch]
        return (
            epoch_entries.captured >= newest.edge.coverage.captured
            or epoch_entries.epoch.end_frame is not None
        )

    def prepare(self) -> Writes:
        """The next commit. Pass it to `committed` once the store has confirmed it."""
        high_water, entries_by_epoch = self._high_water, self._join.entries_by_epoch
        times = self._clock.times()  # Before any age is worked out.
        was_current, current = high_water.newest_epoch, self._advance()
        first_known = self._first_known()
        self.note({number: [] for number in self.held.released()})
        self._due.setdefault(current, set())
        if 0 <= was_current < current:  # Its result must cease to speak of the present.
            self._due.setdefault(was_current, set())
        budget = MAX_PAGES_A_COMMIT
        due = [it for it in self._due if first_known <= it <= current]
        due.sort(key=lambda it: (it in (current, was_current), it), reverse=True)  # Only one may be open.
        until = math.inf
        for number in due[:MAX_EPOCHS_A_COMMIT]:
            if self._now() > until:
                break
            if number not in (current, was_current):
                until = min(until, self._now() + OLDER_EPOCHS_FOR_S)
            self._raise_result(entries_by_epoch[number], is_current=number == current)
            pages = self._due[number]
            for page in sorted(pages, reverse=True)[:budget]:
                high_water.raise_windows(number, page, self._windows(entries_by_epoch[number], page))
                pages.remove(page)
                budget -= 1
            if not pages:
                del self._due[number]
                self._note_windows(number)
        current_key = result_key(current)
        new = {result_key(number) for number in range(self._stored_epoch + 1, current)}
        others = [
            key
            for key in reversed(high_water.unwritten)
            if key != current_key and epoch_of(key) >= first_known
        ]
        counted = self._ledger_state.reports.counted()
        progress = Progress(
            counted,
            self._join.expired,
            self._term,
            pixels_expired=self._join.pixels_expired,
            unproven=self._ledger_state.reports.unproven,
        )
        taken_bytes = 2 * len(high_water.values[current_key]) + len(msgspec.msgpack.encode(progress))
        keys = self._fitting(sorted(others, key=lambda key: key not in new), taken_bytes)
        for key in [*sorted(keys), current_key]:
            if key.startswith(RESULTS_PREFIX):
                high_water.raise_result(
                    newest := replace(decode_result(self._value(key)), version=self._next())
                )
        log = self._ledger_state.result_log
        obsolete = dict.fromkeys(high_water.obsolete()[: MAX_KEYS_A_COMMIT - len(keys)])
        old = max(log.old_before, self._old_before), max(log.old_version, self._old_version)
        head = {HEAD_KEY: msgspec.msgpack.encode(Head(newest.version, newest, self._address, *old, times))}
        shown = len(keys) == len(others) and not (
            self._due or self._unchecked or self._join.unread or self._join.waits_for_pages()
        )
        return (
            {key: self._value(key) for key in [*keys, current_key]}
            | head
            | obsolete
            | {PROGRESS_KEY: msgspec.msgpack.encode(replace(progress, shown=shown))}
        )

    def restore(self, superseded: Superseded) -> None:
        """Give the high-water mark the figures that an epoch shows while it is indexed again."""
        epoch_entries, shown, tags = superseded
        if old := self._high_water.result(epoch_entries.epoch.number):
            shown = shown._replace(hutch=old.hutch, verdict=old.verdict)
        new = self._composed(epoch_entries, epoch_entries.totals, old.edge.missing if old else 0, shown)
        new = replace(
            new,
            state="closed",
            tags=tag_results.counted(epoch_entries, tags),
            warnings=warnings_of(epoch_entries, has_jet=self._has_jet),
        )
        new = result_above(new, old)
        self._high_water.raise_result(replace(new, version=self._high_water.version + 1))
        for page in range(self._page_of(max(0, epoch_entries.slice_count - 1)) + 1):
            self._high_water.raise_windows(new.epoch, page, self._windows(epoch_entries, page))

    def renew(self, epoch_entries: EpochEntries) -> None:
        """A forgotten commit may have had any version and counts. So this result must be written before any head.

        An old final result whose counts still hold only gets a new version, and is left to `check_older`.
        """
        old = self._high_water.result(number := epoch_entries.epoch.number)
        if old and number < len(self._join.entries_by_epoch) - UPHELD_AT_ONCE and self._is_settled(old):
            new = old
            self._unchecked.append(number)
        else:
            new = self._result(epoch_entries, old)
            if not self._saver.may_show(new, old) and new.state == "final":
                new = replace(new, state="closed")
        self._high_water.raise_result(replace(new, version=self._next()))
        for page in self._due.pop(number, ()):
            self._high_water.raise_windows(number, page, self._windows(epoch_entries, page))

    def prepare_repair(self) -> Writes:
        """A commit without a head, of what the store has lost. The API waits for a new head, so these go first.

        It leaves the progress alone, so that a successor, too, knows that the store was restored.
        """
        keys = self._fitting(sorted(self._high_water.unwritten), 0)
        return {key: self._value(key) for key in keys}

    def committed(self, writes: Writes) -> None:
        if HEAD_KEY in writes:
            self._clock.note_landed(self._version)
        self._high_water.note_written(writes)

    def _value(self, key: str) -> bytes:
        return self._high_water.value(key) or b""

    def _is_settled(self, result: Result) -> bool:
        entries_by_epoch = self._join.entries_by_epoch
        same_indexing = result.indexing == reindexing.state_of(entries_by_epoch[result.epoch].epoch)
        return result.state == "final" and same_indexing and has_the_counts(result, entries_by_epoch)

    def _is_stored(self, number: int) -> bool:
        """Whether viewers can find a result of this epoch."""
        if (key := result_key(number)) in self._high_water.values:
            return key not in self._high_water.unwritten
        is_old = (
            number < len(self._join.entries_by_epoch) and number not in self._join.entries_by_epoch.recent
        )
        return is_old or bool(self._high_water.old_value(key))

    def _advance(self) -> int:
        """The epoch that the next commit makes the current one. The high-water mark gets a result for each before
        it.
        """
        high_water, entries_by_epoch, new_bytes = self._high_water, self._join.entries_by_epoch, 0
        while self._is_stored(self._stored_epoch + 1):
            self._stored_epoch += 1
        last = min(
            len(entries_by_epoch) - 1,
            max(self._stored_epoch + MAX_NEW_EPOCHS_A_COMMIT, high_water.newest_epoch),
        )
        for number in range(self._stored_epoch + 1, last):
            if new_bytes > NEW_BYTES_A_COMMIT and number >= high_water.newest_epoch:
                return number
            if not high_water.value(key := result_key(number)):
                self._raise_result(entries_by_epoch[number], is_current=False)
            new_bytes += len(high_water.values.get(key, b""))
        return last

    def _fitting(self, keys: list[str], taken_bytes: int) -> list[str]:
        """The first of them, as many as a commit has room for."""
        keys = keys[:MAX_KEYS_A_COMMIT]
        totals = accumulate(len(key) + len(self._value(key)) for key in keys)
        return keys[: sum(taken_bytes + total <= MAX_BYTES_A_COMMIT for total in totals)]

    def _uphold(self, number: int) -> None:
        self._upheld.add(number)
        if published := self._high_water.result(number):
            self._judge.uphold(published)

    def _next(self) -> int:
        self._version = max(self._version, self._high_water.version) + 1
        return self._version

    def _page_of(self, index: int) -> int:
        return index // (self._join.grid.window_slices * WINDOWS_A_KEY)

    def _raise_result(self, epoch_entries: EpochEntries, *, is_current: bool) -> None:
        old = self._high_water.result(epoch_entries.epoch.number)
        new = self._result(epoch_entries, old)
        if not self._saver.may_show(new, old):
            if old and old.indexing.version != new.indexing.version:
                new = self._result(epoch_entries, old, changes_over=False)
            new = replace(new, state="closed")
        if old and old.indexing.version != new.indexing.version:
            self._due[new.epoch].update(range(self._page_of(max(0, epoch_entries.slice_count - 1)) + 1))
        new = self._ledger_state.copy_places.shown_in(new, is_current=is_current)
        if is_current or old is None or _content(new) != _content(old):
            self._high_water.raise_result(replace(new, version=self._high_water.version + 1))

    def _result(
        self, epoch_entries: EpochEntries, old: Result | None, *, changes_over: bool = True
    ) -> Result:
        """Never below `old`."""
        new = self._newest(epoch_entries, old)
        if old and old.indexing.version != epoch_entries.epoch.indexing.version:
            ready = not self.held.holds(epoch_entries, old) and self._has_weighed(epoch_entries)
            new = reindexing.shown(new, old, epoch_entries, ready=ready and changes_over)
        return result_above(self._ledger_state.advice.added_to(new, epoch_entries, old), old)

    def _has_weighed(self, epoch_entries: EpochEntries) -> bool:
        """Whether it has figures of its newest indexing version. Once all hits are answered, those take in all."""
        review, totals = self._judge.review, epoch_entries.totals
        if review.is_superseded(epoch_entries) or not review.is_current(epoch_entries.epoch.number):
            return False
        last = self.assessor.last(epoch_entries)
        return last is not None and (last.extent >= Extent.WHOLE or totals["refined"] < totals["hits"])

    def _newest(self, epoch_entries: EpochEntries, old: Result | None) -> Result:
        """Under the epoch's newest indexing version."""
        if not self.held.holds(epoch_entries, old):
            return self._judged(epoch_entries, old)
        totals = self.held.totals(epoch_entries, old)
        missing = min(old.edge.missing, max(epoch_entries.captured - totals["included"], 0)) if old else 0
        new = self._composed(epoch_entries, totals, missing, as_published(epoch_entries, totals, old))
        edge = replace(
            new.edge,
            pixels=pixels_while_unread(epoch_entries, totals["hits"], old),
            near_misses=near_misses_while_unread(epoch_entries, old),
        )
        if new.state == "open" and not self._join.is_unread(new.epoch):
            # Records that are out of reach may stay so for long, and the current verdict must go on without them.
            judged = self._judged(epoch_entries, old)
            return replace(judged, edge=replace(edge, hit_rate=judged.edge.hit_rate))
        return replace(
            new,
            state="open" if new.state == "open" else "closed",
            edge=edge,
            warnings=warnings_while_unread(epoch_entries, old),
            best_epoch=old.best_epoch if old else None,
            tags=tag_results.counted(epoch_entries, old.tags if old else ()),
        )

    def _judged(self, epoch_entries: EpochEntries, old: Result | None) -> Result:
        number = epoch_entries.epoch.number
        if number not in self._upheld:
            self._uphold(number)
        totals, last = epoch_entries.totals, self.assessor.last(epoch_entries)
        alike = old if old and old.indexing.version == epoch_entries.epoch.indexing.version else None
        if last is None:
            shown = as_published(epoch_entries, totals, old)
            if not alike:  # No indexing version changes the hit rate.
                shown = self._judge.unassessed(epoch_entries)._replace(hit_rate=shown.hit_rate)
            last = Finished(shown, {}, 0, best_epoch=old.best_epoch if old else None)
        shown = last.shown
        if self._judge.review.is_superseded(epoch_entries):
            shown = shown._replace(verdict=Verdict())  # Its evidence is still that of an earlier version.
        elif old and self.held.stands(epoch_entries, old):
            shown = as_published(epoch_entries, totals, old)
        elif alike and shown.hutch is None and number < self._judge.first_recent:
            shown = shown._replace(hutch=alike.hutch)
        shown = shown._replace(hit_rate=self.assessor.hit_rate(epoch_entries, shown.hit_rate))
        new = self._composed(epoch_entries, totals, epoch_entries.missing, shown)
        if new.state == "final" and not (last.extent == Extent.FINAL or (alike and self._is_settled(alike))):
            new = replace(new, state="closed")
        if epoch_entries.epoch.tagging.names:
            figures = last.tags.get(new.indexer, alike.tags if alike and alike.indexer == new.indexer else ())
            new = replace(
                new, tags=tag_results.counted(epoch_entries, self._tag_figures(epoch_entries, figures, old))
            )
        new = replace(new, indexed_per_s=self._judge.indexed_rate(new))
        return replace(new, warnings=self._warnings(epoch_entries), best_epoch=last.best_epoch)

    def _tag_figures(
        self, epoch_entries: EpochEntries, figures: Sequence[TagResult], old: Result | None
    ) -> Sequence[TagResult]:
        if self._judge.review.is_superseded(epoch_entries):
            return tag_results.without_outcomes([replace(it, verdict=Verdict()) for it in figures])
        if old and self.held.stands(epoch_entries, old):
            return old.tags
        return figures if epoch_entries.epoch.has_cell else tag_results.without_outcomes(figures)

    def _composed(
        self, epoch_entries: EpochEntries, totals: dict[str, int], missing: int, shown: Shown
    ) -> Result:
        epoch = epoch_entries.epoch
        closed = epoch.end_frame is not None
        final = self._judge.is_final(epoch.number)
        age_s = (
            UNKNOWN_AGE_S if epoch.number in self._judge.withheld else self._ledger_state.age_s(epoch.number)
        )
        mark = self._ledger_state.map.watermark
        clock_time = partial(unix_time_of, epoch.frame_times, rate_hz=epoch_entries.rate_hz)
        hit_rate, remote, hutch, verdict, jet_steps = shown
        remote_age_s = self._remote_age.age_s(epoch_entries, age_s, self._ledger_state.folded_at)
        centre_stale = remote_age_s > REMOTE_STALE_AFTER_S
        stands_in = centre_stale and not closed and hutch and hutch.yield_ and not hutch.stale
        return Result(
            version=0,
            epoch=epoch.number,
            kind=epoch.kind,
            state="open" if not closed else "final" if final else "closed",
            setting=epoch.setting,
            run=epoch.run,
            first_frame=epoch.first_frame,
            end_frame=epoch.first_frame + epoch_entries.captured if closed else None,
            edge=EdgeResult(
                coverage(totals["included"], epoch_entries.captured, closed=epoch_entries.fixed),
                missing,
                age_s,
                age_s > STALE_AFTER_S,
                totals["hits"],
                hit_rate,
                totals["disputed"],
                epoch_entries.pixels,
                epoch_entries.near_misses,
            ),
            remote=replace(remote, age_s=remote_age_s, stale=centre_stale),
            hutch=hutch,
            indexer="hutch" if stands_in else verdict.indexer,
            verdict=verdict,
            jet_steps=tuple(
                replace(step, unix_s=clock_time(step.frame)) for step in jet_steps if self._has_jet
            ),
            leap=epoch_entries.sparse,
            cell=self._join.reader.unit_cell_of(epoch),
            geometry=reindexing.geometry_shown(epoch),
            indexing=reindexing.state_of(epoch),
            experiment=self._experiment,
            began_unix_s=clock_time(epoch.first_frame),
            frame_times=epoch.frame_times,
            rate_hz=epoch.rate_hz,
            cause=epoch.cause,
            readback=mark.readback if mark and not closed else {},
            targets=mark.targets if mark and not closed else {},
        )

    def _warnings(self, epoch_entries: EpochEntries) -> tuple[str, ...]:
        """An epoch's warnings.

        They take a pass over the whole epoch, so a long open one gets them once a window.
        """
        if epoch_entries.epoch.end_frame is not None or len(epoch_entries.notes) < LONG_EPOCH_WINDOWS:
            return warnings_of(epoch_entries, has_jet=self._has_jet)
        if self._warned[0] != (key := (epoch_entries.epoch, len(epoch_entries.notes))):
            self._warned = key, warnings_of(epoch_entries, has_jet=self._has_jet)
        return self._warned[1]

    def _windows(self, epoch_entries: EpochEntries, page: int) -> list[Window]:
        grid = epoch_entries.grid
        finished = epoch_entries.captured // grid.window_frames * grid.window_slices
        end = epoch_entries.slice_count if epoch_entries.fixed else finished
        first = page * WINDOWS_A_KEY * grid.window_slices
        end = min(end, first + WINDOWS_A_KEY * grid.window_slices)
        if end <= first or epoch_entries.sparse:
            return []
        slices, starts = epoch_entries.slices[first:end], np.arange(0, end - first, grid.window_slices)
        columns = [slices[name] for name in ("covered", "captured", "included", "hits", "refined", "indexed")]
        columns += slices["no_beam"], slices["no_jet"], slices["disputed"]
        sums = np.add.reduceat(np.stack(columns, axis=1), starts)
        windows = [
            Window(
                second,
                first_frame := epoch_entries.epoch.first_frame + second * grid.window_frames,
                first_frame + captured,
                coverage(included, captured, closed=True),
                coverage(sampled, captured, closed=True),
                hits,
                refined,
                indexed,
                dark + no_jet,
                disputed=disputed,
                no_jet=no_jet,
            )
            for second, (
                sampled,
                captured,
                included,
                hits,
                refined,
                indexed,
                dark,
                no_jet,
                disputed,
            ) in enumerate(sums.tolist(), page * WINDOWS_A_KEY)
        ]
        return (
            reindexing.windows_shown(windows, epoch_entries, self._high_water)
            if epoch_entries.epoch.superseded
            else windows
        )


def _content(result: Result) -> Result:
    edge, remote = (
        replace(result.edge, age_s=0.0, stale=False),
        replace(result.remote, age_s=0.0, stale=False),
    )
    return replace(result, version=0, edge=edge, remote=remote)
