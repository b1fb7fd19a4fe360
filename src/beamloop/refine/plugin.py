"""What an indexer plug-in is, and the child process that hosts one: `python -m beamloop.refine.plugin NAME OPTION...`.

A plug-in is a context manager, `plugin(cell, options)`, that yields a function from scattering vectors to bases. It
only finds lattices. Which peaks they explain, and so their resolution, is worked out here, alike for every plug-in.
"""

import pkgutil
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack
from enum import IntEnum
from functools import partial
from importlib.metadata import entry_points
from typing import TypeAlias

import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.errors import InputError
from beamloop.model.records import CRYSTAL, Table
from beamloop.net.children import Request, serve
from beamloop.science.cell import Cell, Matrix, has_volume, parse_cell
from beamloop.science.resolution import resolution_a

FindBases: TypeAlias = Callable[[Matrix], Iterable[npt.ArrayLike]]
"""(n, 3) vectors in 1/angstrom -> for each crystal, its conventional vectors as rows, in angstrom."""

Plugin: TypeAlias = Callable[[Cell, Sequence[str]], AbstractContextManager[FindBases]]

MAX_CRYSTALS = 32
_FITS_TURNS = 0.2
_MOST_VOLUMES = 10.0


class Frame(IntEnum):
    CELL = 0  # The text of a cell file. The reply is empty.
    PEAKS = 1  # float32 vectors. The reply holds CRYSTALs.
    MANY_PEAKS = 2  # A MessagePack list of such requests. The reply is a list of their replies.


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
    """CRYSTALs, the one with the most peaks first.

    A basis that explains fewer than three peaks is no crystal. Nor is a far too small or large one, which fits any.
    """
    crystals = []
    for basis in (np.reshape(np.asarray(it, np.float64), (3, 3)) for it in bases):
        size = abs(np.linalg.det(basis) / np.linalg.det(cell.basis)) if has_volume(basis) else 0.0
        if not 1 / _MOST_VOLUMES < size < _MOST_VOLUMES:
            continue
        turns = q @ (cell.to_primitive @ basis).T
        lengths = np.linalg.norm(q[(abs(turns - turns.round()) < _FITS_TURNS).all(axis=1)], axis=1)
        if len(lengths) >= 3:
            crystals.append((basis, resolution_a(np.sort(lengths)), len(lengths)))
    return np.array(sorted(crystals, key=lambda crystal: -crystal[2])[:MAX_CRYSTALS], CRYSTAL)


def _answer(
    name: str, options: Sequence[str], requests: Iterator[Request], reply: Callable[[bytes], None]
) -> None:
    def crystals_in(peaks: bytes) -> bytes:
        q = np.frombuffer(peaks, "<f4").reshape(-1, 3).astype(np.float64)
        return describe(q, find_bases(q), cell).tobytes()

    with ExitStack() as stack:
        for kind, content in requests:
            if kind == Frame.CELL:
                stack.close()
                cell = parse_cell(content.decode())
                find_bases = stack.enter_context(load_plugin(name)(cell, options))
                reply(b"")
            elif kind == Frame.PEAKS:
                reply(crystals_in(content))
            else:
                reply(msgspec.msgpack.encode([*map(crystals_in, msgspec.msgpack.decode(content))]))


if __name__ == "__main__":
    serve(partial(_answer, sys.argv[1], sys.argv[2:]), own_session=True)
