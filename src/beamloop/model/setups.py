"""What an epoch's frames were reduced with. Geometries and files are named by their content."""

import msgspec
import xxhash


def content_name(content: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(content)


class Setup(msgspec.Struct, frozen=True):
    """The geometry, thresholds, mask and calibration that the edge nodes really loaded."""

    geometry: str  # The epoch map has the text under this name.
    min_peaks: int
    false_peaks: float
    lone_pixels: bool
    # From "mask.npy", "calibration.npz" and "saturation.npy", as far as they are used, to the name of the content.
    # The epoch map has the batches of the two-copy log that hold each.
    files: dict[str, str] = {}
