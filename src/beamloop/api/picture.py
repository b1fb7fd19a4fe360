"""A stored hit, assembled by the geometry into one small image with its peaks and predicted spots."""

import io
import math
from typing import Any

import numpy as np
import numpy.typing as npt
from PIL import Image

from beamloop.api.documents import HitPicture
from beamloop.model.insights import LatestHit
from beamloop.model.records import Records, Table
from beamloop.science.cell import has_volume, parse_cell
from beamloop.science.energies import own_energies
from beamloop.science.geometry import Geometry
from beamloop.science.indexing import predict_spots
from beamloop.science.pixels import MASKED, decompress

SIDE_PIXELS = 768  # At most, for the longer side of the image.
MAX_PREDICTED = 3000

_GAP_GREY = 190


class Assembler:
    """Works out once which block of the frame each pixel of the image shows. Panels may lie at any angle."""

    def __init__(self, geometry: Geometry, side_pixels: int = SIDE_PIXELS) -> None:
        self._geometry = geometry
        corners = [
            geometry.xy_mm(
                np.array([panel.columns.start, panel.columns.stop] * 2) - 0.5,
                np.repeat([panel.rows.start, panel.rows.stop], 2) - 0.5,
                number,
            )
            for number, panel in enumerate(geometry.panels)
        ]
        low, high = np.min(corners, axis=(0, 1)), np.max(corners, axis=(0, 1))
        pixel_mm = float(np.linalg.norm(corners[0][1] - corners[0][0])) / len(geometry.panels[0].columns)
        self._block = math.ceil(max(high - low) / pixel_mm / side_pixels - 1e-6)
        step_mm = self._block * pixel_mm
        width, height = np.ceil((high - low) / step_mm - 1e-6).astype(int)
        self.extent_mm = (
            float(low[0]),
            float(low[1]),
            float(low[0] + width * step_mm),
            float(low[1] + height * step_mm),
        )
        self._sources = np.full((2, height, width), -1, np.int32)
        for panel, (origin, along_fs, along_ss, _), outline in zip(
            geometry.panels, corners, corners, strict=True
        ):
            first = np.floor((outline.min(axis=0) - low) / step_mm).astype(int)
            end = np.minimum(np.ceil((outline.max(axis=0) - low) / step_mm).astype(int), (width, height))
            y, x = np.mgrid[first[1] : end[1], first[0] : end[0]]
            centres_mm = low + (np.stack([x, y], axis=-1) + 0.5) * step_mm
            shares = (centres_mm - origin) @ np.linalg.pinv(np.array([along_fs - origin, along_ss - origin]))
            inside = ((shares >= 0) & (shares < 1)).all(axis=-1)
            for axis, (extent, share) in enumerate(
                ((panel.rows, shares[inside, 1]), (panel.columns, shares[inside, 0]))
            ):
                self._sources[axis, y[inside], x[inside]] = (
                    extent.start + share * len(extent)
                ) // self._block

    def image(self, photons: npt.NDArray[np.int32]) -> npt.NDArray[np.int32]:
        """Rows run from the top down. Gaps and masked pixels are `MASKED`."""
        return self.placed(self.blocks(np.maximum, photons))

    def blocks(self, join: np.ufunc, frame: npt.NDArray[Any]) -> npt.NDArray[Any]:
        """The frame with the pixels of each block joined, as by `np.add`."""
        for _ in ("rows", "columns"):
            joined = frame[:: self._block].copy("K")
            for first in range(1, self._block):
                part = frame[first :: self._block]
                join(joined[: len(part)], part, out=joined[: len(part)])
            frame = joined.T
        return frame

    def placed(self, blocks: npt.NDArray[Any]) -> npt.NDArray[Any]:
        """The image of these `blocks`, with `MASKED` in the gaps."""
        rows, columns = self._sources
        return np.where(rows >= 0, blocks[rows, columns], MASKED)[::-1]

    def picture(self, hit: LatestHit, records: Records) -> HitPicture:
        """`records` holds that one frame, with its pixels."""
        photon_ev = float(own_energies(records.rows["photon_ev"], hit.overruled_ev)[0])
        geometry = self._geometry.supplied(hit.distance_mm, None if math.isnan(photon_ev) else photon_ev)
        predicted = [
            place
            for basis, resolution_a in zip(hit.bases, hit.resolutions_a, strict=True)
            if has_volume(basis)
            for place in self._places(
                predict_spots(np.array(basis), parse_cell(hit.cell), geometry, resolution_a)
            )
        ]
        png = _png(self.image(decompress(records.bulk, geometry.shape)))
        peaks = self._places(records.details)
        return HitPicture(
            hit.epoch,
            hit.run,
            hit.frame,
            png,
            self.extent_mm,
            peaks,
            predicted[:MAX_PREDICTED],
            hit.resolutions_a,
        )

    def _places(self, spots: Table) -> list[tuple[float, float]]:
        return [(x, y) for x, y in self._geometry.xy_mm(spots["fs"], spots["ss"]).round(3).tolist()]


def _png(photons: npt.NDArray[np.int32]) -> bytes:
    seen = photons != MASKED
    usual, bright = np.percentile(photons[seen], [20, 99]) if seen.any() else (0, 0)
    darkness = np.clip((photons.astype(np.float32) - usual) / max(2.5 * (bright - usual), 6), 0, 1)
    encoded = io.BytesIO()
    Image.fromarray(np.where(seen, 255 - 255 * darkness, _GAP_GREY).astype(np.uint8)).save(
        encoded, "PNG", compress_level=1
    )
    return encoded.getvalue()
