"""Counts an epoch under an indexing version that it has left behind, from the records on the edge nodes.

An epoch shows such a version's figures until the new one has answered every hit. The ledger's entries count only the
new one, so after a loss of the control store the old figures are counted here, in an epoch of their own.
"""

import asyncio
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting.batch_group import BatchGroup
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.judging.assessment import Shown, remote_result
from beamloop.ledger.judging.tag_review import judged_tags
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.results import TagResult, Verdict
from beamloop.storage.batch import Lot
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.protocol import AskRange

FRAMES_AT_ONCE = 20_000  # Rounded up to whole windows. Only their entries are in memory.


class Superseded(NamedTuple):
    """An epoch's counts and intervals under one version. No single frames are kept, and there is no verdict."""

    epoch_entries: EpochEntries
    shown: Shown
    tags: list[TagResult]


async def count_version(
    ranges: RangeReader,
    reader: FrameClassifier,
    config: VerdictConfig,
    epoch_entries: EpochEntries,
    version: int,
) -> Superseded:
    """Count the epoch of `epoch_entries` with the outcomes of `version`. It may raise `Incomplete`."""
    epoch, grid = epoch_entries.epoch.at_version(version), epoch_entries.grid
    join, review = EpochJoin(grid, reader), VerdictState(grid, config)
    join.pages.cannot_save = True
    # A tally numbers its epochs from 0.
    join.apply_map(
        [replace(epoch, number=0, end_frame=(end := epoch.first_frame + epoch_entries.captured))], None
    )
    (own,) = join.entries_by_epoch
    review.update(own, [])
    step = (
        max(epoch_entries.captured, 1)
        if epoch_entries.sparse
        else -(-FRAMES_AT_ONCE // grid.window_frames) * grid.window_frames
    )
    for first in range(epoch.first_frame, end, step):
        request, lots = AskRange(epoch.run, first, min(first + step, end)), list[Lot]()
        await ranges.read(await ranges.locate(request), lots.append)
        for parcel in (BatchGroup.of([lot]) for lot in lots if lot.records.run == epoch.run):
            frames = parcel.rows["frame"]
            inside = np.flatnonzero((first <= frames) & (frames < request.end_frame))
            join.take(parcel.batches[0], parcel.records(inside))
        changed = np.array(join.fold().get(0, []), np.int64)
        review.update(own, changed[own.slices["included"][changed] > 0].tolist())
        join.pages.resident.clear()
        await asyncio.sleep(0)
    review.catch_up(0)
    report, tag_review = review.report(0), review.tags_of(0)
    tags = judged_tags(0, Verdict(), (), shown=tag_review, judging=tag_review) if epoch.tagging.names else []
    own.epoch = epoch
    remote = remote_result(own, 0, report.index_rate, report.yield_, report.resolution_a)
    return Superseded(own, Shown(report.hit_rate, remote, None, Verdict(), report.jet_steps), tags)
