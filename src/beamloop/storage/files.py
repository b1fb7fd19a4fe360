"""Whole files in the two-copy log. They lie where a batch has its pixels, so they are copied, repaired and archived
as frames are. They are never trimmed, and those who follow the log are not sent them.
"""

from collections.abc import Sequence

import numpy as np

from beamloop.errors import Corrupt
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, BatchId, Kind, Records
from beamloop.model.setups import content_name
from beamloop.storage.client import LogClient
from beamloop.storage.writer import Writer

PIECE_BYTES = 2 << 20  # A batch crosses the link in one piece.


async def save_file(writer: Writer, name: str, content: bytes) -> list[BatchId]:
    """Returns its batches in order, once each is on two nodes. The rows of each say which piece it is."""
    batches = []
    for start in range(0, len(content), PIECE_BYTES):
        label = np.frombuffer(f"{name} {start} {len(content)}".encode(), ROW_TYPE[Kind.CONTROL_LOG])
        piece = content[start : start + PIECE_BYTES]
        records = Records(
            Kind.CONTROL_LOG, Author.EDGE, label, np.empty(0, DETAIL_TYPE[Kind.CONTROL_LOG]), piece
        )
        batches.append(await writer.save([records]))
    return batches


async def fetch_file(log: LogClient, name: str, batches: Sequence[BatchId]) -> bytes:
    content = b"".join([(await log.fetch(batch, pixels=True)).bulk for batch in batches])
    if content_name(content) != name:
        raise Corrupt(f"The stored file {name} does not match its name.")
    return content
