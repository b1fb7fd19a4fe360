"""The signature of a witness batch, which is its `details`. The edge node that saves the batch makes it.

It covers the experiment and the batch's id, so a batch cannot be passed off as another's or under another id.
"""

import hashlib
import hmac
import struct

import numpy as np

from beamloop.model.records import DETAIL_TYPE, BatchId, Kind, Records
from beamloop.net.experiment import Membership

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


def signed(membership: Membership, batch: BatchId, records: Records) -> Records:
    signature = np.frombuffer(membership.signature(digest_of(batch, records)), DETAIL_TYPE[Kind.WITNESS])
    return Records(records.kind, records.run, records.rows, signature, records.bulk)


def is_signed(membership: Membership, batch: BatchId, records: Records) -> bool:
    return hmac.compare_digest(records.details.tobytes(), membership.signature(digest_of(batch, records)))
