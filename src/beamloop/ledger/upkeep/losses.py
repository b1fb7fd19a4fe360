"""Notices counted records that no edge node holds any more, and marks their frames.

This is loss beyond the promise. It is declared only when every node has answered, twice running, without the batch,
and none knows it to be in the archive.
A lost frame stays included, since coverage never falls. A lost hit that has no outcome ends as a listed failure, and
leaves the verdicts. All of that is undone if the record comes back, or if the survey that follows finds another.

Trimmed pixels that the archive has lost cost only themselves. The archive tells the edge nodes of those.
"""

import asyncio
import logging
from collections.abc import Collection
from typing import NoReturn

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.ledger.counting.rules import are_candidates
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.upkeep.loss_rescan import LossRescan, frames_lost, has_lost_frames, of_kind, stored_in
from beamloop.model.entries import REASON_LOST, Mark
from beamloop.model.records import FRAME_KINDS, Kind, Status, Table
from beamloop.net.retries import retried
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.protocol import Holdings

log = logging.getLogger(__name__)

LOOK_EVERY_S = 4.0


async def watch_for_losses(ledger_state: LedgerState, edge_log: LogClient, survey: LossRescan) -> NoReturn:
    reports, suspects, surveyed = ledger_state.reports, BatchSet(), BatchSet()
    away = BatchSet()  # Only in the archive when the logs were last read, so they may yet hold a duplicate.
    lost_frames = 0  # When the outcomes were last surveyed.
    without_pixels: BatchSet | None = None  # As last marked. A checkpoint may hold other marks.

    async def ask_edge_nodes() -> Collection[Holdings | None]:
        answers = await edge_log.holdings()
        ledger_state.copy_places.hear([*ledger_state.following.nodes.values()], answers)
        return answers.values()

    await ask_edge_nodes()  # So that the first results already say where the copies lie.
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        counted = reports.counted()
        # Before the holdings, so that a frame that is found again after them brings on another survey.
        lost_now = ledger_state.join.columns.total(frames_lost) if reports.lost else 0
        holdings = await ask_edge_nodes()
        if not all(holdings):
            suspects = BatchSet()
            continue
        on_edge = BatchSet.union(held.batches for held in holdings if held)
        absent = counted - on_edge - BatchSet.union(held.archived for held in holdings if held)
        reports.lost, suspects = absent & suspects, absent
        if newly_lost := (reports.lost & reports.accepted) - ledger_state.join.unfolded():
            log.error("%d counted batches are on no edge node", len(newly_lost))
            await _mark_all(ledger_state, newly_lost)
            ledger_state.following.await_again(newly_lost)
            lost_now = -1  # It was counted before these, which may all be found again by the next look.
        await _fail_superseded(ledger_state)
        unsurveyed = reports.lost - surveyed - reports.accepted
        back = away & on_edge
        with retried("Looking for other records of lost frames", BeamloopError):
            if of_kind(unsurveyed, *FRAME_KINDS):
                await survey.find_duplicates(BatchSet())
            elif back:
                await survey.find_duplicates(on_edge - back)
            # A hit that is lost keeps its outcome, and may since have been found again.
            news = unsurveyed or lost_now != lost_frames or (back and back == away)
            if news and of_kind(reports.lost, Kind.OUTCOMES):
                await survey.forget_lost_outcomes(on_edge)
                lost_frames = lost_now
            surveyed.update(unsurveyed)
            away = counted - on_edge - reports.lost if reports.lost else BatchSet()
        surveyed &= reports.lost
        said = [held.pixels_lost for held in holdings if held and held.pixels_lost is not None]
        if not said and without_pixels is None:  # Otherwise this ledger may have heard a later word.
            said = [held.pixels_lost_before for held in holdings if held and held.pixels_lost_before]
        if said:
            with retried("Marking the hits whose pixels are lost", BeamloopError):
                if (gone := BatchSet.union(said) & counted) != without_pixels:
                    await survey.mark_lost_pixels(gone, on_edge)
                    without_pixels = gone


async def _mark_all(ledger_state: LedgerState, batches: BatchSet) -> None:
    for epoch_entries in reversed(ledger_state.join.entries_by_epoch):
        for number in epoch_entries.windows[::-1]:
            places = mark_lost(
                await epoch_entries.loaded_page(number), batches, epoch_entries.epoch.indexing.version
            )
            if len(places):
                ledger_state.join.wrote(epoch_entries, number, places)
                ledger_state.fold()


async def _fail_superseded(ledger_state: LedgerState) -> None:
    """A lost hit cannot be indexed again, so it fails under its epoch's new version."""
    join = ledger_state.join
    if not ledger_state.reports.lost:
        return
    for epoch in np.flatnonzero(join.columns.of(has_lost_frames, bool)).tolist():
        if not (epoch_entries := join.entries_by_epoch[epoch]).epoch.superseded:
            continue
        for place in [] if epoch_entries.final else np.flatnonzero(epoch_entries.marked(Mark.LOST)).tolist():
            page = await epoch_entries.loaded_page(number := epoch_entries.windows[place])
            if len(
                places := mark_lost(page, ledger_state.reports.lost, epoch_entries.epoch.indexing.version)
            ):
                ledger_state.join.wrote(epoch_entries, number, places)
                ledger_state.fold()


def mark_lost(page: Table, batches: BatchSet, version: int = 0) -> np.ndarray:
    """Returns the places of the entries whose record lay in one of these batches."""
    lost = stored_in(page, batches)
    page["marks"][lost] |= Mark.LOST.value
    unanswered = lost & are_candidates(page) & (page["status"] == Status.NONE)
    page["status"][unanswered], page["reason"][unanswered] = Status.FAILED, REASON_LOST
    page["outcome_checksum"][unanswered], page["version"][unanswered] = np.iinfo(np.uint32).max, version
    # Blanks leave with the hits, so that the loss cannot bias the hit rate.
    if unanswered.any():
        page["marks"][lost] &= ~np.uint16(Mark.USABLE.value)
    return np.flatnonzero(lost)
