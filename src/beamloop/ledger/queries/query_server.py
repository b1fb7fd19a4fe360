"""Answers `ledger.queries.messages`, while this ledger is the one that publishes."""

from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from beamloop.errors import InputError, Refused
from beamloop.ledger.counting import plots
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.counting.page_cache import PLOTS_PAGE
from beamloop.ledger.counting.ranges import extend_ranges
from beamloop.ledger.counting.rules import counts_as_hit, lacks_pixels
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.queries import answers
from beamloop.ledger.queries.messages import (
    MAX_RANGES,
    CompareAnswer,
    CompareQuery,
    FrameAnswer,
    FrameListAnswer,
    FrameListQuery,
    FrameQuery,
    LatestHitAnswer,
    LatestHitQuery,
    PlotsAnswer,
    PlotsQuery,
    StayAnswer,
    StayQuery,
    SummaryAnswer,
    SummaryQuery,
)
from beamloop.ledger.queries.redrawing import Redrawing
from beamloop.ledger.queries.slices import SlicesAnswer, SlicesQuery, slices_of
from beamloop.ledger.queries.spare_time import SpareTime, in_time
from beamloop.ledger.queries.stays import stay_of, with_outcomes
from beamloop.ledger.queries.summary import summary_of
from beamloop.model.insights import LatestHit
from beamloop.model.records import CRYSTAL, BatchId, Table
from beamloop.model.results import FrameList, FrameStory
from beamloop.net.host import Host
from beamloop.storage.client import LogClient

MAX_PAGES_A_LIST = 120
HOLDINGS_TIMEOUT_S = 0.3
LATELY_S = 5.0


