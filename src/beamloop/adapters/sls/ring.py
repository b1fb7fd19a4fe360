"""The memory that the processes of a JUNGFRAU's gateway share.

The ring has slots, each with room for a whole frame. A cell is one port's share of one slot.

**Invariant: a cell's pixels do not change while it is lent.** Only the port of that place writes to a cell, and only
while it is not lent. The port lends it with its report, and only the coordinator takes the loan back. No process waits
for another here, so any of them may be killed or paused at any moment.

Ports choose their slots by the frame number, so the parts of a frame nearly always lie together. Nothing relies on
that: a lane copies the parts of any other frame together.
"""

import ctypes
import fcntl
import mmap
import os
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from beamloop.adapters.gateway.messages import Unassembled
from beamloop.science.lost_packets import MISSING, PACKET_COLUMNS
from beamloop.science.reduction.photons import Array

NO_ROOM, MASKED = -1, -2
"""In place of a slot. A frame is dropped if any part found no room, and is saved without a part that is masked."""

SKIP_TABLE = 4096
_TROUBLE_BYTES = 512
_MADV_POPULATE_READ, _MADV_POPULATE_WRITE = 22, 23
_LIBC = ctypes.CDLL(None)


class Layout(msgspec.Struct, frozen=True):
    """The size of a ring."""

    n_ports: int
    rows: int  # Of one port.
    n_slots: int
    # Ports go round so many slots, and take others only when those are lent. So a slow detector touches little memory.
    usual_slots: int
    columns: int = PACKET_COLUMNS
    stride: int = 1  # So many machines take the frames in turn.
    rate_hz: int = 1  # The whole detector's.

    @property
    def frame_shape(self) -> tuple[int, int]:
        return self.n_ports * self.rows, self.columns


class Ring:
    """Without `descriptor` it makes new memory, which lasts as long as some process has it open."""

    def __init__(self, layout: Layout, descriptor: int | None = None) -> None:
        n_ports, n_slots = layout.n_ports, layout.n_slots
        fields = np.dtype(
            [
                ("clear_at", "f8", (n_ports,)),
                ("skipped", "i8", (SKIP_TABLE,)),
                ("in_step", "?", (1,)),
                ("troubles", f"S{_TROUBLE_BYTES}", (n_ports,)),
                ("lent", "?", (n_ports, n_slots)),
            ]
        )
        offset = -(-fields.itemsize // mmap.PAGESIZE) * mmap.PAGESIZE
        size = offset + 2 * n_slots * n_ports * layout.rows * layout.columns
        self.layout, self.descriptor = layout, os.memfd_create("ring") if descriptor is None else descriptor
        if descriptor is None:
            os.ftruncate(self.descriptor, size)
        memory = mmap.mmap(self.descriptor, size)
        shared = np.frombuffer(memory, fields, 1)
        self.clear_at: Array = shared["clear_at"][0]  # By port: see `Subscriber.clear_at`.
        self.skipped: Array = shared["skipped"][0]  # Frame numbers that the ports are not to take.
        self.in_step: Array = shared["in_step"][0]  # One flag: see `Lockstep.in_step`.
        self.troubles: Array = shared["troubles"][0]  # By port: what its latest report of a trouble means.
        self.lent: Array = shared["lent"][0]  # By place and slot.
        self.cells: Array = np.frombuffer(memory, np.uint16, offset=offset).reshape(
            n_slots, n_ports, layout.rows, -1
        )
        if descriptor is None:
            self.skipped[:] = -1

    def claim(self, place: int) -> bool:
        """Make this process the only one that writes to a place, for as long as it lives. False if another is."""
        try:
            fcntl.lockf(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, place)
        except (BlockingIOError, PermissionError):
            return False
        return True

    def slot_for(self, place: int, frame_number: int) -> int:
        """Where a port is to put its part of this frame. It may be `NO_ROOM`."""
        lent, usual = self.lent[place], self.layout.usual_slots
        for slot in range(frame_number // self.layout.stride % usual, len(lent), usual):
            if not lent[slot]:
                return slot
        slot = int(lent.argmin())
        return NO_ROOM if lent[slot] else slot

    def frame(self, slots: Sequence[int]) -> "Array | Unassembled":
        """The frame whose parts lie in these slots, by place."""
        if slots.count(slots[0]) == len(slots):
            return np.reshape(self.cells[slots[0]], self.layout.frame_shape)
        return Unassembled(self.layout.frame_shape, self.cells.dtype, partial(self._assembled, slots))

    def _assembled(self, slots: Sequence[int]) -> Array:
        parts = np.empty(self.cells.shape[1:], np.uint16)
        for place, slot in enumerate(slots):
            parts[place] = self.cells[slot, place] if slot >= 0 else MISSING
        return parts.reshape(self.layout.frame_shape)

    def map_usual_slots(self, place: int | None = None) -> None:
        """Fault in a port's own cells, or else all for reading. At a high rate the first frames have no time for it."""
        for slot in self.cells[: self.layout.usual_slots]:
            pixels, advice = (
                (slot, _MADV_POPULATE_READ) if place is None else (slot[place], _MADV_POPULATE_WRITE)
            )
            _LIBC.madvise(ctypes.c_void_p(pixels.ctypes.data), ctypes.c_size_t(pixels.nbytes), advice)
