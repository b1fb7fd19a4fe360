"""Processes that work for a command. They end with it, however it ends."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from contextlib import contextmanager

from beamloop.deploy.process import keep_freed_memory
from beamloop.errors import BeamloopError


@contextmanager
def process_pool(count: int, module: str, command: str) -> Iterator[ProcessPoolExecutor]:
    """Each process starts when there is work for it, with `module` already imported."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([module])
    pool = ProcessPoolExecutor(count, context, _begin)
    try:
        yield pool
    except BrokenExecutor:
        raise BeamloopError(
            f"A process of the {command} was killed. Check the memory, and {command} again."
        ) from None
    finally:
        pool.shutdown(cancel_futures=True)


def _begin() -> None:
    def wait() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    keep_freed_memory()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=wait, daemon=True).start()
