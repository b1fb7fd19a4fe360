"""What a scientist should know about an epoch's counts. Each warning is "condition: a sentence".

A closed epoch's warnings are about all its frames. An open epoch's are about now: trouble with the beam, the jet, the
sample or the detector that has passed is told in the past tense, under the condition `earlier`.
"""

import math
from collections.abc import Iterator

import numpy as np

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.publishing.near_miss_warnings import near_miss_warnings
from beamloop.ledger.publishing.tag_results import tag_warnings
from beamloop.ledger.publishing.weak_hit_warnings import weak_hit_warnings
from beamloop.model.alarms import kind_of
from beamloop.model.entries import FINDINGS_SHIFT, Mark
from beamloop.model.records import Reason
from beamloop.model.results import EARLIER
from beamloop.refine.protocol import MISHAPS
from beamloop.science.screening.screening import Finding, warnings_for
from beamloop.verdicts.shift.comparability import Screened

RECENT_WINDOWS = 4
# A finding that is rare may be absent from the recent windows by chance. It has passed only once it is absent from a
# time in which the epoch has on average had so many frames with it.
TELLING_FRAMES = 16
# A share near the level of a warning crosses it by chance. So trouble has passed only when it is this many times lower.
PASSED_MARGIN = 3
OTHER_RATE = 1.25  # A frame rate that is off by this factor is pointed out.
PIXELS_LATE_S = 5.0
_PIXELS_ADVICE = "`beamloop status` names the bottleneck."
LEAST_LOST_S = 0.25
LEAST_FOREIGN = 4
LEAST_FOREIGN_SHARE = 0.015  # Of the failures. The indexer examines only one in eight of them.
LEAST_OTHER_REDUCTION_SHARE = 0.05  # A few are normal just after a change of mask or thresholds.
UNEXPLAINED_LATTICES = (
    "second_cell: many hits that fail to index lie on another lattice than the given cell. The beam centre, the "
    "distance or the cell file may be wrong, or the sample may have a second crystal form."
)
_NEED_THE_DISTANCE = Finding.ICE | Finding.SALT | Finding.NO_JET
_PASSED = {
    Finding.ICE: "{frames:,} frames had spots on the rings of ice.",
    Finding.SALT: "{frames:,} frames had spots on powder rings.",
    Finding.STREAK: "{frames:,} frames had a bright line.",
    Finding.HOT_PIXELS: "hot pixels lit up in {frames:,} frames.",
    Finding.PEDESTAL_DRIFT: "the pedestal had drifted in {frames:,} frames.",
    Finding.DARK_MODULE: "a module was missing or dark in {frames:,} frames.",
    Finding.NO_JET: "{seconds:.1f} s of frames showed no jet.",
}


def warnings_of(epoch_entries: EpochEntries, *, has_jet: bool = True) -> tuple[str, ...]:
    return (
        *_on_pixels(epoch_entries),
        *epoch_entries.epoch.warnings,
        *near_miss_warnings(epoch_entries.near_misses, epoch_entries.totals["hits"]),
        *weak_hit_warnings(epoch_entries),
        *_on_screening(epoch_entries, has_jet),
        *epoch_entries.findings.energies.warnings(epoch_entries.epoch),
        *_on_counts(epoch_entries),
        *_on_coverage(epoch_entries),
        *_on_lattices(epoch_entries),
        *_on_indexer(epoch_entries),
        *tag_warnings(epoch_entries),
    )


def knows_its_setting(epoch_entries: EpochEntries) -> bool:
    """A transition is read with one distance and cell, though its frames were taken on the way between two. So nothing
    that rests on those says anything about the sample."""
    return epoch_entries.epoch.kind == "steady"


def lost_warning(frames: int) -> str:
    return (
        f"lost: {frames:,} counted frames are on no edge node that answers: both their copies are gone. "
        "The epoch's lists of lost and missing frames name them."
    )


def with_pixels_lost(warnings: tuple[str, ...], hits: int) -> tuple[str, ...]:
    """These warnings, with those on pixels replaced by one which says that so many hits have lost theirs."""
    others = (it for it in warnings if not it.startswith(("pixels:", "lost pixels:")))
    return (_lost_pixels_warning(hits), *others)


def _lost_pixels_warning(hits: int) -> str:
    return (
        f"lost pixels: {hits:,} hits are counted, but their pixels are on no node, so they cannot be exported "
        f"or merged. The epoch's list of frames without pixels names them. {_PIXELS_ADVICE}"
    )


