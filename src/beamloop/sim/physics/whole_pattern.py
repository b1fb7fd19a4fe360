"""Every reflection that a still records, however faint, in proportion to its intensity and its partiality."""

import math

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.sim.physics.sensor import Image
from beamloop.sim.physics.structure import Structure, intensity

WIDTH_Q = 2e-4  # The median crystal's, at the beam. The mosaic spread doubles its square by `d_min_a`.
FALL = 6.0  # The log of the mean intensity falls by this much from the beam to `d_min_a`.
_WIDTHS = 3.5


@kernel(inline="always")
def residue(index: int) -> int:
    """Zero is kept apart from 12, because screw axes only thin out the reflections along them."""
    return (index - 1) % 12 + 1 if index else 0


@kernel()
def all_spots(
    turned: Image,
    star: Image,
    absent: Image,
    structure: Structure,
    tag: int,
    beam: tuple[float, float, float, float],
    spots: Image,
) -> int:
    """Fills in rows of x and y in pixels from the beam, and photons on any scale. Returns how many.

    `beam` is the wave number, the distance in pixels, the longest scattering vector and `d_min_a`.
    """
    wave_number, distance_pixels, q_max, d_min_a = beam
    width, count = WIDTH_Q * math.exp(0.2 * np.random.randn()), 0
    shell = _WIDTHS * math.sqrt(2) * width
    h_max = int(q_max * math.sqrt(turned[0, 0] ** 2 + turned[0, 1] ** 2 + turned[0, 2] ** 2))
    k_max = int(q_max * math.sqrt(turned[1, 0] ** 2 + turned[1, 1] ** 2 + turned[1, 2] ** 2))
    cx, cy, cz = star[2, 0], star[2, 1], star[2, 2]
    square = cx * cx + cy * cy + cz * cz
    for h in range(-h_max, h_max + 1):
        for k in range(-k_max, k_max + 1):
            px, py = h * star[0, 0] + k * star[1, 0], h * star[0, 1] + k * star[1, 1]
            pz = h * star[0, 2] + k * star[1, 2] + wave_number
            along = px * cx + py * cy + pz * cz
            room = along * along - square * (px * px + py * py + pz * pz - (wave_number + shell) ** 2)
            if room <= 0:
                continue
            low, high = (
                math.ceil((-along - math.sqrt(room)) / square),
                math.floor((math.sqrt(room) - along) / square),
            )
            for last in range(low, high + 1):
                x, y, z = px + last * cx, py + last * cy, pz + last * cz
                ray = x * x + y * y + z * z
                if ray < (wave_number - shell) ** 2 or z <= 0 or count == len(spots):
                    continue
                q_squared = x * x + y * y + (z - wave_number) ** 2
                if not 1e-12 < q_squared <= q_max**2 or absent[residue(h), residue(k), residue(last)]:
                    continue
                out = q_squared * d_min_a**2
                miss = (math.sqrt(ray) - wave_number) ** 2 / (width**2 * (1 + out))
                share = math.exp(-miss / 2 - FALL * out) / math.sqrt(1 + out) * (1 - x * x / ray)
                spots[count, 0], spots[count, 1] = x / z * distance_pixels, y / z * distance_pixels
                spots[count, 2] = share * intensity(h, k, last, structure, tag)
                count += 1
    return count
