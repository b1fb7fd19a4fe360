"""Unit cells, and the files that describe them.

A `Cell` always encloses a volume and has the metric that its lattice type demands. A line of a file is either
understood or refused with its number: none is skipped, because a skipped line would silently give another cell.
"""

import math
import re
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeAlias

import gemmi
import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError

Matrix: TypeAlias = npt.NDArray[np.float64]

HEADER = "CrystFEL unit cell file version 1.0"
EDGE_LIMITS_A = (2.0, 2000.0)

# Rows of a primitive basis, in terms of the conventional one. As in CrystFEL, R is a rhombohedral lattice on its own
# axes, and H is the same lattice on hexagonal axes (obverse).
_PRIMITIVE = {
    "P": np.eye(3),
    "R": np.eye(3),
    "A": np.array([[2, 0, 0], [0, 1, 1], [0, -1, 1]]) / 2,
    "B": np.array([[1, 0, -1], [0, 2, 0], [1, 0, 1]]) / 2,
    "C": np.array([[1, 1, 0], [-1, 1, 0], [0, 0, 2]]) / 2,
    "I": np.array([[-1, 1, 1], [1, -1, 1], [1, 1, -1]]) / 2,
    "F": np.array([[0, 1, 1], [1, 0, 1], [1, 1, 0]]) / 2,
    "H": np.array([[2, 1, 1], [-1, 1, 1], [-1, -2, 1]]) / 3,
}
_CENTERINGS = {
    "triclinic": "PABCIF",
    "monoclinic": "PABCIF",
    "orthorhombic": "PABCIF",
    "tetragonal": "PABCIF",
    "rhombohedral": "RPH",
    "hexagonal": "PHR",
    "cubic": "PIF",
}
_HAS_UNIQUE_AXIS = ("monoclinic", "tetragonal", "hexagonal")
_LENGTH_UNITS = {"a": 1.0, "å": 1.0, "angstrom": 1.0, "angstroms": 1.0, "nm": 10.0}
_ANGLE_UNITS = {"deg": 1.0, "°": 1.0, "degree": 1.0, "degrees": 1.0, "rad": 180 / math.pi}
_UNITS = dict.fromkeys(("a", "b", "c"), _LENGTH_UNITS) | dict.fromkeys(("al", "be", "ga"), _ANGLE_UNITS)
_WORDS = {"lattice_type": tuple(_CENTERINGS), "centering": tuple("pabcifrh"), "unique_axis": tuple("abc*?")}
_SPELLINGS = {"alpha": "al", "beta": "be", "gamma": "ga", "centring": "centering"}
# It stands in a comment, because CrystFEL has no such key.
_SPACE_GROUP = re.compile(
    r"^[ \t]*[;#][ \t]*space[_ ]?group[ \t]*=([^;#\r\n]*)", re.IGNORECASE | re.MULTILINE
)


