"""The parsers that commands and gateways reach, fed with damaged and outsized texts: a result or a refusal, at once."""

import time
from contextlib import suppress

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from beamloop.control.agent.rules import cell_of
from beamloop.control.readable import readable_cell, storable_cell
from beamloop.errors import InputError
from beamloop.model.commands import Command
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.geometry import geometry_for, parse_geometry, tiled_geometry
from tests.control.bench import Bench

GEOMETRY = tiled_geometry((64, 64), 0.4, 100.0, 9500.0, (2, 1)).text()
CELL = Cell(58.5, 58.5, 151.3, lattice_type="tetragonal", unique_axis="c").text()
CRYST1 = "CRYST1   58.500   58.500  151.300  90.00  90.00  90.00 P 41 21 2     8\n"
PIECES = st.text(max_size=4) | st.sampled_from(
    ["nan", "inf", "1e999", "-", "0", "9" * 30, "é", "\0", "/", "=", "\n"]
)
LONG = 20_000
OUTSIZED_GEOMETRIES = {
    "digits in a direction": f"{GEOMETRY}p0/fs = {'1' * 1500}\n",
    "digits in a number": f"{GEOMETRY}p0/corner_x = {'1' * LONG},\n",
    "keys": "".join(f"corner_{it}x = 1\n" for it in range(LONG)) + GEOMETRY,
    "keys for many panels": "".join(f"k{it} = 1\np{it}/res = 1\n" for it in range(LONG // 2)),
}


@st.composite
def damaged(draw, text):
    for _ in range(draw(st.integers(1, 3))):
        at = draw(st.integers(0, len(text)))
        text = text[:at] + draw(PIECES) + text[at + draw(st.integers(0, 6)) :]
    return text


@settings(max_examples=300, deadline=None, derandomize=True)
@given(damaged(CELL) | damaged(CRYST1))
def test_a_cell_is_refused_or_can_be_read_as_it_is_stored(text):
    try:
        stored = storable_cell(text)
    except InputError:
        return
    assert parse_cell(parse_cell(stored).text()).parameters == pytest.approx(parse_cell(text).parameters)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(damaged(GEOMETRY))
def test_a_geometry_is_refused_or_can_be_read_as_it_is_stored(text):
    try:
        geometry = parse_geometry(text)
    except InputError:
        return
    assert parse_geometry(geometry.text()).shape == geometry.shape


@pytest.mark.parametrize(("group", "cause"), [("P4(3)2(1)2", "not a space group"), ("C2", "does not fit")])
def test_a_wrong_space_group_is_refused_when_it_is_steered_and_still_read_where_it_was_stored(group, cause):
    text = parse_cell(CRYST1).text().replace("P 41 21 2", group)
    with pytest.raises(InputError, match=cause):
        cell_of(Command("id", 0, {"sample": "a"}, cell=text), {"sample": "a"})
    assert readable_cell(text) == text


def test_a_space_group_outside_ascii_is_refused():
    with pytest.raises(InputError, match="ASCII"):
        parse_cell(CRYST1.replace("P 41 21 2 ", "P 41 21 2 é"))


@pytest.mark.parametrize("name", [*OUTSIZED_GEOMETRIES, "digits in a cell"])
def test_an_outsized_text_takes_little_time(name):
    began = time.thread_time()
    with suppress(InputError):
        if name in OUTSIZED_GEOMETRIES:
            parse_geometry(OUTSIZED_GEOMETRIES[name])
        else:
            parse_cell(f"a = {'1' * LONG}")
    assert time.thread_time() - began < 0.5


@pytest.mark.parametrize("text", ["{}\n", "{}=\n", "{0}/{0} = {0}\n", GEOMETRY + "p0/fs = {}\n"])
def test_no_error_quotes_the_file_that_a_command_names(tmp_path, text):
    (tmp_path / "g").write_text(text.format("not-for-viewers"))
    with pytest.raises(InputError, match="Geometry") as refusal:
        geometry_for(replace(Bench().cluster, folder=str(tmp_path)))
    assert "not-for-viewers" not in str(refusal.value)


def test_an_epoch_that_the_wire_cannot_carry_is_refused_as_the_command_is_decoded():
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode(b'{"id": "a", "epoch": 0, "reindex": {"epochs": [%d]}}' % 2**70, type=Command)
