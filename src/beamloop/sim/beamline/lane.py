"""One simulated detector lane. It offers each frame at its time, whatever became of the earlier ones.

It keeps no pixels: a frame is made from its tick when the lane needs it. Its clock follows the instrument's
and is never ahead of it, so no frame arrives before the counter shows it.
"""

import asyncio
import math
from collections.abc import Callable
from functools import partial
from typing import TypeAlias

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.edge.lane import Lane
from beamloop.edge.loans import Loan
from beamloop.edge.protocol import MAX_BLOCK_BYTES, MAX_FRAMES_A_BLOCK
from beamloop.model.records import Table
from beamloop.net.calls import Caller, keep_trying
from beamloop.net.host import Host
from beamloop.sim.beamline.dispatch import Dispatch
from beamloop.sim.beamline.protocol import DELIVERY, AskHorizon, Horizon
from beamloop.sim.physics.sensor import Image
from beamloop.sim.physics.truth import Truth, frame_info

Render: TypeAlias = Callable[[Table], Image | list[Image]]

# Each block costs both ends about a millisecond, whatever its size. An edge node saves only every 15 ms anyway.
TICK_S = 0.012
LEAST_TICK_S = 0.004
_TIMER_S = 0.0005  # Timers are rounded to a millisecond.
BLOCK_BYTES = 8 << 20
LARGE_BLOCKS_PER_S = 400  # Over all lanes. Fewer cost time to the viewer, and more run into each lane's GIL.
FEWEST_LARGE_FRAMES = 4
_ASKS_A_LOOKAHEAD = 6


def frames_a_block(frame_bytes: int, rate_hz: float) -> int:
    """The most that a lane sends together. Large frames share the cost of a block too."""
    large = min(max(FEWEST_LARGE_FRAMES, round(rate_hz / LARGE_BLOCKS_PER_S)), MAX_BLOCK_BYTES // frame_bytes)
    return min(max(BLOCK_BYTES // frame_bytes, large, 1), MAX_FRAMES_A_BLOCK)


class SimulatedLane:
    def __init__(
        self, host: Host, cluster: Cluster, number: int, truth: Truth, render: Render, tick_s: float = TICK_S
    ) -> None:
        """`truth` must be this lane's own, and the one that `render` draws from."""
        self._host, self._number, self._truth, self._render = host, number, truth, render
        self._tick_s, detector = tick_s, truth.scenario.detector
        frame_bytes = math.prod(detector.shape) * np.dtype(detector.dtype).itemsize
        self._block_frames = frames_a_block(frame_bytes, detector.rate_hz)
        self._instrument = Caller(host, cluster.instrument.counter)
        self._lane = Lane(
            host,
            cluster.nodes("edge"),
            number,
            detector.resend_window_s,
            on_saved=self._saved,
            on_lost=lambda run, info, reason: None,
        )
        self._dispatch = Dispatch(truth, number)
        self._runs: list[int] = []
        self._clock_offset_s = -math.inf
        self._ready = self._heard = False
        # Grows only while the instrument is out of reach, and then no new frames are made.
        self._unreported: list[Table] = []

    async def run(self) -> None:
        """Until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                sending = tasks.create_task(self._lane.run())
                tasks.create_task(keep_trying(partial(self._follow_instrument, sending)))
                await self._lane.ready()
                self._ready = True
                while True:
                    self._offer(self._dispatch.take(self._now_s(), len(self._runs)))
                    await asyncio.sleep(self._pause_s())
        finally:
            self._instrument.close()

    def _pause_s(self) -> float:
        """Frames wait for a tick, unless they fill a block sooner."""
        first_s, full_s = (self._dispatch.due_s(count) - self._now_s() for count in (1, self._block_frames))
        return min(max(self._tick_s, min(first_s, 2 * self._tick_s)), max(LEAST_TICK_S, full_s + _TIMER_S))

    def _now_s(self) -> float:
        return self._host.now() + self._clock_offset_s

    async def _follow_instrument(self, sending: asyncio.Task[None]) -> None:
        while True:
            reports = self._unreported[:]
            finished = self._dispatch.finished and not self._lane.unsettled_blocks
            request = AskHorizon(self._number, len(self._truth.phases), self._ready, finished)
            horizon = await self._instrument.call(
                request,
                Horizon,
                np.concatenate([np.empty(0, DELIVERY), *reports], dtype=DELIVERY),
                timeout_s=1.0,
            )
            del self._unreported[: len(reports)]
            if horizon.dismissed:
                sending.cancel()
            self._runs = horizon.runs
            for phase in horizon.phases:
                self._truth.add(phase)
            if not self._heard and horizon.now_s is not None:
                self._dispatch.skip_to(horizon.now_s)
            self._heard = True
            if horizon.now_s is None:
                await asyncio.sleep(0.05)
                continue
            self._clock_offset_s = max(self._clock_offset_s, horizon.now_s - self._host.now())
            # Frames are reported before they leave, so that a lane that dies has sent none unreported.
            self._report(self._dispatch.plan(horizon.now_s, horizon.until_s), math.nan)
            await asyncio.sleep((horizon.until_s - max(horizon.now_s, -0.1)) / _ASKS_A_LOOKAHEAD)

    def _offer(self, due: Table) -> None:
        if not len(due):
            return
        info = frame_info(due)
        series, torn = due["series"], due["torn"]
        # A block holds frames of one run. A torn frame goes alone, so that it spoils no other.
        cuts = (np.flatnonzero((series[1:] != series[:-1]) | torn[1:] | torn[:-1]) + 1).tolist()
        for start, end in zip([0, *cuts], [*cuts, len(due)], strict=True):
            for first in range(start, end, self._block_frames):
                block = slice(first, min(first + self._block_frames, end))
                pixels = partial(self._render, due[block])
                self._lane.offer(
                    self._runs[series[first]],
                    info[block],
                    Loan(_TornOnce(pixels) if torn[first] else pixels),
                    tags=due["tag"][block] if self._truth.scenario.tags.by == "sender" else None,
                )

    def _saved(self, run: int, info: Table) -> None:
        self._report(self._truth.timing.tick(self._runs.index(run), 0) + info["frame"], self._now_s())

    def _report(self, ticks: Table, acked_t: float) -> None:
        deliveries = np.empty(len(ticks), DELIVERY)
        deliveries["tick"], deliveries["acked_t"] = ticks, acked_t
        self._unreported.append(deliveries)


class _TornOnce:
    """Pixels whose first copy lacks its last rows."""

    def __init__(self, pixels: Callable[[], Image | list[Image]]) -> None:
        self._pixels, self._torn = pixels, False

    def __call__(self) -> Image | list[Image]:
        if self._torn:
            return self._pixels()
        self._torn = True
        whole = np.asarray(self._pixels())
        return whole[:, : whole.shape[1] * 2 // 3]
