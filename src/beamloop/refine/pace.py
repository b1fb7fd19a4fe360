"""How many hits a ledger may give out, so that its results and its lease never wait long for that work. Pure.

Every hit that goes out comes back as work for the same event loop. How late the dispatcher's rounds begin shows how
full that loop is, whatever filled it. The pace falls quickly while they are late, and rises slowly otherwise.
"""

LATE_S = 0.04
LEAST_HITS_HZ = (
    8_000  # Above the hits of a 10 kHz detector. A ledger that cannot afford this should hand over.
)
MOST_HITS_HZ = 100_000
RISE_HZ_A_S = 20_000
FALL = 0.8  # For each late round.
MAX_HITS_A_ROUND = 1024


class Pace:
    """A token bucket, whose rate follows the lateness of the rounds."""

    def __init__(self) -> None:
        self.hits_hz = float(MOST_HITS_HZ)
        self.allowed = MAX_HITS_A_ROUND

    def begin_round(self, since_last_s: float, late_s: float) -> None:
        hits_hz = self.hits_hz * FALL if late_s > LATE_S else self.hits_hz + RISE_HZ_A_S * since_last_s
        self.hits_hz = min(max(hits_hz, LEAST_HITS_HZ), MOST_HITS_HZ)
        self.allowed = min(self.allowed + round(self.hits_hz * since_last_s), MAX_HITS_A_ROUND)
