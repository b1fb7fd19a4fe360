"""What drop-outs of the jet cost a setting, and when that enters a verdict.

Rates are estimated on frames with jet. A lone drop-out is an accident, and stays out. Drop-outs that recur may be the
setting's doing, as when a thick slurry clogs the nozzle. An epoch's figures count them as frames without a crystal. So
does a verdict, if their share surely differs between its two settings. Until then a call must hold both ways.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.special import betaln

from beamloop.model.records import Table
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.mixture import Floats

HORIZON_S = 60.0  # Only so much time before a move shows what the jet would have done without it.
ODDS = 500.0  # Against two equal shares being taken to differ, however often they are compared.
LEAST_SPELL_S = 1.0  # Short drop-outs may come in clusters, so less lost time is never one independent event.
SPELL_HALF_LIFE_S = 300.0  # Of the memory that a jet loses its time in long spells.
NOTABLE_SHARE = 0.1  # A smaller difference between two shares is not mentioned.
PER_FRAME = ("hit_rate", "yield")  # The metrics that drop-outs lower.


class Dropouts(NamedTuple):
    """The recurring drop-outs in a stretch of time with beam."""

    on_s: float = 0.0  # 0 if nothing is known, as in a checkpoint of an earlier release.
    off_s: float = 0.0
    variance: float = 0.0  # Of `log_factor`, by how unevenly the lost time is spread.
    spell_s: float = 0.0  # How much time is lost at once, by one drop-out or by one cluster of them.

    @property
    def share(self) -> float:
        return self.off_s / (self.on_s + self.off_s) if self.off_s else 0.0

    @property
    def log_factor(self) -> float:
        """The log of what a rate is multiplied by if these drop-outs count."""
        return math.log1p(-self.share)


def dropouts_in(slices: Table, slice_s: float, known_spell_s: float = 0.0) -> Dropouts:
    """The drop-outs in consecutive SLICEs. `known_spell_s` is what earlier epochs have shown of the jet."""
    frame_s = slice_s / slices["captured"].max(initial=1)
    flagged = _recurring(slices["no_jet"] * frame_s, slices["usable"] == 0)
    off = flagged * _empty_share(slices)
    on = slices["usable"] * frame_s + flagged - off
    on_s, off_s = float(on.sum()), float(off.sum())
    if not (on_s and off_s):
        return Dropouts(on_s, spell_s=known_spell_s)
    # Spells show only in blocks that are as long as they are, so the block length with the most scatter is taken.
    excess, squares, size = off - (on + off) * off_s / (on_s + off_s), 0.0, len(slices)
    for blocks in (n for n in (2, 4, 8, 16, 32) if n == 2 or size * slice_s >= n * LEAST_SPELL_S):
        sums = np.bincount(np.arange(size) * blocks // size, excess)
        squares = max(squares, float(np.square(sums).sum()) * blocks / (blocks - 1))
    variance, lengths_s = squares / on_s**2, np.bincount(_numbers(slices["usable"] == 0), off)
    spells_s = variance * (on_s + off_s) ** 2 / off_s, float(np.square(lengths_s).sum()) / off_s
    return Dropouts(on_s, off_s, variance, max(known_spell_s, *spells_s))


def dropouts_of_stay(
    slices: Table, spread: Table, slice_s: float, before: Dropouts
) -> tuple[Dropouts, Dropouts]:
    """The drop-outs of a whole epoch, and those at its end. `before` holds those at the end of the epoch before.

    `spread` holds all its `slices`, or an even sample of them.
    """
    reach = math.ceil(HORIZON_S / slice_s)
    known_spell_s = before.spell_s * 0.5 ** (len(slices) * slice_s / SPELL_HALF_LIFE_S)
    end = dropouts_in(slices[-reach:], slice_s, known_spell_s)
    return dropouts_in(spread, slice_s, known_spell_s) if len(slices) > reach else end, end


def surely_differ(new: Dropouts, old: Dropouts) -> bool:
    """Whether the two shares differ. If they did not, spells would fall to each stretch by its time with jet."""
    if not (new.on_s and old.on_s):
        return False
    spell_s, chance = max(new.spell_s, old.spell_s, LEAST_SPELL_S), new.on_s / (new.on_s + old.on_s)
    here, there = new.off_s / spell_s, old.off_s / spell_s
    log_odds = betaln(here + 1, there + 1) - here * math.log(chance) - there * math.log1p(-chance)
    return bool(log_odds >= math.log(ODDS))


def times_factor(estimate: Estimate, log_factor: float, variance: float) -> Estimate:
    """A rate or a ratio of rates, times the factor of its drop-outs, whose log has this variance."""
    return replace(estimate, log_value=estimate.log_value + log_factor).widened(variance=variance)


def allowing_for(ratio: Estimate, new: Dropouts, old: Dropouts) -> Estimate:
    """A ratio of two rates, with the drop-outs counted or with limits that reach to what they would make it."""
    shift = new.log_factor - old.log_factor
    if not shift:
        return ratio
    if surely_differ(new, old):
        return times_factor(ratio, shift, new.variance + old.variance)
    return ratio.reaching(max(-shift, 0.0), max(shift, 0.0))


def may_come_to_count(later: Dropouts, earlier: Dropouts) -> bool:
    """Whether the shares differ notably but not surely, and a longer stay at the later setting could settle that."""
    notable = abs(later.share - earlier.share) >= NOTABLE_SHARE
    return notable and later.on_s + later.off_s < HORIZON_S / 2 and not surely_differ(later, earlier)


def sentence(shares: dict[str, float], *, counted: bool) -> str:
    """What a verdict says about the drop-outs of its two settings, by their names. Empty if they hardly differ."""
    (first, one), (second, other) = shares.items()
    if abs(one - other) < NOTABLE_SHARE:
        return ""
    return (
        f"The jet drops out for {one:.0%} of the time at the {first} setting, and {other:.0%} at the {second}. "
        + (
            "That time counts as frames without a crystal."
            if counted
            else "That may be chance, or the setting."
        )
    )


def _numbers(without_jet: Table) -> Table:
    """For each slice, the number of its drop-out: a run of slices wholly without jet, and the slice on either side."""
    padded = np.r_[False, False, without_jet]
    goes_on = padded[1:-1] | (without_jet & ~padded[:-2])
    return np.cumsum(~goes_on)


def _recurring(off: Floats, without_jet: Table) -> Floats:
    """The time lost in each slice, with the longest drop-out cut down to the second longest. So a lone one vanishes."""
    if not off.any():
        return off
    lengths = np.bincount(numbers := _numbers(without_jet), off)
    second, longest = np.sort(np.r_[0.0, lengths])[-2:]
    return np.where(numbers == lengths.argmax(), off * second / longest, off)


def _empty_share(slices: Table) -> float:
    """The truly empty share of the frames that were taken to have no jet. Hits among them show that some had one."""
    flagged, usable, hits = (int(slices[name].sum()) for name in ("no_jet", "usable", "usable_hits"))
    if not (flagged and hits):
        return 1.0
    unusable_hits = slices["hits"] - slices["recovered"] - slices["usable_hits"]
    strays = int(np.clip(unusable_hits, 0, slices["no_jet"]).sum())
    return max(1 - strays / flagged * usable / hits, 0.0)
