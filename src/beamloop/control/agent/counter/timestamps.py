"""Reads from the edge nodes the detector's own timestamps of frames that were taken while nobody read its counter."""

import asyncio
import math
from collections.abc import Sequence
from contextlib import closing, suppress
from itertools import pairwise

from beamloop.config.cluster import Cluster, Node
from beamloop.control.agent.counter.dating import MAX_ERROR_S, Undated
from beamloop.control.agent.counter.leaps import MAX_FRAME
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.instrument import Series
from beamloop.errors import BeamloopError
from beamloop.model.records import FRAME_KINDS, BatchId
from beamloop.net.calls import Caller, expect
from beamloop.net.host import Host
from beamloop.storage.batch import parse_lots
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH, AskRange, FetchBatches, Fetched, InRange
from beamloop.storage.streams import stream_kind

READ_WITHIN_S = 0.3  # Counting waits for this, and matters more than clock times do.
_BATCHES_A_WRITER = 8  # So many are read from each range, evenly spread.


class OutageDating:
    """Before a reading of the counter that follows an outage is counted, has the outage's frames dated."""

    def __init__(self, host: Host, cluster: Cluster, sequencer: Sequencer) -> None:
        self._host, self._cluster, self._sequencer = host, cluster, sequencer
        self._read_at = -math.inf

    async def prepare(self, listed: Sequence[Series], span: Span) -> None:
        """Call it with every reading. It waits only if the detector has paused in an outage, for `READ_WITHIN_S`."""
        unread_s, self._read_at = span.received - self._read_at, span.sent
        timeline, epochs = self._sequencer.timeline, self._sequencer.catalogue.epochs
        if unread_s <= MAX_ERROR_S or not epochs:
            return
        own = (it for it in listed if it.id in self._sequencer.counting.current_series and not it.recorded)
        captured = min(max((it.captured for it in own), default=0), MAX_FRAME)
        if undated := timeline.dating.undated(epochs, timeline.counts.captured, captured):
            nodes = self._host.membership.members.known.read(self._cluster.nodes("edge"))
            timestamps = await _read_timestamps(self._host, nodes, undated, timeline.dating.rate.hz)
            timeline.dating.note_timestamps(undated, timestamps)


async def _read_timestamps(
    host: Host, nodes: list[Node], undated: Undated, rate_hz: float
) -> dict[int, float]:
    """The `time_s` of some saved frames, by number: enough to show each pause among the undated ones.

    It returns what it has after `READ_WITHIN_S`, and never fails.
    """
    found: dict[int, float] = {}

    async def ask(node: Node) -> None:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            ranges = [range(undated.known_frame, undated.known_frame + 1), undated.frames]
            asked: set[range] = set()
            while ranges:
                for frames in ranges:
                    found.update(await _sample(caller, undated.run, frames))
                asked.update(ranges)
                ranges = [it for it in _unread_pauses(found, undated, rate_hz) if it not in asked]

    with suppress(TimeoutError):
        async with asyncio.timeout(READ_WITHIN_S):
            await asyncio.gather(*map(ask, nodes))
    return found


def _unread_pauses(found: dict[int, float], undated: Undated, rate_hz: float) -> list[range]:
    """The ranges of undated frames that have not been read, and hold a pause somewhere."""
    return [
        between
        for (low, low_s), (high, high_s) in pairwise(sorted(found.items()))
        if (between := range(max(low + 1, undated.frames.start), min(high, undated.frames.stop)))
        and high_s - low_s - (high - low) / rate_hz > MAX_ERROR_S / 2
    ]


async def _sample(caller: Caller, run: int, frames: range) -> dict[int, float]:
    held = await caller.call(AskRange(run, frames.start, frames.stop), InRange, timeout_s=READ_WITHIN_S)
    spread = {
        BatchId(stream, bounds[0] + (bounds[-1] - 1 - bounds[0]) * part // (_BATCHES_A_WRITER - 1)): None
        for part in reversed(range(_BATCHES_A_WRITER))
        for stream, bounds in held.batches.bounds.items()
        if stream_kind(stream) in FRAME_KINDS
    }
    packet = await caller.exchange(FetchBatches([*spread][:MAX_BATCHES_A_FETCH]), timeout_s=READ_WITHIN_S)
    expect(packet, Fetched)
    return {
        frame: time_s
        for lot in parse_lots(packet.payload)
        if lot.records.run == run
        for frame, time_s in lot.records.rows[["frame", "time_s"]].tolist()
        if math.isfinite(time_s)
    }
