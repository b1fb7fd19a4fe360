"""How many bytes may be unanswered on one path. No I/O.

Work that queues on a path is done in order, however late. Work that waits before it can still be put behind newer work.
So a window grows while answers come within a target time, and shrinks when they do not. At a full bottleneck it holds
that much time's work, whether the bottleneck is a network, a disk or a processor. It counts bytes, since a record with
a hit costs as much as thousands without.
"""

from collections.abc import Hashable
from typing import NamedTuple

FEWEST_BLOCKS, FIRST_BLOCKS = 2, 4
LEAST_TARGET_S, MOST_TARGET_S = 0.15, 1.0
HEADROOM = 1.5  # The target, over the time of an answer that has not queued.
GAIN = 0.4  # Each round of answers moves the window by this share of its error, and at most doubles it.


class _Sent(NamedTuple):
    size_bytes: int
    at: float
    ahead: int  # The blocks that were unanswered then.
    ahead_bytes: int
    shared: bool


class Window:
    """A bound on the bytes that are sent and not yet answered.

    It grows only while it is used, and keeps its size through a rest.
    """

    def __init__(self) -> None:
        self.size_bytes = 0.0
        self.delay_s = 0.0  # What an answer is known to take without any queue. Its owner sets it.
        self._sent: dict[Hashable, _Sent] = {}
        self._unanswered_bytes = 0
        self._unqueued_s = self._answer_s = 0.0

    @property
    def target_s(self) -> float:
        return max(LEAST_TARGET_S, self.delay_s, min(HEADROOM * self._unqueued_s, MOST_TARGET_S))

    @property
    def fewest_blocks(self) -> int:
        """So many may be unanswered whatever its size. There are more until the first answer, and one if two queue."""
        if self._answer_s > 3 * self.target_s:
            return 1
        return FEWEST_BLOCKS if self._answer_s else FIRST_BLOCKS

    def has_room(self, fewest_blocks: float) -> bool:
        return len(self._sent) < fewest_blocks or self._unanswered_bytes < self.size_bytes

    def sent(self, key: Hashable, size_bytes: int, now: float, *, shared: bool = False) -> None:
        """`shared`: others may have filled the path, so a late answer would not show that it is long."""
        self.forget(key)
        self._sent[key] = _Sent(size_bytes, now, len(self._sent), self._unanswered_bytes, shared)
        self._unanswered_bytes += size_bytes

    def answered(self, key: Hashable, now: float, *, allowed_s: float = 0.0) -> None:
        """`allowed_s`: this answer may take so long, since it waited for work that the window does not govern."""
        if not (sent := self.forget(key)):
            return
        took_s = max(now - sent.at, 1e-6)
        if not self._answer_s:
            self.size_bytes = float(self._unanswered_bytes + sent.size_bytes)
        self._answer_s += 0.3 * (took_s - self._answer_s)
        if sent.ahead < FEWEST_BLOCKS and not sent.shared:
            self._unqueued_s = (self._unqueued_s + took_s) / 2
        self._unqueued_s = min(self._unqueued_s, took_s)
        target_s = max(self.target_s, allowed_s)
        step = min(GAIN * (target_s / took_s - 1), 1.0)
        if (
            step < 0
            or 2 * (max(sent.ahead_bytes, self._unanswered_bytes) + sent.size_bytes) > self.size_bytes
        ):
            self.size_bytes = max(self.size_bytes + step * sent.size_bytes, 0.0)

    def failed(self, key: Hashable) -> None:
        """No answer came, unless `answered` was told. A window in which everything times out must shrink too."""
        if sent := self.forget(key):
            self.size_bytes = max(self.size_bytes - sent.size_bytes, 0.0)

    def forget(self, key: Hashable) -> _Sent | None:
        if sent := self._sent.pop(key, None):
            self._unanswered_bytes -= sent.size_bytes
        return sent
