"""One copy in memory of the tables that are read for every frame, however many lanes a machine has.

The reducer is bound by memory. One copy of its tables stays in the processor's shared cache, and a copy for each
process does not. So each table is mapped from a file in shared memory that is named by its content. Its users hold a
shared lock, and files that nobody holds are deleted when the next is mapped. Where any of this fails, the process keeps
its own copy.
"""

import fcntl
import mmap
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import xxhash

FOLDER = Path("/dev/shm")
LEAST_BYTES = 128 << 10


def shared(table: npt.NDArray[Any]) -> npt.NDArray[Any]:
    """An equal array, for a contiguous one. A write to it stays within this process."""
    if table.nbytes < LEAST_BYTES:
        return table
    content = table.data.cast("B")
    path = FOLDER / f"{_prefix()}{xxhash.xxh3_128_hexdigest(content)}"
    with (
        suppress(OSError),
        os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as file,
    ):
        if (status := os.fstat(file.fileno())).st_uid != os.getuid():
            return table
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # The mapping keeps it.
        if status.st_size < len(content):
            file.write(content)  # Another process may be writing the same bytes.
            file.flush()
        mapping = mmap.mmap(file.fileno(), len(content), access=mmap.ACCESS_COPY)
        mapped = np.frombuffer(mapping, np.uint8)
        _delete_unused()
        if np.array_equal(mapped, content):
            return mapped.view(table.dtype).reshape(table.shape)
    return table


def _prefix() -> str:
    return f"beamloop-table-{os.getuid()}-"


def _delete_unused() -> None:
    for path in FOLDER.glob(f"{_prefix()}*"):
        with (
            suppress(OSError),
            os.fdopen(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file,
        ):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            path.unlink()
