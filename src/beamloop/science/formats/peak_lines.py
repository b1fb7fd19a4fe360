"""The lines of a stream's peak lists. They are most of its text, and Python takes a microsecond for each."""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.reduction.photons import Array

_LINE = "%7.2f %7.2f %10.2f  %10.2f   %s\n"
_WIDTHS, _GAPS = (7, 7, 10, 10), (1, 1, 2, 3)
_LARGEST = 1e12
_LONGEST_NUMBERS = 80  # Bytes in a line, if no number is larger.
_SPACE, _MINUS, _POINT, _ZERO = b" -.0"


def peak_lists(numbers: Array, panels: Array, names: Sequence[str], counts: Sequence[int]) -> list[str]:
    """Texts of `counts` lines each. A line has a row of the four `numbers`, and the name at its place in `panels`."""
    ends = np.cumsum([0, *counts]).tolist()
    if not (np.abs(numbers) < _LARGEST).all():
        lines = [_LINE % (*row, names[panel]) for row, panel in zip(numbers.tolist(), panels, strict=True)]
        return ["".join(lines[first:end]) for first, end in pairwise(ends)]
    endings = np.array([f"{name}\n".encode() for name in names])
    text = np.full(len(numbers) * (_LONGEST_NUMBERS + endings.itemsize), _SPACE, np.uint8)
    starts = _write(numbers, panels.astype(np.int64), endings.view(np.uint8).reshape(len(names), -1), text)
    return [str(text.data[start:stop], "utf-8") for start, stop in pairwise(starts[ends].tolist())]


@kernel()
def _write(numbers: Array, panels: Array, endings: Array, text: Array) -> Array:
    """`text` is blank. Returns where each line starts, and where the last ends."""
    starts, at = np.zeros(len(numbers) + 1, np.int64), 0
    for line in range(len(numbers)):
        for column in range(len(_WIDTHS)):
            number = numbers[line, column]
            hundredths, negative, digits = int(np.rint(abs(number) * 100)), math.copysign(1, number) < 0, 3
            while hundredths >= 10**digits:
                digits += 1
            at += max(digits + 1 + negative, _WIDTHS[column])
            for digit in range(digits):
                text[at - 1 - digit - (digit >= 2)], hundredths = _ZERO + hundredths % 10, hundredths // 10
            text[at - 3] = _POINT
            if negative:
                text[at - digits - 2] = _MINUS
            at += _GAPS[column]
        for byte in endings[panels[line]]:
            if byte:
                text[at], at = byte, at + 1
        starts[line + 1] = at
    return starts
