"""The control log's entries, and the one history that they make. Pure.

An agent has one entry under way at a time. It proves its office before its first entry, which precedes its first
watermark. So only a term's last entry can be one that was never committed, and the next term's first entry then has
the same sequence number and replaces it.

Each opening of the store fences off all earlier agents, and goes on from the control log as it then is. Entries beyond
that point which turn up later, as from the archive after the hutch was restored, are of another past and stay apart.
So are whole openings between it and the one that it follows.
"""

import math
from collections.abc import Iterable, Iterator
from copy import copy
from itertools import groupby, pairwise
from typing import NamedTuple

import msgspec

from beamloop.config.members import MemberList
from beamloop.control.epoch_map import EPOCH_PREFIX, WATERMARK_KEY, highest_version_in
from beamloop.control.lease import restored_between
from beamloop.control.log.forgotten import Forgotten, Place
from beamloop.control.log.watermarks import Follows, Marked, latest, newest
from beamloop.control.old_records.epochs import steady_dates
from beamloop.errors import Corrupt, Unreachable
from beamloop.model.epochs import Watermark
from beamloop.storage.batchset import BatchSet

SEQUENCE_KEY = "agent/sequence"  # Of the newest entry that the store holds.
OPENED_KEY = "agent/opened"  # `Entry.opened`, for the terms of this opening.
FOLLOWS_KEY = "agent/follows"  # The newest earlier opening that this one knew of.
APPLIED_KEY = "agent/applied"  # The `place` of the last entry that an opening has written to the store.
HIGHEST_USED_RUN_KEY = "agent/run-floor"  # New runs lie above it.
COMPARED_KEY = "agent/compared"  # The highest used run of the last start that read all that the archive had.

MEMBERS_KEY = "members"


class Entry(msgspec.Struct, frozen=True, tag="entry-1"):
    """With `sequence` 0 it is no change, but a note: of a used-up term or run, the watermark or the members."""

    term: int
    first: (
        int  # The sequence number of the term's first entry. In a note, that of the entry which it follows.
    )
    sequence: int  # Counts from 1, through all terms.
    writes: dict[str, bytes]
    # Orders the openings of the store: by the wall clock in ms, yet above every known one. Two pasts may share terms.
    opened: int = 0
    unix_s: float = 0.0

    @property
    def place(self) -> Place:
        return self.opened, self.term, self.sequence or self.first

    @property
    def may_be_forgotten(self) -> bool:
        """Whether it says nothing that holds for every past."""
        return self.writes.keys().isdisjoint((FOLLOWS_KEY, APPLIED_KEY, MEMBERS_KEY, HIGHEST_USED_RUN_KEY))


class NeedsWholeLog(Unreachable):
    """The answer depends on entries that have been forgotten."""


class _Chain(NamedTuple):
    entries: dict[int, Entry]  # By sequence number.
    set_apart: int


