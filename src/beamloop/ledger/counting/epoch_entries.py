"""One epoch's entries, and the summaries of its slices.

Entries lie in pages of one window each, which may be on disk. Summaries stay in memory, compressed once the epoch
is done with, and `settle` makes them agree with the entries again. A page is named by its window's number. A slice's
index is its place among the summaries, which differs from its number only in a sparse epoch: see `window_order`.

Remote coverage is a function of the records that only rises with them, so it survives the loss of every ledger.
A slice with every frame settled is finished by that alone. One that lacks frames takes an expiry record, which is a
record too.
"""

import asyncio
from collections.abc import Sequence

import msgspec
import numpy as np
import zstandard

from beamloop.ledger.counting import kernels
from beamloop.ledger.counting.page_cache import PLOTS_PAGE, PageCache, by_byte, from_by_byte
from beamloop.ledger.counting.rules import counts_as_hit
from beamloop.ledger.counting.sent_energies import SentEnergies
from beamloop.ledger.counting.tag_counts import TagCounts
from beamloop.ledger.counting.window_digests import WindowDigests
from beamloop.ledger.counting.window_order import WindowOrder
from beamloop.model.entries import SLICE, Fact, Grid, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.exclusions import Spans
from beamloop.model.records import Table
from beamloop.model.results import NearMisses, PixelCopies

_FIELDS = SLICE.names or ()
_OF_OUTCOMES = (
    "refined",
    "indexed",
    "multiple",
    "usable_refined",
    "usable_indexed",
    "rechecked",
    "recovered_refined",
    "indexed_without_pixels",
)
_PAGE_POLL_S = 0.001
CHUNK_SLICES = 2000
DARK_SLICES = 6000  # Dark frames are counted in so many of the first slices, which last five minutes.
# An epoch that grows by more at once holds a leap, though the agent of a release before 0.3 did not mark it.
MAX_STEP_S = 48 * 3600


class Findings(msgspec.Struct):
    """What was noticed while folding, and cannot be told from the entries."""

    conflicts: int = 0  # Records of another frame than the one held under that number.
    second_form_share: float = 0.0
    energies: SentEnergies = SentEnergies()
    jet_unknown: int = 0  # Blanks with `RowFlag.JET_UNKNOWN`.
    newest_indexed: int = -1  # A frame, whose CRYSTALs follow.
    newest_crystals: bytes = b""
    cells_superseded: bool = False  # The stored cell histograms are those of an earlier indexing version.
    earlier: tuple[int, int] = (0, 0)  # The refined and the indexed hits of the last version that had most.
    dark: bytes = b""  # `EpochEntries.dark`, without the zeros at its end.


class SavedEntries(msgspec.Struct, frozen=True):
    epoch: Epoch
    captured: int
    slices: list[bytes]  # Compressed, `CHUNK_SLICES` in each.
    notes: bytes
    findings: Findings
    windows: list[int] | None = None  # Of a sparse epoch.
    tags: bytes = b""
    digests: bytes = b""


