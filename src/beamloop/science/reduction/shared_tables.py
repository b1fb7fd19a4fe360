"""One copy in memory of the tables that are read for every frame, however many lanes a machine has.

The reducer is bound by memory. One copy of its tables stays in the processor's shared cache, and a copy for each
process does not. The first process that needs a table puts it in an anonymous file, and listens on an abstract socket
that is named by the content. From that socket the others learn whose file to map. The kernel frees both with their
last user, so nothing is left behind however a process ends. Where any of this fails, the process keeps its own copy.
"""

import errno
import mmap
import os
import socket
import struct
import weakref
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import xxhash

LEAST_BYTES = 128 << 10

_PEER = struct.Struct("iII")  # Process, user and group.


def shared(table: npt.NDArray[Any]) -> npt.NDArray[Any]:
    """An equal array, for a contiguous one. A write to it stays within this process."""
    if table.nbytes < LEAST_BYTES:
        return table
    content = table.data.cast("B")
    with suppress(OSError, ValueError):
        name = f"beamloop-table-{os.getuid()}-{xxhash.xxh3_128_hexdigest(content)}"
        mapped = np.frombuffer(_offer(name, content) or _find(name, len(content)), np.uint8)
        if np.array_equal(mapped, content):
            return mapped.view(table.dtype).reshape(table.shape)
    return table


def _offer(name: str, content: memoryview) -> mmap.mmap | None:
    """None if another is offering it. The offer lasts as long as the mapping."""
    with ExitStack() as undo:
        sign = undo.enter_context(socket.socket(socket.AF_UNIX))
        with os.fdopen(os.memfd_create(name), "r+b") as file:
            file.write(content)
            file.flush()
            mapping = mmap.mmap(
                file.fileno(), len(content), access=mmap.ACCESS_COPY
            )  # It keeps the file open.
        try:
            sign.bind(f"\0{name}")
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                return None
            raise
        sign.listen(socket.SOMAXCONN)  # Nobody is ever accepted, so a paused process holds nobody up.
        weakref.finalize(mapping, undo.pop_all().close)
        return mapping


def _find(name: str, size_bytes: int) -> mmap.mmap:
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as asking:
        asking.connect(f"\0{name}")
        process, user, _ = _PEER.unpack(asking.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
    for link in Path(f"/proc/{process}/fd").iterdir() if user == os.getuid() else ():
        with suppress(FileNotFoundError):
            if link.readlink().name.startswith(f"memfd:{name}"):
                with link.open("rb") as file:
                    return mmap.mmap(file.fileno(), size_bytes, access=mmap.ACCESS_COPY)
    raise FileNotFoundError(name)
