"""Equal tables share one file in memory, and a bad file or folder costs only the sharing."""

import numpy as np
import pytest

from beamloop.science import shared_tables
from beamloop.science.shared_tables import shared

TABLE = np.linspace(0, 1, 1 << 16, dtype=np.float32).reshape(2, -1)


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_tables, "FOLDER", tmp_path)
    return tmp_path


def test_equal_tables_have_one_file_which_goes_once_nobody_uses_it(folder):
    first, second = shared(TABLE), shared(TABLE.copy())
    [file] = folder.iterdir()
    first[0, 0] = 7
    assert np.array_equal(second, TABLE) and not second.flags.owndata
    del first
    other = shared(TABLE + 1)
    assert file.exists()
    del second
    assert np.array_equal(shared(TABLE + 1), other)
    assert not file.exists()


@pytest.mark.parametrize("size_bytes", [10, TABLE.nbytes])
def test_a_spoilt_file_is_never_used(folder, size_bytes):
    shared(TABLE)
    next(folder.iterdir()).write_bytes(bytes(size_bytes))
    assert np.array_equal(shared(TABLE), TABLE)


def test_without_the_folder_the_table_stays_as_it_is(folder):
    folder.rmdir()
    assert shared(TABLE) is TABLE
