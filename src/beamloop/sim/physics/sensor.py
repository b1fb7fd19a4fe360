"""The detector's pixels: their pedestals, gains and faults, and how photons become raw words.

Calibrating a word with `Sensor.pedestal` and `Sensor.gain` gives back its photons, but for read noise and rounding.
"""

from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt
from scipy.ndimage import binary_dilation
from scipy.special import ndtri

from beamloop.science.compile.jit import kernel
from beamloop.science.geometry import EV_ANGSTROM, tiled_geometry
from beamloop.sim.physics.chance import Chance
from beamloop.sim.scenario import Scenario

Image: TypeAlias = npt.NDArray[Any]

# A JUNGFRAU's three stages: gain relative to the first, the pedestals of the later two, and the bits that name each.
STAGE_GAINS = (1.0, -1.439 / 41.0, -0.1145 / 41.0)
LATER_PEDESTAL_ADU = 14500.0
STAGE_CODES = (0x0000, 0x4000, 0xC000)
FIRST_STAGE_PHOTONS = 25.0
_ADC_MAX = 0x3FFF
# Twelve random bits index a unit normal draw.
NORMAL = ndtri((np.arange(1 << 12) + 0.5) / (1 << 12)).astype(np.float32)


class Sensor:
    def __init__(self, scenario: Scenario) -> None:
        self.detector = detector = scenario.detector
        self.shape, self.dtype = detector.shape, np.dtype(detector.dtype)
        self.photon_ev = EV_ANGSTROM / detector.wavelength_a
        self.geometry = tiled_geometry(
            self.shape, detector.pixel_mm, scenario.instrument.distance_mm, self.photon_ev, detector.modules
        )
        random = Chance(scenario.seed).generator("sensor")
        stages = detector.gain_stages
        pedestal, gain = random.standard_normal((2, stages, *self.shape), np.float32)
        means = np.array([detector.pedestal_adu[0], LATER_PEDESTAL_ADU, LATER_PEDESTAL_ADU], np.float32)
        self.pedestal: Image = means[:stages, None, None] + detector.pedestal_adu[1] * pedestal
        relative = np.array(STAGE_GAINS, np.float32)[:stages, None, None] * (
            1 + detector.gain_spread * gain.clip(-4, 4)
        )
        self._adu_per_photon = detector.adu_per_photon * relative
        self.gain: Image = self._adu_per_photon / np.float32(self.photon_ev / 1000)  # ADU per keV.
        self.mask: Image = random.random(self.shape, np.float32) < detector.masked_frac
        self._masked = np.flatnonzero(self.mask)
        # The largest two words mean "invalid" to a reader, so real counts stay below them.
        self._top = float(_ADC_MAX - 1 if stages == 3 else min(np.iinfo(self.dtype).max, 1 << 24) - 2)
        self._junk = (random.integers(0, 2, len(self._masked)) * self._top / 2).astype(self.dtype)
        self.hot = random.choice(
            self.mask.size, min(detector.unmasked_hot_pixels, self.mask.size), replace=False
        )
        self.hot_photons = random.integers(40, 200, len(self.hot))

    @property
    def counts_photons(self) -> bool:
        """If so, its frames need no calibration."""
        detector = self.detector
        return (detector.adu_per_photon, *detector.pedestal_adu, detector.gain_spread) == (1, 0, 0, 0)

    @property
    def invalid_word(self) -> int:
        return -1 if self.dtype.kind == "i" else int(np.iinfo(self.dtype).max)

    def module(self, number: int) -> tuple[slice, slice]:
        return self.geometry.panels[number].area

    def unfit_for_spots(self, hot: Image) -> Image:
        """Where a spot could not be told for sure: near these hot pixels, bad ones, a module's edge or the beam."""
        unfit = np.ones(self.shape, bool)
        for panel in self.geometry.panels:
            unfit[panel.area][2:-2, 2:-2] = False
        unfit |= self.geometry.radius_mm() < 8 * self.detector.pixel_mm
        lit = np.zeros(self.shape, bool)
        lit.flat[hot] = lit.flat[self.hot] = True
        return np.asarray(
            unfit | binary_dilation(lit, iterations=4) | binary_dilation(self.mask, iterations=2)
        )

    def digitise(self, photons: Image, random: np.random.Generator) -> Image:
        words = np.empty(self.shape, self.dtype)
        draws = random.integers(0, 1 << 16, words.size, np.uint16)
        noise = NORMAL * np.float32(self.detector.read_noise_adu)
        _digitise(words.ravel(), photons.ravel(), draws, noise, *self.response())
        words.ravel()[self._masked] = self._junk
        return words

    def deposit(self, words: Image, pixels: Image, photons: Image) -> None:
        """Add photons to these flat pixel numbers of a finished frame."""
        deposit(words.ravel(), pixels, photons, *self.response())

    def shift_pedestal(self, words: Image, adu: float, module: int | None = None) -> None:
        """Of one module, or of all. Only the most sensitive stage drifts."""
        area = (slice(None), slice(None)) if module is None else self.module(module)
        rows, columns = (span.indices(size)[:2] for span, size in zip(area, self.shape, strict=True))
        step, word = round(min(max(adu, -self._top), self._top)), self.dtype.type
        _shift(
            words, rows, columns, step, word(max(-step, 0)), word(self._top - max(step, 0)), word(self._top)
        )

    def response(self) -> tuple[Image, Image, float]:
        """What the kernels need: pedestals and ADU a photon by stage and flat pixel, and the highest count."""
        stages = len(self.pedestal)
        return self.pedestal.reshape(stages, -1), self._adu_per_photon.reshape(stages, -1), self._top


@kernel(inline="always")
def _word(photons: float, noise: float, pixel: int, pedestal: Image, gain: Image, top: float) -> int:
    stage = 0
    adc = pedestal[0, pixel] + photons * gain[0, pixel]
    if len(pedestal) == 3 and (photons > FIRST_STAGE_PHOTONS or adc > top):
        stage = 1 if pedestal[1, pixel] + photons * gain[1, pixel] > 0.1 * top else 2
        adc = pedestal[stage, pixel] + photons * gain[stage, pixel]
    # The words 0x4000 and 0xC000 are error codes, so the later stages stop at 1.
    return STAGE_CODES[stage] + int(min(max(adc + noise * (stage == 0), min(stage, 1)), top) + 0.5)


@kernel()
def _digitise(
    words: Image, photons: Image, draws: Image, noise: Image, pedestal: Image, gain: Image, top: float
) -> None:
    for pixel in range(len(words)):
        words[pixel] = _word(photons[pixel], noise[draws[pixel] >> 4], pixel, pedestal, gain, top)


@kernel()
def deposit(words: Image, pixels: Image, photons: Image, pedestal: Image, gain: Image, top: float) -> None:
    for entry, pixel in enumerate(pixels):
        adc, stage = np.int64(words[pixel]), 0
        if len(pedestal) == 3:
            adc, stage = adc & _ADC_MAX, min(int(adc >> 14), 2)
        before = (adc - pedestal[stage, pixel]) / gain[stage, pixel]
        words[pixel] = _word(before + photons[entry], 0.0, pixel, pedestal, gain, top)


@kernel()
def _shift(
    words: Image,
    rows: tuple[int, int],
    columns: tuple[int, int],
    step: int,
    lowest: Any,
    highest: Any,
    top: Any,
) -> None:
    """The bounds have the type of the words, so that the compiler need not widen those."""
    for row in range(*rows):
        line = words[row, columns[0] : columns[1]]
        for column in range(len(line)):
            word = line[column]
            line[column] = min(max(word, lowest), highest) + step if word < top else word
