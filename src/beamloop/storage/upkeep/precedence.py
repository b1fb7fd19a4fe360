"""Whether a node is short of processor or disk, so that work which can wait should give way to fresh frames. No I/O.

Such work is slowed, never stopped: the scrub, exports and other readers of old batches. Repair of a last copy does not
give way, and nor does the archive's pull of new batches, since a rate is held only if the archive keeps up.
"""

import math

from beamloop.net.host import Host
from beamloop.storage.space import Space

SHORTAGE_LASTS_S = 2.0


class Precedence:
    """Hears how saving goes, and tells the scrub and those who read old batches."""

    def __init__(self, host: Host, space: Space) -> None:
        self._host, self._space = host, space
        self._last_sign_at = -math.inf

    @property
    def short(self) -> bool:
        return self._host.now() < self._last_sign_at + SHORTAGE_LASTS_S

    @property
    def archive_can_wait(self) -> bool:
        """Not once half of the disk cannot be trimmed: a full disk would cost every frame."""
        return bool(self._space.pinned_share < 0.5)

    def note_shortage(self) -> None:
        self._last_sign_at = self._host.now()
