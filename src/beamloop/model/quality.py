"""Are the data good? The figures of one data set's merged intensities."""

from typing import Literal

from beamloop.model.completeness import Aim
from beamloop.model.results import Snapshot

USEFUL_CC_HALF = 0.3
ANCHOR_FRAMES = 32  # The strongest crystal in so many of a sample's earliest frames decides its indexing.

# `none`: the crystals can be indexed in only one way. `unresolved`: the merge may be twinned.
Ambiguity = Literal["none", "resolved", "unresolved"]


class MergedShell(Snapshot, frozen=True):
    """A figure is None while too few reflections have been measured for it."""

    d_max_a: float | None  # None: it begins at the beam.
    d_min_a: float
    reflections: int  # Unique ones that exist, with Friedel mates merged and systematic absences left out.
    completeness: float
    multiplicity: float  # Observations for each reflection that has any.
    cc_half: float | None  # Without the fall of intensity with resolution, which would flatter it.
    r_split: float | None  # Like `cc_half`, it gives less weight to reflections that were barely measured.
    i_over_sigma: float | None


class Difference(Snapshot, frozen=True):
    """Whether two tags' intensities differ, as when a laser has changed the structure."""

    tags: tuple[int, int]
    crystals: tuple[int, int]
    cc: float  # Between the differences that the two halves of the crystals show.
    shuffled_cc: float  # The rms of the same with the tags shuffled.
    sigmas: float  # How far `cc` stands out.
    has_signal: bool  # However often it is looked at, this is true for well under 1% of pairs of equal tags.


class Quality(Snapshot, frozen=True):
    crystals: int  # Merged.
    rejected: int  # Integrated, but without the signal to be scaled.
    symmetry: str  # The space group, or the Laue class if that is assumed.
    symmetry_assumed: bool
    ambiguity: Ambiguity
    symmetry_advice: str  # What space group to give, if it is missing or the intensities contradict it.
    overall: MergedShell
    shells: list[MergedShell]  # Of equal volume, from low resolution to high.
    resolution_a: float | None  # Where CC1/2 falls to `USEFUL_CC_HALF`. None: it is lower everywhere.
    signal_at_edge: bool  # It never falls so far, and `resolution_a` is only where the measurements end.
    # `resolution_a` with half the crystals, with all, and as cautiously predicted for more.
    growth: list[tuple[int, float | None]]
    aimed_resolution_a: float
    is_enough: bool  # Up to there, every shell has a useful CC1/2 and meets the aim, and the symmetry holds.
    differences: list[Difference]  # For each pair of tags.
    meets_aim: bool = False  # As `is_enough`, whatever the symmetry.
    # In all, for a useful CC1/2 in each of those shells. 0: they have it. None: some have too little signal to tell.
    crystals_needed: int | None = 0


# `working`: indexed frames are still to be merged. `centre_silent`: some are, and no broker answers.
MergeState = Literal["current", "working", "centre_silent", "indexing_again", "no_crystals", "failed"]


class MergeReport(Snapshot, frozen=True):
    """The merge of one data set, or of one tag of it, and how much of that it covers."""

    epoch: int  # The data set's newest.
    sample: float | str | None
    knobs: dict[str, float | str]  # The other knobs that separate data sets, with this one's values.
    aim: Aim
    tags: tuple[str, ...]  # `Difference.tags` are places in this. "" stands for epochs that use no tags.
    state: MergeState
    reason: str  # Why it has `failed`.
    age_s: float | None  # Of the figures.
    # These four count frames, of all tags. A frame may have several crystals.
    indexed: int
    integrated: int  # Those that the figures rest on.
    broken: int  # The integrator failed on them.
    without_pixels: int  # Their pixels are not saved.
    figures: Quality | None

    @property
    def dealt_with(self) -> int:
        """The indexed frames that no longer wait for the merge."""
        return self.integrated + self.broken + self.without_pixels
