"""Have we enough? What the indexed orientations of one data set predict. Nothing is integrated."""

from typing import Annotated, Literal

from msgspec import Meta

from beamloop.model.results import Interval, Snapshot

LEAST_AT_A_DISTANCE = 10  # Crystals. Fewer do not show what the detector reaches from where it is.

# `levelled_off`: new crystals bring the same reflections again. `out_of_reach`: none reaches some shell.
# `unknown`: it is not enough, and too few crystals have been counted since the detector moved to say more.
Outlook = Literal["enough", "rising", "levelled_off", "out_of_reach", "unknown"]
# `working`: a newer prediction is under way. `centre_silent`: one is due, and no broker answers.
State = Literal["current", "working", "centre_silent", "indexing_again", "no_crystals", "failed"]


class Aim(Snapshot, frozen=True):
    """Which frames are meant, and what would be enough. The two targets hold for every shell."""

    tag: str = ""  # Empty: all frames.
    space_group: Annotated[str, Meta(max_length=40)] = ""  # Empty: as the cell file says or allows.
    resolution_a: Annotated[float, Meta(ge=0.3, le=100)] | None = None  # None: the crystals' median.
    completeness: Annotated[float, Meta(gt=0, lt=1)] = 0.95
    multiplicity: Annotated[float, Meta(ge=0, le=1e6)] = 10.0
    half_width: Annotated[float, Meta(ge=1e-5, le=0.02)] | None = None  # In 1/angstrom. None: measured.


class Shell(Snapshot, frozen=True):
    low_a: float | None  # None: it begins at the beam.
    high_a: float
    reflections: int  # Unique ones, with Friedel mates merged and systematic absences left out.
    completeness: float
    multiplicity: float  # Partial observations for each of `reflections`, whether it was met or not.


class Prediction(Snapshot, frozen=True):
    symmetry: str  # The space group, or the Laue class if that is assumed.
    symmetry_assumed: bool  # No space group was given, so this is the lowest that the lattice can have.
    indexing_choices: int  # The ways to index one crystal that only intensities can tell apart.
    half_width: float  # A reflection counts within this distance of the Ewald sphere, in 1/angstrom.
    crystals: int  # The figures stand for this many.
    crystals_used: int  # If it is fewer, they are a fair sample, and the figures are scaled up from it.
    overall: Shell
    shells: list[Shell]
    growth: list[tuple[int, float]]  # The overall completeness after so many of the crystals used.
    outlook: Outlook
    crystals_needed: int | None  # In all, to meet both targets. None if more will not help, or too few tell.


class Completeness(Snapshot, frozen=True):
    """About all steady epochs of one data set, earlier and later ones."""

    epoch: int  # The data set's newest epoch, at whose latest rate the beam time is reckoned.
    sample: float | str | None
    aim: Aim
    tags: tuple[str, ...]  # Those that can be asked for.
    predicted: Prediction | None
    age_s: float | None  # Since the crystals of `predicted` were known to be all that there are.
    state: State
    reason: str  # Why it has `failed`.
    # The summary's `target_indexed` that meets the aim: indexed frames of the data set, of all tags.
    target_indexed: int | None
    beam_time_needed_s: Interval | None  # As the summary gives it for that target.
    knobs: dict[str, float | str] = {}  # The other knobs that separate data sets, with this one's values.
