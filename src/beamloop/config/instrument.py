"""`[instrument]`: the frame counter and the knobs."""

from typing import Literal

from beamloop.config.section import Section


class KnobConfig(Section, frozen=True):
    limits: tuple[float, float]
    tolerance: float = 0.001  # Readbacks closer than this are the same position.
    lag_s: float = 0.0  # After a move, how long until the beam sees its effect.


class InstrumentConfig(Section, frozen=True):
    counter: str  # Where the detector's frame counter answers, as host:port.
    motors: str | None = None  # Where the knobs answer, as host:port.
    knobs: dict[str, KnobConfig] = {}  # `distance_mm`, if present, replaces the geometry's camera length.
    readback_lag_s: float = 0.0
    counter_lag_s: float = 0.0


class StoreConfig(Section, frozen=True):
    kind: Literal["sqlite", "etcd"] = "sqlite"