@dataclass(frozen=True)
class Cell:
    """A unit cell, with edges in angstrom and angles in degrees."""

    a: float
    b: float
    c: float
    alpha: float = 90.0
    beta: float = 90.0
    gamma: float = 90.0
    lattice_type: str = "triclinic"
    centering: str = "P"
    unique_axis: str = "*"
    space_group: str = field(default="", compare=False)  # If the file names one. Indexing does not use it.

    def __post_init__(self) -> None:
        if not all(EDGE_LIMITS_A[0] <= edge <= EDGE_LIMITS_A[1] for edge in self.parameters[:3]):
            raise InputError(
                f"The cell edges {self.a:g}, {self.b:g}, {self.c:g} A must lie between "
                f"{EDGE_LIMITS_A[0]:g} and {EDGE_LIMITS_A[1]:g} A. Check their units."
            )
        angles = self.parameters[3:]
        if not (min(angles) > 10 and 2 * max(angles) + 1 < sum(angles) < 359):
            raise InputError(
                f"The angles {self.alpha:g}, {self.beta:g}, {self.gamma:g} deg enclose no cell. Check their units."
            )
        if self.centering not in tuple(_CENTERINGS.get(self.lattice_type, "")):
            raise InputError(
                f"A {self.lattice_type} lattice cannot have centering {self.centering}. Correct one."
            )
        if not _fits(self.parameters, self.lattice_type, self.unique_axis):
            axis = f" with unique axis {self.unique_axis}" if self.lattice_type in _HAS_UNIQUE_AXIS else ""
            raise InputError(
                f"The cell {' '.join(f'{value:g}' for value in self.parameters)} is not {self.lattice_type}{axis}. "
                "Correct the edges, the angles, lattice_type or unique_axis."
            )

    @classmethod
    def from_space_group(cls, parameters: tuple[float, ...], space_group: str) -> "Cell":
        """For example `Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212")`."""
        group = gemmi.find_spacegroup_by_name(space_group)
        if group is None:
            raise InputError(f"{space_group!r} is not a space group. Write it like P43212 or C 1 2 1.")
        lattice_type = group.crystal_system_str().replace("trigonal", "hexagonal")
        axis = group.monoclinic_unique_axis() if lattice_type == "monoclinic" else "*"
        if not _fits(parameters, lattice_type, axis):
            axis = "*"  # A short symbol such as P 21 names no axis.
        return replace(_settled(parameters, lattice_type, group.hm[0], axis), space_group=group.hm)

    @property
    def parameters(self) -> tuple[float, ...]:
        return self.a, self.b, self.c, self.alpha, self.beta, self.gamma

    @property
    def basis(self) -> Matrix:
        """The conventional vectors as rows: right-handed, a along x, b in the xy plane."""
        cos_al, cos_be, cos_ga = np.cos(np.radians(self.parameters[3:]))
        cosines = np.array([[1, cos_ga, cos_be], [cos_ga, 1, cos_al], [cos_be, cos_al, 1]])
        return np.asarray(np.linalg.cholesky(cosines) * np.array(self.parameters[:3])[:, None], np.float64)

    @property
    def to_primitive(self) -> Matrix:
        """`to_primitive @ basis` is a right-handed primitive basis of the same lattice."""
        return np.array(_PRIMITIVE[self.centering], np.float64)

    def allows(self, hkl: npt.NDArray[np.integer]) -> npt.NDArray[np.bool_]:
        """Which of these (n, 3) reflections the centering leaves."""
        primitive = hkl @ self.to_primitive.T
        return np.asarray((np.abs(primitive - np.rint(primitive)) < 0.1).all(axis=-1))

    def text(self) -> str:
        """The content of a CrystFEL cell file."""
        lines = [HEADER, "", f"lattice_type = {self.lattice_type}", f"centering = {self.centering}"]
        if self.unique_axis != "*":
            lines.append(f"unique_axis = {self.unique_axis}")
        for key, value in zip(_UNITS, self.parameters, strict=True):
            lines.append(f"{key} = {value:.8g} {'A' if len(key) == 1 else 'deg'}")
        if self.space_group:
            lines.append(f"; space_group = {self.space_group}")
        return "\n".join(lines) + "\n"


def cell_parameters(basis: npt.NDArray[np.floating]) -> Matrix:
    """(..., 3, 3) vectors as rows -> (..., 6): a, b, c and alpha, beta, gamma in degrees."""
    edges = np.linalg.norm(basis, axis=-1)
    unit = basis / edges[..., None]
    cosines = (unit[..., [1, 2, 0], :] * unit[..., [2, 0, 1], :]).sum(axis=-1)
    return np.concatenate([edges, np.degrees(np.arccos(cosines.clip(-1, 1)))], axis=-1, dtype=np.float64)


def has_volume(bases: npt.ArrayLike) -> npt.NDArray[np.bool_]:
    """Releases before 0.6 stored whatever a plug-in gave, also a basis that has no reciprocal one."""
    return np.asarray(
        abs(np.linalg.det(np.nan_to_num(np.asarray(bases, np.float64), posinf=0, neginf=0))) > 1
    )


def read_cell(path: str | Path) -> Cell:
    """Read a CrystFEL cell file, or the CRYST1 record of a PDB file. Raises `InputError` for anything else."""
    try:
        text = Path(path).read_text(encoding="utf-8-sig", errors="replace")
    except OSError as error:
        raise InputError(f"Cannot read the cell file {path}: {error.strerror}. Check the path.") from None
    return parse_cell(text, str(path))


def parse_cell(text: str, source: str = "the cell file") -> Cell:
    """The cell in the text of a file that `read_cell` takes. An `InputError` names `source`."""
    try:
        if record := re.search(r"^CRYST1.*", text, re.MULTILINE):
            return _from_pdb(record[0])
        named = _SPACE_GROUP.search(text)
        return replace(_from_lines(text), space_group=named[1].strip() if named else "")
    except InputError as error:
        raise InputError(f"In {source}: {error}") from None


