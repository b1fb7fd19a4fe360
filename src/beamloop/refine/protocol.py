"""What the scheduler, the brokers and the workers say to each other.

Both hops speak the same protocol. The side that does the work dials (a broker dials every ledger, a worker dials one
broker) and opens with `OfferSlots`. From then on it sends `WorkCredit` every `CREDIT_EVERY_S`, and the side that gives
work answers each with `WorkCreditSeen`. Either side hangs up after `SILENCE_S` without a packet.

A hit is *outstanding* from the `Work` that carries it until the `WorkDone` that answers it. Its lease is the
connection: when that ends, nothing is outstanding, and the giver sends the hits again to whoever has room. An answer
may therefore come twice, or for a hit that is not outstanding. Both are harmless.

Credit is absolute, so a lost or repeated message cannot leak any. Each priority is limited only by what is outstanding
at that priority or a more urgent one, so backfill never uses up the room of a new epoch.
"""

from collections.abc import Sequence
from enum import IntEnum
from itertools import accumulate
from typing import Annotated, NamedTuple

import numpy as np
import numpy.typing as npt
import xxhash
from msgspec import Meta

from beamloop.errors import Corrupt
from beamloop.model.indexing import Indexing
from beamloop.model.records import (
    CRYSTAL,
    OUTCOME,
    REASON_BITS,
    VERSION_SHIFT,
    Kind,
    Reason,
    Records,
    Status,
    Table,
)
from beamloop.model.results import REMOTE_STALE_AFTER_S
from beamloop.net.restarts import Restart
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Buffer, Message

CREDIT_EVERY_S = 0.1
SILENCE_S = 1.5
VECTOR_BYTES = 12
MAX_VECTOR_BYTES = 32 << 20
# These say something about a try, and nothing about the peaks.
MISHAPS = (Reason.HUNG, Reason.CRASHED, Reason.UNAVAILABLE)


def patience_s(cost_s: float) -> float:
    """How long hits may wait without any answer before that is a fault. Failures take far longer than the mean."""
    return max(REMOTE_STALE_AFTER_S, 8 * cost_s)


class Priority(IntEnum):
    """Lower goes first, and within one priority the order of sending is kept."""

    URGENT = 0  # A verdict waits for it. It may take the slot of a slow hit of another priority.
    SAMPLE = 1
    BACKFILL = 2


class OfferSlots(Message, frozen=True):
    least_rank = Trust.WORKER

    name: str
    restarts: tuple[Restart, ...] = ()
    build: str = ""


class WorkCredit(Message, frozen=True):
    least_rank = Trust.WORKER

    slots: int  # Hits that can be indexed at once. 0: send nothing.
    cost_s: Annotated[float, Meta(gt=0)]  # How long a hit has lately held a slot, on average.
    hits: int  # The most hits outstanding: enough to keep the slots busy for a round trip and a little more.
    vector_bytes: int  # Nothing more is sent while this many bytes of vectors are outstanding.
    stamp: float  # The sender's clock, to be echoed.


class WorkCreditSeen(Message, frozen=True):
    least_rank = Trust.WORKER

    stamp: float
    merging: bool = False  # From a broker: some data set is being merged, so offer to integrate.


class Work(Message, frozen=True):
    """The payload holds each hit's scattering vectors, back to back: float32 (n, 3), in 1/angstrom."""

    least_rank = Trust.WORKER

    run: int
    cell: str  # The text of the cell file.
    priority: Priority
    frames: list[int]
    n_peaks: list[int]
    last_try: bool = False  # Broker to worker: unless this try ends in time, the hit fails.
    indexing: Indexing = Indexing()  # It names the indexer, and the version that each answer must carry.


class Rerank(Message, frozen=True):
    """Give a new priority to the outstanding hits of `[first_frame, end_frame)`."""

    least_rank = Trust.WORKER

    run: int
    first_frame: int
    end_frame: int
    priority: Priority


class Abandon(Message, frozen=True):
    """Broker to worker: these hits are no longer outstanding, so free their slots."""

    least_rank = Trust.WORKER

    run: int
    frames: list[int]


class WorkDone(Message, frozen=True):
    """The payload holds an OUTCOME for each hit, then their CRYSTALs.

    From a worker, HUNG and CRASHED describe one try. From a broker they are final.
    """

    least_rank = Trust.WORKER

    run: int
    held_s: list[float]  # How long each hit held its slot.


class Hit(NamedTuple):
    run: int
    frame: int
    cell: str
    q: npt.NDArray[np.float32]
    indexing: Indexing = Indexing()


