"""Turns the ledger's counts of a few slices into the two rates that a tune goes by. No I/O."""

from beamloop.model.trials import Ring, Stay
from beamloop.verdicts.tune.peak import Count

COMPLETE_WITHIN_S, ANSWERED_WITHIN_S = 0.3, 1.0
ENOUGH_INCLUDED = 0.25  # After the first of these times. With fewer, the frames may only be late.
EARLIER_ANSWERS = 4  # The indexing rate of the reading before counts as so many answers.
FAINTEST_RING = 0.02  # Photons a pixel. It is added to every ring, so that no ring at all is a flat curve.


def is_readable(stay: Stay, age_s: float) -> bool:
    """Whether to stop waiting for the rows and outcomes of frames that were first asked for this long ago."""
    complete = stay.included >= (0.9 if age_s < COMPLETE_WITHIN_S else ENOUGH_INCLUDED) * stay.captured
    answered = stay.answered >= max(0.9 * stay.sampled, min(stay.hits, 1))
    return (complete and answered) or age_s >= ANSWERED_WITHIN_S


def index_rate(stay: Stay, earlier: float) -> float:
    """The share of hits that index, above 0. `earlier` is that of the reading before."""
    return max((stay.indexed + EARLIER_ANSWERS * earlier) / (stay.answered + EARLIER_ANSWERS), 0.01)


def crystals_of(stay: Stay, rate: float) -> Count:
    """Indexed frames among the frames with beam. Those without jet count, since a missed jet looks like none."""
    screened = stay.screened
    hits = (
        stay.hits + stay.no_jet_hits + screened.frames * screened.indexed / max(screened.answered, 1) / rate
    )
    # The indexing rate rests on a sample, so the product is less exact than the count of hits.
    worth = 1 / (1 + (1 / rate - 1) * max(hits / (stay.answered + EARLIER_ANSWERS), 1))
    return Count(hits * worth, (stay.usable + stay.no_jet) * worth / rate)


def ring_of(ring: Ring | None) -> Count | None:
    """The ring's height for a unit of the beam monitor."""
    if ring is None:
        return None
    return Count.of((max(ring.height, 0) + FAINTEST_RING) / ring.monitor, ring.error / ring.monitor)
