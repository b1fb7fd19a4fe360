"""A drill file: what the instrument, the people and the machines do, and what the pipeline must report.

Every field has a default and an unknown one is an error. A `Scenario` that exists is consistent, whether it
came from a file or from code. `beamloop reference drill-file` prints the docstrings of the fields.
"""

import math
import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec import Meta
from msgspec.structs import force_setattr, replace

from beamloop.config.tags import TagsConfig
from beamloop.errors import InputError
from beamloop.science.cell import Cell
from beamloop.sim.trace import read_trace

Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Amount: TypeAlias = Annotated[float, Meta(ge=0, le=1e15)]
Positive: TypeAlias = Annotated[float, Meta(gt=0, le=1e15)]
Offset: TypeAlias = Annotated[float, Meta(ge=-1000, le=1000)]
Count: TypeAlias = Annotated[int, Meta(ge=0)]
AtLeastOne: TypeAlias = Annotated[int, Meta(ge=1)]
Side: TypeAlias = Annotated[int, Meta(ge=32, le=8192)]
CellParameters: TypeAlias = tuple[Positive, Positive, Positive, Positive, Positive, Positive]
# msgspec 0.23 crashes on a union of a bounded number and a fixed tuple, so the plain number has no bound.
Quantity: TypeAlias = float | tuple[Amount, Amount]
"""A fixed number, or the median and log standard deviation of a log-normal one."""
Condition: TypeAlias = Literal["ice", "detector", "second_cell", "readback"]

KNOBS = ("distance_mm", "dilution", "jet_um")
ROLES = (
    "sequencer", "publisher", "dispatcher", "edge", "store", "agent", "ledger", "scheduler", "api", "broker",
    "worker", "archive",
)  # fmt: skip
_TARGET = re.compile(
    rf"link|client:.+|partner:edge:\d+|(edge|remote|archive|rack):\d+(-\d+)?|role:({'|'.join(ROLES)})"
)


def median_and_sigma(quantity: Quantity) -> tuple[float, float]:
    return quantity if isinstance(quantity, tuple) else (max(quantity, 0.0), 0.0)


def _require(condition: object, problem: str) -> None:
    if not condition:
        raise InputError(problem)


