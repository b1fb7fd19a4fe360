"""Widens the rates of all frames while the frames of a tag are missing, as when one lane carries them all.

A move may act on one tag alone. So neither the other tags nor earlier epochs say what the missing frames held.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from beamloop.model.records import Table
from beamloop.model.tags import Tagging
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.jet.levels import Levels

NEAR_A_MOVE_S = 2.0
ABSENT_BELOW = 0.05  # Of the frames that a tag would have, going by the others.
LEAST_FRAMES = 20  # Fewer can be missing by chance.


def allowing_for_absent_tags(
    evidence: Evidence, tagging: Tagging, tallies: Table, tag_tallies: Sequence[Table], slice_s: float
) -> Evidence:
    """Only a pattern of frame numbers says which tags the missing frames have."""
    if tagging.by != "frame" or not tag_tallies or not tallies["blocked"].any():
        return evidence
    shares, near = (
        np.bincount(tagging.pattern, minlength=len(tag_tallies)),
        math.ceil(NEAR_A_MOVE_S / slice_s),
    )

    def widened(levels: Levels, part: slice) -> Levels:
        frames = np.array([its["frames"][part].sum() for its in tag_tallies])
        due = shares * (frames / np.maximum(shares, 1)).max()
        absent = shares[(due >= LEAST_FRAMES) & (frames < ABSENT_BELOW * due)].sum() / shares.sum()
        # A tag whose frames arrive, and have no beam, is not missing.
        missing = min(float(absent), float(np.median(tallies["blocked"][part])))
        estimates = dict(levels.estimates)
        for metric in estimates.keys() & {"hit_rate", "yield"} if missing else ():
            most = math.log1p(missing * math.expm1(-min(estimates[metric].log_value, 0.0)))
            estimates[metric] = estimates[metric].reaching(-math.log1p(-missing), most)
        return replace(levels, estimates=estimates)

    return replace(
        evidence,
        mean=widened(evidence.mean, slice(None)),
        start=widened(evidence.start, slice(near)),
        end=widened(evidence.end, slice(-near, None)),
        quick=evidence.quick and widened(evidence.quick, slice(near)),
    )
