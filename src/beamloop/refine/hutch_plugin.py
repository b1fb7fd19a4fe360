"""The built-in indexer as a plug-in, so that a ledger can run it in a child process.

There it cannot hold the ledger's interpreter lock, and a hit that kills it cannot take every ledger with it.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from beamloop.refine.plugin import FindBases
from beamloop.science.cell import Cell
from beamloop.science.indexing import Indexer

NICENESS = 5  # On a busy machine, reducing and counting frames go first.


@contextmanager
def builtin(cell: Cell, _options: Sequence[str]) -> Iterator[FindBases]:
    indexer = Indexer(cell)
    indexer.warm_up()
    os.nice(
        max(NICENESS - os.nice(0), 0)
    )  # Only now, since workers on this machine may wait for the same kernels.
    yield lambda q: [crystal.basis for crystal in indexer.index(q)]
