"""This process's recent restarts, which it reports with its health.

Each start is noted in a small file beside the node's log, so the record outlasts the supervisor, the API processes and
an emptied data folder. Only this machine's wall clock is used. The file is a courtesy: a node runs without it.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

RECENT_S = 3600.0
MAX_RESTARTS = 50  # Beyond it, the oldest are forgotten.
NEW_SHIFT_AFTER_S = 600.0  # A start this long after an orderly stop is no restart.


class Restart(msgspec.Struct, frozen=True):
    ago_s: float
    died: bool  # The process before it was killed, crashed or lost its machine, and was not stopped in order.


class _Starts(msgspec.Struct):
    restarts: list[tuple[float, bool]] = []  # The wall time and `died` of each, newest first.
    stopped_at: float | None = None  # None while the process runs, and so also after its death.


_own = _Starts()


def recent_restarts() -> tuple[Restart, ...]:
    """Newest first. There are none outside `noting_restarts`."""
    ages = ((time.time() - at, died) for at, died in _own.restarts)
    return tuple(Restart(round(max(ago_s, 0.0), 1), died) for ago_s, died in ages if ago_s < RECENT_S)


@contextmanager
def noting_restarts(file: Path) -> Iterator[None]:
    """Wrap the life of a node's process. Leaving without an exception is an orderly stop."""
    with suppress(OSError, msgspec.DecodeError):
        before, now = msgspec.json.decode(file.read_bytes(), type=_Starts), time.time()
        restarted = before.stopped_at is None or now < before.stopped_at + NEW_SHIFT_AFTER_S
        newest = [(now, before.stopped_at is None)] if restarted else []
        _own.restarts = (newest + before.restarts)[:MAX_RESTARTS]
    _write(file, _own)
    try:
        yield
        _write(file, _Starts(_own.restarts, time.time()))
    finally:
        _own.restarts = []


def _write(file: Path, starts: _Starts) -> None:
    """In place, since a full disk has no room for a draft, and an orderly stop would then pass for a death."""
    with suppress(OSError):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.touch()
        with file.open("r+b") as opened:
            opened.write(msgspec.json.encode(starts))
            opened.truncate()
