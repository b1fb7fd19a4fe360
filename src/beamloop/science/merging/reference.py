"""What every crystal of one merge is labelled and scaled against."""

from functools import cached_property
from typing import Annotated

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from beamloop.errors import Corrupt
from beamloop.model.quality import Ambiguity
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.completeness.reflections import Symmetry, symmetry_of
from beamloop.science.merging.scaling import Curves
from beamloop.science.merging.unique import Uniques


class Reference(msgspec.Struct, frozen=True, dict=True):
    """`reference_from` makes one. It can be a field of a message, and is sent rather than worked out twice."""

    cell_text: str
    space_group: str  # Empty: the lowest symmetry that the lattice can have.
    seed_crystals: int
    ambiguity: Ambiguity
    symmetry_holds: bool  # False if the intensities have less symmetry than is merged, or seem to have more.
    symmetry_advice: str
    # As in `Curves`.
    polarisation: float
    resolution_a: float
    limit_a: float
    log_means: Annotated[tuple[float, ...], msgspec.Meta(min_length=2)]
    spread: float
    growth: float
    tail: float
    error: float
    intensities: bytes  # As `expected`.
    # The medians of the seed's crystals. The cell has the symmetry of its lattice.
    measured_cell: tuple[float, ...]
    wavelength_a: float

    @cached_property
    def digest(self) -> int:
        """Merges can be combined only if they agree in this."""
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(self))

    @cached_property
    def cell(self) -> Cell:
        return parse_cell(self.cell_text)

    @cached_property
    def symmetry(self) -> Symmetry:
        return symmetry_of(self.cell, self.space_group)

    @cached_property
    def uniques(self) -> Uniques:
        return Uniques(self.cell, self.symmetry, self.limit_a)

    @cached_property
    def curves(self) -> Curves:
        logs = np.array(self.log_means)
        return Curves(
            self.polarisation,
            self.resolution_a,
            self.limit_a,
            logs,
            self.spread,
            self.growth,
            self.tail,
            self.error,
        )

    @cached_property
    def expected(self) -> npt.NDArray[np.float32]:
        """(2, unique reflections): each half's relative intensities, drawn towards 1 where the seed says little."""
        if len(self.intensities) != 8 * len(self.uniques):
            raise Corrupt("A reference's intensities do not fit its cell and resolution.")
        return np.frombuffer(self.intensities, "<f4").reshape(2, -1).copy()
