"""`[instrument]`: the frame counter and the knobs. `[store]`: where the control state lives."""

from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec

from beamloop.config.section import Section

Seconds = Annotated[float, msgspec.Meta(ge=0, le=3600)]
_LOOPBACK = ("127.0.0.1", "localhost", "::1")


class KnobConfig(Section, frozen=True):
    limits: tuple[float, float] | None = None  # None: the knob takes a name, as `sample` does.
    tolerance: Annotated[float, msgspec.Meta(ge=0)] = 0.001  # Readbacks closer than this are one position.
    lag_s: Seconds = 0.0  # After a move, how long until the beam sees its effect.

    def __post_init__(self) -> None:
        if self.limits is not None and not self.limits[0] <= self.limits[1]:
            raise ValueError(f"limits are [lowest, highest], not {list(self.limits)}")


class InstrumentConfig(Section, frozen=True):
    counter: str  # Where the detector's frame counter answers, as host:port.
    motors: str | None = None  # Where the knobs answer, as host:port.
    knobs: dict[str, KnobConfig] = {}  # `distance_mm`, if present, replaces the geometry's camera length.
    readback_lag_s: Seconds = 0.0  # How old a readback may be.
    counter_lag_s: Seconds = 0.0  # How old a reading of the counter may be, one exposure included.
    move_timeout_s: Seconds = 120.0  # A move that takes longer is stopped.


class StoreConfig(Section, frozen=True):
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
            if parts.scheme != "https" and not (parts.scheme == "http" and parts.hostname in _LOOPBACK):
                raise ValueError(
                    f"whoever can write to etcd can move motors, so {url} must be an https:// URL"
                )
