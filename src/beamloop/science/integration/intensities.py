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
    def from_bytes(cls, data: bytes | memoryview) -> "Intensities":
        """Raises `Corrupt` if the version or a length is wrong. Checksums are the carrier's job."""
        own = bytearray(data)
        try:
            version, count = _HEADER.unpack_from(data)
            if version != _VERSION:
                raise Corrupt(f"These intensities are in format {version}, which this release cannot read.")
            crystals = np.frombuffer(own, INTEGRATED, count, _HEADER.size)
            reflections = np.frombuffer(own, REFLECTION, offset=_HEADER.size + crystals.nbytes)
        except (struct.error, ValueError) as error:
            raise Corrupt(f"Stored intensities are damaged: {error}") from None
        return cls(crystals, reflections)

    @classmethod
    def from_checked_bytes(cls, parts: Iterable[bytes]) -> "Intensities":
        """Many parts joined, each of which `from_bytes` has accepted before."""
        cut = [
            (memoryview(it), _HEADER.size + _HEADER.unpack_from(it)[1] * INTEGRATED.itemsize) for it in parts
        ]
        return cls(
            np.frombuffer(bytearray().join(it[_HEADER.size : at] for it, at in cut), INTEGRATED),
            np.frombuffer(bytearray().join(it[at:] for it, at in cut), REFLECTION),
        )
