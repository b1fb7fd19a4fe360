import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.science.cell import Cell, cell_parameters, parse_cell, read_cell

CLEAN = """CrystFEL unit cell file version 1.0

lattice_type = monoclinic
centering = C
unique_axis = b
a = 120.5 A
b = 50 A
c = 75 A
al = 90 deg
be = 112.5 deg
ga = 90 deg
"""
CELL = Cell(120.5, 50, 75, 90, 112.5, 90, "monoclinic", "C", "b")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("", ""),
        ("\n", "\r\n"),
        ("\n", "\r"),
        ("CrystFEL", "\ufeffCrystFEL"),
        (" = ", "="),
        (" ", "\t "),
        (" A", "\u00a0\u00c5"),
        (" deg", "\u00b0 ; measured"),
        ("120.5 A", "12.05 nm"),
        ("al = 90 deg", "ALPHA = 1.57079632679 rad"),
        ("unique_axis = b\n", ""),
        ("CrystFEL unit cell file version 1.0", "# from the last beam time"),
    ],
)
def test_a_file_as_people_save_it(tmp_path, old, new):
    (tmp_path / "a.cell").write_bytes(CLEAN.replace(old, new).encode())
    cell = read_cell(tmp_path / "a.cell")
    assert cell.parameters == pytest.approx(CELL.parameters)
    assert (cell.lattice_type, cell.centering, cell.unique_axis) == ("monoclinic", "C", "b")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("120.5 A", "120.5", "Line 6.*unit"),
        ("120.5 A", "120,5 A", "Line 6.*decimal point"),
        ("120.5 A", "120.5 deg", "Line 6"),
        ("120.5 A", "1205 nm", "Check their units"),
        ("112.5 deg", "112.5 rad", "enclose no cell"),
        ("centering", "centreing", "Line 4.*keys"),
        ("= C", "= Q", "Line 4.*one of"),
        ("c = 75 A", "b = 75 A", "Line 8.*another value"),
        ("c = 75 A", "", "no value for c"),
        ("axis = b", "axis = c", "not monoclinic with unique axis c"),
        ("monoclinic", "cubic", "cannot have centering C"),
    ],
)
def test_a_fault_is_named(old, new, message):
    with pytest.raises(InputError, match=message):
        parse_cell(CLEAN.replace(old, new))


def test_a_missing_file_is_named(tmp_path):
    with pytest.raises(InputError, match="absent"):
        read_cell(tmp_path / "absent.cell")


def test_a_pdb_file_gives_its_cell():
    assert (
        parse_cell("HEADER\nCRYST1  120.500   50.000   75.000  90.00 112.50  90.00 C 1 2 1       4\n") == CELL
    )


def test_text_and_basis_give_the_cell_back():
    assert parse_cell(CELL.text()) == CELL
    assert cell_parameters(Cell(40, 55, 70, 80, 95, 105).basis) == pytest.approx((40, 55, 70, 80, 95, 105))


def test_a_rhombohedral_lattice_is_known_by_its_metric_on_either_axes():
    on_hexagonal_axes = Cell.from_space_group((66, 66, 150, 90, 90, 120), "R32")
    assert on_hexagonal_axes.allows(np.array([[1, 0, 1], [0, 1, 1], [0, 0, 3]])).tolist() == [
        True,
        False,
        True,
    ]
    assert Cell.from_space_group((60, 60, 60, 78, 78, 78), "R32").allows(np.eye(3, dtype=int)).all()


def test_every_real_cell_file_is_read(shared):
    cells = {path.stem: read_cell(path) for path in (shared / "data/cell").glob("*.cell")}
    assert cells["cpv"] == Cell(106.1, 106.1, 106.1, lattice_type="cubic", centering="I")
    assert cells["crystfel_example"].centering == "H"
