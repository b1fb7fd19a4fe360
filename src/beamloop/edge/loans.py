"""Pixels that a sender lends to a lane, and a ring of buffers to receive them in.

A lane must never store the pixels of a reused buffer under an earlier frame's number. So it hashes a caller's own
arrays twice, which costs more than finding their peaks. A loan needs no hash, since the lane says when it has ended.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.edge.packing import Pixels
from beamloop.errors import InputError


@dataclass(eq=False, slots=True)
class Loan:
    """Pixels for `Lane.offer`, to which nobody writes until the lane has returned them. A loan is offered once.

    A function in place of pixels is called on another thread whenever they are needed. What it returns is lent too.
    `on_return` is called exactly once, on the event loop, as soon as the lane needs the pixels no more and none of its
    threads reads them. That can be after the block was reported saved or lost.
    `intact` is for memory that other processes fill. The lane asks it on any thread after each reading of the pixels,
    and gives the block up if the answer is False.
    """

    pixels: Pixels | Callable[[], Pixels]
    on_return: Callable[[], None] | None = None
    intact: Callable[[], bool] | None = None
    offered: bool = False
    _readers: int = field(default=0, init=False)
    _ended: bool = field(default=False, init=False)

    def begin(self) -> None:
        if self.offered:
            raise InputError("This loan was offered before. Make a new one for each block.")
        self.offered = True

    def end(self) -> None:
        """The lane calls this. Call it yourself for a loan that you will not offer after all."""
        self._ended = self.offered = True
        if not self._readers:
            on_return, self.on_return, self.pixels = self.on_return, None, ()
            if on_return:
                on_return()

    def hold(self) -> None:
        """For the lane: the pixels are about to be read, so their return waits for `let_go`."""
        self._readers += 1

    def let_go(self) -> None:
        self._readers -= 1
        if self._ended:
            self.end()


class FrameRing:
    """Buffers for `n_slots` frames. A slot that is lent is never handed out again before the lane has returned it.

    `Lane.ring` makes one. Use it from the lane's event loop only. Any thread may fill the slots of a loan before that
    is offered. `make_room` is called when the ring is nearly full, and with True to have a loan returned at once.
    """

    def __init__(
        self,
        n_slots: int,
        shape: tuple[int, int],
        dtype: npt.DTypeLike,
        make_room: Callable[[bool], object] = lambda at_once: None,
    ) -> None:
        if n_slots < 1 or len(shape) != 2 or min(shape) < 1:
            raise InputError("A ring needs at least one slot, and the shape of a frame as (rows, columns).")
        self._make_room = make_room
        self._slots: npt.NDArray[Any] = np.zeros((n_slots, *shape), dtype)
        self._free = list(reversed(range(n_slots)))  # The last is used first, since it may still be in cache.

    @property
    def free_slots(self) -> int:
        return len(self._free)

    def lend(self, n_frames: int = 1) -> Loan | None:
        """A loan whose `pixels` are a list of frames to fill. None if the ring is full: drop the new block."""
        if not 1 <= n_frames <= len(self._slots):
            raise InputError(f"This ring can lend 1 to {len(self._slots)} frames at a time, not {n_frames}.")
        if 4 * len(self._free) < len(self._slots):
            self._make_room(False)
        while (free_before := len(self._free)) < n_frames:
            self._make_room(True)
            if len(self._free) == free_before:
                return None
        places = [self._free.pop() for _ in range(n_frames)]
        return Loan([self._slots[place] for place in places], partial(self._free.extend, places))
