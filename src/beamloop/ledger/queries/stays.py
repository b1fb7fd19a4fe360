"""The counts of a few slices of one epoch, which a trial takes as one stay. Pure: the caller brings the entries."""

import math
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from beamloop.ledger.judging.hash_order import highest_answered, sample_keys
from beamloop.model.entries import ENTRY, Mark
from beamloop.model.records import Status, Table
from beamloop.model.trials import Stay
from beamloop.verdicts.tally import missing_shares


def stay_of(run: int, slices: Mapping[int, Table], is_pending: Callable[[int], bool]) -> Stay:
    """`slices` holds the entries of each slice under its first frame."""
    entries = np.concatenate([np.zeros(0, ENTRY), *slices.values()])
    usable = entries["marks"] & Mark.USABLE.value != 0
    hit = usable & (entries["marks"] & Mark.HIT.value != 0)
    no_jet = entries["marks"] & Mark.NO_JET.value != 0
    answered = int(np.count_nonzero(entries["status"][hit]))
    limits_a = entries["resolution_a"][hit & (entries["status"] == Status.INDEXED)]
    measured_a = limits_a[np.isfinite(limits_a) & (limits_a > 0)]
    return Stay(
        captured=len(entries),
        included=int(np.count_nonzero(entries["marks"] & Mark.INCLUDED.value)),
        scattered=float(sum(missing_shares(each)[1] * len(each) for each in slices.values())),
        usable=int(usable.sum()),
        hits=int(hit.sum()),
        sampled=answered + sum(_unanswered(run, first, each, is_pending) for first, each in slices.items()),
        answered=answered,
        indexed=len(limits_a),
        resolution_a=float(np.median(measured_a)) if len(measured_a) else None,
        no_jet=int(no_jet.sum()),
        no_jet_hits=int(np.count_nonzero(entries["marks"][no_jet] & Mark.HIT.value)),
    )


def with_outcomes(stay: Stay, tallies: Table) -> Stay:
    """The same frames, with only the outcomes in these tallies of its slices. Their resolution is a geometric mean."""
    answered, measured = int(tallies["answered"].sum()), tallies["measured"]
    resolution_a = (
        math.exp(np.average(tallies["log_resolution"], weights=measured)) if measured.any() else None
    )
    indexed, sampled = int(tallies["indexed"].sum()), answered + int(tallies["unanswered"].sum())
    return replace(stay, sampled=sampled, answered=answered, indexed=indexed, resolution_a=resolution_a)


def _unanswered(run: int, first_frame: int, entries: Table, is_pending: Callable[[int], bool]) -> int:
    """Hits are sent in hash order, so all that come before an answered one were sent too, by some ledger."""
    keys = sample_keys(run, first_frame, len(entries))
    highest, count = highest_answered(entries, keys), 0
    rows = np.flatnonzero((entries["marks"] & Mark.HIT.value != 0) & (entries["status"] == Status.NONE))
    for row in rows[np.argsort(keys[rows])].tolist():
        if keys[row] > highest and not is_pending(first_frame + row):
            break
        count += bool(entries["marks"][row] & Mark.USABLE.value)
    return count
