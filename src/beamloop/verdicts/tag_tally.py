"""The tallies of one tag: those that a slice would have if only that tag's frames were usable."""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import Mark
from beamloop.model.records import Table
from beamloop.science.jit import kernel
from beamloop.verdicts.tally import LANES, count_slice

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
    """A loss that picks hits takes more from a richer tag, though nobody knows the tags of the missing frames."""
    if not wholes["scattered"].any():
        return tallies
    own, whole = ((it["hits"].sum() + 1) / (it["frames"].sum() + 1) for it in (tallies, wholes))
    tallies = tallies.copy()
    tallies["scattered"] = np.minimum(tallies["scattered"] * (own / whole), 0.99 * (1 - tallies["blocked"]))
    return tallies


def sent_with(sent: Table, tag: int) -> Table:
    return sent.compress(sent["usable"] == 1 + tag)
