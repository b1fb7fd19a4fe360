"""What turns a detector's words into photons: photons = (word - pedestal) / (gain x photon energy in keV)."""

import io
import zipfile
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.science.reduction.shared_tables import shared

VERSION = 1  # Of the file. One that has none is of version 1.
BURST_VERSION = 2  # Of a file with constants for each storage cell.
_SLOTS = range(2**16)


class Calibration:
    """`pedestal` in ADU and `gain` in ADU/keV, each (stages, rows, columns) for one or three gain stages.

    A pixel whose constants are not finite, or whose gain is zero, is masked in that stage. With `per_photon`, a photon
    gives the same ADU whatever a frame's own energy, as in scaled counts.
    """

    storage_cell: int | None = None  # JUNGFRAU only: the one whose pedestals these are, if that is known.
    slots: tuple[
        int, ...
    ] = ()  # Those that have constants of their own. Without any, the slot does not matter.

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

    def lack_of(self, slots: Iterable[int]) -> str:
        """Why frames in these slots cannot be calibrated. Empty if they can."""
        if not self.slots or not (lacking := sorted(set(slots).difference(self.slots))):
            return ""
        return (
            f"They are from storage cell {lacking[0]}, for which the calibration has no constants. "
            "Calibrate with darks of all the cells in use."
        )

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
        _drop_gain_bits(self.pedestal)


class BurstCalibration(Calibration):
    """For a detector that keeps each frame of a burst in another storage cell. A frame's `slot` names its cell.

    `pedestals` is (cells, stages, rows, columns). `gains` is like it, or (stages, rows, columns) if the cells share
    theirs. `slots` has the number of each cell, by default from 0 on. A pixel may be masked in some cells alone.

    The attributes `pedestal` and `gain` have the shape of one cell's, and are finite wherever any cell's are.
    """

    def __init__(
        self,
        pedestals: npt.ArrayLike,
        gains: npt.ArrayLike,
        photon_energy_ev: float,
        slots: Iterable[int] | None = None,
        per_photon: bool = False,
    ) -> None:
        pedestals = np.array(pedestals, np.float32, order="C")
        gains = np.array(gains, np.float32, ndmin=4, order="C")
        if pedestals.ndim != 4 or not len(pedestals) or len(gains) not in (1, len(pedestals)):
            raise InputError(
                f"The pedestals have shape {pedestals.shape} and the gains {gains.shape}. Give the pedestals as "
                "(cells, stages, rows, columns), and the gains likewise or as (stages, rows, columns)."
            )
        self.slots = tuple(range(len(pedestals)) if slots is None else map(int, slots))
        if not (len(self.slots) == len(set(self.slots)) == len(pedestals) and set(self.slots) <= set(_SLOTS)):
            raise InputError(
                f"Give each of the {len(pedestals)} cells a slot of its own, from 0 to {_SLOTS[-1]}."
            )
        for pedestal in pedestals:
            pedestal[np.isinf(pedestal)] = np.nan
            if len(pedestal) == 3:
                _drop_gain_bits(pedestal)
        super().__init__(np.fmax.reduce(pedestals), _typical(gains), photon_energy_ev, per_photon)
        # They can take gigabytes, so the processes of a machine keep one copy.
        self.pedestals, self.gains = shared(pedestals), shared(gains)

    def write(self, file: BinaryIO) -> None:
        np.savez(
            file,
            version=BURST_VERSION,
            pedestal=self.pedestals,
            gain=self.gains,
            slots=self.slots,
            photon_energy_ev=self.photon_energy_ev,
            per_photon=self.per_photon,
        )


def _typical(gains: npt.NDArray[np.float32]) -> npt.NDArray[np.float32]:
    """For each pixel and stage, the first of its cells' gains that is finite and not zero."""
    typical: npt.NDArray[np.float32] = gains[0].copy()
    for gain in gains[1:]:
        np.copyto(typical, gain, where=~np.isfinite(typical) | (typical == 0))
    return typical


def _drop_gain_bits(pedestal: npt.NDArray[np.float32]) -> None:
    """Some programs average whole words. No 14-bit value reaches 0x4000, so the two kinds cannot be confused."""
    for pedestal_of_stage, gain_bits in zip(pedestal[1:], (0x4000, 0xC000), strict=True):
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
            if version in (VERSION, BURST_VERSION):
                pedestal, gain, photon_ev = file["pedestal"], file["gain"], file["photon_energy_ev"].item()
                per_photon = bool(file.get("per_photon", False))
                if version == BURST_VERSION:
                    return BurstCalibration(pedestal, gain, photon_ev, file["slots"].ravel(), per_photon)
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
        f"The calibration {path} has format version {version!r}, but this release reads none after {BURST_VERSION}. "
        "Upgrade beamloop, or make the file again with this release's `beamloop calibrate`."
    )
