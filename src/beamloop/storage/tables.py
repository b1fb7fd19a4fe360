"""The rows and peaks of many batches of frames, joined by the node that holds them.

A batch of large frames has about three hits. Whoever reads thousands of them a second cannot take each apart, but the
nodes can, since there are many.
"""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from beamloop.errors import Corrupt
from beamloop.model.records import FRAME_KINDS, PEAK, ROW, BatchId, Table
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Buffer, Message
from beamloop.storage.batch import Batch
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH


class FetchTables(Message, frozen=True):
    """The answer is `JoinedTables`, with those of these batches of frames that the node can read."""

    least_rank = Trust.CENTRE

    batches: Annotated[list[BatchId], msgspec.Meta(max_length=MAX_BATCHES_A_FETCH)]


class JoinedTables(Message, frozen=True):
    """The payload holds the ROWs of all these batches, then all their PEAKs."""

    least_rank = Trust.CENTRE

    batches: list[BatchId]
    n_rows: list[int]


class Tables(NamedTuple):
    batches: list[BatchId]
    n_rows: list[int]  # Of each batch.
    rows: Table
    peaks: Table


def pack_tables(batches: Sequence[Batch]) -> tuple[JoinedTables, list[Buffer]]:
    frames = [(batch.header, batch.split_table()) for batch in batches if batch.header.kind in FRAME_KINDS]
    rows = b"".join(table[0] for _, table in frames)
    peaks = b"".join(table[1] for _, table in frames)
    n_rows = [header.row_bytes // ROW.itemsize for header, _ in frames]
    return JoinedTables([header.id for header, _ in frames], n_rows), [rows, peaks]


def unpack_tables(joined: JoinedTables, payload: Buffer) -> Tables:
    row_bytes = sum(joined.n_rows) * ROW.itemsize
    if (
        len(joined.batches) == len(joined.n_rows)
        and min(joined.n_rows, default=0) >= 0
        and row_bytes <= len(payload)
    ):
        rows = np.frombuffer(payload[:row_bytes], ROW)
        if int(rows["n_peaks"].sum()) * PEAK.itemsize == len(payload) - row_bytes:
            return Tables(joined.batches, joined.n_rows, rows, np.frombuffer(payload[row_bytes:], PEAK))
    raise Corrupt("The counts of some joined batches do not match their rows and peaks.")
