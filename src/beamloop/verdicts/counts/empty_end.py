"""What can be said of a stay whose frames show no jet, as long as its move cannot be blamed for that.

Such a stay has no rates to compare, and waiting does not help. So it is told what was seen. A jet that misses the beam
in vacuum gives the same dark frames as a closed shutter, so the words name both unless the beam monitor reads zero.
"""

from typing import NamedTuple

from beamloop.model.records import Table
from beamloop.verdicts.counts.stoppage import CHANCE_HITS, FEWER_HITS, end_of_jet, lit_without_jet

LEAST_S = 1.0  # A shorter gap is not worth a headline.
GLIMPSE_S = 0.5  # Frames that span less time than this say nothing of the jet.
MOST_LIT = 0.9  # The jet alone is named if this share of the frames that may have had beam show it.

_NO_JET = "no jet", "There is beam, but the frames show no jet. It misses the beam, or has stopped."
_NO_BEAM = "no beam", "The beam monitor reads zero, so nothing is known of the jet."
_EITHER = (
    "no jet, or no beam",
    "The frames show no jet, and do not prove that there is beam. In vacuum, a jet that misses the beam looks like a "
    "closed shutter. Check both.",
)


class EmptyEnd(NamedTuple):
    """The frames of a stay since its jet was last seen to run."""

    seconds: float = 0.0  # Of those that were counted. Missing frames show nothing.
    with_beam: int = 0  # Frames whose background shows beam.
    without_beam: int = 0  # Frames whose monitor reads zero.
    dark: int = 0  # Frames that show neither.
    hits: int = 0
    earlier_hits: int = 0  # In the rest of the stay.


def empty_end_of(slices: Table, dark: Table, slice_s: float) -> EmptyEnd:
    """The arguments are those of `stoppage_of`."""
    since = end_of_jet(slices)
    end = slices[since:]
    no_jet, no_beam = int(end["no_jet"].sum()), int(end["no_beam"].sum())
    lit = int(lit_without_jet(slices, dark)[since : len(dark)].sum())
    shares = (end["no_jet"] + end["no_beam"]) / end["captured"].clip(1)
    hits, earlier_hits = int(end["hits"].sum()), int(slices["hits"][:since].sum())
    return EmptyEnd(slice_s * float(shares.sum()), lit, no_beam, no_jet - lit, hits, earlier_hits)


def describe(end: EmptyEnd, hit_rate_before: float, *, follows_a_move: bool) -> tuple[str, str] | None:
    """A headline and the sentences under it. None if the gap is short, or if hits keep coming in it."""
    if end.seconds < LEAST_S:
        return None
    frames = end.with_beam + end.without_beam + end.dark
    if not end.hits + end.earlier_hits:
        seen = "No hits since the move" if follows_a_move else "No hits"
    elif FEWER_HITS * (end.hits + CHANCE_HITS) <= hit_rate_before * frames:
        seen = "The hits stopped"
    else:
        return None
    if end.seconds * (end.with_beam + end.dark) / frames < GLIMPSE_S:
        cause, detail = _NO_BEAM
    elif end.with_beam >= MOST_LIT * (end.with_beam + end.dark):
        cause, detail = _NO_JET
    else:
        cause, detail = _EITHER
    return f"{seen}: {cause}", detail
