"""Gives up on absent frames once their resend window has passed, and pledges that where it would show.

While no frame is absent, nothing is written. No fresh result ever waits for a pledge.

Not heard is not missing. A log that is followed may be behind by any time, so the nodes are asked what they hold.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import numpy as np

from beamloop.errors import Unreachable
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.expiry_record import ExpiryRecord
from beamloop.ledger.counting.stranded_rows import StrandedRows
from beamloop.ledger.ingest.loss_rescan import of_kind
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.queries.answers import extend_ranges
from beamloop.model.records import FRAME_KINDS
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.copies import enough_answered

LOOK_EVERY_S = 0.1
PLEDGE_EVERY_S = 0.5  # Restoring the control store reads every pledge, so they are kept few.
HOLDINGS_TIMEOUT_S = 0.5
ASK_AGAIN_S = 3.0


async def keep_expiring(accounts: LedgerState, edge_log: LogClient, active: Callable[[], bool]) -> NoReturn:
    stranded = StrandedRows(edge_log)
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if (place := accounts.past_resending()) is None:
            continue
        if not leaves_frames_missing(accounts.tally, place):
            accounts.tally.expire(place)
        if active() and pledge_due(accounts.tally, place):
            sure = not leaves_frames_missing(accounts.tally, place) or await _has_all_saved(
                accounts, edge_log, stranded
            )
            accounts.fold()  # The frames may have just come.
            if not sure or accounts.tally.waits_for_pages():
                place = accounts.tally.expired
            if not (pledge := pledge_due(accounts.tally, place)):
                continue
            with suppress(Unreachable):
                await edge_log.save(pledge.records())
            await asyncio.sleep(PLEDGE_EVERY_S - LOOK_EVERY_S)


async def _has_all_saved(accounts: LedgerState, edge_log: LogClient, stranded: StrandedRows) -> bool:
    """Whether this ledger has taken every frame that was acknowledged when it asked.

    Such a frame is on two nodes, so one may be silent. A batch that only one node shows may be among them, and counts
    once its other holder is heard, repair has copied it, or its rows are saved again. One whose second copy was put off
    is not among them.
    """
    holdings = await edge_log.holdings(HOLDINGS_TIMEOUT_S)
    # A failure domain that is cut off with a lane goes on saving, so none can be done without until it is retired.
    if not enough_answered([name for name, held in holdings.items() if held is None], dispensable=()):
        return False
    unread = of_kind(BatchSet.union(held.batches for held in holdings.values() if held), *FRAME_KINDS)
    unread -= BatchSet.union(held.deferred for held in holdings.values() if held)
    if not (unread := await _still_unread(accounts, unread - stranded.replaced)):
        return True
    rows = await stranded.save_again(unread)
    return bool(rows) and not await _still_unread(accounts, (unread | rows) - stranded.replaced)


async def _still_unread(accounts: LedgerState, unread: BatchSet) -> BatchSet:
    """Wait a while for these batches to count. Returns those that do not."""
    with suppress(TimeoutError):
        async with asyncio.timeout(ASK_AGAIN_S):
            while unread := unread - accounts.reports.accepted - accounts.following.deferred:
                await asyncio.sleep(LOOK_EVERY_S / 4)
    return unread


def leaves_frames_missing(tally: EpochJoin, place: Place) -> bool:
    """Whether expiring up to this place would make more frames missing, at once or when their slice ends."""
    for book, frames in tally.young_books(place):
        slices = book.slices[book.expired_slices : -(-frames // book.grid.slice_frames)]
        if frames > book.expired and (book.sparse or (slices["included"] < slices["captured"]).any()):
            return True
    return False


def _has_answered(book: EpochEntries) -> bool:
    return bool(book.answered)


def pledge_due(tally: EpochJoin, place: Place) -> ExpiryRecord | None:
    place = max(place, tally.expired)
    young = {book: book.slices_within(frames) for book, frames in tally.young_books(place)}
    finished = []
    answered = np.flatnonzero(tally.columns.of(_has_answered, bool)).tolist()
    for book in (tally.books[number] for number in answered if not tally.is_unread(number)):
        end, ranges = young.get(book, book.expired_slices), list[tuple[int, int]]()
        extend_ranges(ranges, np.array(sorted(book.slice_number(it) for it in book.answered if it < end)))
        finished += [(book.epoch.number, *each) for each in ranges]
    if not finished and not leaves_frames_missing(tally, place):
        return None
    epochs = (tally.books[number].epoch for number, _, _ in finished)
    return ExpiryRecord(place, finished, starts={it.number: Place(it.run, it.first_frame) for it in epochs})
