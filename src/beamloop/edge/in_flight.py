"""How many blocks a lane may leave unanswered at one node. No I/O.

Work that queues at a node is done in order, however late. Work that waits in the lane can still be put behind newer
frames, or dropped before it has cost anything. So the limit grows while answers come within a target time, and shrinks
when they do not.

A node that is only slow to answer, as with a slow sync, needs many blocks at once and must not be held back. Answers
that are late even with the fewest blocks point to that. The target is then raised on trial.
"""

import math
from statistics import fmean

FEWEST_BLOCKS, FIRST_BLOCKS = 2, 4
LEAST_TARGET_S, MOST_TARGET_S = 0.15, 3.0
HEADROOM = 2.2  # A raised target, over the time of an answer that has not queued.
# With a target this high, results are hardly fresh whatever is done. The limit then grows faster, to lose no frame.
HOPELESS_TARGET_S, HOPELESS_GAIN = 0.7, 4
STEADY_SHARE = (
    0.75  # Answers that come quicker than this share of the last round's show a queue that is draining.
)
QUEUEING_SHARE = (
    0.85  # Answers that rise so near a raised target show that the node is short of capacity after all.
)
BETWEEN_TRIALS_S = 3.0  # It grows fourfold with each that fails, until the lane has caught up.
LONGEST_CALM_S = 8.0
FORGET_AFTER_S = 3.0


class InFlightLimit:
    """A round ends with the first answer to a block that was sent after the round began."""

    def __init__(self) -> None:
        self.target_s = LEAST_TARGET_S
        self.answered_at = -math.inf
        self._blocks = self._round_blocks = float(FIRST_BLOCKS)
        self._answer_s = self._last_round_s = 0.0
        self._reached_at = self._behind_since = self._round_began = -math.inf
        self._round_s: list[float] = []  # How long each answer of this round took.
        self._next_trial_at, self._between_trials_s = -math.inf, BETWEEN_TRIALS_S

    def reached(self, unanswered_blocks: int, now: float) -> bool:
        """Ask only when there is a block to send."""
        if reached := unanswered_blocks >= int(self._blocks):
            if not self.reached_lately(now):
                self._behind_since = now
            self._reached_at = now
        return reached

    def reached_lately(self, now: float) -> bool:
        return now < self._reached_at + 2 * self.target_s + self._answer_s

    def answer_s(self, now: float) -> float:
        """The smoothed time of an answer, or 0 for a node that has not been tried lately."""
        return self._answer_s if now < self.answered_at + FORGET_AFTER_S else 0.0

    def saved(self, sent_at: float, now: float) -> None:
        took_s, limited = max(now - sent_at, 1e-6), self._reached_at >= sent_at
        usual_s = self.answer_s(now) or took_s
        self._answer_s, self.answered_at = usual_s + 0.2 * (took_s - usual_s), now
        # Over a round, the steps scale the limit by the target over the time taken, but by two at most.
        step = min(max(self.target_s / took_s - 1, -0.5), 1.0 if limited else 0.0)
        if step > 0 and self.target_s > HOPELESS_TARGET_S:
            step *= HOPELESS_GAIN
        most = math.inf if step > 0 else self._round_blocks * max(2 * self.target_s / took_s, 0.25)
        self._blocks = max(min(self._blocks + step, most), FEWEST_BLOCKS)
        self._round_s.append(took_s)
        if sent_at >= self._round_began:
            mean_s = fmean(self._round_s)
            self._adjust_target(mean_s, now, limited=limited)
            self._round_began, self._round_blocks, self._round_s = now, self._blocks, []
            self._last_round_s = mean_s

    def _adjust_target(self, mean_s: float, now: float, *, limited: bool) -> None:
        at_fewest = max(self._blocks, self._round_blocks) < FEWEST_BLOCKS + 1
        if self.target_s == LEAST_TARGET_S:
            late = min(self._round_s) > self.target_s and mean_s > STEADY_SHARE * self._last_round_s
            if mean_s <= self.target_s:
                # The node can be quick under this load, so late answers soon after are due to other lanes' blocks.
                calm_s = min(now - self._behind_since, LONGEST_CALM_S)
                self._next_trial_at = max(self._next_trial_at, now + calm_s)
            elif at_fewest and limited and late and now >= self._next_trial_at:
                self.target_s = min(HEADROOM * mean_s, MOST_TARGET_S)
        elif limited and min(mean_s, self._answer_s) > QUEUEING_SHARE * self.target_s:
            self.target_s, self._next_trial_at = LEAST_TARGET_S, now + self._between_trials_s
            self._between_trials_s *= 4
        else:
            self.target_s = max(min(self.target_s, 2 * HEADROOM * self._answer_s), LEAST_TARGET_S)
        if not self.reached_lately(now):
            self._next_trial_at, self._between_trials_s = now, BETWEEN_TRIALS_S
