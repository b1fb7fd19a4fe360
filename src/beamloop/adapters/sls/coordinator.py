"""The process that joins the ports' parts into frames, and deals those out to the lanes. It never touches a pixel."""

import asyncio
import itertools
import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from typing import NamedTuple, NoReturn

import numpy as np

from beamloop.adapters.gateway.notes import Notes
from beamloop.adapters.gateway.serving import alongside
from beamloop.adapters.sls import troubles
from beamloop.adapters.sls.acquisitions import Acquisition, Acquisitions
from beamloop.adapters.sls.admission import Admission
from beamloop.adapters.sls.buffer import FrameBuffer
from beamloop.adapters.sls.handover import FrameBatch, Handed, RingFrame, TakeFrames
from beamloop.adapters.sls.joining import Joining
from beamloop.adapters.sls.ring import Ring
from beamloop.adapters.sls.shared_runs import SharedRuns
from beamloop.net.host import Host

_ACQUISITION_FILE = "acquisition-1.msgpack"  # The number is the format's version.
_TICK_S, _BATCH_FRAMES = 0.008, 32  # Each batch has a cost, whatever it holds.
_JOINED_AT_ONCE, _MOST_JOINED = 256, 10_000
_ANSWER_WITHIN_S = 0.02  # The counter takes a lane that it does not hear from to be held up.
_CLEAR_WITHIN_S = 0.15
_NOTE_EVERY_S = 2.0


class _Request(NamedTuple):
    made_at: float
    answer: asyncio.Future[FrameBatch]


