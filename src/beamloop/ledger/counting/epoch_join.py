"""Assigns saved frames to epochs, and counts them. No I/O.

A row waits until its frame lies below the watermark, and its epoch and page are in memory. It is then folded into the
epoch that holds its frame number. Nothing else about a row, least of all when it arrived, chooses its epoch.
Rows that the map does not hold never keep out those that it does: see `aside`.
"""

import math
import sys
from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from beamloop.ledger.counting import kernels, plots
from beamloop.ledger.counting.all_epochs import AllEpochs
from beamloop.ledger.counting.batch_group import BatchGroup, gathered, rows_of
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.columns import Columns
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.expiry_record import ExpiryRecord
from beamloop.ledger.counting.frame_classifier import FrameClassifier, may_be_dark
from beamloop.ledger.counting.page_cache import MAX_UNSAVED_BYTES, PLOTS_PAGE, PageCache
from beamloop.ledger.counting.recent_rings import RecentRings
from beamloop.ledger.counting.strays import Strays
from beamloop.ledger.indexing.vectors import RecentVectors
from beamloop.model.entries import Grid, Mark
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.exclusions import Spans
from beamloop.model.records import (
    FRAME_KINDS,
    Author,
    BatchId,
    Kind,
    Records,
    RowFlag,
    Table,
    outcome_version,
)
from beamloop.net.database import CheckpointDamaged
from beamloop.net.epoch_store import EpochStore
from beamloop.science.screening.screening import count_jet_unknown
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet

MAX_WAITING_BYTES = 256 << 20  # When full, the logs are not read. They keep everything, so only time is lost.
MAX_HITS_DRAWN = 24  # In one fold into one page. Beyond it, an even choice of them is drawn.
RECENT_WINDOWS = 10
# Judging an epoch takes some milliseconds. So rows of the epochs before the newest few may have to wait their turn.
NEWEST_EPOCHS, BACKLOG_EPOCHS_A_FOLD = 8, 3
# So that a fold takes a few milliseconds, it writes only so many pages besides those of the newest frames.
OLDER_PAGES_A_FOLD = 3
BYTES_LIKE_A_PAGE = 70_000  # So many of new records take as long as one of those, and so replace it.
MAX_UNCOUNTED_S = 3600  # A frame number further beyond the end of its run is taken for a fault.

Changes = dict[int, list[int]]
"""By epoch, the slices that may have changed. An empty list: only the epoch's own state did."""

_Pieces = dict[tuple[int, int, Kind], list[tuple[BatchGroup, kernels.Places]]]
"""By epoch, window and kind: the rows that one fold takes, as places in their groups."""


