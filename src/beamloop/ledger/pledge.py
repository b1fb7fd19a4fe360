"""A ledger's own record in the two-copy log: what it has concluded from the passing of time.

No frame's record can tell that an absent frame is no longer expected. So that is saved and counted like any record,
and only then shown. Pledges only add to each other, so their order does not matter.
"""

import msgspec
import numpy as np

from beamloop.ledger.capture_clock import Place
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, Kind, Records


class Pledge(msgspec.Struct, frozen=True, tag="pledge-1"):
    expired: Place  # Frames before this can no longer be resent.
    # Epoch, first and end of slices that lack frames, and in which every hit that came was answered.
    finished: list[tuple[int, int, int]]
    kept: dict[str, bytes] = {}  # Published results and windows, by key: see `kept_figures`.

    @classmethod
    def read(cls, records: Records) -> "Pledge":
        """One that cannot be read pledges nothing."""
        try:
            return msgspec.msgpack.decode(records.rows.tobytes(), type=cls)
        except msgspec.DecodeError:
            return cls(Place(0, 0), [])

    def records(self) -> Records:
        rows = np.frombuffer(msgspec.msgpack.encode(self), ROW_TYPE[Kind.WITNESS])
        return Records(Kind.WITNESS, Author.LEDGER, rows, np.empty(0, DETAIL_TYPE[Kind.WITNESS]))
