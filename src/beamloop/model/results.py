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
    """An estimate with its confidence limits."""

    value: float
    """The best estimate."""
    low: float
    """The lower limit."""
    high: float
    """The upper limit."""


class Coverage(Snapshot, frozen=True):
    """How many of the captured frames a figure rests on. Neither count ever falls."""

    included: int
    """The frames that are counted."""
    captured: int
    """The frames that the detector has taken, by its own counter."""
    fraction: float | None
    """`included` over `captured`. It is null until `captured` is final."""


class PixelCopies(Snapshot, frozen=True):
    """An epoch's hits, by the copies of their pixels. All enter verdicts, but only `two` count for completeness."""

    two: int = 0
    """Hits whose pixels are saved twice."""
    one: int = 0
    """Hits whose pixels are saved on one edge node, while the second copy waits for the network."""
    pending: int = 0
    """Hits whose pixels the sender may still hold."""
    lost: int = 0
    """Hits whose pixels were not saved. The count falls if a sender delivers them after all."""


class NearMisses(Snapshot, frozen=True):
    """An epoch's frames that count as blanks, but may be hits under another threshold, mask or photon energy."""

    kept: int = 0
    """Near misses whose peaks and pixels are saved on two nodes."""
    not_kept: int = 0
    """Near misses that gave way to hits, or whose pixels are still on their way."""
    default_hits: int = 0
    """How many of both kinds the default thresholds would take for hits, without your mask."""


class EdgeResult(Snapshot, frozen=True):
    """What is known at the beamline, without indexing."""

    coverage: Coverage
    """The frames that are counted, out of those captured."""
    missing: int
    """Frames that nobody has saved or still holds. One that turns up later is still counted."""
    age_s: float
    """An upper bound on the time since the capture of the newest 50 ms of frames of which most are included. 86400
    means that it is unknown."""
    stale: bool
    """Whether `age_s` is over 1 s."""
    hits: int
    """The included hits, without frames of ice, salt or streaks. A frame that was taken for ice or salt becomes a hit
    if it is indexed, and then enters the yield but not the hit rate."""
    hit_rate: Interval | None
    """Hits for each frame with beam. It is null until there is an estimate."""
    disputed: int = 0
    """Frame numbers under which two different frames arrived. They count as neither hits nor blanks, so each can lower
    `hits`, `hits_refined` and `indexed` by one."""
    pixels: PixelCopies = PixelCopies()
    """The hits, by how many copies their pixels have."""
    near_misses: NearMisses | msgspec.UnsetType = msgspec.UNSET
    """Blanks that may be hits under other settings. Results from before release 0.7 lack this field."""
    batches_in_one_rack: int | msgspec.UnsetType = msgspec.UNSET
    """How many batches of the whole experiment have both copies in one rack, and none in the archive. Only the current
    result has it, and only if the edge nodes stand in several racks or machines. It is up to 4 s old."""

    def __post_init__(self) -> None:
        if (
            self.pixels == PixelCopies()
        ):  # Release 0.4 and earlier counted a hit only together with its pixels.
            msgspec.structs.force_setattr(self, "pixels", PixelCopies(self.hits))


class RemoteResult(Snapshot, frozen=True):
    """What the compute centre's indexer has found."""

    coverage: Coverage
    """The frames that these estimates rest on: the answered hits, and their share of the blanks."""
    hits_refined: int
    """Hits that the indexer has answered. This count and the next two add up to `edge.hits`."""
    hits_pending: int
    """Hits that are on their way through the indexer."""
    hits_shed: int
    """Hits that are left to be indexed later."""
    indexed: int
    """Frames in which a lattice was found."""
    index_rate: Interval | None
    """The share of the hits that are indexed."""
    yield_: Interval | None = msgspec.field(name="yield")
    """Indexed frames for each frame with beam."""
    resolution_a: Interval | None
    """The median resolution limit of the indexed crystals, in angstrom."""
    age_s: float = 0.0
    """The time since the capture of the oldest hit that is newer than every answered hit. If there is none, it is the
    edge's age."""
    stale: bool = False
    """Whether `age_s` is over 5 s."""


