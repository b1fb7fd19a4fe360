"""What `compiled.loops` offers. Importing it compiles the loops, or loads them from numba's cache."""

from beamloop.net.compiled.byte_loops import add_pages, checksums_of, read_spans, zero_spans
from beamloop.net.compiled.file_loop import commit
from beamloop.net.compiled.native import serve
from beamloop.net.compiled.socket_loops import Receiving, move_plainly, sending
from beamloop.net.compiled.workers import Call, run_on_a_worker

__all__ = [
    "Call",
    "Receiving",
    "add_pages",
    "checksums_of",
    "commit",
    "move_plainly",
    "read_spans",
    "run_on_a_worker",
    "sending",
    "serve",
    "zero_spans",
]
