"""What Linux's scheduler tells of a thread, and which processes it should run first."""

import ctypes
import os
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any

_pread = ctypes.PyDLL(None).pread  # It keeps the GIL, which would take far longer to win back.
_pread.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_long


class _OwnStatistics(threading.local):
    """The calling thread's file of statistics. It is closed when the thread ends."""

    def __init__(self) -> None:
        self.text = ctypes.create_string_buffer(96)
        self.descriptor = -1
        with suppress(OSError):  # Some sandboxes lack it.
            self.descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
            weakref.finalize(self.text, os.close, self.descriptor)


_own = _OwnStatistics()


def thread_times_s() -> tuple[float, float]:
    """How long the calling thread has run in all, and how long it has waited for a core."""
    has_text = _pread(_own.descriptor, _own.text, len(_own.text) - 1, 0) > 0
    return time.thread_time(), int(_own.text.value.split()[1]) / 1e9 if has_text else 0.0


def time_asleep(function: Callable[..., object], *arguments: Any) -> float:
    """Call it, and return for how long it neither ran nor waited for a core."""
    began_s = time.monotonic() - sum(thread_times_s())
    function(*arguments)
    return max(time.monotonic() - sum(thread_times_s()) - began_s, 0.0)
