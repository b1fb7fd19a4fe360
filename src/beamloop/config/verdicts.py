"""`[verdicts]`: how small a difference is too small to matter."""

from beamloop.config.section import Section
from beamloop.errors import InputError


class VerdictConfig(Section, frozen=True):
    """A change that is surely smaller than its margin gets the verdict `same`. Each margin is a fraction below 0.5."""

    rate_margin: float = 0.1
    """The margin for the hit rate, the indexing rate and the yield."""
    resolution_margin: float = 0.03
    """The margin for the resolution."""

    def __post_init__(self) -> None:
        for name, margin in ("rate_margin", self.rate_margin), ("resolution_margin", self.resolution_margin):
            if not 0 <= margin < 0.5:
                raise InputError(f"{name} is {margin:g}. Give a fraction below 0.5, such as 0.1 for 10%")
