"""Integrated crystals, as they pass from the integrator to a merge."""

import struct
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from beamloop.errors import Corrupt
from beamloop.model.records import Table

INTEGRATED = np.dtype(
    [
        ("run", "<u8"),
        ("frame", "<i8"),
        ("lattice", "u1"),  # Its place among the frame's crystals.
        ("tag", "u1"),
        ("basis", "<f4", (3, 3)),  # As the indexer gave it.
        ("resolution_a", "<f4"),  # Likewise.
        ("photon_ev", "<f4"),
        ("width", "<f4"),  # The rms distance of its peaks from the Ewald sphere, in 1/angstrom.
        ("n_reflections", "<u4"),  # Those measured. 0 if its peaks do not fit it.
        ("n_masked", "<u4"),  # Left out for a masked or saturated pixel, or a panel's edge.
        ("n_overlapped", "<u4"),  # Left out for another reflection in the same place.
    ]
)

# In photons, and corrected for nothing. Weak and negative ones are kept, since leaving them out biases a merge.
REFLECTION = np.dtype(
    [
        ("hkl", "<i2", 3),
        ("intensity", "<f4"),
        ("sigma", "<f4"),
        ("offset", "<f4"),  # From the Ewald sphere, in units of the crystal's width at this resolution.
        ("background", "<f4"),  # In each pixel.
        ("fs", "<f4"),
        ("ss", "<f4"),
    ]
)

_VERSION = 1
_HEADER = struct.Struct("<BxxxI")  # Version, crystals.


@dataclass(frozen=True)
class Intensities:
    """Any number of crystals. `reflections` holds those of the first, then those of the second, and so on."""

    crystals: Table  # INTEGRATED.
    reflections: Table  # REFLECTION.

    def __post_init__(self) -> None:
        if self.crystals["n_reflections"].sum() != len(self.reflections):
            raise Corrupt("The crystals' counts of reflections do not add up to the reflections given.")

    @classmethod
    def joined(cls, parts: Iterable["Intensities"]) -> "Intensities":
        every = list(parts)  # As bytes, since numpy copies records field by field.
        return cls(
            np.frombuffer(bytearray().join(part.crystals.tobytes() for part in every), INTEGRATED),
            np.frombuffer(bytearray().join(part.reflections.tobytes() for part in every), REFLECTION),
        )

    @property
    def starts(self) -> npt.NDArray[np.int64]:
        """Where each crystal's reflections begin, and then where the last one's end."""
        return np.concatenate([[0], np.cumsum(self.crystals["n_reflections"], dtype=np.int64)])

    def take(self, places: npt.NDArray[np.integer]) -> "Intensities":
        """The crystals at these places, in this order."""
        sizes = self.crystals["n_reflections"][places].astype(np.int64)
        shifts = np.repeat(self.starts[places] - (np.cumsum(sizes) - sizes), sizes)
        return Intensities(self.crystals.take(places), self.reflections.take(np.arange(len(shifts)) + shifts))

    def to_bytes(self) -> bytes:
        return (
            _HEADER.pack(_VERSION, len(self.crystals)) + self.crystals.tobytes() + self.reflections.tobytes()
        )

    @classmethod
    def from_bytes(cls, *parts: bytes | memoryview) -> "Intensities":
        """The crystals of all these results of `to_bytes`.

        Raises `Corrupt` if a version or a length is wrong. Checksums are the carrier's job.
        """
        cut = [(memoryview(part), _HEADER.size + crystals_in(part) * INTEGRATED.itemsize) for part in parts]
        if any(len(part) < end or (len(part) - end) % REFLECTION.itemsize for part, end in cut):
            raise Corrupt("Stored intensities are damaged: their length is wrong.")
        return cls(
            np.frombuffer(bytearray().join(part[_HEADER.size : end] for part, end in cut), INTEGRATED),
            np.frombuffer(bytearray().join(part[end:] for part, end in cut), REFLECTION),
        )


def crystals_in(encoded: bytes | memoryview) -> int:
    """How many crystals a result of `Intensities.to_bytes` holds. Raises `Corrupt` if its header is wrong."""
    try:
        version, count = _HEADER.unpack_from(encoded)
    except struct.error as error:
        raise Corrupt(f"Stored intensities are damaged: {error}") from None
    if version != _VERSION:
        raise Corrupt(f"These intensities are in format {version}, which this release cannot read.")
    return int(count)


def encoded_size(crystals: Table, reflections: Table) -> Table:
    """The lengths of results of `Intensities.to_bytes` that hold so many crystals and reflections."""
    return np.asarray(_HEADER.size + crystals * INTEGRATED.itemsize + reflections * REFLECTION.itemsize)
