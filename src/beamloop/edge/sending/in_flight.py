"""How much a lane may leave unanswered at one node. No I/O.

Work that queues at a node is done in order, however late. Work that waits in the lane can still be put behind newer
frames, or dropped before it has cost anything. So the limit grows while answers come within a target time, and shrinks
when they do not. It counts bytes, since a record with a hit costs a disk as much as thousands without.

Time that no queue is to blame for must not shrink it. The node says how long its disks take to sync, and the lane knows
how late its own event loop runs. Both raise the target. Answers that are late even with the fewest blocks point to a
delay of another kind, such as a long path or blocks that take long to reduce. The target is then raised on trial.
"""

import math
from statistics import fmean
from typing import NamedTuple

FEWEST_BLOCKS, FIRST_BLOCKS = 2, 4
LEAST_TARGET_S, MOST_TARGET_S = 0.15, 3.0
# A block waits for the sync under way and then for its own, on two disks. It also passes the lane's loop a few times.
DELAYS_AN_ANSWER = 4
NEW_DELAY_S = 0.025  # A delay that has risen by this much explains the answers that were late.
NEAR_GAIN = 0.25  # Near the target the limit moves gently, or it would swing with each run of hits.
EXTRA_BLOCKS = 0.25  # Added in each round whatever the limit, which evens out lanes that share a disk.
HEADROOM = 2.2  # A raised target, over the time of an answer that has not queued.
# With a target this high, results are hardly fresh whatever is done. The limit then grows faster, to lose no frame.
HOPELESS_TARGET_S, HOPELESS_GAIN = 0.7, 4
# Answers that come quicker than this share of the last round's show a queue that is draining.
STEADY_SHARE = 0.75
# Answers that rise so near a raised target show that the node is short of capacity after all.
QUEUEING_SHARE = 0.85
BETWEEN_TRIALS_S = 3.0  # It grows fourfold with each that fails, until the lane has caught up.
LONGEST_CALM_S = 8.0
FORGET_AFTER_S = 3.0


class Load(NamedTuple):
    blocks: int = 0
    size_bytes: int = 0

    def plus(self, blocks: int, size_bytes: int) -> "Load":
        return Load(self.blocks + blocks, self.size_bytes + size_bytes)


