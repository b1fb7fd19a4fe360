"""What Linux's scheduler tells of a thread, and which processes it should run first."""

import ctypes
import os
import platform
import struct
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

T = TypeVar("T")

AHEAD_NICENESS, SHORT_SLICE_S = -15, 0.0001
STATISTICS_FILE = "/proc/thread-self/schedstat"

_SCHED_SETATTR = {
    "x86_64": 314,
    "aarch64": 274,
    "ppc64le": 355,
}  # Python and older C libraries lack this call.
_RESET_ON_FORK = 1
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_pread = ctypes.PyDLL(None).pread  # It keeps the GIL, which would take far longer to win back.
_pread.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_long


class _OwnStatistics(threading.local):
    """Those of the calling thread. Their file is closed when the thread ends."""

    def __init__(self) -> None:
        self.text = ctypes.create_string_buffer(96)
        self.descriptor = -1
        self.device_s = 0.0  # How long it has waited for devices in all.
        with suppress(OSError):  # Some sandboxes lack it.
            self.descriptor = os.open(STATISTICS_FILE, os.O_RDONLY)
            weakref.finalize(self.text, os.close, self.descriptor)


_own = _OwnStatistics()


def thread_times_s() -> tuple[float, float]:
    """How long the calling thread has run in all, and how long it has waited for a core."""
    has_text = _pread(_own.descriptor, _own.text, len(_own.text) - 1, 0) > 0
    return time.thread_time(), int(_own.text.value.split()[1]) / 1e9 if has_text else 0.0


def _asleep_s() -> float:
    """A clock that runs only while the calling thread sleeps."""
    _, waited_s = thread_times_s()
    while True:  # A reading in which the thread lost its core would be off by that wait.
        now_s, before_s = time.monotonic(), waited_s
        ran_s, waited_s = thread_times_s()
        if waited_s == before_s:
            return now_s - ran_s - waited_s


@contextmanager
def waiting_for_device() -> Iterator[None]:
    """Marks a system call that waits for a disk. The time counts, except while the thread runs or waits for a core."""
    began_s = _asleep_s()
    try:
        yield
    finally:
        note_device_time(max(_asleep_s() - began_s, 0.0))


def note_device_time(seconds: float) -> None:
    """The calling thread has waited so long for a disk."""
    _own.device_s += seconds


def timing_device(function: Callable[..., T], *arguments: Any) -> tuple[T, float]:
    """Call it. Returns its result, and for how long it was `waiting_for_device`."""
    before_s = _own.device_s
    return function(*arguments), _own.device_s - before_s


def run_ahead(*, alone: bool = False) -> None:
    """For a process that others wait for, and that works in short bursts.

    The threads and processes that it starts later do the same, unless it runs ahead `alone`.
    With a short slice, Linux 6.12 and later lets a thread that wakes take a core at once, and that needs no privilege.
    The niceness does, and is left alone without it. journal/the-node-s-latency.md has what each gains.
    """
    _schedule(os.SCHED_OTHER, os.nice(0), SHORT_SLICE_S, _RESET_ON_FORK * alone)
    with suppress(PermissionError):
        os.nice(0 if os.nice(0) else AHEAD_NICENESS)  # An operator's own choice stays.


def run_in_bulk() -> None:
    """For a thread that computes for long. It would otherwise take the core from its waker, which holds the GIL."""
    _schedule(os.SCHED_BATCH, max(os.nice(0), 0), 0.0)


def _schedule(policy: int, niceness: int, slice_s: float, flags: int = 0) -> None:
    """Of the calling thread. A slice of 0 is the kernel's own. A refusal changes nothing, and costs only speed."""
    if number := _SCHED_SETATTR.get(platform.machine()):
        fields = _SCHED_ATTR.size, policy, flags, niceness, 0, round(slice_s * 1e9), 0, 0
        ctypes.CDLL(None).syscall(number, 0, _SCHED_ATTR.pack(*fields), 0)
