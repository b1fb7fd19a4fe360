"""Synthetic frames with known spots, made without the simulator."""

import numpy as np
from scipy.special import erf

from beamloop.model.records import FRAME_INFO, RowFlag
from beamloop.science.calibration import Jungfrau
from beamloop.science.geometry import tiled_geometry

PHOTON_EV = 9500.0


def detector(side=256, modules=(1, 1)):
    return tiled_geometry((side, side), 102.4 / side, 100.0, PHOTON_EV, modules)


def water(geometry, flat=0.5, ring=2.0):
    """Mean photons a pixel."""
    return flat + ring * np.exp(-0.5 * ((geometry.radius_mm() - 43.0) / 7.0) ** 2)


def add_spots(mean, positions, photons, width=0.9):
    """Gaussian spots at (fs, ss)."""
    mean = mean.copy()
    reach = int(4 * width) + 2
    for (fs, ss), total in zip(positions, np.broadcast_to(photons, len(positions)), strict=True):
        shares, area = [], []
        for centre, size in ((ss, mean.shape[0]), (fs, mean.shape[1])):
            first, stop = max(round(centre) - reach, 0), min(round(centre) + reach + 1, size)
            shares.append(np.diff(erf((np.arange(first, stop + 1) - 0.5 - centre) / (width * 2**0.5))) / 2)
            area.append(slice(first, stop))
        mean[tuple(area)] += total * np.outer(*shares)
    return mean


def scattered(rng, shape, count, apart=16):
    """Positions at least half of `apart` from each other and from the edges."""
    cells = rng.choice((shape[0] // apart) * (shape[1] // apart), count, replace=False)
    corners = np.stack([cells % (shape[1] // apart), cells // (shape[1] // apart)], 1) * apart
    return corners + rng.uniform(apart / 4, 3 * apart / 4, (count, 2))


def match(peaks, positions, within=2.0):
    """For each true position the distance to the nearest peak, and how many peaks are near none."""
    distance = np.hypot(peaks["fs"][:, None] - positions[:, 0], peaks["ss"][:, None] - positions[:, 1])
    return distance.min(0, initial=np.inf), int((distance.min(1, initial=np.inf) > within).sum())


def jungfrau(rng, shape):
    spread = rng.normal(size=(2, 3, *shape))
    pedestal = np.array([3000.0, 14500.0, 15000.0])[:, None, None] + 100 * spread[0]
    gain = np.array([41.0, -1.439, -0.1145])[:, None, None] * (1 + 0.03 * spread[1])
    return Jungfrau(pedestal, gain, PHOTON_EV)


def jungfrau_words(rng, photons, calibration, noise_adu=30.0):
    stage = (photons > 25).astype(int) + (photons > 700)
    pedestal, gain = (np.choose(stage, table) for table in (calibration.pedestal, calibration.gain))
    noise = rng.normal(0, noise_adu, photons.shape) * (stage == 0)
    value = np.rint(pedestal + photons * gain * PHOTON_EV / 1000 + noise).clip(0, 0x3FFF)
    return value.astype(np.uint16) | np.array([0, 0x4000, 0xC000], np.uint16)[stage]


def are_hits(rows):
    return rows["flags"] & RowFlag.HIT.value != 0


def hit_peaks(rows):
    """How many peaks each row has as a hit. A near miss has none."""
    return rows["n_peaks"] * are_hits(rows)


def numbered(count, first=0):
    info = np.zeros(count, FRAME_INFO)
    info["frame"] = np.arange(first, first + count)
    info["monitor"], info["photon_ev"] = 1.0, np.nan
    return info