class InFlightLimit:
    """A round ends with the first answer to a block that was sent after the round began."""

    def __init__(self) -> None:
        self.answered_at = self.crossing_at = -math.inf
        self.saturated = False  # As the node last told it.
        self._delay_s = self._trial_s = 0.0
        self._delay_rose_at = self._queued_at = -math.inf
        self._fewest_blocks = FIRST_BLOCKS
        self._bytes = self._round_bytes = self._block_bytes = 0.0
        self._answer_s = self._lone_answer_s = self._last_round_s = 0.0
        self._reached_at = self._behind_since = self._round_began = -math.inf
        self._round_s: list[float] = []  # How long each answer of this round took.
        self._next_trial_at, self._between_trials_s = -math.inf, BETWEEN_TRIALS_S

    @property
    def target_s(self) -> float:
        return max(LEAST_TARGET_S, DELAYS_AN_ANSWER * self._delay_s, self._trial_s)

    def set_delay(self, delay_s: float, now: float) -> None:
        """What a sync and a turn of the lane's event loop take together."""
        if delay_s > self._delay_s + NEW_DELAY_S:
            self._delay_rose_at, self._queued_at = now, -math.inf
        self._delay_s = delay_s

    def reached(self, unanswered: Load, offered_per_s: float, now: float) -> bool:
        """Ask only when there is a block to send.

        Growing by rounds would take seconds where the delay is long. So all that is offered within such a delay may
        go at once, unless the disk is saturated or blocks have lately queued even beyond it.
        """
        # On a full network, one block alone may take longer than the target.
        if unanswered.blocks < (1 if self.narrow(now) else self._fewest_blocks):
            return False
        delayed_s = DELAYS_AN_ANSWER * self._delay_s
        if delayed_s > LEAST_TARGET_S and not self.saturated and now > self._queued_at + FORGET_AFTER_S:
            block_bytes = max(self._block_bytes, unanswered.size_bytes / unanswered.blocks)
            self._bytes = max(self._bytes, offered_per_s * delayed_s * block_bytes)
            self._round_bytes = max(self._round_bytes, self._bytes)
        if unanswered.size_bytes < self._bytes:
            return False
        if not self.reached_lately(now):
            self._behind_since = now
        self._reached_at = now
        return True

    def narrow(self, now: float) -> bool:
        """Whether the node has lately said that its second copies wait for the network."""
        return now < self.crossing_at + FORGET_AFTER_S

    def reached_lately(self, now: float) -> bool:
        return now < self._reached_at + 2 * self.target_s + self._answer_s

    def answer_s(self, now: float) -> float:
        """The smoothed time of an answer, or 0 for a node that has not been tried lately."""
        return self._answer_s if now < self.answered_at + FORGET_AFTER_S else 0.0

    def lone_answer_s(self, now: float) -> float:
        """The same for the latest block that had none of this lane's ahead of it."""
        return self._lone_answer_s if self.answer_s(now) else 0.0

    def saved(self, size_bytes: int, sent_at: float, now: float) -> None:
        took_s, limited = max(now - sent_at, 1e-6), self._reached_at >= sent_at
        if sent_at >= self.answered_at:
            self._lone_answer_s = took_s
        usual_s = self.answer_s(now) or took_s
        self._answer_s, self.answered_at = usual_s + 0.2 * (took_s - usual_s), now
        if not self._block_bytes:
            self._bytes = self._round_bytes = max(self._bytes, FIRST_BLOCKS * size_bytes)
            self._block_bytes, self._fewest_blocks = size_bytes, FEWEST_BLOCKS
        self._block_bytes += 0.05 * (size_bytes - self._block_bytes)
        if self._answer_s > self.target_s and sent_at > self._delay_rose_at:
            self._queued_at = now
        self._adjust_limit(size_bytes, took_s, limited=limited)
        self._round_s.append(took_s)
        if sent_at >= self._round_began:
            mean_s = fmean(self._round_s)
            self._adjust_trial(mean_s, now, limited=limited)
            self._round_began, self._round_bytes, self._round_s = now, self._bytes, []
            self._last_round_s = mean_s

    def _adjust_limit(self, size_bytes: int, took_s: float, *, limited: bool) -> None:
        """Over a round, the steps at most double the limit. They halve it, or quarter it if answers are very late."""
        early = 1 - took_s / self.target_s
        extra = EXTRA_BLOCKS * self._block_bytes / max(self._bytes, self._block_bytes)
        step = min(max(early * (abs(early) + NEAR_GAIN) + extra, -0.5), 1.0 if limited else 0.0)
        if step > 0 and self.target_s > HOPELESS_TARGET_S:
            step *= HOPELESS_GAIN
        most = math.inf if early > -1 else self._round_bytes * max(2 * self.target_s / took_s, 0.25)
        self._bytes = max(min(self._bytes + step * size_bytes, most), self._block_bytes)

    def _adjust_trial(self, mean_s: float, now: float, *, limited: bool) -> None:
        if self.saturated:
            self._trial_s = 0.0
        elif not self._trial_s:
            at_fewest = max(self._bytes, self._round_bytes) < (FEWEST_BLOCKS + 1) * self._block_bytes
            late = min(self._round_s) > self.target_s and mean_s > STEADY_SHARE * self._last_round_s
            if mean_s <= self.target_s:
                # The node can be quick under this load, so late answers soon after are due to other lanes' blocks.
                calm_s = min(now - self._behind_since, LONGEST_CALM_S)
                self._next_trial_at = max(self._next_trial_at, now + calm_s)
            elif at_fewest and limited and late and now >= self._next_trial_at:
                self._trial_s = min(HEADROOM * mean_s, MOST_TARGET_S)
        elif limited and min(mean_s, self._answer_s) > QUEUEING_SHARE * self.target_s:
            self._trial_s, self._next_trial_at = 0.0, now + self._between_trials_s
            self._between_trials_s *= 4
        else:
            needed_s = min(self._trial_s, 2 * HEADROOM * self._answer_s)
            self._trial_s = needed_s if needed_s > LEAST_TARGET_S else 0.0
        if not self.reached_lately(now):
            self._next_trial_at, self._between_trials_s = now, BETWEEN_TRIALS_S
