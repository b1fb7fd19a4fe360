"""What an epoch's frames were reduced with. Geometries and files are named by their content."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import xxhash


def content_name(content: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(content)


class Veto(NamedTuple):
    """Thresholds that need not suit each other, since each may come from another setting."""

    min_peaks: int
    false_peaks: float
    lone_pixels: bool


def loosest(vetoes: Iterable[Veto]) -> Veto:
    """It takes for a hit whatever any of them would."""
    min_peaks, false_peaks, lone_pixels = zip(*vetoes, strict=True)
    return Veto(min(min_peaks), max(false_peaks), any(lone_pixels))


class Setup(msgspec.Struct, frozen=True):
    """The geometry, thresholds, mask and calibration that the edge nodes really loaded."""

    geometry: str  # The epoch map has the text under this name.
    min_peaks: int
    false_peaks: float
    lone_pixels: bool
    # From "mask.npy", "calibration.npz" and "saturation.npy", as far as they are used, to the name of the content.
    # The epoch map has the batches of the two-copy log that hold each.
    files: dict[str, str] = {}

    @property
    def files_key(self) -> tuple[str, frozenset[tuple[str, str]]]:
        """Equal for setups that differ at most in their thresholds."""
        return self.geometry, frozenset(self.files.items())

    @property
    def veto(self) -> Veto:
        return Veto(self.min_peaks, self.false_peaks, self.lone_pixels)
