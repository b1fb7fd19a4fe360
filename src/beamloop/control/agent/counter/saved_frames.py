"""Asks the edge nodes how far the frames themselves have come: often while anything waits for the answer."""

import asyncio
import math
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.counter.leaps import MAX_FRAME
from beamloop.control.agent.counter.strays import Strays
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.epics.counter import ImageCount
from beamloop.errors import BeamloopError
from beamloop.model.records import FRAME_KINDS, BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.storage.batch import parse_lots
from beamloop.storage.protocol import (
    MAX_BATCHES_A_FETCH,
    AskRange,
    FetchBatches,
    Fetched,
    InRange,
    SavedFrame,
)
from beamloop.storage.streams import stream_kind

ASK_EVERY_S = (
    0.02  # A pulse train waits for the answer. For a PV it must come before the next series is armed.
)
ASK_SLOWLY_EVERY_S = 0.1
COMPARE_EVERY_S, AWAITED_EVERY_S = 0.5, 0.03
TRAILS_S = 0.1  # Of frames: more than a beat, and what lanes take to save one.
MADE_UP_S = 10.0  # Of frames. No counter lags by so many.
TIMEOUT_S = 1.0
_NONE = SavedFrame(-1, math.nan)


async def keep_asking(host: Host, cluster: Cluster, sequencer: Sequencer, images: ImageCount) -> NoReturn:
    edges = ByNode(host.membership.members, cluster.nodes("edge"), lambda node: node)
    with closing(Strays(host, cluster.nodes("edge"))) as strays:
        await edges.run_each(partial(_keep_asking_node, host, sequencer, strays, images))


async def _keep_asking_node(
    host: Host, sequencer: Sequencer, strays: Strays, images: ImageCount, node: Node
) -> NoReturn:
    with closing(Caller(host, node.address)) as caller:
        compared_at = -math.inf  # A new agent's watermark waits for the first answer.
        while True:
            if sequencer.timeline.open and host.now() >= compared_at + _compare_every_s(sequencer):
                with suppress(BeamloopError):
                    await _compare(host, sequencer, strays, caller)
                compared_at = host.now()
            if doubted := sequencer.counting.doubted_from:
                with suppress(BeamloopError):
                    frame = (await _newest_frame(caller, *doubted)).frame
                    if doubted == sequencer.counting.doubted_from:
                        sequencer.counting.on_frame_saved(frame, host.now())
            if (run := images.unproven_run) is not None:
                with suppress(BeamloopError):
                    if (await _newest_frame(caller, run, 0)).frame >= 0:
                        images.on_frame_saved(run, host.now())
            can_wait = sequencer.counting.counter_trouble or (run is not None and not images.counts_alone)
            await asyncio.sleep(ASK_SLOWLY_EVERY_S if can_wait else ASK_EVERY_S)


def _compare_every_s(sequencer: Sequencer) -> float:
    """Often while the watermark waits, and most often if a command is about to end the epoch there."""
    if not sequencer.counting.awaits_saved_frame:
        return COMPARE_EVERY_S
    return 0.0 if sequencer.head.move else AWAITED_EVERY_S


async def _compare(host: Host, sequencer: Sequencer, strays: Strays, caller: Caller) -> None:
    counting, timeline, run = sequencer.counting, sequencer.timeline, sequencer.timeline.run
    made_up_from = min(timeline.counts.captured + math.ceil(MADE_UP_S * timeline.dating.rate.hz), MAX_FRAME)
    saved = await _newest_frame(
        caller, run, max(counting.newest_saved, strays.highest(run)) + 1, made_up_from
    )
    found_at, count = host.now(), timeline.counts.captured
    if run != timeline.run:
        return
    uncounted_s = found_at - counting.times.uncounted_after + TRAILS_S
    is_ahead = saved.frame > count + uncounted_s * timeline.dating.rate.hz
    if is_ahead and await strays.includes(run, saved.frame, count):
        saved = _NONE
    if saved.frame < 0 and counting.newest_saved < min(strays.highest(run), count - 1):
        saved = await _newest_frame(caller, run, counting.newest_saved + 1, count)
        found_at = host.now()
    if saved.frame > counting.newest_saved and run == timeline.run:
        counting.on_newest_saved(saved.frame, saved.time_s, found_at, saved.ago_s)


async def _newest_frame(caller: Caller, run: int, first_frame: int, end_frame: int = MAX_FRAME) -> SavedFrame:
    """A node that is saving the run knows it by heart. Otherwise the last batch of each writer in the range is read."""
    request = AskRange(run, first_frame, end_frame, newest_suffices=True)
    found = await caller.call(request, InRange, timeout_s=TIMEOUT_S)
    if found.newest:
        return found.newest if found.newest.frame >= first_frame else _NONE
    last = [
        BatchId(stream, bounds[-1] - 1)
        for stream, bounds in (found.batches - found.unsaved).bounds.items()
        if stream_kind(stream) in FRAME_KINDS
    ]
    if not last:
        return _NONE
    packet = await caller.exchange(FetchBatches(last[-MAX_BATCHES_A_FETCH:]), timeout_s=TIMEOUT_S)
    expect(packet, Fetched)
    of_run = (lot.records.rows for lot in parse_lots(packet.payload) if lot.records.run == run)
    in_range = (rows[rows["frame"] < end_frame] for rows in of_run)
    newest = (rows[rows["frame"].argmax()] for rows in in_range if len(rows))
    frames = (SavedFrame(int(row["frame"]), float(row["time_s"])) for row in newest)
    return max(frames, key=lambda it: it.frame, default=_NONE)
