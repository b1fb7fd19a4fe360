"""The lines of a stream's peaks and reflections. They are most of its text, and Python takes microseconds for each."""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.photons import Array

# For each column: its width, its decimals, and the spaces after it.
PEAK_COLUMNS = (7, 2, 1), (7, 2, 1), (10, 2, 2), (10, 2, 3)
REFLECTION_COLUMNS = (*[(4, 0, 1)] * 3, *[(10, 2, 1)] * 4, *[(6, 1, 1)] * 2)

_LARGEST = 1e12
_LONGEST_NUMBER = 20  # Bytes with the spaces after it, if it is no larger.
_SPACE, _MINUS, _POINT, _ZERO = b" -.0"


def peak_lists(
    numbers: Array,
    panels: Array,
    names: Sequence[str],
    counts: Sequence[int],
    columns: Sequence[tuple[int, int, int]] = PEAK_COLUMNS,
) -> list[str]:
    """Texts of `counts` lines each. A line has a row of `numbers`, and the name at its place in `panels`."""
    ends = np.cumsum([0, *counts]).tolist()
    if not (np.abs(numbers) < _LARGEST).all():
        line = "".join(f"%{width}.{decimals}f{' ' * gap}" for width, decimals, gap in columns) + "%s\n"
        lines = [line % (*row, names[panel]) for row, panel in zip(numbers.tolist(), panels, strict=True)]
        return ["".join(lines[first:end]) for first, end in pairwise(ends)]
    endings = np.array([f"{name}\n".encode() for name in names])
    text = np.full(numbers.size * _LONGEST_NUMBER + len(numbers) * endings.itemsize, _SPACE, np.uint8)
    starts = _write(
        numbers,
        np.array(columns),
        panels.astype(np.int64),
        endings.view(np.uint8).reshape(len(names), -1),
        text,
    )
    return [str(text.data[start:stop], "utf-8") for start, stop in pairwise(starts[ends].tolist())]


@kernel()
def _write(numbers: Array, columns: Array, panels: Array, endings: Array, text: Array) -> Array:
    """`text` is blank. Returns where each line starts, and where the last ends."""
    starts, at = np.zeros(len(numbers) + 1, np.int64), 0
    for line in range(len(numbers)):
        for column in range(len(columns)):
            number, decimals = numbers[line, column], columns[column, 1]
            units, negative = int(np.rint(abs(number) * 10**decimals)), math.copysign(1, number) < 0
            digits, point = decimals + 1, int(decimals > 0)
            while units >= 10**digits:
                digits += 1
            at += max(digits + point + negative, columns[column, 0])
            for digit in range(digits):
                text[at - 1 - digit - point * (digit >= decimals)], units = _ZERO + units % 10, units // 10
            if point:
                text[at - 1 - decimals] = _POINT
            if negative:
                text[at - digits - point - 1] = _MINUS
            at += columns[column, 2]
        for byte in endings[panels[line]]:
            if byte:
                text[at], at = byte, at + 1
        starts[line + 1] = at
    return starts
