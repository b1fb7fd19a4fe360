"""Tells whether the first frame that was caught of an acquisition was its first shot. Pure.

A pattern of tags by frame number begins with that shot. If the receivers miss it, the headers of the next are those of
an acquisition that began a shot later. So something else must show that nothing came before, or the frames get no tags.
"""

import math
from collections.abc import Collection

from beamloop.adapters.sls.header import TICKS_HZ, Part
from beamloop.science.jungfrau_settings import cell_of

_FIRST_CELL = 15  # A burst begins with it, unless storagecell_start was changed.


def lead_s(part: Part) -> float:
    """The time in which earlier frames could have been taken. Those within a burst take next to none."""
    return part.timestamp / TICKS_HZ if cell_of(part.det_spec3) == _FIRST_CELL else math.inf


def leaves_no_time(lead_s: float, rate_hz: float) -> bool:
    return lead_s < 0.9 / rate_hz


def is_first_shot(number: int, lead_s: float, rate_hz: float, due: Collection[int | None]) -> bool:
    """It is if a frame before it would have had the number 0, a number of the acquisition before, or no time.

    `due` has what `number_after` gave for the acquisition before, on each machine.
    """
    return number == 1 or number in due or leaves_no_time(lead_s, rate_hz)


def runs_on(first: int, used: int, due: Collection[int | None]) -> bool | None:
    """Whether the numbers have run on from the acquisition before, or else fallen. None if nothing shows either."""
    if first in due:
        return True
    return None if first > used else False


def number_after(first: int, last: int, ran_on: bool | None) -> int | None:
    """The first number that would show the next acquisition to be whole. `ran_on` is from `runs_on`.

    `first` and `last` are one machine's. Where numbers are set back, an acquisition seems to run on if a machine has
    not heard of as many of its frames as this one had.
    """
    return last + 1 if ran_on or (ran_on is None and last > first) else None