class HutchResult(Snapshot, frozen=True):
    """What the ledger has found by indexing a sample of the hits itself. These hits still go to the compute centre."""

    hits_sampled: int
    """The size of the sample."""
    indexed: int
    """Hits of the sample in which a lattice was found."""
    index_rate: Interval | None
    """The share of the hits that are indexed."""
    yield_: Interval | None = msgspec.field(name="yield")
    """Indexed frames for each frame with beam."""
    resolution_a: Interval | None
    """The median resolution limit of the indexed crystals, in angstrom."""
    stale: bool = False
    """Whether the last 5 s of an open epoch had hits, and none of them is in the sample."""


class Statement(Snapshot, frozen=True):
    """How one rate has compared, since the move, with what the jet would have given without it."""

    call: SoFarCall = "undecided"
    """What the rate has done.

    - `higher`, `lower`: The verdict would call that direction, if the move could not have disturbed the jet.
    - `gone_back`: It had a direction, but the newest frames are over half way back, whatever the cause. This is final.
    - `undecided`: There is no direction, or the later half of the epoch no longer leans that way.
    """
    held_s: float = 0.0
    """For how long the direction has held, up to 60 s, or how long it held before it went back."""


class SoFar(Snapshot, frozen=True):
    """The quick statements on a move. They are no verdict, because a passing disturbance of the jet makes them true
    too."""

    hit_rate: Statement = Statement()
    """The statement on the hit rate."""
    index_rate: Statement = Statement()
    """The statement on the indexing rate."""
    yield_: Statement = msgspec.field(name="yield", default=Statement())
    """The statement on the yield."""


class IndexedRate(Snapshot, frozen=True):
    """Indexed frames a second: the hits that were counted, times the share of their sample that was indexed."""

    now: float
    """The rate over the last `over_s` seconds."""
    mean: float
    """The rate over the whole epoch."""
    over_s: float
    """The seconds that `now` covers."""


class Verdict(Snapshot, frozen=True):
    """Whether this epoch's setting is better than that of another epoch."""

    against: int | None = None
    """The epoch that it is compared with."""
    hit_rate: Call = "undecided"
    """The verdict on the hit rate."""
    index_rate: Call = "undecided"
    """The verdict on the indexing rate."""
    yield_: Call = msgspec.field(name="yield", default="undecided")
    """The verdict on the yield, which says whether the move helped."""
    resolution: Call = "undecided"
    """The verdict on the resolution. A lower limit is better."""
    headline: str = ""
    """The verdict in a few words, such as "Sharper, but fewer"."""
    change: dict[str, Interval] = {}
    """For each metric, this epoch's level over the other's. A metric appears once its limits mean something."""
    detail: str = ""
    """What is known so far, whether waiting will help, and what else would."""
    frames: int = 0
    """How many of this epoch's frames the verdict rests on."""
    confidence: float = 0.95
    """The least share of moves without effect that are never called better or worse."""
    indexer: Site = "centre"
    """Whose indexing the verdict rests on, for both epochs."""
    indexing_versions: tuple[int, int] = (0, 0)
    """The indexing versions of this epoch and of the other."""
    held_s: float = 0.0
    """How long the later setting has been watched, or how long a called change held before it went back."""
    wait_s: float = 0.0
    """No verdict comes sooner than this after the move, because the move may have disturbed the jet."""
    so_far: SoFar = SoFar()
    """The quick statements. Only an epoch's own verdict on all its frames has them."""
    chance_better: float | None = None
    """While the yield is undecided after the wait: the chance that it has risen. This assumes that a third of all moves
    do nothing, and that most others change the yield by 20% to twofold."""
    chance_worse: float | None = None
    """Likewise, the chance that it has fallen. What the two leave is the chance that the move did nothing."""
    settled_by: Literal["waiting", "trial", "see_detail"] | None = None
    """What would settle an undecided yield: waiting, a trial with `beamloop try`, or what `detail` names."""


