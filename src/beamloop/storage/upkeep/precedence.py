"""Whether a node is short of processor or disk, so that work which can wait should give way to fresh frames. No I/O.

Such work is slowed, never stopped: the scrub, exports and other readers of old batches. Repair of a last copy does not
give way, and nor does the archive's pull of new batches, since a rate is held only if the archive keeps up.
"""

import math

from beamloop.net.host import Host
from beamloop.storage.space import Space

SHORTAGE_LASTS_S = 2.0
# A save takes about 20 ms. One that is this slow, and far slower than they have been, has queued somewhere.
SLOW_SAVE_S, SLOW_SAVE_FACTOR = 0.12, 4
SLOW_SAVES = 8  # In a row. A partner that falls silent makes a few slow, and is then passed over.
_FORGET_QUICKEST_S = 600.0


class Precedence:
    """Hears how saving goes, and tells the scrub and those who read old batches."""

    def __init__(self, host: Host, space: Space) -> None:
        self._host, self._space = host, space
        self._last_sign_at = -math.inf
        self._slow_saves = 0
        self._quickest = float("inf"), 0.0  # A save's time, and when.

    @property
    def short(self) -> bool:
        return self._host.now() < self._last_sign_at + SHORTAGE_LASTS_S

    @property
    def archive_can_wait(self) -> bool:
        """Not once half of the disk cannot be trimmed: a full disk would cost every frame."""
        return bool(self._space.pinned_share < 0.5)

    def note_shortage(self) -> None:
        self._last_sign_at = self._host.now()

    def note_save(self, took_s: float) -> None:
        now = self._host.now()
        if took_s < self._quickest[0] or now > self._quickest[1] + _FORGET_QUICKEST_S:
            self._quickest = took_s, now
        slow = took_s > max(SLOW_SAVE_S, SLOW_SAVE_FACTOR * self._quickest[0])
        self._slow_saves = self._slow_saves + 1 if slow else 0
        if self._slow_saves >= SLOW_SAVES:
            self.note_shortage()
