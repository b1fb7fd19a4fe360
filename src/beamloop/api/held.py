"""What one viewer holds: the newest result that it has met, growing older on the viewer's own clock.

Within one experiment the held version never falls, and an age is never understated. No two clocks are
compared, only their rates.
"""

import math
from typing import TypeVar

from msgspec.structs import replace

from beamloop.model.results import REMOTE_STALE_AFTER_S, STALE_AFTER_S, EdgeResult, RemoteResult, Result

Tier = TypeVar("Tier", EdgeResult, RemoteResult)

MAX_CLOCK_DRIFT = 0.001  # Seconds a second between two machines: twice what NTP may slew.
MAX_DRIFTED_S = 0.02  # What has been put down to drift may be a delay that lasts. A new stream tells.
SLOW_OPENING_S = 0.25
FIRST_REOPENING_S, LONGEST_REOPENING_S = 0.25, 30.0  # The wait doubles while openings stay slow.


def aged(result: Result, by_s: float) -> Result:
    return replace(
        result,
        edge=_aged_tier(result.edge, by_s, STALE_AFTER_S),
        remote=_aged_tier(result.remote, by_s, REMOTE_STALE_AFTER_S),
    )


def _aged_tier(tier: Tier, by_s: float, stale_after_s: float) -> Tier:
    age_s = math.ceil((tier.age_s + by_s) * 1000) / 1000
    return replace(tier, age_s=age_s, stale=tier.stale or age_s > stale_after_s)


class Held:
    def __init__(self) -> None:
        self.result: Result | None = None
        self._as_of_s = 0.0

    def accept(self, result: Result, as_of_s: float) -> bool:
        """Take a result whose age was true at `as_of_s` or later. Returns whether it was news."""
        held = self.result
        if held is not None and result.experiment == held.experiment and result.version <= held.version:
            return False
        self.result, self._as_of_s = result, as_of_s
        return True

    def shown(self, now_s: float) -> Result | None:
        return self.result and aged(self.result, now_s - self._as_of_s)

    @property
    def stale_at_s(self) -> float:
        if self.result is None or self.result.edge.stale:
            return -math.inf
        return self._as_of_s + STALE_AFTER_S - self.result.edge.age_s


class StreamClock:
    """Turns the server's clock on a stream into the viewer's, so that time in buffers counts as age.

    A stream's first event may have been sent at any time since the request, so the wait for it counts in every later
    age. A stream that was slow to open must therefore be opened again, at `reopen_at_s`. So must one
    whose events stay late.

    Events that fall slowly behind may be late, or the clocks may drift. What is allowed for drift therefore counts
    as age too. It counts twice, since the clocks may as well have drifted the other way meanwhile.
    """

    def __init__(self, requested_s: float) -> None:
        self._patience_s = FIRST_REOPENING_S
        self.reopen(requested_s)

    def reopen(self, requested_s: float) -> None:
        """Another stream has been requested, of any server."""
        self.reopen_at_s = math.inf
        self._requested_s, self._drifted_s = requested_s, 0.0
        self._last: tuple[float, float] | None = None  # The last event's sending time: server's, viewer's.

    def sent_s(self, server_s: float, received_s: float) -> float:
        """The earliest, by the viewer's clock, that an event can have been sent. Call it for each event in turn."""
        if self._last is not None:
            passed_s = server_s - self._last[0]
            sent_s = min(received_s, self._last[1] + passed_s * (1 + MAX_CLOCK_DRIFT))
            self._drifted_s = max(self._drifted_s + sent_s - self._last[1] - passed_s, 0.0)
            if self._drifted_s > MAX_DRIFTED_S:
                self.reopen_at_s = -math.inf
        elif received_s - (sent_s := self._requested_s) > SLOW_OPENING_S:
            self.reopen_at_s = received_s + self._patience_s
            self._patience_s = min(2 * self._patience_s, LONGEST_REOPENING_S)
        else:
            self._patience_s = FIRST_REOPENING_S
        self._last = server_s, sent_s
        return sent_s - 2 * self._drifted_s
