"""How often something has lately happened. No I/O."""

from collections import deque

PACE_OVER_S = 1.0


class Pace:
    def __init__(self) -> None:
        self._times: deque[float] = deque()

    def note(self, now: float) -> None:
        self._times.append(now)
        self._forget(now)

    def per_s(self, now: float) -> float:
        self._forget(now)
        return len(self._times) / PACE_OVER_S

    def _forget(self, now: float) -> None:
        while self._times and self._times[0] < now - PACE_OVER_S:
            self._times.popleft()
