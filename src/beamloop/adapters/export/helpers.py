"""The processes that render hits for an export. They end with it, however it ends."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple

from beamloop.errors import BeamloopError

_MOST = 16  # One process cannot fetch and write for more.
_BYTES_EACH = 16 << 20  # Of stored hits. Less does not repay the start of a process.


class Helpers(NamedTuple):
    pool: Executor
    size: int


@contextmanager
def helpers_for(size_bytes: int) -> Iterator[Helpers]:
    count = max(1, min(len(os.sched_getaffinity(0)), size_bytes // _BYTES_EACH, _MOST))
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["beamloop.adapters.export.render"])
    pool = ProcessPoolExecutor(count, context, _end_with_parent) if count > 1 else ThreadPoolExecutor(1)
    try:
        yield Helpers(pool, count)
    except BrokenExecutor:
        raise BeamloopError(
            "A process of the export was killed. Check the memory, and export again."
        ) from None
    finally:
        pool.shutdown(cancel_futures=True)


def _end_with_parent() -> None:
    def wait() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=wait, daemon=True).start()
