"""How many hits a ledger may give out, so that its results and its lease never wait long for that work. Pure.

Every hit that goes out comes back as work for the same event loop. A round of the dispatcher that begins on time shows
that the loop had little left to do. One late round shows little, since a commit may take that long. So the pace falls
while no round has been on time for a while, whatever filled the loop, and rises otherwise.
"""

ON_TIME_S = 0.015  # A busy machine wakes even an idle process several milliseconds late.
FULL_AFTER_S = 0.15
HALVE_EVERY_S = 0.1
RISE_HZ_A_S = 20_000
LEAST_HITS_HZ, MOST_HITS_HZ = 1_000, 60_000  # The least is enough for a verdict.
MAX_HITS_A_ROUND = 1536


class DispatchLimit:
    """A token bucket, whose rate follows the lateness of the rounds."""

    def __init__(self) -> None:
        self.hits_hz = float(MOST_HITS_HZ)
        self.allowed = MAX_HITS_A_ROUND
        self._late_for_s = 0.0

    def begin_round(self, since_last_s: float, late_s: float) -> None:
        self._late_for_s = self._late_for_s + since_last_s if late_s > ON_TIME_S else 0.0
        if (full_s := min(self._late_for_s - FULL_AFTER_S, since_last_s)) > 0:
            self.hits_hz = max(self.hits_hz * 0.5 ** (full_s / HALVE_EVERY_S), LEAST_HITS_HZ)
        else:
            self.hits_hz = min(self.hits_hz + RISE_HZ_A_S * since_last_s, MOST_HITS_HZ)
        self.allowed = min(self.allowed + round(self.hits_hz * since_last_s), MAX_HITS_A_ROUND)
