"""How old a value from the store can be, on the reader's clock alone.

The writer commits one numbered value at a time, and makes each after the one before has landed. That was after the
start of the last read that had not yet seen the one before. So the bound covers any pause of the writer, the store,
the network or the reader, which the time of arrival does not.
"""

from collections import deque

READS_KEPT = 256


class AgeBound:
    def __init__(self) -> None:
        # Each version seen, with the start of the last read that saw it.
        self._reads: deque[tuple[int, float]] = deque(maxlen=READS_KEPT)
        self._previous_version = -1

    def read(self, version: int, started_s: float) -> None:
        while self._reads and self._reads[-1][0] >= version:
            self._reads.pop()
        self._reads.append((version, started_s))

    def computed_after_s(self, version: int) -> float | None:
        """Call it once for each value, in order. None: there is no bound yet."""
        previous, self._previous_version = self._previous_version, version
        return next((started_s for seen, started_s in reversed(self._reads) if seen < previous), None)
