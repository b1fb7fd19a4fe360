"""Epochs of releases that checked less, or said less, than today's agent does."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from beamloop.control.old_records.reasons import coded_epoch
from beamloop.control.readable import distance_in, readable_cell, short_values
from beamloop.model.clock_time import FrameTimes
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL
from beamloop.science.energies import knob_energy

UNKNOWN_DISTANCE = "readback: Its `distance_mm` is not a distance, so its frames are part of no verdict."
UNKNOWN_ENERGY = "readback: Its `photon_ev` is not an energy in eV, so its frames are part of no verdict."
UNKNOWN_CELL = "indexer: Its cell cannot be read, so it has none. Give it one with `beamloop reindex --cell`."


def readable_epoch(epoch: Epoch) -> Epoch:
    """One without a distance or energy is a transition, like any other whose setting cannot be confirmed."""
    if (cell := readable_cell(epoch.cell)) != epoch.cell:
        epoch = replace(epoch, cell=cell, warnings=epoch.warnings + (UNKNOWN_CELL,) * (cell == NO_CELL))
    unknown = [UNKNOWN_DISTANCE] * (distance_in(epoch.setting.get("distance_mm", 0.0)) is None)
    if epoch.indexing.energy_from and "photon_ev" in epoch.setting and knob_energy(epoch) is None:
        unknown.append(UNKNOWN_ENERGY)
    if unknown:
        warnings = tuple(dict.fromkeys((*epoch.warnings, *unknown)))
        epoch = replace(epoch, kind="transition", distance_unknown=True, warnings=warnings)
    return replace(coded_epoch(epoch), setting=short_values(epoch.setting))


class _DatedEpoch(msgspec.Struct):
    kind: str
    frame_times: FrameTimes = ()


def steady_dates(stored: Iterable[bytes]) -> list[float]:
    """Release 0.3.0 dated its epochs, but not the openings of the store. A transition may reach back far."""
    epochs = (msgspec.json.decode(text, type=_DatedEpoch) for text in stored)
    return [unix_s for epoch in epochs if epoch.kind == "steady" for _, unix_s in epoch.frame_times]
