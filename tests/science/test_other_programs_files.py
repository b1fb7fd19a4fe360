"""Geometries, cells and streams as other programs and people write them."""

import io
import re

import pytest

from beamloop.errors import InputError
from beamloop.science.cell import parse_cell
from beamloop.science.formats.crystfel_stream import StreamReader, StreamWriter
from beamloop.science.geometry import parse_geometry, tiled_geometry
from tests.science.test_stream import CELL, written


@pytest.mark.parametrize(
    ("slip", "meant"), [("coffest", "coffset"), ("max_aud", "max_adu"), ("mask_bda", "mask_bad")]
)
def test_a_key_with_two_letters_swapped_is_refused(slip, meant):
    with pytest.raises(InputError, match=f"Did you mean `{meant}`"):
        parse_geometry(f"{slip} = 1\n" + tiled_geometry((8, 8), 1.0, 100, 9500).text())


@pytest.mark.parametrize(
    ("angles", "group", "axis"),
    [("90.00  90.00  91.20", "P 1 1 21", "c"), ("90.00  91.20  90.00", "P 1 21 1", "b")],
)
def test_the_space_group_names_a_monoclinic_cells_unique_axis(angles, group, axis):
    assert parse_cell(f"CRYST1   50.000   60.000   70.000  {angles} {group}\n").unique_axis == axis


def chunks_of(text):
    return list(StreamReader(io.StringIO(text), "a.stream"))


def test_a_chunk_that_is_written_again_keeps_its_serial_number():
    stream, file = StreamReader(io.StringIO(written().replace("number: 1", "number: 77")), "a"), io.StringIO()
    writer = StreamWriter(file, stream.geometry_text, CELL)
    for chunk in stream:
        writer.write(chunk)
    assert re.findall(r"serial number: (\d+)", file.getvalue()) == ["77", "2"]


def test_a_stream_without_peak_lists_is_refused():
    with pytest.raises(InputError, match="no-peaks-in-stream"):
        chunks_of(re.sub(r"(?s)Peaks from peak search.*?End of peak list\n", "", written()))


def test_peak_lists_of_format_2_2_name_no_panels():
    old = re.sub(r"(?m) +(p[01]|Panel)$", "", written()).replace("format 2.3", "format 2.2")
    geometry = StreamReader(io.StringIO(old), "a.stream").geometry
    assert (chunks_of(old)[0].q(geometry) == chunks_of(written())[0].q(geometry)).all()
