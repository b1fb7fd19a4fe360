"""Whether a batch holds what its readers expect. Checksums only show that it is as its sender made it."""

import numpy as np

from beamloop.errors import Corrupt
from beamloop.model.records import FRAME_KINDS, REASON_BITS, Kind, Reason, Status
from beamloop.storage.batch import Batch
from beamloop.storage.streams import stream_kind


def is_sound(batch: Batch) -> bool:
    try:
        records = batch.records()
    except Corrupt:
        return False
    rows, details = records.rows, records.details
    if records.kind != stream_kind(batch.header.stream) or not 0 <= records.run < 1 << 31:
        return False
    if records.kind == Kind.CONTROL_LOG:
        return True
    if records.kind in FRAME_KINDS:
        counts, known = rows["n_peaks"], np.isfinite(details["fs"]) & np.isfinite(details["ss"])
    else:
        counts = rows["n_crystals"]
        known = (rows["status"] <= max(Status)) & (rows["reason"] & REASON_BITS <= max(Reason))
    return bool(counts.sum(dtype=np.int64) == len(details) and known.all() and (rows["frame"] >= 0).all())
