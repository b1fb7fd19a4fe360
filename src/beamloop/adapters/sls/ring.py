"""The memory that the processes of a JUNGFRAU's gateway share.

The ring has slots, each with room for a whole frame. A cell is one port's share of one slot.

**Invariant: a cell's pixels do not change while it is lent.** Only the port of that place writes to a cell, and only
while it is not lent. The port lends it with its report, and only the coordinator takes the loan back. No process waits
for another here, so any of them may be killed or paused at any moment.

The first port to get its part of a frame chooses the slot, or chooses to skip the frame, and the others follow it. It
has seen no pixel by then, so a skip cannot depend on what is in the frame. Two ports can choose at the same instant,
and nothing relies on their agreeing: a lane copies together the parts of a frame that lie apart.
"""

import fcntl
import os
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from beamloop.adapters.gateway.messages import Unassembled
from beamloop.adapters.sls.huge_pages import HUGE_PAGE_BYTES, fault_in, map_aligned
from beamloop.science.lost_packets import MISSING, PACKET_COLUMNS
from beamloop.science.reduction.photons import Array

NO_ROOM, MASKED = -1, -2
"""In place of a slot. A frame is dropped if any part found no room, and is saved without a part that is masked."""

_MOST_CHOICES = 4096
_FIELD = (
    1 << 20
)  # A choice has three fields of this size: a count of choices, the slot, and the frame's number.
_TROUBLE_BYTES = 512
_SHARE_BYTES = 16 * HUGE_PAGE_BYTES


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
    has_pulse_ids: bool = False  # The facility's timing system gives them to the modules, as their bunch ids.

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
                ("choices", "i8", (_MOST_CHOICES,)),
                ("most_lent", "i8", (1,)),
                ("in_step", "?", (1,)),
                ("troubles", f"S{_TROUBLE_BYTES}", (n_ports,)),
                ("lent", "?", (n_ports, n_slots)),
            ]
        )
        offset = -(-fields.itemsize // HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES
        size = offset + 2 * n_slots * n_ports * layout.rows * layout.columns
        self.layout, self.descriptor = layout, os.memfd_create("ring") if descriptor is None else descriptor
        if descriptor is None:
            os.ftruncate(self.descriptor, size)
        memory = map_aligned(self.descriptor, size)
        shared = np.frombuffer(memory, fields, 1)
        self.clear_at: Array = shared["clear_at"][0]  # By port: see `Subscriber.clear_at`.
        self._choices = shared["choices"][0].data  # By frame number. Each is written by one store.
        self._followed = [0] * (n_ports * _MOST_CHOICES)
        self.most_lent: Array = shared["most_lent"][0]  # One number: see `Admission`.
        self.in_step: Array = shared["in_step"][0]  # One flag: see `Lockstep.in_step`.
        self.troubles: Array = shared["troubles"][0]  # By port: what its latest report of a trouble means.
        self.lent: Array = shared["lent"][0]  # By place and slot.
        self.cells: Array = np.frombuffer(memory, np.uint16, offset=offset).reshape(
            n_slots, n_ports, layout.rows, -1
        )
        if descriptor is None:
            self.most_lent[0] = n_slots

    def claim(self, place: int) -> bool:
        """Make this process the only one that writes to a place, until it releases it or ends. False if another is."""
        try:
            fcntl.lockf(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, place)
        except (BlockingIOError, PermissionError):
            return False
        return True

    def release(self, place: int) -> None:
        if place >= 0:
            fcntl.lockf(self.descriptor, fcntl.LOCK_UN, 1, place)

    def slot_for(self, place: int, frame_number: int) -> int:
        """Where a port is to put its part of this frame. It may be `NO_ROOM`."""
        turn = frame_number // self.layout.stride
        choice, own = self._choices[at := turn % _MOST_CHOICES], place * _MOST_CHOICES + at
        # One that it has followed before was for an earlier acquisition with the same numbers.
        if choice % _FIELD != turn % _FIELD or choice in (0, self._followed[own]):
            slot = self._choose(place, turn)
            if slot == NO_ROOM and 2 * np.count_nonzero(self.lent) < self.most_lent[0] * len(self.lent):
                return (
                    NO_ROOM  # Only this port is full, perhaps because its numbers are ahead of the others'.
                )
            count = (choice // _FIELD**2 + 1) % _FIELD
            self._choices[at] = choice = (count * _FIELD + slot - NO_ROOM) * _FIELD + turn % _FIELD
        self._followed[own], slot = choice, choice // _FIELD % _FIELD + NO_ROOM
        return self._choose(place, turn) if slot >= 0 and self.lent[place, slot] else slot

    def _choose(self, place: int, turn: int) -> int:
        lent, usual = self.lent[place], self.layout.usual_slots
        if np.count_nonzero(lent) >= self.most_lent[0]:
            return NO_ROOM
        for slot in range(turn % usual, len(lent), usual):
            if not lent[slot]:
                return slot
        return int(lent.argmin())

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

    def fault_in_share(self, port: int) -> None:
        """Each port does this for a share of the usual slots. At a high rate the first frames have no time for it."""
        usual = self.cells[: self.layout.usual_slots].reshape(-1).view(np.uint8)
        for start in range(port * _SHARE_BYTES, len(usual), self.layout.n_ports * _SHARE_BYTES):
            fault_in(usual[start : start + _SHARE_BYTES])
