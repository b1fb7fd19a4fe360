"""What a lane holds of frames that are saved or lost together."""

from collections.abc import Callable
from dataclasses import dataclass

from beamloop.edge.loans import Loan
from beamloop.edge.packing import Packed, Pixels
from beamloop.model.records import Table

OVERHEAD_BYTES = 1024  # What a block takes in memory, besides its payload.


@dataclass(eq=False, slots=True)
class Block:
    ticket: int
    run: int
    info: Table
    content: Pixels | Callable[[], Pixels] | Packed | None  # `Packed` once reduced. None: a node keeps it.
    size_bytes: int  # Held in memory: 0 for pixels that are made on demand.
    offered_at: float
    fingerprint: bytes = b""  # Of the pixels when they were offered, or first reduced.
    loan: Loan | None = None  # If the pixels are lent. They then need no fingerprint.
    tags: bytes = b""  # None, or one for each frame.
    queued_at: float = 0.0  # Since when it could have been sent.
    record_bytes: int = 0  # 0 until it has been reduced.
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
    deferred_s: float = (
        0.0  # How long it waited for word of its settings. `offered_at` is then the end of that.
    )

    def end_loan(self) -> None:
        if self.loan:
            self.loan.end()

    @property
    def loan_is_broken(self) -> bool:
        """Whether the sender says that lent pixels have been written to."""
        return bool(self.loan and self.loan.intact and not self.loan.intact())

    def age_s(self, now: float) -> float:
        """Since the sender offered it."""
        return now - self.offered_at + self.deferred_s

    @property
    def reported_info(self) -> Table:
        """A sender may know the block by its own array. That is handed back unless it has been written to."""
        own = self.offered_info
        return own if own is not None and own.tobytes() == self.info.tobytes() else self.info