def _from_pdb(record: str) -> Cell:
    if not record.isascii():
        raise InputError("The CRYST1 record has characters outside ASCII.")
    try:
        structure = gemmi.read_pdb_string(record + "\n")
    except RuntimeError as error:
        raise InputError(f"The CRYST1 record is malformed ({error}).") from None
    # The format is read by columns, and whatever lies across them is cut without a word.
    typed, parameters, group = record[6:].split(), structure.cell.parameters, structure.spacegroup_hm
    numbers = [float(word) for word in typed[:6] if re.fullmatch(r"\+?\d+(\.\d*)?", word)]
    if (
        len(numbers) < 6
        or not np.allclose(numbers, parameters)
        or not group
        or group[0] != "".join(typed[6:])[:1]
        or (record[55] == " " and record[66:68].strip())  # A group that begins late runs over its end.
    ):
        raise InputError(
            "The CRYST1 record must have six numbers with decimal points and then a space group, in the columns of "
            "'CRYST1   79.100   79.100   38.200  90.00  90.00  90.00 P 43 21 2'."
        )
    return Cell.from_space_group(parameters, group)


def _from_lines(text: str) -> Cell:
    values: dict[str, float | str] = {}
    for number, whole in enumerate(text.splitlines(), 1):
        line = " ".join(re.split("[;#]", whole)[0].split())
        if not line or line.lower() == HEADER.lower():
            continue
        try:
            key, value = _entry(line)
            if values.setdefault(key, value) != value:
                raise InputError(f"{key} has another value further up. Remove one.")
        except InputError as error:
            raise InputError(f"Line {number}, {line[:60]!r}: {error}") from None
    if missing := [key for key in _UNITS if key not in values]:
        raise InputError(
            f"There is no value for {', '.join(missing)}. Add lines like 'a = 79.1 A' or 'al = 90 deg'."
        )
    return _settled(
        tuple(float(values[key]) for key in _UNITS),
        str(values.get("lattice_type", "triclinic")),
        str(values.get("centering", "P")).upper(),
        str(values.get("unique_axis", "*")),
    )


def _entry(line: str) -> tuple[str, float | str]:
    key, equals, value = (part.strip() for part in line.lower().partition("="))
    key = _SPELLINGS.get(key, key)
    if not equals:
        raise InputError("Expected 'key = value' in UTF-8 text. Start a comment with ';'.")
    if key in _WORDS:
        if value not in _WORDS[key]:
            raise InputError(f"{key} must be one of {', '.join(_WORDS[key])}.")
        return key, value
    if key not in _UNITS:
        raise InputError(f"The keys of a cell file are {', '.join([*_WORDS, *_UNITS])}.")
    match = re.fullmatch(r"(\+?(?:\d+(?:\.\d*)?|\.\d+)(?:e[-+]?\d+)?) ?(\D+)", value)
    if match is None or match[2] not in _UNITS[key]:
        example = "79.1 A or 7.91 nm" if len(key) == 1 else "90 deg or 1.5708 rad"
        raise InputError(f"Expected a number with a decimal point, then its unit, like {example}.")
    return key, float(match[1]) * _UNITS[key][match[2]]


def _settled(parameters: tuple[float, ...], lattice_type: str, centering: str, unique_axis: str) -> Cell:
    """Take from the metric what people leave to it: the unique axis, and the axes of a rhombohedral lattice."""
    if centering in "RH" or lattice_type == "rhombohedral":
        if _fits(parameters, "hexagonal", "c") and centering in "RH":
            lattice_type, centering, unique_axis = "hexagonal", "H", "c"
        elif _fits(parameters, "rhombohedral", "*") and centering in "RHP":
            lattice_type, centering = "rhombohedral", "R"
    if lattice_type not in _HAS_UNIQUE_AXIS:
        unique_axis = "*"
    elif unique_axis in "*?":
        usual_first = "bca" if lattice_type == "monoclinic" else "cab"
        unique_axis = next(
            (axis for axis in usual_first if _fits(parameters, lattice_type, axis)), usual_first[0]
        )
    a, b, c, alpha, beta, gamma = parameters
    return Cell(a, b, c, alpha, beta, gamma, lattice_type, centering, unique_axis)


def _fits(parameters: tuple[float, ...], lattice_type: str, unique_axis: str) -> bool:
    """With slack, since people copy the means of histograms that were fitted without constraints."""
    turn = "abc".find(unique_axis) + 1
    (a, b, c), (alpha, beta, gamma) = (np.roll(part, -turn) for part in (parameters[:3], parameters[3:]))
    equal_edges, angles = {
        "triclinic": ((a,), (alpha, beta, gamma)),
        "monoclinic": ((a,), (90, 90, gamma)),
        "orthorhombic": ((a,), (90, 90, 90)),
        "tetragonal": ((a, b), (90, 90, 90)),
        "rhombohedral": ((a, b, c), (alpha, alpha, alpha)),
        "hexagonal": ((a, b), (90, 90, 120)),
        "cubic": ((a, b, c), (90, 90, 90)),
    }[lattice_type]
    return bool(
        max(equal_edges) <= 1.02 * min(equal_edges) and np.allclose((alpha, beta, gamma), angles, atol=1.5)
    )
