"""What viewers see of one epoch. A result is a whole snapshot, so a lost or repeated one does no harm."""

from typing import Any, Literal

import msgspec

from beamloop.errors import InputError
from beamloop.model.clock_time import FrameTimes
from beamloop.model.indexing import Reindex

Call = Literal["better", "worse", "same", "undecided"]
SoFarCall = Literal["higher", "lower", "gone_back", "undecided"]
# Whose outcomes a figure rests on: the built-in indexer at the hutch, or the compute centre's.
Site = Literal["hutch", "centre"]

STALE_AFTER_S = 1.0
REMOTE_STALE_AFTER_S = 5.0
EARLIER = "earlier"  # The condition of an open epoch's warnings about trouble that has passed.


class Snapshot(msgspec.Struct, frozen=True):
    def __getitem__(self, name: str) -> Any:
        """A field by its name in JSON, as in `result["remote"]["yield"]`."""
        return getattr(
            self, dict(zip(self.__struct_encode_fields__, self.__struct_fields__, strict=True))[name]
        )


class Interval(Snapshot, frozen=True):
    value: float
    low: float
    high: float


class Coverage(Snapshot, frozen=True):
    included: int
    captured: int
    fraction: float | None  # Set once `captured` is final.


class PixelCopies(Snapshot, frozen=True):
    """An epoch's hits, by the copies that their pixels have reached. The four counts add up to its hits."""

    two: int = 0
    one: int = 0  # One edge node has synced them, and their second copy waits for the network.
    pending: int = 0  # Their senders may still hold them.
    lost: int = 0  # It falls if a sender delivers them after all.


class NearMisses(Snapshot, frozen=True):
    """An epoch's frames that count as blanks, but may be hits under other thresholds, another mask or energy."""

    kept: int = 0  # Their peaks and pixels are saved on two nodes.
    not_kept: int = 0  # They gave way to hits, or their pixels are still on their way.
    # Of both: those that the default thresholds take for hits, without the user's mask.
    default_hits: int = 0


class EdgeResult(Snapshot, frozen=True):
    coverage: Coverage
    missing: int
    age_s: float
    stale: bool
    hits: int
    hit_rate: Interval | None
    # Included numbers under which different frames arrived. They are no hits, even if they were counted as such before.
    disputed: int = 0
    pixels: PixelCopies = PixelCopies()
    near_misses: NearMisses | msgspec.UnsetType = msgspec.UNSET  # Results before release 0.7 lack it.
    # The batches of the whole experiment whose two copies lie in one rack now, and that the archive lacks. Only the
    # current epoch's result has it, and only if the edge nodes stand in several racks or machines.
    batches_in_one_rack: int | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if (
            self.pixels == PixelCopies()
        ):  # Release 0.4 and earlier counted a hit only together with its pixels.
            msgspec.structs.force_setattr(self, "pixels", PixelCopies(self.hits))


class RemoteResult(Snapshot, frozen=True):
    coverage: Coverage
    hits_refined: int
    hits_pending: int
    hits_shed: int
    indexed: int
    index_rate: Interval | None
    yield_: Interval | None = msgspec.field(name="yield")
    resolution_a: Interval | None
    # Since the capture of the oldest hit that is newer than every answered one. The edge's age if there is none.
    age_s: float = 0.0
    stale: bool = False


class HutchResult(Snapshot, frozen=True):
    """From the sample that is indexed at the hutch. Its hits count towards no coverage, and still go to the centre."""

    hits_sampled: int
    indexed: int
    index_rate: Interval | None
    yield_: Interval | None = msgspec.field(name="yield")
    resolution_a: Interval | None
    stale: bool = False  # The last seconds had hits, and none of them is in the sample.


class Statement(Snapshot, frozen=True):
    """How one metric has stood since the move against what the jet would have given. It need not last."""

    call: SoFarCall = "undecided"
    held_s: float = 0.0  # For how long after the move that has been so, or was until it went back.


class SoFar(Snapshot, frozen=True):
    """The quick statements on a move. They are no verdict: an upset of the jet makes them true as well."""

    hit_rate: Statement = Statement()
    index_rate: Statement = Statement()
    yield_: Statement = msgspec.field(name="yield", default=Statement())


class IndexedRate(Snapshot, frozen=True):
    """Indexed frames a second: the hits that were counted, times the share of their sample that was indexed."""

    now: float  # Over the newest `over_s`.
    mean: float  # Over the whole stay.
    over_s: float


