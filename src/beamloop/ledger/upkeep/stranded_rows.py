"""Gets the frames of a batch counted that repair cannot copy, as when no disk has room for its pixels.

Such a batch may have been acknowledged, so no frame is called missing while it is uncounted. Its rows and peaks are
saved again, as a lane saves them ahead of their pixels.
"""

import asyncio
from contextlib import suppress

from beamloop.errors import Unreachable
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.records import Kind, Records
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

WORK_FOR_S = 3.0  # Then no further batch is begun until the next call.


class StrandedRows:
    def __init__(self, edge_log: LogClient) -> None:
        self._edge_log = edge_log
        self.replaced = BatchSet()  # Batches whose rows have two copies under another id.

    async def save_again(self, uncounted: BatchSet) -> BatchSet:
        """Save the rows of those that wait for repair. Returns the new batches."""
        loop, edge_log, new = asyncio.get_running_loop(), self._edge_log, BatchSet()
        holdings = [held for held in (await edge_log.holdings()).values() if held]
        if sum(held.takes_rows for held in holdings) < 2:
            return new
        end = loop.time() + WORK_FOR_S
        for held in holdings:
            with suppress(Unreachable):
                for batch in of_kind(uncounted & held.alone, Kind.FRAMES) - self.replaced:
                    if loop.time() > end:
                        return new
                    whole = await edge_log.fetch(batch, holders=[held.name])
                    rows = Records(Kind.ROWS, whole.run, whole.rows, whole.details, values=whole.values)
                    new.add(await edge_log.save(rows))
                    self.replaced.add(batch)
        return new
