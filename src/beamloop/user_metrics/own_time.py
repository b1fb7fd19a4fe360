"""A time limit for a process that leaves out the time in which it waits for a core."""

import asyncio
import os
from collections.abc import AsyncIterator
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
            wants_a_core, cpu_s = _usage(pid)
            used_s = 0.0 if before_s is None else min(max(cpu_s - before_s, 0.0), step_s)
            spent_s += used_s if wants_a_core else step_s
            before_s = cpu_s
        timeout.reschedule(0)

    async with asyncio.timeout(None) as timeout:
        watching = asyncio.create_task(watch())
        try:
            yield
        finally:
            watching.cancel()


def _usage(pid: int) -> tuple[bool, float]:
    """Whether any thread wants a core, and the processor time, of ended threads too. Any may end while it is read."""
    wants_a_core, cpu_s, process = False, 0.0, Path(f"/proc/{pid}")
    with suppress(OSError):
        cpu_s = sum(map(int, _stat(process)[11:15])) / _TICKS_PER_S
        for thread in (process / "task").iterdir():
            with suppress(OSError):
                wants_a_core |= _stat(thread)[0] == b"R"
                for child in (thread / "children").read_bytes().split():
                    child_wants, child_s = _usage(int(child))
                    wants_a_core, cpu_s = wants_a_core or child_wants, cpu_s + child_s
    return wants_a_core, cpu_s


def _stat(folder: Path) -> list[bytes]:
    return (folder / "stat").read_bytes().rpartition(b")")[2].split()
