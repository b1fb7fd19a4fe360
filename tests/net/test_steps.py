"""Work in steps gives the same results and errors on a caller's thread as from an event loop."""

import asyncio
import threading

import pytest
import xxhash

from beamloop.net import compiled
from beamloop.net.real import RealHost
from beamloop.net.steps import in_steps
from beamloop.net.wire import checksums_of

DATA = bytes(range(256)) * 4096


class Worked:
    def __init__(self):
        self.threads, self.may_go_on, self.ended = [], threading.Event(), threading.Event()

    @in_steps
    def work(self, divisor):
        self.threads.append(threading.get_ident())
        try:
            yield lambda: self.threads.append(threading.get_ident()) or self.may_go_on.wait()
            (checksum,) = yield from checksums_of.steps([[DATA]])
            return (yield lambda: checksum // divisor)
        finally:
            self.ended.set()


@pytest.fixture
def worked():
    compiled.load()
    return Worked()


@pytest.mark.parametrize("offloaded", [False, True])
def test_results_and_errors_come_back_and_only_the_yields_leave_the_loop(worked, offloaded):
    def work(divisor):
        return asyncio.run(RealHost("a").offload(worked.work, divisor)) if offloaded else worked.work(divisor)

    worked.may_go_on.set()
    assert work(1) == xxhash.xxh3_64_intdigest(DATA)
    assert [it == threading.get_ident() for it in worked.threads] == [True, not offloaded]
    with pytest.raises(ZeroDivisionError):
        work(0)


def test_work_that_nobody_waits_for_any_more_runs_to_its_end(worked):
    async def story():
        waiting = asyncio.create_task(RealHost("a").offload(worked.work, 1))
        await asyncio.sleep(0)
        waiting.cancel()
        await asyncio.wait([waiting])
        worked.may_go_on.set()
        assert await asyncio.to_thread(worked.ended.wait, 60)

    asyncio.run(story())
