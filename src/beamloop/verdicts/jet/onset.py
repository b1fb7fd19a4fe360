"""The *onset* of a stay: how the time of a presumed upset differs from the time after it.

It has two parts: the first half second, where a brief upset shows, and the rest, where one shows that builds up.
One onset is mostly noise. Those of many moves show upsets that are too small or too brief for any one move to show.
"""

import math
from itertools import pairwise

from beamloop.verdicts.counts.outcomes import RESOLUTION_WANDER
from beamloop.verdicts.jet.levels import Stretch
from beamloop.verdicts.jet.reversals import mean_of
from beamloop.verdicts.jet.upset import wait_for
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET_S

ONSET_S = 0.5  # About what a trial's stay takes in, if it does not wait.
LEAST_RATIO = 0.05  # An onset without a crystal has no logarithm.


def onset_of(stay: Stretch) -> tuple[float, ...]:
    """A weight that grows with the outcomes, and then for each part the log ratios of yield and of resolution.

    It is empty if the stay is too short, has no lattice, or has a part whose hits all lack an outcome.
    Yield is taken by time, and not by frames with jet, so that a move that stops the jet shows too.
    """
    if len(stay) * stay.slice_s < wait_for(PRESUMED_UPSET_S):
        return ()
    early, late = math.ceil(ONSET_S / stay.slice_s), int(PRESUMED_UPSET_S / stay.slice_s)
    stay = stay.between(0, 2 * late)
    series, levels, noise = stay.series(), [], 0.0
    for first, end in pairwise([0, early, late, len(stay)]):
        hits, answered = stay.hits.events[first:end].mean(), int(stay.tallies["answered"][first:end].sum())
        if hits and not answered:
            return ()
        indexed, blur = (mean_of(series[metric], first, end)[0] for metric in ("index_rate", "resolution"))
        levels.append((hits * indexed, blur * RESOLUTION_WANDER))
        noise += 1 / (answered + 1)
    settled, settled_blur = levels.pop()
    if not settled:
        return ()
    onset = [1 / noise]
    for crystals, blur in levels:
        onset += math.log(max(crystals / settled, LEAST_RATIO)), blur - settled_blur
    return tuple(round(it, 4) for it in onset)
