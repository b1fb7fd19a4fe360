"""Counts epochs from stored records alone, as a check on the ledger.

It shares with the ledger only the meaning of a record (`frame_classifier`) and the `rules`: no kernels, pages,
slices, watermarks or checkpoints. What is known of each frame lies in a temporary file, so memory does not grow.
The file has room only for the chunks of frame numbers in which there is a record, so a gap costs nothing.
"""

import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from beamloop.ledger.counting.batch_group import BatchGroup
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.rules import (
    are_disputed,
    are_hits,
    are_rows_alone,
    row_rank,
    trait_bits,
    traits_of,
)
from beamloop.model.epochs import Epoch
from beamloop.model.records import (
    FRAME_KINDS,
    BatchId,
    Kind,
    Records,
    Status,
    Table,
    outcome_rank,
    outcome_version,
)
from beamloop.model.results import Result
from beamloop.storage.batch import Lot

ROWS_AT_ONCE = 200_000
CHUNK_FRAMES = 4096
CHUNKS_A_FILE = 16_384
# The columns of a chunk. Zero is none. The first two hold complements of ranks, so the highest wins.
_COLUMNS = _ROW, _OUTCOME, _TRAIT_BITS, _ONCE_INDEXED = range(4)


class Counts(NamedTuple):
    included: int
    hits: int
    refined: int
    indexed: int
    disputed: int = 0
    rows_alone: int = 0  # Hits of which no whole record is stored.


def total(counts: Sequence[Counts]) -> Counts:
    return Counts(*map(sum, zip(*counts, strict=True)))


class Recount:
    def __init__(self, reader: FrameClassifier, epochs: Sequence[Epoch]) -> None:
        """`epochs` are in order, and each has an `end_frame` and the indexing version to be counted."""
        self._reader = reader
        self._epochs = epochs
        # For each epoch, its chunks by their numbers.
        self._best: list[defaultdict[int, Table]] = [defaultdict(self._new_chunk) for _ in epochs]
        self._unused: list[Table] = []
        self._batches: dict[tuple[Kind, int], list[Lot]] = {}
        self._rows = 0

    def add(self, batch: BatchId, records: Records) -> None:
        if len(records.rows):
            self._batches.setdefault((records.kind, records.run), []).append(Lot.of(batch, records))
            self._rows += len(records.rows)
        if self._rows > ROWS_AT_ONCE:
            self._rank()

    def counts(self) -> list[Counts]:
        return [total(by_tag) for by_tag in self.tag_counts()]

    def tag_counts(self) -> list[list[Counts]]:
        """For each epoch and each of its tags. An epoch without tags counts as having one."""
        self._rank()
        found = []
        for epoch, chunks in zip(self._epochs, self._best, strict=True):
            sums = np.zeros((len(Counts._fields), len(epoch.tagging.labels) or 1), np.int64)
            for rows, outcomes, bits, once_indexed in chunks.values():
                marks, disputed = (~rows).astype(np.uint16), are_disputed(bits)
                hit = (rows != 0) & ~disputed & are_hits(marks, once_indexed != 0, epoch)
                answered = hit & (outcomes != 0)
                indexed = answered & (~outcomes >> np.uint64(32) == Status.INDEXED.value)
                tags = (~rows >> np.uint64(16)).astype(np.uint8)
                alone = hit & are_rows_alone(~rows >> np.uint64(16))
                sums += [
                    np.bincount(tags[it], minlength=sums.shape[1])
                    for it in (rows != 0, hit, answered, indexed, disputed, alone)
                ]
            found.append([Counts(*counts) for counts in sums.T.tolist()])
        return found

    def _new_chunk(self) -> Table:
        if not self._unused:
            with tempfile.TemporaryFile() as file:
                shape = CHUNKS_A_FILE, len(_COLUMNS), CHUNK_FRAMES
                self._unused = list(np.memmap(file, np.uint64, "w+", shape=shape).view(np.ndarray))
        return self._unused.pop()

    def _rank(self) -> None:
        for parcel in map(BatchGroup.of, self._batches.values()):
            frames = parcel.rows["frame"][parcel.waiting]
            for epoch, chunks in zip(self._epochs, self._best, strict=True):
                first, end = np.searchsorted(frames, (epoch.first_frame, epoch.end_frame or 0))
                if epoch.run != parcel.run or first == end:
                    continue
                records = parcel.records(parcel.waiting[first:end])
                if parcel.kind in FRAME_KINDS:
                    marks = self._reader.marks(records, epoch, self._reader.vectors(records, epoch))
                    ranks = (
                        row_rank(records.rows, records.kind, epoch.tagging.of(records.rows)) << np.uint64(16)
                        | marks
                    )
                    ranked, joined, bits = _ROW, _TRAIT_BITS, trait_bits(traits_of(records.rows))
                else:
                    versions, version = outcome_version(records.rows), epoch.indexing.version
                    ranks = np.where(versions == version, outcome_rank(records.rows), ~np.uint64(0))
                    indexed = (records.rows["status"] == Status.INDEXED) & (versions <= version)
                    ranked, joined, bits = _OUTCOME, _ONCE_INDEXED, indexed.astype(np.uint64)
                numbers, places = np.divmod(frames[first:end] - epoch.first_frame, CHUNK_FRAMES)
                for low, high in pairwise([0, *(np.flatnonzero(np.diff(numbers)) + 1), len(numbers)]):
                    chunk = chunks[int(numbers[low])]
                    np.maximum.at(chunk[ranked], places[low:high], ~ranks[low:high])
                    np.bitwise_or.at(chunk[joined], places[low:high], bits[low:high])
        self._batches, self._rows = {}, 0


