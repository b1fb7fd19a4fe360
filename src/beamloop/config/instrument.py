"""`[instrument]`: the frame counter and the knobs. `[store]`: where the control state lives."""

import math
import re
from contextlib import suppress
from ipaddress import IPv4Address
from typing import Annotated, Any, Literal
from urllib.parse import urlsplit

import msgspec

from beamloop.config.api import names_loopback
from beamloop.config.section import Section
from beamloop.model.addresses import split_address

Seconds = Annotated[float, msgspec.Meta(ge=0, le=3600)]
RELOAD = "reload"  # Setting it to 1 brings the edge nodes' edited files into force. No steady epoch shows it.
REDUCTION_KNOBS = (
    "geometry",
    "mask",
    "calibration",
    "min_peaks",
    "false_peaks",
    "lone_pixels",
    "dead_rows",
    RELOAD,
)
ALIGNMENT_KNOBS = ("distance_mm", "dilution", "jet_um")  # Unless their `alignment` says otherwise.
FLOAT32_STEP = 2.0**-23  # Between neighbouring numbers, relative to their size.
DEFAULT_COUNTER_LAG_S, DEFAULT_READBACK_LAG_S = 0.25, 0.1  # Both add to the age of every result.
# Positions, timing and light. A length alone does not tell, since `ligand_mm` is a concentration.
_PROMPT_KNOB = re.compile(
    r"(\w+_)?[xyz](_(nm|um|mm))?|(jet|nozzle|chip|stage|slit)_(nm|um|mm)|well"
    r"|delay|\w+_(fs|ps|ns)"
    r"|photon_ev|transmission|attenuation|(pump|laser)_(energy_)?(nj|uj|mj)"
)
# These outweigh the rest of a name, as in `dilution_x` or `det_concentration`.
_FLOW_WORDS = frozenset(
    {"buffer", "concentration", "dilution", "flow", "flowrate", "ligand", "mixing", "substrate"}
)
_DETECTOR_KNOB = re.compile(r"distance_mm|(detector|det|camera_length|clen)(_\w+)?")
# A delay in longer units, or of something else, may be a mixer's, which moves the nozzle.
_TIMING_KNOB = re.compile(r"(pump|laser|pump_probe)_delay(_\w+)?|delay_(fs|ps|ns)")
_RECORD = re.compile(r"[^\s.]+")


KnobKind = Literal["detector", "timing", "jet"]


def usual_kind(knob: str) -> KnobKind:
    """The kind of a knob that declares none. Any name that is not known may touch the jet."""
    if _DETECTOR_KNOB.fullmatch(knob.lower()):
        return "detector"
    return "timing" if _TIMING_KNOB.fullmatch(knob.lower()) else "jet"


def split_ioc(ioc: str) -> tuple[str, int | None]:
    """Returns the IPv4 address in `address` or `address:port`, and the TCP port or None. Raises `ValueError`."""
    host, has_port, port = ioc.partition(":")
    with suppress(ValueError):
        if not has_port or 0 < int(port) <= 65535:
            return str(IPv4Address(host)), int(port) if has_port else None
    raise ValueError(f'an IOC is given by its IPv4 address, as "10.0.0.7" or "10.0.0.7:5064", not as {ioc!r}')


