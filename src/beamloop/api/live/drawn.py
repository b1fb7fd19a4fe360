"""What the child that draws gives back to the API process."""

from typing import NamedTuple

from beamloop.model.live import Picture, ThresholdPreview


class Drawn(NamedTuple):
    newest: Picture | None  # None if it has been drawn before.
    mean: Picture | None
    previews: list[ThresholdPreview]
