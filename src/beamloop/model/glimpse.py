"""A glimpse: figures of the newest frames, which need no control store."""

import msgspec


class Glimpse(msgspec.Struct, frozen=True):
    """The newest second of saved frames. It is no result: it names no epoch, may span a move, and enters no verdict."""

    frames: int
    hit_rate: float | None  # Hits per frame with beam. None without such frames.
    # Indexed frames per frame with beam, from `hits_tried` hits. None if the hutch could index none.
    yield_: float | None = msgspec.field(name="yield")
    hits_tried: int
    age_s: float  # Since a ledger heard of the newest frame.
