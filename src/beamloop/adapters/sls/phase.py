"""Tells whether the first frame that was caught of an acquisition was its first shot. Pure.

A pattern of tags by frame number begins with that shot. If the receivers miss it, the headers of the next are those of
an acquisition that began a shot later. So something else must show that nothing came before, or the frames get no tags.
"""

import math
from collections.abc import Collection

from beamloop.adapters.sls.header import TICKS_HZ, Part
from beamloop.control.log.claims import Span
from beamloop.science.jungfrau_settings import cell_of

_FIRST_CELL = 15  # A burst begins with it, unless storagecell_start was changed.


def lead_s(part: Part) -> float:
    """The time in which earlier frames could have been taken. Those within a burst take next to none."""
    return part.timestamp / TICKS_HZ if cell_of(part.det_spec3) == _FIRST_CELL else math.inf


def leaves_no_time(lead_s: float, rate_hz: float) -> bool:
    return lead_s < 0.9 / rate_hz


def is_first_shot(number: int, lead_s: float, rate_hz: float, before: Collection[Span]) -> bool:
    """It is if it came at once, or has the number that a restart, a reset like the last or running on would give.

    `before` is what each machine saw of the acquisition before.
    """
    due = {1, min((it.first_number for it in before), default=1)}
    if ends := [it.last_number for it in before if it.last_number is not None]:
        due |= {max(ends) + 1, max(ends) + 1 + any(it.ended_unevenly for it in before)}
    return number in due or leaves_no_time(lead_s, rate_hz)
