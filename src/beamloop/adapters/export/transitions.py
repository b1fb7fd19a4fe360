"""Whether one geometry fits all the frames of a transition."""

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import differing
from beamloop.control.epoch_map import EpochMap, geometry_name
from beamloop.model.epochs import Epoch


def geometry_known(epoch: Epoch, known: EpochMap, config: InstrumentConfig) -> bool:
    """It must have the geometry and the distance of the steady epochs on either side, and the readbacks must agree."""
    if epoch.kind == "steady":
        return True
    if epoch.distance_unknown:
        return False
    sides = range(epoch.number - 1, -1, -1), range(epoch.number + 1, len(known.epochs))
    steady = (
        next((known.epochs[n] for n in side if known.epochs[n].kind == "steady"), None) for side in sides
    )
    for other in filter(None, steady):
        if known.geometries.get(geometry_name(other)) != known.geometries.get(geometry_name(epoch)):
            return False
        if "distance_mm" in differing(config, other.setting, epoch.setting):
            return False
    return "distance_mm" in epoch.setting or "distance_mm" not in config.knobs
