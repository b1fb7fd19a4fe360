"""How much an edge node takes from each lane. The node alone judges congestion, and lanes obey. No I/O.

Work that queues at a node is done in order, however late. Work that waits in a lane can still give way to newer frames,
or go to another node. So a lane gets as much credit as keeps the slowest part of its way busy, and little more.

- Credit for pixels is the bytes of records that may be unanswered.
- Credit for rows is the bytes of raw frames that may be unanswered, and for a lane on this machine its share of the
  cores. A shortage of disk or network never holds back a lane's reducer.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from beamloop.edge.protocol import SYNCS_AN_ANSWER, Credit, Departure, Shortage
from beamloop.storage.capacity import Capacity, Limit

# A block should be answered within this time of leaving its lane. One that is spare must not delay the node's own.
# A longer time lets second copies queue, which storage can take for a full network (journal/sending.md).
TARGET_S, SPARE_TARGET_S, MOST_TARGET_S = 0.15, 0.06, 1.0
HEADROOM = 1.5  # The target is at least so many times the time of an answer that has not queued.
MOST_GROWTH = 3.0  # In one round of answers.
SHRINK_GAIN = (
    3.0  # An allowance has shrunk most of the way once a third of its bytes have been answered late.
)
SPARE_REFUSED_S = 1.0  # After a spare block was late though it came alone.
MOST_BYTES = 1 << 30  # Of payload, that one connection may have unanswered.
BEHIND_LASTS_S = 1.0  # A lane's word of that may have to wait behind its records.
# The node is short of processors for a second after its event loop has waited for a core for these shares of the time,
# and of the time for which it ran.
WAITING_SHARE, WAITING_SHARE_OF_RUNNING, PROCESSORS_SHORT_S = 0.05, 0.5, 1.0

_SHORTAGE_OF = {Limit.DISK: Shortage.DISK, Limit.NETWORK: Shortage.NETWORK, Limit.ROOM: Shortage.ROOM}


@dataclass(eq=False, slots=True)
class Allowance:
    """The bytes of one kind that a connection may have unanswered.

    Each answer shows how many bytes the whole way carried in what time, whether its slowest part is a network, a
    processor or a disk. The allowance is what it would carry in the target time. It keeps its size through a rest.
    """

    size_bytes: float = 0.0
    unqueued_s: float = 0.0

    def note(
        self, departure: Departure, size_bytes: int, took_s: float, target_s: float, *, at_once: bool
    ) -> None:
        fitting_bytes = (departure.bytes_ahead + size_bytes) * min(target_s / took_s, MOST_GROWTH)
        if fitting_bytes > self.size_bytes:
            self.size_bytes = fitting_bytes
        elif took_s > target_s:  # One late blank must not close a way that is wide.
            weight = min(SHRINK_GAIN * size_bytes / max(self.size_bytes, 1), 1.0)
            self.size_bytes += (1.0 if at_once else weight) * (fitting_bytes - self.size_bytes)


@dataclass(eq=False, slots=True)
class Account:
    """What the node knows of one connection from a lane."""

    raw: Allowance = field(default_factory=Allowance)
    records: Allowance = field(default_factory=Allowance)
    no_spare_until: float = -math.inf
    cores: tuple[int, ...] = ()  # Those that its lane may run on, if that shares this machine.
    behind_until: float = -math.inf  # Its lane's reducer is.
    core_share: float = 0.0


class Credits:
    def __init__(self) -> None:
        self.accounts: list[Account] = []
        self.terms = Credit()  # What is alike for all connections.
        self._processor_times_s, self._timed_at = (0.0, 0.0), -math.inf
        self._processors_short_until = -math.inf
        self.busy_share = 0.0  # Of the time, for which the event loop has lately run.

    def note_behind(self, account: Account, cores: tuple[int, ...], now: float) -> None:
        account.cores, account.behind_until = cores, now + BEHIND_LASTS_S

    def note_processor_times(self, ran_s: float, waited_s: float, now: float) -> None:
        """Those of the event loop's thread, since it began."""
        ran_before_s, waited_before_s = self._processor_times_s
        least_s = max(
            WAITING_SHARE * (now - self._timed_at), WAITING_SHARE_OF_RUNNING * (ran_s - ran_before_s)
        )
        if waited_s - waited_before_s > least_s:
            self._processors_short_until = now + PROCESSORS_SHORT_S
        self.busy_share += 0.2 * ((ran_s - ran_before_s) / max(now - self._timed_at, 1e-6) - self.busy_share)
        self._processor_times_s, self._timed_at = (ran_s, waited_s), now

    def note_answer(
        self,
        account: Account,
        departure: Departure,
        size_bytes: int,
        now: float,
        *,
        raw: bool,
        allowed_s: float = 0,
    ) -> None:
        """`allowed_s`: this answer may take so long, since it waited for work that the credit does not govern."""
        allowance, took_s = account.raw if raw else account.records, max(now - departure.at_s, 1e-6)
        alone = departure.blocks_ahead < 2
        if alone and not departure.spare and not self.terms.busy:
            allowance.unqueued_s = (allowance.unqueued_s + took_s) / 2
        allowance.unqueued_s = min(allowance.unqueued_s, took_s)
        target_s = max(TARGET_S, min(HEADROOM * allowance.unqueued_s, MOST_TARGET_S), allowed_s)
        target_s = max(SPARE_TARGET_S if departure.spare else target_s, SYNCS_AN_ANSWER * self.terms.sync_s)
        allowance.note(departure, size_bytes, took_s, target_s, at_once=self.terms.busy or raw)
        if departure.spare and not departure.blocks_ahead and took_s > target_s:
            account.no_spare_until = now + SPARE_REFUSED_S

    def review(self, capacity: Capacity, now: float, *, late: bool) -> None:
        """Hear what storage carries, and share out the machine's cores again. `late`: a save of whole records is."""
        behind = [account for account in self.accounts if now < account.behind_until]
        users = Counter(core for account in behind for core in account.cores)
        for account in self.accounts:
            account.core_share = sum(1 / users[core] for core in account.cores) if account in behind else 0.0
        otherwise = Shortage.PROCESSORS if now < self._processors_short_until else Shortage.NONE
        self.terms = Credit(
            shortage=_SHORTAGE_OF.get(capacity.limit, otherwise),
            sync_s=capacity.unqueued_s,
            late=late,
            crowded=bool(behind),
        )

    def credit_for(self, account: Account, now: float) -> Credit:
        terms, raw_bytes, record_bytes = self.terms, account.raw.size_bytes, account.records.size_bytes
        if SYNCS_AN_ANSWER * terms.sync_s > TARGET_S and not terms.busy:
            # Syncs are slow however little is written, and an allowance would take many of them to grow.
            raw_bytes = record_bytes = MOST_BYTES
        return replace(
            terms,
            record_bytes=int(record_bytes),
            raw_bytes=int(raw_bytes),
            cores=account.core_share,
            takes_spare=terms.shortage == Shortage.NONE and now >= account.no_spare_until,
        )
