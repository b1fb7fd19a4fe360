import numpy as np
import pytest

from beamloop.science.formats.peak_lines import REFLECTION_COLUMNS, peak_lists


@pytest.mark.parametrize("last", [1.0, -9.9e11, 1e30, np.nan, -np.inf])
def test_peak_lines_are_those_that_printf_gives(last):
    random, names = np.random.default_rng(0), ["p0", "q3a15", "größe"]
    ties = [0.0, -0.0, -0.001, 0.125, 0.375, -2.625, 9.995, 9999.996, 99999999.0, 0.005, 0.015, last]
    spread = random.choice([-1, 1], 4000) * 10 ** random.uniform(-4, 11, 4000)
    numbers = np.float32([*spread, *ties]).astype(np.float64).reshape(-1, 4)
    panels = random.integers(3, size=len(numbers))
    lines = [
        f"{fs:7.2f} {ss:7.2f} {q:10.2f}  {intensity:10.2f}   {names[panel]}\n"
        for (fs, ss, q, intensity), panel in zip(numbers, panels, strict=True)
    ]
    texts = peak_lists(numbers, panels, names, [0, 3, 0, len(lines) - 3])
    assert texts == ["", "".join(lines[:3]), "", "".join(lines[3:])]
    assert peak_lists(numbers[:0], panels[:0], names, [0]) == [""]


def test_reflection_lines_are_those_that_printf_gives():
    chance = np.random.default_rng(3)
    hkl, sizes = chance.integers(-1200, 1200, (500, 3)), 10.0 ** chance.integers(-3, 9, (500, 6))
    numbers = np.column_stack([hkl, (chance.normal(size=sizes.shape) * sizes).astype(np.float32)])
    line = "%4d %4d %4d %10.2f %10.2f %10.2f %10.2f %6.1f %6.1f p0\n"
    texts = peak_lists(numbers, np.zeros(500, int), ["p0"], [500], REFLECTION_COLUMNS)
    assert texts == ["".join(line % tuple(row) for row in numbers.tolist())]
