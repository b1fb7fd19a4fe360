"""Appending to a file and syncing it, in one compiled call."""

import errno
import fcntl
import os
import time
from collections.abc import Generator, Sequence
from typing import Any

import numba
from numba.core.types import ExternalFunction, intc, intp

from beamloop.net.compiled.native import bytes_at, errno_at, loop, pread, scratch, variadic, words_at, write
from beamloop.net.compiled.workers import DEVICE_NS, OWN, Call, address_of
from beamloop.net.scheduling import STATISTICS_FILE

PAGE_BYTES = 4096
_MAX_SPANS = 1024  # Linux's IOV_MAX.
_PATH, _FOLDER, _STATISTICS, _BUFFER, _BUFFER_BYTES, _AT, _FIRST, _COUNT, _SPANS = range(OWN, OWN + 9)
_SYNCED = 1
_EINTR, _EINVAL, _SET_FLAGS, _START, _END = errno.EINTR, errno.EINVAL, fcntl.F_SETFL, os.SEEK_SET, os.SEEK_END
_WRITE, _CREATE, _DIRECT, _READ = (
    os.O_WRONLY | os.O_CLOEXEC,
    os.O_CREAT,
    os.O_DIRECT,
    os.O_CLOEXEC,
)
_MONOTONIC, _THREAD_TIME = time.CLOCK_MONOTONIC, time.CLOCK_THREAD_CPUTIME_ID

_open, _fcntl = variadic("open", intp), variadic("fcntl", intc)
_close = ExternalFunction("close", intc(intc))
_fsync = ExternalFunction("fsync", intc(intc))
_fdatasync = ExternalFunction("fdatasync", intc(intc))
_lseek = ExternalFunction("lseek", intp(intc, intp, intc))
_writev = ExternalFunction("writev", intp(intc, intp, intc))
_copy = ExternalFunction("mempcpy", intp(intp, intp, intp))
_clock = ExternalFunction("clock_gettime", intc(intc, intp))
_part: Any = numba.njit(error_model="numpy")


def commit(
    path: str, parts: Sequence[memoryview], *, new: bool, aligned: Any = None, at: int | None = None
) -> Generator[Call, int, bool]:
    """Append the parts and sync the file, or raise `OSError`. A `new` one may be made, and its name is synced too.

    With an `aligned` buffer, whole pages bypass the page cache. Returns False if the file system has refused that.
    With `at`, the parts are written from there over what the file has. The last is then a mark that the next commit
    will write over, so it always goes through the page cache.
    """
    names = [os.fsencode(it) + b"\0" for it in (path, path.rpartition("/")[0], STATISTICS_FILE)]
    numbers = [address_of(names[0]), address_of(names[1]) * new, address_of(names[2])]
    numbers += [address_of(aligned), len(aligned)] if aligned else [0, 0]
    call = Call(_commit, [*numbers, -1 if at is None else at, 0], filter(len, parts), (names, aligned))
    if (result := (yield call)) != _SYNCED:
        raise OSError(-result, os.strerror(-result), path)
    return bool(call.words[_BUFFER] or not aligned)


@_part  # type: ignore[untyped-decorator]
def _asleep_ns(statistics: int) -> int:
    """A clock that stands still while this thread runs or waits for a core, as `scheduling.waiting_for_device` has."""
    text, total_ns = scratch(), 0
    for clock, sign in (_MONOTONIC, 1), (_THREAD_TIME, -1):
        _clock(intc(clock), text)
        total_ns += sign * (words_at(text)[0] * 1_000_000_000 + words_at(text)[1])
    waited_ns = field = 0
    for at in range(pread(intc(statistics), text, 64, 0)):
        digit = intp(bytes_at(text)[at]) - 48
        if digit < 0:
            field += 1
        elif field == 1:
            waited_ns = 10 * waited_ns + digit
    return total_ns - waited_ns


