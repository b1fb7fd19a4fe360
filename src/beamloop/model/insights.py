"""What the ledger can say about an epoch besides its result. These are read live, and carry no promise of order."""

from beamloop.model.results import Interval, Snapshot

CELL_PARAMETERS = ("a", "b", "c", "alpha", "beta", "gamma")


class Histogram(Snapshot, frozen=True):
    """Equal bins from `low` to `high`."""

    low: float
    high: float
    counts: list[int]


class Histogram2D(Snapshot, frozen=True):
    x_range: tuple[float, float]
    y_range: tuple[float, float]
    counts: list[list[int]]  # `counts[y][x]`, both rising.


class Plots(Snapshot, frozen=True):
    epoch: int
    frames_drawn: int  # The peaks are those of this many stored hits, ice and salt included.
    powder: Histogram2D  # Peaks by their place across the beam, in mm.
    radial: Histogram  # Peaks by 1/d, in 1/angstrom.
    peakogram: Histogram2D  # Peaks by 1/d and by log10 of their photons.
    cell: dict[str, Histogram]  # Crystals by each of CELL_PARAMETERS, in angstrom and degrees.


class Summary(Snapshot, frozen=True):
    epoch: int
    beam_s: float  # The epoch's length. The next two are the parts of it that were lost.
    no_beam_s: float
    no_jet_s: float
    multi_lattice_share: float | None  # Of the indexed frames.
    cell: dict[str, Interval]  # The median of each of CELL_PARAMETERS, and the range of the middle 68%.
    second_form_share: float  # Of the crystals.
    best_epoch: int | None  # The highest yield that can be vouched for, of this sample up to this epoch.
    # The rest is about all steady epochs of this epoch's data set, up to this one.
    indexed_so_far: int
    indexed_expected: int  # Once the hits that are still shed have been indexed too.
    target_indexed: int
    # To reach the target at this epoch's latest rate of indexed frames. None while that may be zero.
    beam_time_needed_s: Interval | None


class LatestHit(Snapshot, frozen=True):
    """The newest indexed hit of an epoch, or its newest hit if none has been indexed lately."""

    epoch: int
    run: int
    frame: int
    batch: tuple[int, int]  # With `row`, for `LogClient.fetch`.
    row: int
    distance_mm: float | None  # None: as in the geometry.
    cell: str  # The text of the cell file.
    bases: list[list[list[float]]]  # For each crystal: its conventional vectors as rows, in angstrom.
    resolutions_a: list[float]
    geometry: str = ""  # The text of the epoch's geometry. Empty: the one that the cluster file names.
    overruled_ev: tuple[float, float] = (0.0, 0.0)  # A frame's own energy in this range gives way.