class EpochEntries:
    def __init__(self, epoch: Epoch, grid: Grid, pages: PageCache) -> None:
        self.epoch = epoch
        self.grid = grid
        self.captured = 0  # Frames that belong to the epoch for good.
        self.expired = 0  # Its first frames, whose resend window has passed.
        # By window: the places whose whole records one node holds, and how many of them are hits without two copies.
        self._single_places: dict[int, kernels.Places] = {}
        self._single_hits: dict[int, int] = {}
        self.unproven_hits = 0  # They count by whole records, but only one copy of those has been seen.
        self._pixels_expired = 0  # Its first frames, whose pixels no sender holds any more.
        # Slices that are not finished, though they have frames and no hit without an outcome.
        self.answered: set[int] = set()
        self.left_out: Spans = ()  # The whole slices that are in no data set. The epoch map gives them.
        self.findings = Findings()
        self.tags = TagCounts(len(epoch.tagging.labels))
        self.digests = WindowDigests()
        # The end of the newest run of frames, as long as a slice, of which most are included. 0: there is none.
        self.full_until = 0
        self._pages = pages
        self._order = WindowOrder() if epoch.leap else None
        self._open: Table | None = np.zeros(0, SLICE)
        # The slices again, compressed. A checkpoint of a long epoch need only renew the chunks that have changed.
        self._chunks: list[bytes] = []
        self._outdated_chunks: set[int] = set()
        self._notes = np.zeros(0, kernels.NOTES)
        self._totals = np.zeros(len(_FIELDS), np.int64)
        self._near_misses = np.zeros(3, np.int64)  # The sum of those in the notes.
        self._changed: set[int] = set()
        self._written: set[int] = set()
        pages.unsqueezed.add(epoch.number)
        if epoch.indexing.version:
            pages.revise(epoch.number, epoch.indexing.version)

    @classmethod
    def restored(cls, saved: SavedEntries, grid: Grid, pages: PageCache) -> "EpochEntries":
        epoch_entries = cls(saved.epoch, grid, pages)
        epoch_entries.captured, epoch_entries.findings = saved.captured, saved.findings
        epoch_entries.tags = TagCounts(len(saved.epoch.tagging.labels), saved.tags)
        epoch_entries.digests = WindowDigests(saved.digests)
        epoch_entries._open, epoch_entries._chunks = None, list(saved.slices)
        epoch_entries._notes = np.frombuffer(bytearray(saved.notes), kernels.NOTES)
        epoch_entries._order = None if saved.windows is None else WindowOrder(saved.windows)
        epoch_entries._totals = _counts(epoch_entries._slices).sum(axis=0, dtype=np.int64)
        epoch_entries._totals[0] = epoch_entries.captured
        epoch_entries._near_misses += epoch_entries._notes["near_misses"].sum(axis=0)
        for index in np.flatnonzero(epoch_entries.slices["included"] >= epoch_entries._most_of_a_slice)[
            -1:
        ].tolist():
            epoch_entries.full_until = epoch_entries.first_frame_of(index) + int(
                epoch_entries.slices["included"][index]
            )
        epoch_entries._find_answered(np.arange(len(epoch_entries.slices)))
        return epoch_entries

    def saved(self) -> SavedEntries:
        self._renew_chunks()
        findings = msgspec.structs.replace(self.findings)
        windows = list(self.windows) if self.sparse else None
        return SavedEntries(
            self.epoch,
            self.captured,
            self._chunks[:],
            self.notes.tobytes(),
            findings,
            windows,
            self.tags.saved(),
            self.digests.saved(),
        )

    def revise(self, epoch: Epoch) -> None:
        """Go on to a new indexing version, of which nothing is counted yet. No page is read, and coverage stays."""
        self.epoch, totals, findings = epoch, self.totals, self.findings
        self._pages.revise(epoch.number, epoch.indexing.version)
        earlier = (
            findings.earlier
            if findings.earlier[0] > totals["refined"]
            else (totals["refined"], totals["indexed"])
        )
        self.findings = Findings(
            findings.conflicts,
            energies=findings.energies,
            jet_unknown=findings.jet_unknown,
            cells_superseded=True,
            earlier=earlier,
            dark=findings.dark,
        )
        for name in _OF_OUTCOMES:
            self._slices[name] = self._totals[_FIELDS.index(name)] = 0
        self._outdated_chunks.update(range(len(self._chunks)))
        self._notes["reasons"] = 0
        self.tags.forget_outcomes()
        self.digests = WindowDigests()
        self.answered = {index for index in self.answered if not self._slices["hits"][index]}

    def squeeze(self) -> bool:
        """Compress the slices until they are next used. Returns whether there was anything to do."""
        self._pages.unsqueezed.discard(self.epoch.number)
        if self._open is None or not len(self._open):
            return False
        self._renew_chunks()
        self._open = None
        return True

    def _renew_chunks(self) -> None:
        size = len(self.notes) * self.grid.window_slices
        count, unsettled = -(-size // CHUNK_SLICES), {index // CHUNK_SLICES for index in self._changed}
        outdated = self._outdated_chunks | unsettled | {*range(len(self._chunks), count)}
        self._chunks += [b""] * (count - len(self._chunks))
        for number in outdated:
            chunk = self._slices[number * CHUNK_SLICES : min((number + 1) * CHUNK_SLICES, size)]
            # Copied, because zstandard keeps the room that the worst case would have needed.
            self._chunks[number] = bytes(memoryview(zstandard.compress(by_byte(chunk).data, 1)))
        self._outdated_chunks = set()

    @property
    def _slices(self) -> Table:
        if self._open is None:
            joined = bytearray()
            for chunk in self._chunks:
                joined += from_by_byte(zstandard.decompress(chunk), SLICE).view(np.uint8).data
            self._open = np.frombuffer(joined, SLICE)
            self._pages.unsqueezed.add(self.epoch.number)
        return self._open

    @property
    def rate_hz(self) -> float:
        """The rate at which this epoch's frames were taken. The grid's rate only says how they are cut up."""
        return self.epoch.rate_hz or self.grid.rate_hz

    @property
    def slice_s(self) -> float:
        """How long one slice of this epoch lasts."""
        return self.grid.slice_frames / self.rate_hz

    @property
    def dark(self) -> Table:
        """For each of the first slices, how many of its frames without jet may be dark."""
        return np.frombuffer(self.findings.dark.ljust(2 * DARK_SLICES, b"\0"), "<u2")

    def note_dark(self, window: int, places: kernels.Places) -> None:
        """Count these frames of a window in `dark`. Give each only once."""
        indices = window * self.grid.window_slices + places // self.grid.slice_frames
        if len(indices := indices[indices < DARK_SLICES]):
            counts = self.dark + np.bincount(indices, minlength=DARK_SLICES)
            self.findings.dark = counts.astype("<u2").tobytes().rstrip(b"\0")

    @property
    def sparse(self) -> bool:
        return self._order is not None

    @property
    def windows(self) -> Sequence[int]:
        """The numbers of the windows that have summaries, in the order of `notes`."""
        return self._order.numbers if self._order else range(-(-self.captured // self.grid.window_frames))

    @property
    def slice_count(self) -> int:
        if self._order:
            return len(self._order.numbers) * self.grid.window_slices
        return -(-self.captured // self.grid.slice_frames)

    @property
    def slices(self) -> Table:
        """One SLICE for each slice that has begun."""
        return self._slices[: self.slice_count]

    @property
    def notes(self) -> Table:
        """One NOTES for each window that has begun."""
        return self._notes[: len(self.windows)]

    @property
    def totals(self) -> dict[str, int]:
        """The sum of each field of SLICE."""
        return dict(zip(_FIELDS, self._totals.tolist(), strict=True))

    @property
    def newest_full_slice(self) -> int:
        """The one in which the run before `full_until` ends, or -1."""
        return self.slice_of(self.full_until - 1) if self.full_until else -1

    @property
    def included(self) -> int:
        return int(self._totals[_FIELDS.index("included")])

    @property
    def missing(self) -> int:
        """Frames not included, in slices that have expired as a whole."""
        if self.sparse:
            return self.captured - self.included if self._ends_within(self.expired) else 0
        young = self.slices[self.expired_slices :]
        totals = self.totals
        return totals["captured"] - totals["included"] - int((young["captured"] - young["included"]).sum())

    @property
    def pixels(self) -> PixelCopies:
        """Its hits, by what has become of their pixels."""
        totals, awaited = self.totals, self.awaited_pixels
        one, without = min(sum(self._single_hits.values()), awaited), totals["without_pixels"]
        two = max((whole := totals["hits"] - without) - self.unproven_hits, 0)
        return PixelCopies(two, one + whole - two, awaited - one, without - awaited)

    @property
    def near_misses(self) -> NearMisses:
        return NearMisses(*self._near_misses.tolist())

    def set_single_copies(self, frames: Table) -> bool:
        """Note all the frames whose pixels one node holds, in any order and with repeats. Returns whether that is news.

        Those whose page is on disk are counted by a later call.
        """
        numbers, places = np.divmod(np.unique(frames) - self.epoch.first_frame, self.grid.window_frames)
        windows, starts = np.unique(numbers, return_index=True)
        known, counted = self._single_places, self._single_hits
        self._single_places = dict(zip(windows.tolist(), np.split(places, starts)[1:], strict=True))
        self._single_hits = {}
        for number, its in self._single_places.items():
            if number in counted and np.array_equal(known[number], its):
                self._single_hits[number] = counted[number]
            elif (page := self.page(number)) is not None:
                self._count_single_hits(number, page)
        return self._single_hits != counted

    def _count_single_hits(self, number: int, page: Table) -> None:
        if number in self._single_places:
            entries = page[self._single_places[number]]
            alone = (entries["facts"] & Fact.ROW_ALONE.value != 0) & (entries["marks"] & Mark.LOST.value == 0)
            self._single_hits[number] = int((counts_as_hit(entries) & alone).sum())

    @property
    def awaited_pixels(self) -> int:
        """The hits whose pixels may yet be saved twice."""
        if not self._totals[_FIELDS.index("rows_alone")]:
            return 0
        return int(self.slices["rows_alone"][self.pixels_expired_slices :].sum())

    @property
    def pixels_expired_slices(self) -> int:
        """How many of its first slices await no more pixels. Those that turn up on one node are awaited again."""
        kept = (number * self.grid.window_frames for number, hits in self._single_hits.items() if hits)
        return self.slices_within(min([self._pixels_expired, *kept]))

    def expire_pixels(self, frames: int) -> bool:
        """Await no more pixels of its first `frames`. Returns whether that may change its result."""
        before, self._pixels_expired = self._pixels_expired, frames
        return before < min(frames, self.captured + self.grid.slice_frames) and self.totals["rows_alone"] > 0

    @property
    def final(self) -> bool:
        """Closed, with every frame covered or missing, no pixels pending, and nothing left to index given a cell."""
        totals = self.totals
        if self.awaited_pixels:
            return False
        if not self.epoch.has_cell:
            return self.epoch.end_frame is not None and totals["included"] + self.missing == self.captured
        return (
            self.epoch.end_frame is not None
            and totals["refined"] == totals["hits"]
            and totals["rechecked"] == totals["to_recheck"]
            and totals["covered"] + self.missing == self.captured
        )

    @property
    def fixed(self) -> bool:
        """Whether `captured` can grow no more, so that a ratio over it never falls."""
        return self.epoch.end_frame is not None and not self.epoch.open_ended

    @property
    def expired_slices(self) -> int:
        return self.slices_within(self.expired)

    def slices_within(self, frames: int) -> int:
        """How many slices lie wholly within this many of its first frames. For a sparse epoch, all or none."""
        if self._ends_within(frames):
            return self.slice_count
        return 0 if self.sparse else frames // self.grid.slice_frames

    def has_expired(self, frame: int) -> bool:
        return self._ends_within(self.expired) if self.sparse else self.slice_of(frame) < self.expired_slices

    def _ends_within(self, frames: int) -> bool:
        return self.epoch.end_frame is not None and frames >= self.captured

    def marked(self, mark: int) -> Table:
        """For each window, the frames that have this bit in their marks, which is `Mark.LOST` or higher."""
        return self.notes["marked"][:, mark.bit_length() - 1]

    def first_frame_of(self, index: int) -> int:
        return self.epoch.first_frame + self.slice_number(index) * self.grid.slice_frames

    def first_frame_of_window(self, number: int) -> int:
        return self.epoch.first_frame + number * self.grid.window_frames

    def slice_number(self, index: int) -> int:
        if self._order is None:
            return index
        if index >= self.slice_count:
            return -(-self.captured // self.grid.slice_frames)
        place, within = divmod(index, self.grid.window_slices)
        return self._order.numbers[place] * self.grid.window_slices + within

    def slice_of(self, frame: int) -> int:
        """The index of its slice, or -1 if that has no summary."""
        number = (frame - self.epoch.first_frame) // self.grid.slice_frames
        if self._order is None:
            return number
        window, within = divmod(number, self.grid.window_slices)
        place = self._order.places.get(window)
        return -1 if place is None else place * self.grid.window_slices + within

    def entries(self, index: int) -> Table | None:
        """A slice's entries, not to be changed. None while they are on disk: ask again, and they will come."""
        number, place = divmod(self.slice_number(index), self.grid.window_slices)
        if (page := self.page(number)) is None:
            return None
        first = place * self.grid.slice_frames
        return page[first : first + self._slices["captured"][index]]

    def page(self, number: int) -> Table | None:
        page = self._pages.get((self.epoch.number, number))
        if number == PLOTS_PAGE and self.findings.cells_superseded and page is not None:
            page["cell"] = 0
        return page

    async def loaded_page(self, number: int) -> Table:
        """Use it before the next await. It always yields, so that a scan of many pages cannot hold up results."""
        await asyncio.sleep(0)
        while (page := self.page(number)) is None:
            await asyncio.sleep(_PAGE_POLL_S)
        return page

    def capture(self, captured: int) -> None:
        """The epoch now has this many frames."""
        if captured <= self.captured:
            return
        if self._order is None and captured - self.captured > MAX_STEP_S * self.grid.rate_hz:
            self._order = WindowOrder(self.windows)
        if self._order:
            unfinished = self.captured // self.grid.window_frames
            self._totals[0] = self.captured = captured
            if unfinished in self._order.places:
                self._fill(self._order.places[unfinished])
            return
        size = self.grid.slice_frames
        first, end = self.captured // size, -(-captured // size)
        self._make_room(end)
        self._slices["captured"][first:end] = size
        self._slices["captured"][end - 1] = captured - (end - 1) * size
        self._totals[0] = self.captured = captured
        self._changed.update(range(first, end))

    def _make_room(self, slices: int) -> None:
        if slices > len(self._slices):
            windows = max(-(-(slices + slices // 8) // self.grid.window_slices), len(self._notes))
            self._open = _grown(self._slices, windows * self.grid.window_slices)
            self._notes = _grown(self._notes, windows)

    def _place_of(self, window: int) -> int:
        """In a sparse epoch, this gives the window its summaries if it has none."""
        if self._order is None:
            return window
        if (place := self._order.places.get(window)) is None:
            place = self._order.add(window)
            self._make_room(self.slice_count)
            self._fill(place)
        return place

    def _fill(self, place: int) -> None:
        width, size = self.grid.window_slices, self.grid.slice_frames
        left = self.captured - self.windows[place] * self.grid.window_frames - size * np.arange(width)
        self._slices["captured"][place * width : (place + 1) * width] = np.clip(left, 0, size)
        self._changed.update(range(place * width, (place + 1) * width))

    def finish_numbered(self, first: int, end: int) -> bool:
        """Finish the slices with these numbers, as far as they have begun. Returns whether all have."""
        begun, width = -(-self.captured // self.grid.slice_frames), self.grid.window_slices
        indices = np.arange(first, max(first, min(end, begun)))
        if self.sparse:
            indices[:] = [self._place_of(it // width) * width + it % width for it in indices.tolist()]
        self.finish(indices)
        return end <= begun

    def finish(self, indices: kernels.Places) -> None:
        """From now on, every settled frame of these slices is covered."""
        slices = self._slices
        indices = indices[slices["finished"][indices] == 0]
        if len(indices):
            kernels.add_counts(self._totals, _counts(slices)[indices], -1)
            slices["finished"][indices], slices["covered"][indices] = 1, slices["settled"][indices]
            kernels.add_counts(self._totals, _counts(slices)[indices], 1)
            self._changed.update(indices.tolist())

    def wrote(self, number: int, places: kernels.Places) -> None:
        """Note that these places of a page were written."""
        within = np.bincount(places // self.grid.slice_frames).nonzero()[0]
        self._written.update((within + self._place_of(number) * self.grid.window_slices).tolist())
        self._pages.wrote((self.epoch.number, number))

    def settle(self) -> list[int]:
        """Recount the slices that were written. Returns them and those that grew, in order."""
        width = self.grid.window_slices
        by_page: dict[int, list[int]] = {}
        for index in sorted(self._written):
            by_page.setdefault(index // width, []).append(index % width)
        for place, which in by_page.items():
            page = self._pages.resident[self.epoch.number, self.windows[place]]
            first_frame, slices = (
                self.first_frame_of(place * width),
                self._slices[place * width : (place + 1) * width],
            )
            filled = page[: self.epoch.first_frame + self.captured - first_frame]
            kernels.add_counts(self._totals, _counts(slices), -1)
            kernels.recount(
                page, self.epoch.run, first_frame, self.grid.slice_frames, np.array(which), slices
            )
            kernels.add_counts(self._totals, _counts(slices), 1)
            kernels.take_notes(filled, self._notes[place : place + 1], self._near_misses)
            self.tags.recount(place, filled)
            self.digests.renew(
                place, first_frame, filled if np.count_nonzero(slices["indexed"]) else page[:0]
            )
            self._count_single_hits(self.windows[place], page)
            self._find_full_run(first_frame, page, which[-1])
        self._finish_whole()
        changed = sorted(self._changed | self._written)
        self._changed, self._written = set(), set()
        if changed:
            self._outdated_chunks.update({index // CHUNK_SLICES for index in changed})
            self.answered.difference_update(changed)
            self._find_answered(np.array(changed))
        return changed

    def _find_answered(self, indices: kernels.Places) -> None:
        self.answered.update(kernels.answered_among(self._slices, indices).tolist())

    def _finish_whole(self) -> None:
        size, settled_runs = self.grid.slice_frames, self._slices["settled_run"]
        whole = [index for index in self._written if settled_runs[index] == size]
        if self.epoch.end_frame is not None:
            last, rest = (
                self.slice_of(self.epoch.end_frame),
                (self.epoch.end_frame - self.epoch.first_frame) % size,
            )
            if rest and last >= 0 and last not in whole and settled_runs[last] >= rest:
                whole.append(last)
        if whole:
            self.finish(np.array(whole))

    @property
    def _most_of_a_slice(self) -> int:
        """Fewer will do only while the whole run has fewer."""
        return min(self.grid.slice_frames, self.epoch.first_frame + self.captured) // 2 + 1

    def _find_full_run(self, first_frame: int, page: Table, last_written: int) -> None:
        """Lanes that shed do not know where slices begin, so the run may begin anywhere in the page.

        A detector that is slower than the cluster file says takes fewer frames than a slice in that time.
        """
        size = min(self.grid.slice_frames, Grid.at(self.rate_hz).slice_frames)
        captured = self.epoch.first_frame + self.captured - first_frame
        start = max(self.full_until - first_frame - size, 0)
        stop = min((last_written + 2) * self.grid.slice_frames, captured)
        if end := kernels.end_of_full_run(page[start:stop], size, min(size // 2 + 1, self._most_of_a_slice)):
            self.full_until = max(self.full_until, first_frame + start + end)


def _counts(slices: Table) -> Table:
    """A view with a column for each field."""
    return slices.view(np.int32).reshape(-1, len(_FIELDS))


def _grown(table: Table, size: int) -> Table:
    grown = np.zeros(size, table.dtype)
    grown[: len(table)] = table
    return grown
