"""The signature of a control log batch, which is its `details`. The edge node that saves the batch makes it.

It covers the experiment and the batch's id, so a batch cannot be passed off as another's or under another id.
Other batches have a short one in their header. It can only be guessed at an edge node, which raises an alarm.
"""

import hashlib
import hmac
import struct

import numpy as np

from beamloop.model.records import DETAIL_TYPE, BatchId, Kind, Records
from beamloop.net.experiment import Membership
from beamloop.net.wire import Buffer
from beamloop.storage.batch import Header

DIGEST_BYTES = 32
_MARK_SHIFT = 47  # The 16 bits of a stream from here up are its mark.


def digest_of(batch: BatchId, records: Records) -> bytes:
    head = struct.pack("<qqqB", *batch, records.run, records.kind)
    return hashlib.sha256(head + records.rows.tobytes()).digest()


def digest_of_stream(stream: int) -> bytes:
    return hashlib.sha256(b"stream %d" % stream).digest()


def marked(membership: Membership, stream: int) -> int:
    """This stream, with its highest bits replaced by a signature of the others."""
    rest = stream % (1 << _MARK_SHIFT)
    return int.from_bytes(membership.signature(digest_of_stream(rest))[:2]) << _MARK_SHIFT | rest


def short_signature(membership: Membership, header: Header, table: Buffer) -> int:
    """A signature of all that a copy without pixels keeps."""
    head = struct.pack(
        "<qqqBIQ", *header.id, header.run, header.kind, header.row_bytes, header.pixel_checksum
    )
    return int.from_bytes(membership.signature(b"batch %b%b" % (head, table))[:4])


def signed(membership: Membership, batch: BatchId, records: Records) -> Records:
    signature = np.frombuffer(membership.signature(digest_of(batch, records)), DETAIL_TYPE[Kind.CONTROL_LOG])
    return Records(records.kind, records.run, records.rows, signature, records.bulk)


def is_signed(membership: Membership, batch: BatchId, records: Records) -> bool:
    return hmac.compare_digest(records.details.tobytes(), membership.signature(digest_of(batch, records)))