class Contrast(Snapshot, frozen=True):
    """One tag compared with the first tag, within one epoch."""

    against: str
    """The name of the first tag."""
    hit_rate: Call = "undecided"
    """The verdict on the hit rate."""
    index_rate: Call = "undecided"
    """The verdict on the indexing rate."""
    yield_: Call = msgspec.field(name="yield", default="undecided")
    """The verdict on the yield."""
    resolution: Call = "undecided"
    """The verdict on the resolution."""
    ratio: dict[str, Interval] = {}
    """For each metric, this tag's value over the first tag's."""


class TagResult(Snapshot, frozen=True):
    """The frames of an epoch that have one tag. Over all tags, each count adds up to the epoch's."""

    name: str
    """The tag's name."""
    captured: int | None = None
    """The frames that had this tag. It is null unless tags go by frame number, because the tag of a missing frame is
    then unknown."""
    included: int = 0
    """The frames that are counted."""
    least_coverage: float | None = None
    """For a closed epoch, `included` over `captured`. Where `captured` is null, every missing frame counts against
    every tag."""
    hits: int = 0
    """The included hits."""
    hits_refined: int = 0
    """Hits that the compute centre has answered."""
    indexed: int = 0
    """Frames in which it found a lattice."""
    hit_rate: Interval | None = None
    """Hits for each frame with beam."""
    index_rate: Interval | None = None
    """The share of the hits that are indexed, by the result's `indexer`."""
    yield_: Interval | None = msgspec.field(name="yield", default=None)
    """Indexed frames for each frame with beam, by that indexer."""
    resolution_a: Interval | None = None
    """The median resolution limit in angstrom, by that indexer."""
    verdict: Verdict = Verdict()
    """What the move did to this tag's frames. It has no `detail`."""
    contrast: Contrast | None = None
    """The comparison with the first tag. It is null for that tag, for `untagged`, and in a transition."""


class JetStep(Snapshot, frozen=True):
    """The jet changed by itself, while nothing was moved."""

    metric: Literal["hit_rate", "yield"]
    """The rate that jumped."""
    frame: int
    """The frame at about which it jumped."""
    factor: Interval
    """The rate after the step over the rate before it."""
    unix_s: float | None = None
    """The clock time of that frame."""


class UnitCell(Snapshot, frozen=True):
    """A unit cell, with edges in angstrom and angles in degrees."""

    a: float
    """The edge a."""
    b: float
    """The edge b."""
    c: float
    """The edge c."""
    alpha: float
    """The angle between b and c."""
    beta: float
    """The angle between a and c."""
    gamma: float
    """The angle between a and b."""
    lattice_type: str
    """The lattice system, as in a CrystFEL cell file."""
    centering: str
    """The letter of the centring, such as P or C."""

    def __str__(self) -> str:
        edges, angles = (
            " ".join(f"{value:.5g}" for value in values)
            for values in ((self.a, self.b, self.c), (self.alpha, self.beta, self.gamma))
        )
        return f"{edges} Å, {angles}°, {self.lattice_type} {self.centering}"


class Measured(Snapshot, frozen=True):
    """A measurement with its error."""

    value: float
    """The measured value."""
    error: float
    """One standard error."""


class GeometryAdvice(Snapshot, frozen=True):
    """How far the true geometry lies from the epoch's. x and y are those of the lab, as in a geometry file."""

    centre_x_px: Measured
    """The true x of the beam centre, less that in the geometry."""
    centre_y_px: Measured
    """The same for y."""
    distance_mm: Measured
    """The true distance, less the given one."""
    centre_is_off: bool
    """Whether the centre is surely wrong, and by enough to matter."""
    distance_is_off: bool
    """The same for the distance."""
    cell_scale: float
    """The crystals' edges over those of the given cell, after the correction."""
    distance_or_cell: bool
    """Whether one of the two is wrong, and these peaks cannot tell which."""


class Form(Snapshot, frozen=True):
    """A crystal form that was found in the peaks."""

    cell: UnitCell
    """Its unit cell."""
    hits: int
    """The hits of the sample that it indexes, and that no form before it does."""
    file: str
    """The text of its cell file."""


