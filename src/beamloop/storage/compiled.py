"""The compiled loops of the pixels' path. A node works without them, but its threads then queue for the GIL."""

from beamloop.net.transport.channel import compile_tls
from beamloop.storage.segments.parity import compile_parity


def load_compiled_loops() -> None:
    """It takes half a second, and a few the first time. No other thread may be importing numba meanwhile."""
    compile_parity()
    compile_tls()
