"""A time limit for a process that leaves out the time in which it waits for a core."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

_LONGEST_STEP_S = 0.25
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@asynccontextmanager
async def own_timeout(pid: int, limit_s: float) -> AsyncIterator[None]:
    """Raises `TimeoutError` once the process, with those that it started, has computed or slept for so long."""

    async def watch() -> None:
        step_s, spent_s, before_s = min(limit_s / 10, _LONGEST_STEP_S), 0.0, None
        while spent_s < limit_s:
            await asyncio.sleep(step_s)
            threads = list(_threads(pid))
            cpu_s = sum(its_s for _, its_s in threads)
            used_s = 0.0 if before_s is None else min(max(cpu_s - before_s, 0.0), step_s)
            spent_s += used_s if any(wants_a_core for wants_a_core, _ in threads) else step_s
            before_s = cpu_s
        timeout.reschedule(0)

    async with asyncio.timeout(None) as timeout:
        watching = asyncio.create_task(watch())
        try:
            yield
        finally:
            watching.cancel()


def _threads(pid: int) -> Iterator[tuple[bool, float]]:
    """Whether each wants a core, and its processor time. Any may end while it is read."""
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                fields = (thread / "stat").read_bytes().rpartition(b")")[2].split()
                yield fields[0] == b"R", sum(map(int, fields[11:15])) / _TICKS_PER_S
                for child in (thread / "children").read_bytes().split():
                    yield from _threads(int(child))
