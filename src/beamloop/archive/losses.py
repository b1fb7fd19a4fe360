"""What the archive has lost, and the alarm that says so.

The edge keeps the rows of a batch whose pixels it has trimmed. So the pixels that are lost are those of the batches
that the edge holds only trimmed, and that no archive node holds. Nothing has to be remembered to know that.
"""

import math
import operator
from collections.abc import Iterator, Mapping, Sequence
from functools import reduce
from typing import NamedTuple

import numpy as np

from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Caller, expect
from beamloop.storage.batch import parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import FetchBatches, Fetched, Holdings

LOOK_EVERY_S = 0.5
EMPTY_SHOWN_S = 60.0
SAMPLE_BATCHES = 128
FETCH_TIMEOUT_S = 5.0


class Extent(NamedTuple):
    """The frames of some lost batches, from the rows of an even sample that includes each stream's first and last."""

    batches: BatchSet
    frames: int  # That had pixels.
    is_exact: bool
    first: tuple[int, int]  # Run and frame.
    last: tuple[int, int]


class Losses:
    """A batch is lost once two looks in a row find it so, since the nodes' answers are of different moments."""

    def __init__(self) -> None:
        self._suspect = self._lost = BatchSet()
        self._has_looked = False
        self._extent: Extent | None = None
        self._opened_empty_at = -math.inf
        self._held_before = 0

    def opened(self, held: BatchSet, now: float) -> None:
        if not held:
            self._opened_empty_at = now

    def hear_earlier(self, gauges: Mapping[str, float]) -> None:
        """`gauges` are the last of this node's previous process, as a ledger remembers them."""
        self._held_before = max(self._held_before, int(gauges.get("stored_batches", 0)))

    def look(self, edges: Sequence[Holdings], archived: Sequence[BatchSet]) -> None:
        """`archived` is what archive nodes hold whole. While no edge node answers, the last finding stands."""
        self._has_looked |= bool(edges)
        trimmed = [it.batches - it.whole for it in edges] or [self._lost]
        suspect = BatchSet.union(reduce(operator.sub, archived, it) for it in trimmed)
        suspect = reduce(operator.sub, (it.whole for it in edges), suspect)
        self._suspect, self._lost = suspect, suspect & self._suspect

    @property
    def settled(self) -> BatchSet | None:
        """What is lost. None while the last two looks differ."""
        return self._lost if self._has_looked and self._lost == self._suspect else None

    async def measure(self, edges: Sequence[tuple[Caller, Holdings]]) -> None:
        """Read which frames are lost, if that has changed. Raises a `BeamloopError` if an edge node fails it."""
        if not (lost := self._lost) or (self._extent and self._extent.batches == lost):
            return
        wanted, counts, places = _sample(lost), [], []
        for caller, holdings in edges:
            if its := [batch for batch in wanted if batch in holdings.batches][: 2 * SAMPLE_BATCHES]:
                packet = await caller.exchange(FetchBatches(its), timeout_s=FETCH_TIMEOUT_S)
                expect(packet, Fetched)
                for batch in parse_all(packet.payload):
                    wanted.pop(batch.header.id, None)
                    if (records := batch.records()).kind == Kind.FRAMES:
                        frames = records.rows["frame"][records.rows["pixel_bytes"] > 0].tolist()
                        counts.append(len(frames))
                        places += [(records.run, frame) for frame in frames]
        if places:
            frames_lost = round(float(np.mean(counts)) * len(lost))
            self._extent = Extent(lost, frames_lost, len(counts) == len(lost), min(places), max(places))

    def alarms(self, silent: Sequence[str], archived: BatchSet, now: float) -> Iterator[Alarm]:
        """`silent` are the edge and archive nodes that do not answer, and `archived` is what the others hold whole.

        A node that has answered since the last look may have what was then missing.
        """
        lost = self._lost - archived
        if self._held_before and now < self._opened_empty_at + EMPTY_SHOWN_S:
            is_safe = self._has_looked and not (self._suspect or silent)
            outcome = " Nothing is lost: other nodes still hold them." * is_safe
            yield (
                Alarm(
                    Code.ARCHIVE_SETUP,
                    f"archive: This node came back empty, and had held {self._held_before:,} batches.{outcome} Unless "
                    "its disk was replaced, put its folder on one that outlasts the batch job.",
                )
            )
        if not lost:
            return
        what = f"{len(lost):,} batches"
        if (it := self._extent) and it.batches == lost:
            what = (
                f"{'' if it.is_exact else 'about '}{it.frames:,} frames in {what}, from frame {it.first[1]:,} of "
                f"run {it.first[0]} to frame {it.last[1]:,} of run {it.last[0]},"
            )
        cure = (
            f"Start {', '.join(silent)}, which may hold them" if silent else "Put the archive's folders back"
        )
        yield (
            Alarm(
                Code.DATA_LOST,
                f"lost: The pixels of {what} were trimmed at the edge and are not in the archive. Counts and verdicts "
                f"stand, but those hits cannot be exported or merged. {cure}.",
            )
        )


def _sample(batches: BatchSet) -> dict[BatchId, None]:
    step = max(1, -(-len(batches) // SAMPLE_BATCHES))
    chosen = [
        BatchId(stream, sequence)
        for stream, bounds in batches.bounds.items()
        for sequence in (bounds[0], bounds[-1] - 1)
    ]
    skip = 0
    for stream, first, end in batches.ranges():
        chosen += [BatchId(stream, sequence) for sequence in range(first + skip, end, step)]
        skip = (first + skip - end) % step
    return dict.fromkeys(chosen)
