"""The counts of a few slices of one epoch, which a trial takes as one stay. Pure: the caller brings the entries."""

import math
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from beamloop.ledger.counting.rules import are_candidates
from beamloop.ledger.judging.hash_order import highest_answered, order_keys
from beamloop.model.entries import ENTRY, Mark
from beamloop.model.records import Status, Table
from beamloop.model.trials import ScreenedCounts, Stay
from beamloop.verdicts.counts.tally import GIVING_UP, missing_shares, screened_weight


def stay_of(run: int, slices: Mapping[int, Table], is_pending: Callable[[int], bool]) -> Stay:
    """`slices` holds the entries of each slice under its first frame."""
    entries = np.concatenate([np.zeros(0, ENTRY), *slices.values()])
    usable = entries["marks"] & Mark.USABLE.value != 0
    hit = usable & (entries["marks"] & Mark.HIT.value != 0)
    screened = usable & are_candidates(entries) & ~hit
    no_jet = entries["marks"] & Mark.NO_JET.value != 0
    sampled = np.concatenate([np.zeros(0, bool), *(_sampled(run, *it, is_pending) for it in slices.items())])
    answered, indexed = entries["status"] != Status.NONE, entries["status"] == Status.INDEXED
    answered &= ~np.isin(entries["reason"], GIVING_UP)
    of_hits, of_screened = (
        [int(np.count_nonzero(kind & it)) for it in (kind, sampled, answered, indexed)]
        for kind in (hit, screened)
    )
    weights = np.where(hit, of_hits[0] / max(of_hits[2], 1), of_screened[0] / max(of_screened[2], 1))
    limits_a = entries["resolution_a"]
    measured = (hit | screened) & indexed & np.isfinite(limits_a) & (limits_a > 0)
    return Stay(
        captured=len(entries),
        included=int(np.count_nonzero(entries["marks"] & Mark.INCLUDED.value)),
        scattered=float(sum(missing_shares(each)[1] * len(each) for each in slices.values())),
        usable=int(usable.sum()),
        hits=of_hits[0],
        sampled=of_hits[1],
        answered=of_hits[2],
        indexed=of_hits[3],
        resolution_a=_median(limits_a[measured], weights[measured]) if measured.any() else None,
        no_jet=int(no_jet.sum()),
        no_jet_hits=int(np.count_nonzero(entries["marks"][no_jet] & Mark.HIT.value)),
        screened=ScreenedCounts(*of_screened),
    )


def with_outcomes(stay: Stay, tallies: Table) -> Stay:
    """The same frames, with only the outcomes in these tallies of its slices. Their resolution is a geometric mean."""
    screened, resolution_a = tallies["screened"], None
    weights = np.r_[tallies["measured"], screened["measured"] * screened_weight(tallies)]
    if weights.any():
        resolution_a = math.exp(
            np.average(np.r_[tallies["log_resolution"], screened["log_resolution"]], weights=weights)
        )
    screened_counts = replace(stay.screened, **_outcomes_in(screened))
    return replace(stay, **_outcomes_in(tallies), resolution_a=resolution_a, screened=screened_counts)


def _outcomes_in(tallies: Table) -> dict[str, int]:
    answered, unanswered, indexed = (int(tallies[it].sum()) for it in ("answered", "unanswered", "indexed"))
    return {"sampled": answered + unanswered, "answered": answered, "indexed": indexed}


def _median(values: Table, weights: Table) -> float:
    """Where half of the weight falls between two values, it is their mean."""
    return float(np.quantile(values, [0.5 - 1e-9, 0.5 + 1e-9], weights=weights, method="inverted_cdf").mean())


def _sampled(run: int, first_frame: int, entries: Table, is_pending: Callable[[int], bool]) -> Table:
    """Candidates are sent in hash order, so all that come before an answered one were sent too, by some ledger."""
    keys, sampled = order_keys(run, first_frame, entries), entries["status"] != Status.NONE
    highest, rows = highest_answered(entries, keys), np.flatnonzero(are_candidates(entries) & ~sampled)
    for row in rows[np.argsort(keys[rows])].tolist():
        if keys[row] > highest and not is_pending(first_frame + row):
            break
        sampled[row] = True
    return np.asarray(sampled)