class ControlLogContents:
    """What has been read from the control log, in any order and any number of times."""

    def __init__(self, forgotten: Forgotten | None = None) -> None:
        self.forgotten = forgotten = forgotten or Forgotten()
        self._has_old_news = False  # Something has turned up that would have changed what is forgotten.
        self._kept: dict[Follows | None, Marked] = {}  # By the edge nodes.
        self.highest_term, self.last_opened = forgotten.highest_term, 0
        self.began_s = forgotten.earliest_s  # The earliest Unix time that any past has noted.
        self.highest_used_runs: dict[int, float] = {}  # Of every past, with the Unix time of each leap, or 0.

        self.members = MemberList()  # Of every past.
        self.has_entries = False  # Of any past.
        self._set_apart: int | None = None
        self._entries: dict[Place, Entry] = {}
        self._follows = dict(forgotten.follows)  # By opening.
        self._applied = set(forgotten.applied)
        self._marks: dict[Place, Watermark | None] = {}  # By the entry that they follow.

    @property
    def watermark(self) -> Watermark | None:
        """One holds only if no boundary below it is missing. So a noted one does only behind the last entry."""
        chain = self._chain().entries
        kept = latest(it for it in self._kept.values() if self._is_in_history(it, chain))
        return newest(kept.watermark, self._marks.get(chain[max(chain)].place) if chain else None)

    @property
    def kept(self) -> Marked:
        """The newest that an edge node keeps, whether it holds or not."""
        return latest(self._kept.values())

    @property
    def committed_beat(self) -> int:
        """The store is known to have held a watermark with this beat."""
        return self.kept.committed_beat

    @property
    def has_forgotten(self) -> bool:
        """Whether an edge node has seen entries that the control log no longer has, as after a backup was put back."""
        return not self._is_in_history(self.kept, self._chain().entries)

    @property
    def has_last_kept_entry(self) -> bool:
        """Whether the very entry that the newest kept watermark follows has been read."""
        follows = self.kept.follows
        return follows is not None and (follows.opened, follows.term, follows.sequence) in self._entries

    @property
    def last(self) -> Entry | None:
        entries = self._chain().entries
        return entries[max(entries)] if entries else None

    @property
    def set_apart(self) -> int:
        """How many committed changes are of another past."""
        if self._set_apart is None:
            self._set_apart = self._chain().set_apart
        return self.forgotten.set_apart + self._set_apart

    @property
    def highest_version_apart(self) -> int:
        """The highest indexing version that another past has used."""
        ours = {entry.place for entry in self._chain().entries.values()}
        apart = (entry for place, entry in self._entries.items() if place not in ours)
        return max(
            [self.forgotten.highest_version_apart, *(highest_version_in(entry.writes) for entry in apart)]
        )

    @property
    def needs_whole_log(self) -> bool:
        """Whether the summary of the forgotten entries may be wrong. Ask once the edge nodes have been read."""
        if not (base := self.forgotten.base)[2]:
            return False
        oldest = self._chain().entries.get(base[2])
        return self._has_old_news or oldest is None or oldest.place != base

    def without_entries_before(self, sequence: int, batches: dict[Place, BatchSet]) -> "ControlLogContents":
        """A copy that has forgotten them, or itself if it cannot yet. `batches` are those of the entries, by place."""
        chain, rest = self._chain().entries, copy(self)
        if sequence not in chain or self.needs_whole_log:
            return self
        base = chain[sequence].place
        rest._entries = {place: entry for place, entry in self._entries.items() if place >= base}
        rest._marks = {place: mark for place, mark in self._marks.items() if place >= base}
        rest._kept = {
            follows: kept for follows, kept in self._kept.items() if follows and follows.sequence >= sequence
        }
        rest.hear(self.kept)
        remaining = rest._chain()
        if remaining.entries != {number: entry for number, entry in chain.items() if number >= sequence}:
            return self  # Which of the later entries count depends on the earlier ones.
        places = sorted(self.forgotten.terms | (self._entries.keys() - rest._entries.keys()))
        rest._set_apart = remaining.set_apart
        rest.forgotten = Forgotten(
            base,
            frozenset({place[:2]: place for place in places}.values()),
            self.set_apart - remaining.set_apart,
            self.highest_version_apart,
            self.highest_term,
            None if self.began_s == math.inf else self.began_s,
            dict(self._follows),
            frozenset(self._applied),
            BatchSet.union(
                [self.forgotten.batches, *(its for place, its in batches.items() if place < base)]
            ),
        )
        return rest

    def hear(self, kept: Marked) -> None:
        self._kept[kept.follows] = latest([self._kept.get(kept.follows, kept), kept])

    def add(self, entry: Entry) -> None:
        openings = dict(self._follows), len(self._applied)
        if entry.opened != self.last_opened:
            self._set_apart = None
        if follows := entry.writes.get(FOLLOWS_KEY):
            self._follows[entry.opened] = max(int(follows), self._follows.get(entry.opened, 0))
            self._set_apart = None
        if applied := entry.writes.get(APPLIED_KEY):
            self._applied.add(msgspec.json.decode(applied, type=tuple[int, int, int]))
            self._set_apart = None
        if members := entry.writes.get(MEMBERS_KEY):
            self.members = self.members.merged(msgspec.json.decode(members, type=MemberList).entries)
        self.highest_term = max(self.highest_term, entry.term)
        self.last_opened = max(self.last_opened, entry.opened)
        self.began_s = min([self.began_s, *_dates_in(entry)])
        if used_up_to := int(entry.writes.get(HIGHEST_USED_RUN_KEY, 0)):
            self.highest_used_runs[used_up_to] = self.highest_used_runs.get(used_up_to) or entry.unix_s
        if entry.place < self.forgotten.base:
            is_unknown = entry.sequence > 0 and not self.forgotten.includes(entry.place)
            is_of_an_earlier_opening = entry.opened < self.forgotten.base[0]
            reorders = is_of_an_earlier_opening and openings != (self._follows, len(self._applied))
            self._has_old_news |= is_unknown or reorders
        elif entry.sequence:
            self._entries[entry.place], self.has_entries = entry, True
        elif mark := entry.writes.get(WATERMARK_KEY):
            self._marks[entry.place] = newest(
                self._marks.get(entry.place), msgspec.json.decode(mark, type=Watermark)
            )

    def after(self, sequence: int) -> list[Entry]:
        """The entries that a store which has reached `sequence` lacks, in order."""
        chain = self._chain_from(sequence)
        wanted = range(sequence + 1, max(chain, default=0) + 1)
        if lost := [number for number in wanted if number not in chain]:
            raise Corrupt(
                f"{len(lost)} changes to the epoch map are in neither the control store nor the edge nodes that "
                "answer. Start every edge node and the archive. If none has them, begin a new experiment."
            )
        return [chain[number] for number in wanted]

    def gap_after(self, sequence: int) -> int | None:
        """The number of the first entry beyond `sequence` that is missing though a later one is there."""
        chain = self._chain_from(sequence)
        return next((it for it in range(sequence + 1, max(chain, default=0)) if it not in chain), None)

    def before_gap(self, sequence: int) -> "ControlLogContents":
        """As if the entries beyond that gap had yet to turn up. Unchanged if the one before it is missing too."""
        chain, gap = self._chain().entries, self.gap_after(sequence)
        if gap is None or (gap > 1 and gap - 1 not in chain):
            return self
        earlier, end = copy(self), chain[gap - 1].place if gap > 1 else (0, 0, 0)
        earlier._entries = {place: entry for place, entry in self._entries.items() if place <= end}
        earlier._set_apart = None
        return earlier

    def earlier_openings(self) -> Iterator["ControlLogContents"]:
        """The entries as they stood at the end of each opening but the last. The newest comes first."""
        for opened in sorted({place[0] for place in self._entries} - {self.last_opened}, reverse=True):
            earlier = copy(self)
            earlier._entries = {place: entry for place, entry in self._entries.items() if place[0] <= opened}
            earlier._follows = {it: follows for it, follows in self._follows.items() if it <= opened}
            earlier.last_opened, earlier._set_apart = opened, None
            yield earlier

    def require_own_past(self, sequence: int, opened: int) -> None:
        """Of a store that has reached `sequence` in the opening `opened`. Later entries would not fit another's."""
        held = (entry for number, entry in self._chain_from(sequence).items() if number <= sequence)
        if any(entry.opened > opened for entry in held):
            raise Corrupt(
                "Its folders are of a past that was set apart when the hutch was started from an older copy. Put "
                "back the folders that ran last, or begin a new experiment."
            )

    def noted_after(self, sequence: int) -> tuple[list[Entry], Watermark | None]:
        """As `after`, up to the newest noted watermark, and that. Later entries may be missing, to no harm."""
        chain = self._chain().entries
        last = max((number for number, entry in chain.items() if entry.place in self._marks), default=0)
        if not last or last < sequence:
            return [], None
        return self.after(sequence)[: last - sequence], self._marks[chain[last].place]

    def _chain_from(self, sequence: int) -> dict[int, Entry]:
        """For a question about a store that has reached `sequence`."""
        if sequence < self.forgotten.base[2] or self.needs_whole_log:
            raise NeedsWholeLog(
                "It lacks old changes, so the edge nodes' whole record of them is being read."
            )
        return self._chain().entries

    def _is_in_history(self, kept: Marked, chain: dict[int, Entry]) -> bool:
        """Whether the entry before this watermark is part of that history."""
        if not (follows := kept.follows):
            return True
        if entry := chain.get(max(follows.sequence, self.forgotten.base[2])):
            return entry.opened <= follows.opened
        return follows.sequence <= max(chain, default=0)

    def _chain(self) -> _Chain:
        chain: dict[int, Entry] = {}
        passed_over, last = self._passed_over(), 0
        set_apart = sum(entry.opened in passed_over for entry in self._entries.values())
        for term in self._terms(entry for entry in self._entries.values() if entry.opened not in passed_over):
            first = term[0].first
            if (
                first in chain
                and chain[first].place in self._applied
                and chain[first].opened == term[0].opened
            ):
                set_apart += len(term) - 1
                continue  # It would replace an entry that the next opening has built on.
            if first < last and _same_opening(chain[last], term[0]):
                continue  # It would undo more than one entry, so it was begun on a store that had lost some.
            # Only a committed entry is followed by a note. Without one, the last may never have been.
            set_apart += max(0, last - first + (last in chain and chain[last].place in self._marks))
            for number in range(first, last + 1):
                chain.pop(number, None)
            chain |= {entry.sequence: entry for entry in term}
            last = term[-1].sequence
        return _Chain(chain, set_apart)

    def _passed_over(self) -> set[int]:
        """The openings that a later one did not know of."""
        passed_over, follows = set[int](), self.last_opened
        for opened in sorted({place[0] for place in self._entries} | self._follows.keys(), reverse=True):
            if opened > follows:
                passed_over.add(opened)
            else:
                follows = self._follows.get(opened, opened)
        return passed_over

    @staticmethod
    def _terms(entries: Iterable[Entry]) -> list[list[Entry]]:
        """In order, less any whose only entry came after its successor's first, which release 0.3.0 allowed."""
        entries = sorted(entries, key=lambda entry: entry.place)
        terms = [list(its) for _, its in groupby(entries, lambda entry: entry.place[:2])]
        in_time = [
            term
            for term, following in pairwise(terms)
            if not (following[0].first < term[0].first == term[-1].sequence)
        ]
        return in_time + terms[-1:]


def _dates_in(entry: Entry) -> list[float]:
    if entry.opened:
        return [entry.opened / 1000]
    return steady_dates(text for key, text in entry.writes.items() if key.startswith(EPOCH_PREFIX))


def _same_opening(earlier: Entry, later: Entry) -> bool:
    if earlier.opened or later.opened:
        return earlier.opened == later.opened
    return not restored_between(earlier.term, later.term)
