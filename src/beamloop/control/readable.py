"""What every reader of the epoch map can read. Pure.

The map is kept for good, so a value that ends its readers would end them at every start. The agent checks each value
where it enters. Release 0.3.0 did not: see `old_records`.
"""

from functools import lru_cache

from beamloop.errors import InputError
from beamloop.model.indexing import NO_CELL
from beamloop.model.setups import content_name
from beamloop.science.cell import parse_cell
from beamloop.science.completeness.reflections import symmetry_of

GEOMETRY_KNOBS = frozenset({"distance_mm", "photon_ev"})  # They replace the geometry's values.
MAX_CELL_BYTES = 8192
MAX_NAME_CHARS = 512  # Of a gateway's readback, stamp or series id.
MAX_FRAME_AGE_S = 365 * 86400.0
MAX_DISTANCE_MM = 1e6
RUN_LIMIT = 1 << 31  # No lane sends frames under a run from here on.
HIGHEST_OWN_RUN = RUN_LIMIT - (1 << 24)  # That a counter may list. Later runs need room above it.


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


def given_cell(text: str) -> str:
    """`storable_cell` for one that is given now. Only this checks the space group, since 0.7.0 stored any."""
    symmetry_of(parse_cell(stored := storable_cell(text)))
    return stored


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
