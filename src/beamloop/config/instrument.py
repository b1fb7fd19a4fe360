"""`[instrument]`: the frame counter and the knobs. `[store]`: where the control state lives."""

import math
import re
from contextlib import suppress
from ipaddress import IPv4Address
from typing import Annotated, Literal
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
DEFAULT_COUNTER_LAG_S = 0.25
# A knob with one of these words in its name changes what flows to the jet, so the beam sees its effect later.
# "pump" is not among them, since it usually means the laser of a pump-probe experiment.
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
    limits: tuple[float, float] | None = None  # None: the knob takes a name, as `sample` does.
    tolerance: Annotated[float, msgspec.Meta(ge=0)] = 0.001  # Readbacks closer than this are one position.
    # After a move, how long until the beam sees its effect. None: at once, but see `knobs_lacking_a_lag`.
    lag_s: Seconds | None = None
    pv: str | None = None  # An EPICS motor record. Otherwise the knob is the gateway's, unless it is manual.
    stall_s: Seconds = 0.8  # A record that rests off its target for this long has stalled.
    manual: bool = False  # It has no motor and no readback: a person sets it, and confirms.
    start: float | str | None = None  # A manual knob's value until it is first set.
    # Whether frames that were taken at its different values belong to one data set. None: only `ALIGNMENT_KNOBS` do.
    alignment: bool | None = None
    # The longest that a move may upset the jet after `lag_s`. Verdicts wait for this long, whatever the `kind` is.
    # None: `beamloop commission` has measured it, or else a cautious wait holds. See journal/knob-kinds.md.
    upset_s: Seconds | None = None
    ioc: str | None = None  # The address of the IOC that has `pv`: see `split_ioc`.
    # Only a knob of the kind "jet" can upset the jet. None: see `usual_kind`.
    kind: KnobKind | None = None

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
    return abs(first - second) <= tolerance


def _sets_flow(knob: str) -> bool:
    """`sample` counts only as a whole name, since one such as `sample_x` is a stage's."""
    return knob.lower() == "sample" or not _FLOW_WORDS.isdisjoint(re.findall("[a-z]+", knob.lower()))


def _with_upset_of_its_kind(name: str, knob: KnobConfig) -> KnobConfig:
    is_harmless = knob.upset_s is None and (knob.kind or usual_kind(name)) != "jet"
    return msgspec.structs.replace(knob, upset_s=0.0) if is_harmless else knob


class InstrumentConfig(Section, frozen=True):
    counter: str  # Where the detector's frame counter answers, as host:port.
    motors: str | None = None  # Where the knobs answer, as host:port.
    knobs: dict[str, KnobConfig] = {}  # `distance_mm`, if present, replaces the geometry's camera length.
    readback_lag_s: Seconds = 0.0  # How old a readback may be. The agent measures a longer one.
    # How old a reading of the counter may be, one exposure included. If it is left out, `DEFAULT_COUNTER_LAG_S`.
    counter_lag_s: Seconds = math.nan
    move_timeout_s: Seconds = 120.0  # A move that takes longer is stopped.
    # A PV that counts the images of the present acquisition, so that a series' last ones show as missing if they never
    # arrive. Not every IOC counts exposures, so there is no default. Set it if yours does: journal/counter-steps.md.
    counter_pv: str | None = None
    # Where further DECTRIS gateways answer for `counter`, so that the run goes on when its gateway dies. Each needs an
    # address, so there is no default. Set it if a second machine can reach the detector: journal/dectris-gateway.md.
    standby_counters: tuple[str, ...] = ()
    counter_ioc: str | None = None  # The address of the IOC that has `counter_pv`: see `split_ioc`.
    # What brings the sample. A chip has empty parts, so a fall in hits or in the solvent ring raises no alarm.
    delivery: Literal["jet", "chip"] = "jet"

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
        """The knobs that change the sample or its flow, and have no `lag_s`. The agent refuses to move them.

        The cluster file is not refused for them, since one of an earlier release must still open its data.
        """
        return tuple(name for name, knob in self.knobs.items() if knob.lag_s is None and _sets_flow(name))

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
        if not self.readback_lag_s and any(knob.pv for knob in self.knobs.values()):
            raise ValueError(
                "a knob with a `pv` needs `readback_lag_s`: the controller's idle polling period"
            )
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
    # With "etcd", results and steering go on while a store node is down. It is not the default, since it needs three
    # machines and the program `etcd`. Choose it if you have three, as `beamloop init` does: journal/etcd-members.md.
    kind: Literal["sqlite", "etcd"] = "sqlite"
    endpoints: tuple[
        str, ...
    ] = ()  # The client URLs of an existing etcd cluster. None: store nodes run their own.
    prefix: str = "beamloop"  # Keys lie below it. Two clusters that share an etcd need different ones.
    authority: str | None = None  # PEM files, for `https` endpoints.
    certificate: str | None = None
    key: str | None = None

    def __post_init__(self) -> None:
        if self.endpoints and self.kind != "etcd":
            raise ValueError('`endpoints` goes with kind = "etcd"')
        for url in self.endpoints:
            parts = urlsplit(url)
            if parts.scheme != "https" and not (parts.scheme == "http" and names_loopback(parts.netloc)):
                raise ValueError(
                    f"whoever can write to etcd can move motors, so {url} must be an https:// URL"
                )
