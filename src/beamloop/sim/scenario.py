"""A drill file: what the instrument, the people and the machines do, and what the pipeline must report.

Every field has a default and an unknown one is an error. A `Scenario` that exists is consistent, whether it
came from a file or from code. Times are seconds from the first frame. docs/reference/drill-file.md explains the fields.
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
    hz: Positive = 10.0
    frames: Annotated[int, Meta(ge=1, le=65535)] = 352
    readout_ms: Amount = 50.0


class Detector(Part, frozen=True):
    """By default it counts photons, and needs no calibration."""

    shape: tuple[Side, Side] = (256, 256)
    dtype: Literal["uint8", "uint16", "uint32", "int16", "int32"] = "uint16"
    pixel_mm: Positive = 0.4
    wavelength_a: Positive = 1.3
    rate_hz: Positive = 1000.0
    first_frame_id: Count = 0
    modules: tuple[AtLeastOne, AtLeastOne] = (1, 1)
    gain_stages: Literal[1, 3] = 1
    adu_per_photon: Positive = 1.0
    pedestal_adu: tuple[Amount, Amount] = (0.0, 0.0)
    read_noise_adu: Amount = 0.0
    gain_spread: Annotated[float, Meta(ge=0, le=0.2)] = 0.0
    masked_frac: Annotated[float, Meta(ge=0, le=0.5)] = 0.0
    unmasked_hot_pixels: Count = 0
    min_peaks: AtLeastOne = 12
    resend_window_s: Positive = 5.0
    train: Train | None = None
    slot_hit_factor: Annotated[tuple[Amount, ...], Meta(min_length=1)] = (1.0,)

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
    edge: Annotated[int, Meta(ge=2)] = 2
    remote: AtLeastOne = 2
    archive: Count = 2
    lanes_per_edge: AtLeastOne = 1
    edge_disk_gib: Positive | None = None
    edge_mbit_s: Positive | None = None
    edge_disk_mb_s: Positive | None = None
    slots_per_remote: AtLeastOne = 1
    hutch_indexing: bool = True
    edge_cores: AtLeastOne | None = None
    remote_cores: AtLeastOne | None = None
    source_nodes: Count = 0
    viewer_nodes: Count = 0
    racks: AtLeastOne | tuple[tuple[Count, ...], ...] = ()  # How many, or the edge nodes of each.

    @property
    def lanes(self) -> int:
        return self.edge * self.lanes_per_edge

    def rack_members(self) -> tuple[tuple[int, ...], ...]:
        if isinstance(self.racks, int):
            return tuple(tuple(range(rack, self.edge, self.racks)) for rack in range(self.racks))
        return self.racks


class Traffic(Part, frozen=True):
    routing: Literal["weighted", "modulo"] = "weighted"
    block_frames: AtLeastOne = 16
    lane_weights: tuple[Amount, ...] = ()  # Equal when empty.
    drop_prob: Share = 0.0
    duplicate_prob: Share = 0.0
    torn_prob: Share = 0.0
    late_prob: Share = 0.0
    late_max_s: Amount = 1.0


class Link(Part, frozen=True):
    mbit_s: Positive = 1638.0
    round_trip_ms: Amount = 40.0
    jitter_ms: Amount = 0.0
    loss_prob: Share = 0.0


class Limits(Part, frozen=True):
    distance_mm: tuple[Positive, Positive] = (10.0, 1000.0)
    dilution: tuple[float, float] = (0.1, 64.0)
    jet_um: tuple[float, float] = (-200.0, 200.0)


class Instrument(Part, frozen=True):
    distance_mm: Positive = 100.0
    dilution: float = 4.0
    jet_um: float = 0.0
    limits: Limits = Limits()
    readback_lag_s: Amount = 0.0
    counter_lag_s: Amount = 0.0
    upset_s: Annotated[float, Meta(ge=-1, le=3600)] = 1.2  # Declared for every knob. -1 declares none.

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
    hit_prob: Share = 0.1
    tag_hit_factor: dict[str, Amount] = {}  # By the tag's name. 1 for any other.
    wander_sigma: Amount = 0.0
    wander_tau_s: Positive = 0.5
    slow_sigma: Amount = 0.0
    slow_tau_s: Positive = 30.0
    step_gap_s: Amount = 0.0
    step_sigma: Amount = 0.0
    # After a move, the log of the hit probability starts off by `upset`, and returns with this time constant.
    upset: Annotated[float, Meta(ge=-50, le=50)] = 0.0
    upset_tau_s: Positive = 1.0
    trace: str = ""  # A file's path. `parse_scenario` makes it absolute.
    jet_width_um: Amount = 0.0  # With a width, hits and the solvent ring fall as `jet_um` leaves the optimum.
    jet_at_um: Annotated[float, Meta(ge=-1e15, le=1e15)] = 0.0  # Where the optimum starts.
    jet_walk_um: Amount = 0.0  # Its random walk in one second.
    jet_jump_gap_s: Amount = 0.0  # The mean gap between its jumps of one to two widths. 0: never.
    centre_error_px: tuple[Offset, Offset] = (0.0, 0.0)  # The true x and y, less those in the geometry file.
    distance_error: Annotated[float, Meta(ge=-0.5, le=0.5)] = 0.0
    dropout_gap_s: Amount = 0.0
    dropout_s: Quantity = 0.5
    repeat_frames: Annotated[float, Meta(ge=1, le=10_000)] = 1.0
    multi_lattice_frac: Share = 0.0
    cell: CellParameters = (79.1, 79.1, 38.0, 90.0, 90.0, 90.0)
    space_group: str = "P43212"
    cell_spread: Annotated[float, Meta(ge=0, le=0.1)] = 0.0
    second_cell: CellParameters | None = None
    second_cell_frac: Share = 0.0
    d_min_a: Positive = 2.0
    peaks: Quantity = (45.0, 0.5)
    all_reflections: bool = False  # Also those too faint to detect, so that frames show more than `peaks`.
    tag_difference: dict[str, Share] = {}  # By the tag's name: the rms change of its structure factors.
    background_photons: Annotated[float, Meta(ge=0, le=1000)] = 0.5
    solvent_ring_photons: Annotated[float, Meta(ge=0, le=1000)] = 2.0
    index_ok: tuple[Share, Share] = (0.7, 0.5)
    cost_ok_s: Quantity = 0.0
    cost_fail_s: Quantity = 0.0
    cost_multi_factor: Amount = 1.0
    hang_prob: Share = 0.0
    crash_prob: Share = 0.0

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
    verdict: Literal["better", "worse", "none", "not_worse", "not_better", "unscored"] = "unscored"
    by_s: Positive | None = None  # None: before the drill ends.
    so_far_by_s: Positive | None = None  # Of the quick statement, whose first direction must then be right.

    def __post_init__(self) -> None:
        _require(
            self.so_far_by_s is None or self.verdict in ("better", "worse"),
            f'so_far_by_s needs a direction, but the verdict is "{self.verdict}". Give "better" or "worse"',
        )


class Expect(Part, frozen=True):
    hit: Expectation | None = None
    index: Expectation | None = None
    yield_: Expectation | None = msgspec.field(name="yield", default=None)
    resolution: Literal["better", "worse"] | None = None
    warn: Condition | tuple[Condition, ...] = ()

    @property
    def warnings(self) -> tuple[Condition, ...]:
        return self.warn if isinstance(self.warn, tuple) else (self.warn,)


class Setting(Part, frozen=True):
    id: str = ""  # S0, S1, ... when empty.
    at_s: Amount = 0.0
    by: str = "operator"
    knob: Literal["distance_mm", "dilution", "jet_um", "sample"] | None = None
    value: float | str | None = None
    move_s: Amount = 0.3
    lag_s: Amount = 0.0
    truth: dict[str, Any] = {}
    why: str = ""
    relative: bool = False
    lose_reply: bool = False
    stalls_at: float | None = None
    expect: Expect = Expect()

    def __post_init__(self) -> None:
        if self.knob in KNOBS:
            _require(
                isinstance(self.value, int | float) and math.isfinite(self.value),
                f"{self.knob} needs a number",
            )


class ExtraCommand(Part, frozen=True):
    at_s: Amount = 0.0
    kind: Literal[
        "race", "retry", "id_reuse", "outdated", "during_move", "invalid", "delayed", "reordered"
    ] = "outdated"
    by: str = "script"
    base: str | None = None
    of: str | None = None
    knob: str | None = None
    value: float | str | None = None
    via: str | None = None
    clients: AtLeastOne | tuple[str, ...] = 2  # How many, or their names.
    times: AtLeastOne = 1
    delay_s: Amount = 1.0
    outcome: Literal["rejected", "one_wins", "first_wins", "original_reply", "original_or_expired"] | None = (
        None
    )
    why: str = ""


class Tune(Part, frozen=True):
    at_s: Amount = 0.0
    knob: Literal["distance_mm", "dilution", "jet_um"] = "jet_um"
    range: tuple[float, float] = (-40.0, 40.0)
    hold: bool = False
    why: str = ""


class Viewers(Part, frozen=True):
    subscribers: Count = 2
    slow_readers: Count = 0
    pollers: Count = 0
    polls_per_s: Positive = 1.0
    current_share: Share = 0.7
    favourite_share: Share = 0.0
    favourites: tuple[str | Count, ...] = ()  # Settings, by id or by place.
    zipf: Amount = 1.0
    reconnect_mean_s: Amount = 0.0  # 0: never.
    remote_share: Share = 0.0


class Event(Part, frozen=True):
    at_s: Amount = 0.0
    for_s: Amount = math.inf
    kind: Literal[
        "beam_off", "jet_off", "settling", "ice", "salt", "streak", "hot_pixels", "pedestal_drift",
        "module_missing", "lane_dark", "detector_restart", "stampede", "export",
    ] = "beam_off"  # fmt: skip
    hit_factor: Amount = 0.5
    frame_prob: Share | None = None  # A third of frames for ice and salt, all for a streak.
    spots: Quantity = 20.0
    d_a: tuple[Positive, ...] = ()  # The rings of hexagonal ice, or of rock salt, when empty.
    count: Count = 20
    module: Count | None = None  # All modules for a drift, and the first for other events.
    on_prob: Share = 1.0
    adu: float = 30.0
    lane: Count = 0
    clients: AtLeastOne = 1
    setting: str | None = None
    why: str = ""

    @property
    def until_s(self) -> float:
        return self.at_s + self.for_s


class Fault(Part, frozen=True):
    at_s: Amount = 0.0
    for_s: Amount = math.inf
    kind: Literal[
        "kill", "restart", "pause", "power_loss", "wipe", "rollback", "corrupt", "disk_full", "disk_error",
        "disk_slow", "cpu_slow", "link_rate", "link_down", "link_quality", "partition", "clock",
    ] = "kill"  # fmt: skip
    target: str = "edge:0"
    torn_tail: bool = False
    age_s: Amount = 5.0
    flips: AtLeastOne = 1
    sync_ms: Amount = 200.0
    factor: Annotated[float, Meta(gt=0, le=1)] = 0.5
    mbit_s: Positive | None = None
    round_trip_ms: Amount | None = None
    jitter_ms: Amount | None = None
    loss_prob: Share | None = None
    one_way: Literal[
        "in", "inbound", "incoming", "out", "outbound", "outgoing", "remote_to_edge", "edge_to_remote",
    ] | None = None  # fmt: skip
    offset_s: float = 0.0
    drift_ppm: float = 0.0
    trigger: str | None = None
    blocks: Literal["remote", "all"] | None = None
    beyond_promise: bool = False
    why: str = ""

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
    max_wrong_verdicts: Count = 0
    min_on_time_share: Share = 1.0
    min_fresh_share: Share = 0.99
    min_saved_share: Share = 1.0
    backfill_complete: bool = True


class Scenario(Part, frozen=True):
    name: str = "drill"
    theme: str = ""
    seed: Count = 0
    duration_s: Positive = 30.0
    drain_s: Amount = 10.0
    detector: Detector = msgspec.field(default_factory=Detector)
    nodes: Nodes = Nodes()
    traffic: Traffic = Traffic()
    link: Link = Link()
    instrument: Instrument = msgspec.field(default_factory=Instrument)
    sample: Sample = msgspec.field(default_factory=Sample)
    tags: TagsConfig = TagsConfig()
    viewers: Viewers = Viewers()
    setting: tuple[Setting, ...] = ()  # The first is always the one in force at the start.
    command: tuple[ExtraCommand, ...] = ()
    tune: tuple[Tune, ...] = ()
    event: tuple[Event, ...] = ()
    fault: tuple[Fault, ...] = ()
    checks: Checks = Checks()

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
        raise InputError(f"{source}: {error}. docs/reference/drill-file.md lists the fields.") from None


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
