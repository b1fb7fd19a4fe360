"""Designs for the hit-rate verdict that lost. Each is told of every finished stay, and asked about the current one."""

import math

import numpy as np
from scipy.stats import t as student

from benchmarks.verdicts.looking import TICK_S


class Binomial:
    """Two proportions at 95%, as if frames were independent."""

    def finish(self, tallies):
        self.old = self.study(tallies)

    def study(self, tallies):
        hits = tallies["hits"].sum() + 0.5
        return math.log(hits / tallies["frames"].sum()), 1 / hits - 1 / (tallies["frames"].sum() + 1)

    def direction(self, tallies, gap_s):
        new, old = self.study(tallies), self.old
        return np.sign(new[0] - old[0]) * (abs(new[0] - old[0]) > 1.96 * math.sqrt(new[1] + old[1]))


class BatchMeans(Binomial):
    """A confidence sequence on the means of batches, for each epoch at 2.5%, with no call before ten batches."""

    def __init__(self, batch_s):
        self.size = round(batch_s / TICK_S)

    def study(self, tallies):
        count = len(tallies) // self.size
        if count < 10:
            return 0.0, math.inf
        means = tallies["hits"][: count * self.size].reshape(count, -1).mean(axis=1)
        level = 2 * math.log(40)
        tuning = 20 / (level + math.log1p(level))
        radius = math.sqrt((count + tuning) * (math.log1p(count / tuning) + level)) / count
        return means.mean(), means.std(ddof=1) * radius

    def direction(self, tallies, gap_s):
        new, old = self.study(tallies), self.old
        return np.sign(new[0] - old[0]) * (abs(new[0] - old[0]) > new[1] + old[1])


class Contrasts:
    """The first seconds after the move against the last before it, judged by the same contrast at earlier moments.

    It has no model of the jet. What the earlier contrasts vary by, beyond their counting noise, is the jet's noise.
    """

    LOOKS = (10, 15, 20, 25, 30, 35, 45, 60, 94, 148)  # In slices.
    KEPT_STAYS = 8

    def __init__(self, risk_a_look, before_s):
        self.risk, self.least_before, self.stays = risk_a_look, round(before_s / TICK_S), []

    def finish(self, tallies):
        self.stays = [*self.stays[1 - self.KEPT_STAYS :], np.r_[0, tallies["hits"].cumsum()]]
        self.frames = int(tallies["frames"][0])

    def direction(self, tallies, gap_s):
        if (after := len(tallies)) not in self.LOOKS:
            return 0
        before, gap = max(after, self.least_before), round(gap_s / TICK_S)
        excess = []
        for sums in self.stays:
            starts = np.arange(0, len(sums) - before - gap - after, 5)
            old = sums[starts + before] - sums[starts]
            new = sums[starts + before + gap + after] - sums[starts + before + gap]
            contrast, counting = self.contrast(new, after, old, before)
            excess.append(contrast**2 - counting)
        excess = np.concatenate(excess)
        if (freedom := 5 * len(excess) / (after + before) * 2) < 2:
            return 0
        last = self.stays[-1]
        contrast, counting = self.contrast(tallies["hits"].sum(), after, last[-1] - last[-1 - before], before)
        limit = student.isf(self.risk / 2, freedom) * math.sqrt(max(excess.mean(), 0) + counting)
        return np.sign(contrast) * (abs(contrast) > limit)

    def contrast(self, new, after, old, before):
        counting = 1 / (new + 0.5) + 1 / (old + 0.5) - (1 / after + 1 / before) / self.frames
        return np.log((new + 0.5) / after * before / (old + 0.5)), counting
