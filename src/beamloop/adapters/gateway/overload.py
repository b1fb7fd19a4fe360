"""Tells a lasting overload from a burst or an outage, whose frames can wait in the detector. No I/O."""

import math

MOST_BEHIND_S = 10.0
_OUTAGE_S = 1.0
_RELIEVED_AFTER_S = 2.0


class Overload:
    """Notices a lasting overload of a receiver.

    It begins once a full receiver has fallen `MOST_BEHIND_S` further behind the detector, though frames were
    being saved all the time, or their rows could have been. It ends once the receiver has had room for a while.
    """

    def __init__(self) -> None:
        self._behind_s = 0.0
        self._latest = "", 0.0  # A series, and the arrival of its latest image less the timestamp.
        self._full_at = self._saved_at = -math.inf

    @property
    def lasting(self) -> bool:
        return self._behind_s >= MOST_BEHIND_S

    def on_full(self, now: float, *, only_rows: bool = False) -> None:
        """`only_rows`: the edge takes no pixels, so nothing is read, and all of this time is lost."""
        if only_rows:
            self._behind_s += min(now - self._full_at, _OUTAGE_S)
        self._full_at = now

    def on_saved(self, now: float) -> None:
        if now > self._saved_at + _OUTAGE_S:
            self._behind_s, self._latest = 0.0, ("", 0.0)
        self._saved_at = now

    def on_image(self, series: str, time_s: float, now: float) -> None:
        (last_series, last_offset_s), self._latest = self._latest, (series, now - time_s)
        if now > self._full_at + _RELIEVED_AFTER_S:
            self._behind_s = 0.0
        elif series == last_series and not self.lasting:
            # No one step counts for more, since a pause between triggers may not show in the timestamps.
            self._behind_s = max(self._behind_s + min(now - time_s - last_offset_s, _OUTAGE_S), 0.0)
