"""`[metrics.NAME]`: a function of the scientist's own, which is averaged for each epoch."""

from typing import Annotated

from msgspec import Meta

from beamloop.config.section import Positive, Section
from beamloop.model.user_metrics import Population

MetricName = Annotated[str, Meta(pattern="^[A-Za-z][A-Za-z0-9_-]{0,31}$")]


class MetricConfig(Section, frozen=True):
    """A function of one frame, whose mean is shown for each epoch. Write a `[metrics.NAME]` table for each."""

    function: str
    """`module:function`, or the name of a `beamloop.metrics` entry point."""
    over: Population = "hits"
    """Which frames the mean is taken over. Only frames that enter verdicts count.

    - `hits`: The frames that count in the hit rate, whether or not they are indexed.
    - `blanks`: The frames that were not stored as hits. A function that takes `photons` gets only the few blanks whose
      pixels are kept as a sample, and no near misses.
    - `frames`: All frames. A function that takes `photons` is refused, because most frames keep no pixels.
    """
    unit: str = ""
    """The unit that is shown after the mean."""
    timeout_s: Positive = 10.0
    """The longest that the function may compute or sleep for one frame."""
    memory_mib: Annotated[int, Meta(ge=16, le=1 << 24)] = 1024
    """How much memory the function may allocate, beyond what importing it took."""
