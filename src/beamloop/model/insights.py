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
    """Further figures of an epoch, from `GET /epochs/{n}/summary`."""

    epoch: int
    """The epoch's number."""
    beam_s: float
    """The epoch's length."""
    no_beam_s: float
    """The part of it that had no beam."""
    no_jet_s: float
    """The part of it that had beam but no jet."""
    multi_lattice_share: float | None
    """The share of the indexed frames that have several lattices."""
    cell: dict[str, Interval]
    """For each cell parameter, the crystals' median and the range of the middle 68%."""
    second_form_share: float
    """The share of the crystals that have a second cell."""
    best_epoch: int | None
    """The epoch with this sample's best setting, up to this epoch."""
    indexed_so_far: int
    """The indexed frames of this epoch's data set, up to this epoch."""
    indexed_expected: int
    """How many there will be once the shed hits are indexed too."""
    target_indexed: int
    """The number of indexed frames that was given as the target."""
    beam_time_needed_s: Interval | None
    """The time to reach that target at this epoch's latest rate. It is null while that rate may be zero."""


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
