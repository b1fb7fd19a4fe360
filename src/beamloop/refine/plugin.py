"""What an indexer plug-in is, and the child process that hosts one: `python -m beamloop.refine.plugin NAME OPTION...`.

A plug-in is a context manager, `plugin(cell, options)`, that yields a function from scattering vectors to bases. It
only finds lattices. Which peaks they explain, and so their resolution, is worked out here, alike for every plug-in.
"""

import os
import pkgutil
import select
import signal
import struct
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, ExitStack
from enum import IntEnum
from importlib.metadata import entry_points
from typing import BinaryIO, TypeAlias

import numpy as np
import numpy.typing as npt

from beamloop.errors import BeamloopError, InputError
from beamloop.model.records import CRYSTAL, Table
from beamloop.science.cell import Cell, Matrix, parse_cell
from beamloop.science.resolution import resolution_a

FindBases: TypeAlias = Callable[[Matrix], Iterable[npt.ArrayLike]]
"""(n, 3) vectors in 1/angstrom -> for each crystal, its conventional vectors as rows, in angstrom."""

Plugin: TypeAlias = Callable[[Cell, Sequence[str]], AbstractContextManager[FindBases]]

HEADER = struct.Struct("<BI")  # A `Frame`, and the length of what follows.
MAX_CRYSTALS = 32
_FITS_TURNS = 0.2
TIDY_UP_S = 2.0  # Between the SIGINT that ends a child and the SIGKILL.


class Frame(IntEnum):
    CELL = 0  # The text of a cell file. The reply is empty.
    PEAKS = 1  # float32 vectors. The reply holds CRYSTALs.
    DONE = 2
    ERROR = 3  # A message. The child then ends.


def load_plugin(name: str) -> Plugin:
    installed = {point.name: point.value for point in entry_points(group="beamloop.indexers")}
    if name not in installed and ":" not in name:
        raise InputError(
            f"No indexer is called {name!r}. Install its package, name it as module:function, "
            f"or use one of: {', '.join(['builtin', *sorted(installed)])}."
        )
    plugin: Plugin = pkgutil.resolve_name(installed.get(name, name))
    return plugin


def describe(q: Matrix, bases: Iterable[npt.ArrayLike], cell: Cell) -> Table:
    """CRYSTALs, the one with the most peaks first. A basis that explains fewer than three peaks is no crystal."""
    crystals = []
    for basis in bases:
        turns = q @ (cell.to_primitive @ np.reshape(basis, (3, 3))).T
        lengths = np.linalg.norm(q[(abs(turns - turns.round()) < _FITS_TURNS).all(axis=1)], axis=1)
        if len(lengths) >= 3:
            crystals.append((np.reshape(basis, (3, 3)), resolution_a(np.sort(lengths)), len(lengths)))
    return np.array(sorted(crystals, key=lambda crystal: -crystal[2])[:MAX_CRYSTALS], CRYSTAL)


def _serve(
    name: str, options: Sequence[str], requests: BinaryIO, reply: Callable[[Frame, bytes], None]
) -> None:
    with ExitStack() as stack:
        while header := requests.read(HEADER.size):
            kind, size = HEADER.unpack(header)
            content = requests.read(size)
            if kind == Frame.CELL:
                stack.close()
                cell = parse_cell(content.decode())
                find_bases = stack.enter_context(load_plugin(name)(cell, options))
                reply(Frame.DONE, b"")
            else:
                q = np.frombuffer(content, "<f4").reshape(-1, 3).astype(np.float64)
                reply(Frame.DONE, describe(q, find_bases(q), cell).tobytes())
        signal.signal(signal.SIGINT, signal.SIG_IGN)


def _end_with_the_worker(requests: BinaryIO) -> None:
    """Even in the middle of a hit that hangs, and with whatever the plug-in has started."""
    hung_up = select.poll()
    hung_up.register(requests, select.POLLHUP)
    hung_up.poll()
    os.killpg(0, signal.SIGINT)
    time.sleep(TIDY_UP_S)
    os.killpg(0, signal.SIGKILL)


def _interrupt_once(*_: object) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    raise SystemExit


def _main(name: str, *options: str) -> None:
    os.setsid()  # From here on, the process group is this child and whatever the plug-in starts.
    # The plug-in may print or read as it likes, without reaching the worker's pipes.
    requests, replies = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "wb")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    threading.Thread(target=_end_with_the_worker, args=[requests], daemon=True).start()

    def reply(kind: Frame, content: bytes) -> None:
        replies.write(HEADER.pack(kind, len(content)) + content)
        replies.flush()

    signal.signal(signal.SIGINT, _interrupt_once)
    try:
        _serve(name, options, requests, reply)
    except Exception as error:
        if not isinstance(error, BeamloopError):
            traceback.print_exc()
        reply(Frame.ERROR, (str(error) if isinstance(error, BeamloopError) else repr(error)).encode())
    finally:
        os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    _main(*sys.argv[1:])
