"""The process of one port. It reads each part straight into the ring, and reports it to the coordinator.

It reads on even if the ring is full, and then discards the pixels. If a port were left unread instead, slsReceiver
would drop other frames for each port, and few would be whole.
"""

import logging
import math
import os
import threading
import time
from collections.abc import Callable
from contextlib import closing
from typing import NoReturn, Protocol

import msgspec

from beamloop.adapters.files.sls_numbering import pulse_id_of
from beamloop.adapters.gateway.launching import be_child
from beamloop.adapters.sls.flashes import Flashes
from beamloop.adapters.sls.header import Part, parse_header
from beamloop.adapters.sls.reports import Arrival, Event, part_report, report_of
from beamloop.adapters.sls.ring import MASKED, Layout, Ring
from beamloop.adapters.sls.stale_packets import StalePackets
from beamloop.adapters.sls.subscriber import Subscriber
from beamloop.errors import InputError
from beamloop.science.lost_packets import MISSING, ROWS_A_PACKET
from beamloop.science.reduction.photons import Array

log = logging.getLogger(__name__)

_REDIAL_S = 0.05
_WAKE_BYTES = 1 << 20
_SAMPLED_A_SECOND = 200  # Frames in a row.
_NOWHERE = memoryview(bytearray())


class PortTask(msgspec.Struct, frozen=True):
    """All that the process is told."""

    name: str  # Of the gateway.
    port: int
    address: str
    layout: Layout
    ring: int  # These two are file descriptors.
    reports: int


class Stream(Protocol):
    """What a `PortReader` needs of a `Subscriber`."""

    more: bool
    clear_at: float

    def read(self) -> bytes: ...

    def read_into(self, target: memoryview) -> int: ...


class PortReader:
    """Takes in one port's messages. `tell` passes a report on."""

    def __init__(
        self, ring: Ring, port: int, tell: Callable[[bytes], object], clock: Callable[[], float]
    ) -> None:
        self._ring, self._port, self._tell, self._clock = ring, port, tell, clock
        self._stale, self._flashes = StalePackets(), Flashes()
        self._place = -1  # The one that it has claimed.

    def take(self, stream: Stream) -> None:
        """Read one message."""
        published_after, header = stream.clear_at, stream.read()
        try:
            part = parse_header(header, self._ring.layout.n_ports, self._ring.layout.frame_shape)
        except InputError as error:
            self.complain(str(error))
        else:
            if part is None:
                self._tell(report_of(Event.END))
            else:
                self._take_part(stream, part, published_after)
        while stream.more:
            stream.read_into(_NOWHERE)

    def complain(self, trouble: str) -> None:
        self._ring.troubles[self._port] = trouble.encode()
        self._tell(report_of(Event.TROUBLE))

    def _take_part(self, stream: Stream, part: Part, published_after: float) -> None:
        arrived_at, slot, flash = self._clock(), self._slot_for(part), -1
        if slot >= 0:
            pixels = self._ring.cells[slot, part.place]
            size = stream.read_into(pixels.data.cast("B")) if stream.more else 0
            n_packets = len(pixels) // ROWS_A_PACKET
            if size != pixels.nbytes:
                self.complain(
                    f"Port {part.place} sent {size} bytes of pixels, not {pixels.nbytes}. It is masked."
                )
                slot = MASKED
            else:
                part.packet_number = max(part.packet_number - self._stale.mask(pixels), 1)
                if not (n_lost := n_packets - part.packet_number):
                    flash = self._flash_in(pixels, part)
                # The stream does not say which packets were lost. So a part counts only if padding shows each of them.
                elif (pixels.reshape(n_packets, -1).min(axis=1) == MISSING).sum() != n_lost:
                    slot = MASKED
        pulse_id = pulse_id_of(part.det_spec1) if self._ring.layout.has_pulse_ids else 0
        report = part_report(part, Arrival(slot, arrived_at, published_after, flash, pulse_id))
        if slot >= 0:
            self._ring.lent[part.place, slot] = True
        self._tell(report)

    def _flash_in(self, pixels: Array, part: Part) -> int:
        """To look costs half as much as to receive. So once the ports are known to be in step, a sample will do."""
        in_sample = min(part.frame_index, part.frame_number % self._ring.layout.rate_hz) < _SAMPLED_A_SECOND
        if in_sample or not self._ring.in_step[0]:
            return self._flashes.has_one(pixels, part.det_spec3)
        self._flashes.leave_out(part.det_spec3)
        return -1

    def _slot_for(self, part: Part) -> int:
        if part.place != self._place and part.packet_number:
            # It lets go first, since two ports may have changed places.
            self._ring.release(self._place)
            self._place = part.place if self._ring.claim(part.place) else -1
        if part.place != self._place or not part.packet_number:
            return MASKED
        return self._ring.slot_for(part.place, part.frame_number)


async def _read_for_ever(task: PortTask) -> NoReturn:
    """It never awaits, since blocking calls are the cheapest way to read one socket."""
    ring = Ring(task.layout, task.ring)
    reader = PortReader(ring, task.port, lambda report: os.write(task.reports, report), time.monotonic)
    threading.Thread(target=ring.fault_in_share, args=[task.port], daemon=True).start()
    while True:
        try:
            with closing(Subscriber(task.address, _WAKE_BYTES)) as subscriber:
                ring.clear_at[task.port] = subscriber.clear_at
                subscriber.subscribe()
                while True:
                    if subscriber.has_message():
                        reader.take(subscriber)
                    ring.clear_at[task.port] = subscriber.clear_at
        except InputError as error:
            reader.complain(str(error))
        except OSError as error:
            log.debug("no stream from %s: %r", task.address, error)
        ring.clear_at[task.port] = (
            math.inf
        )  # A publisher keeps nothing for a subscriber that is not connected.
        time.sleep(_REDIAL_S)


if __name__ == "__main__":
    be_child(PortTask, lambda task: f"{task.name}.port{task.port}", _read_for_ever)
