"""How a lane that is short of processor time tells the other processes of its machine to put off what can wait.

Niceness cannot do that: enough threads outweigh any, and a process that has lowered its priority cannot raise it again.
So the processes of one user share a small file in memory, which says until when each core is claimed. A claim soon ends
by itself, so a lane that is paused or killed holds nobody up. Without the file nothing is claimed, which costs only
speed. journal/frames-come-first.md has the figures.
"""

import mmap
import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

CLAIM_LASTS_S = 0.3
FOLDER = Path("/dev/shm")
_MOST_CORES = 1024
_FILE_BYTES = 8 * _MOST_CORES


class CoreClaims:
    def __init__(self) -> None:
        self._until: memoryview[float] | None = None  # By core, on the machine's monotonic clock.

    def claim(self, cores: Iterable[int]) -> None:
        if until := self._mapped(create=False):  # Only a process that would give way makes the file.
            for core in cores:
                until[core % _MOST_CORES] = time.monotonic() + CLAIM_LASTS_S

    def any_claimed(self, cores: Iterable[int]) -> bool:
        until = self._mapped(create=True)
        return until is not None and any(
            0 < until[core % _MOST_CORES] - time.monotonic() <= CLAIM_LASTS_S for core in cores
        )

    def _mapped(self, *, create: bool) -> "memoryview[float] | None":
        if self._until is None:
            flags = os.O_RDWR | os.O_NOFOLLOW | os.O_CREAT * create
            with suppress(OSError):
                descriptor = os.open(FOLDER / f"beamloop-cores-{os.geteuid()}", flags, 0o600)
                try:
                    if os.fstat(descriptor).st_uid == os.geteuid():
                        os.posix_fallocate(
                            descriptor, 0, _FILE_BYTES
                        )  # Or a full folder would end the process.
                        self._until = memoryview(mmap.mmap(descriptor, _FILE_BYTES)).cast("d")
                finally:
                    os.close(descriptor)
        return self._until