def _on_pixels(epoch_entries: EpochEntries) -> Iterator[str]:
    """Pixels that are a moment behind their rows are normal. Those that have outlasted the resend window are not."""
    rows_alone = epoch_entries.totals["rows_alone"]
    if (gone := epoch_entries.totals["without_pixels"] - rows_alone) and not epoch_entries.marked(
        Mark.LOST
    ).any():
        yield (
            f"lost pixels: archive: It has lost those of {gone:,} hits, so they cannot be exported or merged. The "
            "epoch's list of frames without pixels names them. Put the archive's folders back."
        )
    if not rows_alone:
        return
    if lost := rows_alone - epoch_entries.awaited_pixels:
        yield _lost_pixels_warning(lost)
    if one := epoch_entries.pixels.one:
        yield (
            f"pixels: Those of {one:,} hits are on one edge node, until the network between the edge nodes has room "
            "for their second copies. They can be exported."
        )
    # A gateway that still holds pixels keeps their slices from expiring.
    overdue = max(
        epoch_entries.expired_slices, epoch_entries.slice_count - round(PIXELS_LATE_S / epoch_entries.slice_s)
    )
    if (late := int(epoch_entries.slices["rows_alone"][:overdue].sum()) - lost - one) > 0:
        yield (
            f"pixels: {late:,} hits are counted, but their pixels are not saved yet, and may be lost. "
            f"{_PIXELS_ADVICE}"
        )


def _on_screening(epoch_entries: EpochEntries, has_jet: bool) -> Iterator[str]:
    """A fault that began a moment ago is a small share of a long epoch, so the last seconds are judged too."""
    seen = np.flatnonzero(epoch_entries.notes["marked"][:, FINDINGS_SHIFT:].any(axis=0))
    totals = epoch_entries.totals
    if (
        knows_its_setting(epoch_entries)
        and Screened.of(epoch_entries.epoch).is_superseded
        and totals["refined"] > totals["indexed"]
    ):
        yield (
            "screening: its geometry was corrected after its hits were screened, so those that do not index may "
            "be ice or salt. The limits of its hit rate and indexing rate allow for that, and its yield is unaffected."
        )
    for finding in [Finding(1 << bit) for bit in seen.tolist()]:
        if finding == Finding.NO_JET and not has_jet:  # A chip has empty parts.
            continue
        if knows_its_setting(epoch_entries) or finding not in _NEED_THE_DISTANCE:
            yield from _on_finding(epoch_entries, finding)


def _on_finding(epoch_entries: EpochEntries, finding: Finding) -> list[str]:
    counts = epoch_entries.marked(finding << FINDINGS_SHIFT)
    of_epoch = _warnings_in(slice(0, len(counts)), epoch_entries, finding)
    if epoch_entries.epoch.end_frame is not None or len(counts) <= RECENT_WINDOWS:
        return of_epoch
    # Frames without beam are not screened, so they cannot show that the trouble has passed.
    end = _windows_until_beam_ended(epoch_entries)
    if lately := _warnings_in(_last(RECENT_WINDOWS, end), epoch_entries, finding):
        when = "in the last few seconds" if end == len(counts) else "in the last few seconds with beam"
        return [it.replace(f"{kind_of(it)}: ", f"{kind_of(it)}: {when}, ", 1) for it in lately]
    if not of_epoch:
        return []
    frames = int(counts.sum())
    telling = 0 if finding == Finding.NO_JET else math.ceil(TELLING_FRAMES * end / frames)
    if _warnings_in(_last(max(telling, RECENT_WINDOWS), end), epoch_entries, finding, times=PASSED_MARGIN):
        return of_epoch
    return [_earlier(_PASSED[finding].format(frames=frames, seconds=frames / epoch_entries.rate_hz))]


def _windows_until_beam_ended(epoch_entries: EpochEntries) -> int:
    """The number of windows up to the newest one that has a frame with beam, or of all if none has."""
    if _present_sum(epoch_entries, "no_beam"):
        slices = epoch_entries.slices
        if len(with_beam := np.flatnonzero(slices["included"] > slices["no_beam"])):
            return int(with_beam[-1]) // epoch_entries.grid.window_slices + 1
    return len(epoch_entries.notes)


def _last(windows: int, end: int) -> slice:
    return slice(max(0, end - windows), end)


def _warnings_in(windows: slice, epoch_entries: EpochEntries, finding: Finding, times: int = 1) -> list[str]:
    """What screening would warn of in these windows, if `times` as many of their frames had the finding."""
    found, rejected = (
        int(epoch_entries.marked(each << FINDINGS_SHIFT)[windows].sum())
        for each in (finding, Finding.NOT_A_CRYSTAL)
    )
    frames, hits, recovered = (
        _sum_in(windows, epoch_entries, name) for name in ("included", "hits", "recovered")
    )
    # Near misses are among the rejected frames, but were not screened.
    near_misses = int(epoch_entries.notes["near_misses"][windows, :2].sum())
    return warnings_for(
        {finding: times * found},
        frames,
        hits - recovered + rejected - near_misses,
        jet_unknown=2 * epoch_entries.findings.jet_unknown > epoch_entries.totals["no_jet"],
    )


def _sum_in(windows: slice, epoch_entries: EpochEntries, name: str) -> int:
    if windows == slice(0, len(epoch_entries.notes)):
        return epoch_entries.totals[name]
    width = epoch_entries.grid.window_slices
    return int(epoch_entries.slices[name][windows.start * width : windows.stop * width].sum())


