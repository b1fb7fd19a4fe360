"""Are the data good? The figures of one data set's merged intensities."""

from typing import Literal

from beamloop.model.completeness import Aim
from beamloop.model.results import Snapshot

USEFUL_CC_HALF = 0.3
ANCHOR_FRAMES = 32  # The strongest crystal in so many of a sample's earliest frames decides its indexing.

Ambiguity = Literal["none", "resolved", "unresolved"]


class MergedShell(Snapshot, frozen=True):
    """One resolution shell of a merge. A figure is null while too few reflections have been measured for it."""

    d_max_a: float | None
    """Its low-resolution edge in angstrom, or null if it begins at the beam."""
    d_min_a: float
    """Its high-resolution edge."""
    reflections: int
    """Its unique reflections, with Friedel mates merged and systematic absences left out."""
    completeness: float
    """The share of them that have been measured."""
    multiplicity: float
    """Observations for each reflection that has any."""
    cc_half: float | None
    """CC1/2, without the fall of intensity with resolution, which would flatter it. It gives less weight to reflections
    that were barely measured, so it differs from CrystFEL's."""
    r_split: float | None
    """Rsplit, which is weighted in the same way."""
    i_over_sigma: float | None
    """The mean intensity over its error."""


class Difference(Snapshot, frozen=True):
    """Whether two tags' intensities differ, as when a laser has changed the structure."""

    tags: tuple[int, int]
    """The two tags, as places in the report's `tags`."""
    crystals: tuple[int, int]
    """How many crystals each has."""
    cc: float
    """The correlation between the differences that the two halves of the crystals show."""
    shuffled_cc: float
    """The root mean square of that correlation when the tags are shuffled."""
    sigmas: float
    """How far `cc` stands out from the shuffled ones."""
    has_signal: bool
    """Whether the tags differ. However often you look, this is true for well under 1% of pairs of equal tags."""


class Quality(Snapshot, frozen=True):
    """The figures of a merge."""

    crystals: int
    """The crystals that are merged."""
    rejected: int
    """Crystals that were integrated, but had too little signal to be scaled."""
    symmetry: str
    """The space group, or the Laue class if that is assumed."""
    symmetry_assumed: bool
    """Whether no space group was given."""
    ambiguity: Ambiguity
    """`none` means that the crystals can be indexed in only one way. With `unresolved`, the merge may be twinned."""
    symmetry_advice: str
    """Which space group to give, if it is missing or the intensities contradict it."""
    overall: MergedShell
    """All shells together."""
    shells: list[MergedShell]
    """The shells, which are of equal volume, from low resolution to high."""
    resolution_a: float | None
    """Where CC1/2 falls to 0.3, or null if it is lower everywhere."""
    signal_at_edge: bool
    """Whether CC1/2 never falls so far, so that `resolution_a` is only where the measurements end."""
    growth: list[tuple[int, float | None]]
    """`resolution_a` with half of the crystals, with all, and as cautiously predicted for more."""
    aimed_resolution_a: float
    """The resolution up to which the aim must be met."""
    is_enough: bool
    """Whether every shell up to there meets the aim with a CC1/2 of 0.3, and the symmetry holds."""
    differences: list[Difference]
    """Whether the intensities differ, for each pair of tags."""
    meets_aim: bool = False
    """The same as `is_enough`, whatever the symmetry."""
    crystals_needed: int | None = 0
    """How many crystals in all will give each of those shells a CC1/2 of 0.3. It is 0 if they have that, and null if
    some have too little signal to tell."""


MergeState = Literal["current", "working", "centre_silent", "indexing_again", "no_crystals", "failed"]


class MergeReport(Snapshot, frozen=True):
    """The merge of one data set or one of its tags, from `client.quality()`. The API adds a `headline`, and repeats
    `shells` and `crystals`."""

    epoch: int
    """The data set's newest epoch."""
    sample: float | str | None
    """The data set's sample."""
    knobs: dict[str, float | str]
    """This data set's values of the other knobs that separate data sets."""
    aim: Aim
    """What was asked."""
    tags: tuple[str, ...]
    """The data set's tags. An empty name stands for epochs that use no tags."""
    state: MergeState
    """As for the completeness, except that the figures begin again from nothing during `indexing_again`."""
    reason: str
    """Why it has failed."""
    age_s: float | None
    """The age of the figures."""
    indexed: int
    """The indexed frames of all tags. A frame may have several crystals."""
    integrated: int
    """How many of them the figures rest on."""
    broken: int
    """How many the integrator failed on."""
    without_pixels: int
    """How many have no saved pixels. The rest wait for the archive or for a worker."""
    figures: Quality | None
    """The figures, once there are any."""

    @property
    def dealt_with(self) -> int:
        """The indexed frames that no longer wait for the merge."""
        return self.integrated + self.broken + self.without_pixels
