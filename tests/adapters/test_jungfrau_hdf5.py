"""slsReceiver's HDF5 files are read by the headers that lie beside their frames."""

import h5py
import numpy as np
import pytest

from beamloop.adapters.files.hdf5 import open_hdf5
from beamloop.errors import InputError
from tests.adapters.sls import CELL_15

NUMBERS = np.array([[1, 1], [2, 2], [3, 3]])


def opened(folder, changes):
    fields = {"frame number": NUMBERS, "timestamp": 100_000 * NUMBERS, "packets caught": 128}
    fields |= {"detector type": 3, "detector specific 3": CELL_15} | changes
    with h5py.File(path := folder / "run_master_0.h5", "w") as file:
        file["entry/data/data"] = np.full((3, 16, 16), 3000, np.uint16)
        for name, values in fields.items():
            file[f"entry/data/{name}"] = np.broadcast_to(values, (3, 2)).astype(np.uint64)
    return open_hdf5(path, None, False, "all", ())


@pytest.mark.parametrize(("field", "step"), [("frame number", 1), ("timestamp", 100_000)])
def test_an_image_of_two_shots_is_refused(tmp_path, field, step):
    with pytest.raises(InputError, match=r"Image 1 .* different shots"):
        opened(tmp_path, {field: step * np.array([[1, 1], [2, 3], [3, 4]])})


def test_the_gain_mode_is_read_from_ports_that_caught_something(tmp_path):
    caught = np.array([[1, 1], [1, 0], [1, 1]])
    file = opened(tmp_path, {"packets caught": 128 * caught, "detector specific 3": (CELL_15 | 1) * caught})
    assert file.settings == {CELL_15 | 1}
    assert file.storage_cells == {15}
    assert file.high_gain.tolist() == [1, 1, 1]


@pytest.mark.parametrize("kind", [1, 3])
def test_only_a_jungfraus_words_are_known_to_be_raw(tmp_path, kind):
    assert bool(opened(tmp_path, {"detector type": kind}).sign_of_stages) == (kind == 3)
