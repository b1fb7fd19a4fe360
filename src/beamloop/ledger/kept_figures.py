"""Saves the figures that an epoch keeps while it is indexed again, and finds them after the control store is lost.

The books count only the new version, so those figures are the one part of a result that cannot be counted again.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import NoReturn

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.errors import Unreachable
from beamloop.ledger.book import Book
from beamloop.ledger.capture_clock import Place
from beamloop.ledger.floor import Floor
from beamloop.ledger.pledge import Pledge, read_own
from beamloop.ledger.published import result_key, windows_prefix
from beamloop.ledger.saved_results import Entries, fits, results_in
from beamloop.net.host import Host
from beamloop.storage.client import LogClient

LOOK_EVERY_S = 0.25
EPOCHS_A_PLEDGE = 20


async def keep_saving(books: list[Book], floor: Floor, edge_log: LogClient) -> NoReturn:
    saved: dict[int, int] = {}  # By epoch, the newest version for which there is nothing more to save.
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        due = [it.epoch for it in books if it.epoch.indexing.version > saved.get(it.epoch.number, 0)]
        kept: dict[str, bytes] = {}
        for epoch in due[:EPOCHS_A_PLEDGE]:
            if (result := floor.result(epoch.number)) and result.indexing.version < epoch.indexing.version:
                kept |= _of_epoch(floor.values, epoch.number)
        with suppress(Unreachable):
            if kept:
                await edge_log.save(Pledge(Place(-1, 0), [], kept).records())
            saved |= {epoch.number: epoch.indexing.version for epoch in due[:EPOCHS_A_PLEDGE]}


async def recall(host: Host, nodes: Iterable[Node], floor: Floor, known: EpochMap) -> None:
    """The logs may hold the figures of another past too, which stay out."""
    async for records in read_own(host, nodes):
        kept = Pledge.read(records).kept
        for result in results_in(kept):
            if fits(result, known) and result.indexing.version < known.epochs[result.epoch].indexing.version:
                floor.restore(_of_epoch(kept, result.epoch))


def _of_epoch(entries: Entries, number: int) -> Entries:
    prefixes = result_key(number), windows_prefix(number)
    return {key: value for key, value in entries.items() if key.startswith(prefixes)}