class KnobConfig(Section, frozen=True):
    """Anything that you can steer. Write an `[instrument.knobs.NAME]` table for each."""

    limits: tuple[float, float] | None = None
    """The lowest and the highest target. A knob without limits takes a name, as `sample` does. `distance_mm` and
    `photon_ev` need limits."""
    tolerance: Annotated[float, msgspec.Meta(ge=0)] = 0.001
    """Readbacks that are closer than this count as one position. Set it above the encoder's noise."""
    lag_s: Seconds | None = None
    """The time from the end of a move until the beam sees its effect. Only a knob that is known to act at once
    may leave it out: one that moves the detector, a position (`jet_um`, `sample_x`, `stage_y_mm`, `well`), a laser's
    delay (`delay`, `*_fs`, `*_ps`, `*_ns`), `photon_ev`, `transmission`, `attenuation` or `pump_uj`. Without it, the
    agent rejects moves of any other knob, and waits 60 s after a turn by hand."""
    pv: str | None = None
    """The name of the EPICS motor record that moves the knob. Without it, the gateway at `motors` moves the knob."""
    stall_s: Seconds = 0.8
    """A motor record that rests away from its target for this long has stalled."""
    manual: bool = False
    """Whether the knob has no motor and no readback, so that a person sets it and confirms that."""
    start: float | str | None = None
    """The value of a manual knob until it is first set."""
    alignment: bool | None = None
    """Whether frames that were taken at different values of this knob belong to one data set. By default, that is so
    only for `distance_mm`, `dilution` and `jet_um`."""
    upset_s: Seconds | None = None
    """The longest time for which a move can disturb the jet, after `lag_s`. Verdicts wait for this long, whatever the
    `kind`. Without it, a knob of the kind `jet` gets the time that `beamloop commission` has measured, or else a
    cautious wait (journal/knob-kinds.md)."""
    ioc: str | None = None
    """The IPv4 address of the IOC that serves `pv`, optionally with its port."""
    kind: KnobKind | None = None
    """Only a knob of the kind `jet` can disturb the jet. By default, the name decides. `distance_mm`, `detector_*`,
    `det_*`, `camera_length*` and `clen*` are `detector`. `pump_delay*`, `laser_delay*`, `pump_probe_delay*`,
    `delay_fs`, `delay_ps` and `delay_ns` are `timing`. Every other name is `jet`."""

    @property
    def declared_lag_s(self) -> float:
        return self.lag_s or 0.0

    def __post_init__(self) -> None:
        if self.limits is not None and not self.limits[0] <= self.limits[1]:
            raise ValueError(f"limits are [lowest, highest], not {list(self.limits)}")
        if self.pv is not None and (self.manual or self.limits is None or not _RECORD.fullmatch(self.pv)):
            raise ValueError(
                "`pv` is a motor record's name without a field. It needs `limits`, and is not `manual`"
            )
        if self.ioc is not None:
            split_ioc(self.ioc)
            if self.pv is None:
                raise ValueError("`ioc` says where a motor record is, so it needs `pv`")
        if self.manual != (self.start is not None):
            raise ValueError("a `manual` knob needs `start`, its present value, and no other knob takes one")
        if isinstance(self.start, float) and not math.isfinite(self.start):
            raise ValueError("`start` must be a finite number")
        if self.manual and isinstance(self.start, str) != (self.limits is None):
            raise ValueError("`start` is a number for a knob with `limits`, and a name for one without")


def same_position(first: float | str, second: float | str, tolerance: float) -> bool:
    """Whether two values of a knob with this tolerance are one position."""
    if isinstance(first, str) or isinstance(second, str):
        return first == second
    return bool(same_reading(first, second, tolerance))


def same_reading(first: Any, second: Any, tolerance: Any = 0.0) -> Any:
    """The one rule for whether measured numbers are the same. They may be arrays."""
    return abs(first - second) <= leeway(abs(first) / 2 + abs(second) / 2, tolerance)


def leeway(size: Any, tolerance: Any = 0.0) -> Any:
    """How far apart two readings of this size may lie: the tolerance, and what rounding to float32 can add.

    Numbers that are too large for a float32 to hold their fractions are ids or times, which never pass through one.
    """
    return tolerance + (abs(size) < 1 / FLOAT32_STEP) * abs(size) * FLOAT32_STEP


def _acts_at_once(name: str, knob: KnobConfig) -> bool:
    """Whether that is known of it. Any other knob may act on the sample before that reaches the beam."""
    if not _FLOW_WORDS.isdisjoint(re.findall("[a-z]+", name.lower())):
        return False
    return knob.kind == "detector" or usual_kind(name) != "jet" or bool(_PROMPT_KNOB.fullmatch(name.lower()))


def touches_the_jet(name: str, knob: KnobConfig) -> bool:
    """By its kind, whatever its `upset_s` says."""
    return (knob.kind or usual_kind(name)) == "jet"


def _with_upset_of_its_kind(name: str, knob: KnobConfig) -> KnobConfig:
    is_harmless = knob.upset_s is None and not touches_the_jet(name, knob)
    return msgspec.structs.replace(knob, upset_s=0.0) if is_harmless else knob


