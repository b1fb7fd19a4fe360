"""The peaks of an epoch whose geometry has been corrected, read again and drawn where the correction puts them.
So too for an epoch with disputed frames, which are left out.

It is done when somebody asks, from hits that are spread over the epoch, so that no correction costs a second fold.
"""

import asyncio
from collections import OrderedDict
from contextlib import aclosing

import numpy as np

from beamloop.errors import Refused
from beamloop.ledger.counting import plots
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.page_cache import PLOTS
from beamloop.ledger.indexing.stored_hits import parcels_of
from beamloop.model.entries import Fact, Mark
from beamloop.model.records import BatchId, Table
from beamloop.storage.client import LogClient

MOST_WINDOWS, MOST_BATCHES, ABOUT_HITS = 60, 1000, 4000
PICTURES_KEPT = 16  # When full, the oldest goes.


class Redrawing:
    def __init__(self, reader: FrameClassifier, log: LogClient) -> None:
        self._reader, self._log = reader, log
        self._kept: OrderedDict[tuple[int, ...], Table] = OrderedDict()

    async def peaks_of(self, epoch_entries: EpochEntries) -> Table:
        """One PLOTS, without cells."""
        epoch = epoch_entries.epoch
        if (
            key := (
                epoch.number,
                epoch.indexing.version,
                epoch_entries.included,
                epoch_entries.totals["disputed"],
            )
        ) in self._kept:
            return self._kept[key]
        drawn, wanted = np.zeros(1, PLOTS), await _spread_hits(epoch_entries)
        async with aclosing(self._log.fetch_many(list(wanted))) as lots:
            async for found in lots:
                for parcel in parcels_of(found):
                    frames = [frame for batch in parcel.batches for frame in wanted.pop(batch, ())]
                    places = parcel.waiting[np.searchsorted(parcel.rows["frame"][parcel.waiting], frames)]
                    plots.draw_peaks(drawn, parcel.records(places), self._reader, epoch)
                    await asyncio.sleep(0)
        if not wanted:
            self._kept[key] = drawn
            if len(self._kept) > PICTURES_KEPT:
                self._kept.popitem(last=False)
        elif not drawn["frames"][0]:
            raise Refused(f"No edge node gives the peaks of epoch {epoch.number}. Try again in a moment.")
        return drawn


async def _spread_hits(epoch_entries: EpochEntries) -> dict[BatchId, list[int]]:
    """The frames of the stored hits in some of its batches."""
    batches: dict[BatchId, list[int]] = {}
    places = np.unique(
        np.flatnonzero(epoch_entries.slices["included"]) // epoch_entries.grid.window_slices
    ).tolist()
    numbers = [epoch_entries.windows[place] for place in places]
    for number in numbers[:: len(numbers) // MOST_WINDOWS + 1]:
        page = await epoch_entries.loaded_page(number)
        stored = page["marks"] & (Mark.STORED_HIT | Mark.LOST).value == Mark.STORED_HIT.value
        hits = np.flatnonzero(stored & (page["facts"] & Fact.DISPUTED.value == 0))
        frames = (epoch_entries.first_frame_of_window(number) + hits).tolist()
        for frame, *batch in zip(
            frames, page["stream"][hits].tolist(), page["sequence"][hits].tolist(), strict=True
        ):
            batches.setdefault(BatchId(*batch), []).append(frame)
    stride = max(len(batches) // MOST_BATCHES, sum(map(len, batches.values())) // ABOUT_HITS) + 1
    return dict(list(batches.items())[::stride])