class QueryServer:
    """Only a fold tells the judge of a new or woken epoch, so one comes right before each question to it."""

    def __init__(
        self,
        host: Host,
        ledger_state: LedgerState,
        log: LogClient,
        active: Callable[[], bool],
        lacks_frames_of: Callable[[int], bool],
    ) -> None:
        self._host = host
        self._fold = ledger_state.fold
        self._join = ledger_state.join
        self._judge = ledger_state.judge
        self._review = ledger_state.judge.review
        self._instrument = ledger_state.instrument
        self._log = log
        self._active = active
        self._lacks_frames_of = lacks_frames_of
        self._redrawing = Redrawing(ledger_state.join.reader, log)

    def register(self, viewers: SpareTime, trials: SpareTime) -> None:
        viewers.call(FrameQuery, self._frame)
        viewers.call(CompareQuery, self._compare)
        viewers.call(FrameListQuery, self._list)
        viewers.call(PlotsQuery, self._plots)
        viewers.call(SummaryQuery, self._summary)
        trials.call(StayQuery, self._stay)
        trials.call(SlicesQuery, self._slices)
        viewers.call(LatestHitQuery, self._latest_hit)

    async def _frame(self, query: FrameQuery, _: memoryview) -> FrameAnswer:
        self._require_active()
        epochs = self._join.entries_by_epoch
        if (index := epochs.index_at(query.run, query.frame)) >= 0:
            await self._read_ahead(epochs.numbers_by_place[index])
        if (epoch_entries := self._join.locate(query.run, query.frame)) is None:
            return FrameAnswer(FrameStory(query.run, query.frame, "unknown"))
        self._require_read(epoch_entries.epoch.number)
        number, place = divmod(
            query.frame - epoch_entries.epoch.first_frame, epoch_entries.grid.window_frames
        )
        holdings = await self._log.holdings(HOLDINGS_TIMEOUT_S)
        entry = (await _page(epoch_entries, number))[place]
        batch = BatchId(int(entry["stream"]), int(entry["sequence"]))
        nodes = tuple(name for name, held in holdings.items() if held and batch in held.batches)
        pending = self._review.is_pending(epoch_entries.epoch.number, query.frame)
        return FrameAnswer(answers.story(epoch_entries, query.frame, entry, pending=pending, nodes=nodes))

    async def _compare(self, query: CompareQuery, _: memoryview) -> CompareAnswer:
        entries_by_epoch = await self._epoch_entries(query.epoch), await self._epoch_entries(query.against)
        for epoch_entries in entries_by_epoch:
            if epoch_entries.epoch.kind != "steady":
                raise InputError(
                    f"Epoch {epoch_entries.epoch.number} is a transition, which has no one setting. "
                    "Compare steady epochs."
                )
        self._fold()
        return CompareAnswer(self._judge.compare(query.epoch, query.against))

    async def _list(self, query: FrameListQuery, _: memoryview) -> FrameListAnswer:
        epoch_entries = await self._epoch_entries(query.epoch)
        ranges: list[tuple[int, int]] = []
        next_frame = None
        for read, number in enumerate(answers.pages_with(epoch_entries, query.which, query.from_frame)):
            if read == MAX_PAGES_A_LIST or len(ranges) >= MAX_RANGES:
                next_frame = epoch_entries.epoch.first_frame + number * epoch_entries.grid.window_frames
                break
            frames = answers.frames_in(epoch_entries, number, await _page(epoch_entries, number), query.which)
            if query.which == "shed":
                frames = frames[
                    [not self._review.is_pending(query.epoch, frame) for frame in frames.tolist()]
                ]
            extend_ranges(ranges, frames[frames >= query.from_frame])
        if query.which == "missing":
            ranges = answers.with_gaps(epoch_entries, ranges, query.from_frame, next_frame)
        return FrameListAnswer(FrameList(query.epoch, epoch_entries.epoch.run, ranges, next_frame))

    async def _plots(self, query: PlotsQuery, _: memoryview) -> PlotsAnswer:
        epoch_entries = await self._epoch_entries(query.epoch, or_open=True)
        reader, epoch = self._join.reader, epoch_entries.epoch
        corrected = reader.geometry_text(epoch) != reader.geometry_text(epoch.at_version(0))
        corrected |= epoch.indexing.energy_from != epoch.at_version(0).indexing.energy_from
        outdated = corrected or epoch_entries.totals["disputed"] > 0
        redrawn = (
            await in_time(self._redrawing.peaks_of(epoch_entries), "Reading its peaks") if outdated else None
        )
        drawn = await _page(epoch_entries, PLOTS_PAGE)
        if epoch_entries.epoch.indexing != epoch.indexing:
            raise Refused(f"Epoch {epoch.number} has just been corrected. Try again.")
        of_peaks = drawn if redrawn is None else redrawn
        return PlotsAnswer(plots.plots_of(of_peaks, drawn, epoch, plots.axes_of(reader, epoch)))

    async def _summary(self, query: SummaryQuery, _: memoryview) -> SummaryAnswer:
        epoch_entries = await self._epoch_entries(query.epoch)
        if query.target_indexed < 1:
            raise InputError(f"The target is {query.target_indexed} indexed frames. Give at least 1.")
        # It sums over the earlier epochs.
        self._require_read(min([*(self._join.unread or ()), query.epoch]))
        await self._judge.best.prepare(epoch_entries)
        drawn = await _page(epoch_entries, PLOTS_PAGE)
        self._fold()
        return SummaryAnswer(
            summary_of(epoch_entries, drawn, self._join, self._judge, self._instrument, query.target_indexed)
        )

    async def _stay(self, query: StayQuery, _: memoryview) -> StayAnswer:
        epoch_entries = await self._epoch_entries(query.epoch)
        if epoch_entries.sparse or not 0 <= query.first_slice < query.end_slice <= epoch_entries.slice_count:
            raise Refused(f"This ledger does not have those frames of epoch {query.epoch} yet. Try again.")
        slices = {}
        for index in range(query.first_slice, query.end_slice):
            while (entries := epoch_entries.entries(index)) is None:
                await _page(epoch_entries, index // epoch_entries.grid.window_slices)
            slices[epoch_entries.first_frame_of(index)] = entries.copy()
        stay = stay_of(epoch_entries.epoch.run, slices, partial(self._review.is_pending, query.epoch))
        if query.indexer == "hutch" and (hutch := self._judge.hutch):
            stay = with_outcomes(stay, hutch.tallies(query.epoch, query.first_slice, query.end_slice))
        first_frame = epoch_entries.first_frame_of(query.first_slice)
        ring = self._join.rings.of(epoch_entries.epoch.run, first_frame, first_frame + stay.captured)
        return StayAnswer(replace(stay, ring=ring))

    async def _slices(self, query: SlicesQuery, _: memoryview) -> SlicesAnswer:
        epoch_entries = await self._epoch_entries(query.epoch)
        outcomes = partial(self._judge.settled_outcomes, query.epoch)
        return SlicesAnswer(slices_of(epoch_entries, query.first_slice, outcomes))

    async def _latest_hit(self, query: LatestHitQuery, _: memoryview) -> LatestHitAnswer:
        epoch_entries = await self._epoch_entries(query.epoch, or_open=True)
        epoch, grid = epoch_entries.epoch, epoch_entries.grid
        if not len(
            with_hits := np.flatnonzero(epoch_entries.slices["hits"] > epoch_entries.slices["without_pixels"])
        ):
            return LatestHitAnswer(None)
        index = int(with_hits[-1])
        frame, crystals = (
            epoch_entries.findings.newest_indexed,
            np.frombuffer(epoch_entries.findings.newest_crystals, CRYSTAL),
        )
        is_old = frame < max(epoch.first_frame, epoch_entries.first_frame_of(index) - LATELY_S * grid.rate_hz)
        number, place = divmod(frame - epoch.first_frame, grid.window_frames)
        if is_old or lacks_pixels((await _page(epoch_entries, number))[place]):
            page = await _page(epoch_entries, number := index // grid.window_slices)
            place = int(np.flatnonzero(counts_as_hit(page) & ~lacks_pixels(page)).max(initial=0))
            frame, crystals = epoch.first_frame + number * grid.window_frames + place, crystals[:0]
        number, place = divmod(frame - epoch.first_frame, grid.window_frames)
        entry = (await _page(epoch_entries, number))[place]
        if not counts_as_hit(entry) or lacks_pixels(entry):
            return LatestHitAnswer(None)
        hit = LatestHit(
            epoch.number,
            epoch.run,
            frame,
            (int(entry["stream"]), int(entry["sequence"])),
            int(entry["row"]),
            distance_of(epoch),
            self._join.reader.cell_of(epoch),
            crystals["basis"].tolist(),
            crystals["resolution_a"].tolist(),
            self._join.reader.geometry_text(epoch),
            self._join.reader.overruled_ev(epoch),
        )
        return LatestHitAnswer(hit)

    def _require_active(self) -> None:
        if not self._active():
            raise Refused("This ledger is a standby, or is catching up. Try again in a moment.")

    def _require_read(self, epoch: int) -> None:
        if self._join.is_unread(epoch):
            raise Refused(
                f"The ledger is still reading the records of epoch {epoch} again. `beamloop status` shows how far it "
                "has got."
            )
        if self._join.entries_by_epoch[epoch].epoch.end_frame is not None and self._lacks_frames_of(epoch):
            raise Refused(
                f"That is not known yet, since some frames of epoch {epoch} are on no edge node that answers. "
                "Bring the nodes back."
            )

    async def _read_ahead(self, number: int) -> None:
        """An old epoch lies on the disk, for which the loop must not wait."""
        await in_time(self._join.entries_by_epoch.load(self._host, number))

    async def _epoch_entries(self, epoch: int, *, or_open: bool = False) -> EpochEntries:
        """With `or_open`, an open epoch will do although only its newest frames are read."""
        await self._read_ahead(epoch)
        self._require_active()
        if not 0 <= epoch < len(entries_by_epoch := self._join.entries_by_epoch):
            raise InputError(
                f"There is no epoch {epoch}. The epochs so far are 0 to {len(entries_by_epoch) - 1}."
            )
        if not or_open or entries_by_epoch[epoch].epoch.end_frame is not None:
            self._require_read(epoch)
        return entries_by_epoch[epoch]


async def _page(epoch_entries: EpochEntries, number: int) -> Table:
    return await in_time(epoch_entries.loaded_page(number))
