"""A design that lost to `beamloop.edge.in_flight`, for which it can stand in. journal/overload.md has the figures.

Work that queues at a node is done in order, however late. Work that waits in the lane can still be put behind newer
frames, or dropped before it has cost anything. So the limit grows while answers come within a target time, and shrinks
when they do not.

A node that is slow to answer, as with a slow sync, needs many blocks at once and must not be held back. The target is
lenient until the node proves to be saturated: more blocks only make its answers later. It is then strict until the lane
has caught up. If answers are late even with the fewest blocks, the strict target is raised on trial.
"""

import math
from collections import deque
from statistics import fmean

from beamloop.edge.in_flight import InFlightLimit

FEWEST_BLOCKS, FIRST_BLOCKS = 2, 4
STRICT_S, LENIENT_S, MOST_TARGET_S = 0.15, 0.9, 3.0
PROVEN_S = 0.3  # A node that is not saturated may always have as many blocks as it saved in this time.
HEADROOM = 2.2  # A target is at least this many times an answer that has not queued.
RISE, RISING_ROUNDS = 1.3, 2  # So much later, in so many rounds running, shows saturation.
QUEUEING_SHARE = 0.85  # So do answers that come this near the target.
BETWEEN_TRIALS_S = 8.0  # It doubles with each trial that fails.
QUICKEST_KEPT_S = 5.0


class LenientLimit(InFlightLimit):
    """A round ends with the first answer to a block that was sent after the round began."""

    def __init__(self) -> None:
        self.answered_at = -math.inf
        self._blocks = self._round_blocks = float(FIRST_BLOCKS)
        self._answer_s = self._last_round_s = 0.0
        self._saved_at: deque[float] = deque()
        self._reached_at = self._round_began = -math.inf
        self._round_s: list[float] = []  # How long each answer of this round took.
        self._quickest: deque[tuple[float, float]] = (
            deque()
        )  # Rounds with none quicker since: the end, the mean.
        self._saturated, self._rising_rounds = False, 0
        self._trial_s = 0.0  # What an answer took with the fewest blocks, while that is on trial.
        self._next_trial_at, self._between_trials_s = -math.inf, BETWEEN_TRIALS_S

    @property
    def target_s(self) -> float:
        unqueued_s = self._trial_s or (self._quickest[0][1] if self._quickest else 0.0)
        return min(max(STRICT_S if self._saturated else LENIENT_S, HEADROOM * unqueued_s), MOST_TARGET_S)

    def reached(self, unanswered_blocks: int, now: float) -> bool:
        """Ask only when there is a block to send."""
        if reached := unanswered_blocks >= int(self._blocks):
            self._reached_at = now
        return reached

    def reached_lately(self, now: float) -> bool:
        return now < self._reached_at + 2 * STRICT_S + self._answer_s

    def saved(self, sent_at: float, now: float) -> None:
        took_s, limited = max(now - sent_at, 1e-6), self._reached_at >= sent_at
        usual_s = self.answer_s(now) or took_s
        self._answer_s, self.answered_at = usual_s + 0.2 * (took_s - usual_s), now
        self._saved_at.append(now)
        while self._saved_at[0] < now - PROVEN_S:
            self._saved_at.popleft()
        # Over a round, the steps scale the limit by the target over the time taken, but by two at most.
        step = min(max(self.target_s / took_s - 1, -0.5), 1.0 if limited else 0.0)
        most = self._round_blocks * max(2 * self.target_s / took_s, 0.25)
        least = FEWEST_BLOCKS if self._saturated else max(len(self._saved_at), FEWEST_BLOCKS)
        self._blocks = max(min(self._blocks + step, most), least)
        self._round_s.append(took_s)
        if sent_at >= self._round_began:
            self._judge(fmean(self._round_s), now, limited=limited)
            self._round_began, self._round_blocks, self._round_s = now, self._blocks, []

    def _judge(self, mean_s: float, now: float, *, limited: bool) -> None:
        last_s, self._last_round_s = self._last_round_s, mean_s
        queueing = limited and min(mean_s, self._answer_s) > QUEUEING_SHARE * self.target_s
        while self._quickest and self._quickest[-1][1] >= mean_s:
            self._quickest.pop()
        self._quickest.append((now, mean_s))
        if not self._saturated:
            while self._quickest[0][0] < now - QUICKEST_KEPT_S:
                self._quickest.popleft()
            self._rising_rounds = self._rising_rounds + 1 if limited and mean_s > RISE * last_s else 0
            if queueing or (self._rising_rounds >= RISING_ROUNDS and mean_s > STRICT_S):
                self._saturated, self._between_trials_s = True, BETWEEN_TRIALS_S
                self._next_trial_at = now + BETWEEN_TRIALS_S
            return
        if len(self._quickest) > 1:
            self._quickest.pop()  # It had queued, and would only lengthen the list.
        if not self.reached_lately(now):
            self._saturated, self._rising_rounds, self._trial_s = False, 0, 0.0
        elif self._trial_s and queueing:
            self._between_trials_s *= 2
            self._trial_s, self._next_trial_at = 0.0, now + self._between_trials_s
        elif max(self._blocks, self._round_blocks) < FEWEST_BLOCKS + 1 and mean_s > last_s / RISE:
            surely_slow = mean_s > 2 * self.target_s and self._between_trials_s == BETWEEN_TRIALS_S
            if mean_s > self.target_s and (surely_slow or now >= self._next_trial_at):
                self._trial_s = mean_s
