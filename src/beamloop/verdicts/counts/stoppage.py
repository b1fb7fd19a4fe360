"""Whether a move has stopped the jet, as by steering it out of the beam.

Such a stay has no rates to compare. But the jet also drops out by itself, and then comes back. So a move is blamed only
for a drop-out that began with it, and has lasted much longer than any from which the jet has come back.
"""

from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.verdicts.counts.dropouts import SPELL_HALF_LIFE_S

STRAY_SHARE = 0.02  # A slice has no jet if fewer of its frames with beam show a ring or a crystal.
LONGER = 2.0  # Than the longest drop-out that has ended by itself.
# The longer the time in which the jet stopped, the likelier that was chance. So it must have run this many times
# as long before, and stay away as long.
CLEAR_OF_THE_MOVE = 3.0
LEAST_S = 4.0  # Any jet may be gone for this long.


class Stoppage(NamedTuple):
    """The drop-out that is under way at the end of a stay. Only time with beam counts."""

    after_s: float = 0.0  # How long the stay had lasted when it began.
    lasted_s: float = 0.0  # 0 if the jet runs.
    longest_s: float = 0.0  # Of the drop-outs that have ended by themselves, in this stay or lately.


def stoppage_of(slices: Table, slice_s: float, before: Stoppage) -> Stoppage:
    """Of the stay with these SLICEs. `before` is that of the last stay with any jet."""
    with_beam = slices["usable"] + slices["no_jet"]
    signs = np.maximum(slices["usable"], slices["hits"])
    runs = (signs > STRAY_SHARE * with_beam)[with_beam > 0]
    lengths_s = (np.diff(np.flatnonzero(np.r_[True, runs, True])) - 1) * slice_s
    remembered_s = before.longest_s * 0.5 ** (len(runs) * slice_s / SPELL_HALF_LIFE_S)
    lasted_s = float(lengths_s[-1])
    return Stoppage(len(runs) * slice_s - lasted_s, lasted_s, float(lengths_s[:-1].max(initial=remembered_s)))


def is_the_moves_doing(new: Stoppage, old: Stoppage, gap_s: float, wait_s: float, watched_s: float) -> bool:
    """The move took `gap_s` and may upset the jet for `wait_s`. Before it, the jet was seen to run for `watched_s`."""
    began_with_it = not old.lasted_s and new.after_s < wait_s
    is_unusual = CLEAR_OF_THE_MOVE * (gap_s + new.after_s) <= min(watched_s, new.lasted_s)
    return began_with_it and is_unusual and new.lasted_s >= max(LEAST_S, wait_s, LONGER * new.longest_s)
