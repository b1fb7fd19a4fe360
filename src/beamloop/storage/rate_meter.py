"""How often, or how much of, something has lately happened. No I/O."""

from collections import deque

PACE_OVER_S = 1.0
LEAST_SPAN_S = 0.1


class RateMeter:
    def __init__(self, over_s: float = PACE_OVER_S) -> None:
        self._over_s = over_s
        self._notes: deque[tuple[float, int]] = deque()
        self._total = 0

    def note(self, now: float, amount: int = 1) -> None:
        self._notes.append((now, amount))
        self._total += amount
        self._forget(now)

    def per_s(self, now: float) -> float:
        self._forget(now)
        return self._total / self._over_s

    def since_start_per_s(self, now: float) -> float:
        """The same, but already right in the first second after a rest."""
        self._forget(now)
        return self._total / max(now - self._notes[0][0], LEAST_SPAN_S) if self._notes else 0.0

    def _forget(self, now: float) -> None:
        while self._notes and self._notes[0][0] < now - self._over_s:
            self._total -= self._notes.popleft()[1]
