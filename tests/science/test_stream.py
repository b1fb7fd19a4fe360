import gzip
import io
from dataclasses import replace

import numpy as np
import pytest

from beamloop.cli.main import main
from beamloop.errors import InputError
from beamloop.model.records import PEAK
from beamloop.science.cell import Cell
from beamloop.science.formats.crystfel_stream import (
    Chunk,
    StreamCrystal,
    StreamReader,
    StreamWriter,
    read_stream,
)
from beamloop.science.geometry import parse_geometry, tiled_geometry
from tests.science.patterns import is_correct

CELL = Cell(40, 55, 70, 80, 95, 105)


def written():
    file = io.StringIO()
    writer = StreamWriter(file, tiled_geometry((64, 64), 1.0, 100, 9500, (2, 1)).text(), CELL)
    peaks = np.array([(10, 20, 500), (3.25, 40.5, 7)], PEAK)
    writer.write(Chunk("a.cxi", "//0", peaks, {"header/int/epoch": "7"}, [StreamCrystal(CELL.basis, 2.5)]))
    writer.write(Chunk("b\n----- End chunk -----", None, peaks[:0]))
    return file.getvalue()


def command(*arguments):
    with pytest.raises(SystemExit) as end:
        main(["index", *map(str, arguments)])
    return end.value.code


@pytest.mark.parametrize("copies", [1, 2])
def test_what_is_written_is_read_back_also_from_joined_files(copies):
    chunks = list(StreamReader(io.StringIO(written() * copies), "a.stream"))
    assert [len(chunk.peaks) for chunk in chunks] == [2, 0] * copies
    chunk = chunks[0]
    assert (chunk.filename, chunk.event, chunk.fields["header/int/epoch"]) == ("a.cxi", "//0", "7")
    assert chunk.peaks.tolist() == [(10, 20, 500), (3.25, 40.5, 7)]
    assert chunk.panels == ["p0", "p1"]
    assert chunk.crystals[0].basis == pytest.approx(CELL.basis, abs=1e-3)
    assert chunk.crystals[0].resolution_a == 2.5


def test_a_spot_at_array_index_10_20_is_half_a_pixel_further_in_the_file():
    assert "\n  10.50   20.50 " in written()


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda text: "", "begins with"),
        (lambda text: text[: text.index("astar")], "'--- End crystal' is missing"),
        (lambda text: text.replace("----- End chunk -----\n", "", 1), "'----- End chunk -----' is missing"),
        (lambda text: text.replace("10.50", "ten"), r"line \d+.*ten"),
        (lambda text: text.replace("bstar", "b"), "bstar"),
        (lambda text: text + text.replace("100", "120"), "different geometry"),
    ],
)
def test_damage_is_named(damage, message):
    with pytest.raises(InputError, match=message):
        list(StreamReader(io.StringIO(damage(written())), "a.stream"))


def test_a_photon_energy_that_is_not_in_ev_is_refused():
    stream = StreamReader(io.StringIO(written().replace("eV = 9500.0", "eV = 9.5")), "a.stream")
    with pytest.raises(InputError, match=r"a\.cxi, photon_energy_eV is 9\.5"):
        next(iter(stream)).q(stream.geometry)


def test_a_failed_run_leaves_no_output_and_never_touches_its_input(tmp_path, capsys):
    source, cell = tmp_path / "in.stream.gz", tmp_path / "a.cell"
    source.write_bytes(gzip.compress(written().encode())[:-20])
    cell.write_text(CELL.text())
    assert command(source, "--cell", cell, "-o", tmp_path / "out.stream") == 1
    assert "cannot be read further" in capsys.readouterr().err
    source.write_bytes(whole := gzip.compress(written().encode()))
    assert command(source, "--cell", cell, "-o", source) == 1
    assert (set(tmp_path.iterdir()), source.read_bytes()) == ({source, cell}, whole)


@pytest.mark.parametrize(
    ("name", "cell", "at_least"), [("cpv_cspad.stream.gz", "cpv", 236), ("lysozyme_pal.stream", "hewl", 3)]
)
def test_the_index_command_finds_the_authors_lattices(shared, tmp_path, name, cell, at_least):
    source, output = shared / "data/streams" / name, tmp_path / "out.stream"
    assert command(source, "--cell", shared / f"data/cell/{cell}.cell", "-o", output) == 0
    right = 0
    with read_stream(source) as theirs, read_stream(output) as ours:
        for given, found in zip(theirs, ours, strict=True):
            assert (found.event, found.panels) == (given.event, given.panels)
            assert np.allclose(found.q(ours.geometry), given.q(theirs.geometry))
            right += any(is_correct(it.basis, [c.basis for c in given.crystals]) for it in found.crystals)
    assert right >= at_least


def test_a_chunks_unset_camera_length_is_not_believed():
    geometry = replace(tiled_geometry((64, 64), 1.0, 100, 9500), distance_mm=None)
    chunk = Chunk("a.cxi", None, np.array([(10, 20, 500)], PEAK), {"average_camera_length": "0.000000 m"})
    with pytest.raises(InputError, match="0 mm is impossible"):
        chunk.q(geometry)


def test_modules_keep_their_rows_if_the_last_lacks_a_panel():
    text = "photon_energy = 12000\nclen = 0.12\nres = 5000\ndim0 = %\ndim2 = ss\ndim3 = fs\n"
    for n in range(5):
        keys = {"dim1": n // 2, "min_fs": 0, "max_fs": 99, "min_ss": n % 2 * 50, "max_ss": n % 2 * 50 + 49}
        keys |= {"corner_x": -50, "corner_y": 50 * n - 125, "fs": "x", "ss": "y"}
        text += "".join(f"p{n}/{key} = {value}\n" for key, value in keys.items())
    geometry, peaks = parse_geometry(text), np.zeros(1, PEAK)
    peaks["fs"], peaks["ss"] = 10, 20
    chunk = Chunk("a.h5", None, peaks, panels=["p4"])
    assert chunk.q(geometry) == pytest.approx(geometry.q([10], [220]))