class Part(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of the file."""


class Train(Part, frozen=True):
    """Bursts of frames. Write `train = { hz = 10, frames = 352 }` under `[detector]`, which then sets `rate_hz`."""

    hz: Positive = 10.0
    """Trains a second."""
    frames: Annotated[int, Meta(ge=1, le=65535)] = 352
    """Frames in each train."""
    readout_ms: Amount = 50.0
    """The time over which a train's frames are delivered."""


class Detector(Part, frozen=True):
    """The simulated detector. By default it counts photons, and needs no calibration."""

    shape: tuple[Side, Side] = (256, 256)
    """Rows and columns of pixels."""
    dtype: Literal["uint8", "uint16", "uint32", "int16", "int32"] = "uint16"
    """The type of a pixel's value."""
    pixel_mm: Positive = 0.4
    """The size of a pixel."""
    wavelength_a: Positive = 1.3
    """The wavelength, in angstrom."""
    rate_hz: Positive = 1000.0
    """The frame rate."""
    first_frame_id: Count = 0
    """The number of the first frame."""
    modules: tuple[AtLeastOne, AtLeastOne] = (1, 1)
    """Rows and columns of modules."""
    gain_stages: Literal[1, 3] = 1
    """3 gives a JUNGFRAU's raw words, by default at 400 ADU a photon."""
    adu_per_photon: Positive = 1.0
    """The gain."""
    pedestal_adu: tuple[Amount, Amount] = (0.0, 0.0)
    """The pedestal's mean, and its spread over the pixels."""
    read_noise_adu: Amount = 0.0
    """The noise of a reading."""
    gain_spread: Annotated[float, Meta(ge=0, le=0.2)] = 0.0
    """The relative spread of the gain over the pixels."""
    masked_frac: Annotated[float, Meta(ge=0, le=0.5)] = 0.0
    """The share of bad pixels that the pipeline is told of."""
    unmasked_hot_pixels: Count = 0
    """The number of hot pixels that it is not told of."""
    min_peaks: AtLeastOne = 12
    """A frame with at least this many peaks is a hit."""
    resend_window_s: Positive = 5.0
    """How long a lane keeps a frame's pixels."""
    train: Train | None = None
    """Makes the frames come in bursts."""
    slot_hit_factor: Annotated[tuple[Amount, ...], Meta(min_length=1)] = (1.0,)
    """Factors on the hit probability, which the frames take in turn. The pipeline is not told of them."""

    def __post_init__(self) -> None:
        _require(self.gain_stages == 1 or self.dtype == "uint16", 'Three gain stages need dtype = "uint16"')
        _require(
            all(side % tiles == 0 for side, tiles in zip(self.shape, self.modules, strict=True)),
            f"modules {list(self.modules)} must divide shape {list(self.shape)}",
        )
        if self.gain_stages == 3 and self.adu_per_photon == 1:
            force_setattr(self, "adu_per_photon", 400.0)  # A JUNGFRAU's, near 10 keV.
        if self.train is not None:
            force_setattr(self, "rate_hz", self.train.hz * self.train.frames)


class Nodes(Part, frozen=True):
    """The size of the cluster."""

    edge: Annotated[int, Meta(ge=2)] = 2
    """The number of edge nodes."""
    remote: AtLeastOne = 2
    """The number of workers."""
    archive: Count = 2
    """The number of archive nodes."""
    lanes_per_edge: AtLeastOne = 1
    """Lanes for each edge node. Each lane is a process."""
    edge_disk_gib: Positive | None = None
    """The most that each edge node may store."""
    edge_mbit_s: Positive | None = None
    """The speed of each edge node's network to other nodes."""
    edge_disk_mb_s: Positive | None = None
    """The speed of each edge node's disk."""
    slots_per_remote: AtLeastOne = 1
    """How many hits a worker indexes at once."""
    hutch_indexing: bool = True
    """Whether the ledgers index a sample themselves."""
    edge_cores: AtLeastOne | None = None
    """The reducing threads of each edge node."""
    remote_cores: AtLeastOne | None = None
    """A note, which the drill ignores."""
    source_nodes: Count = 0
    """A note, which the drill ignores."""
    viewer_nodes: Count = 0
    """A note, which the drill ignores."""
    racks: AtLeastOne | tuple[tuple[Count, ...], ...] = ()
    """The number of racks, or the edge nodes of each, such as `[[0, 1], [2, 3]]`."""

    @property
    def lanes(self) -> int:
        return self.edge * self.lanes_per_edge

    def rack_members(self) -> tuple[tuple[int, ...], ...]:
        if isinstance(self.racks, int):
            return tuple(tuple(range(rack, self.edge, self.racks)) for rack in range(self.racks))
        return self.racks


class Traffic(Part, frozen=True):
    """How frames reach the lanes."""

    routing: Literal["weighted", "modulo"] = "weighted"
    """`weighted` deals out blocks of frames by `lane_weights`, and `modulo` goes by the frame number."""
    block_frames: AtLeastOne = 16
    """The frames in such a block."""
    lane_weights: tuple[Amount, ...] = ()
    """One weight for each lane. By default, they are equal."""
    drop_prob: Share = 0.0
    """The chance that a frame is never sent."""
    duplicate_prob: Share = 0.0
    """The chance that some lane sends a frame a second time."""
    torn_prob: Share = 0.0
    """The chance that a frame's first copy is cut short."""
    late_prob: Share = 0.0
    """The chance that a frame is held back."""
    late_max_s: Amount = 1.0
    """The longest that it is held. The time is drawn evenly."""


class Link(Part, frozen=True):
    """The network between the hutch and the compute centre."""

    mbit_s: Positive = 1638.0
    """Its speed, which all nodes share."""
    round_trip_ms: Amount = 40.0
    """Its round-trip time."""
    jitter_ms: Amount = 0.0
    """The random variation of its delay."""
    loss_prob: Share = 0.0
    """The chance that a packet is lost."""


class Limits(Part, frozen=True):
    """The lowest and the highest target of each knob, under `[instrument.limits]`."""

    distance_mm: tuple[Positive, Positive] = (10.0, 1000.0)
    """The range of the detector distance."""
    dilution: tuple[float, float] = (0.1, 64.0)
    """The range of the sample's dilution."""
    jet_um: tuple[float, float] = (-200.0, 200.0)
    """The range of the jet's position."""


class Instrument(Part, frozen=True):
    """The simulated knobs and frame counter."""

    distance_mm: Positive = 100.0
    """The detector distance at the start."""
    dilution: float = 4.0
    """The dilution at the start."""
    jet_um: float = 0.0
    """The jet's position at the start."""
    limits: Limits = Limits()
    """The knobs' limits."""
    readback_lag_s: Amount = 0.0
    """The lag of the readbacks varies up to this."""
    counter_lag_s: Amount = 0.0
    """The lag of the frame counter varies up to this."""
    upset_s: Annotated[float, Meta(ge=-1, le=3600)] = 1.2
    """The `upset_s` that is declared for every knob. -1 declares none."""

    def __post_init__(self) -> None:
        _require(
            self.upset_s >= 0 or self.upset_s == -1, "upset_s is a time in seconds, or -1 to declare none"
        )
        for knob, value in self.knobs().items():
            low, high = getattr(self.limits, knob)
            _require(
                low <= value <= high, f"{knob} starts at {value:g}, outside its limits [{low:g}, {high:g}]"
            )

    def knobs(self) -> dict[str, float]:
        return {knob: getattr(self, knob) for knob in KNOBS}


class Sample(Part, frozen=True):
    """The simulated crystals and jet. Of all this, the pipeline is told only the main cell."""

    hit_prob: Share = 0.1
    """The share of frames that hold a crystal while the jet runs."""
    tag_hit_factor: dict[str, Amount] = {}
    """Factors on that share for the tags that are named, such as `{ on = 0.2 }`."""
    wander_sigma: Amount = 0.0
    """The size of the log-normal wander of that share."""
    wander_tau_s: Positive = 0.5
    """The correlation time of the wander."""
    slow_sigma: Amount = 0.0
    """The size of a second such factor, for drift over tens of seconds."""
    slow_tau_s: Positive = 30.0
    """The correlation time of that drift."""
    step_gap_s: Amount = 0.0
    """The mean time between the jet's own jumps. 0 means that it never jumps."""
    step_sigma: Amount = 0.0
    """The log-normal size of those jumps."""
    upset: Annotated[float, Meta(ge=-50, le=50)] = 0.0
    """When a move has settled, the logarithm of the hit probability starts this far off. In a setting's `truth`, it
    holds for that move alone."""
    upset_tau_s: Positive = 1.0
    """The time constant with which it returns."""
    trace: str = ""
    """The path of a recorded run: an `.npz` file whose array `hit` says which frames may hold a crystal. Set `rate_hz`
    to that run's."""
    jet_width_um: Amount = 0.0
    """With a width, the hits and the solvent ring are scaled by 0.03 + 0.97 exp(-u²/2), where u is the distance of
    `jet_um` from its optimum, in widths."""
    jet_at_um: Annotated[float, Meta(ge=-1e15, le=1e15)] = 0.0
    """Where the optimum starts."""
    jet_walk_um: Amount = 0.0
    """How far the optimum walks at random in one second."""
    jet_jump_gap_s: Amount = 0.0
    """The mean time between the optimum's jumps of one to two widths. 0 means that it never jumps."""
    centre_error_px: tuple[Offset, Offset] = (0.0, 0.0)
    """The true x and y of the beam centre, less those in the geometry that the pipeline gets."""
    distance_error: Annotated[float, Meta(ge=-0.5, le=0.5)] = 0.0
    """The relative error of the distance that the pipeline is told."""
    dropout_gap_s: Amount = 0.0
    """The mean time between drop-outs of the jet. 0 means that there are none."""
    dropout_s: Quantity = 0.5
    """The length of a drop-out."""
    repeat_frames: Annotated[float, Meta(ge=1, le=10_000)] = 1.0
    """The mean number of frames in a row that show one crystal."""
    multi_lattice_frac: Share = 0.0
    """The share of hits with several lattices. 70% of those have two, and the others three."""
    cell: CellParameters = (79.1, 79.1, 38.0, 90.0, 90.0, 90.0)
    """The unit cell's edges and angles. The default is lysozyme's."""
    space_group: str = "P43212"
    """The space group."""
    cell_spread: Annotated[float, Meta(ge=0, le=0.1)] = 0.0
    """The relative scatter of the cell's edges."""
    second_cell: CellParameters | None = None
    """The cell of a second crystal form."""
    second_cell_frac: Share = 0.0
    """The share of the crystals that have it."""
    d_min_a: Positive = 2.0
    """The resolution limit, in angstrom."""
    peaks: Quantity = (45.0, 0.5)
    """The detectable spots of a lattice. There are at least `min_peaks`."""
    all_reflections: bool = False
    """Draws every reflection in proportion to its intensity, also those that are too faint to detect."""
    tag_difference: dict[str, Share] = {}
    """The root mean square change of each tag's structure factors, such as `{ on = 0.1 }`."""
    background_photons: Annotated[float, Meta(ge=0, le=1000)] = 0.5
    """The flat background, in mean photons a pixel."""
    solvent_ring_photons: Annotated[float, Meta(ge=0, le=1000)] = 2.0
    """The height of the solvent ring at 3.2 angstrom, in mean photons a pixel."""
    index_ok: tuple[Share, Share] = (0.7, 0.5)
    """The chance that a hit's spots lie on a lattice: with one crystal, and with several."""
    cost_ok_s: Quantity = 0.0
    """The least time for which a hit that is indexed holds a worker's slot."""
    cost_fail_s: Quantity = 0.0
    """The same for a hit that is not indexed."""
    cost_multi_factor: Amount = 1.0
    """A factor on that time for hits with several lattices."""
    hang_prob: Share = 0.0
    """The share of hits that hang the indexer on every try."""
    crash_prob: Share = 0.0
    """The share of hits that kill the indexer on every try."""

    def __post_init__(self) -> None:
        Cell.from_space_group(self.cell, self.space_group)
        _require(self.second_cell or not self.second_cell_frac, "second_cell_frac needs a second_cell")
        if self.second_cell:
            Cell(*self.second_cell)

    def after_move(self, truth: dict[str, Any], first: "Sample") -> "Sample":
        """This sample with a setting's `truth`. Unless that gives an upset, the upset is that of `first`."""
        _require(
            "centre_error_px" not in truth,
            "centre_error_px holds for the whole drill, so it goes under [sample]",
        )
        upset = {"upset": first.upset, "upset_tau_s": first.upset_tau_s}
        return msgspec.convert(msgspec.to_builtins(self) | upset | truth, Sample)


class Expectation(Part, frozen=True):
    """The verdict that one rate must get, such as `expect.yield = { verdict = "better", by_s = 3 }`."""

    verdict: Literal["better", "worse", "none", "not_worse", "not_better", "unscored"] = "unscored"
    """The verdict that is required or ruled out. `none` allows no direction, and `unscored` allows anything."""
    by_s: Positive | None = None
    """The deadline for `better` or `worse`, counted from when the move has settled. By default, it is the drill's end.
    """
    so_far_by_s: Positive | None = None
    """The deadline for the quick statement, whose first direction must then be right."""

    def __post_init__(self) -> None:
        _require(
            self.so_far_by_s is None or self.verdict in ("better", "worse"),
            f'so_far_by_s needs a direction, but the verdict is "{self.verdict}". Give "better" or "worse"',
        )


class Expect(Part, frozen=True):
    """What the pipeline must report of a setting."""

    hit: Expectation | None = None
    """The verdict on the hit rate."""
    index: Expectation | None = None
    """The verdict on the indexing rate."""
    yield_: Expectation | None = msgspec.field(name="yield", default=None)
    """The verdict on the yield."""
    resolution: Literal["better", "worse"] | None = None
    """The verdict on the resolution, which must come before the setting ends."""
    warn: Condition | tuple[Condition, ...] = ()
    """The warning, or the list of warnings, that must appear."""

    @property
    def warnings(self) -> tuple[Condition, ...]:
        return self.warn if isinstance(self.warn, tuple) else (self.warn,)


class Setting(Part, frozen=True):
    """One change of setting. Write a `[[setting]]` table for each, in order. A first one without a knob names the
    start."""

    id: str = ""
    """Its name. By default, the settings are called S0, S1 and so on."""
    at_s: Amount = 0.0
    """When the command is sent, against the current steady epoch."""
    by: str = "operator"
    """The client that sends it. With `hand` there is no command, and only the readback shows the move."""
    knob: Literal["distance_mm", "dilution", "jet_um", "sample"] | None = None
    """The knob that moves. `sample` brings a new protein, and announces the cell in `truth`."""
    value: float | str | None = None
    """The target, or the new sample's name."""
    move_s: Amount = 0.3
    """How long the motor takes."""
    lag_s: Amount = 0.0
    """How much longer the sample takes. The pipeline is told of this lag."""
    truth: dict[str, Any] = {}
    """Keys of `[sample]` that hold from then on, until another setting overrides them."""
    why: str = ""
    """A comment."""
    relative: bool = False
    """Whether `value` is a step."""
    lose_reply: bool = False
    """Whether the first reply to the command is dropped."""
    stalls_at: float | None = None
    """Where the motor stops, short of its target."""
    expect: Expect = Expect()
    """What the pipeline must report."""

    def __post_init__(self) -> None:
        if self.knob in KNOBS:
            _require(
                isinstance(self.value, int | float) and math.isfinite(self.value),
                f"{self.knob} needs a number",
            )


class ExtraCommand(Part, frozen=True):
    """A command that tests the rules of steering. Write a `[[command]]` table for each."""

    at_s: Amount = 0.0
    """When it is sent."""
    kind: Literal[
        "race", "retry", "id_reuse", "outdated", "during_move", "invalid", "delayed", "reordered"
    ] = "outdated"
    """What is sent, and what must become of it unless you give `outcome`.

    - `race`: Several `clients` send one change at once, under different ids. One must win.
    - `retry`: The command of the setting `of` is sent again, and must get its original reply.
    - `id_reuse`: That command's id is sent with other content, and must be rejected.
    - `outdated`, `during_move`, `invalid`: A command is sent against an old epoch, during a transition, or with a
      target beyond the limits. It must be rejected.
    - `delayed`: A command is held up on its way, and must be rejected because a move comes in between.
    - `reordered`: A second command overtakes that of the setting `of`, which is held up. The first must win.
    """
    by: str = "script"
    """The client that sends it."""
    base: str | None = None
    """The setting against which it is issued."""
    of: str | None = None
    """The setting whose command it copies."""
    knob: str | None = None
    """The knob that it moves."""
    value: float | str | None = None
    """Its target."""
    via: str | None = None
    """The API process that it goes to, such as "api:1"."""
    clients: AtLeastOne | tuple[str, ...] = 2
    """For a race: the number of clients, or their names."""
    times: AtLeastOne = 1
    """For a retry: how often it is sent."""
    delay_s: Amount = 1.0
    """For how long a command is held up."""
    outcome: Literal["rejected", "one_wins", "first_wins", "original_reply", "original_or_expired"] | None = (
        None
    )
    """What must become of it."""
    why: str = ""
    """A comment."""


class Tune(Part, frozen=True):
    """A tune that a client starts and leaves running. Write a `[[tune]]` table for each. The drill checks that it
    began, kept to its range and rate, and ended only with a reason. The report's `tuned_share` is the share of the best
    possible that it kept."""

    at_s: Amount = 0.0
    """When it starts."""
    knob: Literal["distance_mm", "dilution", "jet_um"] = "jet_um"
    """The knob that is tuned."""
    range: tuple[float, float] = (-40.0, 40.0)
    """The lowest and the highest value to try."""
    hold: bool = False
    """Whether it goes on to follow the best value."""
    why: str = ""
    """A comment."""


class Viewers(Part, frozen=True):
    """The clients that watch the results."""

    subscribers: Count = 2
    """How many follow the stream of results."""
    slow_readers: Count = 0
    """How many of those stop reading."""
    pollers: Count = 0
    """How many poll for results."""
    polls_per_s: Positive = 1.0
    """How often each of them polls."""
    current_share: Share = 0.7
    """The share of polls that ask for the current epoch."""
    favourite_share: Share = 0.0
    """The share that ask for one of the `favourites`."""
    favourites: tuple[str | Count, ...] = ()
    """Settings, by their ids or their places."""
    zipf: Amount = 1.0
    """The other polls choose an epoch by its age, with this exponent."""
    reconnect_mean_s: Amount = 0.0
    """The mean life of a connection. 0 means that it has no limit."""
    remote_share: Share = 0.0
    """The share of the viewers that sit beyond the link."""


class Event(Part, frozen=True):
    """Something that happens at the beamline. Write an `[[event]]` table for each."""

    at_s: Amount = 0.0
    """When it begins."""
    for_s: Amount = math.inf
    """How long it lasts. By default, it lasts to the end."""
    kind: Literal[
        "beam_off", "jet_off", "settling", "ice", "salt", "streak", "hot_pixels", "pedestal_drift",
        "module_missing", "lane_dark", "detector_restart", "stampede", "export",
    ] = "beam_off"  # fmt: skip
    """What happens.

    - `beam_off`: The frames are dark, and the beam monitor reads zero.
    - `jet_off`: The frames have no crystals and no solvent ring.
    - `settling`: The hits fall linearly to `hit_factor`.
    - `ice`, `salt`: Some frames have `spots` on powder rings.
    - `streak`: Frames have a bright line through the centre.
    - `hot_pixels`: New hot pixels appear in one module.
    - `pedestal_drift`: The pedestal rises linearly by `adu`, and is back to normal afterwards.
    - `module_missing`: The pixels of one module hold the invalid word.
    - `lane_dark`: The frames of one lane are captured and never sent.
    - `detector_restart`: There are no frames, and then a new series that counts from 0.
    - `stampede`: More `clients` poll for one `setting`.
    - `export`: The `clients` read all records and pixels of one `setting`.
    """
    hit_factor: Amount = 0.5
    """For `settling`: the factor that the hits fall to."""
    frame_prob: Share | None = None
    """The share of frames that show it. By default, that is a third for ice and salt, and all for a streak."""
    spots: Quantity = 20.0
    """The spots of ice or salt in such a frame."""
    d_a: tuple[Positive, ...] = ()
    """The rings, in angstrom. By default, they are those of hexagonal ice or of rock salt."""
    count: Count = 20
    """The number of hot pixels."""
    module: Count | None = None
    """The module, counted from 0. By default, a drift affects all modules, and other events the first."""
    on_prob: Share = 1.0
    """The chance that a hot pixel is lit in a frame."""
    adu: float = 30.0
    """How far the pedestal drifts."""
    lane: Count = 0
    """The lane that goes dark."""
    clients: AtLeastOne = 1
    """How many clients poll or export."""
    setting: str | None = None
    """The id of the setting that they ask for."""
    why: str = ""
    """A comment."""

    @property
    def until_s(self) -> float:
        return self.at_s + self.for_s


class Fault(Part, frozen=True):
    """Harm that is done to the cluster. Write a `[[fault]]` table for each."""

    at_s: Amount = 0.0
    """When it begins."""
    for_s: Amount = math.inf
    """How long it lasts. By default, it is never undone."""
    kind: Literal[
        "kill", "restart", "pause", "power_loss", "wipe", "rollback", "corrupt", "disk_full", "disk_error",
        "disk_slow", "cpu_slow", "link_rate", "link_down", "link_quality", "partition", "clock",
    ] = "kill"  # fmt: skip
    """What is done.

    - `kill`, `restart`, `pause`: The process gets SIGKILL, SIGTERM or SIGSTOP.
    - `power_loss`: The process falls silent, and its files are cut back to what was synced. A store node loses no
      writes.
    - `wipe`, `rollback`: The process is killed, and gets an empty disk or an old one.
    - `corrupt`: Bits are flipped in its files while it runs.
    - `disk_full`, `disk_error`, `disk_slow`: Its writes fail, its writes and syncs fail, or its syncs take longer. On a
      store node these are only imitated.
    - `cpu_slow`: The process runs for only a share of every 20 ms.
    - `link_rate`, `link_down`, `link_quality`: The link carries only a share, carries nothing, or gets other
      properties.
    - `partition`: The target is cut off from the other nodes. The detector and the viewers still reach it.
    - `clock`: Its wall clock jumps, and its monotonic clock drifts.
    """
    target: str = "edge:0"
    """What is harmed. Numbers start at 0.

    - `edge:N`, `remote:N`, `archive:N`, `rack:N`: One node or rack, or a range such as `remote:2-5`.
    - `partner:edge:N`: The node that shared the most batches with edge node N, before N was wiped.
    - `role:edge`, and likewise `store`, `agent`, `ledger`, `api`, `broker`, `worker` and `archive`: The active process
      of that role, or the busiest.
    - `role:sequencer`: The etcd leader, or with SQLite the agent.
    - `role:publisher`: An API process.
    - `role:dispatcher`, `role:scheduler`: The ledger.
    - `link`, `client:NAME`: The link, or a client that steers.
    """
    torn_tail: bool = False
    """For `power_loss`: whether a part of an unsynced write stays on the disk."""
    age_s: Amount = 5.0
    """For `rollback`: the age of the old disk."""
    flips: AtLeastOne = 1
    """For `corrupt`: how many bits are flipped."""
    sync_ms: Amount = 200.0
    """For `disk_slow`: how long a sync takes."""
    factor: Annotated[float, Meta(gt=0, le=1)] = 0.5
    """For `cpu_slow` and `link_rate`: the share that is left."""
    mbit_s: Positive | None = None
    """For `link_quality`: as under `[link]`."""
    round_trip_ms: Amount | None = None
    """For `link_quality`: as under `[link]`."""
    jitter_ms: Amount | None = None
    """For `link_quality`: as under `[link]`."""
    loss_prob: Share | None = None
    """For `link_quality`: as under `[link]`."""
    one_way: Literal[
        "in", "inbound", "incoming", "out", "outbound", "outgoing", "remote_to_edge", "edge_to_remote",
    ] | None = None  # fmt: skip
    """For `partition`: the only direction that is lost. The last two choices are for the link."""
    offset_s: float = 0.0
    """For `clock`: how far the wall clock jumps."""
    drift_ppm: float = 0.0
    """For `clock`: how fast the monotonic clock drifts."""
    trigger: str | None = None
    """Holds the fault back until a setting's move is sent ("actuated:ID"), or until a node that an earlier fault ended
    is "recovering"."""
    blocks: Literal["remote", "all"] | None = None
    """Excuses the compute centre's results, or all results, during the fault and for 3 s after it."""
    beyond_promise: bool = False
    """Allows the loss of frames, which must then be reported."""
    why: str = ""
    """A comment."""

    def __post_init__(self) -> None:
        if self.kind.startswith("link_"):
            force_setattr(self, "target", "link")
        _require(
            _TARGET.fullmatch(self.target),
            f"{self.target!r} is not a target. Use link, edge:N, remote:N-M, archive:N, rack:N, client:NAME, "
            f"partner:edge:N, or role: and one of {', '.join(ROLES)}",
        )
        _require(
            self.one_way is None or ("_to_" in self.one_way) == (self.target == "link"),
            "one_way is remote_to_edge or edge_to_remote for the link, and inbound or outbound for any other target",
        )


class Checks(Part, frozen=True):
    """What the drill must achieve, besides keeping the five promises."""

    max_wrong_verdicts: Count = 0
    """The most verdicts that may be wrong."""
    min_on_time_share: Share = 1.0
    """The least share of the expected verdicts that must meet their deadlines."""
    min_fresh_share: Share = 0.99
    """The least share of the time for which results must be fresh."""
    min_saved_share: Share = 1.0
    """The least share of the frames that must be saved."""
    backfill_complete: bool = True
    """Whether every hit must have an outcome by the end."""
    loss_told: bool = False
    """Whether the dashboard must tell the whole loss in the end. The drill then lasts 10 s longer."""


class Scenario(Part, frozen=True):
    """A drill is a TOML file, in which an unknown key is an error. Times are seconds from the first frame. Where a key
    takes a number or a list of two, the list is the median and sigma of a log-normal distribution."""

    name: str = "drill"
    """The name at the head of the report."""
    theme: str = ""
    """A comment."""
    seed: Count = 0
    """Every frame follows from this seed and the frame's number."""
    duration_s: Positive = 30.0
    """The beam time."""
    drain_s: Amount = 10.0
    """Further time for the cluster to finish. The drill ends sooner once nothing is left to do."""
    detector: Detector = msgspec.field(default_factory=Detector)
    """The simulated detector."""
    nodes: Nodes = Nodes()
    """The size of the cluster."""
    traffic: Traffic = Traffic()
    """How frames reach the lanes."""
    link: Link = Link()
    """The network to the compute centre."""
    instrument: Instrument = msgspec.field(default_factory=Instrument)
    """The knobs and the frame counter."""
    sample: Sample = msgspec.field(default_factory=Sample)
    """The crystals and the jet."""
    tags: TagsConfig = TagsConfig()
    """As in the cluster file. With `by = "sender"`, the lanes give frames the names in turn."""
    viewers: Viewers = Viewers()
    """The clients that watch."""
    setting: tuple[Setting, ...] = ()
    """The changes of setting."""
    command: tuple[ExtraCommand, ...] = ()
    """Commands that test the rules of steering."""
    tune: tuple[Tune, ...] = ()
    """Automatic searches for a knob's best value."""
    event: tuple[Event, ...] = ()
    """What happens at the beamline."""
    fault: tuple[Fault, ...] = ()
    """Harm that is done to the cluster."""
    checks: Checks = Checks()
    """What the drill must achieve."""

    def __post_init__(self) -> None:
        settings = (
            self.setting if self.setting and self.setting[0].knob is None else (Setting(), *self.setting)
        )
        named = (msgspec.structs.replace(s, id=s.id or f"S{place}") for place, s in enumerate(settings))
        force_setattr(self, "setting", tuple(named))
        self._check_settings()
        self._check_numbers()
        self._check_tags()
        for tune in self.tune:
            low, high = getattr(self.instrument.limits, tune.knob)
            _require(
                low <= tune.range[0] < tune.range[1] <= high,
                f"The range of a tune of {tune.knob} goes from low to high, within its limits [{low:g}, {high:g}]",
            )

    def place(self, setting_id: str) -> int:
        """The index of a setting."""
        ids = [setting.id for setting in self.setting]
        _require(setting_id in ids, f"No setting has the id {setting_id!r}. There are: {', '.join(ids)}")
        return ids.index(setting_id)

    def samples(self) -> list[Sample]:
        """The truth under each setting, if all of them take effect."""
        samples = [self.sample]
        for setting in self.setting:
            try:
                samples.append(samples[-1].after_move(setting.truth, self.sample))
            except msgspec.ValidationError as error:
                raise InputError(f"The truth of setting {setting.id} is wrong: {error}") from None
        return samples[1:]

    def events(self, *kinds: str) -> list[Event]:
        return [event for event in self.event if event.kind in kinds]

    def _check_settings(self) -> None:
        self.samples()
        for place, setting in enumerate(self.setting):
            _require(self.place(setting.id) == place, f"Two settings have the id {setting.id!r}")
            if place:
                _require(setting.knob, f"Setting {setting.id} needs a knob and a value")
                _require(
                    setting.at_s >= self.setting[place - 1].at_s, f"Setting {setting.id} is out of time order"
                )
        triggers = [
            f.trigger.removeprefix("actuated:") for f in self.fault if f.trigger and f.trigger != "recovering"
        ]
        copied = [name for command in self.command for name in (command.base, command.of)]
        for name in (*triggers, *copied, *(event.setting for event in self.event), *self.viewers.favourites):
            if isinstance(name, str):
                self.place(name)

    def _check_tags(self) -> None:
        for key in "tag_hit_factor", "tag_difference":
            unknown = {name for sample in self.samples() for name in getattr(sample, key)} - set(
                self.tags.names
            )
            _require(not unknown, f"{key} names {min(unknown, default='')!r}, which is not under [tags]")
        _require(
            self.tags.by != "slot" or self.detector.train, 'Tags by "slot" need a `train` under [detector]'
        )

    def _check_numbers(self) -> None:
        edges, lanes, weights = self.nodes.edge, self.nodes.lanes, self.traffic.lane_weights
        _require(
            not weights or (len(weights) == lanes and sum(weights)), f"lane_weights needs {lanes} weights"
        )
        racks = self.nodes.rack_members()
        _require(
            all(n < edges for rack in racks for n in rack), f"racks names an edge node beyond the {edges}"
        )
        for event in self.event:
            _require(event.lane < lanes, f"Event {event.kind} names lane {event.lane}, but there are {lanes}")
            modules = math.prod(self.detector.modules)
            _require(
                (event.module or 0) < modules, f"Event {event.kind} names module {event.module} of {modules}"
            )
        counts = {
            "edge": edges,
            "remote": self.nodes.remote,
            "archive": self.nodes.archive,
            "rack": len(racks),
        }
        for fault in self.fault:
            group, _, numbers = fault.target.removeprefix("partner:").partition(":")
            if group in counts:
                highest = int(numbers.rpartition("-")[2])
                _require(highest < counts[group], f"{fault.target} is beyond the {counts[group]} there are")


def parse_scenario(text: str, source: str = "The drill", folder: Path = Path()) -> Scenario:
    """The paths of traces start from `folder`."""
    try:
        fields = tomllib.loads(text)
        if isinstance(fields.get("tune"), dict):  # A lone one may be written [tune].
            fields["tune"] = [fields["tune"]]
        return _with_traces_found(msgspec.convert(fields, Scenario), folder)
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise InputError(f"{source}: {error}. `beamloop reference drill-file` lists the keys.") from None


def _with_traces_found(scenario: Scenario, folder: Path) -> Scenario:
    def found(trace: str) -> str:
        if trace:
            read_trace(trace := str((folder / trace).resolve()))
        return trace

    settings = tuple(
        replace(it, truth=it.truth | {"trace": found(it.truth["trace"])}) if "trace" in it.truth else it
        for it in scenario.setting
    )
    return replace(
        scenario, sample=replace(scenario.sample, trace=found(scenario.sample.trace)), setting=settings
    )


def read_scenario(path: Path) -> Scenario:
    try:
        text = path.read_text(encoding="utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"Cannot read the drill {path}: {error}. Give a TOML file in UTF-8.") from None
    _require(text.strip(), f"{path} is empty. Start from one of the drills in scenarios/.")
    return parse_scenario(text, str(path), path.parent)