class Verdict(Snapshot, frozen=True):
    against: int | None = None
    hit_rate: Call = "undecided"
    index_rate: Call = "undecided"
    yield_: Call = msgspec.field(name="yield", default="undecided")
    resolution: Call = "undecided"
    headline: str = ""
    # For each metric, by its name in JSON: this epoch's value over the other's.
    change: dict[str, Interval] = {}
    detail: str = ""  # What is known so far, or why waiting cannot help and what would.
    frames: int = 0  # The frames of this epoch that the verdict rests on.
    confidence: float = 0.95  # The least share of moves without effect that never get a direction.
    indexer: Site = "centre"  # Both epochs' figures are this one's.
    indexing_versions: tuple[int, int] = (0, 0)  # That it rests on: of this epoch, and of the other.
    # How long the later of the two settings has been watched, or how long a called change held before it went back.
    held_s: float = 0.0
    wait_s: float = 0.0  # No call comes sooner after the move, since it may have upset the jet.
    so_far: SoFar = SoFar()  # Only in an epoch's own verdict, on all its frames.
    # While the yield is undecided, once the wait is over: the chances that it is higher and that it is lower than at
    # the other setting. The rest is the chance that the move did nothing.
    chance_better: float | None = None
    chance_worse: float | None = None
    # What would settle an undecided yield: waiting, `beamloop try`, or what `detail` names.
    settled_by: Literal["waiting", "trial", "see_detail"] | None = None


class Contrast(Snapshot, frozen=True):
    """One tag against another, within one epoch."""

    against: str
    hit_rate: Call = "undecided"
    index_rate: Call = "undecided"
    yield_: Call = msgspec.field(name="yield", default="undecided")
    resolution: Call = "undecided"
    # For each metric, by its name in JSON: this tag's value over the other's.
    ratio: dict[str, Interval] = {}


class TagResult(Snapshot, frozen=True):
    """The frames of an epoch that have one tag. Over all tags, each count adds up to the epoch's."""

    name: str
    captured: int | None = None  # None if only a frame's own record can tell its tag.
    included: int = 0
    # Once the epoch is closed. Without `captured`, every frame that is not included counts against every tag.
    least_coverage: float | None = None
    hits: int = 0
    hits_refined: int = 0
    indexed: int = 0
    hit_rate: Interval | None = None
    index_rate: Interval | None = None  # These three are by the result's `indexer`.
    yield_: Interval | None = msgspec.field(name="yield", default=None)
    resolution_a: Interval | None = None
    verdict: Verdict = Verdict()  # On the move, for this tag's frames.
    contrast: Contrast | None = None  # Against the first tag.


class JetStep(Snapshot, frozen=True):
    """The jet changed by itself, while nothing was moved."""

    metric: Literal["hit_rate", "yield"]
    frame: int  # About where it happened.
    factor: Interval  # The value after the step over the value before it.
    unix_s: float | None = None  # The clock time of `frame`.


class UnitCell(Snapshot, frozen=True):
    """Edges in angstrom, angles in degrees."""

    a: float
    b: float
    c: float
    alpha: float
    beta: float
    gamma: float
    lattice_type: str
    centering: str

    def __str__(self) -> str:
        edges, angles = (
            " ".join(f"{value:.5g}" for value in values)
            for values in ((self.a, self.b, self.c), (self.alpha, self.beta, self.gamma))
        )
        return f"{edges} Å, {angles}°, {self.lattice_type} {self.centering}"


class Measured(Snapshot, frozen=True):
    value: float
    error: float  # One standard error.


class GeometryAdvice(Snapshot, frozen=True):
    """How far the truth lies from the epoch's geometry. x and y are those of the lab, as in a geometry file."""

    centre_x_px: Measured  # Where the beam meets the detector, less where the geometry has it.
    centre_y_px: Measured
    distance_mm: Measured  # The true distance less the given one.
    centre_is_off: bool  # Surely, and by enough to matter.
    distance_is_off: bool
    cell_scale: float  # The crystals' edges over those of the cell, after the correction.
    distance_or_cell: bool  # One of the two is off, and these peaks cannot tell which.


class Form(Snapshot, frozen=True):
    """A crystal form that was found in the peaks."""

    cell: UnitCell
    hits: int  # Those of the sample that it indexes, and no form before it does.
    file: str  # The text of its cell file.


class Advice(Snapshot, frozen=True):
    """What a sample of hits says about the geometry and the cell, and the correction that is offered."""

    epoch: int  # Whose hits it rests on. A new epoch shows an earlier one's while that still applies.
    basis: str  # Names the geometry, distance, sample and cell that it holds for.
    hits: int  # In the sample.
    of_hits: int  # The epoch's hits when the sample was taken.
    indexed: int = 0  # Of the sample, with the epoch's geometry and cell.
    indexed_after: int = 0  # With the offer.
    geometry: GeometryAdvice | None = None  # None if no position of the detector makes the hits index.
    cell: Form | None = None  # If the epoch has no cell, or one that does not fit.
    other_forms: tuple[Form, ...] = ()
    offer: Reindex | None = None  # Send it as a command's `reindex`.
    summary: str = ""  # The measurement in words.
    warnings: tuple[str, ...] = ()  # What is wrong. They are also among the result's warnings.
    # The clock time of the newest hit that it was measured or checked on. Release 0.6 and earlier did not say.
    newest_unix_s: float | msgspec.UnsetType = msgspec.UNSET


