"""A predicted completeness in words, the same for the terminal and the dashboard."""

from collections.abc import Sequence

from msgspec.structs import asdict, replace

from beamloop.api.wording.quality_wording import WordedMerge, has_nothing_merged, is_old, worded_merge
from beamloop.api.wording.wording import setting_text
from beamloop.ledger.quality.queries import NO_ARCHIVE
from beamloop.model.completeness import Completeness, Prediction, State
from beamloop.model.quality import USEFUL_CC_HALF, MergeReport, Quality

ENOUGH = "Enough."
MOST_WAITING = (
    0.1  # While a larger share of the indexed frames waits to be merged, figures that fall short say little.
)
_STATES: dict[State, str] = {
    "current": "",
    "working": "The compute centre is working it out.",
    "centre_silent": "The compute centre does not answer.",
    "indexing_again": "Epochs of this data set are being indexed again.",
    "no_crystals": "No such crystal has been indexed at the compute centre, or all are left out.",
    "failed": "",
}


class Worded(Completeness, frozen=True, kw_only=True):
    """`notes` say what the figures rest on, and what was assumed."""

    headline: str
    notes: list[str]
    merged: WordedMerge | None = None  # If it has figures, they decide, and not `predicted.outlook`.


def worded(it: Completeness, report: MergeReport | None = None) -> Worded:
    merged = worded_merge(report) if report else None
    if (predicted := it.predicted) is None:
        headline = f"No prediction. {it.reason or _STATES[it.state]}"
        return Worded(**asdict(it), headline=headline, notes=[], merged=merged)
    figures = merged.figures if merged else None
    # The time that is still needed is reckoned from the merged figures, so it too must wait for them.
    awaits_merge = report and _is_behind(report) and predicted.outlook == "enough"
    aim, overall = it.aim, predicted.overall
    headline = (
        _merged_answer(ENOUGH if awaits_merge else _answer(it, predicted, figures), report)
        + f" {merged.headline if merged else ''}" * bool(figures)
        + f" Predicted: {overall.completeness:.1%} complete to {overall.high_a:.2f} Å, "
        f"multiplicity {overall.multiplicity:,.1f}."
    )
    sampled = predicted.crystals_used < predicted.crystals
    old = is_old(it.state, it.age_s)
    notes = [
        old and f"These figures are {_duration(it.age_s or 0)} old. {it.reason or _STATES[it.state]}",
        bool(it.knobs) and f"Only the frames at {setting_text(it.knobs)} count.",
        f"Enough means {100 * aim.completeness:g}% and a multiplicity of {aim.multiplicity:g} in every shell."
        + (" The resolution is the crystals' median." if aim.resolution_a is None else ""),
        figures
        and f"Every shell must also have a CC1/2 of {USEFUL_CC_HALF:g}, to {figures.aimed_resolution_a:.2f} Å.",
        figures is None
        and f"{_without_figures(report)}, so this is only a prediction: the data may still be poor.",
        f"The prediction rests on the orientations of {predicted.crystals:,} crystals"
        + (f", by a sample of {predicted.crystals_used:,}" if sampled else "")
        + f", each to its own resolution and within {predicted.half_width:g} /Å of the Ewald sphere. "
        "Every observation is partial.",
        f"No space group was given, so the Laue class {predicted.symmetry} is assumed, the lowest for this lattice."
        if predicted.symmetry_assumed
        else f"The space group is {predicted.symmetry}, and Friedel mates are merged.",
        predicted.indexing_choices > 1
        and f"Each crystal can then be indexed in {predicted.indexing_choices} ways. "
        "The figures assume that merging will tell them apart.",
    ]
    if figures and (figures.crystals_needed is None or awaits_merge):
        it = replace(it, target_indexed=None, beam_time_needed_s=None)
    return Worded(**asdict(it), headline=headline, notes=[note for note in notes if note], merged=merged)


def is_enough(answer: Worded) -> bool:
    return bool(answer.merged and answer.merged.figures and answer.merged.figures.is_enough)


