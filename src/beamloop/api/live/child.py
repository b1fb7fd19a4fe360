"""What the API process asks of the child that draws. Only the child imports the kernels."""

from beamloop.api.live.drawn import Drawn
from beamloop.ledger.queries.messages import Scene


def draw_in_child(scene: Scene, blobs: dict[int, bytes]) -> Drawn:
    from beamloop.api.live.drawing import draw

    return draw(scene, blobs)
