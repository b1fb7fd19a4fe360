"""Have we enough? What the indexed orientations of one data set predict. Nothing is integrated."""

from typing import Annotated, Literal

from msgspec import Meta

from beamloop.model.results import Interval, Snapshot

LEAST_AT_A_DISTANCE = 10  # Crystals. Fewer do not show what the detector reaches from where it is.

Outlook = Literal["enough", "rising", "levelled_off", "out_of_reach", "unknown"]
State = Literal["current", "working", "centre_silent", "indexing_again", "no_crystals", "failed"]


class Aim(Snapshot, frozen=True):
    """Which frames are meant, and what would be enough. These are the keywords of `client.completeness()`."""

    tag: str = ""
    """Only the frames with this tag count. By default, all do."""
    space_group: Annotated[str, Meta(max_length=40)] = ""
    """The space group, on the axes of the cell file. By default, it is the one that the cell file names or allows."""
    resolution_a: Annotated[float, Meta(ge=0.3, le=100)] | None = None
    """The edge of the last shell, in angstrom. By default, it is the crystals' median resolution."""
    completeness: Annotated[float, Meta(gt=0, lt=1)] = 0.95
    """The completeness that every shell must reach."""
    multiplicity: Annotated[float, Meta(ge=0, le=1e6)] = 10.0
    """The multiplicity that every shell must reach."""
    half_width: Annotated[float, Meta(ge=1e-5, le=0.02)] | None = None
    """How near the Ewald sphere a reflection must lie, in 1/angstrom. By default, it is measured."""


class Shell(Snapshot, frozen=True):
    """The prediction for one resolution shell."""

    low_a: float | None
    """Its low-resolution edge in angstrom, or null if it begins at the beam."""
    high_a: float
    """Its high-resolution edge."""
    reflections: int
    """Its unique reflections, with Friedel mates merged and systematic absences left out."""
    completeness: float
    """The share of them that the crystals have met."""
    multiplicity: float
    """Partial observations for each of `reflections`, whether it was met or not."""


class Prediction(Snapshot, frozen=True):
    """The completeness that the indexed orientations predict. It says nothing of the signal."""

    symmetry: str
    """The space group, or the Laue class if that is assumed."""
    symmetry_assumed: bool
    """Whether no space group was given, so that the lattice's lowest symmetry is assumed."""
    indexing_choices: int
    """In how many ways a crystal can be indexed that only intensities can tell apart."""
    half_width: float
    """A reflection counts within this distance of the Ewald sphere, in 1/angstrom."""
    crystals: int
    """How many crystals the figures stand for."""
    crystals_used: int
    """How many they were worked out from. Beyond 60,000 indexed frames, they are scaled up from a fair sample."""
    overall: Shell
    """All shells together."""
    shells: list[Shell]
    """The shells, which are of equal volume."""
    growth: list[tuple[int, float]]
    """The overall completeness after so many of the crystals used."""
    outlook: Outlook
    """Whether more beam time will help.

    - `enough`: Every shell has reached both targets.
    - `rising`: The completeness is still rising.
    - `levelled_off`: New crystals bring the same reflections again. They have a preferred orientation, or a mask hides
      the first shell.
    - `out_of_reach`: Some shell lies beyond the crystals' resolution, or beyond the detector's edge.
    - `unknown`: There are fewer than ten crystals from where the detector now stands.
    """
    crystals_needed: int | None
    """How many crystals in all will meet both targets. It is null if more will not help, or if it is too early to tell.
    """


class Completeness(Snapshot, frozen=True):
    """Whether a data set has enough crystals, from `client.completeness()`. The API adds a `headline`, `notes` and
    the `merged` figures."""

    epoch: int
    """The data set's newest epoch, at whose latest rate the beam time is reckoned."""
    sample: float | str | None
    """The data set's sample."""
    aim: Aim
    """What was asked."""
    tags: tuple[str, ...]
    """The tags that can be asked for."""
    predicted: Prediction | None
    """The latest prediction."""
    age_s: float | None
    """The time since that prediction was known to cover all crystals."""
    state: State
    """Whether the prediction is up to date.

    - `current`: No crystal has come since.
    - `working`: A newer one is under way.
    - `centre_silent`: No broker has answered for 3 s. The last figures stand.
    - `indexing_again`: The last figures stand until the new indexing version is complete.
    - `no_crystals`: No crystal with this tag has been indexed, or the sample has no cell yet.
    - `failed`: `reason` says why.
    """
    reason: str
    """Why it has failed, such as a space group that does not fit the cell."""
    target_indexed: int | None
    """How many indexed frames, of all tags, will meet the aim. Once there is a merge, this allows for the CC1/2 of the
    weakest shell, and is null while some shell has too little signal to tell."""
    beam_time_needed_s: Interval | None
    """The time until then, at the latest rate."""
    knobs: dict[str, float | str] = {}
    """This data set's values of the other knobs that separate data sets."""