def judged_by_each_tag(pooled: Worded, of_tags: Sequence[Worded]) -> Worded:
    """`pooled` is enough with all tags merged together. But each tag is a data set, so each must be enough itself."""
    if not (lacking := [answer for answer in of_tags if not is_enough(answer)]):
        return pooled
    awaited = [answer for answer in lacking if _is_awaited(answer)]
    short = [answer for answer in lacking if not _is_awaited(answer)]
    names = " and ".join(f"tag {answer.aim.tag}" for answer in short or awaited)
    opening = f"Not enough for {names}." if short else f"Not known yet for {names}."
    pooled = replace(pooled, target_indexed=None, beam_time_needed_s=None)
    times = [answer.beam_time_needed_s for answer in lacking if answer.beam_time_needed_s]
    if len(times) == len(lacking) and (longest := max(times, key=lambda needed: needed.value)).value:
        target = max(answer.target_indexed or 0 for answer in lacking)
        pooled = replace(pooled, target_indexed=target, beam_time_needed_s=longest)
        opening += f" That takes about {_duration(longest.value)} more."
    if awaited:  # So that a client goes on waiting.
        pooled = replace(pooled, state="working", age_s=None)
    together = "The figures here are of all tags merged together, which would be enough."
    return replace(pooled, headline=f"{opening} {together}{pooled.headline.removeprefix(ENOUGH)}")


def _without_figures(report: MergeReport | None) -> str:
    if report is None or has_nothing_merged(report):
        return "Nothing is integrated yet"
    return "There are no merged figures for this question yet"


def _is_awaited(answer: Worded) -> bool:
    """Whether the compute centre is still working out its first figures."""
    merged = answer.merged
    is_merging = (
        merged is not None and merged.state == "working" and (not merged.figures or _is_behind(merged))
    )
    return is_merging or (answer.predicted is None and answer.state == "working")


def _is_behind(report: MergeReport) -> bool:
    return report.figures is not None and report.dealt_with < (1 - MOST_WAITING) * report.indexed


def _merged_answer(by_orientations: str, report: MergeReport | None) -> str:
    """Orientations alone are never enough."""
    if report and report.figures and report.figures.is_enough:
        return ENOUGH
    if not by_orientations.startswith("Enough"):
        return by_orientations
    if report and report.reason == NO_ARCHIVE:
        return (
            "Not known: the orientations would do, but without an archive node nothing measures the signal."
        )
    if report and report.figures and report.figures.meets_aim:
        advice = report.figures.symmetry_advice
        return f"Not known yet: the merged intensities meet the aim, but their symmetry is in doubt. {advice}"
    if report and _is_behind(report):
        return (
            f"Not known yet: the orientations would do, and {report.indexed - report.dealt_with:,} of "
            f"{report.indexed:,} indexed frames still wait to be merged."
        )
    if report and report.figures:
        return "Not enough: the orientations would do, but the merged intensities do not meet the aim yet."
    return "Not known yet: the orientations would do, but there are no merged figures for this question."


def _answer(it: Completeness, predicted: Prediction, figures: Quality | None) -> str:
    needed = it.beam_time_needed_s
    if predicted.outlook == "enough" and not (
        figures and figures.crystals_needed and needed and needed.value
    ):
        return "Enough."
    if predicted.outlook == "unknown":
        return "Cannot tell yet: the detector has moved, and too few crystals have been counted since."
    if predicted.outlook == "out_of_reach":
        return "Not enough: some shells lie beyond the crystals' resolution, or the detector's edge where it is now."
    if predicted.outlook == "levelled_off":
        return "Not enough, and it has stopped rising: the crystals may have a preferred orientation."
    if predicted.crystals_needed is None:
        return "Not yet, and these crystals are too few to tell how many it takes."
    if needed is None:
        return (
            f"Not yet: it takes about {predicted.crystals_needed:,} crystals, and hardly any are indexed now."
        )
    if not needed.value:
        return "Enough, once the hits that are already saved have been counted."
    doubt = "" if figures and figures.crystals_needed is not None else " A weak signal takes longer."
    return f"Not yet: about {_duration(needed.value)} more, for {it.target_indexed:,} indexed frames in all.{doubt}"


def _duration(seconds: float) -> str:
    if seconds < 90:
        return f"{max(seconds, 1):.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 5400 else f"{seconds / 3600:,.1f} h"
