import os
import signal
from pathlib import Path

import pytest

pytest_plugins = ["tests.leaks"]

SHARED = Path(__file__).parents[2] / "shared"

# As for a node. Tests run side by side, and a pool of BLAS threads in each would only fight for cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# Tests that run side by side each get ports of their own, and their demos cores of their own.
WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
os.environ["BEAMLOOP_PORT_SHARE"] = f"{WORKER}/{os.environ.get('PYTEST_XDIST_WORKER_COUNT', 1)}"

# A script's background job ignores SIGINT, and so would the commands that tests start in order to interrupt them.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session")
def shared():
    """Real data and reference drills, which are kept beside the checkout."""
    if not (SHARED / "data").is_dir():
        pytest.skip(f"the real data is absent: there is no {SHARED / 'data'}")
    return SHARED
