"""The most that any ledger is known to have published. Nothing less is ever published again.

A successor normally holds every batch that its predecessor counted, and then the high-water mark changes nothing. It
matters when records were lost beyond the promise, and when the store steps back. A frame once included stays included,
so the larger count is still a true one. Only a dispute takes a hit back, so `hits + disputed` never falls.

`Standing` lists the counts that never fall. Every comparison of two results goes by it, and `merged` joins them.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from functools import reduce
from operator import ge
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from beamloop.control.store import Update, Writes
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.strays import Strays
from beamloop.ledger.ingest.two_copy_quorum import Unproven
from beamloop.ledger.publishing.published import (
    HEAD_KEY,
    RESULTS_PREFIX,
    decode_result,
    decode_windows,
    result_key,
    windows_key,
)
from beamloop.ledger.publishing.tag_results import tags_above
from beamloop.ledger.publishing.warnings import lost_warning, with_pixels_lost
from beamloop.model.results import Coverage, PixelCopies, Result, Window
from beamloop.storage.batchset import BatchSet

PROGRESS_KEY = "ledger/progress"
_BEFORE_ALL = Place(-1, 0)
_COUNTS_OF_A_WINDOW = "hits", "hits_refined", "indexed", "lost_frames", "no_jet"
KEYS_AT_ONCE = 40  # Looking them up in the log takes about two milliseconds.


class Progress(msgspec.Struct, frozen=True):
    """What a successor must have before it publishes. Committed with every result."""

    counted: BatchSet
    expired: Place
    term: int = 0  # Of the ledger that wrote it.
    strays: Strays | None = None  # Only in a checkpoint: what `counted` holds that is in no epoch.
    shown: bool = True  # The stored results and windows hold all of `counted` that lay below the watermark.
    pixels_expired: Place = _BEFORE_ALL
    unproven: Unproven = msgspec.field(default_factory=Unproven)


def progress_in(entries: Mapping[str, bytes]) -> Progress | None:
    return msgspec.msgpack.decode(entries[PROGRESS_KEY], type=Progress) if PROGRESS_KEY in entries else None


def coverage(included: int, captured: int, *, closed: bool) -> Coverage:
    fraction = (included / captured if captured else 1.0) if closed else None
    return Coverage(included, captured, fraction)


def _higher(new: Coverage, old: Coverage) -> Coverage:
    closed = new.fraction is not None or old.fraction is not None
    return coverage(max(new.included, old.included), max(new.captured, old.captured), closed=closed)


def result_above(new: Result, old: Result | None) -> Result:
    return tags_above(_counts_above(new, old) if old else new, old)


def after_disputes(result: Result, disputed: int) -> Result:
    """The least that the result can count once so many numbers are disputed: each new one may have been a hit."""
    edge, remote, more = result.edge, result.remote, disputed - result.edge.disputed
    if more <= 0:
        return result
    hits, refined, indexed = (max(it - more, 0) for it in (edge.hits, remote.hits_refined, remote.indexed))
    return replace(
        result,
        edge=replace(edge, hits=hits, disputed=disputed, pixels=_pixels_of(hits, edge.pixels)),
        remote=replace(
            remote, hits_refined=refined, hits_pending=0, hits_shed=hits - refined, indexed=indexed
        ),
    )


def _pixels_of(hits: int, counted: PixelCopies) -> PixelCopies:
    """These counts, made to add up to `hits`. Hits beyond them have vanished with their records, so they are lost."""
    two = min(counted.two, hits)
    one = min(counted.one, hits - two)
    pending = min(counted.pending, hits - two - one)
    return PixelCopies(two, one, pending, hits - two - one - pending)


def _window_after_disputes(window: Window, disputed: int) -> Window:
    if (more := disputed - window.disputed) <= 0:
        return window
    counts = {name: max(window[name] - more, 0) for name in _COUNTS_OF_A_WINDOW}
    return replace(window, disputed=disputed, **counts)


def _counts_above(new: Result, old: Result) -> Result:
    old = after_disputes(old, new.edge.disputed)
    if new.state != "final":
        new = after_disputes(new, old.edge.disputed)
    edge = replace(new.edge, coverage=_higher(new.edge.coverage, old.edge.coverage))
    vanished = edge.coverage.included - new.edge.coverage.included
    if vanished or new.state != "final":
        missing = min(edge.missing, edge.coverage.captured - edge.coverage.included)
        edge = replace(edge, hits=max(edge.hits, old.edge.hits), missing=missing)
    # Hits that have vanished end as failures, as they do on a ledger that saw them go.
    same_version = new.indexing.version == old.indexing.version
    all_answered = new.state == "final" and new.indexing.has_cell
    refined = edge.hits if all_answered else max(new.remote.hits_refined, old.remote.hits_refined)
    pending = min(new.remote.hits_pending, edge.hits - refined)
    remote = replace(
        new.remote,
        coverage=_higher(new.remote.coverage, old.remote.coverage),
        hits_refined=refined,
        hits_pending=pending,
        hits_shed=edge.hits - refined - pending,
        indexed=min(refined, max(new.remote.indexed, old.remote.indexed * same_version)),
    )
    warnings = (*new.warnings, lost_warning(vanished)) if vanished and new.edge.missing else new.warnings
    # An expiry record that is gone is made again in a moment.
    done = old.state == "final" and edge.coverage == old.edge.coverage
    done &= edge.hits == refined or not new.indexing.has_cell
    # An epoch that a release before 0.3 opened gets an indexer's name without a new version.
    done &= replace(new.indexing, indexer=old.indexing.indexer, options=old.indexing.options) == old.indexing
    state = "final" if done and edge.missing == old.edge.missing else new.state
    pixels = edge.pixels
    if state == "final" and pixels.pending:  # They were saved once, so no sender holds them any more.
        warnings = with_pixels_lost(warnings, pixels.pending + pixels.lost)
        pixels = replace(pixels, pending=0)
    elif state != "final":  # Hits that only another ledger has counted may yet be read.
        pixels = replace(pixels, pending=pixels.pending + edge.hits - new.edge.hits)
    edge = replace(edge, pixels=_pixels_of(edge.hits, pixels))
    return replace(new, state=state, edge=edge, remote=remote, warnings=warnings)


class Standing(NamedTuple):
    """How far an epoch's result has got. Of two, the later has the higher standing.

    Versions do not tell. A deposed ledger goes on numbering results that it never publishes, beside its successor's.
    """

    indexing_version: int
    captured: int
    has_ended: bool
    included: int
    disputed: int
    covered: int  # By the compute centre.
    next_indexing_version: int
    is_final: bool
    hits: int  # These three include the disputed numbers. A final result may correct them.
    refined: int
    indexed: int  # Only a new indexing version may have fewer.

    @classmethod
    def of(cls, result: Result) -> "Standing":
        edge, remote, indexing = result.edge, result.remote, result.indexing
        return cls(
            indexing.version,
            edge.coverage.captured,
            result.state != "open",
            edge.coverage.included,
            edge.disputed,
            remote.coverage.included,
            indexing.next_version or indexing.version,
            result.state == "final",
            *(count + edge.disputed for count in (edge.hits, remote.hits_refined, remote.indexed)),
        )

    @property
    def frames(self) -> tuple[int, ...]:
        """The counts that nothing corrects."""
        return self[: self._fields.index("next_indexing_version")]

    def covers(self, other: "Standing") -> bool:
        """Whether no count would fall, if this followed the other."""
        has_the_indexed = self.indexed >= other.indexed or self.indexing_version > other.indexing_version
        has_the_hits = self.hits >= other.hits and self.refined >= other.refined and has_the_indexed
        return all(map(ge, self.frames, other.frames)) and (self.is_final or has_the_hits)


def furthest(values: Iterable[bytes]) -> bytes:
    """The furthest of some results of one epoch, whatever their order.

    If it covers the others, it is kept byte for byte, since it may have fields of a later build. Otherwise it gets
    their higher counts, and is not final.
    """

    def order(value: bytes) -> tuple[Standing, int, bytes]:
        standing = Standing.of(result := results[value])
        corrected = standing._replace(hits=0, refined=0, indexed=0) if standing.is_final else standing
        return corrected, result.version, value

    results = {value: decode_result(value) for value in values}
    first, *others = sorted(results, key=order, reverse=True)
    best = results[first]
    if all(Standing.of(best).covers(Standing.of(results[value])) for value in others):
        return first

    def above(result: Result, value: bytes) -> Result:
        return replace(result_above(result, results[value]), state=state)

    state = "open" if best.state == "open" else "closed"
    raised = reduce(above, others, replace(best, state=state))
    return msgspec.msgpack.encode(replace(raised, version=max(it.version for it in results.values())))


def windows_above(new: list[Window], old: list[Window]) -> list[Window]:
    pairs = (
        (_window_after_disputes(a, b.disputed), _window_after_disputes(b, a.disputed))
        for a, b in zip(new, old, strict=False)
    )
    both = [
        a
        if a == b
        else replace(
            a,
            end_frame=max(a.end_frame, b.end_frame),
            edge=_higher(a.edge, b.edge),
            remote=_higher(a.remote, b.remote),
            hits=max(a.hits, b.hits),
            hits_refined=max(a.hits_refined, b.hits_refined),
            indexed=max((it.indexing_version, it.indexed) for it in (a, b))[1],
            indexing_version=max(a.indexing_version, b.indexing_version),
            lost_frames=max(a.lost_frames, b.lost_frames),
            no_jet=max(a.no_jet, b.no_jet),
        )
        for a, b in pairs
    ]
    return both + new[len(both) :] + old[len(both) :]


def merged(key: str, known: bytes | None, heard: bytes) -> bytes:
    """The join of two values of a key, from the store or from the log. Their order is of no account."""
    if known is None or known == heard:
        return heard
    if key.startswith(RESULTS_PREFIX):
        return furthest((known, heard))
    return msgspec.msgpack.encode(windows_above(decode_windows(heard), decode_windows(known)))


class PublishedHighWater:
    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}  # Results and windows by key, unless `old_value` has as much.
        self.old_value: Callable[[str], bytes | None] = lambda key: None  # See `ResultLog`.
        self._in_store: set[str] = set()  # The keys that the store may hold.
        self.unwritten: dict[str, None] = {}  # Keys for which the store may hold less.
        self.progress = Progress(BatchSet(), _BEFORE_ALL)
        self.version = 0
        self.newest_epoch = -1

    def hear(self, update: Update) -> None:
        """Take in what the store holds."""
        if update.whole:
            self._in_store = set()
        for key, value in update.entries.items():
            if key == HEAD_KEY:
                continue
            if value is None:
                self._in_store.discard(key)
                continue
            if key == PROGRESS_KEY:
                heard = msgspec.msgpack.decode(value, type=Progress)
                if update.whole or heard.term != self.progress.term:
                    heard.counted.update(self.progress.counted)
                self.progress = heard
            else:
                self._in_store.add(key)
                if self._take(key, value) and self.values[key] != value:
                    self.unwritten[key] = None
        if update.whole:
            behind = (key for key, value in self.values.items() if update.entries.get(key) != value)
            self.unwritten = dict.fromkeys(behind)

    def restore(self, entries: Mapping[str, bytes]) -> None:
        """Take in what the log has, and what the store may have lost."""
        self.unwritten |= {key: None for key, value in entries.items() if self._take(key, value)}

    def value(self, key: str) -> bytes | None:
        """A standby that was cut off from the store may hold less than the log."""
        own, old = self.values.get(key), self.old_value(key)
        return merged(key, old, own) if own else old

    def result(self, epoch: int) -> Result | None:
        value = self.value(result_key(epoch))
        return decode_result(value) if value else None

    def raise_result(self, result: Result) -> None:
        """It must have come from `result_above`, and have a higher version."""
        self._keep(key := result_key(result.epoch), msgspec.msgpack.encode(result))
        self.unwritten[key] = None

    def raise_windows(self, epoch: int, page: int, windows: list[Window]) -> None:
        if windows and self._take(key := windows_key(epoch, page), msgspec.msgpack.encode(windows)):
            self.unwritten[key] = None

    async def forget_old(self, may_leave: Callable[[str], bool]) -> None:
        """Drop those of these keys of which `old_value` has as much."""
        for place, key in enumerate([key for key in self.values if may_leave(key)], 1):
            if place % KEYS_AT_ONCE == 0:
                await asyncio.sleep(0)
            value, old = self.values.get(key), self.old_value(key)
            if value and old and may_leave(key) and merged(key, old, value) == old:
                del self.values[key]
                self.unwritten.pop(key, None)

    def has_left_the_store(self, key: str) -> bool:
        return key not in self._in_store

    def obsolete(self) -> list[str]:
        """The keys that the store need hold no longer."""
        return sorted(self._in_store.difference(self.values))

    def note_written(self, writes: Writes) -> None:
        for key, value in writes.items():
            if value is None:
                self._in_store.discard(key)
            elif key in self.unwritten and self.value(key) == value:
                self.unwritten.pop(key, None)

    def _take(self, key: str, heard: bytes) -> bool:
        """Returns whether it was news."""
        if (value := merged(key, known := self.value(key), heard)) == known:
            return False
        self._keep(key, value)
        return True

    def _keep(self, key: str, value: bytes) -> None:
        self.values[key] = value
        if key.startswith(RESULTS_PREFIX):
            self.version = max(self.version, (result := decode_result(value)).version)
            self.newest_epoch = max(self.newest_epoch, result.epoch)
