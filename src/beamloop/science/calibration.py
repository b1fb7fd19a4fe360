"""What turns a detector's words into photons: photons = (word - pedestal) / (gain x photon energy in keV)."""

import io
import zipfile
from functools import cached_property
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError

VERSION = 1  # Of the file. One that has none is of version 1.


class Calibration:
    """`pedestal` in ADU and `gain` in ADU/keV, each (stages, rows, columns) for one or three gain stages.

    A pixel whose constants are not finite, or whose gain is zero, is masked in that stage. With `per_photon`, a photon
    gives the same ADU whatever a frame's own energy, as in scaled counts.
    """

    storage_cell: int | None = None  # JUNGFRAU only: the one whose pedestals these are, if that is known.

    def __init__(
        self, pedestal: npt.ArrayLike, gain: npt.ArrayLike, photon_energy_ev: float, per_photon: bool = False
    ) -> None:
        self.per_photon = per_photon
        self.pedestal = np.array(pedestal, np.float32, ndmin=3, order="C")
        self.gain = np.array(gain, np.float32, ndmin=3, order="C")
        self.photon_energy_ev = float(photon_energy_ev)
        if self.pedestal.ndim != 3 or self.stages not in (1, 3) or self.gain.shape != self.pedestal.shape:
            raise InputError(
                f"The pedestal has shape {self.pedestal.shape} and the gain {self.gain.shape}. "
                "Give both as (1, rows, columns), or as (3, rows, columns) for three gain stages."
            )
        if not 100 <= self.photon_energy_ev < np.inf:
            raise InputError(f"The photon energy is {photon_energy_ev}. Give it in eV, such as 12400.")

    @property
    def stages(self) -> int:
        return len(self.pedestal)

    @cached_property
    def usual_gain(self) -> float:
        """About the median of the first stage, in ADU/keV."""
        gains = abs(self.gain[0].ravel()[::97])
        return float(np.median(gains[gains > 0]))

    def photons_per_adu(self, photon_ev: float | None = None) -> npt.NDArray[np.float32]:
        """For photons of this energy, or else of its own. NaN where a pixel cannot be calibrated."""
        photon_ev = None if self.per_photon else photon_ev
        with np.errstate(divide="ignore", over="ignore"):
            scale = np.float32(1000 / (photon_ev or self.photon_energy_ev)) / self.gain
        scale[~(np.isfinite(scale) & np.isfinite(self.pedestal) & np.isfinite(self.gain))] = np.nan
        return scale

    def save(self, path: str | Path) -> None:
        with Path(path).open("wb") as file:
            self.write(file)

    def write(self, file: BinaryIO) -> None:
        cell: dict[str, Any] = {} if self.storage_cell is None else {"storage_cell": self.storage_cell}
        np.savez(
            file,
            version=VERSION,
            pedestal=self.pedestal,
            gain=self.gain,
            photon_energy_ev=self.photon_energy_ev,
            per_photon=self.per_photon,
            **cell,
        )


class Jungfrau(Calibration):
    """JUNGFRAU's three stages, G0 to G2. Pedestals are of the 14-bit value, without the gain bits."""

    def __init__(
        self,
        pedestal: npt.ArrayLike,
        gain: npt.ArrayLike,
        photon_energy_ev: float,
        storage_cell: int | None = None,
        per_photon: bool = False,
    ) -> None:
        super().__init__(pedestal, gain, photon_energy_ev, per_photon)
        if storage_cell is not None:
            self.storage_cell = storage_cell
        if self.stages != 3:
            raise InputError("JUNGFRAU has three gain stages. Give pedestal and gain as (3, rows, columns).")
        # Some programs average whole words. No 14-bit value reaches 0x4000, so the two kinds cannot be confused.
        for pedestal_of_stage, gain_bits in zip(self.pedestal[1:], (0x4000, 0xC000), strict=True):
            if np.mean(pedestal_of_stage >= gain_bits) > 0.5:
                pedestal_of_stage -= gain_bits


def read_calibration(path: str | Path, content: bytes | None = None) -> Calibration:
    """Read an .npz that holds `pedestal`, `gain` and `photon_energy_ev`. With `content`, `path` only names it."""
    try:
        with (
            Path(path).open("rb") if content is None else io.BytesIO(content) as source,
            np.lib.npyio.NpzFile(source) as file,
        ):
            version = file["version"].item() if "version" in file else 1
            if version == VERSION:
                pedestal, gain, photon_ev = file["pedestal"], file["gain"], file["photon_energy_ev"].item()
                per_photon = bool(file.get("per_photon", False))
                if pedestal.ndim == 3 and len(pedestal) == 3:
                    cell = int(file["storage_cell"].item()) if "storage_cell" in file else None
                    return Jungfrau(pedestal, gain, photon_ev, cell, per_photon)
                return Calibration(pedestal, gain, photon_ev, per_photon)
    except (OSError, ValueError, KeyError, zipfile.BadZipFile) as error:
        raise InputError(
            f"Cannot use the calibration {path}: {error} "
            "(it must be an .npz that holds `pedestal`, `gain` and `photon_energy_ev`)."
        ) from None
    raise InputError(
        f"The calibration {path} has format version {version!r}, but this release reads only version {VERSION}. "
        "Upgrade beamloop, or make the file again with this release's `beamloop calibrate`."
    )