class IndexingState(Snapshot, frozen=True):
    """The indexing version that a result rests on. The result's `cell` and `geometry` are this version's."""

    version: int = 0
    indexer: str = ""  # The centre's. Empty if a release before 0.3 opened the epoch.
    options: tuple[str, ...] = ()
    next_version: int | None = (
        None  # While the epoch is being indexed again. It is shown once it has every hit.
    )
    next_hits_refined: int = 0
    has_cell: bool = (
        True  # Without one nothing is indexed, and all hits count as shed, also in a final result.
    )


class Result(Snapshot, frozen=True):
    version: int  # One counter for all epochs.
    epoch: int
    kind: Literal["steady", "transition"]
    state: Literal["open", "closed", "final"]
    setting: dict[str, float | str]
    run: int
    first_frame: int
    end_frame: int | None
    edge: EdgeResult
    remote: RemoteResult
    verdict: Verdict
    warnings: tuple[str, ...] = ()  # Each is "condition: a sentence", such as "ice: ...".
    experiment: str = ""  # The identity of the beam time. Versions and epochs count anew in each.
    jet_steps: tuple[JetStep, ...] = ()  # The newest of this epoch, in the order in which they happened.
    best_epoch: int | None = (
        None  # Of this sample's settings. Only its newest steady epoch keeps this up to date.
    )
    began_unix_s: float | None = None  # The clock time of its first frame. None if it was stored without one.
    frame_times: FrameTimes = ()  # For `clock_time.unix_time_of`.
    cause: str = ""  # The id of the command behind it, or "start", "hand", "restart", "late".
    readback: dict[str, float | str] = {}  # In an open transition: where the knobs are, if they answer.
    targets: dict[str, float | str] = {}  # In an open transition: where a command is taking them.
    cell: UnitCell | None = None  # The one that its hits are indexed with.
    geometry: str = ""  # The name of the geometry's content. Empty if a release before 0.3 opened the epoch.
    leap: bool = False  # The detector's counter leapt, so most of its captured frames never existed.
    hutch: HutchResult | None = None
    indexer: Site = (
        "centre"  # Whose figures to show: the verdict's, or the hutch's while the centre's are stale.
    )
    indexing: IndexingState = IndexingState()
    advice: Advice | None = None
    tags: tuple[TagResult, ...] = ()
    rate_hz: float | None = None  # The measured frame rate. None if it is the cluster file's `rate_hz`.
    indexed_per_s: IndexedRate | None = None  # Of an open, steady epoch, by its `indexer`.

    @property
    def figures(self) -> HutchResult | RemoteResult:
        """The indexing rate, yield and resolution that this result rests on."""
        return self.figures_of(self.indexer)

    def figures_of(self, indexer: Site) -> HutchResult | RemoteResult:
        return self.remote if indexer == "centre" else self.hutch or HutchResult(0, 0, None, None, None)

    def tag(self, name: str) -> TagResult:
        for tag in self.tags:
            if tag.name == name:
                return tag
        names = ", ".join(tag.name for tag in self.tags) or "none, as the cluster file had no [tags]"
        raise InputError(f"Epoch {self.epoch} has no tag {name!r}. It has: {names}.")

    @property
    def exposed_frames(self) -> int:
        """For working out how long it lasted."""
        return self.edge.coverage.included if self.leap else self.edge.coverage.captured


class Window(Snapshot, frozen=True):
    """One finished second of an epoch. Its denominator is fixed, so its fractions never fall."""

    second: int  # Counted from the start of the epoch.
    first_frame: int
    end_frame: int
    edge: Coverage
    remote: Coverage
    hits: int
    hits_refined: int
    indexed: int
    lost_frames: int = 0  # Without beam or jet.
    indexing_version: int = 0  # That of `hits_refined` and `indexed`.
    disputed: int = 0  # As in `EdgeResult`.
    no_jet: int = 0  # Those of `lost_frames` that had beam.


class FrameStory(Snapshot, frozen=True):
    """Where one frame is, and what became of it."""

    run: int
    frame: int
    # "unknown": no epoch holds it yet. "awaited": it may still be resent. "missing": its resend window has passed.
    # "lost": it was counted, and no edge node holds its record any more.
    state: Literal["unknown", "awaited", "missing", "included", "lost"]
    epoch: int | None = None
    batch: str | None = None  # The stored batch that holds the record that counts, as stream:sequence in hex.
    nodes: tuple[str, ...] = ()  # The edge nodes that have reported that batch.
    hit: bool | None = None
    n_peaks: int | None = None
    marks: tuple[str, ...] = ()  # What screening found, such as "no_beam".
    outcome: Literal["pending", "shed", "indexed", "failed"] | None = None  # None for a blank.
    reason: str | None = None  # Why it failed.
    n_crystals: int | None = None
    resolution_a: float | None = None


class FrameList(Snapshot, frozen=True):
    """One page of a list of frames, as ranges [first, end)."""

    epoch: int
    run: int
    ranges: list[tuple[int, int]]
    next_frame: int | None  # Ask again from this frame for more. None at the end.