class Advice(Snapshot, frozen=True):
    """What a sample of hits says about the geometry and the cell, and the correction that is offered."""

    epoch: int
    """The epoch whose hits it rests on. A new epoch shows an earlier one's advice while that still applies."""
    basis: str
    """A name for the geometry, distance, sample and cell for which it holds."""
    hits: int
    """The size of the sample."""
    of_hits: int
    """How many hits the epoch had when the sample was taken."""
    indexed: int = 0
    """Hits of the sample that are indexed with the epoch's geometry and cell."""
    indexed_after: int = 0
    """Hits of the sample that are indexed with the offered correction."""
    geometry: GeometryAdvice | None = None
    """The errors of the geometry. It is null if no position of the detector makes the hits index."""
    cell: Form | None = None
    """The cell that was found, if the epoch has none or one that does not fit."""
    other_forms: tuple[Form, ...] = ()
    """Further crystal forms in the sample."""
    offer: Reindex | None = None
    """The correction, if one is needed. Send it as a command's `reindex`. Its `epochs` are those that are known to have
    the fault, or only the next epoch if the fault appeared during this one."""
    summary: str = ""
    """The measurement in words."""
    warnings: tuple[str, ...] = ()
    """What is wrong. These are among the result's warnings too."""
    newest_unix_s: float | msgspec.UnsetType = msgspec.UNSET
    """The clock time of the newest hit on which it was measured or checked. Advice from before release 0.7 lacks it."""


class IndexingState(Snapshot, frozen=True):
    """The indexing that a result rests on. The result's `cell` and `geometry` are those of this version."""

    version: int = 0
    """0 at first, and one more each time that the epoch is indexed again."""
    indexer: str = ""
    """The compute centre's indexer. It is empty if a release before 0.3 opened the epoch."""
    options: tuple[str, ...] = ()
    """That indexer's options."""
    next_version: int | None = None
    """The new version, while the epoch is being indexed again. It takes over once it has answered every hit."""
    next_hits_refined: int = 0
    """The hits that the new version has answered so far."""
    has_cell: bool = True
    """Whether a cell is known. Without one, nothing is indexed and all hits count as shed, even in a final result."""


