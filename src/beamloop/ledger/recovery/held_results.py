"""Carries the published results of the epochs of which a ledger lacks records. No I/O.

It may be reading them again (see `catch_up`), or they may lie on edge nodes that do not answer.

Counts go on rising, because each window counts with the larger of what was published and what has been read. Windows do
not overlap, so the sum is never too high. Intervals and verdicts stay as they were published.
"""

import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import Changes
from beamloop.ledger.judging.assessment import Shown
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing.published import (
    WINDOWS_A_KEY,
    decode_result,
    decode_windows,
    result_key,
    windows_key,
)
from beamloop.ledger.publishing.published_high_water import PublishedHighWater, coverage
from beamloop.model.results import Interval, NearMisses, PixelCopies, RemoteResult, Result, Verdict

WARNING = (
    "history: the ledger is reading this epoch's records again. Until it is done, the counts may be too low, and the "
    "verdict, yield and resolution do not move."
)
_COUNTS = "included", "hits", "covered", "refined", "indexed", "disputed"
_LOWERED_BY_DISPUTES = np.isin(_COUNTS, ["hits", "refined", "indexed"])


class HeldResults:
    def __init__(self, ledger_state: LedgerState, high_water: PublishedHighWater) -> None:
        self._join, self._reports = ledger_state.join, ledger_state.reports
        self._short: set[int] = set()  # Epochs that are held for records which are out of reach.
        self._was_owed = False  # Some were, and their rows may still wait to be folded.
        self._high_water = high_water
        self._at_start: dict[str, bytes] = {}  # What was published when this tenure began.
        self._found_unread: dict[
            int, Result
        ] = {}  # What was published of closed epochs while they were unread.
        self._shortfalls: dict[int, _Shortfall] = {}

    def begin(self) -> None:
        """Start a tenure. A ledger that has read a final epoch before now may have judged it by newer rules."""
        self._shortfalls, self._at_start = {}, dict(self._high_water.values)
        for number in self._join.unread or ():
            if (old := self._high_water.result(number)) and old.end_frame is not None:
                self._found_unread[number] = old

    def note(self, changes: Changes) -> None:
        for number in changes.keys() & self._shortfalls.keys():
            is_of_use = self._join.is_unread(number) or self._awaits_records()
            if is_of_use and self._shortfalls[number].epoch_entries is self._join.entries_by_epoch[number]:
                self._shortfalls[number].update(changes[number])
            else:
                del self._shortfalls[number]

    def holds(self, epoch_entries: EpochEntries, old: Result | None) -> bool:
        """Whether the published result rests on records that this ledger has yet to read."""
        if self._join.is_unread(number := epoch_entries.epoch.number):
            return True
        if not (old and self._awaits_records()):
            return False
        against = old.verdict.against if old.end_frame is not None else None
        if is_short := self._is_short(number) or (against is not None and self._is_short(against)):
            self._short.add(number)
        return is_short

    def released(self) -> set[int]:
        """The epochs that were held for records which have since come, or are known to be lost."""
        recent = self._join.entries_by_epoch.recent  # The entries of other epochs must not stay in memory.
        self._shortfalls = {number: it for number, it in self._shortfalls.items() if number in recent}
        if self._awaits_records():
            return set()
        released, self._short = self._short, set()
        return released

    def lacks_frames_of(self, number: int) -> bool:
        return self._awaits_records() and "included" in self._lacking(number)

    def totals(self, epoch_entries: EpochEntries, old: Result | None) -> dict[str, int]:
        """The totals of an epoch that is held."""
        totals = epoch_entries.totals
        if old is None:
            return totals
        counts = _rising([totals[name] for name in _COUNTS])
        if totals["included"]:
            counts += self._shortfall(epoch_entries)
        if old.indexing.version != epoch_entries.epoch.indexing.version:
            counts[_COUNTS.index("indexed")] = old.remote.indexed + old.edge.disputed
        counts = np.maximum(counts, _rising(_counts_of(old)))
        counts = np.maximum(counts - counts[-1] * _LOWERED_BY_DISPUTES, 0)
        return totals | dict(zip(_COUNTS, counts.tolist(), strict=True))

    def stands(self, epoch_entries: EpochEntries, old: Result) -> bool:
        """Whether the published figures stay, by the epoch's entries and those of the one that it is compared with.

        They do if reading a closed epoch again has brought no news. A final one is never judged from fewer frames.
        """
        if old.indexing.version != epoch_entries.epoch.indexing.version:
            return False  # The log may have the new version's result already, which `old` is not.
        both = [old.epoch] if old.verdict.against is None else [old.epoch, old.verdict.against]
        if old.state == "final" and any(map(self._lacking, both)):
            return True
        return all(self._is_as_found(self._join.entries_by_epoch[number]) for number in both)

    def _awaits_records(self) -> bool:
        """Whether some published batches are out of reach, or have come since and are not yet counted."""
        self._was_owed = bool(self._reports.owed()) or (self._was_owed and self._join.waits_for_pages())
        return self._was_owed

    def _is_short(self, number: int) -> bool:
        return not self._join.is_unread(number) and bool(self._lacking(number))

    def _lacking(self, number: int) -> list[str]:
        """The windows are compared only while some published batch is absent, since that takes long."""
        epoch_entries = self._join.entries_by_epoch[number]
        may_lack = self._join.is_unread(number) or self._awaits_records() or self._reports.lost
        shortfall = self._shortfall(epoch_entries) if may_lack and epoch_entries.included else None
        return _lacking(epoch_entries, self._high_water.result(number), shortfall)

    def _shortfall(self, epoch_entries: EpochEntries) -> npt.NDArray[np.int64]:
        known = self._shortfalls.get(number := epoch_entries.epoch.number)
        if not known or known.epoch_entries is not epoch_entries:  # It may have been put away since.
            known = self._shortfalls[number] = _Shortfall(epoch_entries, self._high_water)
        return known.total

    def _is_as_found(self, epoch_entries: EpochEntries) -> bool:
        found = self._found_unread.get(number := epoch_entries.epoch.number)
        value = self._at_start.get(key := result_key(number))
        value = value or self._high_water.old_value(key)
        if value and (old := decode_result(value)).state == "final":
            found = old
        if found is None:
            return False
        own, counts = epoch_entries.totals, zip(_COUNTS, _counts_of(found), strict=True)
        same_version = found.indexing.version == epoch_entries.epoch.indexing.version
        return same_version and all(own[name] == n for name, n in counts if name != "covered")


