"""A merge's figures in words, the same for the terminal and the dashboard."""

from collections.abc import Iterator

from msgspec.structs import asdict

from beamloop.api.wording.wording import setting_text
from beamloop.ledger.quality.queries import NO_ARCHIVE
from beamloop.model.quality import USEFUL_CC_HALF, MergedShell, MergeReport, MergeState, Quality

_STATES: dict[MergeState, str] = {
    "current": "",
    "working": "The compute centre is integrating crystals as the archive gets their pixels.",
    "centre_silent": "The compute centre does not answer.",
    "indexing_again": "Epochs of this data set are being indexed again.",
    "no_crystals": "No crystal with saved pixels has been indexed at the compute centre, or all are left out.",
    "failed": "",
}
OLD_AFTER_S = 15
NOTHING_MERGED = "Nothing is merged."
NO_FIGURES = "There are no figures for this question yet."


class WordedMerge(MergeReport, frozen=True, kw_only=True):
    """`crystals` and `shells` repeat those of `figures`, and are 0 and empty without any."""

    crystals: int
    shells: list[MergedShell]
    headline: str
    notes: list[str]
    answer: str = ""  # To "Are the data good?", once there are figures.


def is_old(state: str, age_s: float | None) -> bool:
    """Whether a reader must be told the age of the centre's figures."""
    return state != "current" and (state != "working" or (age_s or 0) > OLD_AFTER_S)


def has_nothing_merged(report: MergeReport) -> bool:
    """Each aim gets figures of its own. So a report without any may well be about a merge of many crystals."""
    return report.state in ("no_crystals", "current") or report.reason == NO_ARCHIVE


def why_without_figures(report: MergeReport) -> str:
    return report.reason or _STATES[report.state] or f"The integrator failed on all {report.broken:,} frames."


def worded_merge(it: MergeReport) -> WordedMerge:
    if (figures := it.figures) is None:
        headline = f"{NOTHING_MERGED if has_nothing_merged(it) else NO_FIGURES} {why_without_figures(it)}"
        return WordedMerge(**asdict(it), crystals=0, shells=[], headline=headline, notes=[])
    return WordedMerge(
        **asdict(it),
        crystals=figures.crystals,
        shells=figures.shells,
        headline=merged_text(figures),
        notes=list(merge_notes(it, figures)),
        answer=_answer(figures),
    )


def _answer(figures: Quality) -> str:
    if figures.resolution_a is None:
        return "Not yet: no signal can be seen."
    if figures.ambiguity == "unresolved" or (figures.symmetry_advice and not figures.symmetry_assumed):
        return f"There is signal to {figures.resolution_a:.2f} Å, but the symmetry is in doubt."
    gaps = "" if figures.meets_aim else " The aim is not met yet."
    return f"Yes, to {'at least ' * figures.signal_at_edge}{figures.resolution_a:.2f} Å.{gaps}"


def merged_text(figures: Quality) -> str:
    if figures.resolution_a is None:
        signal = f"CC1/2 is not surely above {USEFUL_CC_HALF:g} at any resolution"
    elif figures.signal_at_edge:
        signal = f"CC1/2 stays above {USEFUL_CC_HALF:g} to {figures.resolution_a:.2f} Å, where the measurements end"
    else:
        signal = f"CC1/2 falls to {USEFUL_CC_HALF:g} at {figures.resolution_a:.2f} Å"
    return f"{figures.crystals:,} crystals are merged in {figures.symmetry}. {signal}."


def merge_notes(it: MergeReport, figures: Quality) -> Iterator[str]:
    if it.reason:
        yield it.reason
    if is_old(it.state, it.age_s):
        yield f"The merged figures are {it.age_s or 0:.0f} s old. {_STATES[it.state]}".strip()
    lacking = {
        "wait for the archive or for a worker": it.indexed - it.dealt_with,
        "have no saved pixels": it.without_pixels,
        "could not be integrated": it.broken,
    }
    yield (
        f"{it.integrated:,} of {it.indexed:,} indexed frames{' of all tags' * bool(it.tags)} are integrated"
        + "".join(f"; {count:,} {why}" for why, count in lacking.items() if count > 0)
        + "."
    )
    if it.knobs:
        yield f"Only the frames at {setting_text(it.knobs)} count."
    if figures.rejected:
        yield f"{figures.rejected:,} crystals are left out, since they have too little signal to be scaled."
    if figures.symmetry_advice:
        yield figures.symmetry_advice
    if figures.ambiguity == "unresolved":
        yield "The crystals can be indexed in several ways, which are not told apart yet. The merge may be twinned."
    for difference in figures.differences:
        pair = " and ".join(it.tags[number] or "no tag" for number in difference.tags)
        finding = "differ" if difference.has_signal else "show no difference yet"
        yield f"The intensities of {pair} {finding}: {difference.sigmas:.1f} sigma against shuffled tags."
