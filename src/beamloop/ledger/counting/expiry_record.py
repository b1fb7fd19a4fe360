"""A ledger's own record in the two-copy log: what it has concluded from the passing of time.

No frame's record can tell that an absent frame is no longer expected. So that is saved and counted like any record,
and only then shown. Expiry records only add to each other, so their order does not matter.
"""

from collections.abc import AsyncIterator, Sequence
from contextlib import aclosing

import msgspec
import numpy as np

from beamloop.config.cluster import Node
from beamloop.errors import Unreachable
from beamloop.ledger.counting.capture_clock import Place
from beamloop.model.epochs import Epoch
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, Kind, Records
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import follow
from beamloop.storage.frame_range import require_enough


class ExpiryRecord(msgspec.Struct, frozen=True, tag="pledge-1"):
    expired: Place  # Frames before this can no longer be resent.
    # Epoch, first and end of slices that lack frames, and in which every hit that came was answered.
    finished: list[tuple[int, int, int]]
    # Where each epoch of `finished` begins, since another past uses the same numbers. Absent before release 0.4.
    starts: dict[int, Place] = {}

    def is_about(self, epoch: Epoch) -> bool:
        return self.starts.get(epoch.number) in (None, (epoch.run, epoch.first_frame))

    @classmethod
    def read(cls, records: Records) -> "ExpiryRecord":
        """One that cannot be read records nothing."""
        try:
            return msgspec.msgpack.decode(records.rows.tobytes(), type=cls)
        except msgspec.DecodeError:
            return cls(Place(0, 0), [])

    def records(self) -> Records:
        return own_records(self)


def own_records(content: msgspec.Struct) -> Records:
    rows = np.frombuffer(msgspec.msgpack.encode(content), ROW_TYPE[Kind.CONTROL_LOG])
    return Records(Kind.CONTROL_LOG, Author.LEDGER, rows, np.empty(0, DETAIL_TYPE[Kind.CONTROL_LOG]))


async def read_own(host: Host, nodes: Sequence[Node], read: BatchSet | None = None) -> AsyncIterator[Records]:
    """All that ledgers have saved. It skips the batches in `read`, and adds to them.

    After the last, it raises `Incomplete` if others may lie on nodes that did not answer.
    """
    read, silent = BatchSet() if read is None else read, []
    for node in nodes:
        try:
            async with aclosing(follow(host, node, read.copy(), [Kind.CONTROL_LOG])) as deliveries:
                async for batches, caught_up in deliveries:
                    for batch, records in batches:
                        read.add(batch)
                        if records.run == Author.LEDGER:
                            yield records
                    if caught_up:
                        break
        except Unreachable:
            silent.append(node.name)
    require_enough(silent, nodes)