def has_all_published(epoch_entries: EpochEntries, high_water: PublishedHighWater) -> bool:
    """Whether the epoch's entries hold all that its published result and windows count."""
    if (old := high_water.result(epoch_entries.epoch.number)) is None:
        return True
    return not (
        _lacking(epoch_entries, old, None)
        or _lacking(epoch_entries, old, _Shortfall(epoch_entries, high_water).total)
    )


def _lacking(
    epoch_entries: EpochEntries, old: Result | None, shortfall: npt.NDArray[np.int64] | None
) -> list[str]:
    """The totals that lie below those of `old`, or below its windows: newer frames can make up the sum."""
    if old is None:
        return []
    below = _rising(_counts_of(old)) > _rising([epoch_entries.totals[name] for name in _COUNTS])
    by_name = dict(zip(_COUNTS, below if shortfall is None else below | (shortfall > 0), strict=True))
    same_version = old.indexing.version == epoch_entries.epoch.indexing.version
    return [name for name in ["included", "disputed", *["refined"] * same_version] if by_name[name]]


def as_published(epoch_entries: EpochEntries, totals: dict[str, int], old: Result | None) -> Shown:
    """The old figures with these counts."""
    remote = RemoteResult(
        coverage(totals["covered"], epoch_entries.captured, closed=epoch_entries.fixed),
        totals["refined"],
        0,
        totals["hits"] - totals["refined"],
        totals["indexed"],
        old.remote.index_rate if old else None,
        old.remote.yield_ if old else None,
        old.remote.resolution_a if old else None,
    )
    if old is None:
        return Shown(None, remote, None, Verdict(), ())
    return Shown(_hit_rate(totals, old), remote, old.hutch, old.verdict, old.jet_steps)