class EpochJoin:
    def __init__(self, grid: Grid, reader: FrameClassifier, store: EpochStore | None = None) -> None:
        self.store = store = store or EpochStore()
        self.grid = grid
        self.reader = reader
        self.pages = PageCache(grid)
        self.vectors = RecentVectors()
        self.rings = RecentRings(grid.rate_hz)
        self.entries_by_epoch = AllEpochs(store, grid, self.pages)
        self.columns = Columns(self.entries_by_epoch, store)  # As of the last fold, or later.
        self.expired = Place(-1, 0)  # Absent frames before this are missing, once `expire` has been called.
        self.pixels_expired = Place(-1, 0)  # No sender holds the pixels of a frame before this any more.
        self.aside = Strays()
        self.unread: set[int] | None = (
            None  # While `ledger.recovery.catch_up` reads, the epochs whose entries are not to be trusted.
        )
        self.waiting_bytes = 0
        self.arrived_bytes = 0  # Since the last fold.
        self._unsaved_bytes = 0
        self.frontier = Place(-1, 0)  # The map has reached the frames before this.
        self._arrived: dict[tuple[Kind, int], list[Lot]] = {}
        self._parcels: list[BatchGroup] = []
        self._expiry_records: list[
            tuple[BatchId, ExpiryRecord]
        ] = []  # Those whose slices the map has not reached.
        self._of_later_versions = BatchSet()  # Set aside until the map brings a new indexing version.
        self._revised = False  # It has brought one since they were last taken.
        self._gap_filled = False  # It has brought an epoch for frames that it had passed.
        self._touched: set[int] = set()
        self._backlog_end = self._backlog_room = 0  # The epochs before the first get so many turns in a fold.
        self.backlog_taken: set[int] = set()  # Those that had one in the last fold.
        self._pages_left = 0  # Of the older pages that this fold may write.
        self.has_more = False  # The last fold left some rows only so that it would be brief.
        self._young: set[int] = set()  # The epochs that have not expired as a whole.
        self._first_awaiting_pixels = 0  # The same, for pixels.

    @property
    def full(self) -> bool:
        return self.waiting_bytes > MAX_WAITING_BYTES or self._unsaved_bytes > MAX_UNSAVED_BYTES

    @property
    def strays(self) -> int:
        """Rows of frames that the map has passed, and that no epoch holds."""
        return sum(self.aside.passed.values())

    def is_unread(self, number: int) -> bool:
        return self.unread is not None and number in self.unread

    def touch(self, number: int) -> None:
        """Have the next fold report this epoch."""
        self.entries_by_epoch.make_recent(number)
        self._touched.add(number)

    def is_at_rest(self, number: int) -> bool:
        """Whether this epoch waits for no frame and no pixels, and all of its changes have been reported."""
        return (
            number < self._first_awaiting_pixels
            and not (number in self._young or number in self._touched or self.is_unread(number))
            and not self.entries_by_epoch[number].awaited_pixels
        )

    def leave_out(self, left_out: Mapping[int, Spans]) -> None:
        """Take in the map's stretches that are in no data set."""
        if left_out is (known := self.entries_by_epoch.left_out):
            return
        self.entries_by_epoch.left_out = left_out
        for number in [number for number, spans in left_out.items() if spans != known.get(number)]:
            self.entries_by_epoch[number].left_out = left_out[number]
            self.columns.outdate([number])

    def alarm_ahead(self, plausible: Place) -> str:
        return self.aside.alarm_ahead(self._parcels, plausible)

    def take_reached(self, counted: BatchSet) -> BatchSet:
        """The batches that were set aside, and must be taken again because the map has reached them."""
        reached = self.aside.take_reached(self.frontier)
        if self._gap_filled:
            reached.update(self.aside.take_passed(counted))
            self._gap_filled = False
        if self._revised:
            reached.update(self._of_later_versions)
            self._of_later_versions, self._revised = BatchSet(), False
        return reached

    def restore(self) -> None:
        """Call it once the store is open, before the map comes."""
        self.entries_by_epoch.restore()
        self._touched.update(self.entries_by_epoch.recent)
        self._young.update(self.entries_by_epoch.recent)

    def take(self, batch: BatchId, records: Records) -> None:
        self.take_lot(Lot.of(batch, records))

    def take_lot(self, lot: Lot) -> None:
        if (records := lot.records).kind == Kind.CONTROL_LOG:
            if records.run == Author.LEDGER:
                self._expiry_records.append((lot.batches[0], expiry_record := ExpiryRecord.read(records)))
                self.expired = max(self.expired, expiry_record.expired)
        elif len(records.rows):
            self._arrived.setdefault((records.kind, records.run), []).append(lot)
            self.waiting_bytes += (size_bytes := records.rows.nbytes + records.details.nbytes)
            self.arrived_bytes += size_bytes

    def apply_map(self, epochs: Iterable[Epoch], watermark: Watermark | None) -> None:
        """Take in the epochs that are new or have changed, and the watermark of the same instant."""
        revised = set()
        for epoch in epochs:
            if epoch.number == len(self.entries_by_epoch):
                self.entries_by_epoch.append(EpochEntries(epoch, self.grid, self.pages))
                self._gap_filled |= bool(epoch.out_of_turn)
                self._young.add(epoch.number)
                if self.unread is not None:
                    self.unread.add(epoch.number)
            _require_same(epoch_entries := self.entries_by_epoch[epoch.number], epoch)
            if epoch.number not in self.entries_by_epoch.recent and epoch == epoch_entries.epoch:
                continue
            if epoch.indexing.version > epoch_entries.epoch.indexing.version:
                epoch_entries.revise(epoch)
                self._note_energies(epoch_entries, np.zeros(0, np.float32))
                revised.add(epoch.number)
            elif epoch.indexing.version == epoch_entries.epoch.indexing.version and (
                epoch.end_frame is not None or epoch_entries.epoch.end_frame is None
            ):
                epoch_entries.epoch = epoch
            if epoch.end_frame is not None:
                epoch_entries.capture(epoch.end_frame - epoch.first_frame)
            self.touch(epoch.number)
        if revised:
            self.vectors.forget(revised)
            self._revised = True
        if self.entries_by_epoch:
            newest = self.entries_by_epoch[-1]
            if watermark and watermark.run == newest.epoch.run and newest.epoch.end_frame is None:
                newest.capture(watermark.frame - newest.epoch.first_frame)
            self.frontier = Place(newest.epoch.run, newest.epoch.first_frame + newest.captured)
            self.touch(newest.epoch.number)

    def expire(self, place: Place) -> None:
        self.expired = max(self.expired, place)
        for epoch_entries, expired in self.young_entries(self.expired):
            if expired > epoch_entries.expired:
                epoch_entries.expired = expired
                self.touch(epoch_entries.epoch.number)
            if epoch_entries.epoch.end_frame is not None and epoch_entries.expired == epoch_entries.captured:
                self._young.remove(epoch_entries.epoch.number)

    def expire_pixels(self, place: Place) -> None:
        """Pixels of hits before this place that have not been saved count as lost from now on."""
        self.pixels_expired = place = max(self.pixels_expired, place)
        epochs = self.entries_by_epoch
        begun = (epochs.at_place(index).epoch for index in range(epochs.index_at(*place), -1, -1))
        last = next((it.number for it in begun if not it.out_of_turn), -1)
        for epoch_entries in epochs.recent_from(self._first_awaiting_pixels):
            if (epoch := epoch_entries.epoch).number > last:
                break
            within = epoch.number == last and epoch.run == place.run
            if epoch_entries.expire_pixels(place.frame - epoch.first_frame if within else sys.maxsize):
                self.touch(epoch.number)
        self._first_awaiting_pixels = max(last, 0)

    def awaits_pixels(self) -> bool:
        """Whether any hit is counted whose pixels may yet come."""
        young = self.entries_by_epoch.recent_from(self._first_awaiting_pixels)
        return any(epoch_entries.awaited_pixels for epoch_entries in young)

    def by_epoch(self, run: int, frames: Table) -> dict[int, Table] | None:
        """These frames, by the epoch that holds them. None while the map has not reached them all."""
        if len(frames) and Place(run, int(frames.max())) >= self.frontier:
            return None
        entries_by_epoch = (self.locate(run, frame) for frame in frames.tolist())
        numbers = np.array(
            [epoch_entries.epoch.number if epoch_entries else -1 for epoch_entries in entries_by_epoch]
        )
        return {number: frames[numbers == number] for number in set(numbers.tolist()) - {-1}}

    def young_entries(self, place: Place) -> Iterator[tuple[EpochEntries, int]]:
        """The epochs that have not expired as a whole, each with the number of its frames before this place.

        Unread ones are left out, since the frames that they lack may well be saved.
        """
        for number in sorted(self._young.difference(self.unread or ())):
            epoch = (epoch_entries := self.entries_by_epoch[number]).epoch
            if (epoch.run, epoch.first_frame) > place:
                return
            before = epoch_entries.captured if epoch.run < place.run else place.frame - epoch.first_frame
            yield epoch_entries, min(before, epoch_entries.captured)

    def fold(self, backlog_epochs: int | None = None, older_pages: int = OLDER_PAGES_A_FOLD) -> Changes:
        """Fold every row that need not wait.

        With `backlog_epochs` it is brief, unless that fills memory: it takes only so many epochs of a backlog, and only
        so many pages besides those of the newest frames.
        """
        is_rationed = (
            backlog_epochs is not None and self.unread is None and self.waiting_bytes < MAX_WAITING_BYTES // 4
        )
        self._backlog_end = len(self.entries_by_epoch) - NEWEST_EPOCHS if is_rationed else 0
        self._backlog_room, self.backlog_taken = backlog_epochs or 0, set()
        older_pages = min(older_pages, max(older_pages - self.arrived_bytes // BYTES_LIKE_A_PAGE, 1))
        self._pages_left, self.has_more = older_pages if is_rationed else sys.maxsize, False
        for parcel in map(BatchGroup.of, self._arrived.values()):
            self._parcels.append(parcel)
            if parcel.kind in FRAME_KINDS:
                self.rings.note(parcel.run, parcel.rows)
        self._arrived, self.arrived_bytes = {}, 0
        self._expiry_records = [
            (batch, expiry_record)
            for batch, expiry_record in self._expiry_records
            if not self._honour(expiry_record)
        ]
        pieces: _Pieces = {}
        for parcel in self._parcels:
            self._choose_from(parcel, pieces)
        for (number, window, _), its_pieces in pieces.items():
            self._fold_page(self.entries_by_epoch[number], window, *gathered(its_pieces))
        self._parcels = self.aside.make_room([it for it in self._parcels if len(it.waiting)], self.frontier)
        self.waiting_bytes = sum(parcel.size_bytes for parcel in self._parcels)
        self._unsaved_bytes = self.pages.unsaved_bytes
        touched, self._touched = sorted(self._touched), set()
        self.columns.outdate(touched)
        return {number: self.entries_by_epoch[number].settle() for number in touched}

    def wrote(self, epoch_entries: EpochEntries, number: int, places: kernels.Places) -> None:
        epoch_entries.wrote(number, places)
        self.touch(epoch_entries.epoch.number)

    def unfolded(self) -> BatchSet:
        """The batches taken of which some row may still be waiting, in memory or for its indexing version."""
        arrived = [batch for lots in self._arrived.values() for lot in lots for batch in lot.batches]
        arrived += [batch for batch, _ in self._expiry_records]
        arrived += [batch for parcel in self._parcels for batch in parcel.batches]
        return BatchSet.of(arrived) | self._of_later_versions

    def waits_for_pages(self) -> bool:
        """Whether, after `fold`, a row below the watermark is still waiting."""
        return any(parcel.first < self.frontier for parcel in self._parcels)

    def locate(self, run: int, frame: int) -> EpochEntries | None:
        """The epoch that holds this frame for good."""
        epoch_entries = self._last_begun(run, frame)
        if (
            epoch_entries
            and epoch_entries.epoch.run == run
            and frame < epoch_entries.epoch.first_frame + epoch_entries.captured
        ):
            return epoch_entries
        return None

    def _honour(self, expiry_record: ExpiryRecord) -> bool:
        """Finish its slices as far as they have begun. Returns whether all have."""
        begun = True
        for number, first, end in expiry_record.finished:
            if number >= len(self.entries_by_epoch):
                begun = False
            elif expiry_record.is_about(self.entries_by_epoch[number].epoch):
                begun &= self.entries_by_epoch[number].finish_numbered(first, end)
                self.touch(number)
        return begun

    def _last_begun(self, run: int, frame: int) -> EpochEntries | None:
        index = self.entries_by_epoch.index_at(run, frame)
        return self.entries_by_epoch.at_place(index) if index >= 0 else None

    def _stretch(self, parcel: BatchGroup, frame: int) -> EpochEntries | None:
        """A run that ended while its counter was unreadable has frames beyond its last epoch, which is open-ended."""
        epoch_entries = self._last_begun(parcel.run, frame)
        if not epoch_entries or (epoch := epoch_entries.epoch).run != parcel.run or epoch.end_frame is None:
            return None
        if not epoch.open_ended or frame - epoch.end_frame > MAX_UNCOUNTED_S * self.grid.rate_hz:
            return None
        epoch_entries.capture(frame + 1 - epoch.first_frame)
        self.touch(epoch.number)
        self._young.add(epoch.number)
        return epoch_entries

    def _end_of_unloaded(self, run: int, frames: kernels.Places, start: int) -> int:
        """The frames from `start` up to this place wait for an old epoch that is on the disk. This asks for it."""
        epochs = self.entries_by_epoch
        index = epochs.index_at(run, int(frames[start]))
        if index < 0 or epochs.in_memory(number := epochs.numbers_by_place[index]):
            return start
        if self._has_its_turn(number):
            epochs.wanted.add(number)
            epochs.asked.set()
        return self._next_epochs_start(run, frames, start)

    def _next_epochs_start(self, run: int, frames: kernels.Places, start: int) -> int:
        """The place of the first frame before which another epoch begins than before the one at `start`."""
        epochs = self.entries_by_epoch
        index = epochs.index_at(run, int(frames[start])) + 1
        if index < len(epochs) and (following := epochs.places[epochs.numbers_by_place[index]])["run"] == run:
            return int(np.searchsorted(frames, following["first_frame"]))
        return len(frames)

    def _has_its_turn(self, number: int) -> bool:
        if number < self._backlog_end and len(self.backlog_taken) < self._backlog_room:
            self.backlog_taken.add(number)
        return number >= self._backlog_end or number in self.backlog_taken

    def _backlog_rows(self, run: int, frames: kernels.Places) -> int:
        """How many of these frames lie before the newest epochs."""
        newest = (epoch_entries.epoch for epoch_entries in self.entries_by_epoch[self._backlog_end :])
        first = min((epoch.first_frame for epoch in newest if epoch.run == run), default=sys.maxsize)
        return int(np.searchsorted(frames, first))

    def _choose_from(self, parcel: BatchGroup, pieces: _Pieces) -> None:
        """Move the rows that need not wait from the parcel to the pieces."""
        if parcel.first >= self.frontier:
            return
        frames = parcel.rows["frame"][parcel.waiting]
        left, start = [], 0
        while start < len(frames) and (parcel.run, frame := int(frames[start])) < self.frontier:
            if (end := self._end_of_unloaded(parcel.run, frames, start)) > start:
                left.append(parcel.waiting[start:end])
                start = end
                continue
            if (epoch_entries := self.locate(parcel.run, frame) or self._stretch(parcel, frame)) is None:
                end = self._next_epochs_start(parcel.run, frames, start)
                self.aside.note_passed(parcel, parcel.waiting[start:end])
                start = end
                continue
            if not self._has_its_turn(epoch_entries.epoch.number):
                end = max(self._backlog_rows(parcel.run, frames), start + 1)
                left.append(parcel.waiting[start:end])
                start = end
                continue
            if epoch_entries.sparse and self.pages.crowded:
                # Frames that are scattered over a leap take a page each, so they wait for the next checkpoint.
                end = int(np.searchsorted(frames, epoch_entries.epoch.first_frame + epoch_entries.captured))
                left.append(parcel.waiting[start:end])
                start = end
                continue
            first, size = epoch_entries.epoch.first_frame, self.grid.window_frames
            number = (frame - first) // size
            end = int(np.searchsorted(frames, first + min((number + 1) * size, epoch_entries.captured)))
            key = epoch_entries.epoch.number, number, parcel.kind
            if key not in pieces and not self._has_room_for(epoch_entries, number, parcel.kind):
                left.append(parcel.waiting[start:end])
            elif len(
                chosen := self._without_later_versions(parcel, parcel.waiting[start:end], epoch_entries)
            ):
                pieces.setdefault(key, []).append((parcel, chosen))
                self.pages.wrote(key[:2])  # Already, so that it counts towards `crowded`.
            start = end
        parcel.waiting = np.concatenate([*left, parcel.waiting[start:]])

    def _has_room_for(self, epoch_entries: EpochEntries, window: int, kind: Kind) -> bool:
        """Whether this fold can write the page. If it is on the disk, this asks for it."""
        is_newest = (epoch_entries.epoch.run, epoch_entries.first_frame_of_window(window + 2)) > self.frontier
        is_older = not (is_newest and kind in FRAME_KINDS)
        if is_older and not self._pages_left:
            self.has_more = True
            return False
        page, drawn = epoch_entries.page(window), epoch_entries.page(PLOTS_PAGE)
        if page is None or drawn is None:
            return False
        self._pages_left -= is_older
        return True

    def _without_later_versions(
        self, parcel: BatchGroup, chosen: kernels.Places, epoch_entries: EpochEntries
    ) -> kernels.Places:
        """Sets aside the outcomes of an indexing version that the map lacks. That of another past never comes."""
        if parcel.kind != Kind.OUTCOMES:
            return chosen
        later = outcome_version(parcel.rows)[chosen] > epoch_entries.epoch.indexing.version
        if not later.any():
            return chosen
        for stream, sequence in np.unique(parcel.origins[["stream", "sequence"]][chosen[later]]).tolist():
            self._of_later_versions.add_range(stream, sequence, sequence + 1)
        return chosen[~later]

    def _fold_page(self, epoch_entries: EpochEntries, number: int, records: Records, origins: Table) -> None:
        epoch, rows, key = epoch_entries.epoch, records.rows, (epoch_entries.epoch.number, number)
        page, places = self.pages.resident[key], rows["frame"] - epoch_entries.first_frame_of_window(number)
        news = np.zeros(len(rows), np.int64)  # Which are their frame's first record, or its first lattice.
        if records.kind in FRAME_KINDS:
            q = self.reader.vectors(records, epoch)
            marks = self.reader.marks(records, epoch, q)
            epoch_entries.findings.conflicts += kernels.fold_rows(
                page, places, records, origins, marks, epoch, news
            )
            if np.count_nonzero(no_jet := marks & Mark.NO_JET.value):
                epoch_entries.note_dark(number, places[(no_jet != 0) & (news != 0) & may_be_dark(rows)])
            self._note_energies(epoch_entries, rows["photon_ev"])
            epoch_entries.findings.jet_unknown += count_jet_unknown(rows["flags"].compress(news))
            if key in self.vectors or not self._is_history(epoch_entries, number):
                self.vectors.keep(key, page, places, origins, rows, q)
            self._draw_peaks(epoch_entries, records, news)
        else:
            kernels.fold_outcomes(page, places, rows, epoch.indexing.version, news)
            self._draw_crystals(epoch_entries, records, news)
        self.wrote(epoch_entries, number, places)

    def _note_energies(self, epoch_entries: EpochEntries, photon_ev: Table) -> None:
        epoch_entries.findings.energies = epoch_entries.findings.energies.with_frames(
            photon_ev, lambda: self.reader.geometry_of(epoch_entries.epoch).photon_ev
        )

    def _is_history(self, epoch_entries: EpochEntries, window: int) -> bool:
        """Its hits would push the newest ones out of the recent vectors."""
        is_newest = (
            epoch_entries is self.entries_by_epoch[-1]
            and window >= len(epoch_entries.windows) - RECENT_WINDOWS
        )
        return self.is_unread(epoch_entries.epoch.number) and not is_newest

    def _plots_to_write(self, epoch_entries: EpochEntries) -> Table:
        self.pages.wrote(key := (epoch_entries.epoch.number, PLOTS_PAGE))
        return self.pages.resident[key]

    def _draw_peaks(self, epoch_entries: EpochEntries, records: Records, news: kernels.Places) -> None:
        if len(hits := (news * (records.rows["flags"] & RowFlag.HIT.value)).nonzero()[0]):
            some = rows_of(records, hits[:: -(-len(hits) // MAX_HITS_DRAWN)])
            epoch = epoch_entries.epoch.at_version(0)
            plots.draw_peaks(self._plots_to_write(epoch_entries), some, self.reader, epoch)

    def _draw_crystals(self, epoch_entries: EpochEntries, records: Records, news: kernels.Places) -> None:
        if not len(firsts := news.nonzero()[0]):
            return
        findings, drawn = epoch_entries.findings, self._plots_to_write(epoch_entries)
        findings.cells_superseded, before = False, int(drawn["cell"].sum())
        plots.draw_crystals(
            drawn, rows_of(records, firsts).details, plots.axes_of(self.reader, epoch_entries.epoch)
        )
        # Looked for again each time that the histograms have grown by a few percent.
        if int(16 * math.log1p(drawn["cell"].sum())) > int(16 * math.log1p(before)):
            findings.second_form_share = plots.second_form_share(drawn)
        newest = firsts[[(frames := records.rows["frame"][firsts]).argmax()]]
        if (frame := int(frames.max())) > findings.newest_indexed:
            findings.newest_indexed = frame
            findings.newest_crystals = rows_of(records, newest).details.tobytes()


def _require_same(epoch_entries: EpochEntries, epoch: Epoch) -> None:
    """An epoch from a checkpoint is older than the map, and may be from another history."""
    known = epoch_entries.epoch
    same = (known.kind, known.run, known.first_frame) == (epoch.kind, epoch.run, epoch.first_frame)
    same &= known.tagging == epoch.tagging
    if epoch.end_frame is not None:
        open_end = max(known.first_frame + epoch_entries.captured, epoch.end_frame)
        same &= epoch.end_frame == (open_end if known.end_frame is None else known.end_frame)
    if not same:
        raise CheckpointDamaged(f"epoch {epoch.number} is not the one that was counted")
