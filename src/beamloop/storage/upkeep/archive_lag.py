"""Whether the archive keeps up with a node. No I/O."""

import math

from beamloop.storage.batchset import BatchSet

SHORT_S = 10.0


class ArchiveLag:
    """Times how long the archive takes for all that it lacked at one moment, and then begins again."""

    def __init__(self) -> None:
        self._lacked, self._since, self._took_s = BatchSet(), math.inf, 0.0

    def is_short(self, unarchived: BatchSet, now: float) -> bool:
        if not self._lacked.overlaps(unarchived):
            self._lacked, self._since, self._took_s = unarchived, now, now - self._since
        return max(self._took_s, now - self._since) < SHORT_S