class InstrumentConfig(Section, frozen=True):
    """Frames are counted under the right setting only if the lags here, and each knob's, are upper bounds."""

    counter: str
    """Where the detector's frame counter answers, as `host:port`. A gateway listens at this address."""
    motors: str | None = None
    """Where the gateway that moves the knobs answers, as `host:port`."""
    knobs: dict[str, KnobConfig] = {}
    """The knobs, by name. One that is called `distance_mm` replaces the geometry's camera length."""
    readback_lag_s: Seconds = math.nan
    """How old a knob's readback can be. It is 0.1 for a gateway's knobs unless you give it, and a knob with a `pv`
    requires it. The agent also times a gateway's last 16 moves, and uses the longest lag that it finds, up to 2 s
    beyond the one in force."""
    counter_lag_s: Seconds = math.nan
    """How old a reading of the frame counter can be, including one exposure. It is 0.25 unless you give it, and
    `counter_pv` requires it."""
    move_timeout_s: Seconds = 120.0
    """The agent stops a move, or the loading of a file, that takes longer than this. It gives up a move that it could
    not send by then, but never a stop."""
    counter_pv: str | None = None
    """An EPICS PV that counts the exposures of the present acquisition. With it, the last images of a series are listed
    as missing if they never arrive. There is no default, because not every IOC counts exposures. Set it if yours does
    (journal/counter-steps.md)."""
    standby_counters: tuple[str, ...] = ()
    """The addresses of further gateways, which answer for `counter` so that a run goes on when its gateway dies. A
    DECTRIS detector's are spares: set it if a second machine can reach the detector (journal/dectris-gateway.md). A
    JUNGFRAU's each take a share of the frames, in turn. Each needs its own address, so there is no default."""
    counter_ioc: str | None = None
    """The IPv4 address of the IOC that serves `counter_pv`, optionally with its port."""
    delivery: Literal["jet", "chip"] = "jet"
    """What brings the sample. A chip has empty parts, so with `chip` a fall in the hits or the solvent ring raises no
    alarm."""

    @property
    def counters(self) -> tuple[str, ...]:
        return self.counter, *self.standby_counters

    @property
    def alignment_knobs(self) -> frozenset[str]:
        """The knobs that do not separate data sets. A knob that is no longer declared keeps its default."""
        declared = {name: knob.alignment for name, knob in self.knobs.items() if knob.alignment is not None}
        aligning = dict.fromkeys(ALIGNMENT_KNOBS, True) | declared
        return frozenset(name for name, aligns in aligning.items() if aligns)

    @property
    def knobs_lacking_a_lag(self) -> tuple[str, ...]:
        """The knobs that may act late, and have no `lag_s`. The agent refuses to move them.

        The cluster file is not refused for them, since one of an earlier release must still open its data.
        """
        knobs = self.knobs.items()
        return tuple(name for name, knob in knobs if knob.lag_s is None and not _acts_at_once(name, knob))

    def declared_upset_s(self, name: str) -> float | None:
        """How long a move of this knob or reduction setting can upset the jet. None if only a measurement can tell."""
        return self.knobs[name].upset_s if name in self.knobs else 0.0

    def __post_init__(self) -> None:
        knobs = {name: _with_upset_of_its_kind(name, knob) for name, knob in self.knobs.items()}
        msgspec.structs.force_setattr(self, "knobs", knobs)
        for address in filter(None, (*self.counters, self.motors)):
            split_address(address)
        if len(set(self.counters)) < len(self.counters):
            raise ValueError("`counter` and each of `standby_counters` need an address of their own")
        if self.counter_ioc is not None:
            split_ioc(self.counter_ioc)
            if not self.counter_pv:
                raise ValueError("`counter_ioc` says where `counter_pv` is, so it needs that")
        # EPICS always lags, by a period that no default can know.
        if self.counter_pv and not self.counter_lag_s > 0:
            raise ValueError("`counter_pv` needs `counter_lag_s`: the PV's update period, plus one exposure")
        if math.isnan(self.counter_lag_s):
            msgspec.structs.force_setattr(self, "counter_lag_s", DEFAULT_COUNTER_LAG_S)
        if not self.readback_lag_s > 0 and any(knob.pv for knob in self.knobs.values()):
            raise ValueError(
                "a knob with a `pv` needs `readback_lag_s`: the controller's idle polling period"
            )
        if math.isnan(self.readback_lag_s):
            is_read_back = any(not knob.manual for knob in self.knobs.values())
            msgspec.structs.force_setattr(self, "readback_lag_s", DEFAULT_READBACK_LAG_S * is_read_back)
        for name, knob in self.knobs.items():
            if name in REDUCTION_KNOBS:
                raise ValueError(f"{name} is a reduction setting. Give the knob another name")
            if name == "sample" and knob.alignment:
                raise ValueError("two samples are never one data set, so `sample` cannot be `alignment`")
            if not (self.motors or knob.pv or knob.manual):
                raise ValueError(
                    f"nothing moves the knob {name}. Give `motors`, or its `pv`, or manual = true"
                )


class StoreConfig(Section, frozen=True):
    """The control store holds the commands, the epochs and the published results."""

    kind: Literal["sqlite", "etcd"] = "sqlite"
    """With `etcd`, results and steering go on while one store node is down. It is not the default, because it needs
    three machines and the program `etcd`. Choose it if you have three, as `beamloop init` does
    (journal/etcd-members.md)."""
    endpoints: tuple[str, ...] = ()
    """The client URLs of an etcd cluster that you run yourself. Without them, each store node runs a member of its own.
    """
    prefix: str = "beamloop"
    """The prefix of all keys in etcd. Two clusters that share an etcd need different prefixes."""
    authority: str | None = None
    """For `https` endpoints: the PEM file of the certificate authority."""
    certificate: str | None = None
    """The PEM file of the client certificate."""
    key: str | None = None
    """The PEM file of the client's private key."""

    def __post_init__(self) -> None:
        if self.endpoints and self.kind != "etcd":
            raise ValueError('`endpoints` goes with kind = "etcd"')
        for url in self.endpoints:
            parts = urlsplit(url)
            if parts.scheme != "https" and not (parts.scheme == "http" and names_loopback(parts.netloc)):
                raise ValueError(
                    f"whoever can write to etcd can move motors, so {url} must be an https:// URL"
                )
