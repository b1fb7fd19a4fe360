"""What every reader of the epoch map can read. Pure.

The map is kept for good, so a value that ends its readers would end them at every start. The agent checks each value
where it enters. Release 0.3.0 did not, so an epoch is also checked as it is read, and what it lacks is called unknown.
"""

from functools import lru_cache

from msgspec.structs import replace

from beamloop.control.old_reasons import coded_epoch
from beamloop.errors import InputError
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL
from beamloop.model.setups import content_name
from beamloop.science.cell import parse_cell
from beamloop.science.energies import knob_energy

GEOMETRY_KNOBS = frozenset({"distance_mm", "photon_ev"})  # They replace the geometry's values.
MAX_CELL_BYTES = 8192
MAX_NAME_CHARS = 512  # Of a gateway's readback, stamp or series id.
MAX_FRAME_AGE_S = 365 * 86400.0
MAX_DISTANCE_MM = 1e6
RUN_LIMIT = 1 << 31  # No lane sends frames under a run from here on.
HIGHEST_OWN_RUN = RUN_LIMIT - (1 << 24)  # That a counter may list. Later runs need room above it.

UNKNOWN_DISTANCE = "readback: Its `distance_mm` is not a distance, so its frames are part of no verdict."
UNKNOWN_ENERGY = "readback: Its `photon_ev` is not an energy in eV, so its frames are part of no verdict."
UNKNOWN_CELL = "indexer: Its cell cannot be read, so it has none. Give it one with `beamloop reindex --cell`."


def distance_in(value: float | str) -> float | None:
    """None if it is no distance in millimetres."""
    try:
        return float(value) if abs(float(value)) <= MAX_DISTANCE_MM else None
    except ValueError:
        return None


@lru_cache(maxsize=64)
def storable_cell(text: str) -> str:
    """What an epoch keeps of this cell file: all, if it is short. Raises `InputError` if any reader would fail."""
    stored = parse_cell(text).text()
    if len(stored.encode(errors="replace")) > MAX_CELL_BYTES:
        raise InputError("The name of the cell's space group is too long.")
    parse_cell(stored, "the cell, rounded to eight digits as it would be stored")
    return stored if len(text) > MAX_CELL_BYTES else text


def readable_cell(text: str) -> str:
    """For one that has been stored. `NO_CELL` if it cannot be read."""
    if text in ("", NO_CELL):
        return text
    try:
        return storable_cell(text)
    except InputError:
        return NO_CELL


def shortened(text: str) -> str:
    """A name of bounded length that begins like `text`, and differs from that of any other."""
    if len(text) <= MAX_NAME_CHARS:
        return text
    return text[: MAX_NAME_CHARS // 2] + content_name(text.encode())


def short_values(values: dict[str, float | str]) -> dict[str, float | str]:
    return {name: shortened(it) if isinstance(it, str) else it for name, it in values.items()}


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
