"""How much a lane may send to nodes other than its preferred one. No I/O."""

import math
from collections import deque

LEAST_AWAY_BYTES = 512 << 10  # And at least one block.
# The path away rests when one block alone takes this long on it, and the home node saves this many meanwhile.
SLOW_PATH_S = 0.08
FUTILE_RATIO = 16
REST_S = 10.0
HOME_SILENT_S = 1.0  # This ends the rest.


class AwayWindow:
    """How many bytes may be unanswered at all other nodes together.

    The path to them may be far slower than the one home, and second copies share it. So it gets only what it has shown
    that it can carry in time. A path that is full, and still takes next to nothing off the home node, only starves the
    second copies. It then rests for as long as the home node keeps saving.
    """

    def __init__(self) -> None:
        self.block_bytes = LEAST_AWAY_BYTES  # The mean of the latest blocks.
        self._sent = 0
        self._size_bytes = LEAST_AWAY_BYTES
        self._limited = False
        self._saved_at_home: deque[float] = deque(maxlen=FUTILE_RATIO)  # When the newest few were.
        self._rest_until = -math.inf

    def admits(self, unanswered_bytes: int, now: float) -> bool:
        self._limited = unanswered_bytes > max(self._size_bytes - self.block_bytes, 0)
        resting = now < self._rest_until and now - self._saved_at_home[-1] < HOME_SILENT_S
        return not (self._limited or resting)

    def sent(self, size_bytes: int) -> None:
        self._sent = min(self._sent + 1, 32)
        self.block_bytes += (size_bytes - self.block_bytes) // self._sent

    def saved_at_home(self, now: float) -> None:
        self._saved_at_home.append(now)

    def answered(self, waited_s: float, now: float, *, timely: bool) -> None:
        home = self._saved_at_home
        one_at_a_time = self._limited and self._size_bytes < 2 * self.block_bytes
        if (
            one_at_a_time
            and len(home) == FUTILE_RATIO
            and home[0] > now - waited_s
            and waited_s > SLOW_PATH_S
        ):
            self._rest_until = now + REST_S
        elif not timely:
            self._size_bytes = max(self._size_bytes - self.block_bytes // 2, LEAST_AWAY_BYTES)
        elif self._limited:
            self._size_bytes += self.block_bytes