def _present_sum(epoch_entries: EpochEntries, name: str) -> int:
    """A count over the recent windows of an open epoch, or over all of a closed one."""
    end = len(epoch_entries.notes)
    is_open = epoch_entries.epoch.end_frame is None
    return _sum_in(_last(RECENT_WINDOWS if is_open else end, end), epoch_entries, name)


def _earlier(sentence: str) -> str:
    return f"{EARLIER}: {sentence} That has passed."


def _on_counts(epoch_entries: EpochEntries) -> Iterator[str]:
    totals, rate_hz = epoch_entries.totals, epoch_entries.rate_hz
    if not 1 / OTHER_RATE < epoch_entries.rate_hz / epoch_entries.grid.rate_hz < OTHER_RATE:
        yield (
            f"rate: the detector takes {epoch_entries.rate_hz:g} frames a second, and the cluster file's rate_hz is "
            f"{epoch_entries.grid.rate_hz:g}. Times allow for that, but a window lasts "
            f"{epoch_entries.grid.window_frames / epoch_entries.rate_hz:.3g} s instead of one. Check the "
            "detector's setting."
        )
    if disputed := totals["disputed"]:
        yield (
            f"identity: {disputed:,} frame numbers each came with different frames. All are saved, but such a number "
            "counts as neither hit nor blank. Check that the detector was not restarted or armed without "
            "beamloop seeing it."
        )
    if (lost_s := totals["no_beam"] / rate_hz) >= LEAST_LOST_S:
        if _present_sum(epoch_entries, "no_beam"):
            yield f"beam off: {lost_s:.1f} s without beam. Those frames are left out of the verdicts."
        else:
            yield _earlier(f"{lost_s:.1f} s of frames had no beam, and were left out of the verdicts.")
    other = totals["other_reduction"]
    if epoch_entries.epoch.kind != "steady":
        return
    if _present_sum(epoch_entries, "other_reduction") > LEAST_OTHER_REDUCTION_SHARE * _present_sum(
        epoch_entries, "included"
    ):
        yield (
            f"reduction: left out: {other:,} frames were reduced with another mask, calibration or threshold than this "
            "epoch's, or lack packets or modules, and are left out of the verdicts. Check that every edge node has "
            "loaded the change. If a module is dead, add it to the mask."
        )
    elif other > LEAST_OTHER_REDUCTION_SHARE * totals["included"]:
        yield _earlier(
            f"{other:,} frames were reduced with other settings than this epoch's, or lacked packets or modules, and "
            "were left out of the verdicts."
        )


def _on_coverage(epoch_entries: EpochEntries) -> Iterator[str]:
    if lost := int(epoch_entries.marked(Mark.LOST).sum()):
        yield lost_warning(lost)
    if epoch_entries.sparse:
        yield (
            f"leap: the detector's counter leapt, so that this epoch spans {epoch_entries.captured:,} frame numbers. "
            "Those that never arrive are listed as missing. Check the detector's counter."
        )
        return
    if not (missing := epoch_entries.missing):
        return
    width = epoch_entries.grid.window_slices
    slices = epoch_entries.slices[: epoch_entries.expired_slices]
    if epoch_entries.expired_slices < epoch_entries.slice_count:
        slices = slices[: len(slices) // width * width]
    starts = np.arange(0, len(slices), width)
    captured, included = (np.add.reduceat(slices[name], starts) for name in ("captured", "included"))
    absent, alone = captured - included, epoch_entries.notes["absent_alone"][: len(starts)]
    # Clients of one PUSH socket are served in turn, so what another takes is never two frames running.
    in_turn = (absent >= np.maximum(3, 0.05 * captured)) & (alone >= absent - 1 - absent // 50)
    if in_turn.any():
        yield (
            f"coverage: one frame in {captured[in_turn].sum() / absent[in_turn].sum():.0f} never arrived, "
            f"{missing:,} in all. A second client is probably attached to the detector's stream and takes "
            "its turn of the images: disconnect it. Otherwise one lane is dark."
        )
    else:
        yield (
            f"coverage: {missing:,} captured frames never arrived. Check the detector's lanes. A lane or gateway "
            "that has fallen silent may still hold them, and they are added if it sends them."
        )


def _on_lattices(epoch_entries: EpochEntries) -> Iterator[str]:
    if not knows_its_setting(epoch_entries):
        return
    reasons = epoch_entries.notes["reasons"].sum(axis=0)
    foreign = reasons[Reason.OTHER_LATTICE]
    if share := epoch_entries.findings.second_form_share:
        yield f"second_cell: {share:.0%} of the crystals have a cell of their own. See the cell histograms."
    elif foreign >= max(LEAST_FOREIGN, LEAST_FOREIGN_SHARE * (foreign + reasons[Reason.NO_LATTICE])):
        yield UNEXPLAINED_LATTICES


def _on_indexer(epoch_entries: EpochEntries) -> Iterator[str]:
    if poisoned := int(epoch_entries.notes["reasons"][:, list(MISHAPS)].sum()):
        yield f"indexer: {poisoned:,} hits hung or killed it. The epoch's list of failed frames names them."
