"""What a lane holds of frames that are saved or lost together, and the states that such a block passes through."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum, auto

from beamloop.edge.loans import Loan
from beamloop.edge.packing import Packed, Pixels
from beamloop.model.records import Table

OVERHEAD_BYTES = 1024  # What a block takes in memory, besides its payload.


class State(Enum):
    """A block is in exactly one. Only `Holdings.move` changes it, and only as `NEXT_STATES` allows."""

    OFFERED = auto()
    DEFERRED = auto()  # It waits for word of the settings of its capture.
    RAW = auto()  # It waits for the lane's reducer, or to be sent raw.
    REDUCING = auto()
    FOR_NODE = auto()  # It waits to be sent raw, since the lane cannot reduce it.
    SUSPECT = auto()  # Nodes have died with its raw frames, so it waits for a calm before its last try.
    RECORD = auto()  # It is reduced, and waits for credit.
    SENT = auto()  # Raw or reduced.
    KEPT = (
        auto()
    )  # A node has synced it, and owes its second copy. The lane holds it in case that node fails.
    RELEASED = auto()  # The same, but the lane has freed its memory.
    EXPIRED = auto()  # The lane has given it up, but a node may yet answer for it.
    SETTLED = auto()


# A node that was passed over may still answer for a block, so these can follow any state in which that is held.
_ANY_TIME = {State.RECORD, State.KEPT, State.EXPIRED, State.SETTLED}
_SENT_AGAIN = {State.RAW, State.FOR_NODE, State.SUSPECT}

NEXT_STATES: dict[State, set[State]] = {
    State.OFFERED: {State.DEFERRED, State.RAW},
    State.DEFERRED: {State.RAW, State.EXPIRED, State.SETTLED},
    State.RAW: {State.REDUCING, State.SENT, *_ANY_TIME},
    State.REDUCING: {State.RAW, State.FOR_NODE, *_ANY_TIME},
    State.FOR_NODE: {State.SENT, State.SUSPECT, *_ANY_TIME},
    State.SUSPECT: {State.FOR_NODE, *_ANY_TIME},
    State.RECORD: {State.SENT, *_ANY_TIME},
    State.SENT: _SENT_AGAIN | _ANY_TIME,
    State.KEPT: {State.RELEASED, *_SENT_AGAIN, *_ANY_TIME},
    State.RELEASED: {State.RECORD, State.EXPIRED, State.SETTLED},
    State.EXPIRED: {State.RECORD, State.SETTLED},
    State.SETTLED: set(),
}


@dataclass(eq=False, slots=True)
class Block:
    ticket: int
    run: int
    info: Table
    content: Pixels | Callable[[], Pixels] | Packed | None  # `Packed` once reduced. None once freed.
    size_bytes: int  # Held in memory: 0 for pixels that are made on demand.
    offered_at: float
    state: State = State.OFFERED
    fingerprint: bytes = b""  # Of the pixels when they were offered.
    loan: Loan | None = None  # If the pixels are lent. They then need no fingerprint.
    tags: bytes = b""  # None, or one for each frame.
    values: bytes = b""  # The frames' own: see `model.values`.
    queued_at: float = 0.0  # Since when it has waited in its present queue.
    was_reduced: bool = False
    was_sent: bool = False
    kept_once: bool = False  # A node has said that it has synced the record.
    rejections: int = 0
    deaths: int = 0  # How many nodes ended their connection just after it was sent to them raw.
    last_death: tuple[int, float] = -1, 0.0  # The node's place, and the time.
    on_last_try: bool = False  # It was held back after those deaths, and then let go.
    last_try_at: float = 0.0
    irreducible: bool = False  # The lane's reducer failed on it. A node tries too, and says what is wrong.
    offered_info: Table | None = None  # The sender's own array, of which `info` is a copy.
    jungfrau_settings: tuple[int, ...] = ()  # As in `FrameBlock`.
    taken_after: float | None = None  # The earliest time of capture, if its frames may be counted late.

    def __post_init__(self) -> None:
        self.queued_at = max(self.queued_at, self.offered_at)

    def end_loan(self) -> None:
        if self.loan:
            self.loan.end()

    @contextmanager
    def being_read(self) -> Iterator[None]:
        """Lent pixels do not return meanwhile."""
        if self.loan:
            self.loan.hold()
        try:
            yield
        finally:
            if self.loan:
                self.loan.let_go()

    @property
    def loan_is_broken(self) -> bool:
        """Whether the sender says that lent pixels have been written to."""
        return bool(self.loan and self.loan.intact and not self.loan.intact())

    @property
    def reported_info(self) -> Table:
        """A sender may know the block by its own array. That is handed back unless it has been written to."""
        own = self.offered_info
        return own if own is not None and own.tobytes() == self.info.tobytes() else self.info
