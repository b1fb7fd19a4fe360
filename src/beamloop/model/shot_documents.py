"""What the API takes and gives about single shots: values that come later, tables of frames, and maps."""

from typing import Annotated, Literal

import msgspec

from beamloop.model.value_names import WholeNumber

MOST_KEYS_SHOWN = 2400  # In a `ValuesCall`.
MOST_PARTS = 1 << 16  # The requests of one turn.
LACKS_NEWEST = "The newest saved frames have no epoch yet, and are left out."

_Run = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
_Frames = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]


class ValuesCall(msgspec.Struct, frozen=True):
    """The shots that values are about to be given for. Of more than 2,400 keys, give 2,400 that are evenly spread."""

    by: Literal["frame", "pulse_id"]
    keys: list[WholeNumber]
    run: _Run | None = None


class Moment(msgspec.Struct, frozen=True, array_like=True):
    """How far a run had come when values were given by pulse id. It tells the shots that share an id apart."""

    run: _Run
    frame: _Frames  # Its newest with an id.
    reach_frames: _Frames  # A repeated id names no frame that is further ahead. With 0, no id names any.
    is_recent: bool  # Nor for any that is further back.
    # Set if the ids were due just then. They name no shot before this frame, and none far into a later run.
    due_from_frame: _Frames | None = None
    # Saved frames had reached all of the ids, so they name no shot of a later run.
    have_passed: bool = False


class Turn(msgspec.Struct, frozen=True, array_like=True):
    """A call's place in the order of corrections. Pass it on as it is, as the query's `turn` of `POST /values`."""

    number: Annotated[int, msgspec.Meta(gt=0, lt=(1 << 63) // MOST_PARTS)]
    run: _Run | None
    moment: Moment | None


class LaterValues(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each list of `values` has a number, or null, for each of the `keys`."""

    by: Literal["frame", "pulse_id"]
    keys: list[WholeNumber]
    values: dict[str, list[WholeNumber | float | None]]
    run: _Run | None = None  # Frame numbers need it.


class ValuesSaved(msgspec.Struct, frozen=True):
    keys: int
    unclear: int = 0  # Pulse ids that may name several shots. No shot gets their values.


class FramePiece(msgspec.Struct, frozen=True):
    """Some rows of a table of frames, all of one epoch. Each is sent as MessagePack, after its length in 4 bytes."""

    epoch: int
    run: int
    tags: tuple[str, ...]  # The names of the numbers in the column `tag`.
    columns: dict[str, tuple[str, bytes]]  # NumPy's name for each one's type, and its elements.
    silent: tuple[
        str, ...
    ] = ()  # Edge nodes that did not answer. It lacks any frames and values that only they hold.
    lacks_newest: bool = False  # The table leaves out saved frames that have no epoch yet.


class TableEnd(msgspec.Struct, frozen=True):
    """Sent in place of a `FramePiece` if a table cannot be finished. The pieces before it are not the whole table."""

    error: str = ""


class Axis(msgspec.Struct, frozen=True):
    name: str
    centres: list[float]
    edges: list[float]  # One more. A bin includes its lower edge, and the last its upper one too.


class ShotMap(msgspec.Struct, frozen=True):
    """Counts over the bins of one or two values. Each list has a cell for each bin, and the first axis runs fastest."""

    first_epoch: int
    last_epoch: int
    axes: list[Axis]
    frames: list[int]  # With beam.
    hits: list[int]
    refined: list[int]  # Hits that the indexer has answered for.
    indexed: list[int]
    hit_rate: list[float | None]
    # The hit rate times the indexed share of the refined hits. Null while a cell has hits and none is refined.
    yield_: list[float | None] = msgspec.field(name="yield")
    captured: int  # The frames that the map is about.
    saved: int  # Those of them that have been read.
    without_values: int  # Saved frames that lack a value, and so lie in no cell.
    outside: int  # Saved frames whose values lie beyond the bins.
    age_s: float | None  # Since the stretch that was read longest ago. Null while some has not been read.
    coverage: str  # The same in words.
    silent: tuple[str, ...] = ()  # As in a `FramePiece`.
    lacks_newest: bool = False  # Likewise.
