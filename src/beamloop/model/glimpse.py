"""A glimpse: figures of the newest frames, which need no control store."""

import msgspec


class Glimpse(msgspec.Struct, frozen=True):
    """Figures of the newest second of frames. They belong to no epoch, may span a move, and enter no verdict."""

    frames: int
    """How many frames the figures rest on."""
    hit_rate: float | None
    """Hits for each frame with beam, or null if no frame had beam."""
    yield_: float | None = msgspec.field(name="yield")
    """Indexed frames for each frame with beam, or null if the hutch could not index any."""
    hits_tried: int
    """How many hits the yield rests on, at most 128."""
    age_s: float
    """The time since a ledger heard of the newest frame. In an outage, frames are dated by their `time_s`, and a series
    counts as no younger than the outage until it has arrived at its pace for most of a second."""