def differences(
    epoch: Epoch, result: Result | None, twice: Sequence[Counts], once: Sequence[Counts]
) -> Iterator[str]:
    """How a result departs from the map, and from recounts of what is stored `twice` and at least `once`, by tag.

    No result may count more than is stored, and a final one must count all that is stored twice. Each dispute that
    only one side knows of may account for one hit.
    """
    if result is None:
        yield "it has no published result"
        return
    for name in ("kind", "run", "first_frame", "setting"):
        if result[name] != getattr(epoch, name):
            yield f"its {name} was published as {result[name]}, and the epoch map has {getattr(epoch, name)}"
    edge, remote = result.edge, result.remote
    captured = (epoch.end_frame or 0) - epoch.first_frame
    if edge.coverage.captured > captured or (result.state != "open" and edge.coverage.captured < captured):
        yield f"{edge.coverage.captured:,} frames were published as captured, and the map has {captured:,}"
    published = Counts(edge.coverage.included, edge.hits, remote.hits_refined, remote.indexed, edge.disputed)
    safe, stored = total(twice), total(once)
    fewer, more = min(safe.disputed - edge.disputed, 0), max(stored.disputed - edge.disputed, 0)
    if not (edge.disputed or epoch.rechecks):
        safe = safe._replace(disputed=0)  # Release 0.4 and earlier published no disputes.
    yield from _outside(result, published, _with_hits(safe, fewer), _with_hits(stored, more))
    if stored.rows_alone and edge.pixels.two > (whole := stored.hits - stored.rows_alone) + more:
        yield f"pixels: {edge.pixels.two:,} hits were published as having them, and only {whole:,} have"
    if (
        edge.pixels.lost
        and result.state == "final"
        and edge.pixels.two < (whole := safe.hits - safe.rows_alone) + fewer
    ):
        yield f"pixels: {edge.pixels.two:,} hits were published as having them, and {whole:,} have them twice"
    tags = {tag.name: Counts(tag.included, tag.hits, tag.hits_refined, tag.indexed) for tag in result.tags}
    for name, least, most in zip(epoch.tagging.labels, twice, once, strict=False):
        limits = _with_hits(least, fewer)._replace(disputed=0), _with_hits(most, more)
        yield from (
            f"tag {name}, {it}" for it in _outside(result, tags.get(name, Counts(0, 0, 0, 0)), *limits)
        )


def _with_hits(counts: Counts, more: int) -> Counts:
    return counts._replace(
        hits=counts.hits + more, refined=counts.refined + more, indexed=counts.indexed + more
    )


def _outside(result: Result, published: Counts, twice: Counts, once: Counts) -> Iterator[str]:
    for name, said, least, most in zip(Counts._fields, published, twice, once, strict=True):
        if name == "rows_alone":
            continue  # It falls as pixels arrive, so `differences` compares the hits that have theirs.
        if said > most:
            yield f"{name}: {said:,} were published, and only {most:,} are stored"
        elif said < least and result.state == "final":
            yield f"{name}: {said:,} were published as final, and {least:,} are stored twice"
