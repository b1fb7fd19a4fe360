"""The threads and processes that render hits for an export."""

import os
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple

from beamloop.adapters.processes import process_pool

_MOST = 16  # One process cannot fetch and write for more.
_BYTES_EACH = 32 << 20  # Of stored hits. Less does not repay the start of a process.
_LARGE_HIT_BYTES = 256 << 10


class Team(NamedTuple):
    pool: Executor
    size: int


class Helpers:
    """Large hits go to threads, since their work is done without the GIL and processes would copy them twice."""

    def __init__(self, threads: Executor, processes: Executor, size: int) -> None:
        self._threads, self._processes, self._size = threads, processes, size
        self._work_bytes = 0

    def team_for(self, size_bytes: int, n_hits: int) -> Team:
        if size_bytes >= n_hits * _LARGE_HIT_BYTES:
            return Team(self._threads, self._size)
        self._work_bytes += size_bytes
        count = min(self._size, self._work_bytes // _BYTES_EACH)
        return Team(self._processes, count) if count > 1 else Team(self._threads, 1)


@contextmanager
def open_helpers() -> Iterator[Helpers]:
    size = min(len(os.sched_getaffinity(0)), _MOST)
    with (
        ThreadPoolExecutor(size) as threads,
        process_pool(size, "beamloop.adapters.export.render", "export") as pool,
    ):
        yield Helpers(threads, pool, size)
