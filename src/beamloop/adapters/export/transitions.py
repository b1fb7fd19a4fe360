"""Whether one geometry fits all the frames of a transition."""

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.evidence import differing
from beamloop.control.epoch_map import EpochMap, geometry_name
from beamloop.control.readable import GEOMETRY_KNOBS
from beamloop.model.epochs import Epoch


def geometry_known(epoch: Epoch, known: EpochMap, config: InstrumentConfig) -> bool:
    """Whether the epoch's geometry is known.

    A transition must have the geometry, distance and energy of the steady epochs around it, and readbacks must agree.
    """
    if epoch.kind == "steady":
        return True
    if epoch.distance_unknown:
        return False
    knobs = GEOMETRY_KNOBS if epoch.indexing.energy_from else GEOMETRY_KNOBS - {"photon_ev"}
    sides = range(epoch.number - 1, -1, -1), range(epoch.number + 1, len(known.epochs))
    steady = (
        next((known.epochs[n] for n in side if known.epochs[n].kind == "steady"), None) for side in sides
    )
    others = list(
        filter(None, steady)
    )  # They, and not the cluster file, show whether the distance was a knob.
    for other in others:
        # A correction may have reached one of them and not yet the other, and moves nothing.
        ours, theirs = (known.geometries.get(geometry_name(it.at_version(0))) for it in (epoch, other))
        if ours != theirs or knobs.intersection(differing(config, other.setting, epoch.setting)):
            return False
    return bool(others) or knobs.intersection(config.knobs).issubset(epoch.setting)
