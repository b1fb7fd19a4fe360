"""Widens the figures of all frames while some tags lose more frames than others, as when one lane carries a tag.

A move may act on one tag alone. So only a tag's own frames in this epoch say what its missing ones held.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from beamloop.model.records import Table
from beamloop.model.tags import Tagging
from beamloop.verdicts.counts.strata import COMPLETE_BELOW
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.jet.levels import Levels
from beamloop.verdicts.mixture import Floats

NEAR_A_MOVE_S = 2.0
ABSENT_BELOW = 0.05  # Of the frames that a tag would have, going by the others.
LEAST_FRAMES = 20  # Fewer can be missing by chance.
_EXTREMES = np.array([(0, 0), (1, 0), (1, 1)])  # The hit rates and yields of a tag that could be anything.


def allowing_for_absent_tags(
    evidence: Evidence, tagging: Tagging, tallies: Table, tag_tallies: Sequence[Table], slice_s: float
) -> Evidence:
    if not tag_tallies or not tallies["blocked"].any():
        return evidence
    named, near = tag_tallies[: len(tagging.names)], math.ceil(NEAR_A_MOVE_S / slice_s)
    shares = _usual_shares(tagging, tallies, named)

    def widened(levels: Levels, part: slice) -> Levels:
        fields = "frames", "hits", "answered", "indexed"
        counts = np.array([[its[name][part].sum() for its in named] for name in fields], float)
        blocked = float(np.median(tallies["blocked"][part]))
        if not (levels.estimates and counts[0].any() and 0 < blocked < 1):
            return levels
        return _reaching(levels, counts, *_lacking(counts[0], shares, blocked))

    return replace(
        evidence,
        mean=widened(evidence.mean, slice(None)),
        start=widened(evidence.start, slice(near)),
        end=widened(evidence.end, slice(-near, None)),
        quick=evidence.quick and widened(evidence.quick, slice(near)),
    )


def _usual_shares(tagging: Tagging, tallies: Table, named: Sequence[Table]) -> Floats | None:
    """Of each tag, where no frame is missing. A sender's show only in the epoch's complete slices."""
    if tagging.by != "sender":
        return np.asarray(np.bincount(tagging.pattern, minlength=len(named)) / len(tagging.pattern))
    frames = np.array([its["frames"][tallies["blocked"] < COMPLETE_BELOW].sum() for its in named])
    return frames / frames.sum() if frames.sum() >= LEAST_FRAMES * len(named) else None


def _lacking(frames: Floats, shares: Floats | None, blocked: float) -> tuple[Floats, Table]:
    """Each way (a row) in which the tags may lack frames that the others have, and which tags have next to none."""
    lost = frames.sum() * blocked / (1 - blocked)
    if shares is None:
        return lost * np.eye(len(frames)), (frames < min(ABSENT_BELOW * lost, 1)) & (lost >= LEAST_FRAMES)
    due = shares * (frames[shares > 0] / shares[shares > 0]).max()
    lacking = np.maximum(due - frames, 0) * (due >= LEAST_FRAMES)
    # A tag whose frames arrive, and have no beam, is not missing.
    return lacking[None] * min(lost / max(lacking.sum(), 1), 1), frames < ABSENT_BELOW * due


def _reaching(levels: Levels, counts: Floats, lacking: Floats, absent: Table) -> Levels:
    """With limits that reach to what the `lacking` frames could make of each figure."""
    frames, hits, answered, indexed = counts
    index_rate = (indexed.sum() + 0.5) / (answered.sum() + 1)
    seen = np.array([hits, hits * (indexed + index_rate) / (answered + 1)])
    sums = seen.sum(axis=1) + np.array([0.5, 0.5 * index_rate])
    rates = np.where(absent, _EXTREMES[:, :, None], seen / np.maximum(frames, 1))
    gained = 1 + lacking @ rates.transpose(0, 2, 1) / sums
    hit_rate, yield_ = np.log(gained / (1 + lacking.sum(axis=1, keepdims=True) / frames.sum())).T
    estimates = dict(levels.estimates)
    for metric, rises in {"hit_rate": hit_rate, "yield": yield_, "index_rate": yield_ - hit_rate}.items():
        if metric in estimates:
            estimates[metric] = estimates[metric].reaching(
                float(max(-rises.min(), 0)), float(max(rises.max(), 0))
            )
    if "resolution" in estimates:  # Absent tags may have most of the crystals, and so set their median.
        unseen = float(min((lacking @ absent).max() / sums[1], 1))
        estimates["resolution"] = estimates["resolution"].widened(unseen * math.log(2))
    return replace(levels, estimates=estimates)