class Result(Snapshot, frozen=True):
    """All that is known of one epoch, from `client.current()` or `GET /epochs/{n}`."""

    version: int
    """One counter for the results of all epochs. It only rises, and may jump."""
    epoch: int
    """The epoch's number."""
    kind: Literal["steady", "transition"]
    """Whether the setting was steady or changing."""
    state: Literal["open", "closed", "final"]
    """How complete the result is.

    - `open`: The epoch is still growing.
    - `closed`: The epoch has ended, but some frames, pixels or indexing outcomes are still awaited.
    - `final`: Every frame is included or missing, no pixels await a copy, and every hit has an outcome, unless there is
      no cell yet. Late frames, or indexing the epoch again, make it `closed` again.
    """
    setting: dict[str, float | str]
    """The value of each knob."""
    run: int
    """The number of the detector series to which its frames belong."""
    first_frame: int
    """The number of its first frame."""
    end_frame: int | None
    """The number after its last frame, or null while it is open."""
    edge: EdgeResult
    """The counts of frames and hits, and the hit rate."""
    remote: RemoteResult
    """The compute centre's counts and figures."""
    verdict: Verdict
    """Whether the move that led to this epoch helped."""
    warnings: tuple[str, ...] = ()
    """Each is a condition, a colon and a sentence, such as "ice: ..."."""
    experiment: str = ""
    """The identity of the beam time. Versions, epochs and runs count anew in each."""
    jet_steps: tuple[JetStep, ...] = ()
    """The newest jumps that the jet has made by itself in this epoch, in the order in which they happened."""
    best_epoch: int | None = None
    """The epoch with this sample's best setting. Only the sample's newest steady epoch keeps it up to date."""
    began_unix_s: float | None = None
    """The clock time of the first frame, true to about 2 s. An epoch with the cause `late` has none."""
    frame_times: FrameTimes = ()
    """Pairs of a frame number and its clock time, one after each pause of the detector."""
    cause: str = ""
    """The id of the command that opened the epoch, or one of `start`, `hand`, `restart`, `late` and `leap`."""
    readback: dict[str, float | str] = {}
    """In an open transition: where the knobs are, if they answer."""
    targets: dict[str, float | str] = {}
    """In an open transition: where a command is taking the knobs."""
    cell: UnitCell | None = None
    """The cell with which its hits are indexed."""
    geometry: str = ""
    """A digest of the epoch's geometry. It is empty if a release before 0.3 opened the epoch."""
    leap: bool = False
    """Whether the detector's counter leapt. If so, most of the captured frames may never have existed."""
    hutch: HutchResult | None = None
    """The figures from the hutch's sample. It is null for a transition, and for an epoch that was not sampled."""
    indexer: Site = "centre"
    """Whose figures to show: those that the verdict rests on, or the hutch's while the centre's are stale. In Python,
    `result.figures` gives them."""
    indexing: IndexingState = IndexingState()
    """The indexing version, and the progress of any new one."""
    advice: Advice | None = None
    """What the hits say about the geometry and the cell. It is null until a sample has been analysed."""
    tags: tuple[TagResult, ...] = ()
    """The counts, rates and verdict of each tag. In Python, `result.tag(name)` gives one."""
    rate_hz: float | None = None
    """The measured frame rate, or null if it is the cluster file's."""
    indexed_per_s: IndexedRate | None = None
    """For an open, steady epoch: indexed frames a second, by its `indexer`."""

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
    """One finished second of an epoch, from `GET /epochs/{n}/windows`. Its fractions never fall."""

    second: int
    """Its number, counted from the start of the epoch at the cluster file's `rate_hz`. The last may be shorter."""
    first_frame: int
    """The number of its first frame."""
    end_frame: int
    """The number after its last frame."""
    edge: Coverage
    """The frames that are counted."""
    remote: Coverage
    """The frames that the compute centre's estimates rest on."""
    hits: int
    """The included hits."""
    hits_refined: int
    """Hits that the compute centre has answered."""
    indexed: int
    """Frames in which it found a lattice."""
    lost_frames: int = 0
    """Frames without beam or without jet."""
    indexing_version: int = 0
    """The version of `hits_refined` and `indexed`."""
    disputed: int = 0
    """Frame numbers under which two different frames arrived."""
    no_jet: int = 0
    """How many of `lost_frames` had beam."""


class FrameStory(Snapshot, frozen=True):
    """Where one frame is, and what became of it, from `GET /frames/{run}/{frame}`."""

    run: int
    """The frame's run."""
    frame: int
    """The frame's number."""
    state: Literal["unknown", "awaited", "missing", "included", "lost"]
    """Whether it is counted.

    - `unknown`: No epoch holds it yet.
    - `awaited`: It is not saved, but may still be sent again.
    - `missing`: It is not saved, and its resend window has passed.
    - `included`: It is saved and counted.
    - `lost`: It was counted, but no edge node holds its record any more.
    """
    epoch: int | None = None
    """The epoch to which it belongs."""
    batch: str | None = None
    """The stored batch that holds its record, as `stream:sequence` in hexadecimal."""
    nodes: tuple[str, ...] = ()
    """The edge nodes that have reported that batch."""
    hit: bool | None = None
    """Whether it is a hit."""
    n_peaks: int | None = None
    """How many peaks are stored for it."""
    marks: tuple[str, ...] = ()
    """What screening found, such as `no_beam`."""
    outcome: Literal["pending", "shed", "indexed", "failed"] | None = None
    """What indexing has made of it, or null for a blank."""
    reason: str | None = None
    """Why indexing failed: it found no lattice, found a lattice of another cell, or hung or crashed on three tries."""
    n_crystals: int | None = None
    """How many crystals were found in it."""
    resolution_a: float | None = None
    """Its resolution limit, in angstrom."""


class FrameList(Snapshot, frozen=True):
    """One page of a list of frames, from `GET /epochs/{n}/frames/{which}`."""

    epoch: int
    """The epoch to which the frames belong."""
    run: int
    """Their run."""
    ranges: list[tuple[int, int]]
    """The first frame of each range, and the number after its last."""
    next_frame: int | None
    """Give this as `from_frame` to get the next page. It is null on the last page."""
