import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from beamloop.net.background import Background, BackgroundFailed


def test_calls_run_in_one_child_of_the_lowest_priority_which_is_replaced_after_a_failure():
    async def main():
        async with Background(only_idle=True) as background:
            first = await background.run(os.getpid)
            assert first == await background.run(os.getpid) != os.getpid()
            assert await background.run(os.nice, 0) == 19
            assert await background.run(print, "not an answer") is None
            with pytest.raises(BackgroundFailed):
                await background.run(int, "no number")
            assert await background.run(os.getpid) != first

    asyncio.run(main())


def test_a_call_that_idle_time_does_not_finish_starts_again_in_a_child_that_gets_a_share():
    starves_if_idle = "__import__('time').sleep(600 * (__import__('os').nice(0) == 19)) or 'done'"

    async def main():
        async with Background(only_idle=True, patience_s=0.2) as background:
            assert await background.run(eval, starves_if_idle) == "done"
            await background.run(time.sleep, 0.3)
            assert await background.run(os.sched_getscheduler, 0) == os.SCHED_OTHER

    asyncio.run(main())


def test_a_child_gets_a_small_share_of_a_core_that_other_work_fills():
    async def main():
        async with Background() as background:
            await background.run(os.sched_setaffinity, 0, core := {min(os.sched_getaffinity(0))})
            with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as rival:
                try:
                    os.sched_setaffinity(rival.pid, core)
                    pids = await background.run(os.getpid), rival.pid
                    before = [ticks_of(pid) for pid in pids]
                    spin = "import time\nend = time.time() + 3\nwhile time.time() < end: pass"
                    await background.run(exec, spin)
                    return [ticks_of(pid) - earlier for pid, earlier in zip(pids, before, strict=True)]
                finally:
                    rival.kill()

    own, others = asyncio.run(main())
    assert others / 10 < own < others * 0.7


def ticks_of(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
