"""Which pulse ids are due now. Pulses go on when the detector stops, and so may a tool that gives their values.

A run that ends within one round of a short counter has no repeated id. So only the time tells a later round's values
from a correction: they come just when their ids are due.
"""

import math

from beamloop.model.records import Table
from beamloop.shots.pulse_ids import RunIds

REACH_S = 10.0  # How far from the newest frame a repeated pulse id is looked for.
STOPPED_AFTER_S = 3.0
LONGEST_ROUND_S = 3600.0  # Ids that have counted for longer than this are taken never to come round.


class PulseClock:
    """It is set by the newest frame, and runs on at the pace of that run's ids."""

    def __init__(self, rate_hz: float) -> None:
        self._rate_hz = rate_hz
        self._set_by: tuple[int, int] | None = None  # A run and its frame.
        self._set_at = 0.0
        self._highest = 0  # Of the run's ids, and of those that have been due since.
        self._ran_on_at = -math.inf  # The last call whose ids were due long after that frame.

    def due_from(self, newest: RunIds, keys: Table, now: float) -> int | None:
        """If a call's ids are all due, the first frame of the newest run that they may name."""
        if (head := newest.head) is None:
            return None
        if self._set_by != (newest.run, head.frame):
            self._set_by, self._set_at = (newest.run, head.frame), now
            self._highest, self._ran_on_at = head.highest_id, -math.inf
        per_s, lowest, highest = head.ids_a_frame * self._rate_hz, int(keys.min()), int(keys.max())
        if not 0 <= head.id < LONGEST_ROUND_S * per_s:
            return None
        ahead, reach = keys - (head.id + (now - self._set_at) * per_s), REACH_S * per_s
        whole = max(self._highest, highest) + 1  # The length of a round, if one has just ended.
        within_round = min(reach, whole / 4)
        have_come_round = (
            now - self._ran_on_at < REACH_S
            and ahead.min() < -whole / 2
            and (abs((ahead + whole / 2) % whole - whole / 2) <= within_round).all()
        )
        if not have_come_round and (abs(ahead) > (within_round if newest.bursts else reach)).any():
            return None
        self._highest = whole - 1
        if not have_come_round and lowest <= head.id:
            # Ids from before the run's first may be the last of the run before.
            return 0 if newest.bursts or lowest >= head.first_id else None
        if now - self._set_at >= STOPPED_AFTER_S:
            self._ran_on_at = now
        return head.frame + 1
