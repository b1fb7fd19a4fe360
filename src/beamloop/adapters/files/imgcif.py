"""The imgCIF items of a CBF file's header. Its table of axes places every module, also of a tilted detector."""

import re
from typing import Any

import gemmi
import numpy as np

from beamloop.adapters.files.headers import Module, rotation
from beamloop.errors import InputError
from beamloop.science.reduction.photons import Array

_ARRAYS = re.compile(r"(loop_\s+(_array_data\.\w+\s+)*)?_array_data\.data\b.*", re.DOTALL)  # To the end.
_TO_LAB = np.diag([-1.0, 1.0, -1.0])  # In imgCIF, z points to the source.

Row = dict[str, Any]


class ImgCif:
    """Made from the text before the first array. A header that is not valid CIF has no items."""

    def __init__(self, text: str) -> None:
        try:
            self._block = gemmi.cif.read_string(_ARRAYS.sub("", text))[0]
        except (ValueError, RuntimeError, IndexError):
            self._block = gemmi.cif.Block("none")
        self._axes = {row.get("id"): row for row in self._rows("axis")}
        self._settings = {
            row.get("axis_id"): {key.removesuffix("_start"): value for key, value in row.items()}
            for category in ("diffrn_scan_axis", "diffrn_scan_frame_axis")
            for row in self._rows(category)
        }
        self._steps = {row.get("axis_set_id"): row for row in self._rows("array_structure_list_axis")}

    @property
    def places_modules(self) -> bool:
        return bool(self._axes and self._steps)

    def numbers(self, tag: str) -> Array:
        return np.array([gemmi.cif.as_number(value) for value in self._block.find_values(tag)])

    def texts(self, tag: str) -> list[str]:
        return [gemmi.cif.as_string(value) for value in self._block.find_values(tag)]

    def modules(self, shape: tuple[int, int]) -> list[Module]:
        """For arrays of this shape, stacked along the rows."""
        try:
            return self._modules(shape)
        except (KeyError, ValueError) as error:
            raise InputError(f"Its table of axes is incomplete ({error}).") from None

    def _modules(self, shape: tuple[int, int]) -> list[Module]:
        dimensions: dict[tuple[str, str | None], dict[int, Row]] = {}
        for row in self._rows("array_structure_list"):
            key = row["array_id"], row.get("array_section_id") or None
            dimensions.setdefault(key, {})[int(row.get("precedence") or row["index"])] = row
        spans = {(row["id"], row["index"]): row for row in self._rows("array_structure_list_section")}
        arrays = list(dict.fromkeys(array for array, _ in dimensions))
        modules = []
        for (array, section), of_module in dimensions.items():
            fast, slow = of_module[1], of_module[2]
            if not fast.get("axis_set_id"):
                continue  # An array that only holds sections.
            if any((row.get("direction") or "increasing") != "increasing" for row in (fast, slow)):
                raise InputError("Its pixels are stored against the direction of their axes.")
            column, row_, layer = (int(spans.get((section, it), {}).get("start", 1)) - 1 for it in "123")
            row_ += arrays.index(array) * shape[0] + layer * int(dimensions[array, None][2]["dimension"])
            rows, columns = (
                range(row_, row_ + int(slow["dimension"])),
                range(column, column + int(fast["dimension"])),
            )
            if rows.stop > len(arrays) * shape[0] or columns.stop > shape[1]:
                raise InputError("Its table of axes describes more pixels than it holds.")
            modules.append(Module(rows, columns, *self._place(fast["axis_set_id"], slow["axis_set_id"])))
        if not modules:
            raise ValueError("no array has axes")
        return modules

    def _place(self, *axis_sets: str) -> tuple[Array, Array, Array]:
        """The lab position of a module's corner, and the steps for a column and a row."""
        steps = [self._steps[name] for name in axis_sets]
        chain = max((self._chain(step["axis_id"]) for step in steps), key=len)
        vectors, corner = [np.zeros(3), np.zeros(3)], np.zeros(3)
        for axis in chain:
            vector, offset = (
                np.array([_number(axis, f"{key}[{it}]") for it in "123"]) for key in ("vector", "offset")
            )
            setting = self._settings.get(axis["id"], {})
            if axis["type"] == "rotation":
                turn = rotation(vector, np.radians(_number(setting, "angle")), axis["id"])
                corner, vectors = turn @ corner, [turn @ it for it in vectors]
            elif axis["type"] == "translation":
                corner = corner + vector * _number(setting, "displacement")
            for place, step in enumerate(steps):
                if step["axis_id"] == axis["id"]:
                    first, pixel_mm = _number(step, "displacement"), _number(step, "displacement_increment")
                    vectors[place] = vector * pixel_mm
                    # This is the first pixel's centre, but writers that leave it at 0 mean the corner.
                    corner = corner + vector * (first - pixel_mm / 2 if first else 0)
            corner = corner + offset
        return _TO_LAB @ corner, _TO_LAB @ vectors[0], _TO_LAB @ vectors[1]

    def _chain(self, name: str) -> list[Row]:
        chain = [self._axes[name]]
        while below := chain[-1].get("depends_on"):
            if len(chain) > len(self._axes):
                raise ValueError(f"{name} depends on itself")
            chain.append(self._axes[below])
        return chain

    def _rows(self, category: str) -> list[Row]:
        """An item that does not apply is False, and one that is unknown is None."""
        columns = self._block.get_mmcif_category(f"_{category}")
        return [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]


def _number(row: Row, key: str) -> float:
    return np.nan if (value := row.get(key, False)) is None else float(value)
