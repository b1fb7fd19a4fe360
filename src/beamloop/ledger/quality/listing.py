"""Tells brokers which frames of an epoch are indexed, and where they are stored. The ledger reads no pixels."""

from collections.abc import Callable

import numpy as np

from beamloop.errors import Refused
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.counting.rules import answered_in, candidates_in, counts_as_hit, lacks_pixels
from beamloop.ledger.data_set_index import (
    DataSet,
    content_digest,
    data_set_of,
    digest_of,
    facts_of_all,
    version_digest,
)
from beamloop.ledger.data_sets import are_kept, indexing_digest, mergeable_by_slice
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.model.quality import ANCHOR_FRAMES
from beamloop.model.records import Status, Table
from beamloop.net.calls import Answer, Done
from beamloop.refine.quality import protocol


def tags_of(data_set: DataSet) -> tuple[str, ...]:
    """A tag's number in a merge is its place here. "" stands for epochs that use no tags."""
    return tuple(dict.fromkeys(label for labels in data_set.labels.values() for label in labels or ("",)))


def rows_of(data_set: DataSet) -> Table:
    """An EPOCH_ROW for each of its epochs."""
    facts, tags = data_set.facts, tags_of(data_set)
    rows = np.empty(len(facts), protocol.EPOCH_ROW)
    rows["number"], rows["count"] = data_set.numbers, facts["mergeable"]
    rows["version"], rows["content"] = facts["version"], facts["content"]
    for digest, labels in data_set.labels.items():
        of_tags = np.uint64(digest_of(_tag_numbers(labels, tags)))
        np.bitwise_xor(rows["version"], of_tags, out=rows["version"], where=facts["labels"] == digest)
    return rows


def _tag_numbers(labels: tuple[str, ...], tags: tuple[str, ...]) -> tuple[int, ...]:
    if not set(labels or ("",)) <= set(tags):
        raise Refused("That epoch has changed.")
    return tuple(map(tags.index, labels or ("",)))


def _version_of(epoch_entries: EpochEntries, tags: tuple[int, ...] = (0,)) -> protocol.EpochVersion:
    epoch, digest = epoch_entries.epoch, indexing_digest(epoch_entries.epoch)
    return protocol.EpochVersion(
        epoch.number, epoch.run, epoch.indexing.version, tags, epoch_entries.left_out, digest
    )


class Listing:
    def __init__(self, ledger_state: LedgerState, epoch_entries: Callable[[int], EpochEntries]) -> None:
        """`epoch_entries` gives an epoch's entries, or raises `Refused`."""
        self._ledger_state, self._epoch_entries = ledger_state, epoch_entries

    def register(self, centre: SpareTime) -> None:
        centre.call(protocol.AskEpochRows, self._rows)
        centre.call(protocol.AskEpochWindows, self._windows)
        centre.call(protocol.AskEpochLayout, self._layout)
        centre.call(protocol.AskIndexedFrames, self._frames)

    def data_set(self, epoch: int) -> DataSet:
        return data_set_of(self._epoch_entries(epoch), self._ledger_state.join, self._ledger_state.instrument)

    def _epoch_entries_of(self, epoch: protocol.EpochVersion) -> EpochEntries:
        epoch_entries = self._epoch_entries(epoch.number)
        if epoch_entries.sparse or _version_of(epoch_entries, epoch.tags) != epoch:
            raise Refused("That epoch has changed.")
        return epoch_entries

    async def _layout(self, ask: protocol.AskEpochLayout, _: memoryview) -> protocol.EpochLayout:
        reader, epoch = self._ledger_state.join.reader, self._epoch_entries_of(ask.epoch).epoch
        geometry = reader.geometry_text(epoch) or reader.geometry_of(epoch).text()
        return protocol.EpochLayout(
            geometry, distance_of(epoch), reader.cell_of(epoch), reader.overruled_ev(epoch)
        )

    async def _rows(self, ask: protocol.AskEpochRows, _: memoryview) -> Answer:
        if repr((data_set := self.data_set(ask.epoch)).key) != ask.key:
            raise Refused("That data set has changed.")
        rows = rows_of(data_set)
        return Done(), [rows.compress(np.isin(rows["number"] // protocol.BLOCK_EPOCHS, ask.blocks))]

    async def _windows(self, ask: protocol.AskEpochWindows, _: memoryview) -> Answer:
        if (epoch_entries := self._epoch_entries(ask.number)).sparse:
            raise Refused("That epoch has changed.")
        tags = _tag_numbers(epoch_entries.epoch.tagging.labels, ask.tags)
        version, content = version_digest(epoch_entries) ^ digest_of(tags), content_digest(epoch_entries)
        return protocol.EpochWindows(_version_of(epoch_entries, tags), version, content), [
            _windows_of(epoch_entries)
        ]

    def anchors(self, data_set: DataSet) -> tuple[protocol.Anchor, ...]:
        """The earliest frames of its sample that can be merged, in whichever of that sample's data sets."""
        anchors, lacking, numbers = [], ANCHOR_FRAMES, data_set.of_its_sample
        for number in numbers[facts_of_all(self._ledger_state.join)["mergeable"][numbers] > 0]:
            epoch_entries = self._epoch_entries(int(number))
            version, windows = _version_of(epoch_entries), _windows_of(epoch_entries)
            for window in np.flatnonzero(windows["count"]).tolist():
                count, digest = windows[window].item()
                anchors.append(protocol.Anchor(version, window, min(count, lacking), digest))
                if (lacking := lacking - count) <= 0:
                    return tuple(anchors)
        return tuple(anchors)

    def unsettled_epoch(self, data_set: DataSet) -> int | None:
        """The first with a hit that may yet displace one of the `anchors`, since it is not indexed yet."""
        facts, numbers = facts_of_all(self._ledger_state.join), data_set.of_its_sample
        counts = facts["mergeable"][numbers].astype(np.int64)
        lacking = ANCHOR_FRAMES - (np.cumsum(counts) - counts)  # Before each epoch.
        for place in np.flatnonzero(facts["has_unanswered"][numbers] & (lacking > 0)):
            epoch_entries = self._epoch_entries(int(numbers[place]))
            end = np.searchsorted(np.cumsum(mergeable_by_slice(epoch_entries)), lacking[place]) + 1
            if (answered_in(slices := epoch_entries.slices[:end]) < candidates_in(slices)).any():
                return epoch_entries.epoch.number
        return None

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


def _windows_of(epoch_entries: EpochEntries) -> Table:
    counts = mergeable_by_slice(epoch_entries)
    firsts = np.arange(0, len(counts), epoch_entries.grid.window_slices)
    windows = np.empty(len(firsts), protocol.WINDOW)
    windows["count"] = np.add.reduceat(counts, firsts)
    windows["digest"] = epoch_entries.digests.of_windows(len(windows))
    return windows
