"""A CRYST1 record that was typed or pasted is read as it is meant, or refused."""

import pytest

from beamloop.errors import InputError
from beamloop.science.cell import parse_cell

RECORD = "CRYST1   79.150   79.150   38.250  90.00  90.00  90.00 I 4"


@pytest.mark.parametrize(
    "record",
    [
        RECORD.replace(".", ","),
        RECORD.replace("38.250", "38,250"),
        RECORD.replace("CRYST1 ", "CRYST1"),
        RECORD.replace("90.00 I", "90.0 I"),
        " ".join(RECORD.split()),
        RECORD[:54],
    ],
)
def test_a_record_that_its_columns_would_cut_is_refused(record):
    with pytest.raises(InputError, match="in the columns of"):
        parse_cell(record)


@pytest.mark.parametrize("record", [RECORD, RECORD + "\r\n", RECORD.replace("38.250", "38.25 ")])
def test_a_record_in_its_columns_is_read(record):
    cell = parse_cell(record)
    assert (cell.parameters, cell.centering) == ((79.15, 79.15, 38.25, 90, 90, 90), "I")


@pytest.mark.parametrize("shift", range(3, 9))
def test_a_space_group_that_is_shifted_out_of_its_columns_is_refused(shift):
    with pytest.raises(InputError, match="in the columns of"):
        parse_cell(RECORD[:55] + " " * shift + "P 43 21 2")


@pytest.mark.parametrize("rest", ["P 43 21 2     8", "P 43 21 2  8", "  P 43 21 2   8"])
def test_a_space_group_within_its_columns_is_read_whole(rest):
    assert parse_cell(RECORD[:55] + rest).space_group == "P 43 21 2"
