"""`[verdicts]`: how small a difference is too small to matter."""

from beamloop.config.section import Section
from beamloop.errors import InputError


class VerdictConfig(Section, frozen=True):
    rate_margin: float = (
        0.1  # For hit rate, indexing rate and yield. A change that is surely within it is "same".
    )
    resolution_margin: float = 0.03

    def __post_init__(self) -> None:
        for name, margin in ("rate_margin", self.rate_margin), ("resolution_margin", self.resolution_margin):
            if not 0 <= margin < 0.5:
                raise InputError(f"{name} is {margin:g}. Give a fraction below 0.5, such as 0.1 for 10%")
