"""Gives up on absent frames once their resend window has passed, and records that where it would show.

While no frame is absent, nothing is written. No fresh result ever waits for an expiry record.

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
from beamloop.ledger.counting.ranges import extend_ranges
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.ledger.upkeep.single_copies import SingleCopies
from beamloop.model.records import FRAME_KINDS
from beamloop.net.retries import retried
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.copies import enough_answered

LOOK_EVERY_S = 0.1
EXPIRY_RECORD_EVERY_S = 0.5  # Restoring the control store reads every expiry record, so they are kept few.
HOLDINGS_TIMEOUT_S = 0.5
ASK_AGAIN_S = 3.0


async def keep_expiring(
    ledger_state: LedgerState, edge_log: LogClient, single_copies: SingleCopies, active: Callable[[], bool]
) -> NoReturn:
    ledger_state.join.columns.of(_has_answered, bool)
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if (place := ledger_state.past_resending()) is None:
            continue
        # Nothing is known yet of the frames that the map has not reached, however old they are.
        place = min(place, ledger_state.join.frontier)
        if not leaves_frames_missing(ledger_state.join, place):
            ledger_state.join.expire(place)
        if active() and expiry_record_due(ledger_state.join, place):
            sure = not leaves_frames_missing(ledger_state.join, place) or await _has_all_saved(
                ledger_state, edge_log, single_copies
            )
            ledger_state.fold()  # The frames may have just come.
            if not sure or ledger_state.join.waits_for_pages():
                place = ledger_state.join.expired
            if not (expiry_record := expiry_record_due(ledger_state.join, place)):
                continue
            with retried("Recording which frames are missing", Unreachable):
                await edge_log.save(expiry_record.records())
            await asyncio.sleep(EXPIRY_RECORD_EVERY_S - LOOK_EVERY_S)


async def _has_all_saved(ledger_state: LedgerState, edge_log: LogClient, single_copies: SingleCopies) -> bool:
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
    if not (unread := await _still_unread(ledger_state, unread - single_copies.replaced)):
        return True
    rows = await single_copies.save_stranded(unread)
    return bool(rows) and not await _still_unread(ledger_state, (unread | rows) - single_copies.replaced)


async def _still_unread(ledger_state: LedgerState, unread: BatchSet) -> BatchSet:
    """Wait a while for these batches to count. Returns those that do not."""
    with suppress(TimeoutError):
        async with asyncio.timeout(ASK_AGAIN_S):
            while unread := unread - ledger_state.reports.accepted - ledger_state.following.deferred:
                await asyncio.sleep(LOOK_EVERY_S / 4)
    return unread


def leaves_frames_missing(join: EpochJoin, place: Place) -> bool:
    """Whether expiring up to this place would make more frames missing, at once or when their slice ends."""
    for epoch_entries, frames in join.young_entries(place):
        slices = epoch_entries.slices[
            epoch_entries.expired_slices : -(-frames // epoch_entries.grid.slice_frames)
        ]
        if frames > epoch_entries.expired and (
            epoch_entries.sparse or (slices["included"] < slices["captured"]).any()
        ):
            return True
    return False


def _has_answered(epoch_entries: EpochEntries) -> bool:
    return bool(epoch_entries.answered)


def expiry_record_due(join: EpochJoin, place: Place) -> ExpiryRecord | None:
    place = max(place, join.expired)
    young = {
        epoch_entries: epoch_entries.slices_within(frames)
        for epoch_entries, frames in join.young_entries(place)
    }
    finished = []
    answered = np.flatnonzero(join.columns.of(_has_answered, bool)).tolist()
    for epoch_entries in (join.entries_by_epoch[number] for number in answered if not join.is_unread(number)):
        end, ranges = young.get(epoch_entries, epoch_entries.expired_slices), list[tuple[int, int]]()
        extend_ranges(
            ranges,
            np.array(sorted(epoch_entries.slice_number(it) for it in epoch_entries.answered if it < end)),
        )
        finished += [(epoch_entries.epoch.number, *each) for each in ranges]
    if not finished and not leaves_frames_missing(join, place):
        return None
    epochs = (join.entries_by_epoch[number].epoch for number, _, _ in finished)
    return ExpiryRecord(place, finished, starts={it.number: Place(it.run, it.first_frame) for it in epochs})
