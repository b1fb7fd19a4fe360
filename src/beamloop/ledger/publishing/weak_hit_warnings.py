"""Warns when a low threshold makes hits of frames that the default one rejects, and that do not index."""

from collections.abc import Iterator

import numpy as np

from beamloop.config.detector import Thresholds
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.alarms import WarningKind
from beamloop.model.entries import Mark
from beamloop.model.records import Status

WINDOWS = 10
LEAST_ANSWERED = 50  # Of the weak hits.
MOST_INDEXED_SHARE = 0.05
_DEFAULT_PEAKS = Thresholds().min_peaks


def weak_hit_warnings(epoch_entries: EpochEntries) -> Iterator[str]:
    """Of the last seconds of an open epoch, whose pages are in memory."""
    epoch = epoch_entries.epoch
    min_peaks = epoch.setup.min_peaks if epoch.setup else epoch.setting.get("min_peaks", _DEFAULT_PEAKS)
    if int(min_peaks) >= _DEFAULT_PEAKS or epoch.kind != "steady" or epoch.end_frame is not None:
        return
    hits = weak = answered = indexed = 0
    for page in map(epoch_entries.page, epoch_entries.windows[-WINDOWS:]):
        if page is not None:
            are_hits = page["marks"] & Mark.HIT.value != 0
            status = page["status"][are_hits & (page["n_peaks"] < _DEFAULT_PEAKS)]
            hits, weak = hits + int(np.count_nonzero(are_hits)), weak + len(status)
            answered += int(np.count_nonzero(status))
            indexed += int(np.count_nonzero(status == Status.INDEXED.value))
    if 2 * weak > hits and answered >= LEAST_ANSWERED and indexed < MOST_INDEXED_SHARE * answered:
        yield (
            f"{WarningKind.WEAK_HITS}: {weak / hits:.0%} of the last seconds' hits have fewer than {_DEFAULT_PEAKS} "
            f"peaks, and {indexed / answered:.0%} of those index. They may be noise. Check min_peaks and false_peaks."
        )
