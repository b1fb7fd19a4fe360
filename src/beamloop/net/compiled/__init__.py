"""Compiled loops for the pixels' path. Each gives up the GIL once, where Python would do so many times.

A thread that finds the GIL taken sleeps, and is slow to wake. So a process manages only a few thousand such turns a
second, however many cores it has (journal/one-node-s-pixel-path.md). Everything also works without these loops.
"""

from contextlib import suppress
from importlib import import_module
from types import ModuleType

# The modules `byte_loops` and `tls_loop`, once they are loaded.
loops: ModuleType | None = None
tls: ModuleType | None = None


def load() -> None:
    """Use the loops from now on, where this Python and its libraries allow. No other thread may be importing numba."""
    global loops, tls
    with suppress(AttributeError):
        loops = import_module(f"{__name__}.byte_loops")
    with suppress(AttributeError, ImportError):
        tls = import_module(f"{__name__}.tls_loop")
