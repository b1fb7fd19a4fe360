"""Measures by how much a counter lags beyond what it declares, by frames that are saved before it counts them. Pure."""

from collections import deque
from statistics import median

SAMPLES = 5  # Their median counts, so that a stray frame proves nothing.
LAGS = (
    "counter: lag: Frames are saved before the counter has counted them, so it lags by at least {:.2f} s more than "
    "`counter_lag_s` says. Raise that."
)


class HiddenLag:
    def __init__(self) -> None:
        self._samples = deque([0.0] * SAMPLES, maxlen=SAMPLES)
        self._uncounted: tuple[int, int, float] | None = (
            None  # A saved frame's run and number, and when it was found.
        )
        self._waited_s = 0.0

    @property
    def least_s(self) -> float:
        return median(self._samples)

    def note_saved(self, run: int, frame: int, now: float) -> None:
        if self._uncounted is None or self._uncounted[0] != run:
            self._uncounted, self._waited_s = (run, frame, now), 0.0

    def note_count(self, run: int, captured: int, as_of: float) -> None:
        """By the counter's word, no other frame of this run had been taken at that time."""
        if self._uncounted is None or self._uncounted[0] != run:
            return
        _, frame, found_at = self._uncounted
        if captured > frame:
            self._samples.append(self._waited_s)
            self._uncounted = None
        else:
            self._waited_s = max(as_of - found_at, 0.0)
