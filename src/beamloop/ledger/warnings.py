"""What a scientist should know about an epoch's counts. Each warning is "condition: a sentence"."""

from collections.abc import Iterator

import numpy as np

from beamloop.ledger.book import Book
from beamloop.model.entries import Mark
from beamloop.model.records import Reason

LEAST_LOST_S = 0.25
LEAST_OTHER_REDUCTION_SHARE = 0.05  # A few are normal just after a change of mask or thresholds.


def warnings_of(book: Book) -> tuple[str, ...]:
    return (*book.epoch.warnings, *_on_counts(book), *_on_coverage(book), *_on_lattices(book))


def lost_warning(frames: int) -> str:
    return (
        f"lost: {frames:,} counted frames are on no edge node that answers: both their copies are gone. "
        "The epoch's lists of lost and missing frames name them."
    )


def _on_counts(book: Book) -> Iterator[str]:
    totals, rate_hz = book.totals, book.grid.rate_hz
    if book.findings.conflicts:
        yield (
            "identity: different frames arrived under one frame number. All are saved, and each number counts "
            "once. Check that the detector was not restarted or armed without beamloop seeing it."
        )
    for condition, field, what in (("beam_off", "no_beam", "beam"), ("jet_off", "no_jet", "jet")):
        if (lost_s := totals[field] / rate_hz) >= LEAST_LOST_S:
            yield f"{condition}: {lost_s:.1f} s without {what}. Those frames are left out of the verdicts."
    other = totals["other_reduction"]
    if book.epoch.kind == "steady" and other > LEAST_OTHER_REDUCTION_SHARE * totals["included"]:
        yield (
            f"reduction: {other:,} frames were reduced with another mask, calibration or threshold than this "
            "epoch's, and are left out of the verdicts. Check that every edge node has loaded the change."
        )


def _on_coverage(book: Book) -> Iterator[str]:
    if lost := int(book.marked(Mark.LOST).sum()):
        yield lost_warning(lost)
    if not (missing := book.missing):
        return
    width = book.grid.window_slices
    slices = book.slices[: book.expired_slices]
    if book.expired_slices < len(book.slices):
        slices = slices[: len(slices) // width * width]
    starts = np.arange(0, len(slices), width)
    captured, included = (np.add.reduceat(slices[name], starts) for name in ("captured", "included"))
    absent, alone = captured - included, book.notes["absent_alone"][: len(starts)]
    # Clients of one PUSH socket are served in turn, so what another takes is never two frames running.
    in_turn = (absent >= np.maximum(3, 0.05 * captured)) & (alone >= absent - 1 - absent // 50)
    if in_turn.any():
        yield (
            f"coverage: one frame in {captured[in_turn].sum() / absent[in_turn].sum():.0f} never arrived, "
            f"{missing:,} in all. A second client is probably attached to the detector's stream and takes "
            "its turn of the images: disconnect it. Otherwise one lane is dark."
        )
    else:
        yield f"coverage: {missing:,} captured frames never arrived. Check the detector's lanes."


def _on_lattices(book: Book) -> Iterator[str]:
    if share := book.findings.second_form_share:
        yield f"second_cell: {share:.0%} of the crystals have a cell of their own. See the cell histograms."
    reasons = book.notes["reasons"].sum(axis=0)
    if poisoned := int(reasons[Reason.HUNG] + reasons[Reason.CRASHED]):
        yield f"indexer: {poisoned:,} hits hung or killed it. The epoch's list of failed frames names them."
