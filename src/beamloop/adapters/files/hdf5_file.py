"""Opens an HDF5 file for reading, so that whatever goes wrong within it becomes an error that names the file."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from beamloop.errors import InputError, require


@contextmanager
def opened(path: Path) -> Iterator[Any]:
    h5py = require("h5py", "files")
    require("hdf5plugin", "files")
    try:
        with h5py.File(path, "r", swmr=True) as file:
            yield file
    except InputError:
        raise
    except (OSError, RuntimeError, KeyError, ValueError, TypeError, IndexError, AttributeError) as error:
        raise InputError(
            f"Cannot read {path}: {error}. Check that it is whole, that the data files it points to lie "
            "beside it, and that the geometry is the right one."
        ) from None
