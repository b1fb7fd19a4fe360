"""What the API process asks of the child that draws. Only the child imports the kernels."""

from typing import NamedTuple

from beamloop.ledger.queries.messages import Scene
from beamloop.model.live import Picture, ThresholdPreview


class Drawn(NamedTuple):
    newest: Picture | None  # None if it has been drawn before.
    mean: Picture | None
    previews: list[ThresholdPreview]


def draw_in_child(scene: Scene, blobs: dict[int, bytes]) -> Drawn:
    from beamloop.api.live.drawing import draw

    return draw(scene, blobs)
