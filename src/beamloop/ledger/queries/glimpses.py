"""Glimpses of the newest frames. They need neither the control store nor the watermark, so every ledger gives them.

Nothing here reaches a result. The last second's records are only kept, and worked on when somebody asks.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from itertools import groupby
from operator import itemgetter
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Cluster, Node
from beamloop.control.steering import AskSetting, PresentSetting
from beamloop.errors import Refused, Unreachable
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.ingest.log_follower import LogFollower
from beamloop.ledger.ingest.two_copy_quorum import TwoCopyQuorum
from beamloop.ledger.ledger_state import PLAUSIBLE_AHEAD_S, UNKNOWN_AGE_S, LedgerState
from beamloop.ledger.queries.counter_watch import CounterWatch
from beamloop.ledger.queries.messages import GlimpseAnswer, GlimpseQuery
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.model.entries import Mark
from beamloop.model.epochs import Epoch
from beamloop.model.glimpse import Glimpse
from beamloop.model.records import FRAME_KINDS, Records, RowFlag, Table
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.refine.protocol import Hit, Hits
from beamloop.storage.batch import Lot, select_rows
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from beamloop.storage.hedge import first_success

SPAN_S = 1.0
MAX_KEPT_S = (
    8.0  # Of frames at the declared rate. Beyond it, as while catching up, the earliest to arrive go.
)
AHEAD_SHARE = 0.05  # The newest second ends before this share of the frames, which may be strays.
REUSE_FOR_S = 0.3
MAX_HITS_SAMPLED = 128
INDEX_FOR_S = 0.1
MAP_CURRENT_S = 0.5  # After so long without a watermark, the agents are asked for the setting.
AGENT_WITHIN_S = 0.1

Index = Callable[[Sequence[Hit], float], Awaitable[list[bool]]]
"""Whether each of the first hits has a lattice, for as many as can be tried in this many seconds."""

_NO_FRAMES = Glimpse(0, None, None, 0, UNKNOWN_AGE_S)
_FRAME = np.dtype([("run", "i8"), ("frame", "i8"), ("lot", "i4"), ("row", "i4"), ("hit", "?"), ("beam", "?")])


class Glimpses:
    """`index` is None if the hutch indexes nothing."""

    def __init__(self, host: Host, cluster: Cluster, ledger_state: LedgerState, index: Index | None) -> None:
        self._host, self._ledger_state, self._index = host, ledger_state, index
        self._agents = [node.address for node in cluster.nodes("agent")]
        self._kept_s = SPAN_S + cluster.instrument.readback_lag_s  # Younger frames have no epoch yet.
        self._arrived: deque[tuple[float, Lot]] = deque()  # With when it arrived.
        self._following = ledger_state.following
        self._counter = CounterWatch(host, cluster.instrument, ledger_state.map)
        self._rows = 0  # In those.
        self._turn = asyncio.Lock()
        self._latest: tuple[Glimpse, float] | None = None  # With the time at which its age held.

    def register(self, viewers: SpareTime) -> None:
        viewers.call(GlimpseQuery, self._answer)

    async def run(self) -> NoReturn:
        await self._counter.run()

    async def follow_meanwhile(self, edges: Sequence[Node], edge_log: LogClient) -> None:
        """Follow the new batches while a starting ledger waits for the store. Runs until cancelled."""
        await asyncio.sleep(MAP_CURRENT_S)
        stored = BatchSet.union(it.batches for it in (await edge_log.holdings()).values() if it)
        self._following = LogFollower(self._host, edges, TwoCopyQuorum(stored), self.note, lambda: False)
        try:
            await self._following.run()
        finally:
            self._following = self._ledger_state.following

    def note(self, lot: Lot) -> None:
        if lot.records.kind not in FRAME_KINDS or not len(lot.records.rows):
            return
        self._arrived.append((now := self._host.now(), lot))
        self._rows += len(lot.records.rows)
        most_rows = MAX_KEPT_S * self._ledger_state.join.grid.rate_hz
        while len(self._arrived) > 1 and (self._arrived[0][0] < now - self._kept_s or self._rows > most_rows):
            self._rows -= len(self._arrived.popleft()[1].records.rows)

    def last_second(self) -> list[Lot]:
        """The lots of frames that arrived in the last second in which any did, and in the readback's lag before it."""
        return [lot for _, lot in self._arrived]

    async def _answer(self, _: GlimpseQuery, __: memoryview) -> GlimpseAnswer:
        async with self._turn:
            if self._latest is None or self._host.now() > self._latest[1] + REUSE_FOR_S:
                self._latest = await self._glimpse(), self._host.now()
        glimpse, made_at = self._latest
        return GlimpseAnswer(replace(glimpse, age_s=round(glimpse.age_s + self._host.now() - made_at, 4)))

    async def _glimpse(self) -> Glimpse:
        epoch = await self._present_epoch()
        if not self._following.caught_up():
            raise Refused("It has not read all that the edge nodes hold.")
        if not self._arrived:
            return _NO_FRAMES
        lots = [lot.records for _, lot in self._arrived]
        rate_hz = (epoch and epoch.rate_hz) or self._ledger_state.join.grid.rate_hz
        frames = _newest(self._without_strays(_distinct_frames(lots), rate_hz), math.ceil(SPAN_S * rate_hz))
        if not len(frames):
            return _NO_FRAMES
        hits = frames[frames["hit"] & frames["beam"]]
        hit_rate = len(hits) / with_beam if (with_beam := int(frames["beam"].sum())) else None
        lattices: list[bool] = []
        if epoch and hit_rate:
            sample = hits[
                sorted(self._host.random.sample(range(len(hits)), min(len(hits), MAX_HITS_SAMPLED)))
            ]
            crystals = self._screened(lots, sample, epoch)
            hit_rate *= len(crystals) / len(sample)
            if self._index and epoch.has_cell:
                self._host.random.shuffle(crystals)
                lattices = await self._index(crystals, INDEX_FOR_S)
        yield_ = (
            (hit_rate or 0.0) * sum(lattices) / len(lattices) if lattices else None if hit_rate else hit_rate
        )
        age_s = self._age_s(*frames[["run", "frame"]][-1].item())
        return Glimpse(len(frames), hit_rate, yield_, len(lattices), age_s)

    def _without_strays(self, frames: Table, rate_hz: float) -> Table:
        """Leaves out those that the detector cannot have reached since the last watermark.

        After a long outage that says little, so those that lie far beyond most others are left out too.
        """
        known, runs, numbers = self._ledger_state.map, frames["run"], frames["frame"]
        if (mark := known.watermark) and known.heard_at is not None:
            unread_s = self._host.now() - known.heard_at + mark.lag_s
            reach = mark.captured + 2 * rate_hz * (unread_s + PLAUSIBLE_AHEAD_S)
            last_run = mark.run + 1 if unread_s < MAP_CURRENT_S else math.inf
            frames = frames[(runs <= last_run) & ((runs != mark.run) | (numbers <= reach))]
        if not len(frames):
            return frames
        run, number = frames[["run", "frame"]][len(frames) // 2].item()
        is_near = (frames["run"] == run) & (frames["frame"] <= number + MAX_KEPT_S * rate_hz)
        return frames.compress(is_near | (frames["run"] < run))

    def _screened(self, lots: Sequence[Records], sample: Table, epoch: Epoch) -> list[Hit]:
        """The hits of the sample that are neither salt nor ice."""
        reader, crystals = self._ledger_state.join.reader, list[Hit]()
        for lot, places in groupby(sorted(sample[["lot", "row"]].tolist()), itemgetter(0)):
            records = select_rows(lots[lot], [row for _, row in places])
            marks = reader.marks(records, epoch, q := reader.vectors(records, epoch))
            frames, n_peaks = records.rows["frame"].tolist(), records.rows["n_peaks"].tolist()
            hits = Hits(records.run, reader.cell_of(epoch), frames, n_peaks, q, epoch.indexing).each()
            crystals += [hit for hit, its in zip(hits, marks, strict=True) if its & Mark.HIT.value]
        return crystals

    def _age_s(self, run: int, frame: int) -> float:
        """By the counter alone.

        A frame that no reading has counted yet may be from a backlog of which the gateway did not know. So it is taken
        to be as old as the last one that was counted.
        """
        end, now = Place(run, frame + 1), self._host.now()
        clocks = self._ledger_state.clock, self._counter.clock
        return min(UNKNOWN_AGE_S, *(clock.age_s(*min(end, clock.newest), now) for clock in clocks))

    def _map_is_current(self) -> bool:
        return self._host.now() <= (self._ledger_state.map.heard_at or -math.inf) + MAP_CURRENT_S

    async def _present_epoch(self) -> Epoch | None:
        """The newest, with the setting that an agent sees now. Hits cannot be indexed at an outdated distance."""
        known = self._ledger_state.map

        async def ask(address: str) -> PresentSetting:
            with closing(Caller(self._host, address)) as caller:
                return await caller.call(AskSetting(), PresentSetting, timeout_s=AGENT_WITHIN_S)

        if known.current and not self._map_is_current():
            with suppress(Unreachable):
                _, present = await first_success(self._agents, ask, 0.0, "No agent leads")
                return replace(known.current, setting=present.setting)
        return known.current


def _distinct_frames(lots: Sequence[Records]) -> Table:
    """Each frame of these records once, in order."""
    counts = [len(it.rows) for it in lots]
    rows, frames = np.concatenate([it.rows for it in lots]), np.zeros(sum(counts), _FRAME)
    frames["run"], frames["frame"] = np.repeat([it.run for it in lots], counts), rows["frame"]
    frames["lot"] = np.repeat(np.arange(len(lots)), counts)
    frames["row"] = np.concatenate([np.arange(count) for count in counts])
    frames["hit"], frames["beam"] = rows["flags"] & RowFlag.HIT.value != 0, ~(rows["monitor"] <= 0)
    frames = frames[np.lexsort((frames["frame"], frames["run"]))]
    return frames[np.r_[True, (np.diff(frames["run"]) != 0) | (np.diff(frames["frame"]) != 0)]]


def _newest(frames: Table, count: int) -> Table:
    """Those among the detector's newest `count` frames. Frames that arrive late may be of an earlier setting."""
    if not len(frames):
        return frames
    steps = np.where(np.diff(frames["run"]) == 0, np.diff(frames["frame"]), 1)
    places = np.r_[0, np.cumsum(steps, dtype=float)]
    return frames.compress(places > np.quantile(places, 1 - AHEAD_SHARE, method="lower") - count)[-count:]
