"""The life of one node's process. It ends on SIGTERM or SIGINT, with its supervisor, and on any bug.

A node may be killed at any moment, so ending at once is always safe; carrying on after a bug is not.
"""

import asyncio
import ctypes
import fcntl
import gc
import logging
import os
import resource
import signal
import sys
from collections.abc import Callable, Coroutine
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from beamloop.deploy.logs import log_as_json
from beamloop.errors import InputError
from beamloop.net import compiled
from beamloop.net.build import own_build
from beamloop.net.restarts import noting_restarts
from beamloop.net.scheduling import run_ahead
from beamloop.net.stamps import DRAWN_SUFFIX, FOUNDED_SUFFIX, STAMP_SUFFIX

log = logging.getLogger(__name__)
T = TypeVar("T")

UNUSABLE_FOLDER = "Cannot use the folder"
SUPERVISOR_VARIABLE = "BEAMLOOP_SUPERVISOR"
_LIBC = ctypes.CDLL(None, use_errno=True)
_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -3, -4, -8
_ORDERLY_EXIT_S = 3
# Hits can wait to be indexed, and results cannot. On a full machine, thirty of a worker's threads weigh as one other.
WORKER_NICENESS = 15
# While a thread rewrites a segment, the loop waits this long after each system call. Python's own is 5 ms.
_GIL_TURN_S = 0.001


def run_to_end(name: str, program: Callable[[], Coroutine[Any, Any, T]]) -> T:
    """For a command with an answer. A signal ends the process with the status that shells give to Ctrl-C."""
    if (answer := run_process(name, program)) is None:
        raise SystemExit(128 + signal.SIGINT)
    return answer


def run_process(
    name: str,
    program: Callable[[], Coroutine[Any, Any, T]],
    folder: Path | None = None,
    starts: Path | None = None,
) -> T | None:
    """None after a signal. With `folder`, refuse to run while another process uses it.

    `starts` is the file in which a node notes its restarts.
    """
    log_as_json(name, os.environ.get("BEAMLOOP_LOG", "INFO").upper())
    _end_with_supervisor()
    own_build()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if folder is not None:
        _claim(folder)
    with noting_restarts(starts) if starts else nullcontext(), suppress(asyncio.CancelledError):
        return uvloop.run(_until_signalled(program))
    return None


def postpone_forced_exit(seconds: float) -> None:
    """After a signal, the process has only a moment to end by itself. This gives it more."""
    if left_s := signal.getitimer(signal.ITIMER_REAL)[0]:
        signal.setitimer(signal.ITIMER_REAL, left_s + seconds)


def keep_freed_memory(most_bytes: int = 512 << 20) -> None:
    """For a process that allocates every frame anew. glibc would return each to the kernel, and fault it in again."""
    if mallopt := getattr(_LIBC, "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, most_bytes)


def tune_for(role: str) -> None:
    if role in ("edge", "archive"):  # Each batch of pixels that they receive or read gets a new buffer.
        keep_freed_memory()
        getattr(_LIBC, "mallopt", lambda *_: 0)(
            _M_MMAP_MAX, 0
        )  # A block of raw frames may pass any threshold.
        sys.setswitchinterval(_GIL_TURN_S)
        compiled.load()
    # Reducers may fill every core. They wait for the edge node's answers, and Stop must wait for neither.
    if role in ("edge", "agent", "store"):
        run_ahead()
    # Each wait of a commit counts several times in a result's age. The ledger's other work keeps its place.
    if role == "ledger":
        run_ahead(alone=True)
    if role == "worker":
        os.nice(max(WORKER_NICENESS - os.nice(0), 0))
    if role == "ledger":  # Each fold takes megabytes and thousands of objects, and frees them all again.
        keep_freed_memory()
        gc.set_threshold(700, 0, 1000)  # So a collection walks a few thousand, and a full one is rare.


async def _until_signalled(program: Callable[[], Coroutine[Any, Any, T]]) -> T:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(_end_on_bug)
    task = asyncio.create_task(program())
    # A full collection walks every imported module, which stalls the loop for tens of milliseconds.
    gc.freeze()

    def stop() -> None:
        signal.alarm(_ORDERLY_EXIT_S)
        task.cancel()

    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop)
    return await task


def _end_on_bug(_: object, context: dict[str, Any]) -> None:
    error = context.get("exception")
    if error is None or isinstance(error, OSError | asyncio.CancelledError) or _peer_has_left(context):
        log.warning("%s: %r", context["message"], error)
        return
    log.critical("%s", context["message"], exc_info=error)
    os._exit(os.EX_SOFTWARE)


def _peer_has_left(context: dict[str, Any]) -> bool:
    """uvloop's TLS may write to a socket that it has just closed. That raises no `OSError`, and ends only that link."""
    error = context["exception"]
    is_closed = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return is_closed and context["message"] == "Fatal error on SSL protocol"


def _end_with_supervisor() -> None:
    if supervisor := os.environ.pop(SUPERVISOR_VARIABLE, None):
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != int(supervisor):
            raise SystemExit


def _claim(folder: Path) -> None:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(folder, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Held until the process ends.
        # A node vouches for what it finds, and a folder that was just copied into place may be only in memory.
        has_data = any(
            path.suffix not in (STAMP_SUFFIX, FOUNDED_SUFFIX, DRAWN_SUFFIX) for path in folder.iterdir()
        )
        if has_data and _LIBC.syncfs(descriptor):
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
    except BlockingIOError:
        raise InputError(f"Another process is using {folder}. This node is running already.") from None
    except OSError as error:
        raise InputError(
            f"{UNUSABLE_FOLDER} {folder}: {error.strerror}. Check its disk, and `data` in the cluster file."
        ) from None
