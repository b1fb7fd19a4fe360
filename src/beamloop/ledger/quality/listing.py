"""Tells brokers which frames of an epoch are indexed, and where they are stored. The ledger reads no pixels."""

from collections.abc import Callable, Iterator

import numpy as np

from beamloop.errors import Refused
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.counting.rules import answered_in, candidates_in, counts_as_hit, lacks_pixels
from beamloop.ledger.data_sets import are_kept, indexing_digest, mergeable, mergeable_by_slice
from beamloop.ledger.judging.best_setting import sample_of
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.queries.guard import guarded
from beamloop.model.quality import ANCHOR_FRAMES
from beamloop.model.records import Status, Table
from beamloop.net.calls import Answer, Done, Router
from beamloop.refine.quality import protocol


def version_of(epoch_entries: EpochEntries, tags: tuple[int, ...] = (0,)) -> protocol.EpochVersion:
    epoch, digest = epoch_entries.epoch, indexing_digest(epoch_entries.epoch)
    return protocol.EpochVersion(
        epoch.number, epoch.run, epoch.indexing.version, tags, epoch_entries.left_out, digest
    )


class Listing:
    def __init__(
        self, ledger_state: LedgerState, epoch_entries: Callable[[int], EpochEntries], origin: int
    ) -> None:
        """`epoch_entries` gives an epoch's entries, or raises `Refused`. `origin` is added to every stamp."""
        self._ledger_state, self._epoch_entries, self._origin = ledger_state, epoch_entries, origin

    def register(self, router: Router) -> None:
        router.call(protocol.AskEpochLayout, guarded(self._layout))
        router.call(protocol.AskIndexedCounts, guarded(self._counts))
        router.call(protocol.AskIndexedFrames, guarded(self._frames))

    def _epoch_entries_of(self, epoch: protocol.EpochVersion) -> EpochEntries:
        epoch_entries = self._epoch_entries(epoch.number)
        if epoch_entries.sparse or version_of(epoch_entries, epoch.tags) != epoch:
            raise Refused("That epoch has changed.")
        return epoch_entries

    async def _layout(self, ask: protocol.AskEpochLayout, _: memoryview) -> protocol.EpochLayout:
        reader, epoch = self._ledger_state.join.reader, self._epoch_entries_of(ask.epoch).epoch
        geometry = reader.geometry_text(epoch) or reader.geometry_of(epoch).text()
        return protocol.EpochLayout(
            geometry, distance_of(epoch), reader.cell_of(epoch), reader.overruled_ev(epoch)
        )

    async def _counts(self, ask: protocol.AskIndexedCounts, _: memoryview) -> Answer:
        return Done(), [self._windows(self._epoch_entries_of(ask.epoch))]

    def anchors(self, sample: tuple[object, str]) -> tuple[protocol.Anchor, ...]:
        """The earliest frames of this sample that can be merged, in whichever of its data sets."""
        anchors, lacking = [], ANCHOR_FRAMES
        for epoch_entries in filter(mergeable, self._entries_of_epochs(sample)):
            version, windows = version_of(epoch_entries), self._windows(epoch_entries)
            for window in np.flatnonzero(windows["count"]).tolist():
                count, stamp = windows[window].item()
                anchors.append(protocol.Anchor(version, window, min(count, lacking), stamp))
                if (lacking := lacking - count) <= 0:
                    return tuple(anchors)
        return tuple(anchors)

    def unsettled_epoch(self, sample: tuple[object, str]) -> int | None:
        """The first with a hit that may yet displace one of the `anchors`, since it is not indexed yet."""
        lacking = ANCHOR_FRAMES
        for epoch_entries in self._entries_of_epochs(sample):
            if answered_in(epoch_entries.totals) < candidates_in(epoch_entries.totals):
                slices = epoch_entries.slices[
                    : np.searchsorted(np.cumsum(mergeable_by_slice(epoch_entries)), lacking) + 1
                ]
                if (answered_in(slices) < candidates_in(slices)).any():
                    return epoch_entries.epoch.number
            if (lacking := lacking - mergeable(epoch_entries)) <= 0:
                break
        return None

    def _entries_of_epochs(self, sample: tuple[object, str]) -> Iterator[EpochEntries]:
        entries_by_epoch = self._ledger_state.join.entries_by_epoch
        return (
            it
            for it in entries_by_epoch
            if not it.sparse and it.epoch.kind == "steady" and sample_of(it) == sample
        )

    def _windows(self, epoch_entries: EpochEntries) -> Table:
        counts = mergeable_by_slice(epoch_entries)
        firsts = np.arange(0, len(counts), epoch_entries.grid.window_slices)
        windows = np.empty(len(firsts), protocol.WINDOW)
        windows["count"] = np.add.reduceat(counts, firsts)
        windows["stamp"] = [
            epoch_entries.window_stamps.get(it, epoch_entries.first_stamp) for it in range(len(windows))
        ]
        windows["stamp"] += self._origin
        return windows

    async def _frames(self, ask: protocol.AskIndexedFrames, _: memoryview) -> Answer:
        if ask.window not in (epoch_entries := self._epoch_entries_of(ask.epoch)).windows:
            return Done()
        page = await epoch_entries.loaded_page(ask.window)
        self._epoch_entries_of(ask.epoch)  # It may have been revised meanwhile.
        own = np.flatnonzero(counts_as_hit(page) & ~lacks_pixels(page) & (page["status"] == Status.INDEXED))
        own = own[are_kept(own + epoch_entries.first_frame_of_window(ask.window), epoch_entries.left_out)]
        listed = np.empty(len(own), protocol.LISTED)
        for name in "checksum", "outcome_checksum", "stream", "sequence", "row":
            listed[name] = page[name][own]
        listed["frame"] = own + epoch_entries.first_frame_of_window(ask.window)
        listed["tag"] = np.take(ask.epoch.tags, page["tag"][own], mode="clip")
        return Done(), [listed]
