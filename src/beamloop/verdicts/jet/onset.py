"""The *onset* of a stay: how its first half second differs from the time after any presumed upset.

One onset is mostly noise. Those of many moves show upsets that are too small or too brief for any one move to show.
"""

import math

from beamloop.verdicts.counts.outcomes import RESOLUTION_WANDER
from beamloop.verdicts.jet.levels import Stretch
from beamloop.verdicts.jet.reversals import mean_of
from beamloop.verdicts.jet.upset import wait_for
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET_S

ONSET_S = 0.5  # About what a trial's stay takes in, if it does not wait.
LEAST_RATIO = 0.05  # An onset without a crystal has no logarithm.


def onset_of(stay: Stretch) -> tuple[float, ...]:
    """The log ratios of yield and of resolution, early over late. Empty if the stay is too short or has no lattice.

    Yield is taken by time, and not by frames with jet, so that a move that stops the jet shows too.
    """
    if len(stay) * stay.slice_s < wait_for(PRESUMED_UPSET_S):
        return ()
    early, late = math.ceil(ONSET_S / stay.slice_s), int(PRESUMED_UPSET_S / stay.slice_s)
    stay = stay.between(0, 2 * late)
    hits, series = stay.hits.events, stay.series()
    indexed, later_indexed, blur, later_blur = (
        mean_of(series[metric], *part)[0]
        for metric in ("index_rate", "resolution")
        for part in ((0, early), (late, len(stay)))
    )
    if not (later := hits[late:].mean() * later_indexed):
        return ()
    ratio = max(hits[:early].mean() * indexed / later, LEAST_RATIO)
    return round(math.log(ratio), 3), round((blur - later_blur) * RESOLUTION_WANDER, 4)
