"""Compiled loops for the pixels' path, and the threads that run them without the GIL. `net/steps.py` says why.

Loading them takes most of a second, so only processes that move pixels do it. In any other, plain Python takes the
checksums, makes the parity and writes the files.
"""

import threading
from contextlib import suppress
from importlib import import_module
from types import ModuleType

# The modules `all_loops` and `tls_loop`, once they are loaded. `tls` stays None if this Python hides its OpenSSL.
loops: ModuleType | None = None
tls: ModuleType | None = None

_loading = threading.Lock()


def load() -> None:
    """Use the loops from now on. No other thread may be importing numba, except through this function."""
    global loops, tls
    with _loading:
        with suppress(AttributeError, ImportError):
            tls = import_module(f"{__name__}.tls_loop")
        loops = import_module(f"{__name__}.all_loops")
