"""What a shot's values may be called. The cluster file is read without numpy, so this stands apart from `values`."""

import re
from typing import Annotated, Final, Literal

import msgspec

from beamloop.errors import InputError

ValueType = Literal["int", "float"]
WholeNumber = Annotated[int, msgspec.Meta(ge=1 - (1 << 63), le=(1 << 63) - 1)]

MAX_VALUES = 32
PULSE_ID: Final = (
    "pulse_id"  # Values that come later may be joined by this one, in place of the frame number.
)

# The other columns of a table of frames, and the other fields of an exported hit.
_TAKEN_NAMES = (
    "run frame epoch time_s monitor photon_ev slot lane flags reduction n_peaks n_found n_hot n_dark_modules signal "
    "background solvent offset tag sent_tag counted_at_ev beam hit usable refined indexed n_crystals resolution_a "
    "transition"
)
_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,31}")


def require_name(name: object) -> None:
    """Raises `InputError` unless a value may have this name."""
    if not (isinstance(name, str) and _NAME.fullmatch(name)):
        raise InputError(
            f"{name!r} cannot name a value. Use up to 32 of A-Z, a-z, 0-9 and _, and begin with a letter."
        )
    if name in _TAKEN_NAMES.split():
        raise InputError(f"{name!r} cannot name a value, since every frame has a field of that name.")