def pixels_while_unread(epoch_entries: EpochEntries, hits: int, old: Result | None) -> PixelCopies:
    """The published counts. Further hits are pending, unless every hit that has been read has its pixels."""
    pixels, more = (old.edge.pixels, max(hits - old.edge.hits, 0)) if old else (PixelCopies(), hits)
    if epoch_entries.totals["without_pixels"]:
        return replace(pixels, pending=pixels.pending + more)
    return replace(pixels, two=pixels.two + more)


def near_misses_while_unread(epoch_entries: EpochEntries, old: Result | None) -> NearMisses:
    """The published counts, until more than those have been read."""
    published = (old.edge.near_misses if old else None) or NearMisses()
    return max(published, epoch_entries.near_misses, key=lambda it: it.kept + it.not_kept)


def warnings_while_unread(epoch_entries: EpochEntries, old: Result | None) -> tuple[str, ...]:
    if old and old.end_frame is not None:
        return old.warnings
    return tuple(dict.fromkeys([*(old.warnings if old else epoch_entries.epoch.warnings), WARNING]))


def _hit_rate(totals: dict[str, int], old: Result) -> Interval | None:
    """A held result's hit rate, brought up to these totals.

    It is a mean over the epoch, so it follows the counts. Its limits keep their ratios to it.
    """
    rate, included, hits = old.edge.hit_rate, old.edge.coverage.included, old.edge.hits
    if rate is None or not hits or totals["included"] < included:
        return rate
    if (included, hits) == (totals["included"], totals["hits"]):
        return rate
    factor = totals["hits"] / totals["included"] / (hits / included)
    return replace(rate, **{name: min(rate[name] * factor, 1.0) for name in ("value", "low", "high")})


def _counts_of(result: Result) -> tuple[int, ...]:
    edge, remote = result.edge, result.remote
    return (
        edge.coverage.included,
        edge.hits,
        remote.coverage.included,
        remote.hits_refined,
        remote.indexed,
        edge.disputed,
    )


def _rising(counts: npt.ArrayLike) -> npt.NDArray[np.int64]:
    """Rows of `_COUNTS`, with the disputed numbers added to those that a dispute lowers. No record lowers these."""
    counts = np.asarray(counts, np.int64)
    return np.asarray(counts + counts[..., -1:] * _LOWERED_BY_DISPUTES)


class _Shortfall:
    """How far an epoch's counts lie below those of its published windows."""

    def __init__(self, epoch_entries: EpochEntries, high_water: PublishedHighWater) -> None:
        self.epoch_entries, version = epoch_entries, epoch_entries.epoch.indexing.version
        self._published = np.zeros((len(epoch_entries.notes), len(_COUNTS)), np.int64)
        for page in range(0 if epoch_entries.sparse else -(-len(epoch_entries.notes) // WINDOWS_A_KEY)):
            if value := high_water.value(windows_key(epoch_entries.epoch.number, page)):
                windows = [it for it in decode_windows(value) if it.second < len(epoch_entries.notes)]
                self._published[page * WINDOWS_A_KEY :][: len(windows)] = np.reshape(
                    [
                        (
                            it.edge.included,
                            it.hits,
                            it.remote.included,
                            it.hits_refined,
                            it.indexed * (it.indexing_version == version),
                            it.disputed,
                        )
                        for it in windows
                    ],
                    (-1, len(_COUNTS)),
                )
        self._lacking = np.zeros_like(self._published)
        self.total = np.zeros(len(_COUNTS), np.int64)
        self._recount(np.arange(len(self._published)))

    def update(self, slices: list[int]) -> None:
        windows = np.unique(np.array(slices, np.int64) // self.epoch_entries.grid.window_slices)
        self._recount(windows[windows < len(self._published)])

    def _recount(self, windows: npt.NDArray[np.int64]) -> None:
        slices, width = self.epoch_entries.slices, self.epoch_entries.grid.window_slices
        indices = windows[:, None] * width + np.arange(width)
        begun = indices < len(slices)
        own = np.stack([(slices[name][indices * begun] * begun).sum(axis=1) for name in _COUNTS], axis=1)
        lacking = np.maximum(_rising(self._published[windows] - own), 0)
        self.total += (lacking - self._lacking[windows]).sum(axis=0)
        self._lacking[windows] = lacking
