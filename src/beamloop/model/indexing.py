"""Indexing versions: which indexer, geometry and cell an epoch's hits are indexed with.

An epoch opens under version 0, and each time that it is indexed again it gets the next. Every outcome carries the
version that made it, and only the outcomes of one version are ever counted together.
"""

from typing import Annotated, Literal

import msgspec

NO_CELL = "none"  # In place of the text of a cell file: the cell is not known yet.
MOST_STRETCHES = 200

# Which photon energy counts for a frame that has one of its own. A knob `photon_ev` replaces the geometry's.
EnergySource = Literal["frames", "geometry"]

_Number = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class Indexer(msgspec.Struct, frozen=True, omit_defaults=True):
    """As under `[indexing]`. No name: a release before 0.3 opened the epoch, and no later agent has run."""

    name: str = ""
    options: tuple[str, ...] = ()

    def __str__(self) -> str:
        return " ".join((self.name, *self.options))


class Indexing(msgspec.Struct, frozen=True, omit_defaults=True):
    """One version of one epoch. The cell stands beside it."""

    version: int = 0
    indexer: Indexer = Indexer()
    geometry: str = ""  # The name of a corrected geometry. Empty: the one that the frames were reduced with.
    # Names where the panels lie. Geometries that share it differ only by moves: of the distance, or the photon energy.
    layout: str = ""
    # Only without `energy_from`: the sender's photon energy that a correction has replaced by the geometry's, or 0.
    replaced_ev: float = 0.0
    energy_from: EnergySource | None = None  # None: it was stored by 0.4.0 or earlier, whose rule applies.


class Reindex(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A correction of the geometry or the cell. With neither, earlier epochs get those that are in force now."""

    geometry: str | None = None
    """The text of a geometry file."""
    cell: str | None = None
    """The text of a cell file."""
    epochs: tuple[Annotated[int, msgspec.Meta(ge=-(2**62), le=2**62)], ...] | None = None
    """The epochs to index again. By default, all that have the same fault."""
    shift_mm: tuple[float, float, float] | None = None
    """In place of `geometry`: how far to move every panel of the current epoch, along x, y and the beam."""
    basis: str = ""
    """The `basis` of the advice that offered this. The command is rejected unless the current epoch has the same."""
    stretches: Annotated[tuple[tuple[_Number, _Number], ...], msgspec.Meta(max_length=MOST_STRETCHES)] = ()
    """For an offer that reaches beyond its 1,000 `epochs`: the first and the last of each stretch of older epochs."""
    energy_from: EnergySource | None = None
    """Whether a frame's own photon energy counts, or the geometry's. It is required if `geometry` changes the energy.
    """


class Revision(msgspec.Struct, frozen=True):
    """The next version of some closed epochs, as the epoch map stores it."""

    epochs: tuple[int, ...]
    indexing: Indexing
    cell: str
    # If the command gave them this cell: the epoch that it ended. Release 0.5.0 did not say.
    cell_given_in: int | msgspec.UnsetType = msgspec.UNSET
