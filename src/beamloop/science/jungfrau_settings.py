"""The gain mode and storage cell that a JUNGFRAU module records with each frame, and which calibrations fit them."""

from typing import Any

from beamloop.science.calibration import Calibration

MODE_NAMES = {False: "normal", True: "high"}
LEAST_HIGH_GAIN = 70.0  # ADU/keV, half-way between the usual G0 and HG0.
HIGH_GAIN_BIT, FORCED_STAGE_BITS = 1, 0b11 << 12
FIXED_STAGE_BITS, _CHIP_BITS = 0b11 << 1, 0b111 << 5
CELL_SHIFT, _DEFAULT_CELL = 8, 15
SETTING_BITS = HIGH_GAIN_BIT | FIXED_STAGE_BITS | _CHIP_BITS | 0xF << CELL_SHIFT | FORCED_STAGE_BITS


def cell_of(settings: Any) -> Any:
    """The storage cell, of one module's settings or of an array of them. It is the frame's `slot`."""
    return settings >> CELL_SHIFT & 0xF


def misfit(settings: int, calibration: Calibration | None) -> str:
    """Why this calibration would give wrong photons for a module that records these settings. Empty if it fits.

    One that names no storage cell is for the default one. Chips after 1.0 take no bursts, so any cell will do there.
    """
    if calibration is None or calibration.stages != 3:
        return "They are raw values of three gain stages, and need a calibration from `beamloop calibrate --gain`."
    if settings & (FIXED_STAGE_BITS | FORCED_STAGE_BITS):
        return "They were taken in a forced or fixed gain stage, as darks are. Set gainmode dynamic."
    if (high_gain := bool(settings & HIGH_GAIN_BIT)) != (calibration.usual_gain > LEAST_HIGH_GAIN):
        return (
            f"They are in {MODE_NAMES[high_gain]} gain mode, but the calibration's gains are those of "
            f"{MODE_NAMES[not high_gain]} gain mode. Calibrate with the darks and maps of this mode."
        )
    cell, own = cell_of(settings), calibration.storage_cell
    if calibration.slots:
        return calibration.lack_of([cell])
    if own is None:
        own = cell if settings & _CHIP_BITS else _DEFAULT_CELL
    if cell != own:
        return (
            f"They are not from storage cell {own}, whose pedestals the calibration holds. Each cell has its own. "
            "Calibrate with darks of all the cells in use."
        )
    return ""