class Hits(NamedTuple):
    """Many of one run, cell and indexing version, with their vectors back to back."""

    run: int
    cell: str
    frames: list[int]
    n_peaks: list[int]
    q: npt.NDArray[np.float32]
    indexing: Indexing = Indexing()

    def each(self) -> list[Hit]:
        return [
            Hit(self.run, frame, self.cell, self.q[end - count : end], self.indexing)
            for frame, count, end in zip(self.frames, self.n_peaks, accumulate(self.n_peaks), strict=True)
        ]


class Answer(NamedTuple):
    frame: int
    reason: Reason  # NONE if there are crystals.
    crystals: Table  # CRYSTAL.
    held_s: float
    version: int = 0  # Of the indexing that its hit came with.


def pack_work(hits: Sequence[Hit], priority: Priority, *, last_try: bool = False) -> tuple[Work, Buffer]:
    """The hits share a run, a cell and an indexing. Use as `connection.send(*pack_work(...))`."""
    frames, counts = [hit.frame for hit in hits], [len(hit.q) for hit in hits]
    q = np.concatenate([hit.q for hit in hits], dtype="<f4")
    joined = Hits(hits[0].run, hits[0].cell, frames, counts, q, hits[0].indexing)
    return pack_hits(joined, priority, last_try=last_try)


def pack_hits(hits: Hits, priority: Priority, *, last_try: bool = False) -> tuple[Work, Buffer]:
    return Work(hits.run, hits.cell, priority, hits.frames, hits.n_peaks, last_try, hits.indexing), hits.q


def unpack_work(work: Work, payload: Buffer) -> list[Hit]:
    counts = work.n_peaks
    if (
        len(counts) != len(work.frames)
        or min(counts, default=0) < 0
        or sum(counts) * VECTOR_BYTES != len(payload)
    ):
        raise Corrupt("The peak counts of some work do not match its vectors.")
    q = np.frombuffer(payload, "<f4").reshape(-1, 3).copy()
    return Hits(work.run, work.cell, work.frames, counts, q, work.indexing).each()


_LAST_REASON = int(max(Reason))


def pack_answers(run: int, answers: Sequence[Answer]) -> tuple[WorkDone, Buffer, Buffer]:
    """Use as `connection.send(*pack_answers(...))`."""
    details = [answer.crystals.tobytes() for answer in answers]
    rows = [
        (
            frame,
            Status.INDEXED,
            reason | version << VERSION_SHIFT,
            len(crystals),
            crystals["resolution_a"][0],
            xxhash.xxh32_intdigest(detail),
        )
        if len(crystals)
        # Of two failures, the reason decides, and a mishap counts last.
        else (
            frame,
            Status.FAILED,
            reason | version << VERSION_SHIFT,
            0,
            np.nan,
            reason + 256 * (reason in MISHAPS),
        )
        for (frame, reason, crystals, _, version), detail in zip(answers, details, strict=True)
    ]
    return WorkDone(run, [answer.held_s for answer in answers]), np.array(rows, OUTCOME), b"".join(details)


def unpack_outcomes(done: WorkDone, payload: Buffer) -> Records:
    """Ready to be saved in the two-copy log."""
    row_bytes = len(done.held_s) * OUTCOME.itemsize
    if len(payload) >= row_bytes:
        rows = np.frombuffer(payload[:row_bytes], OUTCOME)
        known = rows["status"] == np.where(rows["n_crystals"], Status.INDEXED.value, Status.FAILED.value)
        if not known.all() or (rows["reason"] & REASON_BITS).max(initial=0) > _LAST_REASON:
            raise Corrupt("An outcome has an unknown status or reason.")
        if int(rows["n_crystals"].sum()) * CRYSTAL.itemsize == len(payload) - row_bytes:
            return Records(Kind.OUTCOMES, done.run, rows, np.frombuffer(payload[row_bytes:], CRYSTAL))
    raise Corrupt("The crystal counts of some outcomes do not match their crystals.")


def unpack_answers(done: WorkDone, payload: Buffer) -> list[Answer]:
    records = unpack_outcomes(done, payload)
    frames, reasons, counts = (records.rows[name].tolist() for name in ("frame", "reason", "n_crystals"))
    return [
        Answer(
            frame,
            Reason(reason & REASON_BITS),
            records.details[end - count : end],
            held_s,
            reason >> VERSION_SHIFT,
        )
        for frame, reason, count, end, held_s in zip(
            frames, reasons, counts, accumulate(counts), done.held_s, strict=True
        )
    ]
