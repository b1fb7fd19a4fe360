"""Asks the edge nodes how far the frames themselves have come: now and then, and often while the counter is doubted."""

import asyncio
import math
from contextlib import closing, suppress
from functools import partial
from typing import NoReturn

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.counter.leaps import MAX_FRAME
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.epics.counter import ImageCount
from beamloop.errors import BeamloopError
from beamloop.model.records import FRAME_KINDS, BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.storage.batch import parse_lots
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, AskRange, FetchBatches, Fetched, InRange
from beamloop.storage.streams import stream_kind

ASK_EVERY_S = (
    0.02  # A pulse train waits for the answer. For a PV it must come before the next series is armed.
)
ASK_SLOWLY_EVERY_S = 0.1
COMPARE_EVERY_S = 0.5
TIMEOUT_S = 1.0


async def keep_asking(host: Host, cluster: Cluster, sequencer: Sequencer, images: ImageCount) -> NoReturn:
    edges = ByNode(host.membership.members, cluster.nodes("edge"), lambda node: node)
    await edges.run_each(partial(_keep_asking_node, host, sequencer, images))


async def _keep_asking_node(host: Host, sequencer: Sequencer, images: ImageCount, node: Node) -> NoReturn:
    with closing(Caller(host, node.address)) as caller:
        compare_at = host.now() + COMPARE_EVERY_S
        while True:
            if sequencer.timeline.open and host.now() >= compare_at:
                with suppress(BeamloopError):
                    await _compare(host, sequencer, caller)
                compare_at = host.now() + (
                    ASK_SLOWLY_EVERY_S if sequencer.counting.gains.lead else COMPARE_EVERY_S
                )
            if doubted := sequencer.counting.doubted_from:
                with suppress(BeamloopError):
                    frame, _ = await _newest_frame(caller, *doubted)
                    if doubted == sequencer.counting.doubted_from:
                        sequencer.counting.on_frame_saved(frame, host.now())
            if (run := images.unproven_run) is not None:
                with suppress(BeamloopError):
                    if (await _newest_frame(caller, run, 0))[0] >= 0:
                        images.on_frame_saved(run, host.now())
            can_wait = sequencer.counting.counter_trouble or (run is not None and not images.counts_alone)
            await asyncio.sleep(ASK_SLOWLY_EVERY_S if can_wait else ASK_EVERY_S)


async def _compare(host: Host, sequencer: Sequencer, caller: Caller) -> None:
    gains, timeline = sequencer.counting.gains, sequencer.timeline
    frame, time_s = await _newest_frame(caller, timeline.run, gains.newest + 1)
    if frame < timeline.counts.captured + timeline.dating.rate.hz:  # Else its number is made up.
        gains.note_saved(frame, time_s, timeline.counts.captured, timeline.dating.rate.hz, host.now())


async def _newest_frame(caller: Caller, run: int, first_frame: int) -> tuple[int, float]:
    """The highest number, and its `time_s`, in the last batch of each writer that has reached `first_frame`. Or -1."""
    found = await caller.call(AskRange(run, first_frame, MAX_FRAME), InRange, timeout_s=TIMEOUT_S)
    last = [
        BatchId(stream, bounds[-1] - 1)
        for stream, bounds in found.batches.bounds.items()
        if stream_kind(stream) in FRAME_KINDS
    ]
    if not last:
        return -1, math.nan
    packet = await caller.exchange(FetchBatches(last[-MAX_BATCHES_A_FETCH:]), timeout_s=TIMEOUT_S)
    expect(packet, Fetched)
    of_run = [lot.records for lot in parse_lots(packet.payload) if lot.records.run == run]
    newest = (it.rows[it.rows["frame"].argmax()] for it in of_run if len(it.rows))
    return max(((int(row["frame"]), float(row["time_s"])) for row in newest), default=(-1, math.nan))