@_part  # type: ignore[untyped-decorator]
def _pass_over(call: int, size_bytes: int) -> None:
    """So many more bytes of the call's parts have been written."""
    words = words_at(call)
    while size_bytes:
        span = _SPANS + 2 * words[_FIRST]
        step = min(size_bytes, words[span + 1])
        words[span], words[span + 1], size_bytes = (
            words[span] + step,
            words[span + 1] - step,
            size_bytes - step,
        )
        words[_FIRST] += not words[span + 1]


@_part  # type: ignore[untyped-decorator]
def _gather(call: int, most_bytes: int) -> int:
    """Copy the next bytes into the aligned buffer, and return how many there were. A mark is left out."""
    words, size_bytes = words_at(call), 0
    for span in range(_SPANS + 2 * words[_FIRST], _SPANS + 2 * (words[_COUNT] - (words[_AT] >= 0)), 2):
        step = min(words[span + 1], most_bytes - size_bytes)
        _copy(words[_BUFFER] + size_bytes, words[span], step)
        size_bytes += step
    return size_bytes


@_part  # type: ignore[untyped-decorator]
def _write_direct(call: int, file: int, offset: int, statistics: int) -> bool:
    """Write up to the end of the last whole page. The rest of the file's last page goes through the page cache."""
    words = words_at(call)
    written = write(file, words[_BUFFER], _gather(call, -offset % PAGE_BYTES))
    if written < 0:
        return False
    _pass_over(call, written)
    written = _fcntl(file, _SET_FLAGS, _DIRECT)
    while written >= 0:
        size_bytes = _gather(call, words[_BUFFER_BYTES]) // PAGE_BYTES * PAGE_BYTES
        if not size_bytes:
            break
        began_ns = _asleep_ns(statistics)
        written = write(file, words[_BUFFER], size_bytes)
        if written >= 0:
            words[DEVICE_NS] += max(_asleep_ns(statistics) - began_ns, 0)
            _pass_over(call, written)
    if written < 0:
        if errno_at()[0] != _EINVAL:  # That says that it is not offered here, or needs a larger alignment.
            return False
        words[_BUFFER] = 0
    return bool(_fcntl(file, _SET_FLAGS, 0) == 0)


@_part  # type: ignore[untyped-decorator]
def _write_and_sync(call: int, file: int, statistics: int) -> bool:
    words = words_at(call)
    offset = _lseek(file, max(words[_AT], 0), intc(_END if words[_AT] < 0 else _START))
    if offset < 0 or (words[_BUFFER] and not _write_direct(call, file, offset, statistics)):
        return False
    while words[_FIRST] < words[_COUNT]:
        count = min(words[_COUNT] - words[_FIRST], _MAX_SPANS)
        written = _writev(file, call + 8 * (_SPANS + 2 * words[_FIRST]), intc(count))
        if written < 0 and errno_at()[0] != _EINTR:
            return False
        _pass_over(call, max(written, 0))
    began_ns = _asleep_ns(statistics)
    while _fdatasync(file):
        if errno_at()[0] != _EINTR:
            return False
    words[DEVICE_NS] += max(_asleep_ns(statistics) - began_ns, 0)
    return True


@loop  # type: ignore[untyped-decorator]
def _commit(call: int, _: int, __: int, ___: int) -> int:
    """Returns `_SYNCED`, or the error's number with a minus sign."""
    words = words_at(call)
    statistics = _open(words[_STATISTICS], _READ, 0)  # Some sandboxes lack it.
    file, folder = _open(words[_PATH], _WRITE | (_CREATE if words[_FOLDER] else 0), 0o666), intc(-1)
    synced = file >= 0 and _write_and_sync(call, file, statistics)
    if synced and words[_FOLDER]:
        folder = _open(words[_FOLDER], _READ, 0)
        synced = folder >= 0 and _fsync(folder) == 0
    result = _SYNCED if synced else -errno_at()[0]
    for descriptor in statistics, file, folder:
        if descriptor >= 0:
            _close(descriptor)
    return result
