"""The tallies of one tag: those that a slice would have if only that tag's frames were usable."""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import Mark
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.outcomes import SCREENED
from beamloop.verdicts.counts.tally import LANES, count_slice

_HIT, _USABLE = Mark.HIT.value, Mark.USABLE.value


@kernel()
def count_tag(
    tallies: Table,
    index: int,
    first_frame: int,
    entries: Table,
    sampled: npt.NDArray[np.bool_],
    tag: int,
    wholes: Table,
) -> None:
    """Write `tallies[index]`, once `wholes[index]` holds the tally of all the slice's frames."""
    own = entries.copy()
    followed = repeats = 0
    after_hit = False
    for entry in own:
        if entry["tag"] != tag:
            entry["marks"] &= ~_USABLE
        elif entry["marks"] & _USABLE:
            hit = entry["marks"] & _HIT != 0
            followed += after_hit
            repeats += after_hit and hit
            after_hit = hit
    count_slice(tallies, index, first_frame, own, sampled)
    tally, whole = tallies[index], wholes[index]
    # A frame's neighbour is the next one with its tag, and how frames are dealt to lanes shows only in all of them.
    tally["followed"], tally["repeats"] = followed, repeats
    for lane in range(LANES):
        tally["lanes"][lane] = round(whole["lanes"][lane] * (tally["frames"] / max(whole["frames"], 1)))


def with_own_loss(tallies: Table, wholes: Table) -> Table:
    """Nobody knows the tags of the missing frames, so all of the scattered loss may be this tag's hits."""
    if not wholes["scattered"].any():
        return tallies
    share = (tallies["frames"].sum() + 1) / (wholes["frames"].sum() + 1)
    tallies = tallies.copy()
    lost, present = tallies["scattered"], 1 - tallies["blocked"]
    tallies["scattered"] = present * lost / np.maximum(lost + share * (present - lost), 1e-9)
    return tallies


def sent_with(sent: Table, tag: int) -> Table:
    return sent.compress(sent["usable"] % SCREENED == 1 + tag)
