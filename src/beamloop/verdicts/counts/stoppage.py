"""Whether a move has stopped the jet, as by steering it out of the beam.

Such a stay has no rates to compare. But the jet also drops out by itself, and is often stopped while the beam is off.
So a move is blamed only if the jet was seen to run just before it, was seen to be gone just after it, and has stayed
away for much longer than it ever has. Frames that are missing, dark or without beam show neither.
"""

import math
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Table
from beamloop.verdicts.counts.dropouts import SPELL_HALF_LIFE_S

STRAY_SHARE = 0.02  # A slice has no jet if fewer of its frames with beam show a ring or a crystal.
LONGER = 2.0  # Than the longest drop-out that has ended by itself.
# The longer the time in which the jet stopped, the likelier that was chance. So it must have run so many times as long
# before, and stay away as long.
CLEAR_OF_THE_MOVE = 3.0
LEAST_S = 4.0  # Any jet may be gone for this long.
# A ring may go while the crystals stay. So they must have fallen by this factor, even with a few more by chance.
FEWER_HITS, CHANCE_HITS = 4.0, 3


class Stoppage(NamedTuple):
    """The drop-out that is under way at the end of a stay."""

    unseen_s: float = math.inf  # Since the jet was last seen to run.
    after_s: float = math.inf  # How long the stay had lasted when it was first seen to be gone.
    lasted_s: float = 0.0  # For this long it has been seen to be gone.
    most_hit_rate: float = 1.0  # In that time.
    longest_s: float = 0.0  # Of the drop-outs that have ended by themselves, in this stay or lately.


def stoppage_of(slices: Table, dark: Table, slice_s: float, before: Stoppage) -> Stoppage:
    """Of the stay with these SLICEs. `before` is that of the last stay with any jet.

    `dark` counts the dark frames among those without a ring, for the first slices. In later ones all may be dark.
    """
    runs, lit, since = _jet_runs(slices), lit_without_jet(slices, dark), end_of_jet(slices)
    gone = ~runs & (2 * lit > slices["included"])
    ended_s = slice_s * np.bincount(runs[:since].cumsum(), gone[:since])
    longest_s = float(
        ended_s.max(initial=before.longest_s * 0.5 ** (len(runs) * slice_s / SPELL_HALF_LIFE_S))
    )
    unseen_s, seen = (len(runs) - since) * slice_s, since + np.flatnonzero(gone[since : len(dark)])
    if not len(seen):
        return Stoppage(unseen_s, longest_s=longest_s)
    most_hit_rate = float((slices["hits"][seen].sum() + CHANCE_HITS) / lit[seen].sum())
    return Stoppage(unseen_s, int(seen[0]) * slice_s, len(seen) * slice_s, most_hit_rate, longest_s)


def _jet_runs(slices: Table) -> Table:
    with_beam = slices["usable"] + slices["no_jet"]
    return np.asarray(np.maximum(slices["usable"], slices["hits"]) > STRAY_SHARE * with_beam)


def end_of_jet(slices: Table) -> int:
    """The slice after the last one in which the jet was seen to run."""
    return int(np.flatnonzero(_jet_runs(slices)).max(initial=-1)) + 1


def lit_without_jet(slices: Table, dark: Table) -> Table:
    """How many frames of each slice have no jet, and are not among the `dark` ones."""
    lit: Table = slices["no_jet"].copy()
    lit[: len(dark)] -= dark[: len(lit)]
    return lit


def is_the_moves_doing(
    new: Stoppage, old: Stoppage, move_s: float, wait_s: float, *, watched_s: float, hit_rate: float
) -> bool:
    """The move took `move_s` and may upset the jet for `wait_s`. The keywords are of the time before it."""
    beside_s = old.unseen_s + new.after_s  # The time outside the move in which the jet may have stopped.
    return (
        not old.lasted_s
        and beside_s < wait_s
        and CLEAR_OF_THE_MOVE * (move_s + beside_s) <= min(watched_s, new.lasted_s)
        and new.lasted_s >= max(LEAST_S, wait_s, LONGER * new.longest_s)
        and FEWER_HITS * new.most_hit_rate <= hit_rate
    )