class Coordinator:
    """Each of `readers` gives the reports that one port has made since it was last asked.

    `shared` is for a gateway that shares the frames with other machines.
    """

    def __init__(
        self, host: Host, ring: Ring, readers: Sequence[Callable[[], bytes]], shared: SharedRuns | None = None
    ) -> None:
        self._notes = Notes(host)
        earlier = self._notes.read(_ACQUISITION_FILE, Acquisition)
        self._host, self._ring, self._readers, self._shared = host, ring, readers, shared
        self.acquisitions = Acquisitions(
            host.random, earlier, ring.layout, self._free, shared.lockstep if shared else None
        )
        self._noted = self.acquisitions.latest
        buffer = FrameBuffer(len(readers), self._free, self._noted.ids_differed_from)
        self._joining = Joining(ring, buffer, self.acquisitions)
        self._admission = Admission(ring)
        self._joined = deque[Handed]()  # What no lane has taken yet.
        self._requests: dict[int, _Request] = {}  # By lane.
        self._lent = defaultdict[int, dict[int, list[tuple[int, ...]]]](
            dict
        )  # By lane and ticket: frames' slots.
        self._tickets = itertools.count()
        self._dealt_at = -math.inf
        self._hung_up = False

    @property
    def dead_ports(self) -> set[int] | None:
        """On any machine. None until enough frames have been seen, and if most ports are dead on some machine."""
        return self._shared.dead_ports if self._shared else self.acquisitions.dead_modules.ports

    def hang_up(self) -> None:
        """Take in no more reports, and deal out what has arrived without waiting for the rest."""
        self._read_reports()
        self._hung_up = True

    async def answer(self, request: TakeFrames) -> FrameBatch:
        """The lane's next batch, once there is one."""
        self.take_back(request.lane, request.holding)
        waiting = self._requests[request.lane] = _Request(self._host.now(), asyncio.Future())
        return await waiting.answer

    def take_back(self, lane: int, but: Sequence[int] = ()) -> None:
        """Free the lane's batches but for these tickets, and give it no more until it asks again."""
        lent = self._lent[lane]
        for ticket in lent.keys() - but:
            slots = np.array(lent.pop(ticket))
            self._ring.lent[np.nonzero(slots >= 0)[1], slots[slots >= 0]] = False
            self._admission.note_returned(len(slots), self._host.now())
        if lane in self._requests:
            self._give(lane)

    async def run(self) -> None:
        sharing = [self._shared.run(self.acquisitions, self._is_pressed)] if self._shared else []
        async with alongside(self._keep_noting(), *sharing):
            await self._keep_dealing()

    async def _keep_dealing(self) -> NoReturn:
        while True:
            now = self._host.now()
            # Reports from before these times are in the pipes by now, so the times are read first.
            n_clear = np.count_nonzero(self._ring.clear_at > now - _CLEAR_WITHIN_S)
            if not self._hung_up:
                self._read_reports()
            await self._join(now)
            self._admission.decide(now)
            self._deal(now)
            self._ring.in_step[0] = self.acquisitions.lockstep.in_step
            is_drained = (
                self._joining.is_empty
                and not self._n_waiting()
                and (self._hung_up or 2 * n_clear >= len(self._readers))
            )
            for lane in self._waiting_lanes():
                made_at = self._requests[lane].made_at
                if now >= made_at + _ANSWER_WITHIN_S and (is_drained or self._dealt_at >= made_at):
                    self._give(lane)
            await asyncio.sleep(now + _TICK_S - self._host.now())

    def _read_reports(self) -> None:
        for port, read in enumerate(self._readers):
            if reports := read():
                self._joining.add(port, reports, self._host.now())

    async def _join(self, now: float) -> None:
        """It does not wait for a lane to ask, since frames that pile up would all have to go through the rules."""
        unix_lead_s, has_more = self._host.unix_time() - self._host.now(), True
        while has_more and self._n_waiting() < _MOST_JOINED:
            messages, has_more = self._joining.take(now, _JOINED_AT_ONCE, unix_lead_s, wait=not self._hung_up)
            await self._note_acquisition()
            if any(isinstance(it, RingFrame) and it.why_lost == troubles.NO_ROOM for it in messages):
                self._admission.note_skipped(now)
            if self._shared:
                self._shared.add(messages)
            else:
                self._joined += messages
        if self._shared:
            self._joined += self._shared.take()
        if has_more:  # The buffer bounds what waits while no lane asks.
            self._joining.apply_rules()

    def _n_waiting(self) -> int:
        return len(self._joined) + (len(self._shared.waiting) if self._shared else 0)

    def _deal(self, now: float) -> None:
        """Each lane that waits gets a batch while there are frames, the least busy first."""
        most = (
            len(self._joined)
            if self._hung_up
            else max(_BATCH_FRAMES, len(self._joined) // len(self._requests or [0]))
        )
        for lane in sorted(self._waiting_lanes(), key=self._n_frames_in):
            if self._joined:
                self._dealt_at = now
                self._give(lane, [self._joined.popleft() for _ in range(min(most, len(self._joined)))])

    def _give(self, lane: int, messages: Sequence[Handed] = ()) -> None:
        """The lane has their cells until it gives the batch back."""
        ticket = next(self._tickets)
        if slots := [
            message.slots for message in messages if isinstance(message, RingFrame) and message.slots
        ]:
            self._lent[lane][ticket] = slots
        if not (answer := self._requests[lane].answer).done():
            answer.set_result(FrameBatch(ticket, list(messages)))

    def _waiting_lanes(self) -> list[int]:
        """Those that have waited longest come first."""
        waiting = (lane for lane, request in self._requests.items() if not request.answer.done())
        return sorted(waiting, key=lambda lane: self._requests[lane].made_at)

    def _n_frames_in(self, lane: int) -> int:
        return sum(map(len, self._lent[lane].values()))

    def _free(self, place: int, slot: int) -> None:
        if slot >= 0:
            self._ring.lent[place, slot] = False

    def _is_pressed(self) -> bool:
        return bool(2 * np.count_nonzero(self._ring.lent) > self._ring.lent.size)

    async def _note_acquisition(self) -> None:
        """It is on disk before any lane hears of it, unless the disk is slow."""
        if (latest := self.acquisitions.latest) is not self._noted:
            self._noted = latest
            await self._notes.write({_ACQUISITION_FILE: self.acquisitions.note()})

    async def _keep_noting(self) -> NoReturn:
        """Record how long the acquisition has lasted. No frame waits for that."""
        while True:
            await asyncio.sleep(_NOTE_EVERY_S)
            if self.acquisitions.recent:
                await self._notes.write({_ACQUISITION_FILE: self.acquisitions.note()})
