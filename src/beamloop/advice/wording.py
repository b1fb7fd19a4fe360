"""Advice in plain words, the same for every viewer."""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from beamloop.model.results import Advice, GeometryAdvice, Measured

NOTABLE_CELL_SHARE = 0.01  # Crystals of one form differ by less, from one preparation to the next.
APPLY = "Apply it on the dashboard, or with: beamloop advice --apply"
SAVE = "Save it on the dashboard, or with: beamloop advice --save-cell FILE"
NO_CELL = (
    "no cell: nothing is indexed, so there is no yield, and verdicts are on hit rate. Every hit is kept."
)
NO_CELL_YET = f"{NO_CELL} The cell is being sought in the hits."
_AGE = " The newest hit that this was checked on came "


def with_words(advice: Advice, *, has_cell: bool, axes_in_doubt: bool = False) -> Advice:
    """`advice` with its summary and warnings. `axes_in_doubt`: other axes of the given cell have nearly its shape."""
    summary = " ".join([_summary(advice), *_unknowns(advice, axes_in_doubt)])
    return replace(advice, summary=summary, warnings=tuple(_warnings(advice, has_cell=has_cell)))


def without_instructions(warning: str) -> str:
    """For where they cannot be followed, or just have been."""
    return warning.removesuffix(APPLY).removesuffix(SAVE).rstrip()


def with_age(advice: Advice, age_s: float) -> Advice:
    """Its summary then ends with how long before the newest frame its newest hit came, in steps that seldom change."""
    if age_s < 10:
        age = "less than 10 s"
    elif age_s < 120:
        age = f"over {age_s // 10 * 10:.0f} s"
    else:
        age = f"over {age_s // 60:.0f} min"
    return replace(advice, summary=f"{advice.summary.partition(_AGE)[0]}{_AGE}{age} before the newest frame.")


def with_epoch_left_alone(advice: Advice) -> Advice:
    """Says that the offer does not apply to the epoch in which the fault appeared."""
    why = (
        f"The fault appeared during epoch {advice.epoch}. The correction would spoil the hits from before then, so it "
        "applies only to later epochs."
    )
    return replace(
        advice, warnings=tuple(words.replace(APPLY, f"{why} {APPLY}") for words in advice.warnings)
    )


def _summary(advice: Advice) -> str:
    if (found := advice.geometry) is None:
        return f"No lattice was found in {advice.hits:,} hits without ice or salt, so the geometry is not checked."
    return (
        f"The beam centre is off by x {_measured(found.centre_x_px)} and y {_measured(found.centre_y_px)} pixels, "
        f"and the distance by {_measured(found.distance_mm)} mm, from {advice.hits:,} hits of epoch {advice.epoch}."
    ) + " That needs no correction." * (not _faults(found) and not found.distance_or_cell)


def _unknowns(advice: Advice, axes_in_doubt: bool) -> Iterator[str]:
    """What the positions of peaks cannot tell."""
    if advice.hits and advice.geometry is None:
        yield "They may be blanks: on a bright background, a wrong flat field gives peaks too."
    if advice.cell or advice.other_forms:
        yield "A found cell gets the highest symmetry that fits within about 0.5%. The true one may be lower."
    if axes_in_doubt and not advice.cell:
        yield (
            "The cell is close to a higher symmetry, so some crystals' axes may be swapped. Only their intensities "
            "can tell: resolve that when you merge."
        )


def _measured(it: Measured) -> str:
    return f"{round(it.value, 2) + 0.0:+.2f} ± {max(it.error, 0.01):.2f}"


def _faults(found: GeometryAdvice) -> str:
    pixels, z = math.hypot(found.centre_x_px.value, found.centre_y_px.value), found.distance_mm.value
    centre = f"the beam centre is {pixels:.1f} pixels from where the geometry has it"
    distance = f"the detector is {abs(z):.2f} mm {'further' if z > 0 else 'nearer'} than its distance says"
    return ", and ".join([centre] * found.centre_is_off + [distance] * found.distance_is_off)


def _warnings(advice: Advice, *, has_cell: bool) -> Iterator[str]:
    found, of_sample = advice.geometry, f"of {advice.hits:,} sampled hits"
    faults = _faults(found) if found else ""
    if form := advice.cell:
        fault = f"cell: the given cell indexes only {advice.indexed} {of_sample}." if has_cell else NO_CELL
        yield f"{fault} The cell {form.cell} indexes {form.hits} {of_sample}, and is on offer. {APPLY}"
        if faults:
            yield f"geometry: {faults}. The offer corrects that too."
    elif faults:
        gain = (
            f"With the correction {advice.indexed_after} {of_sample} index, and without it {advice.indexed}."
        )
        yield f"geometry: {faults}. {gain} {APPLY if advice.offer else 'So it is not on offer.'}"
    elif not has_cell:
        yield f"{NO_CELL} No lattice has been found yet, in {advice.hits:,} hits without ice or salt."
    if found and not advice.cell:
        yield from _on_scale(found)
    for other in advice.other_forms:
        yield (
            f"second_cell: {other.hits} {of_sample} are another crystal form, with the cell {other.cell}. They do "
            f"not count towards the yield. {SAVE}"
        )


def _on_scale(found: GeometryAdvice) -> Iterator[str]:
    share = found.cell_scale - 1
    way = "longer" if share > 0 else "shorter"
    edges = f"the crystals' edges come out {abs(share):.1%} {way} than the given cell's"
    if found.distance_or_cell:
        yield (
            f"distance or cell: {edges}. A wrong distance would do the same, and these peaks cannot tell which it is. "
            "More hits, or peaks at wider angles, can."
        )
    elif abs(share) > NOTABLE_CELL_SHARE:
        yield f"cell: {edges}, and the distance is not the cause. Check the cell file and the photon energy."
