"""What storage tells an edge node, which alone decides how much its lanes may send."""

from enum import Enum, auto
from typing import NamedTuple


class Limit(Enum):
    """What holds pixels up. If saves are late although nothing does, the processors are short."""

    NONE = auto()
    DISK = auto()  # This node's or its partner's has more to write than it can.
    NETWORK = auto()  # Second copies are moving, but wait for the way to the partner.
    ROOM = auto()  # This disk or every partner's takes no pixels, since it is full, away or broken.


class Capacity(NamedTuple):
    limit: Limit
    bytes_per_s: float  # Of the second copies that were confirmed in the last second.
    unqueued_s: float  # What the slower of a batch's two syncs takes, however small the batch is.
