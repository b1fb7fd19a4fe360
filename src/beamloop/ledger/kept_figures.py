"""Saves the figures that an epoch keeps while it is indexed again, and finds them after the control store is lost.

The books count only the new version, so those figures are the one part of a result that cannot be counted again.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.errors import Unreachable
from beamloop.ledger.accounts import Accounts
from beamloop.ledger.book import Book
from beamloop.ledger.capture_clock import Place
from beamloop.ledger.floor import Floor
from beamloop.ledger.pledge import Pledge, read_own
from beamloop.ledger.published import result_key, windows_prefix
from beamloop.ledger.reindexing import geometry_shown, state_of
from beamloop.ledger.saved_results import Entries, fits, results_in
from beamloop.model.results import Result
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


async def recall(host: Host, accounts: Accounts, floor: Floor) -> None:
    """The logs may hold the figures of another past too, which stay out."""
    async for records in read_own(host, list(accounts.following.nodes.values())):
        kept = Pledge.read(records).kept
        for result in results_in(kept):
            if fits(result, accounts.map) and is_left_behind(result, accounts):
                floor.restore(_of_epoch(kept, result.epoch))


def is_left_behind(result: Result, accounts: Accounts) -> bool:
    """An epoch skips the versions that another past has used, which that may have indexed in another way."""
    epoch, version = accounts.map.epochs[result.epoch], result.indexing.version
    then = epoch.at_version(version)
    ours = geometry_shown(then), accounts.tally.reader.unit_cell_of(then), state_of(then)
    theirs = result.geometry, result.cell, replace(result.indexing, next_version=None, next_hits_refined=0)
    return version < epoch.indexing.version and (version == 0 or ours == theirs)


def _of_epoch(entries: Entries, number: int) -> Entries:
    prefixes = result_key(number), windows_prefix(number)
    return {key: value for key, value in entries.items() if key.startswith(prefixes)}
