"""The windows in which a store that has forgotten commits may hold less than was shown. No I/O.

They are those that some record touches which its results do not rest on, and all from where those results end.
"""

import sys

import numpy as np

from beamloop.ledger.counting.all_epochs import AllEpochs
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.expiry_record import ExpiryRecord
from beamloop.model.records import Author, Kind
from beamloop.model.results import Result
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import AskRange

Stretch = tuple[int, int, int]  # A run, and the first and the end of some frames in it.


class StaleWindows:
    def __init__(self, entries_by_epoch: AllEpochs, stored: BatchSet, last: Result) -> None:
        """The store's results rest on these batches, and end with this one."""
        self.stored = stored
        self._entries_by_epoch = entries_by_epoch
        frames = last.edge.coverage.captured
        self._end = last.run, last.first_frame + frames - frames % entries_by_epoch[0].grid.window_frames
        self._known = set[Stretch]()
        self._unread = [AskRange(*self._end, sys.maxsize, sys.maxsize)]
        self._added: list[Stretch] = []

    @property
    def is_read(self) -> bool:
        return not (self._unread or self._added)

    def unread(self) -> list[AskRange]:
        """Empty this list once all their batches are counted."""
        merged: list[Stretch] = []
        for run, first, end in sorted(self._added):
            if merged and merged[-1][0] == run and first <= merged[-1][2]:
                merged[-1] = run, merged[-1][1], max(end, merged[-1][2])
            else:
                merged.append((run, first, end))
        self._unread += (AskRange(*it) for it in merged)
        self._added = []
        return self._unread

    def note(self, lot: Lot) -> None:
        records, are_news = lot.records, [batch not in self.stored for batch in lot.batches]
        if not any(are_news):
            return
        if records.kind != Kind.CONTROL_LOG:
            self._note_frames(records.run, np.sort(records.rows["frame"][np.repeat(are_news, lot.n_rows)]))
        elif records.run == Author.LEDGER:
            for number, first, end in ExpiryRecord.read(records).finished:
                if number < len(self._entries_by_epoch):
                    epoch_entries = self._entries_by_epoch[number]
                    self._add(
                        epoch_entries,
                        first * epoch_entries.grid.slice_frames,
                        end * epoch_entries.grid.slice_frames,
                    )

    def _note_frames(self, run: int, frames: np.ndarray) -> None:
        epochs, at = self._entries_by_epoch, 0
        while at < len(frames) and (run, frame := int(frames[at])) < self._end:
            later = epochs.index_at(run, frame) + 1
            end = sys.maxsize
            if later and (epoch_entries := epochs.at_place(later - 1)).epoch.run == run:
                end = self._add(
                    epoch_entries,
                    frame - epoch_entries.epoch.first_frame,
                    frame + 1 - epoch_entries.epoch.first_frame,
                )
            if later < len(epochs) and epochs.at_place(later).epoch.run == run:
                end = min(end, epochs.at_place(later).epoch.first_frame)
            at = int(np.searchsorted(frames, end))

    def _add(self, epoch_entries: EpochEntries, first: int, end: int) -> int:
        """The windows with these frames, which are counted from the epoch's start. Returns the frame after them."""
        epoch, size = epoch_entries.epoch, epoch_entries.grid.window_frames
        stretch = epoch.run, epoch.first_frame + first // size * size, epoch.first_frame - -end // size * size
        if stretch not in self._known and stretch[:2] < self._end:
            self._known.add(stretch)
            self._added.append(stretch)
        return stretch[2]
