import gc
import os
import signal
from pathlib import Path

import pytest

pytest_plugins = ["tests.leaks", "tests.tiers.plugin"]

SHARED = Path(__file__).parents[2] / "shared"

# As for a node. Tests run side by side, and a pool of BLAS threads in each would only fight for cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# The workers of `pytest -n` each get ports of their own. tests/tiers/jobs.py does the same for its processes.
if worker := os.environ.get("PYTEST_XDIST_WORKER"):
    os.environ["BEAMLOOP_PORT_SHARE"] = (
        f"{worker.removeprefix('gw')}/{os.environ['PYTEST_XDIST_WORKER_COUNT']}"
    )

# A script's background job ignores SIGINT, and so would the commands that tests start in order to interrupt them.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_finish():
    """As in a node: a full garbage collection would walk every module, and stall the nodes in this process."""
    gc.freeze()


@pytest.fixture(scope="session")
def shared():
    """Real data and reference drills, which are kept beside the checkout."""
    if not (SHARED / "data").is_dir():
        pytest.skip(f"the real data is absent: there is no {SHARED / 'data'}")
    return SHARED
