"""Notices counted records that no edge node holds any more, and marks their frames.

This is loss beyond the promise. It is declared only when every node has answered, twice running, without the batch,
and none knows it to be in the archive.
A lost frame stays included, since coverage never falls. A lost hit that has no outcome ends as a listed failure, and
leaves the verdicts. All of that is undone if the record comes back.
"""

import asyncio
import logging
from typing import NoReturn

import numpy as np

from beamloop.ledger.accounts import Accounts
from beamloop.model.entries import REASON_LOST, Mark
from beamloop.model.records import Status, Table
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient

log = logging.getLogger(__name__)

LOOK_EVERY_S = 4.0


async def watch_for_losses(accounts: Accounts, edge_log: LogClient) -> NoReturn:
    reports, suspects = accounts.reports, BatchSet()
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        counted = reports.counted()
        holdings = (await edge_log.holdings()).values()
        if not all(holdings):
            suspects = BatchSet()
            continue
        absent = counted - BatchSet.union(held.batches | held.archived for held in holdings if held)
        reports.lost, suspects = absent & suspects, absent
        if newly_lost := (reports.lost & reports.accepted) - accounts.tally.unfolded():
            log.error("%d counted batches are on no edge node", len(newly_lost))
            await _mark_all(accounts, newly_lost)
            accounts.following.await_again(newly_lost)


async def _mark_all(accounts: Accounts, batches: BatchSet) -> None:
    for book in accounts.tally.books[::-1]:
        for number in reversed(range(len(book.notes))):
            places = mark_lost(await book.loaded_page(number), batches)
            if len(places):
                accounts.tally.wrote(book, number, places)
                accounts.fold()


def mark_lost(page: Table, batches: BatchSet) -> np.ndarray:
    """Returns the places of the entries whose record lay in one of these batches."""
    lost = np.zeros(len(page), bool)
    for stream in np.intersect1d(page["stream"], list(batches.bounds)).tolist():
        inside = np.searchsorted(batches.bounds[stream], page["sequence"], side="right") % 2 == 1
        lost |= (page["stream"] == stream) & inside & (page["marks"] != 0)
    page["marks"][lost] |= Mark.LOST.value
    unanswered = lost & (page["marks"] & Mark.HIT.value != 0) & (page["status"] == Status.NONE)
    page["status"][unanswered], page["reason"][unanswered] = Status.FAILED, REASON_LOST
    page["outcome_checksum"][unanswered] = np.iinfo(np.uint32).max
    # Blanks leave with the hits, so that the loss cannot bias the hit rate.
    if unanswered.any():
        page["marks"][lost] &= ~np.uint16(Mark.USABLE.value)
    return np.flatnonzero(lost)
