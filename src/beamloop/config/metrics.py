"""`[metrics.NAME]`: a function of the scientist's own, which is averaged for each epoch."""

from typing import Annotated

from msgspec import Meta

from beamloop.config.section import Positive, Section
from beamloop.model.user_metrics import Population

MetricName = Annotated[str, Meta(pattern="^[A-Za-z][A-Za-z0-9_-]{0,31}$")]


class MetricConfig(Section, frozen=True):
    function: str  # The name of a `beamloop.metrics` entry point, or "module:function".
    over: Population = "hits"
    unit: str = ""
    timeout_s: Positive = 10.0  # For one frame.
    memory_mib: Annotated[int, Meta(ge=16, le=1 << 24)] = 1024  # Beyond what it holds once it is imported.
